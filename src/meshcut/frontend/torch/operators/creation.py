"""Translates the operators that make, fill, copy or convert a tensor. The interpreter casts and broadcasts results."""

from typing import Any

import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.frontend.torch.operators.helpers import Array, iota, unsupported_if
from meshcut.frontend.torch.symbolic.dtypes import cast, category, is_inexact, working
from meshcut.frontend.torch.symbolic.registry import expected, translation

translation("empty empty_like empty_strided empty_permuted new_empty new_empty_strided")(lambda *_, **__: 0)
translation("zero zeros zeros_like new_zeros _efficientzerotensor")(lambda *_, **__: 0)
translation("ones ones_like new_ones")(lambda *_, **__: 1)
translation("clone _to_copy lift_fresh lift_fresh_copy scalar_tensor _pin_memory _lazy_clone")(lambda x, *_, **__: x)
translation("copy fill full full_like")(lambda _, value, *__, **___: value)
translation("new_full")(lambda _, __, value, **___: value)

_MOST_EXACT = 1 << 16
"""A range of floats up to this long is worked out in float64 on the host, as PyTorch does, and kept as a constant."""


def _progression(start: Any, step: Any) -> Any:
    (count,), dtype = expected().shape, expected().dtype
    if not is_inexact(dtype):
        numbers = iota([count], 0).astype(dtype)
        return numbers if (start, step) == (0, 1) else cast(start, dtype) + cast(step, dtype) * numbers
    if count <= _MOST_EXACT and not (
        start == int(start) and step == int(step) and abs(start) + count * abs(step) < 1 << 24
    ):
        return (start + step * np.arange(count, dtype=np.float64)).astype(dtype)
    return cast(start, working(dtype)) + cast(step, working(dtype)) * lax.iota(working(dtype), count)


@translation("arange")
def arange(*bounds: Any, **named: Any) -> Any:
    return _progression(bounds[0] if len(bounds) > 1 else 0, bounds[2] if len(bounds) > 2 else named.get("step", 1))


@translation("linspace")
def linspace(start: Any, end: Any, steps: int, **_: Any) -> Any:
    kind, has_tensor = category(expected().dtype), isinstance(start, Array) or isinstance(end, Array)
    unsupported_if(kind == 1 and has_tensor, "it makes integers between tensors")
    if kind == 1:  # PyTorch truncates the ends too, and goes from the nearer one.
        start, end, at = int(start), int(end), np.arange(steps)
        step = (end - start) / max(steps - 1, 1)
        return np.where(at < max(steps // 2, 1), start + step * at, end - step * at[::-1]).astype(expected().dtype)
    if has_tensor or steps > _MOST_EXACT or kind != 2:
        return NotImplemented
    return np.linspace(start, end, steps).astype(expected().dtype)


@translation("eye")
def eye(*_: Any, **__: Any) -> Array:
    return iota(expected().shape, 0) == iota(expected().shape, 1)


@translation("tril")
def tril(x: Array, diagonal: int = 0) -> Array:
    return jnp.tril(x, max(-x.shape[-2], min(diagonal, x.shape[-1])))


@translation("triu")
def triu(x: Array, diagonal: int = 0) -> Array:
    return jnp.triu(x, max(-x.shape[-2], min(diagonal, x.shape[-1])))
