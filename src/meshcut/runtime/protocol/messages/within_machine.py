"""The messages between an agent and its children, the workers and the batch loader. They arrive in order."""

from meshcut.commits import Save
from meshcut.data.cursor import Cursor
from meshcut.job.hashes import Totals
from meshcut.rpc.links import Traffic
from meshcut.runtime.protocol.batch_hashes import BatchHashes
from meshcut.runtime.protocol.messages.common import (
    Confirm,
    Endpoint,
    Message,
    NanChanges,
    SaveReport,
    Start,
    StepMetrics,
)
from meshcut.runtime.protocol.messages.faults import Cause, Fault
from meshcut.runtime.protocol.messages.slots import Slot
from meshcut.runtime.protocol.repeats import Checked, ExtraRunDone, Repeats
from meshcut.runtime.protocol.set_batches import SetGrant

# From an agent to its workers and its loader.


class Load(Message, frozen=True):
    """Tells a worker or batch loader to load the program that its agent has fetched."""

    program: str


class Lease(Message, frozen=True):
    """A worker's permission to run steps up to `run_until`, saving those in `saves`, until the time `lease_until`."""

    generation: int
    lease_until: float
    run_until: int
    saves: tuple[int, ...]
    save_retries: int = 0
    """When this grows, the worker saves its step again."""
    limit: float = float("-inf")
    """A pause of the worker's own puts `lease_until` off, but never beyond this."""
    new_base: Save | None = None
    """The `Retained.new_base`."""
    call: int = 0
    """A call that is to be made once, before any further step."""
    repeats: Repeats = Repeats()
    sets: SetGrant = SetGrant()
    confirm: Confirm | None = None
    keeps: tuple[tuple[int, int], ...] = ()
    """The steps to copy into slots, each with the index of its slot."""
    held_saves: tuple[int, ...] = ()
    failed_saves: tuple[int, ...] = ()
    """These two are the grant's."""


class Expect(Message, frozen=True):
    """Tells an idle worker which rank it is likely to get, so that it can prepare while the mesh gathers."""

    rank: int


class Join(Message, frozen=True):
    """Tells an idle worker to take a rank in a new generation."""

    rank: int
    start: Start
    lease: Lease
    machine_ranks: tuple[int, ...]
    """All the ranks on this machine. They determine where the worker finds its part of each batch."""
    slot_file: str = ""
    """The file of the worker's own slots, if it has any."""
    slot: Slot | None = None
    """In a rescue, where the rank's state is."""


class Abort(Message, frozen=True):
    """Tells a worker to stop taking part in a generation."""

    generation: int
    fault: Fault


class MakeBatches(Message, frozen=True):
    """Tells the batch loader to make these ranks' batches for the steps `first` to `last`."""

    generation: int
    ranks: tuple[int, ...]
    first: int
    last: int
    known: dict[int, Totals] = {}
    """What the machine has had before for any of these steps, and for the one before them."""
    checked_ranks: tuple[int, ...] = ()
    """The `Assignment.checked_ranks`."""
    disabled_features: tuple[str, ...] = ()
    """The `Start.disabled_features`."""
    cursor: Cursor = Cursor()
    """A cursor from before `first`, for a loader that has none of this generation."""


class MakeSetBatches(MakeBatches, frozen=True):
    """Asks likewise for some batches to evaluate on (see set_batches.py). They come before any others."""


class AdditionReady(Message, frozen=True):
    """Answers a WantsAddition, with a file that can be read until the child asks again."""

    serial: int
    path: str


# From workers and the loader to their agent.


class Heartbeat(Message, frozen=True):
    """A worker's or batch loader's periodic sign of life, with the ages of whatever it is waiting for."""

    progress_counter: int
    """A number that changes whenever the compute thread gets something done, or wakes while it waits."""
    sent_at: float
    link_silence_s: float = 0.0
    """The age of the last packet on its quietest link to another worker, which may have been cut ever since."""
    stuck_s: float = 0.0
    """How long it has waited within a step, with no work done and no byte moving."""
    saver_hung_s: float = 0.0
    """How long the thread that saves has been stopped outside a disk call."""
    thread_silence_s: float = 0.0
    """How long ago that thread and the device's were certainly alive. Unlike `saver_hung_s`, this includes pauses."""
    disk_call_s: float = 0.0
    """The age of its oldest disk call that has not returned."""
    silent_peer: int | None = None
    """The rank at the other end of the quietest link."""
    sending_s: float = 0.0
    """The time for which its usual connection to other machines has been sending, in this generation."""
    may_overrun: bool = False
    """Whether it may only seem stuck, because its device cannot report from inside an operation that takes long."""
    traffic: Traffic = Traffic()
    records_read: int = 0
    """How many records a loader has read since its last heartbeat, on its way to a place or to fill a window."""
    is_held: bool = False
    """Whether a loader's batch is waiting for an observer, which may take as long as it likes."""
    awaits_addition: bool = False
    """Whether a loader's batch is waiting for the command to compile a function for its shapes."""
    transfers: int = 0
    """A number that changes whenever a worker's save or restore gets further."""


class WantsAddition(Message, frozen=True):
    """Asks for a function that the program lacks (see services/additions.py)."""

    generation: int
    serial: int
    name: str


class Ready(Message, frozen=True):
    """Reports that the worker has loaded the program, and takes part in no generation."""

    endpoint: Endpoint


class NeedsRestart(Message, frozen=True):
    """Reports that the worker has aborted, and that its backend cannot join another generation. This is not a fault."""


class NeedsPort(Message, frozen=True):
    """Reports that the worker has found no port to listen on. It keeps trying, and says this after each try."""

    reason: str


class CannotLoad(Message, frozen=True):
    """Reports that the program cannot be loaded on this machine. The agent saves what it can, and exits."""

    reason: str
    exit_code: int = 1


class HasState(Message, frozen=True):
    """Reports that the worker has connected, and has run `init` or restored a commit."""

    generation: int


class StepDone(Message, frozen=True):
    """Reports that the worker has finished a step."""

    generation: int
    step: int
    metrics: StepMetrics | None = None
    """The step's metrics. They are replicated, so only rank 0 sends them."""
    nan_changes: NanChanges = {}
    own_s: float = 0.0
    """How long the step took without the waits for other machines, or 0 if the device cannot tell."""
    network_s: float = 0.0
    """How long those waits took."""


class SlotFilled(Message, frozen=True):
    """Reports that a slot holds the state after a step. It comes before that step's StepDone."""

    generation: int
    step: int
    index: int
    hash: int
    took_s: float


class Returned(Message, frozen=True):
    """Reports that the worker has finished a call, and has written its results."""

    generation: int
    call: int


class Saved(Message, frozen=True):
    """Reports that the worker has finished writing its shard of a save, or has failed to."""

    generation: int
    report: SaveReport


class Confirmed(Message, frozen=True):
    """Answers a `Confirm`. Unless `error` is set, the worker's part of the commit can be read."""

    generation: int
    serial: int
    error: str


class Failed(Message, frozen=True):
    """Reports a fault that the worker found itself. It has aborted already."""

    generation: int
    fault: Fault


class OverBound(Message, frozen=True):
    """Reports that the worker has held more memory than its bound. It comes before the step's or save's report."""

    generation: int
    reason: str


class BatchesReady(Message, frozen=True):
    """Reports that the batches up to `step` are ready. If `error` is set, the next one cannot be made."""

    generation: int
    step: int
    error: str | None = None
    hashes: dict[int, BatchHashes] = {}
    """The hashes of each step that has become ready."""
    cause: Cause = Cause.ERROR


class WantsSetBatches(Message, frozen=True):
    """Reports that the worker has read the batches to evaluate on up to `used`, and needs those up to `last`."""

    generation: int
    rank: int
    used: int
    last: int
    depth: int
    """How many the ring holds."""
    lengths: dict[str, int]
    """At the start of an evaluation, the `Program.set_lengths`."""
    step: int
    """The step that is being evaluated."""


class SetBatchReady(Message, frozen=True):
    """Reports that a batch to evaluate on is ready, unless `error` is set."""

    generation: int
    number: int
    hashes: BatchHashes
    error: str | None = None
    cause: Cause = Cause.ERROR


ToWorker = Load | Expect | Join | Lease | Abort | AdditionReady
ToLoader = Load | MakeBatches | MakeSetBatches | AdditionReady
FromChild = (
    Heartbeat
    | Ready
    | NeedsRestart
    | NeedsPort
    | CannotLoad
    | HasState
    | StepDone
    | SlotFilled
    | Checked
    | ExtraRunDone
    | Returned
    | Saved
    | Confirmed
    | Failed
    | OverBound
    | BatchesReady
    | WantsSetBatches
    | SetBatchReady
    | WantsAddition
)
