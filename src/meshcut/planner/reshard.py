"""Finds a cheapest sequence of transfers that takes an array from one sharding to another, by Dijkstra's algorithm.

    [m/x, n] partial(y)  --reduce_scatter-->  [m/(x,y), n]  --all_to_all-->  [m/x, n/y]      two steps, or
    [m/x, n] partial(y)  ------------------reduce_scatter---------------->  [m/x, n/y]      one, which is cheaper

No block on the way is larger than both ends, so an array is never replicated as a fallback. A direct exchange of blocks
is always available, and the classic collectives are preferred where they cost no more.
"""

import heapq
import itertools
import math
from collections.abc import Iterator
from dataclasses import replace
from functools import lru_cache

from meshcut.hardware.target import Target
from meshcut.ir import ArrayType
from meshcut.planner.cost import transfer_seconds
from meshcut.sharding import Kind, Mesh, Sharding, SubAxes, SubAxis, Transfer, num_shards

_PENALTY = {Kind.EXCHANGE: 1.02}
"""The classic collectives are simpler, so an exchange must be clearly cheaper to win."""
_ACCELERATOR_PENALTY = {Kind.EXCHANGE: 100.0}
"""On accelerators an exchange is a long chain of permutes, which is slow to compile and to run. It is a last resort."""


@lru_cache(maxsize=1 << 14)
def reshard_path(
    array: ArrayType, source: Sharding, destination: Sharding, mesh: Mesh, target: Target
) -> tuple[Transfer, ...]:
    """Returns the transfers in order.

    Making an array partial takes no transfer. So if `destination` is partial over sub-axes that `source` is not, the
    path ends just short of it, and the caller adds a `MakePartial`.
    """
    shape = array.shape
    stays_partial = source.partial if source.reduce_op is destination.reduce_op else ()
    destination = replace(destination, partial=tuple(each for each in destination.partial if each in stays_partial))
    largest_block = max(math.prod(sharding.block_shape(shape)) for sharding in (source, destination))
    tiebreak = itertools.count()
    queue: list[tuple[float, int, int, Sharding, tuple[Transfer, ...]]] = [(0.0, 0, next(tiebreak), source, ())]
    settled = set()
    penalty = _ACCELERATOR_PENALTY if target.accelerator else _PENALTY
    while True:
        seconds, _, _, sharding, steps = heapq.heappop(queue)
        if sharding == destination:
            return steps
        if sharding in settled:
            continue
        settled.add(sharding)
        item_bytes = array.held_in(sharding).dtype.itemsize
        candidates = list(_next_shardings(sharding, destination, mesh))
        if target.accelerator and sharding.partial == destination.partial:
            candidates.append(_aligned(sharding, destination, mesh))
        for following in dict.fromkeys(candidates):
            if following not in settled and math.prod(following.block_shape(shape)) <= largest_block:
                step = Transfer(shape, sharding, following)
                total = seconds + transfer_seconds(step, item_bytes, mesh, target) * penalty.get(step.kind, 1)
                heapq.heappush(queue, (total, len(steps) + 1, next(tiebreak), following, (*steps, step)))


def _next_shardings(sharding: Sharding, destination: Sharding, mesh: Mesh) -> Iterator[Sharding]:
    """Yields the shardings that one transfer leads to. All are nearer the destination, which keeps the search small."""
    unused = {*mesh.sub_axes} - {*sharding.split_sub_axes, *sharding.partial}
    yield destination
    yield _split_further(sharding, destination, unused)  # A local slice.
    if to_reduce := tuple(sub_axis for sub_axis in sharding.partial if sub_axis not in destination.partial):
        yield _split_further(sharding, destination, set(to_reduce))  # A reduce-scatter towards the destination.
        yield replace(sharding, partial=destination.partial)  # An all-reduce.
        for dim in range(len(sharding.dims)):
            yield _appended(sharding, dim, to_reduce)  # A reduce-scatter along any one dimension.
        return
    kept = [_common_prefix(old, new) for old, new in zip(sharding.dims, destination.dims, strict=True)]
    yield replace(sharding, dims=tuple(kept))  # An all-gather of everything that is out of place.
    for dim, sub_axes in enumerate(sharding.dims):
        for count in range(len(kept[dim]), len(sub_axes)):
            # An all-to-all of the dimension's last sub-axes, or an all-gather if the destination does not use them.
            freed = set(sub_axes[count:])
            moved = _split_further(_with_dim(sharding, dim, sub_axes[:count]), destination, freed)
            if len(moved.split_sub_axes) == len(sharding.split_sub_axes) or freed.isdisjoint(
                destination.split_sub_axes
            ):
                yield moved


def _aligned(sharding: Sharding, destination: Sharding, mesh: Mesh) -> Sharding:
    """Returns where a permute can take the blocks, so that only classic collectives remain to be done.

    Each dimension keeps its number of shards, and begins as in the destination. So [m/(x,y)] on its way to [m/y]
    becomes [m/(y,x)], from which an all-gather finishes. Sub-axes that an all-to-all must then move go last.
    """
    counts = [num_shards(sub_axes) for sub_axes in sharding.dims]
    dims = [
        max((wanted[:end] for end in range(len(wanted) + 1) if count % num_shards(wanted[:end]) == 0), key=len)
        for wanted, count in zip(destination.dims, counts, strict=True)
    ]
    taken = {*sharding.partial, *itertools.chain(*dims)}
    preferred = dict.fromkeys([*destination.split_sub_axes, *sharding.split_sub_axes, *mesh.sub_axes])
    for dim, count in enumerate(counts):
        fillers: list[SubAxis] = []
        for sub_axis in preferred:
            if sub_axis not in taken and count % num_shards([*dims[dim], *fillers, sub_axis]) == 0:
                fillers.append(sub_axis)
                taken.add(sub_axis)
        dims[dim] += tuple(sorted(fillers, key=destination.split_sub_axes.__contains__))
    return replace(sharding, dims=tuple(dims))


def _common_prefix(one: SubAxes, other: SubAxes) -> SubAxes:
    return tuple(a for a, _ in itertools.takewhile(lambda pair: pair[0] == pair[1], zip(one, other, strict=False)))


def _with_dim(sharding: Sharding, dim: int, sub_axes: SubAxes) -> Sharding:
    partial = tuple(sub_axis for sub_axis in sharding.partial if sub_axis not in sub_axes)
    return Sharding((*sharding.dims[:dim], sub_axes, *sharding.dims[dim + 1 :]), partial, sharding.reduce_op)


def _appended(sharding: Sharding, dim: int, sub_axes: SubAxes) -> Sharding:
    return _with_dim(sharding, dim, sharding.dims[dim] + sub_axes)


def _split_further(sharding: Sharding, destination: Sharding, available: set[SubAxis]) -> Sharding:
    """Adds the destination's next sub-axes to each dimension, for as long as they are available."""
    for dim, (old, new) in enumerate(zip(sharding.dims, destination.dims, strict=True)):
        if new[: len(old)] == old:
            sharding = _appended(sharding, dim, tuple(itertools.takewhile(available.__contains__, new[len(old) :])))
    return sharding
