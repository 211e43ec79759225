"""What passes between a state machine and its shell: events go in, and effects come out."""

import enum
from typing import Any

import msgspec

from meshcut.checkpoint import Checkpoint, Nan, Placement, Retained, Save
from meshcut.rpc import Address
from meshcut.runtime.protocol.messages import STEP_DEADLINE_S, Finish, FromChild, FromCoordinator, Message, Outcome


class Event(msgspec.Struct, frozen=True):
    pass


class Effect(msgspec.Struct, frozen=True):
    pass


class Role(enum.Enum):
    WORKER = "worker"
    LOADER = "loader"


# For all three machines.


class Tick(Event, frozen=True):
    """Due several times for each heartbeat, after whatever has arrived has been handled."""


class Stop(Event, frozen=True):
    """The user or the scheduler wants this process gone, once the work so far is committed."""


class Record(Effect, frozen=True):
    """A line of events.jsonl."""

    event: str
    fields: dict[str, Any]


# The coordinator. It has at most one request to the log in flight, and each gets one answer.


class AgentLost(Event, frozen=True):
    agent: str


class LogState(msgspec.Struct, frozen=True):
    step: int | None
    """Of the latest commit."""
    digest: str | None
    retained: Retained


class GenerationBegun(Event, frozen=True):
    generation: int
    log: LogState
    last_ranks: dict[str, tuple[int, ...]]
    """The ranks that each machine had last, and so probably has on its disk."""
    is_first: bool = False
    """No coordinator has led this run before."""


class Placed(Event, frozen=True):
    checkpoint: Checkpoint | None


class Committed(Event, frozen=True):
    log: LogState


class NanRecorded(Event, frozen=True):
    """The log has the NaN, and protects the commit before it."""

    nan: Nan
    log: LogState


class Fenced(Event, frozen=True):
    """Another coordinator has begun a later generation."""

    generation: int = 0
    """If it is known."""


class LogFailed(Event, frozen=True):
    """The request may or may not have taken effect. It is safe to repeat."""

    reason: str
    permanent: bool = False


class ToAgent(Effect, frozen=True):
    agent: str
    message: FromCoordinator


class BeginGeneration(Effect, frozen=True):
    reason: str
    takeover: bool
    """Whether to read what others have written first. Otherwise any such entry fences this coordinator."""
    log_length: int = 0
    """By the agents' account. A log that is shorter has lost entries."""
    known_generation: int | None = None
    """The latest that was known of when the takeover was decided. A rival's later one makes that decision stale.
    None where there are no rivals."""


class RecordPlacement(Effect, frozen=True):
    placement: Placement | None


class WriteCommit(Effect, frozen=True):
    step: int
    checksums: tuple[int, ...]
    digest: str


class RecordNan(Effect, frozen=True):
    """Note a NaN in the log, which protects the latest commit from collection."""

    nan: Nan


class Conclude(Effect, frozen=True):
    outcome: Outcome


LogRequest = BeginGeneration | RecordPlacement | WriteCommit | RecordNan

# The agent. Coordinators are numbered as in its list of addresses, and children by the agent itself.


class CoordinatorSaid(Event, frozen=True):
    coordinator: int
    message: FromCoordinator


class CoordinatorReached(Event, frozen=True):
    coordinator: int


class CoordinatorLost(Event, frozen=True):
    coordinator: int


class ProgramFetched(Event, frozen=True):
    program: str
    batches_ahead: int
    last_step: int
    copy_address: Address | None = None
    step_deadline_s: float = STEP_DEADLINE_S


class ChildStarted(Event, frozen=True):
    child: int
    pid: int


class ChildSaid(Event, frozen=True):
    child: int
    message: FromChild


class ChildExited(Event, frozen=True):
    child: int
    how: str


class Probed(Event, frozen=True):
    """What the kernel says of the threads that do a child's work."""

    child: int
    runnable: bool
    cpu_s: float
    paused: bool = False
    """The process has been stopped by a signal or a debugger."""


class DiskProbed(Event, frozen=True):
    """The age of the agent's own oldest disk call that has not returned. It stores other machines' copies."""

    call_s: float


class Replicated(Event, frozen=True):
    save: Save
    error: str | None
    took_s: float = 0.0


class ToCoordinator(Effect, frozen=True):
    coordinator: int
    message: Message


class FetchProgram(Effect, frozen=True):
    """Repeated until it succeeds. A shell ignores it while a fetch from that coordinator is under way."""

    coordinator: int


class Spawn(Effect, frozen=True):
    child: int
    role: Role


class ToChild(Effect, frozen=True):
    child: int
    message: Message


class Probe(Effect, frozen=True):
    child: int


class HangUp(Effect, frozen=True):
    """The child exits as soon as it notices."""

    child: int


class Kill(Effect, frozen=True):
    child: int


class Replicate(Effect, frozen=True):
    """Copy this machine's shards to the others that should hold them."""

    placement: Placement
    save: Save
    checksums: dict[int, int]


class Heal(Effect, frozen=True):
    """Make again the copies of a checkpoint that this machine should have."""

    checkpoint: Checkpoint


class Collect(Effect, frozen=True):
    retained: Retained


class Discard(Effect, frozen=True):
    save: Save


class Quit(Effect, frozen=True):
    finish: Finish | None = None
    error: str | None = None
    exit_code: int = 0


# The worker. Messages from its agent, and its own Failed, are events as they are.


class AgentGone(Event, frozen=True):
    pass


class Tell(Effect, frozen=True):
    """Send to the agent."""

    message: FromChild


class Halt(Effect, frozen=True):
    """Send nothing more in this generation, and wake whatever waits."""

    generation: int
    reason: str
