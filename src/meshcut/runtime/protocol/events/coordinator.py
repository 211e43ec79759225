"""The coordinator's events and effects. It has at most one request to the log in flight, and each gets one answer."""

import msgspec

from meshcut.commits import Checkpoint, Commit, LogExtent, Nan, Placement, Retained, Save
from meshcut.commits.course import Course, Resize
from meshcut.commits.records import Bar, NanCounts, Recheck
from meshcut.job.hashes import DataRecord
from meshcut.runtime.protocol.events.common import Effect, Event
from meshcut.runtime.protocol.messages import (
    FromCoordinator,
    Heirs,
    Outcome,
)
from meshcut.runtime.protocol.plans import Plan
from meshcut.runtime.protocol.policy import Policy
from meshcut.runtime.protocol.recheck import RecheckRequest, RecheckTask


class AgentLost(Event, frozen=True):
    """The connection to an agent has closed."""

    agent: str


class LogState(msgspec.Struct, frozen=True):
    """A summary of the commit log: the latest commit's step and digest, and the saves that must be kept."""

    step: int | None
    """The step of the latest commit, or None if there is none."""
    digest: str | None
    retained: Retained
    has_proposal: bool = False
    """Whether a rollback is proposed. Then `step` is the one to go back to, and `retained` still has the later ones."""
    entry: int | None = None
    """The index of the latest commit's entry."""
    led_at: float | None = None
    """A Unix time at which the log said all this, and no other coordinator had taken the lead."""
    bars: tuple[Bar, ...] = ()


class GenerationBegun(Event, frozen=True):
    """The log has accepted BeginGeneration, so this coordinator now leads `generation`."""

    generation: int
    log: LogState
    placement: Placement | None
    """The last placement. Its machines probably still have their ranks' shards on their disks."""
    is_first: bool = False
    """Whether no coordinator has led this run before."""
    policy: Policy | None = None
    """The policy in the log, which may be that of a later command than this coordinator's."""
    program: str | None = None
    """The id of the program under that policy, if it is not the one that the coordinator started with."""
    course: Course = Course()


class Placed(Event, frozen=True):
    """The log has accepted RecordPlacement. `checkpoint` is the commit to resume from, if there is one."""

    checkpoint: Checkpoint | None
    resizes: tuple[Resize, ...] = ()


class SmallerPlans(Event, frozen=True):
    """The plans for smaller meshes that are certified, and the first step and size of those that are yet to be."""

    ready: tuple[Plan, ...] = ()
    pending: tuple[tuple[int, int], ...] = ()


class Committed(Event, frozen=True):
    """The log has durably accepted WriteCommit."""

    log: LogState


class HeirsRecorded(Event, frozen=True):
    """The log has accepted RecordHeirs."""

    heirs: Heirs


class RecheckRecorded(Event, frozen=True):
    """The log has answered BeginRecheck or RecordRecheck."""

    log: LogState
    is_open: bool
    task: RecheckTask | None = None
    """The answer to BeginRecheck, if there is a recheck to run."""


class NanRecorded(Event, frozen=True):
    """The log has accepted RecordNan, and protects the commit before the NaN from collection."""

    nan: Nan
    log: LogState


class BarsRecorded(Event, frozen=True):
    """The log has accepted RecordBars. `commits` are the steps of those that it keeps, in order."""

    log: LogState
    commits: tuple[int, ...]


class RoomMade(Event, frozen=True):
    """The answer to MakeRoom. `retired` is the commit that was given up, if one was."""

    retired: Save | None
    log: LogState


class RolledBack(Event, frozen=True):
    """The log has accepted RollBack."""

    log: LogState


class LogChecked(Event, frozen=True):
    """The log has passed CheckLog, or accepted RecordHeartbeat."""


class Fenced(Event, frozen=True):
    """The log has refused a request, because another coordinator has begun a later generation."""

    generation: int = 0
    """That later generation, or 0 if it is not known."""
    log_length: int = 0
    """The number of entries that the log had, or 0 if that is not known."""


class ShardMissing(Event, frozen=True):
    """A commit was not written, because a shard that a worker has saved is not where it must be."""

    rank: int
    reason: str
    may_have_landed: bool = False
    """Whether an earlier attempt at this commit has had no answer. Its other files must then not be deleted."""
    is_latest_lost: bool = False
    """Whether the latest commit lacks a file too."""


class CopiesUnconfirmed(Event, frozen=True):
    """A commit was not written, because the machine of `rank` has not shown its copies, or the generation failed."""

    rank: int
    reason: str


class LogFailed(Event, frozen=True):
    """A request to the log has failed, and may or may not have taken effect. It is safe to repeat."""

    reason: str
    permanent: bool = False
    is_wrong_directory: bool = False


class ToAgent(Effect, frozen=True):
    """Send a message to an agent, if it is connected."""

    agent: str
    message: FromCoordinator


class BeginGeneration(Effect, frozen=True):
    """Append a new generation to the commit log, which fences all earlier ones."""

    reason: str
    takeover: bool
    """Whether to read what other coordinators have written first. Otherwise any such entry fences this one."""
    seen: LogExtent = LogExtent()
    """How far the log has come by the agents' account. A log that is behind has lost entries, and is refused."""
    known_generation: int | None = None
    """The latest generation that was known when the takeover was decided, or None if there is no other coordinator. If
    a rival has begun a later one, the decision is stale and the request is fenced.
    """
    known_length: int | None = None
    """If this is given, the request is also fenced if a rival leads, and has taken the log beyond this length."""
    log_length_at_start: int | None = None
    """If the run has ended since the log had this length, the answer is RunEnded."""


class LogAdvanced(Event, frozen=True):
    """The storage has answered some of the calls that the request in flight takes."""


class RecordEnd(Effect, frozen=True):
    """Append that the run was stopped, or has failed."""

    outcome: Outcome


class RunEnded(Event, frozen=True):
    """No generation was begun, because the run has ended since this command started."""

    outcome: Outcome


class RecordPlacement(Effect, frozen=True):
    """Note in the log which machines will keep which shards, and look up the commit to resume from."""

    placement: Placement | None
    plan: Plan | None = None
    step: int = 0
    """The plan with which the run goes on from this step. The log notes it if it is another than before."""
    is_smaller: bool = False


class RecordHeirs(Effect, frozen=True):
    """Note in the log the machines that may be handed copies, so that readers look there too."""

    heirs: Heirs


class WriteCommit(Effect, frozen=True):
    """Append a commit to the log. All of the step's shards are durable already."""

    step: int
    checksums: tuple[int, ...]
    digest: str
    nans: NanCounts = ()
    data: DataRecord | None = None
    room: int | None = None
    """The `SaveReport.room`. On a shared file system the service measures it."""
    bases: tuple[Commit, ...] = ()


class BeginRecheck(Effect, frozen=True):
    """Find out which recheck a new leader is to run, and record it in the log, which holds the resumed commit."""

    request: RecheckRequest


class RecordRecheck(Effect, frozen=True):
    """Record a recheck's progress in the log. One that holds no commit has passed."""

    recheck: Recheck


class RecordNan(Effect, frozen=True):
    """Note a NaN in the log, which protects the latest commit from collection."""

    nan: Nan


class RecordBars(Effect, frozen=True):
    """Replace the log's list of the machines that are barred for computing wrongly."""

    bars: tuple[Bar, ...]


class MakeRoom(Effect, frozen=True):
    """Give up a commit that is only kept for its age, since a disk is full. If the log is full too, nothing is."""

    may_retire_recent: bool = False
    """Whether, failing that, a recent commit that `--keep` does not ask for may go."""


class RollBack(Effect, frozen=True):
    """Carry out the rollback that the log proposes, which gives up the later commits."""


class CheckLog(Effect, frozen=True):
    """Find out whether this coordinator has been replaced, and if not, whether the log has lost entries."""

    seen: LogExtent = LogExtent()
    """How far the log has come by the agents' account."""


class RecordHeartbeat(Effect, frozen=True):
    """Append an entry that shows a rival, which hears none of this leader's agents, that the leader is alive."""


class Conclude(Effect, frozen=True):
    """End the coordinator's process with this outcome."""

    outcome: Outcome


LogRequest = (
    BeginGeneration
    | RecordPlacement
    | RecordHeirs
    | WriteCommit
    | RecordNan
    | RecordBars
    | MakeRoom
    | RollBack
    | CheckLog
    | RecordHeartbeat
    | BeginRecheck
    | RecordRecheck
    | RecordEnd
)
LogAnswer = (
    GenerationBegun
    | Placed
    | HeirsRecorded
    | Committed
    | NanRecorded
    | BarsRecorded
    | RoomMade
    | RolledBack
    | LogChecked
    | RecheckRecorded
    | Fenced
    | ShardMissing
    | RunEnded
)
"""The answers that settle a request. After LogFailed and CopiesUnconfirmed it may be made again."""
