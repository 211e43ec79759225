"""Ragged products, in which consecutive groups of rows each meet a matrix of their own, or each make one.

Every device has all the group sizes, and walks tile by tile through its own rows of its own groups. JAX's version for
CPUs multiplies every row with every group instead, and stores a copy of the rows for each.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.ir import Op, jax_internals
from meshcut.layout import Combiner
from meshcut.rules.factors import Dim, Factor, Rule, parallel
from meshcut.rules.local import Local, Placed
from meshcut.rules.registry import expansion, rule

_TILE_ROWS = (16, 512)
"""The least and the most. Each group wastes up to one tile."""


@expansion("ragged_dot_general")
def as_dense(op: Op) -> Callable[..., Any] | None:
    """Groups along a batch dimension change nothing. Groups that differ between examples become masks."""
    numbers = op.params["ragged_dot_dimension_numbers"]
    along_batch = numbers.lhs_ragged_dimensions[0] in numbers.dot_dimension_numbers[1][0]
    is_empty = any(operand.type.size == 0 for operand in op.operands)
    if along_batch or is_empty or op.operands[2].rank > 1:
        return partial(jax_internals.dense_ragged_dot, **op.params)
    return None


@rule("ragged_dot_general")
def ragged_dot(op: Op) -> Rule:
    numbers = op.params["ragged_dot_dimension_numbers"]
    (left_summed, right_summed), (left_batch, right_batch) = numbers.dot_dimension_numbers
    left, right = (parallel(operand.shape) for operand in op.operands[:2])
    for left_dim, right_dim in zip((*left_summed, *left_batch), (*right_summed, *right_batch), strict=True):
        right[right_dim] = left[left_dim]
    rows, groups = left[numbers.lhs_ragged_dimensions[0]], [right[dim] for dim in numbers.rhs_group_dimensions]
    result: list[Dim] = [
        *(left[dim] for dim in left_batch),
        *(factor for factor in left if factor not in right),
        *(factor for factor in right if factor not in left and factor not in groups),
    ]
    flops = 2 * math.prod(factor.size for factor in {*left, *right} - {*groups} if isinstance(factor, Factor))
    if groups:
        lower = partial(_rows_by_their_matrix, result.index(rows))
    else:
        result.insert(0, Factor(op.results[0].shape[0]))
        lower = partial(_sum_within_groups, right.index(rows))
    return Rule([left, right, [None]], [result], Combiner.SUM, flops=flops, lower=lower)


def _rows_by_their_matrix(result_rows: int, local: Local, *blocks: jax.Array) -> jax.Array:
    left, right, sizes = local.mask_combined(blocks)
    numbers = local.op.params["ragged_dot_dimension_numbers"]
    (rows,), (groups,) = numbers.lhs_ragged_dimensions, numbers.rhs_group_dimensions
    summed, batch = ((mine, [d - (d > groups) for d in theirs]) for mine, theirs in numbers.dot_dimension_numbers)

    def multiply(group: jax.Array, start: jax.Array, belongs: jax.Array, result: jax.Array) -> jax.Array:
        tile = lax.dynamic_slice_in_dim(left, start, belongs.size, rows)
        matrix = lax.dynamic_index_in_dim(right, group, groups, keepdims=False)
        new = _dot(local, tile, matrix, (summed, batch), result.dtype)
        old = lax.dynamic_slice_in_dim(result, start, belongs.size, result_rows)
        return lax.dynamic_update_slice_in_dim(result, _where(belongs, result_rows, new, old), start, result_rows)

    result = jnp.zeros(local.result().block_shape, local.op.results[0].dtype)
    return _for_each_tile(local, sizes, local.operand(1), groups, multiply, result)


def _sum_within_groups(right_rows: int, local: Local, *blocks: jax.Array) -> jax.Array:
    left, right, sizes = local.mask_combined(blocks)
    numbers, dtype = local.op.params["ragged_dot_dimension_numbers"], local.op.results[0].dtype

    def accumulate(group: jax.Array, start: jax.Array, belongs: jax.Array, sums: jax.Array) -> jax.Array:
        one, other = (
            _where(belongs, rows, lax.dynamic_slice_in_dim(block, start, belongs.size, rows), 0)
            for block, rows in ((left, numbers.lhs_ragged_dimensions[0]), (right, right_rows))
        )
        total = sums[group] + _dot(local, one, other, numbers.dot_dimension_numbers, sums.dtype)
        return lax.dynamic_update_index_in_dim(sums, total, group, 0)

    is_narrow_float = jnp.issubdtype(dtype, jnp.floating) and dtype.itemsize < 4
    sums = jnp.zeros(local.result().block_shape, np.float32 if is_narrow_float else dtype)
    return _for_each_tile(local, sizes, local.result(), 0, accumulate, sums).astype(dtype)


def _for_each_tile(local: Local, sizes: jax.Array, grouped: Placed, groups: int, visit: Any, state: Any) -> Any:
    """Calls `visit(group, first row, which rows belong to the group, state)`, all in terms of this device's blocks."""
    left, rows = local.operand(0), local.op.params["ragged_dot_dimension_numbers"].lhs_ragged_dimensions[0]
    held = left.block_shape[rows]
    tile = min(held, int(np.clip(left.shape[rows] // (2 * sizes.size), *_TILE_ROWS)))
    edges = jnp.cumsum(jnp.pad(sizes.astype(np.int32), (1, 0)), dtype=np.int32)
    edges = jnp.clip(jnp.minimum(edges, left.shape[rows]) - left.start(rows), 0, held)

    def one_group(group: jax.Array, state: Any) -> Any:
        first, last = (edges.at[grouped.start(groups) + group + end].get(mode="clip") for end in (0, 1))

        def one_tile(number: jax.Array, state: Any) -> Any:
            wanted = first + number * tile
            start = jnp.minimum(wanted, held - tile)
            positions = start + jnp.arange(tile, dtype=np.int32)
            return visit(group, start, (positions >= wanted) & (positions < last), state)

        return lax.fori_loop(np.int32(0), -((first - last) // tile), one_tile, state)

    return lax.fori_loop(np.int32(0), np.int32(grouped.block_shape[groups]), one_group, state)


def _dot(local: Local, left: jax.Array, right: jax.Array, numbers: Any, dtype: Any) -> jax.Array:
    numbers = tuple(tuple(map(tuple, pair)) for pair in numbers)
    dot, precision = local.kernel("dot_general") or lax.dot_general, local.op.params["precision"]
    return dot(
        left, right, dimension_numbers=numbers, precision=precision, preferred_element_type=dtype, out_sharding=None
    )


def _where(mask: jax.Array, dim: int, chosen: jax.Array, other: Any) -> jax.Array:
    return jnp.where(lax.broadcast_in_dim(mask, chosen.shape, [dim]), chosen, other)
