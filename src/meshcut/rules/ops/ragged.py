"""Ragged products, in which consecutive groups of rows each meet a matrix of their own, or each make one.

Every device has all the group sizes, and works out from them how many of its own rows fall in each of its own groups.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut import jax_compat
from meshcut.ir import Op
from meshcut.rules.context import ShardContext, ShardInfo
from meshcut.rules.factors import Factor, Rule, parallel
from meshcut.rules.helpers.groups import Group
from meshcut.rules.registry import decomposition, rule
from meshcut.sharding import ReduceOp, ceil_div
from meshcut.target import Work


@decomposition("ragged_dot_general")
def as_dense(op: Op) -> Callable[..., Any] | None:
    """Groups along a batch dimension change nothing. Groups that differ between examples become masks."""
    numbers = op.params["ragged_dot_dimension_numbers"]
    along_batch = numbers.lhs_ragged_dimensions[0] in numbers.dot_dimension_numbers[1][0]
    is_empty = any(operand.type.size == 0 for operand in op.operands)
    if along_batch or is_empty or op.operands[2].rank > 1:
        return partial(jax_compat.dense_ragged_dot, **op.params)
    return None


@rule("ragged_dot_general")
def ragged_dot(op: Op) -> Rule:
    numbers = op.params["ragged_dot_dimension_numbers"]
    (left_summed, right_summed), (left_batch, right_batch) = numbers.dot_dimension_numbers
    left, right = (parallel(operand.shape) for operand in op.operands[:2])
    for left_dim, right_dim in zip((*left_summed, *left_batch), (*right_summed, *right_batch), strict=True):
        right[right_dim] = left[left_dim]
    (row_dim,) = numbers.lhs_ragged_dimensions
    rows, makes_matrices = left[row_dim], row_dim in left_summed
    groups: Any = Factor(op.results[0].shape[0]) if makes_matrices else right[numbers.rhs_group_dimensions[0]]
    result = [
        *([groups] if makes_matrices else []),
        *(left[dim] for dim in left_batch),
        *(factor for factor in left if factor not in right),
        *(factor for factor in right if factor not in left and factor is not groups),
    ]

    def lower(local: ShardContext, *blocks: jax.Array) -> jax.Array:
        one, other, sizes = local.mask_combined(blocks)
        sharers = Group(local, local.sub_axes(groups))
        skipped, sizes = _own_groups(sizes, local.operand(0), row_dim, sharers)
        if sharers.size == 1:
            return local.apply(one, other, sizes)
        # The first group must begin at the first row, so rows of earlier devices' groups go round to the end.
        one = _rotate(one, skipped, row_dim)
        if makes_matrices:
            return local.apply(one, _rotate(other, skipped, right.index(rows)), sizes)
        return _rotate(local.apply(one, other, sizes), one.shape[row_dim] - skipped, result.index(rows))

    columns = [size for size, factor in zip(op.operands[1].shape, right, strict=True) if factor not in (*left, groups)]
    flops = 2 * op.operands[0].type.size * math.prod(columns)
    return Rule([left, right, [None]], [result], ReduceOp.SUM, work=Work(flops), lower=lower)


def _rotate(block: jax.Array, first: jax.Array, dim: int) -> jax.Array:
    return lax.dynamic_slice_in_dim(jnp.concatenate([block, block], dim), first, block.shape[dim], dim)


def _own_groups(sizes: jax.Array, left: ShardInfo, row_dim: int, sharers: Group) -> tuple[jax.Array, jax.Array]:
    """How many of this device's rows come before its first group, and how many are in each of its groups."""
    held = ceil_div(sizes.size, sharers.size)
    edges = jnp.cumsum(jnp.pad(sizes.astype(np.int32), (1, held * sharers.size - sizes.size)), dtype=np.int32)
    edges = lax.dynamic_slice_in_dim(jnp.minimum(edges, left.shape[row_dim]), sharers.member * held, held + 1)
    edges = jnp.clip(edges - left.start(row_dim), 0, left.block_shape[row_dim])
    return edges[0], jnp.diff(edges)
