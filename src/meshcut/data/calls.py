"""Refuses a plain `batch` function whose sources have changed, since their calls would repeat or skip examples.

A call means what Python says, and is never moved. So the run only records which sources have been called.
"""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from meshcut.data.cursor import Called, Cursor, furthest
from meshcut.data.placing import explain_changed
from meshcut.data.resuming import examples_before, from_step
from meshcut.data.seeding import salted
from meshcut.data.sources import Source
from meshcut.data.streams import Stream
from meshcut.errors import BadInput


def uncalled(sources: Iterable[Source]) -> list[Called]:
    """Returns the records of those sources that a function could call, and for which it has no `starting`."""

    def is_callable(source: Source) -> bool:
        is_of_batches = isinstance(source, Stream) and source.lanes == 1 and not source.is_shuffled
        return bool(source.batch_size or is_of_batches) and not (source.is_in_a_feed or source.is_in_a_schedule)

    return [Called(each.order_hash, each.rows_a_call) for each in sources if is_callable(each) and not each.start]


def require_same_orders(cursor: Cursor, sources: Iterable[Source]) -> None:
    """Refuses a function that takes over from a feed in the middle of a pass, but with another seed for its order."""
    seeded = {x.fingerprint: salted(x.seed or 0, x.salt) for x in cursor.sources.values() if x.seed or x.salt}
    for source in (
        each for each in sources if seeded and each.start and (each.is_shuffled or isinstance(each, Stream))
    ):
        assert source.start
        read = source.of_batches if isinstance(source, Stream) else source
        example, size = source.start.examples(source.start.offset_from)[0], read.form.size
        is_new = all(each.order != source.order_hash for each in cursor.called)
        seed = seeded.get(read.hash_records()) if is_new and (example % size if size else example) else None
        if seed not in (None, source.seed_of_calls):
            raise BadInput(
                "The order of the job's source has followed the run's seed, and that of a source which a function "
                f"calls does not. So the rest of its pass would repeat and skip examples. Add seed={seed} to its "
                "`starting`."
            )


def after_a_change(
    cursor: Cursor, step: int, held: Sequence[Called], coming: Sequence[Called], may_have_others: bool
) -> Cursor:
    """Returns the cursor for a function that may differ from the run's, or raises BadInput.

    A source that the run has not had is refused if it may replace one that the run has, or is called in its middle.

    Args:
        held: The sources that the job has.
        coming: The calls of its next batches, but for those of a source with a `starting`.
        may_have_others: Whether the run may have had sources that are not among those that it has called.
    """

    def is_of(known: Called, now: Called) -> bool:
        return (known.order - now.order) % 2**64 <= step  # Earlier releases added the first batch of a stage.

    def is_same(known: Called, now: Called) -> bool:
        return is_of(known, now) and known.batch_size == now.batch_size

    present = [*held, *coming]
    gone = [known for known in cursor.called if not any(is_same(known, now) for now in present)]
    for now in (each for each in present if not any(is_same(known, each) for known in cursor.called)):
        ends = [each.reached for each in coming if is_same(each, now)]
        if gone or may_have_others or min(ends, default=0) > now.batch_size:
            reached = [known.reached for known in cursor.called if is_of(known, now)]
            of_feed = [examples_before(each) for each in cursor.sources.values() if len(cursor.sources) == 1]
            raise BadInput(explain_changed(now.batch_size, max(reached or of_feed, default=0)))
    superseded = {known for known in gone if any(is_of(known, now) for now in present)}
    called = furthest([*(each for each in cursor.called if each.reached and each not in superseded), *held])
    sources = {name: from_step(standing, step) for name, standing in cursor.sources.items()}
    return replace(cursor, since=step, sources=sources, called=called, replaced=called)
