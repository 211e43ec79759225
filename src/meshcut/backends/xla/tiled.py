"""The lowering of transfers for accelerators. It differs from the one for CPUs (collectives.py) in three ways.

- Blocks travel in their planned dtype. A sum of 16-bit floats is therefore rounded on the way, as it is in JAX itself.
- Collectives are *tiled*: they join or split a real dimension, so XLA can fuse and overlap them with their neighbours.
- A group always lists its devices in mesh order, which is their order on the hardware. If a sharding wants another
  order, the block is permuted locally.

For example, an all-gather from [8/(y,x)] to [8] on the mesh x=2, y=2 gathers over (x, y), and receives the blocks
0, 2, 1, 3. It views them as [x, y, 2], transposes that to [y, x, 2], and flattens it.
"""

import functools
import math
from collections.abc import Sequence
from dataclasses import replace

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.backends.xla import axes
from meshcut.backends.xla.collectives import beyond, piece_shape
from meshcut.backends.xla.primitives import Primitives
from meshcut.backends.xla.transfers import ShardMapCollectives, is_mostly_padding
from meshcut.sharding import Kind, Mesh, ReduceOp, SubAxes, Transfer, num_shards


class TiledCollectives(ShardMapCollectives):
    """Traces transfers as accelerators run them. It must be used inside `axes.on_stacks`, or a like `shard_map`."""

    def __init__(self, mesh: Mesh, platform_name: str, over_gloo: bool = False) -> None:
        """With the platform "cpu", CPUs stand in for accelerators, and the collectives are also kept in order."""
        super().__init__(mesh, platform_name)
        self._over_gloo = over_gloo
        if platform_name != "cpu":
            self._primitives = _AcceleratorPrimitives

    def _move(self, primitives: Primitives, transfer: Transfer, block: jax.Array) -> jax.Array:
        kind, is_sum = transfer.kind, transfer.source.reduce_op is ReduceOp.SUM and _adds_on_the_way(block)
        if 0 in transfer.shape or 0 in transfer.destination_shape:
            return super()._move(primitives, transfer, block)
        if not is_mostly_padding(transfer):
            if kind is Kind.ALL_GATHER:
                return _all_gather(transfer, block)
            if kind is Kind.ALL_TO_ALL:
                return _all_to_all(transfer, block)
            if kind is Kind.REDUCE_SCATTER and is_sum:
                return self._reduce_scatter(transfer, block)
        if transfer.reduced and is_sum:
            block = lax.psum(block, axes.names(_in_mesh_order([transfer.reduced])))
            rest = replace(transfer, source=replace(transfer.source, partial=transfer.destination.partial))
            return block if kind is Kind.ALL_REDUCE else self._move(primitives, rest, block)
        return super()._move(primitives, transfer, block)

    def _reduce_scatter(self, transfer: Transfer, block: jax.Array) -> jax.Array:
        added = beyond(transfer.destination, transfer.source)
        dim, group = _first_changed(added), _in_mesh_order(added)
        tiles = _to_tiles(block, piece_shape(transfer), added)
        if self._over_gloo:
            return _ring_sum(tiles, dim, group)
        return lax.psum_scatter(tiles, axes.names(group), scatter_dimension=dim, tiled=True)


class _AcceleratorPrimitives(Primitives):
    def materialize(self, block: jax.Array) -> jax.Array:
        """A barrier is enough here, because only the CPU's compiler drops barriers before it fuses."""
        return lax.optimization_barrier(block)


def _all_gather(transfer: Transfer, block: jax.Array) -> jax.Array:
    removed = beyond(transfer.source, transfer.destination)
    tiles = lax.all_gather(block, axes.names(_in_mesh_order(removed)), axis=_first_changed(removed), tiled=True)
    return _from_tiles(tiles, transfer, removed)


def _all_to_all(transfer: Transfer, block: jax.Array) -> jax.Array:
    added, removed = beyond(transfer.destination, transfer.source), beyond(transfer.source, transfer.destination)
    tiles = _to_tiles(block, piece_shape(transfer), added)
    group = axes.names(_in_mesh_order(added))
    tiles = lax.all_to_all(tiles, group, _first_changed(added), _first_changed(removed), tiled=True)
    return _from_tiles(tiles, transfer, removed)


def _ring_sum(tiles: jax.Array, dim: int, group: SubAxes) -> jax.Array:
    """Stands in for a reduce-scatter on Gloo, whose own overwrites data that it is sending (JAX issue 40830).

    It rounds after every term, as a ring of accelerators does. XLA's CPU compiler would keep more precision.
    """

    def add(total: jax.Array, term: jax.Array) -> jax.Array:
        if not jnp.issubdtype(term.dtype, jnp.floating):
            return total + term
        return lax.reduce_precision(total + term, jnp.finfo(term.dtype).nexp, jnp.finfo(term.dtype).nmant)

    terms = lax.all_to_all(tiles, axes.names(group), dim, dim, tiled=True)
    return functools.reduce(add, jnp.split(terms, num_shards(group), dim))


def _to_tiles(block: jax.Array, piece: Sequence[int], splits: list[SubAxes]) -> jax.Array:
    """Cuts each dimension by its `splits`, and lays the pieces along the first such dimension in mesh order."""
    whole = [num_shards(sub_axes) * size for sub_axes, size in zip(splits, piece, strict=True)]
    if whole != list(block.shape):
        block = jnp.pad(block, [(0, size - held) for size, held in zip(whole, block.shape, strict=True)])
    by_dimension, as_tiles = _layouts(piece, splits)
    tiled = list(piece)
    tiled[_first_changed(splits)] *= num_shards(_in_mesh_order(splits))
    return _rearranged(block, by_dimension, as_tiles, tiled)


def _from_tiles(tiles: jax.Array, transfer: Transfer, splits: list[SubAxes]) -> jax.Array:
    """Undoes `_to_tiles`, and drops the padding."""
    piece = piece_shape(transfer)
    by_dimension, as_tiles = _layouts(piece, splits)
    whole = [num_shards(sub_axes) * size for sub_axes, size in zip(splits, piece, strict=True)]
    block = _rearranged(tiles, as_tiles, by_dimension, whole)
    return block if block.shape == transfer.destination_shape else block[tuple(map(slice, transfer.destination_shape))]


_Layout = dict[object, int]
"""The size of each factor of an array, from major to minor. A factor is a sub-axis, or a dimension of one piece."""


def _layouts(piece: Sequence[int], splits: list[SubAxes]) -> tuple[_Layout, _Layout]:
    """Returns the layout of a block whose dimensions are made of pieces, and that of the same pieces as tiles."""
    by_dimension: _Layout = {}
    as_tiles: _Layout = {}
    for dim, size in enumerate(piece):
        by_dimension.update({sub_axis: sub_axis.size for sub_axis in splits[dim]})
        if dim == _first_changed(splits):
            as_tiles.update({sub_axis: sub_axis.size for sub_axis in _in_mesh_order(splits)})
        by_dimension[dim] = as_tiles[dim] = size
    return by_dimension, as_tiles


def _rearranged(array: jax.Array, old: _Layout, new: _Layout, shape: Sequence[int]) -> jax.Array:
    """Transposes an array's factors. Those that stay adjacent move as one, to keep the rank low for XLA's layouts."""
    places = [list(old).index(factor) for factor in new]
    runs: list[list[int]] = []
    for place in places:
        if runs and runs[-1][-1] == place - 1:
            runs[-1].append(place)
        else:
            runs.append([place])
    if len(runs) == 1:
        return array.reshape(shape)
    sizes, old_runs = list(old.values()), sorted(runs)
    grid = array.reshape([math.prod(sizes[place] for place in run) for run in old_runs])
    return grid.transpose([old_runs.index(run) for run in runs]).reshape(shape)


def _first_changed(splits: list[SubAxes]) -> int:
    return next(dim for dim, sub_axes in enumerate(splits) if sub_axes)


def _in_mesh_order(splits: list[SubAxes]) -> SubAxes:
    return tuple(sorted((sub_axis for sub_axes in splits for sub_axis in sub_axes), reverse=True))


def _adds_on_the_way(block: jax.Array) -> bool:
    """Returns whether the links may add blocks in their own dtype. Booleans and 8-bit floats are added on arrival."""
    return block.dtype != bool and not (jnp.issubdtype(block.dtype, jnp.floating) and block.dtype.itemsize == 1)
