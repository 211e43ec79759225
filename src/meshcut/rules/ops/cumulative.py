"""Defines the rule for cumulative sums, products and extremes, which is a parallel prefix scan.

Each device scans its own block, and then combines that with the total of the blocks before it:

    blocks           1 2 | 3 4  | 5  6
    local scans      1 3 | 3 7  | 5  11
    totals before    0   | 3    | 10
    result           1 3 | 6 10 | 15 21
"""

from collections.abc import Callable

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.ir import Op
from meshcut.ir.graph import is_narrow_float
from meshcut.rules.context import ShardContext, identity
from meshcut.rules.factors import Factor, Rule, parallel
from meshcut.rules.helpers.groups import DeviceGroup
from meshcut.rules.helpers.halo import filled, slice_dim
from meshcut.rules.helpers.regroup import with_dims
from meshcut.rules.registry import rule
from meshcut.sharding import ReduceOp, SubAxes, Window, ceil_div, num_shards

_OPERATORS: dict[str, tuple[Callable[..., jax.Array], ReduceOp]] = {
    "cumsum": (lax.add, ReduceOp.SUM),
    "cumprod": (lax.mul, ReduceOp.PROD),
    "cummax": (lax.max, ReduceOp.MAX),
    "cummin": (lax.min, ReduceOp.MIN),
    "cumlogsumexp": (jnp.logaddexp, ReduceOp.MAX),
}
"""For each primitive, the function that combines two totals, and a `ReduceOp` that has the same identity."""


@rule(*_OPERATORS)
def accumulate(op: Op) -> Rule:
    """Splits a cumulative operation along any dimension, including the one that it scans."""
    axis, dims = op.params["axis"], parallel(op.operands[0].shape)
    size = op.operands[0].shape[axis]
    # A device sends one position for each other device, or in stages at most about a block for each stage.
    dims[axis] = Factor(size, lambda count: min((count - 1) / max(ceil_div(size, count), 1), count.bit_length()))
    return Rule([dims], [dims], linear=[[0]] if op.name == "cumsum" else [], lower=_lower)


def _lower(context: ShardContext, block: jax.Array) -> jax.Array:
    """Scans one device's block. With many devices the totals are scanned in stages, as in a tree."""
    operand, axis, reverse = context.operand(), context.op.params["axis"], context.op.params["reverse"]
    if operand.num_shards(axis) == 1 or block.size == 0:
        return context.apply(block)
    combine, reduce_op = _OPERATORS[context.op.name]
    dtype = block.dtype
    if is_narrow_float(dtype) and context.op.name not in ("cummax", "cummin"):
        block = block.astype(np.float32)  # A block's totals are partial sums, so they are not rounded.
    neutral = identity(reduce_op, block.dtype)
    # Padding comes last, so only a reverse scan could carry it into real positions.
    running = scanned = context.apply(operand.mask(block, [axis] if reverse else [], neutral))
    # A stage has no more members than a block has positions, so that its totals take no more room than a block.
    for stage in DeviceGroup(context, operand.sharding.dims[axis]).stages(block.shape[axis]):
        total = slice_dim(running, axis, 0 if reverse else running.shape[axis] - 1, 1)
        running = context.apply(_gather_totals(context, total, stage.sub_axes))
        previous = stage.member + (1 if reverse else -1)
        exists = (previous >= 0) & (previous < stage.size)
        before = lax.select(exists, slice_dim(running, axis, previous, 1), filled(total.shape, neutral, total.dtype))
        scanned = combine(before, scanned)
    return scanned.astype(dtype)


def _gather_totals(context: ShardContext, total: jax.Array, stage: SubAxes) -> jax.Array:
    """Returns the totals of all the devices in one stage, side by side along the scanned axis."""
    operand, axis = context.operand(), context.op.params["axis"]
    others = tuple(sub_axis for sub_axis in operand.sharding.dims[axis] if sub_axis not in stage)
    count, members = operand.num_shards(axis), num_shards(stage)
    # Seen as one array with a position for each device, a stage's totals are adjacent. Each member fetches that range.
    totals = with_dims(operand, axis, 1, [count], [others + stage])
    window = Window(tuple(index - index % members for index in range(count)), members)
    return context.fetch(totals, total, {axis: window})
