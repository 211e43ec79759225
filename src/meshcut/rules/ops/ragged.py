"""Defines the rule for ragged matmuls (`lax.ragged_dot`), which dropless mixtures of experts use.

The left operand's rows fall into consecutive groups, whose sizes are an operand. Either each group is multiplied by a
matrix of its own, or (in the gradient of those matrices) each group's rows are contracted to make one.

Every device has all the group sizes, and works out how many of its own rows fall in each of its own groups. With sizes
[3, 3, 1, 3], a device that has rows 5..9 and groups 2 and 3 skips one row, and uses the sizes [1, 3].
"""

import math
from collections.abc import Callable
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
from jax import lax

from meshcut import jax_compat
from meshcut.hardware.target import Work
from meshcut.ir import Op
from meshcut.rules.context import ShardContext, ShardInfo
from meshcut.rules.factors import Factor, Rule, parallel
from meshcut.rules.helpers.groups import DeviceGroup
from meshcut.rules.registry import decomposition, rule
from meshcut.rules.routing.grouping import by_aligned_tiles
from meshcut.rules.routing.operation import alone, suits_kernel
from meshcut.sharding import ReduceOp, ceil_div

_PLAIN, _TRANSPOSED, _OUTER = (2, 3, 1, 1, 0, 0), (2, 3, 1, 2, 0, 0), (2, 2, 0, 0, 0)
"""The forms of `lax.ragged_dot` and its gradients: two ranks, and the summed, the ragged and the groups' dimensions."""


@decomposition("ragged_dot_general")
def as_dense(op: Op) -> Callable[..., Any] | None:
    """Rewrites rare forms as dense matmuls: a ragged batch, sizes for each example, and empty arrays."""
    numbers = op.params["ragged_dot_dimension_numbers"]
    along_batch = numbers.lhs_ragged_dimensions[0] in numbers.dot_dimension_numbers[1][0]
    is_empty = any(operand.type.size == 0 for operand in op.operands)
    if along_batch or is_empty or op.operands[2].rank > 1:
        return partial(jax_compat.dense_ragged_dot, **op.params)
    return None


@rule("ragged_dot_general")
def ragged_dot(op: Op) -> Rule:
    """Splits a ragged matmul along its rows, its groups, its contraction and its columns."""
    numbers = op.params["ragged_dot_dimension_numbers"]
    (left_summed, right_summed), (left_batch, right_batch) = numbers.dot_dimension_numbers
    left, right = (parallel(operand.shape) for operand in op.operands[:2])
    for left_dim, right_dim in zip((*left_summed, *left_batch), (*right_summed, *right_batch), strict=True):
        right[right_dim] = left[left_dim]
    (row_dim,) = numbers.lhs_ragged_dimensions
    rows, contracts_rows = left[row_dim], row_dim in left_summed
    groups: Any = Factor(op.results[0].shape[0]) if contracts_rows else right[numbers.rhs_group_dimensions[0]]
    result = [
        *([groups] if contracts_rows else []),
        *(left[dim] for dim in left_batch),
        *(factor for factor in left if factor not in right),
        *(factor for factor in right if factor not in left and factor is not groups),
    ]

    def lower(context: ShardContext, *blocks: jax.Array) -> jax.Array:
        lhs, rhs, sizes = context.mask_reduced(blocks)
        devices = DeviceGroup(context, context.sub_axes(groups))
        skipped, sizes = _own_groups(sizes, context.operand(0), row_dim, devices)
        if devices.size == 1:
            return _multiply(context, lhs, rhs, sizes)
        # The first group must begin at the first row, so rows of earlier devices' groups go round to the end.
        lhs = _rotate(lhs, skipped, row_dim)
        if contracts_rows:
            return _multiply(context, lhs, _rotate(rhs, skipped, right.index(rows)), sizes)
        return _rotate(_multiply(context, lhs, rhs, sizes), lhs.shape[row_dim] - skipped, result.index(rows))

    columns = [size for size, factor in zip(op.operands[1].shape, right, strict=True) if factor not in (*left, groups)]
    flops = 2 * op.operands[0].type.size * math.prod(columns)
    return Rule(
        [left, right, [None]], [result], ReduceOp.SUM, work=Work(flops), lower=lower, keeps_operands_narrow=True
    )


def _multiply(context: ShardContext, x: jax.Array, other: jax.Array, sizes: jax.Array) -> Any:
    """Applies the operation to blocks. XLA's own lowering for GPUs would multiply each row by every group's matrix."""
    op, kernel = context.op, context.kernel("grouped")
    numbers = op.params["ragged_dot_dimension_numbers"]
    summed, (batch, _) = numbers.dot_dimension_numbers
    form = (x.ndim, other.ndim, *summed[0], *summed[1], *numbers.lhs_ragged_dimensions, *numbers.rhs_group_dimensions)
    if not (kernel and suits_kernel(op) and form in (_PLAIN, _TRANSPOSED, _OUTER)) or batch:
        return context.apply(x, other, sizes)
    groups = jnp.sum(jnp.cumsum(sizes) <= lax.iota(sizes.dtype, len(x))[:, None], axis=1, dtype=jnp.int32)
    params = {"count": len(sizes), "preferred_element_type": op.results[0].dtype, "is_transposed": form == _TRANSPOSED}
    return alone(x, other, groups, partial(by_aligned_tiles, kernel), **params)


def _rotate(block: jax.Array, first: jax.Array, dim: int) -> jax.Array:
    """Rotates a block along `dim` so that the traced position `first` comes first."""
    return lax.dynamic_slice_in_dim(jnp.concatenate([block, block], dim), first, block.shape[dim], dim)


def _own_groups(sizes: jax.Array, left: ShardInfo, row_dim: int, devices: DeviceGroup) -> tuple[jax.Array, jax.Array]:
    """Returns how many of this device's rows come before its first group, and how many are in each of its groups."""
    count, dtype = ceil_div(sizes.size, devices.size), left.position_type(row_dim)
    padded = jnp.pad(sizes.astype(dtype), (1, count * devices.size - sizes.size))
    edges = jnp.minimum(jnp.cumsum(padded, dtype=dtype), left.shape[row_dim])
    edges = lax.dynamic_slice_in_dim(edges, devices.member * count, count + 1)
    edges = jnp.clip(edges - left.start(row_dim), 0, left.block_shape[row_dim])
    return edges[0], jnp.diff(edges)
