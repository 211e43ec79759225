"""Rematerializes the activations of straight-line code, such as layers that are unrolled in Python.

The forward pass is cut into segments, as in Chen et al., "Training Deep Nets with Sublinear Memory Cost". Only the
values that cross a cut are saved. Each segment is repeated just before the backward pass first needs something from it:

    forward 1 | forward 2 | forward 3, backward 3 | forward 2 again, backward 2 | forward 1 again, backward 1

With cuts, the peak is about the bytes that cross all the cuts, plus the activations of the largest segment. Given a
limit on a segment's activations, dynamic programming finds the cuts that cross the fewest bytes. Several limits are
tried, and the lowest sum wins. In a transformer the cuts fall on the residual stream, and nothing here knows that.

All sizes are those of whole arrays, since shardings are chosen afterwards.
"""

from collections import defaultdict
from collections.abc import Iterator
from itertools import groupby, pairwise
from typing import NamedTuple

import numpy as np

from meshcut.ir import Barrier, Op, Region, Value
from meshcut.ir.build import recomputed, slice_for
from meshcut.ir.graph import Renaming, renamed
from meshcut.passes.base import Pass, PassDoesNotApply
from meshcut.passes.describe import describe_code
from meshcut.passes.simplify import Simplify


class RematerializeSegments(Pass, frozen=True):
    """Recomputes the activations of some segments of one region."""

    activity = "recomputing segments"

    region: int
    """A position in `graph.walk_regions()`."""
    segments: tuple[tuple[int, int], ...]
    """The start and stop of each segment in the region's operations, in increasing order."""

    def apply(self, graph: Region) -> None:
        region = self._region_in(graph)
        users = region.users()
        position = {op: index for index, op in enumerate(region.ops)}
        due: dict[int, list[tuple[list[Op], list[Value]]]] = defaultdict(list)
        for start, stop in self.segments:
            if dropped := _saved_only_for_backward(region.ops[start:stop], users):
                later = (user for value in dropped for user in users[value] if user and user.source.is_backward)
                first_use = min(position[user] for user in later)
                read = {value for op in region.ops[first_use:] if op.source.is_backward for value in op.operands}
                read_later = [value for op in region.ops[start:stop] for value in op.results if value in read]
                due[first_use].append((region.ops[start:stop], read_later))
        _insert_recomputations(region, due)
        Simplify().apply(graph)

    def describe(self, graph: Region) -> str:
        region = self._region_in(graph)
        lines = describe_code(op for start, stop in self.segments for op in region.ops[start:stop])
        return f"recompute in the backward pass the activations of {lines}, in {len(self.segments)} segments"

    def _region_in(self, graph: Region) -> Region:
        region = dict(enumerate(graph.walk_regions())).get(self.region)
        edges = [0, *(edge for segment in self.segments for edge in segment)]
        if region is None or any(a > b for a, b in pairwise([*edges, len(region.ops)])):
            raise PassDoesNotApply("The program does not have the segments whose activations the plan recomputes.")
        if any(op.source.is_backward for start, stop in self.segments for op in region.ops[start:stop]):
            raise PassDoesNotApply("The plan recomputes a segment that is not part of the forward pass.")
        return region


def _saved_only_for_backward(segment: list[Op], users: dict[Value, list[Op | None]]) -> list[Value]:
    """Returns the segment's values that the backward pass uses, apart from those that cross its end anyway."""
    inside = set(segment)
    dropped = []
    for value in (result for op in segment for result in op.results):
        outside = [user for user in users.get(value, ()) if user not in inside]
        if outside and all(user and user.source.is_backward for user in outside):
            dropped.append(value)
    return dropped


def _insert_recomputations(region: Region, due: dict[int, list[tuple[list[Op], list[Value]]]]) -> None:
    """Repeats each segment before the position at which it is due, and points the backward pass at the new values."""
    ops: list[Op] = []
    replaced: Renaming = {}
    gradients: set[Value] = set()
    for position, op in enumerate(region.ops):
        tied: Renaming = {}
        for segment, dropped in due.get(position, ()):
            needed = slice_for(segment, dropped)
            computed = {result for each in needed for result in each.results}
            read = (operand for each in needed for operand in each.operands)
            inputs = list(dict.fromkeys(value for value in read if value not in computed and value.constant is None))
            # The incoming gradients go through the barrier too, so XLA cannot start the recomputation any earlier.
            incoming = list(dict.fromkeys(value for value in op.operands if value in gradients))
            barrier = Barrier.over([*inputs, *renamed(incoming, tied)], op.source)
            renaming = dict(zip(inputs, barrier.results, strict=False))
            tied = dict(zip(incoming, barrier.results[len(inputs) :], strict=True))
            ops += [barrier, *recomputed(needed, renaming)]
            replaced.update((value, renaming[value]) for value in (*inputs, *dropped))
        if op.source.is_backward:
            op.operands = renamed(renamed(op.operands, tied), replaced)
            gradients.update(op.results)
        ops.append(op)
    region.ops = ops


MOST_CANDIDATES = 512
"""The number of places at which a cut is considered. Each is the narrowest in its stretch of the forward pass."""
LIMITS_TRIED = 12


class Segmentation(NamedTuple):
    """The segments of a region to recompute, and the memory that this should save."""

    segments: tuple[tuple[int, int], ...]
    saved_bytes: float


class _Activations(NamedTuple):
    """The results of a run of forward operations, as parallel arrays. Positions count from the start of the run."""

    defined_at: np.ndarray
    last_forward_use: np.ndarray
    is_saved: np.ndarray
    """Whether the backward pass uses the value."""
    bytes: np.ndarray


def choose_segments(region: Region) -> Segmentation:
    """Returns the best segments for every forward pass in a region."""
    segments: list[tuple[int, int]] = []
    saved_bytes = 0.0
    for start, stop in _forward_runs(region):
        cuts, saving = _best_cuts(_activations(region, start, stop), stop - start)
        # The last segment is left as it is, because its backward pass follows at once.
        segments += [(start + first, start + last) for first, last in pairwise(cuts[:-1])]
        saved_bytes = max(saved_bytes, saving)
    return Segmentation(tuple(segments), saved_bytes)


def _forward_runs(region: Region) -> Iterator[tuple[int, int]]:
    """Yields the start and stop of each run of forward operations that backward ones follow."""
    start = 0
    for is_backward, run in groupby(op.source.is_backward for op in region.ops):
        stop = start + len(list(run))
        if not is_backward and stop < len(region.ops):
            yield start, stop
        start = stop


def _activations(region: Region, start: int, stop: int) -> _Activations:
    last_use, saved = dict.fromkeys(region.results, len(region.ops)), set()
    for position, op in reversed(list(enumerate(region.ops))):
        if op.source.is_backward:
            saved.update(op.operands)
        else:
            last_use.update((operand, position) for operand in op.operands if operand not in last_use)
    rows = [
        (position - start, last_use.get(value, position) - start, value in saved, value.type.bytes)
        for position, op in enumerate(region.ops[start:stop], start)
        for value in op.results
    ]
    defined_at, used_at, is_saved, size = np.array(rows, float).T
    return _Activations(defined_at.astype(int), used_at.astype(int), is_saved > 0, size)


def _best_cuts(values: _Activations, length: int) -> tuple[list[int], float]:
    """Returns cuts from 0 to `length`, and how many bytes less than one whole segment they should need."""
    places = _candidate_places(values, length)
    saved_before = np.cumsum([0, *np.bincount(values.defined_at, values.bytes * values.is_saved, length)])[places]
    crossing = _crossing_bytes(values, places)
    total = float(saved_before[-1])
    best_cuts, best_bytes = [0, len(places) - 1], total
    least = max(float(np.diff(saved_before).max()), 1.0)
    for limit in np.geomspace(least, max(total / 2, least), LIMITS_TRIED):
        cuts, crossed_bytes = _cheapest_cuts(crossing, saved_before, limit + 0.5)
        if (peak_bytes := crossed_bytes + np.diff(saved_before[cuts]).max()) < best_bytes:
            best_cuts, best_bytes = cuts, peak_bytes
    return places[best_cuts].tolist(), total - best_bytes


def _candidate_places(values: _Activations, length: int) -> np.ndarray:
    """Returns 0, `length`, and the position in each stretch between them that the fewest bytes cross."""
    ends = np.minimum(values.last_forward_use, length) + 1
    changes = np.bincount(values.defined_at + 1, values.bytes, length + 2) - np.bincount(ends, values.bytes, length + 2)
    width = np.cumsum(changes)
    stretches = np.array_split(np.arange(length), min(length, MOST_CANDIDATES))
    return np.unique([0, *(stretch[np.argmin(width[stretch])] for stretch in stretches), length])


def _crossing_bytes(values: _Activations, places: np.ndarray) -> np.ndarray:
    """Returns, at [j, i], the bytes defined between places i and j that the forward pass still needs after place j.

    A value that crosses several cuts, such as an attention mask or a U-Net's skip connection, is counted only once.
    """
    table = np.zeros((len(places), len(places)))
    stretch = np.searchsorted(places, values.defined_at, side="right") - 1
    for j, place in enumerate(places[:-1]):
        crosses = (values.defined_at < place) & (values.last_forward_use >= place)
        table[j] = np.cumsum(np.bincount(stretch[crosses], values.bytes[crosses], len(places))[::-1])[::-1]
    return table


def _cheapest_cuts(crossing: np.ndarray, saved_before: np.ndarray, limit: float) -> tuple[list[int], float]:
    """Returns the places that the fewest bytes cross in all, if no segment may save more than `limit`, and that sum."""
    cost, previous = np.zeros(len(saved_before)), [0] * len(saved_before)
    for j in range(1, len(saved_before)):
        earliest = min(int(np.searchsorted(saved_before, saved_before[j] - limit)), j - 1)
        previous[j] = earliest + int(np.argmin(cost[earliest:j] + crossing[j, earliest:j]))
        cost[j] = cost[previous[j]] + crossing[j, previous[j]]
    cuts = [len(saved_before) - 1]
    while cuts[-1]:
        cuts.append(previous[cuts[-1]])
    return cuts[::-1], float(cost[-1])
