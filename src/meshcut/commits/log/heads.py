"""What follows from the state of the log alone. Everything here is a pure function of a `Head`."""

from msgspec.structs import replace

from meshcut.commits.log.entries import Head
from meshcut.commits.log.retention import MAX_BASES
from meshcut.commits.records import Retained, Save

MAX_GAPS = 16


def retained(head: Head) -> Retained:
    """Returns the summary that tells which saves are garbage."""
    return Retained(
        head.generation if head.skipped_at is None else 0,  # Any later save may have been committed.
        head.oldest,
        head.latest,
        protected=(*(save for _, save in set_aside(head)), *head.bases, *head.milestone_bases),
        milestones=head.milestones,
        new_base=head.latest if len(head.latest_bases) < MAX_BASES else None,
        latest_bases=head.latest_bases,
        gaps=head.gaps,
    )


def gaps_after(head: Head, commit: Save, oldest: Save) -> tuple[tuple[Save, Save], ...]:
    """Returns the `Head.gaps` once a commit is added. They tell a machine that was away which saves came to nothing."""
    between_generations = [(before, after) for before, after in head.gaps if before.generation != after.generation]
    gaps = [*between_generations, (head.latest, commit)] if head.latest else []
    return tuple(gap for gap in gaps[-MAX_GAPS:] if gap[1] > oldest)


def set_aside(head: Head) -> list[tuple[int, Save]]:
    """Returns the entry and the save of each commit that is kept however old it is, oldest first."""
    return sorted({*head.protected, *head.older, *(head.recheck.held if head.recheck else ())})


def after_rollback(head: Head) -> Head:
    """Returns the head with its proposed rollback done, or as it is if it has none."""
    if head.proposed is None:
        return head
    return with_machines_of(head, replace(head.proposed, placement_at=head.placement_at, bars=head.bars))


def with_machines_of(head: Head, earlier: Head) -> Head:
    """Returns an earlier head with what no way back may undo: who leads, and which machines keep the log."""
    earlier = replace(earlier, generation=head.generation, leader=head.leader, named_ms=head.named_ms)
    return replace(earlier, roster_at=head.roster_at, restored_at=head.restored_at, jumped=head.jumped)


def with_step_named(head: Head, now_ms: int) -> Head:
    """Returns the head once a user has named the step to go on from."""
    return replace(head, named_ms=max(now_ms, head.named_ms + 1), jumped=())
