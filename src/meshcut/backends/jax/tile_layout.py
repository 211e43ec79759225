"""Rearranges a block locally, so that tiled collectives over groups in mesh order give the right result.

For example, an all-gather from [8/(y,x)] to [8] on the mesh x=2, y=2 gathers over (x, y), and so receives the blocks
0, 2, 1, 3. `from_tiles` views them as [x, y, 2], transposes that to [y, x, 2], and flattens it. If the sharding is
itself in mesh order along one dimension, nothing moves.
"""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import jax
import jax.numpy as jnp

from meshcut.backends.jax.collectives import piece_shape
from meshcut.sharding import SubAxes, SubAxis, Transfer

Splits = Sequence[SubAxes]
"""This lists the sub-axes that a transfer adds to each dimension or removes from it."""

_Layout = list[dict[object, int]]
"""This lists the sizes of each dimension's factors, major first. A factor is a sub-axis or a piece's dimension."""


class Stage(NamedTuple):
    """One tiled collective: its group, and the dimension that it joins or splits."""

    group: SubAxes
    dim: int
    follows: int | None = None
    """The dimension of the stage that a scatter makes before this one, which has decided the block's layout."""

    @staticmethod
    def of(splits: Splits) -> "Stage | None":
        """Returns one stage for all these sub-axes, along the first dimension that has any."""
        group = in_mesh_order(sub_axis for sub_axes in splits for sub_axis in sub_axes)
        return next((Stage(group, dim) for dim, sub_axes in enumerate(splits) if sub_axes), None)


def in_mesh_order(sub_axes: Iterable[SubAxis]) -> SubAxes:
    """Returns sub-axes from the most significant, so that a group along them lists its devices in increasing order."""
    return tuple(sorted(sub_axes, reverse=True))


def to_tiles(block: jax.Array, transfer: Transfer, splits: Splits, stages: Sequence[Stage | None]) -> jax.Array:
    """Cuts each dimension by its `splits`, and lays out the pieces so that `stages` can scatter them in turn."""
    by_dimension, as_tiles = _layouts(transfer, splits, stages)
    if (whole := _shape(by_dimension)) != block.shape:
        block = jnp.pad(block, [(0, size - held) for size, held in zip(whole, block.shape, strict=True)])
    return _rearranged(block, by_dimension, as_tiles)


def from_tiles(tiles: jax.Array, transfer: Transfer, splits: Splits, stages: Sequence[Stage | None]) -> jax.Array:
    """Undoes `to_tiles` and drops the padding, for tiles that were gathered by `stages` from last to first."""
    by_dimension, as_tiles = _layouts(transfer, splits, stages)
    block = _rearranged(tiles, as_tiles, by_dimension)
    return block if block.shape == transfer.destination_shape else block[tuple(map(slice, transfer.destination_shape))]


def _layouts(transfer: Transfer, splits: Splits, stages: Sequence[Stage | None]) -> tuple[_Layout, _Layout]:
    """Returns the layout of a block whose dimensions are made of pieces, and that of the same pieces as tiles."""

    def layout(splits: Splits) -> _Layout:
        pieces = enumerate(piece_shape(transfer))
        return [{each: each.size for each in splits[dim]} | {dim: size} for dim, size in pieces]

    tiled = [sum((stage.group for stage in stages if stage and stage.dim == dim), ()) for dim in range(len(splits))]
    return layout(splits), layout(tiled)


def _shape(layout: _Layout) -> tuple[int, ...]:
    return tuple(math.prod(factors.values()) for factors in layout)


def _rearranged(array: jax.Array, old: _Layout, new: _Layout) -> jax.Array:
    """Transposes an array's factors. Those that stay adjacent move as one, to keep the rank low for XLA's layouts."""
    factors, sizes = zip(*(pair for dim in old for pair in dim.items()), strict=True)
    places = [factors.index(factor) for dim in new for factor in dim]
    runs: list[list[int]] = []
    for place in places:
        if runs and runs[-1][-1] == place - 1:
            runs[-1].append(place)
        else:
            runs.append([place])
    if len(runs) == 1:
        return array.reshape(_shape(new))
    old_runs = sorted(runs)
    grid = array.reshape([math.prod(sizes[place] for place in run) for run in old_runs])
    return grid.transpose([old_runs.index(run) for run in runs]).reshape(_shape(new))
