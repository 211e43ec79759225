"""Makes cursors of what a commit of format 1, 2 or 3 holds. They count only if they give the commit's last batch."""

from collections.abc import Iterator
from typing import NamedTuple

from msgspec.structs import replace

from meshcut.data.cursor import Called, Cursor, Cursors, Offset, Standing
from meshcut.data.feed import Feed
from meshcut.data.old_places import OldPlaces, record_of
from meshcut.data.reader import Reader, standing_at
from meshcut.data.reading import feed_of, unwrapped
from meshcut.data.resuming import IN_DOUBT
from meshcut.data.schedules import OfSources, Schedule
from meshcut.data.sources import Indexed, Source, Streamed


class Trace(NamedTuple):
    """What a commit says of a source that it does not know by name."""

    order: int
    """Its `order_hash`, perhaps plus the first batch of its stage."""
    position: int
    counts_tokens: bool = False
    rank: int = 0
    """A trace of a higher rank is newer."""
    seed: int = 0

    def is_of(self, order: int, step: int) -> bool:
        """Returns whether it is that of a source with this `order_hash`, in a run of so many steps."""
        return (self.order - order) % 2**64 <= step


def traces_in(places: OldPlaces) -> Iterator[Trace]:
    """Yields all that an old commit says of its sources."""
    record = record_of(places)
    for offset in record.hand_over.offsets:
        call, rank = (offset.calls, 0) if offset.calls else (offset.offset_from, 2)
        yield Trace(offset.order, offset.examples(call)[0], rank=rank)
    yield from (Trace(each.key[0], each.position, True, 1) for each in record.hand_over.left)
    yield from (Trace(each.key[0], each.position, True, 3) for each in record.reached)


def cursor_of_function(batch: object, places: OldPlaces) -> Cursor:
    """Returns the cursor with which the sources that a function calls stay where an earlier release has put them."""
    record, inner = record_of(places), unwrapped(batch)
    stages = inner.stages.items() if isinstance(inner, Schedule) else ()
    lengths = {(x.order_hash + first) % 2**64: x.form.length for first, x in stages if isinstance(x, Source)}
    offsets = {(each.order, each.batch_size): each for each in record.hand_over.offsets}
    called = [Called(*key, each.examples(each.calls)[0]) for key, each in offsets.items() if each.calls]
    for place in record.reached:
        example = place.position // (lengths.get(place.key[0]) or place.order.block)
        called.append(Called(*place.key, example))
        offsets.setdefault(place.key, Offset(*place.key, offset=example - place.calls * place.key[1]))
    return Cursor(called=tuple(called), offsets=tuple(offsets.values()))


def converted(batch: object, places: OldPlaces, step: int) -> Cursors:
    """Returns the cursors of an old commit, for a job that is as it was. If it was moved, its chain cannot be made."""
    feed = feed_of(batch)
    if feed is None:
        return Cursors.beginning(step, cursor_of_function(batch, places))
    unmoved = dict(_unmoved(feed, step))
    now = unmoved | {name: found for name, (found, _) in traced(feed, list(traces_in(places)), step).items()}
    last = Reader(feed.stages, Cursor()).stage_of(step - 1)
    undone = {}
    for name in last.sources.keys() & now.keys():
        source, place = last.sources[name], now[name].places[0]
        rows = last.count(name, range(step - 1, step)) if last.batch_size else source.rows_a_call
        undone[name] = standing_at(source, max(place.passes * source.form.size + place.taken - rows, 0), step - 1)
    if now == unmoved:
        return Cursors(step, Cursor(sources=now), Cursor(), undone)
    moved = Cursor(since=step - 1, sources=now)
    return Cursors(step, moved, moved, undone)


def _unmoved(feed: Feed, step: int) -> Iterator[tuple[str, Standing]]:
    """Yields where the sources of a Schedule stand if the run has had it all along. Old releases had no other feed."""
    reader = Reader(feed.stages, Cursor())
    for name in {name for stage in feed.stages for name in stage.sources} if isinstance(feed, OfSources) else ():
        spans = list(reader.spans(name, 0, step))
        source = spans[-1][0].sources[name] if spans else None
        if isinstance(source, Indexed):
            place = reader.place_at(name, spans[-1][1].stop - 1)
            position = place.passes * source.form.size + place.taken + source.rows_a_call
            yield name, standing_at(source, position, step)
        elif source:
            position = sum(len(steps) * stage.sources[name].rows_a_call for stage, steps in spans)
            yield name, standing_at(source, position, step)


def traced(feed: Feed, traces: list[Trace], step: int) -> dict[str, tuple[Standing, Source]]:
    """Returns the standing of each name that has left a trace, with the source that has left the newest."""
    found = {}
    for name in {name for stage in feed.stages for name in stage.sources}:
        candidates = [
            (trace.rank, trace.position * (1 if trace.counts_tokens else source.form.length or 1), trace.seed, source)
            for source in filter(_counts_rows, feed.sources_of(name) if traces else ())
            for trace in traces
            if trace.is_of(source.order_hash, step)
        ]
        if candidates:
            _, position, seed, source = max(candidates, key=lambda each: each[:2])
            found[name] = standing_at(source, -(-position // (source.form.length or 1)), step, seed), source
    return found


def in_doubt(feed: Feed, traces: list[Trace], step: int, may_have_others: bool) -> dict[str, Standing]:
    """Returns standings that need `--place`: those with a trace, and any that may be the run's in another form."""
    found = {name: standing for name, (standing, _) in traced(feed, traces, step).items()}
    orders = [source.order_hash for source in filter(_counts_rows, feed.sources_of())]
    others = [each for each in traces if each.position and not any(each.is_of(order, step) for order in orders)]
    sources = {name: source for stage in reversed(feed.stages) for name, source in stage.sources.items()}
    for name in sources.keys() - found.keys() if others or may_have_others else ():
        source, found[name] = sources[name], Standing(None, sources[name].form)
        if len(sources) == len({each.order for each in others}) == 1 and _counts_rows(source):
            newest = max(others, key=lambda each: each.rank)
            unit = (source.form.length or 1) if newest.counts_tokens else 1
            found[name] = standing_at(source, -(-newest.position // unit), step, newest.seed)
            if source.is_shuffled:  # Its order has changed with its size, so only the end of a pass can be kept.
                found[name] = replace(found[name], places={})
    return {name: replace(standing, fingerprint=IN_DOUBT) for name, standing in found.items()}


def _counts_rows(source: Source) -> bool:
    return not isinstance(source, Streamed) or source.gives_batches
