"""Defines `Feed`, which users import from meshcut.data."""

import bisect
import functools
import itertools
import math
from collections.abc import Callable, Mapping, Sequence
from fractions import Fraction
from numbers import Integral, Real
from typing import Any, TypeVar

import jax
import numpy as np

from meshcut.data import packing, placing
from meshcut.data.adapters import as_source
from meshcut.data.cursor import MOST_PACKED_BYTES, PLACE_BYTES, PLACES_A_SOURCE, Cursor
from meshcut.data.mixture import Stage
from meshcut.data.nests import map_nests
from meshcut.data.reader import Draw, Reader
from meshcut.data.records import detached, hash_record
from meshcut.data.rows import Rows
from meshcut.data.sources import Indexed, Source, Streamed, has_own_call, positive
from meshcut.data.stacking import Records, in_parts
from meshcut.errors import BadInput

T = TypeVar("T")

UNNAMED = "data"
"""The name of a job's only source, if it has none of its own."""


class Feed:
    """A `batch` function that mixes named sources. A run records its place in each, and goes on from there.

    Args:
        sources: By name, each a `TokenFiles`, an `Examples`, a `Stream`, or a dataset.
        weights: Each source's share of the rows, such as `{"web": 7, "code": 3}`. They are equal by default.
        batch_size: The rows of a batch.
        length: If it is given, documents are packed into rows of this many tokens.
        collate: Makes a batch of a list of records. By default their fields are stacked.
        transform: Takes a batch and a NumPy generator that is seeded for it, and returns the batch to train on.
        parts: `collate` and `transform` get a batch in this many equal parts, so a machine reads only its own.

    `weights`, `batch_size` and `length` may each map the numbers of batches to the value from there on.
    """

    def __init__(
        self,
        sources: Any,
        weights: Mapping[Any, Any] | None = None,
        batch_size: int | Mapping[int, int] | None = None,
        length: int | Mapping[int, int] | None = None,
        *,
        collate: Callable[[list[Any]], Any] | None = None,
        transform: Callable[[Any, np.random.Generator], Any] | None = None,
        parts: int = 1,
    ) -> None:
        for name, function in (("collate", collate), ("transform", transform)):
            if function is not None and not callable(function):
                raise BadInput(f"The Feed's `{name}` is a {type(function).__name__}. Make it a function.")
        self._collate, self._transform, self._parts = collate, transform, positive("parts", parts)
        named = _named(sources)
        self.given: list[Source] = list(named.values())
        """Its sources as the user has given them."""
        for source in self.given:
            source.is_in_a_feed = True
        collators = [source.collator for source in named.values()]
        if not collate and any(collators) and (length is not None or any(x != collators[0] for x in collators)):
            raise BadInput(
                "A source of the Feed has a collator of its own, so it cannot be packed, or mixed with one that has "
                "another. Give the Feed the datasets, and one `collate` for all of them."
            )
        self._stages = _stages_of(named, weights, batch_size, length)
        for stage in self._stages:
            _require_even_split(stage, self._parts)
        changes = itertools.pairwise(self._stages)
        self.shape_changes = tuple(
            stage.first for last, stage in changes if (last.batch_size, last.length) != (stage.batch_size, stage.length)
        )

    @property
    def stages(self) -> Sequence[Stage]:
        """What it takes in which batches."""
        return self._stages

    @property
    def unnamed(self) -> frozenset[str]:
        """The names that the user has not chosen. Such a source is known by its records alone."""
        return frozenset()

    @property
    def gives_tensors(self) -> bool:
        """Whether its batches may hold PyTorch's tensors."""
        return any(source.gives_tensors for source in self.sources_of())

    @property
    def may_be_ragged(self) -> bool:
        """Whether a collator or a library's dataset decides the shapes of its batches."""
        return bool(self._collate) or any(source.may_be_ragged for source in self.given)

    def require_room_in_etcd(self) -> None:
        """Refuses a feed with so many places that a commit might not fit in a request to etcd."""
        lanes = {name: source.lanes for stage in self.stages for name, source in stage.sources.items()}
        count, most = sum(each + PLACES_A_SOURCE for each in lanes.values()), MOST_PACKED_BYTES // PLACE_BYTES
        if count > most:
            raise BadInput(
                f"The Feed has {len(lanes):,} sources with {sum(lanes.values()):,} lanes in all, and a commit in etcd "
                f"has room for about {most:,} places. Join some sources, or give them fewer lanes."
            )

    def sources_of(self, name: str | None = None) -> list[Source]:
        """Returns the sources that any stage has under a name, or all of them."""
        found = (x for stage in self.stages for its_name, x in stage.sources.items() if name in (None, its_name))
        return list(dict.fromkeys(found))

    def __call__(self, step: int) -> Any:
        step, block, since = int(step), placing.own_block(), 0
        if step < 0:
            raise BadInput(f"A Feed has no batch {step}. Its batches count from 0.")
        if block and block.feed is self and block.number == step and block.make:
            return block.make()
        if block and (block.feed is self or block.number is None):
            since = (0, *self.shape_changes)[bisect.bisect_right(self.shape_changes, step)]
        else:
            self._note_call(step)
        is_sequential = any(isinstance(each, Streamed) for each in self.sources_of())
        reader = self._as_it_was_moved(step) or self._reader_from(since if is_sequential else 0)
        return self.batch_of(Draw(reader, step), seed=0)

    def _as_it_was_moved(self, step: int) -> Reader | None:
        """Returns the reader for a function's call, if an earlier release has moved such calls."""
        return None

    def _note_call(self, step: int) -> None:
        """Has a run notice if a function calls the feed, and its stages up to this batch change."""
        for source in self.sources_of():
            source.note_call()
        block = placing.calling_block()
        if block and not block.feed:
            orders = [
                (stage, order) for stage, order in zip(self.stages, self._orders, strict=True) if stage.first <= step
            ]
            for stage, order in orders:
                block.note(order, stage.batch_size or 1, step - stage.first if stage is orders[-1][0] else 0, None)

    @functools.cached_property
    def _orders(self) -> list[int]:
        """For each stage, a hash of that stage and all before it."""
        orders = [0]
        for stage in self.stages:
            sources = {name: (str(stage.weights[name]), source.order_hash) for name, source in stage.sources.items()}
            orders.append(hash_record([stage.first, stage.batch_size, stage.length, sources], orders[-1]))
        return orders[1:]

    @functools.cached_property
    def _reader_from(self) -> Callable[[int], Reader]:
        return functools.cache(lambda since: Reader(self.stages, Cursor(since=since)))

    def close(self) -> None:
        """Ends the forks with which it has answered plain calls. Later ones start anew."""
        vars(self).pop("_reader_from", None)

    def batch_of(self, draw: Draw, seed: int) -> Any:
        """Returns the batch of some records. It reads none that a lazy leaf can stand for."""
        stage = draw.stage
        if stage.batch_size is None:
            (batch,) = draw.load([0])
            return self._transformed(batch, hash_record([seed, draw.step, 0]))
        if self._parts == 1:
            return self._part(draw, range(stage.batch_size), seed)
        size, is_same = stage.batch_size // self._parts, _is_same_everywhere(stage)
        samples = Records(size, lambda rows: [self._like(stage) for _ in rows], lambda: self._like(stage))
        like = self._finished(stage, samples)

        def part(number: int) -> Any:
            return self._part(draw, range(number * size, (number + 1) * size), seed)

        return in_parts(part, self._parts, like, is_same)

    def _part(self, draw: Draw, rows: range, seed: int) -> Any:
        records = Records(
            len(rows),
            load=lambda numbers: draw.load([rows[number] for number in numbers]),
            sample=lambda: self._like(draw.stage),
            same_everywhere=_is_same_everywhere(draw.stage),
            seed=hash_record([seed, draw.step, rows.start]),
            run_seed=draw.seed_of_first,
            positions=draw.positions and draw.positions[rows.start : rows.stop],
        )
        return self._finished(draw.stage, records)

    def _finished(self, stage: Stage, records: Records) -> Any:
        if self._collate:
            batch = self._collate(list(records.load(range(len(records)))))
        else:
            batch = next(iter(stage.sources.values())).assemble(records)
        return self._transformed(batch, records.seed)

    def _transformed(self, batch: Any, seed: int) -> Any:
        if not self._transform:
            return batch
        loaded = map_nests(lambda leaf: np.asarray(leaf) if isinstance(leaf, Rows) else leaf, batch)
        result = self._transform(loaded, np.random.Generator(np.random.PCG64(seed)))
        if not jax.tree.leaves(result):
            raise BadInput(f"The Feed's `transform` has returned {result!r}. Have it return the batch.")
        return result

    def _like(self, stage: Stage) -> Any:
        source = next(iter(stage.sources.values()))
        if stage.length and isinstance(source, Streamed):
            return packing.blank_row(stage.length)
        assert isinstance(source, Indexed | Streamed)
        return detached(source.like) if isinstance(source, Indexed) else source.first()


def _is_same_everywhere(stage: Stage) -> bool:
    return all(source.same_everywhere for source in stage.sources.values())


def require_name(name: Any) -> str:
    """Returns a source's name, or raises BadInput if `--place` could not take it."""
    if not (isinstance(name, str) and name):
        raise BadInput(f'A source is named {name!r}. Give it a word, such as "web".')
    return name


def _named(sources: Any) -> dict[str, Source]:
    if isinstance(sources, Mapping) and type(sources).__module__.startswith("datasets."):
        raise BadInput(
            f"The Feed is given the splits {list(sources)} of a dataset, and would train on all of them. Give one, "
            'such as dataset["train"]. To mix them, give dict(dataset).'
        )
    if not isinstance(sources, Mapping):
        sources = {getattr(sources, "name", None) or UNNAMED if isinstance(sources, Source) else UNNAMED: sources}
    if not sources:
        raise BadInput(
            'A Feed needs a source, as in Feed({"web": TokenFiles("web/*.npy")}, batch_size=8, length=1024).'
        )
    named = {require_name(name): as_source(given, name) for name, given in sources.items()}
    for name, source in named.items():
        if has_own_call(source):
            raise BadInput(f'"{name}" has a `__call__` of its own, which a Feed would not use. Give it a `transform`.')
        if source.start:
            raise BadInput(f'"{name}" comes from `starting`, which is for functions. In a Feed, use --place {name}=N.')
    return named


def by_step(name: str, given: Any, convert: Callable[[Any], T]) -> dict[int, T]:
    """Returns an argument that may change during the run, as its value from each of some batches on."""
    if not (isinstance(given, Mapping) and any(isinstance(first, Integral) for first in given)):
        return {0: convert(given)}
    if 0 not in given or not all(isinstance(first, Integral) and int(first) >= 0 for first in given):
        raise BadInput(f"`{name}` has the keys {list(given)}. Map numbers of batches to values, from 0 on.")
    return {int(first): convert(given[first]) for first in sorted(given)}


def _shares(given: Any, sources: Mapping[str, Source]) -> dict[str, Fraction]:
    given = dict.fromkeys(sources, 1) if given is None else given
    if not isinstance(given, Mapping):
        raise BadInput(f'The Feed\'s weights are {given!r}. Give them by name, such as {{"web": 7, "code": 3}}.')
    for name, weight in given.items():
        if name not in sources:
            raise BadInput(f"The Feed has a weight for {name!r}, and its sources are {list(sources)}.")
        if not (isinstance(weight, Real) and 0 <= float(weight) < math.inf):
            raise BadInput(f'The weight of "{name}" is {weight!r}. Give a number that is at least 0.')
    # Decimals count as they are written, so 0.7 and 0.3 are the same as 7 and 3.
    shares = {name: Fraction(str(float(given[name]))) for name in sources if given.get(name)}
    if not shares:
        raise BadInput("All of the Feed's weights are 0. Give a source a weight above that.")
    total = sum(shares.values())
    return {name: share / total for name, share in shares.items()}


def _stages_of(sources: dict[str, Source], weights: Any, batch_size: Any, length: Any) -> list[Stage]:
    shares = by_step("weights", weights, lambda each: _shares(each, sources))
    sizes: Mapping[int, int | None] = {0: None}
    if any(isinstance(source, Streamed) and source.gives_batches for source in sources.values()):
        if len(sources) > 1 or batch_size is not None or length is not None:
            raise BadInput("A source of the Feed makes whole batches, so it cannot be mixed, resized or packed.")
    else:
        own = {source.batch_size for source in sources.values()}
        if batch_size is None and (len(own) > 1 or None in own):
            raise BadInput("Say how many rows a batch of the Feed has, with batch_size=.")
        given = own.pop() if batch_size is None else batch_size
        sizes = by_step("batch_size", given, functools.partial(positive, "batch_size"))
    lengths = {} if length is None else by_step("length", length, functools.partial(positive, "length"))
    cut = {name: source.cut(set(lengths.values())) for name, source in sources.items()} if lengths else {}
    stages = []
    for first in sorted({*shares, *sizes, *lengths}):
        its_length = _at(lengths, first) if lengths else None
        used = {name: cut[name][its_length] if its_length else sources[name] for name in _at(shares, first)}
        stages.append(Stage(first, used, _at(shares, first), _at(sizes, first), its_length))
    return stages


def _at(values: Mapping[int, T], step: int) -> T:
    return values[max(first for first in values if first <= step)]


def _require_even_split(stage: Stage, parts: int) -> None:
    size = stage.batch_size or 1
    if size % parts:
        raise BadInput(
            f"The Feed has {parts} parts and batches of {size} rows. Make each batch size a multiple of that."
        )
    for name, source in stage.sources.items():
        if isinstance(source, Streamed) and size % source.lanes:
            raise BadInput(
                f'"{name}" has {source.lanes} lanes, and the batches from {stage.first} on have {size} rows. Make each '
                "batch size a multiple of the lanes."
            )
