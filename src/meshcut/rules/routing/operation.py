"""Defines the two primitives of a routed matmul. Unlike `lax.ragged_dot`, they take the rows in any order.

    routed_dot(x, w, experts)[n]     = x[n] @ w[experts[n]]
    routed_outer(x, y, experts)[e]   = the sum of outer(x[n], y[n]) over the rows with experts[n] == e

`x` is [rows, depth], `y` is [rows, columns], and `experts` is int32 [rows]. `w` is [count, depth, columns], or with
`is_transposed` [count, columns, depth]. A row whose expert is not in `range(count)` gives zeros, whatever it holds.
With `is_bias` the depth is one, and the products are taken element by element, so that nothing is rounded for a kernel.

Rows never meet but in a sum, so they can be split over devices and microbatches like those of any matmul.
"""

from collections.abc import Callable
from typing import Any

import jax
from jax.core import ShapedArray
from jax.extend.core import Primitive
from jax.interpreters import mlir

from meshcut.ir import ArrayType, Op
from meshcut.rules.routing.grouping import Arrays, Made, Matmul, by_tiles, where_rows

routed_dot_p, routed_outer_p = Primitive("routed_dot"), Primitive("routed_outer")
ROUTED = (routed_dot_p.name, routed_outer_p.name)


def suits_kernel(matmul: Op) -> bool:
    """Returns whether the grouped kernel for GPUs takes the types of a routed or a ragged matmul."""
    if matmul.params.get("is_bias"):
        return True  # It needs none.
    left, right, result = (each.dtype.name for each in (*matmul.operands[:2], *matmul.results))
    return left == right and left in ("bfloat16", "float16") and result in (left, "float32")


def alone(
    x: jax.Array, other: jax.Array, experts: jax.Array, way: Callable[..., Made] = by_tiles, **params: Any
) -> Any:
    """Computes either primitive on one device, as a block of its own."""
    count, dtype = params["count"], params["preferred_element_type"]

    def outer(matmul: Matmul, rows: Arrays, matrices: Arrays) -> Made:
        return Made([], [matmul(*rows, **params | {"preferred_element_type": ArrayType((), dtype).as_terms().dtype})])

    def dot(matmul: Matmul, rows: Arrays, matrices: Arrays) -> Made:
        return Made([matmul(*rows, *matrices, **params)], [])

    if other.ndim == 2:
        return way(outer, experts, count, [x, other], []).sums[0].astype(dtype)
    return where_rows((experts >= 0) & (experts < count), way(dot, experts, count, [x], [other]).rows[0])


def _type(x: ShapedArray, other: ShapedArray, experts: ShapedArray, **params: Any) -> ShapedArray:
    if other.ndim == 2:
        return ShapedArray((params["count"], x.shape[1], other.shape[1]), params["preferred_element_type"])
    return ShapedArray((x.shape[0], other.shape[2 - params["is_transposed"]]), params["preferred_element_type"])


for _primitive in (routed_dot_p, routed_outer_p):
    _primitive.def_abstract_eval(_type)
    _primitive.def_impl(alone)
    mlir.register_lowering(_primitive, mlir.lower_fun(alone, multiple_results=False))
