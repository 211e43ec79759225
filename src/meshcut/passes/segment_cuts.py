"""Chooses where to cut a forward pass into segments for rematerialization (see remat_segments.py).

With cuts, the peak is about the bytes that cross all the cuts, plus the activations of the largest segment. Given a
limit on a segment's activations, dynamic programming finds the cuts that cross the fewest bytes. Several limits are
tried, and the lowest sum wins. In a transformer the cuts fall on the residual stream, and nothing here knows that.

All sizes are those of whole arrays, since shardings are chosen afterwards.
"""

from collections.abc import Iterator
from itertools import groupby, pairwise
from typing import NamedTuple

import numpy as np

from meshcut.ir import Region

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
