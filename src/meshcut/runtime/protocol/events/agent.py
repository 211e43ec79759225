"""The agent's events and effects. Coordinators are numbered as in its list of addresses, and children by the agent."""

import enum
from typing import NamedTuple

from meshcut.commits import Checkpoint, Placement, Retained, Save
from meshcut.rpc import Address
from meshcut.runtime.protocol.events.common import Effect, Event
from meshcut.runtime.protocol.messages import (
    SLOTS,
    STEP_DEADLINE_S,
    Fault,
    FetchCopy,
    Finish,
    FromChild,
    FromCoordinator,
    Message,
    Preparation,
    Slot,
    SlotCopy,
    WantsAddition,
)


class Role(enum.Enum):
    """The kind of a child process of an agent: a worker runs the steps, and the loader makes the batches."""

    WORKER = "worker"
    LOADER = "loader"


class CoordinatorSaid(Event, frozen=True):
    """A message has arrived from a coordinator."""

    coordinator: int
    message: FromCoordinator


class CoordinatorReached(Event, frozen=True):
    """A connection to a coordinator has opened."""

    coordinator: int
    has_local_disks: bool = False
    """Whether its run keeps shards on the machines' own disks."""


class CoordinatorLost(Event, frozen=True):
    """The connection to a coordinator has closed or timed out."""

    coordinator: int


class CopyCost(NamedTuple):
    """Estimates of what it takes from a machine to send one copy of its slots, and to receive another."""

    link_s: float
    cpu_s: float
    """This does not count while the machine has idle cores."""


class ProgramFetched(Event, frozen=True):
    """The program is on this machine, ready for children to load. The fields are what the agent needs from it."""

    program: str
    batches_ahead: int
    last_step: int
    copy_address: Address | None = None
    step_deadline_s: float = STEP_DEADLINE_S
    directory: str = ""
    has_caller: bool = False
    fill_s: float | None = None
    """An estimate of how long a worker takes to fill a slot, or None if this machine is to have no slots."""
    copy_cost: CopyCost | None = None
    """It is None if this machine is to hold no copies of another's slots."""
    free_bytes: int | None = None
    slots: int = SLOTS
    """How many slots for each worker this machine has the memory for, if it is to have any."""


class ChildStarted(Event, frozen=True):
    """The process that Spawn asked for is running."""

    child: int
    pid: int
    slot_file: str = ""
    """The path of a worker's file of slots, which lasts until FreeSlots."""


class ChildSaid(Event, frozen=True):
    """A message has arrived from a child."""

    child: int
    message: FromChild


class ChildExited(Event, frozen=True):
    """A child's process has ended. `how` is a phrase such as "was killed by SIGKILL"."""

    child: int
    how: str


class Probed(Event, frozen=True):
    """The answer to Probe: whether any of the child's compute threads is runnable, and the processor time that they
    have used.
    """

    child: int
    runnable: bool
    cpu_s: float
    paused: bool = False
    """Whether the process has been stopped by a signal or a debugger."""


class MachineProbed(Event, frozen=True):
    """The agent has taken its periodic measurements of the machine."""

    disk_call_s: float
    """The age of the agent's own oldest unfinished disk call. It writes other machines' copies."""
    stolen_s: float = 0.0
    """The time for which a hypervisor has withheld the average core since the last measurement."""
    idle_cores: float = 0.0
    """How many of its cores have been idle since then, on average."""
    transfers: int = 0
    """A number that changes whenever a copy of a shard gets further."""


class CoresTimed(Event, frozen=True):
    """The answer to TimeCores. The rate can only be compared with others of the same machine."""

    rate: float


class SlotsServed(Event, frozen=True):
    """The answer to ServeSlots."""

    address: Address


class CopyFetched(Event, frozen=True):
    """The answer to FetchSlots. It has the slot of each rank, or none if the transfer has failed."""

    copy: SlotCopy
    slots: tuple[Slot, ...]


class Replicated(Event, frozen=True):
    """The answer to Replicate. Unless `error` is set, all the copies are durable."""

    save: Save
    error: str | None
    cost_s: float = 0.0
    """The time that copying took from training, with which it shares the cores and the link."""
    is_own_fault: bool = False
    """Whether the error is that of this machine's disk."""
    room: int | None = None
    """How many more saves that disk can take, if it says."""
    is_called_off: bool = False


class ReceiverLate(Event, frozen=True):
    """The copying that Replicate has begun waits for a machine that has proved slow to receive, or with "" for none."""

    name: str


class Refilling(Event, frozen=True):
    """Copies have vanished from the machine's disk. They are being restored, and until then Replicate has no answer."""

    generation: int


class Healed(Event, frozen=True):
    """The answer to Heal."""

    generation: int
    error: str | None = None
    """Why a copy could not be made although a good one may be at hand. No save may be committed until it has been."""
    lost: Fault | None = None
    """Why a shard of the latest commit is beyond repair for now, if one is."""
    is_own_fault: bool = False
    """Whether the error is that of this machine's disk."""
    room: int | None = None
    """After an error, how many more saves that disk can take, if it says."""


class BasesFetched(Event, frozen=True):
    """The answer to FetchBases. Whatever could not be fetched is left to the restore and the healing."""

    serial: tuple[int, int]


class HandedOver(Event, frozen=True):
    """The answer to HandOver."""

    attempt: int
    problem: str = ""
    """Why some copy on this machine is still needed, if one is."""
    etcd_dir: str = ""
    """The data of a member of etcd that is on the same disk."""


class ToCoordinator(Effect, frozen=True):
    """Send a message to a coordinator, if it is connected."""

    coordinator: int
    message: Message


class FetchProgram(Effect, frozen=True):
    """Download the program. This is repeated until it succeeds, so a service ignores it while such a download is under
    way.
    """

    coordinator: int
    program: str


class FetchAdditionFor(Effect, frozen=True):
    """Get an addition to a plan from a coordinator, however long that takes, and answer the child that wants it."""

    child: int
    coordinator: int
    plan: str
    wanted: WantsAddition


class Spawn(Effect, frozen=True):
    """Start a child process."""

    child: int
    role: Role


class ToChild(Effect, frozen=True):
    """Send a message to a child."""

    child: int
    message: Message


class Probe(Effect, frozen=True):
    """Ask the kernel what a child's threads are doing. The answer is Probed."""

    child: int


class TimeCores(Effect, frozen=True):
    """Measure how fast the machine's cores are now. The answer is CoresTimed."""


class HangUp(Effect, frozen=True):
    """Close the connection to a child, which reports its abort and exits as soon as it notices."""

    child: int


class Kill(Effect, frozen=True):
    """Kill a child's process at once."""

    child: int


class FreeSlots(Effect, frozen=True):
    """Free a file of slots."""

    file: str


class ServeSlots(Effect, frozen=True):
    """Let other agents fetch this machine's slots and copies from now on."""


class FetchSlots(Effect, frozen=True):
    """Fetch a copy into the place with this index. The answer is CopyFetched, and nothing is written after it."""

    order: FetchCopy
    index: int


class FreeCopies(Effect, frozen=True):
    """Free the memory of both places."""


class Replicate(Effect, frozen=True):
    """Copy this machine's shards of a save to the other machines that should hold them. The answer is Replicated."""

    placement: Placement
    save: Save
    checksums: dict[int, int]
    coordinator: int = 0
    """The coordinator to ask for the kept commits, should some have vanished from this machine's disk."""


class BeginCopies(Effect, frozen=True):
    """Begin to copy the shards that are written first. It has no answer, and Replicate or CallOff follows."""

    placement: Placement
    save: Save
    checksums: dict[int, int]


class CallOff(Effect, frozen=True):
    """Leave the copying that Replicate has begun. That still gets its answer."""


class Heal(Effect, frozen=True):
    """Restore this machine's missing or damaged copies of all kept commits. The answer is Healed."""

    checkpoint: Checkpoint
    """The latest commit."""
    generation: int
    coordinator: int
    """The coordinator to ask for the older commits."""


class FetchBases(Effect, frozen=True):
    """Carry out a preparation, in place of any earlier one. The answer is BasesFetched."""

    preparation: Preparation
    coordinator: int


class HandOver(Effect, frozen=True):
    """Get each kept shard on this disk all its copies among the heirs. It replaces any earlier attempt."""

    attempt: int
    heirs: Placement | None
    """It is None if there is no leader to name them. The attempt then succeeds only if the disk has no shard."""
    coordinator: int
    """The coordinator to ask for the kept commits."""


class Collect(Effect, frozen=True):
    """Delete from this machine's disk the saves that need not be kept."""

    retained: Retained


class Discard(Effect, frozen=True):
    """Delete the files of a save that failed."""

    save: Save


class Quit(Effect, frozen=True):
    """End the agent's process: because the run is over, because of an error, or with neither because it was told to
    stop.
    """

    finish: Finish | None = None
    error: str | None = None
    exit_code: int = 0
