"""What the coordinator, agents, workers and loaders say to each other."""

import enum

import msgspec

from meshcut.checkpoint import Checkpoint, Placement, Retained, Save
from meshcut.rpc import Address
from meshcut.runtime.protocol.metrics import Metrics


class Message(msgspec.Struct, frozen=True, tag=True):
    pass


class Timing(msgspec.Struct, frozen=True):
    heartbeat_s: float = 0.5
    silence_s: float = 5.0
    """Whoever shows no sign of life for this long is given up. It is also the longest lease."""
    abort_by_s: float = 9.0
    """No lease reaches further than this past the last sign of life of any worker in the mesh, so timeouts
    cannot add up when a second fault hides the news of the first."""
    deadlock_s: float = 6.5
    """If nobody has done anything for a step for this long, nobody will. A cut link is found sooner, and named."""
    slow_s: float = 6.0
    """A disk call, a save or a batch that holds up the run for this long is reported in a `slow` event."""
    grace_s: float = 60.0
    """A paused worker is replaced at once, but left this long to wake and report before it is killed."""

    @property
    def wakeup_s(self) -> float:
        """How often a thread that waits wakes, so that every heartbeat finds a new progress_counter."""
        return self.heartbeat_s / 2


STEP_DEADLINE_S = 3600.0
"""The default for a worker that is busy, but never finishes loading, restoring, a step or a save."""
STALL_LIMIT_S = 60.0
"""The default for how long a machine may be stuck on its disk or on a batch before a spare takes its ranks."""


class Cause(enum.IntEnum):
    """One fault sets off others. The later a cause is in this list, the better it explains an abort."""

    LINK = enum.auto()
    COORDINATOR = enum.auto()
    MACHINE = enum.auto()
    HANG = enum.auto()
    CRASH = enum.auto()
    STRAGGLER = enum.auto()
    DEADLINE = enum.auto()
    STORAGE = enum.auto()
    DIVERGENCE = enum.auto()
    ERROR = enum.auto()
    DAMAGE = enum.auto()


class Fault(msgspec.Struct, frozen=True):
    cause: Cause
    reason: str
    suspect: int | None = None
    """A rank."""
    step: int | None = None
    """Of the worker that found it, which may be ahead of what the coordinator has heard."""


def root_cause(known: Fault | None, new: Fault) -> Fault:
    return new if known is None or new.cause > known.cause else known


NanChanges = dict[str, int]
"""By leaf name, how many more NaNs the state has after a step than before it. Unchanged leaves are left out."""
Endpoint = bytes
"""How to reach a worker, in its engine's own terms."""


class StepMetrics(msgspec.Struct, frozen=True):
    step: int
    metrics: Metrics
    evaluation: Metrics | None = None


class SaveReport(msgspec.Struct, frozen=True):
    """The shards of one worker or one machine are durable, unless there is an error. Figures are the worst."""

    step: int
    checksums: dict[int, int]
    error: str | None = None
    cost_s: float = 0.0
    """Time taken from training: the pause for the snapshot, and the processor time of writing it."""
    sent_bytes: int = 0
    process_bytes: int = 0
    busiest: tuple[float, int] = (0.0, 0)
    """The most seconds of a step that a worker spent not waiting for others, and its rank."""
    least_busy_s: float = 0.0
    partial_digest: int = 0


class Outcome(msgspec.Struct, frozen=True):
    committed_step: int | None = None
    state_digest: str | None = None
    measured_sent_bytes: int | None = None
    measured_process_bytes: int | None = None
    error: str | None = None


# Between an agent and the coordinators.


class Stall(msgspec.Struct, frozen=True):
    """Each worker of a machine has finished this step, or waits in it with nothing moving. Most stalls last 0 s."""

    step: int
    lasted_s: float
    """For judging it, so it is never too long."""
    since: float
    """For leases, so it is never too late. On the coordinator's clock."""


class Slowdown(msgspec.Struct, frozen=True):
    """Something on one machine that is holding up the run, although every process there is alive."""

    reason: str
    """A clause that stays the same while the slowdown lasts, such as "worker 3 has waited for its disk"."""
    lasted_s: float
    is_stuck: bool
    """Whether it makes no progress at all. Only then does the stall limit apply."""

    def __str__(self) -> str:
        return f"{self.reason} for {self.lasted_s:.0f} s"


class Status(Message, frozen=True):
    agent: str
    """Unique to one agent process."""
    machine: str
    slots: int
    serial: int = 0
    sent_at: float = 0.0
    copy_address: Address | None = None
    program: str | None = None
    generation: int = 0
    """The highest that the agent has heard of."""
    led: bool = False
    """Whether it holds a lease from that generation's coordinator."""
    leaving: bool = False
    ranks: tuple[int, ...] = ()
    endpoints: dict[int, Endpoint] = {}
    """Of each rank's worker, once all of them are idle."""
    all_alive_at: float = float("-inf")
    """On the clock of that generation's coordinator: when it was last surely heard here, with all workers alive."""
    slowdown: Slowdown | None = None
    log_length: int = 0
    """The commit log is known to have had this many entries."""
    joined: int = 0
    """The latest generation that it was started in. The remaining fields are about that generation."""
    finished: int = 0
    batches_until: int = 0
    """The machine has the batches of all steps up to this one."""
    batches_failed: bool = False
    """It cannot make the next batch, and will abort once the steps before that batch are committed."""
    stall: Stall | None = None
    metrics: tuple[StepMetrics, ...] = ()
    nan_changes: dict[int, NanChanges] = {}
    """By step, summed over the machine's workers."""
    saves: tuple[SaveReport, ...] = ()
    fault: Fault | None = None


class Start(msgspec.Struct, frozen=True):
    step: int
    checkpoint: Checkpoint | None
    placement: Placement | None
    """None on a shared file system."""
    endpoints: tuple[Endpoint, ...]
    """By rank."""


class Grant(msgspec.Struct, frozen=True):
    """How far workers may run without asking. No save point is added to a step that a worker may be past."""

    run_until: int
    saves: tuple[int, ...]
    finished: int
    """Every worker has finished this step."""
    settled: int
    """Saves up to this step have been committed or abandoned."""


class Assignment(Message, frozen=True):
    generation: int
    serial: int
    lease_until: float
    """On the agent's own clock, counted from when it sent the status that this answers."""
    sent_at: float
    """On the coordinator's clock."""
    program: str
    ranks: tuple[int, ...]
    grant: Grant | None = None
    """Set while the generation runs."""
    start: Start | None = None
    fault: Fault | None = None
    """What ended the last generation that ran."""
    retained: Retained | None = None
    abandoned: Save | None = None
    may_leave: bool = False
    stall_limit_s: float = STALL_LIMIT_S


class StandingBy(Message, frozen=True):
    """The answer of a coordinator that does not lead."""


class Finish(Message, frozen=True):
    """Agents pass this on to the standbys."""

    program: str
    outcome: Outcome
    retained: Retained | None = None
    generation: int = 0
    """A coordinator that has been replaced cannot end the run."""


# From an agent to its workers and its loader.


class Load(Message, frozen=True):
    program: str


class Lease(Message, frozen=True):
    generation: int
    lease_until: float
    run_until: int
    saves: tuple[int, ...]


class Join(Message, frozen=True):
    rank: int
    start: Start
    lease: Lease
    machine_ranks: tuple[int, ...]


class Abort(Message, frozen=True):
    generation: int
    fault: Fault


class MakeBatches(Message, frozen=True):
    """Make the batches of steps `first` to `last`."""

    generation: int
    ranks: tuple[int, ...]
    first: int
    last: int


# From workers and the loader to their agent.


class Heartbeat(Message, frozen=True):
    progress_counter: int
    """Changes whenever the working thread gets something done, or wakes to find that it must wait on."""
    sent_at: float
    link_silence_s: float = 0.0
    """Of its quietest link to another worker, which may turn out to have been cut all that time."""
    stuck_s: float = 0.0
    """How long it has waited within a step, with no work done and no byte moving."""
    saver_hung_s: float = 0.0
    """How long the thread that saves has been stopped outside a disk call."""
    disk_call_s: float = 0.0
    """The age of its oldest disk call that has not returned."""


class Ready(Message, frozen=True):
    """The program is loaded, and the worker takes part in no generation."""

    endpoint: Endpoint


class NeedsRestart(Message, frozen=True):
    """The worker has aborted, and its engine cannot join another generation. This is no fault."""


class CannotLoad(Message, frozen=True):
    """The program cannot be loaded on this machine."""

    reason: str
    exit_code: int = 1


class StepDone(Message, frozen=True):
    generation: int
    step: int
    metrics: StepMetrics | None = None
    """From rank 0 alone."""
    nan_changes: NanChanges = {}


class Saved(Message, frozen=True):
    generation: int
    report: SaveReport


class Failed(Message, frozen=True):
    generation: int
    fault: Fault


class BatchesReady(Message, frozen=True):
    """Batches are ready up to `step`. With an error, the next one cannot be made."""

    generation: int
    step: int
    error: str | None = None


FromCoordinator = Assignment | StandingBy | Finish
ToWorker = Load | Join | Lease | Abort
ToLoader = Load | MakeBatches
FromChild = Heartbeat | Ready | NeedsRestart | CannotLoad | StepDone | Saved | Failed | BatchesReady
