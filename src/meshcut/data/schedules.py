"""Defines `Schedule`, and the feed that a lone source or a Schedule of sources stands for."""

import bisect
import contextlib
import functools
import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from fractions import Fraction
from typing import Any

import numpy as np

from meshcut.data import rows
from meshcut.data.cursor import Cursor
from meshcut.data.feed import UNNAMED, Feed, require_name
from meshcut.data.mixture import Stage
from meshcut.data.placing import calling_block
from meshcut.data.reader import Reader, standing_at
from meshcut.data.sources import Source, Streamed, has_own_call
from meshcut.data.streams import Stream
from meshcut.errors import BadInput


class Schedule:
    """A `batch` function whose batch size or length changes. It maps the number of a batch to the source from there on.

    If all stages are sources, each goes on where the last one of its name has stopped, and a new name begins at its
    start. Sources need no names if they have the same records, or can be shown to share none. If a stage is any other
    function, each stage is called with the batch's number, and nothing is moved.
    """

    def __init__(self, sources: Mapping[int, Callable[[int], Any]]) -> None:
        is_valid = isinstance(sources, Mapping) and 0 in sources and all(map(callable, sources.values()))
        if not is_valid or not all(isinstance(first, int | np.integer) and first >= 0 for first in sources):
            raise BadInput("A Schedule maps numbers of batches to sources, from 0 on: {0: small, 1000: large}.")
        self._given: dict[int, Any] = dict(_flattened(sources))
        self.shape_changes = tuple(self._given)[1:]
        own: list[Source] = [each for each in self._given.values() if isinstance(each, Source)]
        self.stages: dict[int, Any] = {at: x.among(own) if x in own else x for at, x in self._given.items()}
        is_of_sources = len(own) == len(self._given) and not any(each.start or has_own_call(each) for each in own)
        self.feed = OfSources(self.stages, own) if is_of_sources else None
        for source in own if is_of_sources else ():
            source.is_in_a_schedule = True

    def __call__(self, step: int) -> Any:
        if self.feed:
            return self.feed(step)
        first = (0, *self.shape_changes)[bisect.bisect_right(self.shape_changes, step)]
        with _in_stage(first):
            return self.stages[first](step)


@contextlib.contextmanager
def _in_stage(first: int) -> Iterator[None]:
    """Tells a run which stage calls any sources in the block, or in the lazy rows that are made there."""
    with contextlib.ExitStack() as stack:
        stack.callback(rows.surroundings.reset, rows.surroundings.set(functools.partial(_in_stage, first)))
        if block := calling_block():
            stack.callback(setattr, block, "stage", block.stage)
            block.stage = first
        yield


def _flattened(sources: Mapping[int, Callable[[int], Any]]) -> Iterator[tuple[int, Callable[[int], Any]]]:
    """Yields the stages in order, with those of any inner schedule in its place."""
    firsts = sorted(map(int, sources))
    for first, stop in zip(firsts, [*firsts[1:], math.inf], strict=True):
        source = sources[first]
        inner = source._given if isinstance(source, Schedule) and not has_own_call(source) else {0: source}
        yield from ((max(at, first), each) for at, each in inner.items() if at < stop)


class OfSources(Feed):
    """A feed that takes one source at a time, with that source's own batch size. Nothing is read before it is used."""

    _collate, _transform, _parts = None, None, 1

    def __init__(self, sources: Mapping[int, Source], given: Sequence[Source]) -> None:
        self._sources = {at: x.of_batches if isinstance(x, Stream) else x for at, x in sources.items()}
        self._sizes = {at: None if _gives_batches(x) else x.rows_a_call for at, x in self._sources.items()}
        self.shape_changes, self.given = tuple(sources)[1:], list(given)

    @functools.cached_property
    def stages(self) -> Sequence[Stage]:
        named = zip(self._sources.items(), self._names, strict=True)
        return [Stage(at, {name: source}, {name: Fraction(1)}, self._sizes[at]) for (at, source), name in named]

    @property
    def gives_tensors(self) -> bool:
        return any(source.gives_tensors for source in self._sources.values())

    @property
    def unnamed(self) -> frozenset[str]:
        return frozenset(self._names) - {source.name for source in self._sources.values()}

    def _as_it_was_moved(self, step: int) -> Reader | None:
        block, starts = calling_block(), {}
        stored = {(each.order, each.batch_size): each for each in block.cursor.offsets} if block else {}
        for stage in self.stages if stored else ():
            ((name, source),) = stage.sources.items()
            offset = stored.get(((source.order_hash + stage.first) % 2**64, source.rows_a_call))
            call = max(stage.first, offset.offset_from if offset else 0)
            if offset and call <= step:
                starts[name] = source, offset.examples(call)[0], call
        return self._reader_at(tuple(starts.items())) if starts else None

    @functools.cached_property
    def _reader_at(self) -> Callable[[tuple[tuple[str, tuple[Source, int, int]], ...]], Reader]:
        """Returns what reads each name from the example at which one of its calls begins."""
        return functools.cache(
            lambda starts: Reader(self.stages, Cursor(sources={name: standing_at(*start) for name, start in starts}))
        )

    @functools.cached_property
    def _names(self) -> list[str]:
        known = [(require_name(x.name), x) for x in self._sources.values() if x.name is not None]
        unnamed: list[tuple[int, Source]] = []
        names = []
        for first, source in self._sources.items():
            name = source.name or next((name for name, other in known if source.has_order_of(other)), None)
            if name is None:
                _require_apart(first, source, unnamed)
                unnamed.append((first, source))
                free = (f"{UNNAMED}{number if number > 1 else ''}" for number in range(1, len(known) + 2))
                name = next(each for each in free if each not in dict(known))
                known.append((name, source))
            names.append(name)
        return names


def _gives_batches(source: Source) -> bool:
    return isinstance(source, Streamed) and source.gives_batches


def _require_apart(first: int, source: Source, earlier: list[tuple[int, Source]]) -> None:
    for at, other in earlier:
        if not (source.is_apart_from(other) or other.is_apart_from(source)):
            raise BadInput(
                f"The Schedule's stages from batch {at} and from batch {first} have different datasets, which may "
                'share examples. Name them, as in Examples(..., name="web"): the same name goes on where it has '
                "stopped, and a new one begins at its start. To change the weights of a mixture, use a "
                "meshcut.data.Feed."
            )


def as_feed(batch: Any) -> Any:
    """Returns the feed that a job's `batch` stands for, or else that `batch` itself."""
    if has_own_call(batch):
        return batch
    if isinstance(batch, Schedule):
        return batch.feed or (batch if batch.shape_changes else as_feed(batch.stages[0]))
    if isinstance(batch, Source) and not batch.start:
        return OfSources({0: batch}, [batch])
    return batch
