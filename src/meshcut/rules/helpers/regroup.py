"""Merges two neighbouring dimensions of a split array into one, or cuts one into two.

Both are free when the blocks are even. Otherwise each device's share is still one run of the merged dimension,
only a slightly different one, so a window fetches it: 5 rows of 4 on two devices are 12 + 8, but 20 is 10 + 10.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import jax
from jax import lax

from meshcut.rules.context import ShardContext, ShardInfo
from meshcut.rules.helpers.halo import between, pick, read
from meshcut.sharding import SubAxes, Transfer, Window, ceil_div, num_shards


class ShardedValue(NamedTuple):
    """An intermediate array, and this device's block of it."""

    placed: ShardInfo
    block: jax.Array


def drift(size: int, num_shards: int) -> float:
    """The share of its block that a device sends when a dimension, split this many ways, is merged or cut."""
    return min(-size % num_shards / ceil_div(size, num_shards), 1) if size else 0


def with_dims(placed: ShardInfo, dim: int, count: int, sizes: Sequence[int], sub_axes: Sequence[SubAxes]) -> ShardInfo:
    """Puts other dimensions in the place of `count` that start at `dim`."""
    shape = (*placed.shape[:dim], *sizes, *placed.shape[dim + count :])
    dims = (*placed.sharding.dims[:dim], *sub_axes, *placed.sharding.dims[dim + count :])
    return replace(placed, shape=shape, sharding=replace(placed.sharding, dims=dims))


def merge(local: ShardContext, held: ShardedValue, dim: int) -> ShardedValue:
    """Joins `dim` and the next dimension. The parts of both split the result, in order."""
    runs = _in_runs(held.placed, dim)
    (rows, columns), (major, minor) = runs.shape[dim : dim + 2], runs.sharding.dims[dim : dim + 2]
    merged = with_dims(runs, dim, 2, [rows * columns], [major + minor])
    count, wanted = merged.num_shards(dim), merged.block_shape[dim]

    # The blocks as they lie end to end, with a gap of padding after each row.
    gap = -columns % num_shards(minor)
    length = count * runs.block_shape[dim] * runs.block_shape[dim + 1]
    buffers = with_dims(runs, dim, 2, [length], [major + minor])
    block = lax.reshape(_move(local, held, runs), buffers.block_shape)

    firsts = [index * wanted for index in range(count)]
    starts = [first + first // columns * gap if first < rows * columns else length for first in firsts]
    head = read(local, buffers, block, {dim: Window(tuple(starts), wanted)})
    in_row = [min(columns - first % columns, wanted) for first in firsts]
    if gap == 0 or min(in_row) == wanted:
        return ShardedValue(merged, head)
    # A run is then no longer than a row, so it crosses one gap at most.
    beyond = tuple(start + gap if kept < wanted else length for start, kept in zip(starts, in_row, strict=True))
    tail = read(local, buffers, block, {dim: Window(beyond, wanted)})
    return ShardedValue(merged, lax.select(between(head.shape, dim, 0, pick(in_row, merged, dim)), head, tail))


def divide(local: ShardContext, held: ShardedValue, dim: int, columns: int, minor: SubAxes) -> ShardedValue:
    """Cuts `dim` into rows and columns. The columns take `minor`, which are the last of its parts."""
    sub_axes = held.placed.sharding.dims[dim]
    major = sub_axes[: len(sub_axes) - len(minor)]
    divided = with_dims(held.placed, dim, 1, [held.placed.shape[dim] // columns, columns], [major, minor])
    runs = _in_runs(divided, dim)
    height, width = runs.block_shape[dim : dim + 2]
    starts = tuple(
        row * height * columns + column * width
        for row in range(runs.num_shards(dim))
        for column in range(runs.num_shards(dim + 1))
    )
    block = read(local, held.placed, held.block, {dim: Window(starts, height * width)})
    return ShardedValue(divided, _move(local, ShardedValue(runs, lax.reshape(block, runs.block_shape)), divided))


def reorder(local: ShardContext, held: ShardedValue, dim: int, sub_axes: SubAxes) -> ShardedValue:
    destination = with_dims(held.placed, dim, 1, [held.placed.shape[dim]], [sub_axes])
    return ShardedValue(destination, _move(local, held, destination))


def _in_runs(placed: ShardInfo, dim: int) -> ShardInfo:
    """The nearest sharding in which a block of these two dimensions has whole rows, or a piece of only one."""
    major, minor = placed.sharding.dims[dim : dim + 2]
    while minor and num_shards(major) < placed.shape[dim]:
        major, minor = (*major, minor[0]), minor[1:]
    return with_dims(placed, dim, 2, placed.shape[dim : dim + 2], [major, minor])


def _move(local: ShardContext, held: ShardedValue, destination: ShardInfo) -> jax.Array:
    if held.placed.sharding == destination.sharding:
        return held.block
    return local.transfer(Transfer(destination.shape, held.placed.sharding, destination.sharding), held.block)
