"""Slices and updates at a position that is known only at run time.

Who sends what to whom is fixed at compile time, so it cannot follow that position. There are three ways round:

    a row or a thin slab    every device has all of it; the owner reads or writes it
    up to one block         the same inside the operation, though the slice itself is split
    more than a block       a barrel shifter: shifts by 1, 2, 4, ... blocks, kept or not as the position's bits say

Devices that do not own an element contribute zero bits, and the pieces meet by bitwise OR. A sum would lose -0.0.
Along a dimension whose position is a constant, none of that is needed: it is a range exchange like any other.
"""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from functools import partial, reduce
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.ir import Op, Value
from meshcut.rules.context import ShardContext, ShardInfo
from meshcut.rules.factors import Dim, Factor, Rule
from meshcut.rules.helpers.halo import Sweep, between, cut, filled, read, spaced
from meshcut.rules.helpers.regroup import ShardedValue, with_dims
from meshcut.rules.registry import rule
from meshcut.sharding import ReduceOp, Transfer, ceil_div

_THIN = 4096
"""A slab this many times thinner than its array is smaller than a block of the array on any mesh we plan for."""


def _is_thin(size: int, length: int) -> bool:
    return length < size and (length <= 1 or length * _THIN <= size)


def _fixed(starts: Sequence[Value], shape: Sequence[int], lengths: Sequence[int]) -> dict[int, int]:
    """The constant positions of pieces that are split with their array."""
    return {
        dim: min(max(int(start.constant), 0), size - length)
        for dim, (start, size, length) in enumerate(zip(starts, shape, lengths, strict=True))
        if start.constant is not None and length < size and not _is_thin(size, length)
    }


def _dims(
    shape: Sequence[int], lengths: Sequence[int], held: Sequence[int], sweeps: Mapping[int, Sweep]
) -> tuple[list[Dim], list[Dim]]:
    """For the array, and for the piece of it. `held` is what the operands have in each dimension."""
    whole: list[Dim] = []
    piece: list[Dim] = []
    for dim, (size, length, total) in enumerate(zip(shape, lengths, held, strict=True)):
        moved = partial(_swept, sweeps[dim], total) if dim in sweeps else partial(_moved, size, length, total)
        whole.append(Factor(size, None if _is_thin(size, length) or length == size else moved))
        piece.append(None if _is_thin(size, length) else whole[-1])
    return whole, piece


def _swept(sweep: Sweep, held: int, num_shards: int) -> float:
    return sweep.moved(num_shards) * sweep.size / held


def _moved(size: int, length: int, held: int, num_shards: int) -> float:
    block = ceil_div(size, num_shards)
    sent = length if length <= block else block * (((size - length) // block).bit_length() + 2)
    return sent * num_shards / held if num_shards > 1 else 0


def _clamped(starts: Sequence[Any], shape: Sequence[int], lengths: Sequence[int]) -> list[jax.Array]:
    """Clamps against the whole array, before narrowing the dtype could wrap a far-off position."""
    lasts = (size - length for size, length in zip(shape, lengths, strict=True))
    return [
        jnp.clip(start, 0, min(last, jnp.iinfo(start.dtype).max)).astype(np.int32)
        for start, last in zip(starts, lasts, strict=True)
    ]


def _cut_anywhere(block: jax.Array, dim: int, start: jax.Array, size: int) -> jax.Array:
    """Like `cut`, for a run that may overhang the block. What overhangs is undefined."""
    if size == 1:
        return cut(block, dim, start, 1)
    return cut(cut(block, dim, 1 - size, block.shape[dim] + 2 * (size - 1)), dim, start + size - 1, size)


def _shift_blocks(
    local: ShardContext, held: ShardedValue, dim: int, count: jax.Array, most: int, direction: int
) -> jax.Array:
    """Each device takes the block that lies `count` devices on in this direction."""
    placed, block = held
    size = block.shape[dim]
    for bit in range(most.bit_length()):
        window = spaced(direction * (size << bit), size, size, placed.num_shards(dim))
        block = lax.select((count >> bit) & 1 == 1, read(local, placed, block, {dim: window}), block)
    return block


@rule("dynamic_slice")
def dynamic_slice(op: Op) -> Rule:
    shape, lengths = op.operands[0].shape, op.results[0].shape
    fixed = _fixed(op.operands[1:], shape, lengths)
    sweeps = {dim: Sweep(shape[dim], lengths[dim], -start) for dim, start in fixed.items()}
    whole, piece = _dims(shape, lengths, shape, sweeps)

    def lower(local: ShardContext, block: jax.Array, *given: Any) -> jax.Array:
        placed, starts = local.operand(), _clamped(given, shape, lengths)
        if 0 in lengths:
            return filled(local.result().block_shape, 0, block.dtype)
        split = [dim for dim in range(len(shape)) if placed.num_shards(dim) > 1]
        placed = replace(placed, shape=tuple(shape[dim] if dim in split else size for dim, size in enumerate(lengths)))
        at_home = [jnp.int32(0) if dim in split else start for dim, start in enumerate(starts)]
        held = ShardedValue(placed, local.apply(block, *at_home, slice_sizes=placed.block_shape))
        # Thinnest first, so that the later exchanges have less to carry.
        for dim in sorted(split, key=lambda dim: lengths[dim] / shape[dim]):
            if piece[dim] is None:
                terms = with_dims(
                    held.placed, dim, 1, [lengths[dim] * placed.num_shards(dim)], [placed.sharding.dims[dim]]
                )
                held = ShardedValue(terms, _contribution(held, dim, starts[dim], lengths[dim]))
            elif dim in sweeps:
                held = _sweep(local, held, dim, sweeps[dim])
            elif lengths[dim] < shape[dim]:
                held = _slice_split(local, held, dim, starts[dim], lengths[dim])
        return held.block

    # Not declared linear: a sharding has one reduce_op, so a pending sum cannot pass through an OR.
    return Rule([whole, *[[]] * len(shape)], [piece], ReduceOp.OR, lower=lower)


def _sweep(local: ShardContext, held: ShardedValue, dim: int, sweep: Sweep) -> ShardedValue:
    swept = with_dims(held.placed, dim, 1, [sweep.steps], [held.placed.sharding.dims[dim]])
    return ShardedValue(swept, read(local, *held, {dim: sweep.reach(swept.num_shards(dim)).window}))


def _contribution(held: ShardedValue, dim: int, start: jax.Array, length: int) -> jax.Array:
    """The slice, with zeros in place of what other devices own."""
    offset = start - held.placed.start(dim)
    piece = _cut_anywhere(held.block, dim, offset, length)
    owned = between(piece.shape, dim, -offset, held.block.shape[dim] - offset)
    return lax.select(owned, piece, filled(piece.shape, 0, piece.dtype))


def _slice_split(local: ShardContext, held: ShardedValue, dim: int, start: jax.Array, length: int) -> ShardedValue:
    placed, size = held.placed, held.block.shape[dim]
    sub_axes = placed.sharding.dims[dim]
    sliced = with_dims(placed, dim, 1, [length], [sub_axes])
    if length <= size:
        terms = replace(with_dims(placed, dim, 1, [length], [()]).sharding, partial=sub_axes, reduce_op=ReduceOp.OR)
        transfer = Transfer(sliced.shape, terms, sliced.sharding)
        return ShardedValue(sliced, local.transfer(transfer, _contribution(held, dim, start, length)))
    block = _shift_blocks(local, held, dim, start // size, (placed.shape[dim] - length) // size, 1)
    wanted = sliced.block_shape[dim]
    block = read(local, placed, block, {dim: spaced(0, wanted, wanted + size - 1, placed.num_shards(dim))})
    return ShardedValue(sliced, cut(block, dim, start % size, wanted))


@rule("dynamic_update_slice")
def dynamic_update_slice(op: Op) -> Rule:
    shape, lengths = op.operands[0].shape, op.operands[1].shape
    fixed = _fixed(op.operands[2:], shape, lengths)
    sweeps = {dim: Sweep(lengths[dim], shape[dim], start) for dim, start in fixed.items()}
    whole, piece = _dims(shape, lengths, [size + length for size, length in zip(shape, lengths, strict=True)], sweeps)

    def lower(local: ShardContext, block: jax.Array, update: jax.Array, *given: Any) -> jax.Array:
        placed, held = local.operand(), ShardedValue(local.operand(1), update)
        split = [dim for dim in range(len(shape)) if placed.num_shards(dim) > 1 and lengths[dim] < shape[dim]]
        if not split:
            return local.apply(block, update, *given)
        if 0 in lengths:
            return block
        starts = _clamped(given, shape, lengths)
        offsets = {dim: starts[dim] - placed.start(dim) for dim in split}
        for dim in split:
            if dim in sweeps:
                held = _sweep(local, held, dim, sweeps[dim])
            else:
                held = _deliver(local, held, placed, dim, starts[dim])
            starts[dim] = jnp.clip(offsets[dim], 0, block.shape[dim] - held.block.shape[dim])
        old = lax.dynamic_slice(block, starts, held.block.shape, allow_negative_indices=False)
        firsts = {dim: offsets[dim] - starts[dim] for dim in split}
        masks = (between(old.shape, dim, first, first + lengths[dim]) for dim, first in firsts.items())
        return local.apply(block, lax.select(reduce(jnp.logical_and, masks), held.block, old), *starts)

    return Rule([whole, piece, *[[]] * len(shape)], [whole], linear=[[0, 1]], lower=lower)


def _deliver(local: ShardContext, update: ShardedValue, array: ShardInfo, dim: int, start: jax.Array) -> ShardedValue:
    """Gives each device the part of the update that falls on the nearest run of its own block."""
    length, size, count = update.placed.shape[dim], array.block_shape[dim], array.num_shards(dim)
    width = min(length, size)
    delivered = with_dims(update.placed, dim, 1, [count * width], [array.sharding.dims[dim]])
    if length <= size or update.placed.num_shards(dim) == 1:
        block = read(local, *update, {dim: spaced(0, 0, length, update.placed.num_shards(dim))})
        offset = start - array.start(dim)
        return ShardedValue(delivered, _cut_anywhere(block, dim, jnp.clip(offset, 0, size - width) - offset, width))
    block = read(local, *update, {dim: spaced(1 - size, size, 2 * size - 1, count)})
    shifted = ShardedValue(delivered, cut(block, dim, size - 1 - start % size, size))
    return ShardedValue(
        delivered, _shift_blocks(local, shifted, dim, start // size, (array.shape[dim] - length) // size, -1)
    )
