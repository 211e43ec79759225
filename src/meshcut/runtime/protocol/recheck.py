"""Decides whether a coordinator that takes the lead begins a recheck (see job/recheck.py), or goes on with the log's.

Every command that resumes a run owes one whole recheck of the data as it is now. One that began after the command did
serves it too, so a standby or a restarted coordinator goes on with that. So does a Slurm job that was requeued before
its recheck was over, because a recheck may take longer than any allocation.
"""

import msgspec
from msgspec.structs import replace

from meshcut.commits import Checkpoint, CommitLog
from meshcut.commits.records import Recheck, SlurmAllocation
from meshcut.job.hashes import DataRecord


class RecheckRequest(msgspec.Struct, frozen=True):
    """What a command asks of the recheck."""

    generation: int
    """The log's generation when the command read it."""
    step: int | None = None
    """The step of the commit that the command resumes, if that records its data."""
    is_waived: bool = False
    """Whether the user has allowed the data to change."""
    waits_for_training: bool = False
    """Whether it must come after the last step, because it would rewind the one `Stream` that training reads."""
    allocation: SlurmAllocation | None = None
    only_holds: bool = False
    """Whether the leader asks only that the log hold a commit, while a skip to a place is unproven."""
    holds_latest: bool = False
    """Whether that must be the latest, even if another is held."""
    failure: str = ""
    """What the skip's proof has found, for the log to record."""

    def is_served_by(self, recheck: Recheck | None) -> bool:
        """Returns whether a recheck began late enough to have seen this command's data."""
        return recheck is not None and recheck.generation > self.generation

    def is_owed(self, recheck: Recheck | None) -> bool:
        """Returns whether a recheck has yet to pass before the command may end well, given the log's latest."""
        is_open = recheck is not None and recheck.is_open
        return is_open if self.is_served_by(recheck) else not self.is_waived and (is_open or self.step is not None)


class RecheckTask(msgspec.Struct, frozen=True):
    """A recheck that is under way, and what it compares the batches with."""

    recheck: Recheck
    record: DataRecord
    mesh: dict[str, int]
    """The mesh of the rechecked commit, since a job may batch differently on another."""
    is_last: bool
    """Whether no later chain is left to check."""


def take_up_recheck(log: CommitLog, request: RecheckRequest) -> RecheckTask | None:
    """Returns the recheck that a new leader is to run, and records it if it is new. Call it before any commit."""
    found = log.recheck
    if request.only_holds:
        _hold(log, request)
    elif not request.is_served_by(found):
        if request.is_owed(found) and (ends := chain_ends(log)):
            # The oldest commit is the one to go back to, and the end of each chain is needed to check that.
            steps = {end.commit.step for end in ends}
            held = tuple(
                each for index, each in enumerate(found.held if found else ()) if not index or each[1].step in steps
            )
            failure = found.failure if found and held and held[0][1] != log.retained.latest else ""
            begun = Recheck(log.generation, held=held, allocation=request.allocation, failure=failure)
            if found and _was_requeued(found, request):
                begun = replace(begun, checked=found.checked, chained=found.chained)
            log.record_recheck(begun, holds_latest=True)
        elif found and found.is_open:
            log.record_recheck(Recheck(log.generation))
    if (recheck := log.recheck) is None or not recheck.is_open:
        return None
    ends = _ends_among(log, recheck.steps_held)
    end = next((each for each in ends if each.commit.step > recheck.checked), ends[-1])
    assert end.commit.data
    if recheck.checked < (first := end.commit.data.chain.first):
        recheck = replace(recheck, checked=first - 1, chained=0)
    return RecheckTask(recheck, end.commit.data, end.batch_mesh.sizes, is_last=end is ends[-1])


def _hold(log: CommitLog, request: RecheckRequest) -> None:
    """Opens a recheck, as a resume does. A successor that finds it open makes all the batches again."""
    found = log.recheck if log.recheck and log.recheck.is_open else None
    if found or chain_ends(log):
        held = replace(found or Recheck(log.generation), failure=request.failure or (found.failure if found else ""))
        log.record_recheck(held, holds_latest=request.holds_latest or not found)


def chain_ends(log: CommitLog) -> list[Checkpoint]:
    """Returns the commits that a new recheck checks, oldest first: the latest, and the ends of any unchecked chains.

    A run whose batches follow its mesh begins a new chain on another, and may be stopped before the old one has passed.
    """
    held, latest = log.recheck.steps_held if log.recheck else [], log.latest
    return _ends_among(log, [*held, latest.step]) if latest else []


def _ends_among(log: CommitLog, steps: list[int]) -> list[Checkpoint]:
    commits = filter(None, map(log.checkpoint, steps))
    return list({each.commit.data.chain.first: each for each in commits if each.commit.data}.values())


def _was_requeued(recheck: Recheck, request: RecheckRequest) -> bool:
    before, now = recheck.allocation, request.allocation
    return bool(recheck.is_open and before and now and before.job == now.job and before.restarts != now.restarts)
