"""Decides whether a coordinator that takes the lead begins an audit (see job/audit.py), or goes on with the log's.

Every command that resumes a run owes one whole audit of the data as it is now. One that began after the command did
serves it too, so a standby or a restarted coordinator goes on with that. So does a Slurm job that was requeued before
its audit was over, because an audit may take longer than any allocation.
"""

import msgspec
from msgspec.structs import replace

from meshcut.commits import Checkpoint, CommitLog
from meshcut.commits.records import Audit, SlurmAllocation
from meshcut.job.hashes import DataRecord


class AuditRequest(msgspec.Struct, frozen=True):
    """What a command asks of the audit."""

    generation: int
    """The log's generation when the command read it."""
    step: int | None = None
    """The step of the commit that the command resumes, if that records its data."""
    is_waived: bool = False
    """Whether the user has allowed the data to change."""
    waits_for_training: bool = False
    """Whether it must come after the last step, because it would rewind the one `Stream` that training reads."""
    allocation: SlurmAllocation | None = None

    def is_served_by(self, audit: Audit | None) -> bool:
        """Returns whether an audit began late enough to have seen this command's data."""
        return audit is not None and audit.generation > self.generation

    def is_owed(self, audit: Audit | None) -> bool:
        """Returns whether an audit has yet to pass before the command may end well, given the log's latest."""
        is_open = audit is not None and audit.is_open
        return is_open if self.is_served_by(audit) else not self.is_waived and (is_open or self.step is not None)


class AuditTask(msgspec.Struct, frozen=True):
    """An audit that is under way, and what it compares the batches with."""

    audit: Audit
    record: DataRecord
    mesh: dict[str, int]
    """The mesh of the audited commit, since a job may batch differently on another."""
    is_last: bool
    """Whether no later chain is left to check."""


def take_up_audit(log: CommitLog, request: AuditRequest) -> AuditTask | None:
    """Returns the audit that a new leader is to run, and records it if it is new. Call it before any commit."""
    found = log.audit
    if not request.is_served_by(found):
        if request.is_owed(found) and (ends := chain_ends(log)):
            # The oldest commit is the one to go back to, and the end of each chain is needed to check that.
            steps = {end.commit.step for end in ends}
            held = tuple(
                each for index, each in enumerate(found.held if found else ()) if not index or each[1].step in steps
            )
            failure = found.failure if found and held and held[0][1] != log.retained.latest else ""
            begun = Audit(log.generation, held=held, allocation=request.allocation, failure=failure)
            if found and _was_requeued(found, request):
                begun = replace(begun, checked=found.checked, chained=found.chained)
            log.record_audit(begun, holds_latest=True)
        elif found and found.is_open:
            log.record_audit(Audit(log.generation))
    if (audit := log.audit) is None or not audit.is_open:
        return None
    ends = _ends_among(log, audit.steps_held)
    end = next((each for each in ends if each.commit.step > audit.checked), ends[-1])
    assert end.commit.data
    if audit.checked < (first := end.commit.data.chain.first):
        audit = replace(audit, checked=first - 1, chained=0)
    return AuditTask(audit, end.commit.data, end.batch_mesh.sizes, is_last=end is ends[-1])


def chain_ends(log: CommitLog) -> list[Checkpoint]:
    """Returns the commits that a new audit checks, oldest first: the latest, and the ends of any unchecked chains.

    A run whose batches follow its mesh begins a new chain on another, and may be stopped before the old one has passed.
    """
    held, latest = log.audit.steps_held if log.audit else [], log.latest
    return _ends_among(log, [*held, latest.step]) if latest else []


def _ends_among(log: CommitLog, steps: list[int]) -> list[Checkpoint]:
    commits = filter(None, map(log.checkpoint, steps))
    return list({each.commit.data.chain.first: each for each in commits if each.commit.data}.values())


def _was_requeued(audit: Audit, request: AuditRequest) -> bool:
    before, now = audit.allocation, request.allocation
    return bool(audit.is_open and before and now and before.job == now.job and before.restarts != now.restarts)
