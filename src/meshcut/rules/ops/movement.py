"""Operations that move elements to places known at compile time."""

from collections.abc import Callable, Sequence
from itertools import accumulate
from typing import Any

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.ir import Op
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Dim, Factor, Rule, parallel
from meshcut.rules.helpers.halo import Sweep, own_steps, positions_moved, read, spaced, split_reaches, windows_of
from meshcut.rules.registry import decomposition, rule
from meshcut.sharding import Window, ceil_div


def swept_dims(sweeps: Sequence[Sweep]) -> list[Dim]:
    return [Factor(max(sweep.size, sweep.steps), None if sweep.is_trivial else sweep.moved) for sweep in sweeps]


@rule("slice")
def slice_(op: Op) -> Rule:
    starts, limits = op.params["start_indices"], op.params["limit_indices"]
    strides = op.params["strides"] or (1,) * len(starts)
    sweeps = [
        Sweep(size, steps, -start, stride)
        for size, steps, start, stride in zip(op.operands[0].shape, op.results[0].shape, starts, strides, strict=True)
    ]

    def lower(local: ShardContext, block: jax.Array) -> jax.Array:
        operand = local.operand()
        reaches = split_reaches(operand, dict(enumerate(sweeps)))
        block = read(local, operand, block, windows_of(reaches))
        firsts = tuple(0 if operand.num_shards(dim) > 1 else start for dim, start in enumerate(starts))
        ends = tuple(block.shape[dim] if operand.num_shards(dim) > 1 else limit for dim, limit in enumerate(limits))
        return own_steps(local.result(), local.apply(block, start_indices=firsts, limit_indices=ends), reaches)

    dims = swept_dims(sweeps)
    return Rule([dims], [dims], linear=[[0]], lower=lower)


@rule("pad")
def pad(op: Op) -> Rule:
    config = op.params["padding_config"]
    sweeps = [
        Sweep(size, steps, int(low), dilation=int(interior) + 1)
        for size, steps, (low, _, interior) in zip(op.operands[0].shape, op.results[0].shape, config, strict=True)
    ]

    def lower(local: ShardContext, block: jax.Array, value: jax.Array) -> jax.Array:
        reaches = split_reaches(local.operand(), dict(enumerate(sweeps)))
        block = read(local, local.operand(), block, windows_of(reaches), jnp.asarray(value))
        edges = tuple((*reaches[dim].padding, old[2]) if dim in reaches else old for dim, old in enumerate(config))
        return own_steps(local.result(), local.apply(block, value, padding_config=edges), reaches)

    # Every term of a pending sum is padded, so a value other than zero would be counted once for each.
    value = op.operands[1]
    is_zero = value.constant is not None and value.constant == 0
    dims = swept_dims(sweeps)
    return Rule([dims, []], [dims], linear=[[0]] if is_zero else [[0, 1]], lower=lower)


@rule("rev")
def reverse(op: Op) -> Rule:
    shape, reversed_dims = op.operands[0].shape, op.params["dimensions"]

    def mirror(size: int, num_shards: int) -> Window:
        block = ceil_div(size, num_shards)
        return spaced(size - block, -block, block, num_shards)

    def mirrored(size: int) -> Factor:
        return Factor(
            size,
            lambda num_shards: positions_moved(mirror(size, num_shards), size) / max(ceil_div(size, num_shards), 1),
        )

    def lower(local: ShardContext, block: jax.Array) -> jax.Array:
        operand = local.operand()
        windows = {dim: mirror(shape[dim], operand.num_shards(dim)) for dim in reversed_dims}
        return local.apply(read(local, operand, block, windows))

    dims = [mirrored(size) if dim in reversed_dims else Factor(size) for dim, size in enumerate(shape)]
    return Rule([dims], [dims], linear=[[0]], lower=lower)


def _joined_dims(shape: Sequence[int], axis: int, sweeps: Sequence[Sweep], held: Sequence[int]) -> list[Dim]:
    """The pieces and the whole share a factor along `axis`. `held` has the operands' sizes there."""

    def moved(num_shards: int) -> float:
        sent = sum(sweep.moved(num_shards) * ceil_div(sweep.size, num_shards) for sweep in sweeps)
        # Each piece has a different busiest device, and none sends or receives more than it holds.
        return min(sent / max(sum(ceil_div(size, num_shards) for size in held), 1), 1)

    return [Factor(size, moved if dim == axis else None) for dim, size in enumerate(shape)]


@rule("concatenate")
def concatenate(op: Op) -> Rule:
    axis, shape = op.params["dimension"], op.results[0].shape
    sizes = [operand.shape[axis] for operand in op.operands]
    sweeps = [Sweep(size, shape[axis], end - size) for size, end in zip(sizes, accumulate(sizes), strict=True)]

    def lower(local: ShardContext, *blocks: jax.Array) -> Any:
        result, joined = local.result(), None
        if result.num_shards(axis) == 1 or shape[axis] == 0:
            return local.apply(*blocks)
        for index, (block, sweep) in enumerate(zip(blocks, sweeps, strict=True)):
            piece = read(local, local.operand(index), block, {axis: sweep.reach(result.num_shards(axis)).window})
            joined = piece if joined is None else lax.select(result.positions(axis) < sweep.low, joined, piece)
        return joined

    dims = _joined_dims(shape, axis, sweeps, sizes)
    return Rule([dims] * len(sizes), [dims], linear=[range(len(sizes))], lower=lower)


@rule("split")
def split(op: Op) -> Rule:
    axis, shape = op.params["axis"], op.operands[0].shape
    sizes = [result.shape[axis] for result in op.results]
    sweeps = [Sweep(shape[axis], size, size - end) for size, end in zip(sizes, accumulate(sizes), strict=True)]

    def lower(local: ShardContext, block: jax.Array) -> Any:
        operand = local.operand()
        if operand.num_shards(axis) == 1:
            return local.apply(block)
        reaches = [{axis: sweep.reach(operand.num_shards(axis))} for sweep in sweeps]
        return [
            own_steps(local.result(index), read(local, operand, block, windows_of(reach)), reach)
            for index, reach in enumerate(reaches)
        ]

    dims = _joined_dims(shape, axis, sweeps, [shape[axis]])
    return Rule([dims], [dims] * len(sizes), linear=[[0]], lower=lower)


@rule("stack")
def stack(op: Op) -> Rule:
    dims, axis, count = parallel(op.operands[0].shape), op.params["axis"], len(op.operands)
    return Rule([dims] * count, [[*dims[:axis], None, *dims[axis:]]], linear=[range(count)])


@rule("unstack")
def unstack(op: Op) -> Rule:
    dims, axis = parallel(op.results[0].shape), op.params["axis"]
    return Rule([[*dims[:axis], None, *dims[axis:]]], [dims] * len(op.results), linear=[[0]])


@decomposition("tile")
def tile(op: Op) -> Callable[[jax.Array], jax.Array]:
    interleaved = [size for pair in zip(op.params["reps"], op.operands[0].shape, strict=True) for size in pair]
    return lambda x: lax.broadcast_in_dim(x, interleaved, range(1, len(interleaved), 2)).reshape(op.results[0].shape)
