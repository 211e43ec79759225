"""Translates matmuls, and the grouped matmuls of mixtures of experts."""

from typing import Any

import jax.numpy as jnp
import torch
from jax import lax

from meshcut.frontend.torch.operators.helpers import Array, unsupported_if
from meshcut.frontend.torch.symbolic.dtypes import cast, widened, working
from meshcut.frontend.torch.symbolic.registry import SHAPE_RULES, entry, expected, translation


@translation("mm bmm mv dot _int_mm")
def matmul(x: Array, y: Array, out_dtype: Any = None) -> Array:
    return jnp.matmul(x, y, preferred_element_type=expected().dtype)


@translation("addmm baddbmm addmv addbmm")
def add_matmul(bias: Array, x: Array, y: Array, beta: Any = 1, alpha: Any = 1) -> Array:
    product = jnp.matmul(x, y, preferred_element_type=working(x.dtype))
    return _with_bias(product.sum(0) if product.ndim > expected().ndim else product, bias, beta, alpha)


def _with_bias(product: Array, bias: Array, beta: Any = 1, alpha: Any = 1) -> Array:
    """Adds the bias before the product is rounded, as PyTorch does. A `beta` of 0 ignores even a NaN in the bias."""
    product = product if alpha == 1 else product * cast(alpha, product.dtype)
    return product if beta == 0 else product + (widened(bias) if beta == 1 else cast(beta, product.dtype) * bias)


@translation("_scaled_mm")
def scaled_matmul(x: Array, y: Array, x_scale: Array, y_scale: Array, bias: Any = None, *_: Any, **__: Any) -> Array:
    """Multiplies 8-bit floats that have one scale each, or one for each row of `x` and each column of `y`."""
    unsupported_if(expected().dtype.itemsize == 1, "its result is in 8 bits")
    by_blocks = x_scale.shape not in ((), (1,), (1, 1), (len(x), 1)) or y_scale.size not in (1, y.shape[1])
    unsupported_if(by_blocks or y_scale.dtype != jnp.float32, "it has a scale for each block")
    product = lax.dot(x, y, preferred_element_type=jnp.float32) * (x_scale * y_scale)
    return product if bias is None else _with_bias(product, bias)


@entry(SHAPE_RULES, "_scaled_mm")
def scaled_matmul_shape(x: torch.Tensor, y: torch.Tensor, *others: Any, **named: Any) -> torch.Tensor:
    """PyTorch's own rule asks for the strides and the multiples of 16 that its GPU kernel needs."""
    out_dtype = others[4] if len(others) > 4 else named.get("out_dtype")
    return x.new_empty(len(x), y.shape[1], dtype=out_dtype or x.dtype)


@translation("meshcut::contract")
def contract(x: Array, y: Array, of_x: list[int], of_y: list[int], bias: Array | None) -> Array:
    dtype = x.dtype if bias is None else working(x.dtype)
    product = lax.dot_general(x, y, ((of_x, of_y), ((), ())), preferred_element_type=dtype)
    return product if bias is None else _with_bias(product, bias)


def _sizes(offsets: Array) -> Array:
    return jnp.diff(offsets.astype(jnp.int32), prepend=jnp.zeros(1, jnp.int32))


@translation("_grouped_mm transformers::grouped_mm_fallback")
def grouped_matmul(x: Array, y: Array, offs: Array | None = None, bias: Any = None, out_dtype: Any = None) -> Array:
    """Multiplies each group of rows by its own matrix, or contracts each group. `offs` has the end of each group."""
    unsupported_if(bias is not None, "it has a bias")
    if offs is None:
        return matmul(x, y)
    if x.ndim == 3:  # The groups are of the columns of `y`.
        return grouped_matmul(y.T, x.mT, offs).T
    if y.ndim == 3:
        return lax.ragged_dot(x, y, _sizes(offs))
    return _contract_groups(x.T, y, offs)


def _contract_groups(x: Array, y: Array, offsets: Array) -> Array:
    numbers = lax.RaggedDotDimensionNumbers((((0,), (0,)), ((), ())), [0], [])
    return lax.ragged_dot_general(x, y, _sizes(offsets), numbers)


@translation("transformers::grouped_mm_fallback_backward")
def grouped_matmul_backward(x: Array, y: Array, offsets: Array, gradient: Array) -> tuple[Array, Array]:
    """Transformers calls this operator of its own, and the one above, for experts that are not in bfloat16."""
    return grouped_matmul(gradient, y.mT, offsets), _contract_groups(x, gradient, offsets)


@entry(SHAPE_RULES, "_grouped_mm")
def grouped_matmul_shape(x: torch.Tensor, y: torch.Tensor, offs: Any = None, *_: Any, **__: Any) -> torch.Tensor:
    """PyTorch's own rule is that of its GPU kernel, which takes only bfloat16 with aligned strides."""
    groups = [len(x) if offs is None else len(offs)] if x.ndim == y.ndim else []
    return x.new_empty(*groups, x.shape[-2], y.shape[-1])


@translation("_trilinear")
def trilinear(*args: Any) -> Array:
    """Contracts three arrays, each of which lacks some of the dimensions. This is how `nn.Bilinear` is computed."""
    arrays, lacking, summed = args[:3], args[3:6], args[6]
    rank = arrays[0].ndim + len(lacking[0])
    own = [[dim for dim in range(rank) if dim not in each] for each in lacking]
    operands = [item for pair in zip(arrays, own, strict=True) for item in pair]
    return jnp.einsum(*operands, [dim for dim in range(rank) if dim not in summed])
