"""Translates softmax and weight norm. PyTorch's decompositions of the other normalisations make good graphs."""

from typing import Any

import jax
import jax.numpy as jnp

from meshcut.frontend.torch.operators.helpers import Array, axes
from meshcut.frontend.torch.symbolic.dtypes import widened
from meshcut.frontend.torch.symbolic.registry import translation


@translation("_softmax")
def softmax(x: Array, dim: int, half_to_float: bool) -> Array:
    return jax.nn.softmax(widened(x), axes(x, dim))


@translation("_log_softmax")
def log_softmax(x: Array, dim: int, half_to_float: bool) -> Array:
    shifted = widened(x) - widened(x).max(axes(x, dim), keepdims=True, initial=-jnp.inf)
    return shifted - jnp.log(jnp.exp(shifted).sum(axes(x, dim), keepdims=True))  # type: ignore[no-any-return]


@translation("_softmax_backward_data")
def softmax_backward(gradient: Array, y: Array, dim: int, dtype: Any) -> Any:
    gradient, y = widened(gradient), widened(y)
    return y * (gradient - (gradient * y).sum(axes(y, dim), keepdims=True))


@translation("_log_softmax_backward_data")
def log_softmax_backward(gradient: Array, y: Array, dim: int, dtype: Any) -> Any:
    return widened(gradient) - jnp.exp(widened(y)) * widened(gradient).sum(axes(y, dim), keepdims=True)


@translation("_weight_norm_interface_backward")
def weight_norm_backward(gradient: Array, direction: Array, size: Array, norms: Array, dim: int) -> tuple[Any, Any]:
    gradient, direction, norms = widened(gradient), widened(direction), norms.reshape(size.shape)
    along = (gradient * direction).sum([each for each in range(direction.ndim) if each != dim], keepdims=True) / norms
    return size / norms * (gradient - direction * along / norms), along
