"""Defines the rule for routed matmuls (rules/routing), which multiply each row by the matrix of its own expert.

If the rows are split, each device sorts its own. If the experts are split, each device leaves out the others' rows.
"""

from functools import partial

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.ir import Op
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Rule, parallel
from meshcut.rules.ops.matmul import matmul_work
from meshcut.rules.registry import rule
from meshcut.rules.routing.operation import by_sorting, routed_dot_p, routed_outer_p
from meshcut.sharding import ReduceOp


@rule(routed_dot_p, routed_outer_p)
def routed_matmul(op: Op) -> Rule:
    """Splits a routed matmul along its rows, its experts, its contraction and its columns."""
    is_outer = op.primitive is routed_outer_p
    count, width = (op.results[0] if is_outer else op.operands[1]).shape[0], op.results[0].shape[-1]
    rows, depth, groups, columns = parallel((*op.operands[0].shape, count, width))
    matrices = [groups, columns, depth] if op.params.get("is_transposed") else [groups, depth, columns]
    second, result = ([rows, columns], matrices) if is_outer else (matrices, [rows, columns])

    def lower(context: ShardContext, *blocks: jax.Array) -> jax.Array:
        x, other, _ = context.mask_reduced(blocks)
        experts, held = context.operand(2).mask(blocks[2], [0], -1), context.result() if is_outer else context.operand(1)
        if held.num_shards(0) > 1:
            experts = jnp.where((experts >= 0) & (experts < count), experts - held.start(0), -1)
        params = context.op.params | ({"count": held.block_shape[0]} if is_outer else {})
        ragged_dot = context.kernel("ragged_dot_general") or lax.ragged_dot_general
        return (context.kernel(op.name) or partial(by_sorting, ragged_dot=ragged_dot))(x, other, experts, **params)

    work = matmul_work(op, 2 * op.operands[0].type.size * width)
    operands = [[rows, depth], second, [rows]]
    return Rule(operands, [result], ReduceOp.SUM, work=work, lower=lower, keeps_operands_narrow=True)
