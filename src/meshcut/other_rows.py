"""Finds rows of a batch that would be parted from a source if that were moved, as labels would from their images.

Rows that change with the batch's number, and not with the source's, are taken for stored data unless one of two
experiments shows otherwise. In both, the generators of random numbers ignore their seeds.

1. Noise is then the same in every batch, but for its scale.
2. A counter or a schedule, with or without noise, keeps one direction far beyond the end of the data. Stored rows have
   run out by then, or begin again.

A build of the job that is trained on gets no false seeds. If it draws, it is refused only on what true batches show.
"""

import contextlib
import functools
import itertools
import math
import sys
from collections.abc import Callable, Iterable, Iterator
from types import FunctionType
from typing import Any

import jax
import numpy as np

from meshcut import seeds
from meshcut.holdings import held_by
from meshcut.nests import leaves_in
from meshcut.own_code import is_users_function
from meshcut.places import HandOver, Streams
from meshcut.rows import Rows
from meshcut.turns import FIRST_BATCHES, LEAST_PROBED, MOST_PROBED, Placed, probe

_LAZY_ROWS, _LEAST_ROWS = 4, 32
"""So many rows of a lazy leaf are loaded. Batches are compared until the second number makes chance unlikely."""
_FAR, _PASSES, _FURTHEST = 20_011, 4, 2**30
_BEYOND = (0, 1, 2, 3, 1709, 3122, 5857, 9376, 14_083)
"""The distances between far batches are uneven, so that no cycle passes for a rise."""

_TURNS = 12
"""After this many passes, the calls of a mixture by turns have come round too."""
_MOST_AHEAD = 10**6
_REPEATED, _AT_THE_END = 16, 4
"""So many batches must come again in the next pass, or be made on either side of its end."""
_CACHE = type(functools.cache(id))

Leaf = tuple[int, tuple[int, ...]]
Leaves = dict[Leaf, np.ndarray]
"""The leaves that have rows, by their position and shape, each as a matrix with those rows."""


class Experiments:
    """Makes batches that call a source, with the same rows from all their sources."""

    def __init__(self, batch: Callable[[int], object], source: Placed, near: int) -> None:
        """`near` is the number of a batch that calls the source."""
        self._batch, self._source, self._near = batch, source, near
        self._lazy: set[int] = set()
        self._emptied: list[Any] = []
        self._tables: list[object] = []
        self._samples: dict[object, Any] = {}
        called = probe(batch, [near], HandOver()).values()
        self._all_rows = sum((each.stop - each.first) * each.turn.source.batch_size for each in called)

    def find_stored_rows(self, is_new: bool, find_tables: Callable[[], list[object]]) -> bool:
        """Returns whether any rows may be stored. Beside a new corpus, or in a lazy leaf, row numbers count too."""
        made = {number: leaves for number in self._near_numbers() if (leaves := self._made(number))}
        self._tables = find_tables() if made else []
        if has_table := bool(self._tables):
            made |= self._rare_change(made)
        if has_table and self._goes_by_the_pass(made):
            return True
        if not (columns := self._apart_from_sources(made, has_table)):
            return False
        if not self._may_be_stored(made, columns, has_table, is_new):
            return False
        return not self._draws_without_caches(made) or self._may_be_stored(made, columns, has_table, is_new)

    def _draws_without_caches(self, made: dict[int, Leaves]) -> bool:
        """Has each later batch begin with the job's `functools` caches empty, and returns whether it then draws.

        A cached draw gets no false seed, and so looks like stored data. A cache that has missed less often than there
        are batches keeps something else, such as a corpus. The true batches must not change.
        """
        caches = (each for each in held_by(self._batch, Placed) if type(each) is _CACHE and seeds.is_a_copy.get())
        own = (
            each for each in caches if type(each.__wrapped__) is FunctionType and is_users_function(each.__wrapped__)
        )
        self._emptied = [each for each in own if each.cache_info().misses >= len(made)]
        if not (self._emptied and seeds.are_given_by(lambda: self._made(self._near))):
            return False
        pairs = ((leaves, self._made(number)) for number, leaves in made.items())
        return all(a.keys() == b.keys() and not any(_changing([a[x], b[x]]).any() for x in a) for a, b in pairs)

    def _may_be_stored(self, made: dict[int, Leaves], columns: Leaves, has_table: bool, is_new: bool) -> bool:
        if seeds.are_given_by(lambda: self._made(self._near)):
            if any(self._is_tied_despite_noise(made, leaf, own, is_new) for leaf, own in columns.items()):
                return True
            if not seeds.is_a_copy.get():
                return has_table
        unseeded = [self._unseeded(number) for number in made]
        far: list[Leaves] = []
        for leaf, own in columns.items():
            if any((leaf in one) != (leaf in other) for one, other in zip(made.values(), unseeded, strict=True)):
                return True
            true, near = ([each[leaf][:, own] for each in some if leaf in each] for some in (made.values(), unseeded))
            if not _changing(near).any():
                continue
            is_drawn = any(_changing(pair).any() for pair in zip(true, near, strict=True))
            if is_drawn and not has_table and _differ_only_in_scale(near):
                continue
            if (has_table and not self._is_a_ramp(leaf, own)) or not (is_drawn or _keep_direction(near)):
                return True
            far = far or list(self._far_batches())
            if len(beyond := [each[leaf][:, own] for each in far if leaf in each]) < len(far):
                return True
            if not _keep_direction(beyond):
                return True
            if (is_new or leaf[0] in self._lazy) and not is_drawn and _changing(beyond).any():
                return True
        return False

    def _goes_by_the_pass(self, made: dict[int, Leaves]) -> bool:
        """Returns whether rows that change with the batch's number end with the pass, or begin again just then.

        That finds stored rows that are mixed with the source's own, as in `x * mask[rows]`. An augmentation does
        neither, except for noise that fades out over one pass.
        """
        first, size = next(iter(made.values())), self._source.batch_size
        leaves = {leaf for leaf in first if _changing([each[leaf] for each in made.values() if leaf in each]).any()}
        length = self._source.order.length // self._source.example_size
        if not (leaves and _AT_THE_END <= (whole := length // size) < _MOST_AHEAD):
            return False
        if not any(map(self._ahead, range(whole + 1, whole + 1 + _AT_THE_END))):
            ends_here = all(map(self._ahead, range(whole - _AT_THE_END, whole)))
            return ends_here and not seeds.are_given_by(lambda: self._made(self._near))
        for period in {whole, -(-length // size), length // math.gcd(length, size)}:
            again = self._repeating(leaves, period) if period < _MOST_AHEAD else set()
            if again and again.difference(*(self._repeating(again, period // x) for x in _prime_factors(period))):
                return True
        return False

    def _repeating(self, leaves: set[Leaf], period: int) -> set[Leaf]:
        """Returns those that come again after so many batches, and that change too often for chance to explain it."""
        seen: dict[Leaf, list[np.ndarray]] = {leaf: [] for leaf in leaves}
        for number in range(_REPEATED):
            if not seen:
                break
            one, later = self._ahead(number), self._ahead(number + period)
            same = (x for x in seen.keys() & one.keys() & later.keys() if not _changing([one[x], later[x]]).any())
            seen = {leaf: [*seen[leaf], one[leaf]] for leaf in same}
        changes = {leaf: sum(_changing(pair).any() for pair in itertools.pairwise(seen[leaf])) for leaf in seen}
        return {leaf for leaf, count in changes.items() if count >= _REPEATED // 2}

    def _is_a_ramp(self, leaf: Leaf, own: np.ndarray) -> bool:
        """Returns whether the first batches each have a value of their own in all rows, and far ones can vouch for it.

        They cannot beside a table of JAX's, which gives its last row for any index beyond it.
        """
        if any(isinstance(each, jax.Array) for each in self._tables):
            return False
        first = [leaves[leaf][:, own] for leaves in map(self._made, self._calling(FIRST_BATCHES)) if leaf in leaves]
        is_flat = len(first) == len(FIRST_BATCHES) and all(len(x) > 1 and not _changing(x).any() for x in first)
        return is_flat and all(_changing(pair).all() for pair in itertools.pairwise(first))

    def _is_tied_despite_noise(self, made: dict[int, Leaves], leaf: Leaf, own: np.ndarray, is_new: bool) -> bool:
        """Judges by true batches alone. Stored rows run out or come again with their examples, and row numbers rise."""
        values = {number: leaves[leaf][:, own] for number, leaves in made.items() if leaf in leaves}
        steps = [np.diff(each.astype(complex), axis=0) for each in values.values()]
        if (is_new or leaf[0] in self._lazy) and steps[0].any() and not _changing(steps).any():
            return True
        length, numbers = self._source.order.length // self._source.example_size, list(values)[:_LEAST_ROWS]
        passes = _TURNS * length // math.gcd(length, self._source.batch_size)
        later = ((values[number], self._ahead(number + passes)) for number in numbers)
        return 0 < passes < _MOST_AHEAD and all(
            x and (leaf not in x or np.array_equal(rows, x[leaf][:, own])) for rows, x in later
        )

    def _near_numbers(self) -> list[int]:
        """Returns the batches to compare. A function that keeps its batches has none, as it must get no false rows."""
        near, count = self._near, 2 + _LEAST_ROWS // 2 // self._source.batch_size
        if not list(self._calling([near])):
            return []
        for reach, wanted in ((LEAST_PROBED, count), (MOST_PROBED, 2)):
            around = [*range(near, -1, -1)[:reach], *range(near + 1, near + reach)]
            if len(found := list(itertools.islice(self._calling(around), wanted))) > 1:
                break
        return sorted({*found, *self._calling({0, near // 4, near // 2}.difference(found))})

    def _calling(self, numbers: Iterable[int]) -> Iterator[int]:
        """Yields the batches that call the source each time that they are made."""
        for number in numbers:
            probes = (probe(self._batch, [number], HandOver()).values() for _ in range(2))
            if all(any(each.turn.source.own_name == self._source.own_name for each in calls) for calls in probes):
                yield number

    def _rare_change(self, made: dict[int, Leaves]) -> dict[int, Leaves]:
        """Searches a pass for a batch in which a leaf that seems constant differs, as rare or sorted labels do."""
        number, first = next(iter(made.items()))
        others = [*made.values(), self._made(number, 1)]
        steady = {leaf for leaf in first if not _changing([each[leaf] for each in others if leaf in each]).any()}
        count = int(self._source.calls_a_pass() or 0) if steady else 0
        for number in self._calling(range(0, count, count // LEAST_PROBED + 1)):
            leaves = self._made(number)
            if any(_changing([first[leaf], leaves[leaf]]).any() for leaf in steady & leaves.keys()):
                return {number: leaves}
        return {}

    def _apart_from_sources(self, made: dict[int, Leaves], has_table: bool) -> Leaves:
        """Returns, for each leaf, any columns that go by the batch's number alone. Equal rows count beside a table."""
        found = {}
        for leaf in {leaf for leaves in made.values() for leaf in leaves}:
            values = [leaves[leaf] for leaves in made.values() if leaf in leaves]
            has_rows = np.any([_changing(rows) | (has_table or len(rows) == 1) for rows in values], axis=0)
            found[leaf] = _changing(values) & has_rows
        calls = range(1, 2 + _LEAST_ROWS // min(self._source.batch_size, _LAZY_ROWS if self._lazy else sys.maxsize))
        pairs = zip(itertools.cycle(made), itertools.cycle(calls), strict=False)
        for number, call in itertools.islice(pairs, max(len(made), len(calls))):
            for leaf, rows in self._made(number, call).items() if any(map(np.any, found.values())) else ():
                if leaf in made[number]:
                    found[leaf] &= ~_changing([rows, made[number][leaf]])
        return {leaf: columns for leaf, columns in found.items() if columns.any()}

    def _far_batches(self) -> Iterator[Leaves]:
        calls = int(_PASSES * (self._source.calls_a_pass() or 0))
        first = number = _FAR + self._near + (calls if calls < _FURTHEST else 0)
        thirds = (calls * each // (3 * _PASSES) for each in range(5) if calls < _FURTHEST)  # These span a pass's end.
        for distance in sorted({*_BEYOND, *thirds}):
            start = max(first + distance, number + 1)
            if not (number := next(self._calling(range(start, start + MOST_PROBED)), 0)):
                yield {}
                return
            yield self._unseeded(number)

    def _unseeded(self, number: int) -> Leaves:
        true = self._made(number)
        return seeds.ignoring(lambda: self._made(number)) if true and seeds.is_a_copy.get() else true

    def _ahead(self, number: int) -> Leaves:
        """Is like `_made`, for a batch that no probe has made yet. Only a true one has its passing error noted."""
        probe(self._batch, [number], HandOver())
        return self._made(number)

    def _made(self, number: int, call: int = 0) -> Leaves:
        """Returns a batch to which each source gives the rows of this call, or nothing if that fails."""
        leaves = Leaves()
        for cache in self._emptied:
            cache.cache_clear()

        def make(number: int) -> None:
            for at, leaf in enumerate(leaves_in(self._batch(number))):
                with contextlib.suppress(TypeError):  # NumPy has no such dtype.
                    is_mixed = tuple(getattr(leaf, "shape", ()))[:1] == (self._all_rows,)
                    if (rows := _rows_of(leaf, self._all_rows if is_mixed else self._source.batch_size)) is not None:
                        leaves[at, rows.shape] = rows
                        self._lazy |= {at} if isinstance(leaf, Rows) else set()

        streams: Streams = "read" if call else "sample"
        probe(make, [number], HandOver(), streams, call, self._samples)
        return leaves


def _rows_of(leaf: Any, batch_size: int) -> np.ndarray | None:
    """Returns a leaf as a matrix, if it has rows for each example. They may come after time or microbatches."""
    if not (shape := tuple(getattr(leaf, "shape", ()))) or 0 in shape:
        return None
    is_first = shape[0] % batch_size == 0
    if not is_first and batch_size not in (shape[1:] and (shape[1], shape[0] * shape[1])):
        return None
    if hasattr(leaf, "is_floating_point") and leaf.is_floating_point():  # NumPy takes no bfloat16 from PyTorch.
        leaf = leaf.detach().float()
    rows = np.array(leaf[:_LAZY_ROWS] if isinstance(leaf, Rows) and is_first else np.asarray(leaf))
    rows = rows.swapaxes(0, 1) if not is_first and shape[1] == batch_size else rows
    return rows.reshape(len(rows) if is_first else batch_size, -1)


def _prime_factors(number: int) -> Iterator[int]:
    for factor in range(2, number + 1):
        if number % factor == 0:
            yield factor
        while number % factor == 0:
            number //= factor


def _changing(values: Any) -> np.ndarray:
    """Returns, for each column, whether it differs between these matrices or rows."""
    first = values[0]
    differs = [((each != first) & ((each == each) | (first == first))).reshape(-1, first.shape[-1]) for each in values]
    return np.asarray(np.any([each.any(axis=0) for each in differs], axis=0))


def _keep_direction(values: list[np.ndarray]) -> bool:
    """Returns whether no element both rises and falls."""
    pairs = list(itertools.pairwise(values))
    return not (np.any([a < b for a, b in pairs], axis=0) & np.any([a > b for a, b in pairs], axis=0)).any()


def _differ_only_in_scale(values: list[np.ndarray]) -> bool:
    """Returns whether all are multiples of one matrix, whose elements differ enough for that to tell."""
    flat = np.array([each.ravel() for each in values]).real.astype(float)
    largest = flat[abs(flat).sum(axis=1).argmax()]
    if np.count_nonzero(largest) < 2 or not np.ptp(largest[largest != 0]) > abs(largest).max() / 10:
        return False
    return bool(np.allclose(flat, np.outer(flat @ largest / (largest @ largest), largest), rtol=1e-5, atol=0))
