"""The one resharding planner: a cheapest sequence of transfers from one sharding to another.

No block on the way is larger than both ends, so nothing is ever replicated as a fallback. A direct
exchange of blocks is always available; the classic collectives win where they cost no more.
"""

import heapq
import itertools
import math
from collections.abc import Iterator
from dataclasses import replace
from functools import lru_cache

from meshcut.planner.cost import transfer_seconds
from meshcut.sharding import Kind, Mesh, Sharding, SubAxes, Transfer
from meshcut.target import Target


@lru_cache(maxsize=1 << 14)
def route(
    shape: tuple[int, ...], item_bytes: int, source: Sharding, destination: Sharding, mesh: Mesh, target: Target
) -> tuple[Transfer, ...]:
    """It ends short of `destination` if that is partial over more parts, since becoming partial takes no transfer."""
    still_owed = source.partial if source.reduce_op is destination.reduce_op else ()
    destination = replace(
        destination, partial=tuple(sub_axis for sub_axis in destination.partial if sub_axis in still_owed)
    )
    limit = max(math.prod(sharding.block_shape(shape)) for sharding in (source, destination))
    tiebreak = itertools.count()
    queue: list[tuple[float, int, int, Sharding, tuple[Transfer, ...]]] = [(0.0, 0, next(tiebreak), source, ())]
    settled = set()
    while True:
        seconds, _, _, sharding, steps = heapq.heappop(queue)
        if sharding == destination:
            return steps
        if sharding in settled:
            continue
        settled.add(sharding)
        for following in dict.fromkeys(_next_shardings(sharding, destination, mesh)):
            if following not in settled and math.prod(following.block_shape(shape)) <= limit:
                step = Transfer(shape, sharding, following)
                total = seconds + transfer_seconds(step, item_bytes, mesh, target) * _PREFERENCE.get(step.kind, 1)
                heapq.heappush(queue, (total, len(steps) + 1, next(tiebreak), following, (*steps, step)))


_PREFERENCE = {Kind.EXCHANGE: 1.02}
"""Accelerators have tuned versions of the classic collectives, so an exchange must be clearly cheaper."""


def _next_shardings(sharding: Sharding, destination: Sharding, mesh: Mesh) -> Iterator[Sharding]:
    """Only steps that lead towards the destination are offered, which keeps the search small on any mesh."""
    owed = tuple(sub_axis for sub_axis in sharding.partial if sub_axis not in destination.partial)
    free = {*mesh.sub_axes} - {*sharding.split_sub_axes, *sharding.partial}
    yield destination
    yield _extended(sharding, destination, free)
    if owed:
        yield _extended(sharding, destination, set(owed))
        yield replace(sharding, partial=destination.partial)
        for dim in range(len(sharding.dims)):
            yield _appended(sharding, dim, owed)
        return
    kept = [_shared_prefix(old, new) for old, new in zip(sharding.dims, destination.dims, strict=True)]
    yield replace(sharding, dims=tuple(kept))
    for dim, sub_axes in enumerate(sharding.dims):
        for count in range(len(kept[dim]), len(sub_axes)):
            shortened = _with_dim(sharding, dim, sub_axes[:count])
            moved = _extended(shortened, destination, set(sub_axes[count:]))
            if len(moved.split_sub_axes) == len(sharding.split_sub_axes) or not {*sub_axes[count:]} & {
                *destination.split_sub_axes
            }:
                yield moved


def _shared_prefix(one: SubAxes, other: SubAxes) -> SubAxes:
    return tuple(a for a, _ in itertools.takewhile(lambda pair: pair[0] == pair[1], zip(one, other, strict=False)))


def _with_dim(sharding: Sharding, dim: int, sub_axes: SubAxes) -> Sharding:
    partial = tuple(sub_axis for sub_axis in sharding.partial if sub_axis not in sub_axes)
    return Sharding((*sharding.dims[:dim], sub_axes, *sharding.dims[dim + 1 :]), partial, sharding.reduce_op)


def _appended(sharding: Sharding, dim: int, sub_axes: SubAxes) -> Sharding:
    return _with_dim(sharding, dim, sharding.dims[dim] + sub_axes)


def _extended(sharding: Sharding, destination: Sharding, available: set) -> Sharding:
    """Splits further, as the destination does, for as long as the next part is available."""
    for dim, (old, new) in enumerate(zip(sharding.dims, destination.dims, strict=True)):
        if new[: len(old)] == old:
            sharding = _appended(sharding, dim, tuple(itertools.takewhile(available.__contains__, new[len(old) :])))
    return sharding
