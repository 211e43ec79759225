"""The base class of messages, and what travels all the way between the workers and the leader."""

import msgspec

from meshcut.commits import Checkpoint, Identity, Placement, Save
from meshcut.commits.log.retention import least_room
from meshcut.commits.records import Reused
from meshcut.commits.shards import digest
from meshcut.commits.shards.replicas import ReplicaHashes
from meshcut.data.cursor import Cursor
from meshcut.runtime.protocol.findings import FirstNan
from meshcut.runtime.protocol.metrics import ArrayMetric, Metrics


class Message(msgspec.Struct, frozen=True, tag=True):
    """The base class of all messages. Each is tagged with its class name when it is encoded."""


NanChanges = dict[str, int]
"""For each leaf, how many more NaNs the state has after a step than before it. Unchanged leaves are left out."""
Endpoint = bytes
"""A worker's address, encoded by its backend. The protocol passes it on without reading it."""


class StepMetrics(msgspec.Struct, frozen=True):
    """The metrics that the job's `step` returned, and those of `evaluate` if it ran after that step."""

    step: int
    metrics: Metrics
    evaluation: Metrics | None = None
    prints: tuple[str, ...] = ()
    failed_check: str | None = None
    first_nans: tuple[FirstNan, ...] = ()
    is_inspection: bool = False
    """Whether the step was not taken, and the scratch run ends with this report."""

    @property
    def size_bytes(self) -> int:
        """About how large they are in a message."""
        items = (*self.metrics.items(), *(self.evaluation or {}).items())
        sizes = (len(name) + (value.data.nbytes if isinstance(value, ArrayMetric) else 8) for name, value in items)
        return sum(sizes) + sum(map(len, (*self.prints, self.failed_check or "")))


class SaveReport(msgspec.Struct, frozen=True):
    """The result of saving one step on a worker, a machine or the whole mesh.

    Unless `error` is set, the shards are durable. Measurements for the run's statistics travel with it, and each is the
    worst among the workers that the report covers.
    """

    step: int
    checksums: dict[int, int]
    """The checksum of each rank's shard."""
    error: str | None = None
    cost_s: float = 0.0
    """The time that the save took from training: the pause for the snapshot, and the processor time of writing it."""
    sent_bytes: int = 0
    process_bytes: int = 0
    busiest: tuple[float, int] = (0.0, 0)
    """The longest time that a worker spent in a step without waiting for others, and that worker's rank."""
    least_busy_s: float = 0.0
    partial_digest: int = 0
    """These workers' contribution to the digest of the whole state."""
    is_disk_full: bool = False
    room: int | None = None
    """With local disks, how many more saves like this one the fullest can take, if that is known."""
    replicas: dict[int, ReplicaHashes] = {}
    """Each rank's hashes of the blocks that other ranks hold too."""
    reused: tuple[Reused, ...] = ()
    """The files of earlier saves that hold what these shards leave out."""
    decayed: tuple[int, ...] = ()
    """The ranks that have written other bits than a repeated step made."""
    has_lost_base: bool = False
    """Whether this save has found the only copy of a committed file damaged."""
    is_called_off: bool = False
    """Whether the error only says that the save was no longer wanted."""

    def called_off(self) -> "SaveReport":
        """Returns the report of a save that was left unfinished."""
        return msgspec.structs.replace(self, error=f"The save of step {self.step} was called off.", is_called_off=True)


class Room(msgspec.Struct, frozen=True, array_like=True):
    """How many saves fit on a disk beside the commits that were kept when the log had this length."""

    log_length: int = 0
    saves: int | None = None
    """It is None if the disk sets no limit."""


def merge_reports(reports: list[SaveReport]) -> SaveReport:
    """Combines the reports of several workers or machines on the same save."""
    failed = min((report for report in reports if report.error), key=lambda one: one.is_called_off, default=reports[0])
    return SaveReport(
        step=reports[0].step,
        checksums={rank: checksum for report in reports for rank, checksum in report.checksums.items()},
        error=failed.error,
        is_called_off=failed.is_called_off,
        is_disk_full=any(report.is_disk_full for report in reports),
        has_lost_base=any(report.has_lost_base for report in reports),
        room=least_room(*(report.room for report in reports)),
        cost_s=max(report.cost_s for report in reports),
        sent_bytes=max(report.sent_bytes for report in reports),
        process_bytes=max(report.process_bytes for report in reports),
        busiest=max(report.busiest for report in reports),
        least_busy_s=min(report.least_busy_s for report in reports),
        partial_digest=digest.combine(report.partial_digest for report in reports),
        replicas={rank: hashes for report in reports for rank, hashes in report.replicas.items()},
        reused=tuple(file for report in reports for file in report.reused),
        decayed=tuple(rank for report in reports for rank in report.decayed),
    )


class Confirm(msgspec.Struct, frozen=True):
    """Asks the workers to see to it that the latest commit, whose state they hold, can be read."""

    serial: int
    step: int
    digest: str
    restarts: bool
    """Whether others will go on from it, so that it should not rest on a base alone."""


class Start(msgspec.Struct, frozen=True):
    """What workers need to begin a generation: the commit to restore, and each other's addresses."""

    step: int
    checkpoint: Checkpoint | None
    """The latest commit, or None if there is none. It is that of `step`, unless `kept` is set."""
    placement: Placement | None
    """Which machines keep copies of which shards, or None on a shared file system."""
    endpoints: tuple[Endpoint, ...]
    """The workers' addresses, indexed by rank."""
    identity: Identity | None = None
    """The log as of this generation's beginning. Workers save only in the directory that has it."""
    disabled_features: tuple[str, ...] = ()
    """The `DataRecord.disabled_features` with which its batches are made."""
    cursor: Cursor = Cursor()
    """Where the data stands after `step`."""
    kept: Save | None = None
    """In a rescue, the kept step. Workers take their state from its slots, and first save that."""

    def save_of(self, generation: int, step: int) -> Save:
        """Returns the save that holds the state after a step of the generation that begins so, if any does."""
        is_restored = step == self.step and not self.kept
        return self.checkpoint.commit.save if self.checkpoint and is_restored else Save(generation, step)
