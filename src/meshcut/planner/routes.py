"""The one resharding planner: a cheapest sequence of transfers from one layout to another.

No block on the way is larger than both ends, so nothing is ever replicated as a fallback. A direct
exchange of blocks is always available; the classic collectives win where they cost no more.
"""

import heapq
import itertools
import math
from collections.abc import Iterator
from dataclasses import replace
from functools import lru_cache

from meshcut.layout import Kind, Layout, Links, Mesh, Parts, Transfer
from meshcut.planner.cost import transfer_seconds


@lru_cache(maxsize=1 << 14)
def route(
    shape: tuple[int, ...], item_bytes: int, source: Layout, target: Layout, mesh: Mesh, links: Links
) -> tuple[Transfer, ...]:
    """It ends short of `target` if that is partial over more parts, since becoming partial takes no transfer."""
    still_owed = source.partial if source.combiner is target.combiner else ()
    target = replace(target, partial=tuple(part for part in target.partial if part in still_owed))
    limit = max(math.prod(layout.block_shape(shape)) for layout in (source, target))
    tiebreak = itertools.count()
    queue: list[tuple[float, int, int, Layout, tuple[Transfer, ...]]] = [(0.0, 0, next(tiebreak), source, ())]
    settled = set()
    while True:
        seconds, _, _, layout, steps = heapq.heappop(queue)
        if layout == target:
            return steps
        if layout in settled:
            continue
        settled.add(layout)
        for following in dict.fromkeys(_next_layouts(layout, target, mesh)):
            if following not in settled and math.prod(following.block_shape(shape)) <= limit:
                step = Transfer(shape, layout, following)
                total = seconds + transfer_seconds(step, item_bytes, mesh, links) * _PREFERENCE.get(step.kind, 1)
                heapq.heappush(queue, (total, len(steps) + 1, next(tiebreak), following, (*steps, step)))


_PREFERENCE = {Kind.EXCHANGE: 1.02}
"""Accelerators have tuned versions of the classic collectives, so an exchange must be clearly cheaper."""


def _next_layouts(layout: Layout, target: Layout, mesh: Mesh) -> Iterator[Layout]:
    """Only steps that lead towards the target are offered, which keeps the search small on any mesh."""
    owed = tuple(part for part in layout.partial if part not in target.partial)
    free = {*mesh.parts} - {*layout.split_parts, *layout.partial}
    yield target
    yield _extended(layout, target, free)
    if owed:
        yield _extended(layout, target, set(owed))
        yield replace(layout, partial=target.partial)
        for dim in range(len(layout.dims)):
            yield _appended(layout, dim, owed)
        return
    kept = [_shared_prefix(old, new) for old, new in zip(layout.dims, target.dims, strict=True)]
    yield replace(layout, dims=tuple(kept))
    for dim, parts in enumerate(layout.dims):
        for count in range(len(kept[dim]), len(parts)):
            shortened = _with_dim(layout, dim, parts[:count])
            moved = _extended(shortened, target, set(parts[count:]))
            if len(moved.split_parts) == len(layout.split_parts) or not {*parts[count:]} & {*target.split_parts}:
                yield moved


def _shared_prefix(one: Parts, other: Parts) -> Parts:
    return tuple(a for a, _ in itertools.takewhile(lambda pair: pair[0] == pair[1], zip(one, other, strict=False)))


def _with_dim(layout: Layout, dim: int, parts: Parts) -> Layout:
    partial = tuple(part for part in layout.partial if part not in parts)
    return Layout((*layout.dims[:dim], parts, *layout.dims[dim + 1 :]), partial, layout.combiner)


def _appended(layout: Layout, dim: int, parts: Parts) -> Layout:
    return _with_dim(layout, dim, layout.dims[dim] + parts)


def _extended(layout: Layout, target: Layout, available: set) -> Layout:
    """Splits further, as the target does, for as long as the next part is available."""
    for dim, (old, new) in enumerate(zip(layout.dims, target.dims, strict=True)):
        if new[: len(old)] == old:
            layout = _appended(layout, dim, tuple(itertools.takewhile(available.__contains__, new[len(old) :])))
    return layout
