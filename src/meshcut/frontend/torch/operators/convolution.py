"""Translates convolutions, transposed ones too, and the operators that cut an image into patches and back."""

from collections.abc import Sequence
from typing import Any

import jax.numpy as jnp
from jax import lax

from meshcut.frontend.torch.operators.helpers import Array, per_dimension, transposed
from meshcut.frontend.torch.symbolic.dtypes import widened
from meshcut.frontend.torch.symbolic.registry import translation

Sizes = Sequence[int]


@translation("convolution _convolution")
def convolution(x: Array, kernel: Array, bias: Array | None, *how: Any) -> Array:
    """`how` is the stride, the padding, the dilation, whether it is transposed, the output's padding and the groups."""
    rank, is_transposed, groups = x.ndim - 2, how[3], how[5]
    stride, padding, dilation, extra = (per_dimension(how[at] or 0, rank) for at in (0, 1, 2, 4))
    if is_transposed:  # It is a convolution of the spread-out input with the mirrored kernel.
        kernel = kernel.reshape(groups, -1, *kernel.shape[1:]).swapaxes(1, 2)
        kernel = lax.rev(kernel.reshape(-1, *kernel.shape[2:]), range(2, x.ndim))
        reach = [step * (size - 1) - pad for step, size, pad in zip(dilation, kernel.shape[2:], padding, strict=True)]
        margins = [(each, each + more) for each, more in zip(reach, extra, strict=True)]
        y = lax.conv_general_dilated(x, kernel, [1] * rank, margins, stride, dilation, None, groups)
    else:
        y = lax.conv_general_dilated(x, kernel, stride, [(pad, pad) for pad in padding], None, dilation, None, groups)
    return y if bias is None else widened(y) + jnp.expand_dims(widened(bias), range(1, 1 + rank))


@translation("convolution_backward")
def convolution_backward(gradient: Array, x: Array, kernel: Array, bias_shape: Any, *rest: Any) -> tuple[Any, ...]:
    *how, wanted = rest
    return (
        wanted[0] and transposed(lambda x: convolution(x, kernel.conj(), None, *how), x.shape, gradient),
        wanted[1] and transposed(lambda kernel: convolution(x.conj(), kernel, None, *how), kernel.shape, gradient),
        wanted[2] and widened(gradient).sum((0, *range(2, x.ndim))),
    )


@translation("im2col")
def patches(x: Array, size: Sizes, dilation: Sizes, padding: Sizes, stride: Sizes) -> Array:
    """Takes one strided slice for each position in the window."""
    size, dilation, padding, stride = (per_dimension(each, 2) for each in (size, dilation, padding, stride))
    x = jnp.pad(x, [(0, 0)] * (x.ndim - 2) + [(pad, pad) for pad in padding])

    def window(dim: int, at: int) -> slice:
        return slice(at * dilation[dim], x.shape[dim - 2] - (size[dim] - 1 - at) * dilation[dim], stride[dim])

    parts = jnp.stack([x[..., window(0, i), window(1, j)] for i in range(size[0]) for j in range(size[1])], -3)
    return parts.reshape(*x.shape[:-3], x.shape[-3] * size[0] * size[1], parts.shape[-2] * parts.shape[-1])


@translation("col2im")
def sum_patches(columns: Array, shape: Sizes, size: Sizes, *how: Sizes) -> Array:
    height, width = per_dimension(size, 2)
    image = (*columns.shape[:-2], columns.shape[-2] // (height * width), *per_dimension(shape, 2))
    return transposed(lambda x: patches(x, size, *how), image, widened(columns))
