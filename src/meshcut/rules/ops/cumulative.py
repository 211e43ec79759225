"""Running sums and the like. Each device runs along its block, and then takes in the total of those before it."""

from collections.abc import Callable

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.ir import Op
from meshcut.rules.context import ShardContext, identity
from meshcut.rules.factors import Factor, Rule, parallel
from meshcut.rules.helpers.groups import Group
from meshcut.rules.helpers.halo import cut, filled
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
"""How two totals combine, and a reduce_op that has the same identity."""


@rule(*_OPERATORS)
def accumulate(op: Op) -> Rule:
    axis, dims = op.params["axis"], parallel(op.operands[0].shape)
    size = op.operands[0].shape[axis]
    dims[axis] = Factor(size, lambda count: min((count - 1) / max(ceil_div(size, count), 1), count.bit_length()))
    return Rule([dims], [dims], linear=[[0]] if op.name == "cumsum" else [], lower=_lower)


def _lower(local: ShardContext, block: jax.Array) -> jax.Array:
    operand, axis, reverse = local.operand(), local.op.params["axis"], local.op.params["reverse"]
    if operand.num_shards(axis) == 1 or block.size == 0:
        return local.apply(block)
    combine, reduce_op = _OPERATORS[local.op.name]
    nothing = identity(reduce_op, block.dtype)
    running = scanned = local.apply(operand.mask(block, [axis] if reverse else [], nothing))
    # A team shares its totals in one round, and they take no more room than a block.
    for team in Group(local, operand.sharding.dims[axis]).stages(block.shape[axis]):
        total = cut(running, axis, 0 if reverse else running.shape[axis] - 1, 1)
        running = local.apply(_totals_of_team(local, total, team.sub_axes))
        previous = team.member + (1 if reverse else -1)
        exists = (previous >= 0) & (previous < team.size)
        before = lax.select(exists, cut(running, axis, previous, 1), filled(total.shape, nothing, total.dtype))
        scanned = combine(before, scanned)
    return scanned


def _totals_of_team(local: ShardContext, total: jax.Array, team: SubAxes) -> jax.Array:
    operand, axis = local.operand(), local.op.params["axis"]
    others = tuple(sub_axis for sub_axis in operand.sharding.dims[axis] if sub_axis not in team)
    count, members = operand.num_shards(axis), num_shards(team)
    totals = with_dims(operand, axis, 1, [count], [others + team])
    window = Window(tuple(index - index % members for index in range(count)), members)
    return local.fetch(totals, total, {axis: window})
