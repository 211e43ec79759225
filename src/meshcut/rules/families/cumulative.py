"""Running sums and the like. Each device runs along its block, and then takes in the total of those before it."""

from collections.abc import Callable

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.ir import Op
from meshcut.layout import Combiner, Parts, Window, ceil_div, ways
from meshcut.rules.factors import Factor, Rule, parallel
from meshcut.rules.groups import Group
from meshcut.rules.local import Local, identity
from meshcut.rules.registry import rule
from meshcut.rules.regroup import with_dims
from meshcut.rules.windows import cut, filled

_OPERATORS: dict[str, tuple[Callable[..., jax.Array], Combiner]] = {
    "cumsum": (lax.add, Combiner.SUM),
    "cumprod": (lax.mul, Combiner.PROD),
    "cummax": (lax.max, Combiner.MAX),
    "cummin": (lax.min, Combiner.MIN),
    "cumlogsumexp": (jnp.logaddexp, Combiner.MAX),
}
"""How two totals combine, and a combiner that has the same identity."""


@rule(*_OPERATORS)
def accumulate(op: Op) -> Rule:
    axis, dims = op.params["axis"], parallel(op.operands[0].shape)
    size = op.operands[0].shape[axis]
    dims[axis] = Factor(size, lambda count: min((count - 1) / max(ceil_div(size, count), 1), count.bit_length()))
    return Rule([dims], [dims], linear=[[0]] if op.name == "cumsum" else [], lower=_lower)


def _lower(local: Local, block: jax.Array) -> jax.Array:
    operand, axis, reverse = local.operand(), local.op.params["axis"], local.op.params["reverse"]
    if operand.ways(axis) == 1 or block.size == 0:
        return local.apply(block)
    combine, combiner = _OPERATORS[local.op.name]
    nothing = identity(combiner, block.dtype)
    running = scanned = local.apply(operand.mask(block, [axis] if reverse else [], nothing))
    # A team shares its totals in one round, and they take no more room than a block.
    for team in Group(local, operand.layout.dims[axis]).stages(block.shape[axis]):
        total = cut(running, axis, 0 if reverse else running.shape[axis] - 1, 1)
        running = local.apply(_totals_of_team(local, total, team.parts))
        previous = team.member + (1 if reverse else -1)
        exists = (previous >= 0) & (previous < team.size)
        before = lax.select(exists, cut(running, axis, previous, 1), filled(total.shape, nothing, total.dtype))
        scanned = combine(before, scanned)
    return scanned


def _totals_of_team(local: Local, total: jax.Array, team: Parts) -> jax.Array:
    operand, axis = local.operand(), local.op.params["axis"]
    others = tuple(part for part in operand.layout.dims[axis] if part not in team)
    count, members = operand.ways(axis), ways(team)
    totals = with_dims(operand, axis, 1, [count], [others + team])
    window = Window(tuple(index - index % members for index in range(count)), members)
    return local.fetch(totals, total, {axis: window})
