"""Defines the rule for matmuls."""

import math

import numpy as np

from meshcut.ir import Op
from meshcut.rules.factors import Rule, parallel
from meshcut.rules.registry import rule
from meshcut.sharding import ReduceOp
from meshcut.target import Work


@rule("dot_general")
def dot(op: Op) -> Rule:
    """Splits `dot_general` along any of its dimensions.

    Splitting a contracting dimension leaves a partial sum, as in the second matmul of a tensor-parallel MLP.
    """
    (left_summed, right_summed), (left_batch, right_batch) = op.params["dimension_numbers"]
    left, right = (parallel(operand.shape) for operand in op.operands)
    for left_dim, right_dim in zip((*left_summed, *left_batch), (*right_summed, *right_batch), strict=True):
        right[right_dim] = left[left_dim]
    result = [
        *(left[dim] for dim in left_batch),
        *(factor for factor in left if factor not in right),
        *(factor for factor in right if factor not in left),
    ]
    flops = 2 * op.results[0].type.size * math.prod(op.operands[0].shape[dim] for dim in left_summed)
    reduce_op = ReduceOp.OR if op.results[0].dtype == np.bool_ else ReduceOp.SUM
    return Rule([left, right], [result], reduce_op, work=Work(flops), keeps_operands_narrow=True)
