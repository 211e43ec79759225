"""Refuses a plain `batch` function whose sources have changed, since their calls would repeat or skip examples.

A call means what Python says, and is never moved. So the run only records which sources have been called.
"""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from meshcut.data.cursor import Called, Cursor, furthest
from meshcut.data.placing import explain_changed
from meshcut.data.resuming import examples_before, from_step
from meshcut.data.sources import Source
from meshcut.errors import BadInput


def uncalled(sources: Iterable[Source]) -> list[Called]:
    """Returns the records of those sources that a function could call, and for which it has no `starting`."""
    return [Called(each.order_hash, each.batch_size) for each in sources if each.batch_size and not each.start]


def after_a_change(
    cursor: Cursor, step: int, held: Sequence[Called], coming: Sequence[Called], is_as_before: bool, has_others: bool
) -> Cursor:
    """Returns the cursor for a function that may differ from the run's, or raises BadInput.

    Args:
        held: The sources that the job has.
        coming: The calls of its next batches, but for those of a source with a `starting`.
        is_as_before: Whether it gives the commit's first and last batches.
        has_others: Whether the run may have had sources that the commit does not name.
    """

    def is_known_as(before: Called, now: Called) -> bool:
        return (before.order - now.order) % 2**64 <= step  # Earlier releases added the first batch of a stage.

    present = [*held, *coming]
    kept = [x for x in cursor.called if any(is_known_as(x, now) and x.batch_size == now.batch_size for now in present)]
    gone = [each for each in cursor.called if each.reached and each not in kept]
    has_lost_one = bool(gone or cursor.sources or has_others)
    for now in present:
        earlier = [each for each in cursor.called if is_known_as(each, now)]
        if any(each.batch_size == now.batch_size for each in earlier):
            continue
        ends = [each.reached for each in coming if (each.order, each.batch_size) == (now.order, now.batch_size)]
        is_misplaced = min(ends) > now.batch_size if ends else has_lost_one
        if any(each in gone for each in earlier) or (is_misplaced and not is_as_before):
            reached = [each.reached for each in earlier] or [*map(examples_before, cursor.sources.values())]
            raise BadInput(explain_changed(now.batch_size, max(reached) if earlier or len(reached) == 1 else 0))
    superseded = {x for x in cursor.called if x not in kept and any(is_known_as(x, now) for now in present)}
    called = furthest([*(each for each in cursor.called if each not in superseded), *held])
    sources = {name: from_step(standing, step) for name, standing in cursor.sources.items()}
    return replace(cursor, since=step, sources=sources, called=called, replaced=called)
