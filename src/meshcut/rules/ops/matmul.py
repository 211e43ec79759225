"""Defines the rule for matmuls."""

import math

import numpy as np

from meshcut.hardware.target import Work, WorkKind
from meshcut.ir import Op
from meshcut.rules.factors import Rule, parallel
from meshcut.rules.registry import rule
from meshcut.sharding import ReduceOp

_FLOAT8_PAIRS = ({"float8_e4m3fn"}, {"float8_e4m3fn", "float8_e5m2"})
"""The operand types that matrix units multiply in 8 bits. Any others are widened first."""


def matmul_work(op: Op, flops: float) -> Work:
    """Returns the work of an operation that multiplies its first two operands."""
    is_float8 = {operand.dtype.name for operand in op.operands[:2]} in _FLOAT8_PAIRS
    return Work(flops, WorkKind.FLOAT8_FLOP if is_float8 else WorkKind.FLOP)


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
    return Rule([left, right], [result], reduce_op, work=matmul_work(op, flops), keeps_operands_narrow=True)
