"""Merges two neighbouring dimensions of a sharded array into one, or splits one into two. Reshapes are built on this.

Both are free when the blocks are even. Otherwise each device still holds one contiguous run of the merged dimension,
only not quite the run that it should, and a halo exchange corrects that. Merging [5, 4], with its rows on 2 devices:

    before    device 0 has rows 0..2, elements 0..11      device 1 has rows 3..4, elements 12..19
    after     device 0 has elements 0..9                  device 1 has elements 10..19

So only elements 10 and 11 travel.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import jax
from jax import lax

from meshcut.rules.context import ShardContext, ShardInfo
from meshcut.rules.helpers.halo import own_entry, range_mask, read_windows
from meshcut.sharding import SubAxes, Transfer, Window, ceil_div, num_shards


class ShardedValue(NamedTuple):
    """An intermediate array inside a rule: its shape and sharding, and this device's block of it."""

    shard: ShardInfo
    block: jax.Array


def misalignment(size: int, num_shards: int) -> float:
    """Returns the fraction of its block that a device sends when a dimension with this many shards is merged or split.

    It is 0 for an even split, and grows with the amount of padding.
    """
    return min(-size % num_shards / ceil_div(size, num_shards), 1) if size else 0


def with_dims(shard: ShardInfo, dim: int, count: int, sizes: Sequence[int], sub_axes: Sequence[SubAxes]) -> ShardInfo:
    """Returns `shard` with the `count` dimensions from `dim` on replaced by others, of these sizes and sub-axes."""
    shape = (*shard.shape[:dim], *sizes, *shard.shape[dim + count :])
    dims = (*shard.sharding.dims[:dim], *sub_axes, *shard.sharding.dims[dim + count :])
    return replace(shard, shape=shape, sharding=replace(shard.sharding, dims=dims))


def resized(shard: ShardInfo, dim: int, size: int) -> ShardInfo:
    """Returns `shard` with another size along `dim`, which the same sub-axes split."""
    return with_dims(shard, dim, 1, [size], [shard.sharding.dims[dim]])


def merge_dims(context: ShardContext, sharded: ShardedValue, dim: int) -> ShardedValue:
    """Merges `dim` and the next dimension. The sub-axes of both split the merged dimension, in order.

    If the second dimension is split unevenly, each row ends in padding, which leaves gaps. For [2, 5] on 2 x 2 devices:

        blocks, end to end    0 1 2 | 3 4 _ | 5 6 7 | 8 9 _
        wanted                0 1 2 | 3 4 5 | 6 7 8 | 9 _ _

    Device 1 reads the window "3 4 _" and also the window "4 _ 5", which is shifted by the gap. It selects two elements
    from the first and one from the second.
    """
    runs = _in_runs(sharded.shard, dim)
    (rows, columns), (major, minor) = runs.shape[dim : dim + 2], runs.sharding.dims[dim : dim + 2]
    merged = with_dims(runs, dim, 2, [rows * columns], [major + minor])
    count, wanted = merged.num_shards(dim), merged.block_shape[dim]

    # The blocks as they lie end to end, with a gap of padding after each row.
    gap = -columns % num_shards(minor)
    length = count * runs.block_shape[dim] * runs.block_shape[dim + 1]
    buffers = with_dims(runs, dim, 2, [length], [major + minor])
    block = lax.reshape(_move(context, sharded, runs), buffers.block_shape)

    firsts = [index * wanted for index in range(count)]
    starts = [first + first // columns * gap if first < rows * columns else length for first in firsts]
    head = read_windows(context, buffers, block, {dim: Window(tuple(starts), wanted)})
    in_row = [min(columns - first % columns, wanted) for first in firsts]
    if gap == 0 or min(in_row) == wanted:
        return ShardedValue(merged, head)
    # A run is then no longer than a row, so it crosses one gap at most.
    beyond = tuple(start + gap if kept < wanted else length for start, kept in zip(starts, in_row, strict=True))
    tail = read_windows(context, buffers, block, {dim: Window(beyond, wanted)})
    return ShardedValue(merged, lax.select(range_mask(head.shape, dim, 0, own_entry(in_row, merged, dim)), head, tail))


def split_dim(context: ShardContext, sharded: ShardedValue, dim: int, columns: int, minor: SubAxes) -> ShardedValue:
    """Splits `dim` into two dimensions, the second of size `columns`. This is the inverse of `merge_dims`.

    The second is sharded by `minor`, which must be the last sub-axes of `dim`, and the first by the rest.
    """
    sub_axes = sharded.shard.sharding.dims[dim]
    major = sub_axes[: len(sub_axes) - len(minor)]
    divided = with_dims(sharded.shard, dim, 1, [sharded.shard.shape[dim] // columns, columns], [major, minor])
    runs = _in_runs(divided, dim)
    height, width = runs.block_shape[dim : dim + 2]
    starts = tuple(
        row * height * columns + column * width
        for row in range(runs.num_shards(dim))
        for column in range(runs.num_shards(dim + 1))
    )
    block = read_windows(context, sharded.shard, sharded.block, {dim: Window(starts, height * width)})
    return ShardedValue(divided, _move(context, ShardedValue(runs, lax.reshape(block, runs.block_shape)), divided))


def reshard_dim(context: ShardContext, sharded: ShardedValue, dim: int, sub_axes: SubAxes) -> ShardedValue:
    """Reshards an array so that `dim` is split by these sub-axes, in this order."""
    destination = with_dims(sharded.shard, dim, 1, [sharded.shard.shape[dim]], [sub_axes])
    return ShardedValue(destination, _move(context, sharded, destination))


def _in_runs(shard: ShardInfo, dim: int) -> ShardInfo:
    """Returns the nearest sharding in which each block of `dim` and the next dimension is one contiguous run.

    That holds if a block has whole rows, or a piece of only one row. So sub-axes move from the columns to the rows
    until one of the two is true.
    """
    major, minor = shard.sharding.dims[dim : dim + 2]
    while minor and num_shards(major) < shard.shape[dim]:
        major, minor = (*major, minor[0]), minor[1:]
    return with_dims(shard, dim, 2, shard.shape[dim : dim + 2], [major, minor])


def _move(context: ShardContext, sharded: ShardedValue, destination: ShardInfo) -> jax.Array:
    """Returns this device's block of the same array under another sharding."""
    if sharded.shard.sharding == destination.sharding:
        return sharded.block
    return context.transfer(Transfer(destination.shape, sharded.shard.sharding, destination.sharding), sharded.block)
