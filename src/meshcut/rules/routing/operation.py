"""Defines the two primitives of a routed matmul. Unlike `lax.ragged_dot`, they take the rows in any order.

    routed_dot(x, w, experts)[n]     = x[n] @ w[experts[n]]
    routed_outer(x, y, experts)[e]   = the sum of outer(x[n], y[n]) over the rows with experts[n] == e

`x` is [rows, depth], `y` is [rows, columns], and `experts` is int32 [rows]. `w` is [count, depth, columns], or with
`is_transposed` [count, columns, depth]. A row whose expert is not in `range(count)` gives zeros, whatever it holds.

Rows never meet but in a sum, so they can be split over devices and microbatches like those of any matmul.
"""

from collections.abc import Callable
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax
from jax.core import ShapedArray
from jax.extend.core import Primitive
from jax.interpreters import mlir

routed_dot_p, routed_outer_p = Primitive("routed_dot"), Primitive("routed_outer")

RaggedDot = Callable[..., jax.Array]
"""`lax.ragged_dot_general`, or a backend's kernel for it."""


def grouped(experts: jax.Array, count: int) -> tuple[jax.Array, jax.Array]:
    """Returns the rows' numbers in the order of their experts, and each expert's number of rows.

    Rows that have no expert come last.
    """
    keys = jnp.where((experts >= 0) & (experts < count), experts, count)
    # The position is a second key, because XLA's own stable sort needs much more scratch memory.
    keys, order = lax.sort([keys, lax.iota(np.int32, len(keys))], is_stable=False, num_keys=2)
    edges = jnp.searchsorted(keys, lax.iota(np.int32, count + 1), method="scan_unrolled")
    return order, jnp.diff(edges).astype(np.int32)


def in_groups(ragged_dot: RaggedDot, x: jax.Array, other: jax.Array, sizes: jax.Array, **params: Any) -> jax.Array:
    """Computes either primitive for rows that are sorted by expert. Rows beyond the last group may give anything."""
    if other.ndim == 2:
        numbers = lax.RaggedDotDimensionNumbers((((0,), (0,)), ((), ())), [0], [])
    else:
        numbers = lax.RaggedDotDimensionNumbers((((1,), (1 + params["is_transposed"],)), ((), ())), [0], [0])
    typed = {name: params[name] for name in ("precision", "preferred_element_type")}
    return ragged_dot(x, other, sizes, ragged_dot_dimension_numbers=numbers, **typed)


def rows_at(x: jax.Array, places: jax.Array) -> jax.Array:
    """Returns `x[places]`, for places that are known to exist."""
    return x.at[places].get(mode="promise_in_bounds", wrap_negative_indices=False)


def inverse(order: jax.Array) -> jax.Array:
    """Returns the inverse of a permutation."""
    return lax.sort([order, lax.iota(np.int32, len(order))], is_stable=False)[1]


def by_sorting(
    x: jax.Array, other: jax.Array, experts: jax.Array, ragged_dot: RaggedDot = lax.ragged_dot_general, **params: Any
) -> jax.Array:
    """Computes either primitive on one device, by sorting the rows and multiplying them in groups."""
    count = params["count"] if other.ndim == 2 else len(other)
    order, sizes = grouped(experts, count)
    if other.ndim == 2:
        return in_groups(ragged_dot, rows_at(x, order), rows_at(other, order), sizes, **params)
    products = rows_at(in_groups(ragged_dot, rows_at(x, order), other, sizes, **params), inverse(order))
    return jnp.where(((experts >= 0) & (experts < count))[:, None], products, jnp.zeros((), products.dtype))


def _dot_type(x: ShapedArray, w: ShapedArray, experts: ShapedArray, **params: Any) -> ShapedArray:
    return ShapedArray((x.shape[0], w.shape[2 - params["is_transposed"]]), params["preferred_element_type"])


def _outer_type(x: ShapedArray, y: ShapedArray, experts: ShapedArray, **params: Any) -> ShapedArray:
    return ShapedArray((params["count"], x.shape[1], y.shape[1]), params["preferred_element_type"])


for _primitive, _type in ((routed_dot_p, _dot_type), (routed_outer_p, _outer_type)):
    _primitive.def_abstract_eval(_type)
    _primitive.def_impl(by_sorting)
    mlir.register_lowering(_primitive, mlir.lower_fun(by_sorting, multiple_results=False))
