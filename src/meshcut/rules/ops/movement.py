"""Defines the rules for operations that move elements to positions known at compile time, such as slices and pads.

Along a split dimension each is a halo exchange (helpers/halo.py), so only the elements that change device travel.
"""

from collections.abc import Callable, Sequence
from itertools import accumulate
from typing import Any

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.ir import Op
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Dim, Factor, Rule, parallel
from meshcut.rules.helpers.halo import (
    Sweep,
    drop_extra_steps,
    evenly_spaced,
    halos_of,
    positions_moved,
    read_windows,
    swept_dims,
    windows_of,
)
from meshcut.rules.registry import decomposition, rule
from meshcut.sharding import Window, ceil_div


@rule("slice")
def slice_(op: Op) -> Rule:
    """Splits a static slice.

    Each device fetches the range that its block of the result covers, and applies the stride.
    """
    starts, limits = op.params["start_indices"], op.params["limit_indices"]
    strides = op.params["strides"] or (1,) * len(starts)
    sweeps = [
        Sweep(size, steps, -start, stride)
        for size, steps, start, stride in zip(op.operands[0].shape, op.results[0].shape, starts, strides, strict=True)
    ]

    def lower(context: ShardContext, block: jax.Array) -> jax.Array:
        operand = context.operand()
        halos = halos_of(operand, dict(enumerate(sweeps)))
        block = read_windows(context, operand, block, windows_of(halos))
        firsts = tuple(0 if operand.num_shards(dim) > 1 else start for dim, start in enumerate(starts))
        ends = tuple(block.shape[dim] if operand.num_shards(dim) > 1 else limit for dim, limit in enumerate(limits))
        return drop_extra_steps(context.result(), context.apply(block, start_indices=firsts, limit_indices=ends), halos)

    dims = swept_dims(sweeps)
    return Rule([dims], [dims], linear=[[0]], lower=lower)


@rule("pad")
def pad(op: Op) -> Rule:
    """Splits a pad.

    Each device fetches its range with the padding value outside the array, and adds interior padding.
    """
    config = op.params["padding_config"]
    sweeps = [
        Sweep(size, steps, int(low), dilation=int(interior) + 1)
        for size, steps, (low, _, interior) in zip(op.operands[0].shape, op.results[0].shape, config, strict=True)
    ]

    def lower(context: ShardContext, block: jax.Array, value: jax.Array) -> jax.Array:
        halos = halos_of(context.operand(), dict(enumerate(sweeps)))
        block = read_windows(context, context.operand(), block, windows_of(halos), jnp.asarray(value))
        edges = tuple((*halos[dim].padding, old[2]) if dim in halos else old for dim, old in enumerate(config))
        return drop_extra_steps(context.result(), context.apply(block, value, padding_config=edges), halos)

    # Every term of a partial sum is padded, so a value other than zero would be counted once for each.
    value = op.operands[1]
    is_zero = value.constant is not None and value.constant == 0
    dims = swept_dims(sweeps)
    return Rule([dims, []], [dims], linear=[[0]] if is_zero else [[0, 1]], lower=lower)


@rule("rev")
def reverse(op: Op) -> Rule:
    """Splits a reversal. Each device fetches the mirror image of its own range, and reverses that."""
    shape, reversed_dims = op.operands[0].shape, op.params["dimensions"]

    def mirror(size: int, num_shards: int) -> Window:
        block = ceil_div(size, num_shards)
        return evenly_spaced(size - block, -block, block, num_shards)

    def mirrored(size: int) -> Factor:
        def comm_fraction(num_shards: int) -> float:
            return positions_moved(mirror(size, num_shards), size) / max(ceil_div(size, num_shards), 1)

        return Factor(size, comm_fraction)

    def lower(context: ShardContext, block: jax.Array) -> jax.Array:
        operand = context.operand()
        windows = {dim: mirror(shape[dim], operand.num_shards(dim)) for dim in reversed_dims}
        return context.apply(read_windows(context, operand, block, windows))

    dims = [mirrored(size) if dim in reversed_dims else Factor(size) for dim, size in enumerate(shape)]
    return Rule([dims], [dims], linear=[[0]], lower=lower)


def _joined_dims(shape: Sequence[int], axis: int, sweeps: Sequence[Sweep], operand_sizes: Sequence[int]) -> list[Dim]:
    """Returns the dimensions of a concatenation or a split, whose pieces and whole share a factor along `axis`.

    `sweeps` has one entry for each piece, and `operand_sizes` has each operand's size along the axis.
    """

    def comm_fraction(num_shards: int) -> float:
        sent = sum(sweep.comm_fraction(num_shards) * ceil_div(sweep.size, num_shards) for sweep in sweeps)
        # Each piece has a different busiest device, and none sends or receives more than it holds.
        return min(sent / max(sum(ceil_div(size, num_shards) for size in operand_sizes), 1), 1)

    return [Factor(size, comm_fraction if dim == axis else None) for dim, size in enumerate(shape)]


@rule("concatenate")
def concatenate(op: Op) -> Rule:
    """Splits a concatenation.

    Each device fetches what falls in its block from every operand, and selects by position.
    """
    axis, shape = op.params["dimension"], op.results[0].shape
    sizes = [operand.shape[axis] for operand in op.operands]
    sweeps = [Sweep(size, shape[axis], end - size) for size, end in zip(sizes, accumulate(sizes), strict=True)]

    def lower(context: ShardContext, *blocks: jax.Array) -> Any:
        result, joined = context.result(), None
        if result.num_shards(axis) == 1 or shape[axis] == 0:
            return context.apply(*blocks)
        for index, (block, sweep) in enumerate(zip(blocks, sweeps, strict=True)):
            window = sweep.halo(result.num_shards(axis)).window
            piece = read_windows(context, context.operand(index), block, {axis: window})
            joined = piece if joined is None else lax.select(result.positions(axis) < sweep.low, joined, piece)
        return joined

    dims = _joined_dims(shape, axis, sweeps, sizes)
    return Rule([dims] * len(sizes), [dims], linear=[range(len(sizes))], lower=lower)


@rule("split")
def split(op: Op) -> Rule:
    """Splits `lax.split`, each of whose results is fetched like a slice."""
    axis, shape = op.params["axis"], op.operands[0].shape
    sizes = [result.shape[axis] for result in op.results]
    sweeps = [Sweep(shape[axis], size, size - end) for size, end in zip(sizes, accumulate(sizes), strict=True)]

    def lower(context: ShardContext, block: jax.Array) -> Any:
        operand = context.operand()
        if operand.num_shards(axis) == 1:
            return context.apply(block)
        halos = [{axis: sweep.halo(operand.num_shards(axis))} for sweep in sweeps]
        return [
            drop_extra_steps(context.result(index), read_windows(context, operand, block, windows_of(halo)), halo)
            for index, halo in enumerate(halos)
        ]

    dims = _joined_dims(shape, axis, sweeps, [shape[axis]])
    return Rule([dims], [dims] * len(sizes), linear=[[0]], lower=lower)


@rule("stack")
def stack(op: Op) -> Rule:
    """Splits a stack along every dimension but the new one."""
    dims, axis, count = parallel(op.operands[0].shape), op.params["axis"], len(op.operands)
    return Rule([dims] * count, [[*dims[:axis], None, *dims[axis:]]], linear=[range(count)])


@rule("unstack")
def unstack(op: Op) -> Rule:
    """Splits an unstack along every dimension but the one that it removes."""
    dims, axis = parallel(op.results[0].shape), op.params["axis"]
    return Rule([[*dims[:axis], None, *dims[axis:]]], [dims] * len(op.results), linear=[[0]])


@decomposition("tile", params="reps")
def tile(op: Op) -> Callable[[jax.Array], jax.Array]:
    """Rewrites a tiling as a broadcast followed by a reshape."""
    interleaved = [size for pair in zip(op.params["reps"], op.operands[0].shape, strict=True) for size in pair]
    return lambda x: lax.broadcast_in_dim(x, interleaved, range(1, len(interleaved), 2)).reshape(op.results[0].shape)
