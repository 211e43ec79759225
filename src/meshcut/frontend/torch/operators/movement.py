"""Translates the operators that copy elements to fixed places. Each becomes slices, pads and concatenations."""

import math
from collections.abc import Sequence
from functools import partial
from typing import Any

import jax.numpy as jnp
from jax import lax

from meshcut.frontend.torch.operators.helpers import Array, axes, axis, iota, transposed, unsupported_if
from meshcut.frontend.torch.symbolic.dtypes import cast, promoted
from meshcut.frontend.torch.symbolic.registry import expected, translation
from meshcut.frontend.torch.symbolic.views import replace_slice


@translation("cat")
def concatenate(arrays: Sequence[Array], dim: int = 0) -> Any:
    parts = [cast(x, promoted(*arrays)) for x in arrays if x.size]
    return lax.concatenate(parts, axis(parts[0], dim)) if parts else 0


@translation("stack")
def stack(arrays: Sequence[Array], dim: int = 0) -> Array:
    dim %= arrays[0].ndim + 1
    return lax.concatenate([lax.expand_dims(cast(x, expected().dtype), [dim]) for x in arrays], dim)


@translation("flip")
def flip(x: Array, dims: Sequence[int]) -> Array:
    return lax.rev(x, axes(x, dims)) if dims else x


@translation("roll")
def roll(x: Array, shifts: Sequence[int], dims: Sequence[int] = ()) -> Array:
    return jnp.roll(x, tuple(shifts), axes(x, dims) if dims and x.ndim else None) if x.size else x


@translation("repeat")
def repeat(x: Array, repeats: Sequence[int]) -> Array:
    return jnp.tile(x, tuple(repeats))


def _range(size: int, start: int | None, end: int | None, step: int) -> range:
    return range(*slice(start, end, step).indices(size))


@translation("slice_scatter")
def slice_scatter(x: Array, new: Array, dim: int = 0, start: Any = None, end: Any = None, step: int = 1) -> Any:
    ranges = list(map(range, x.shape))
    ranges[dim] = _range(x.shape[dim], start, end, step)
    return replace_slice(x, ranges, cast(new, x.dtype))


@translation("select_scatter")
def select_scatter(x: Array, new: Array, dim: int, index: int) -> Any:
    index %= x.shape[dim]
    return slice_scatter(x, lax.expand_dims(new, [dim]), dim, index, index + 1)


@translation("slice_backward")
def slice_backward(gradient: Array, shape: Sequence[int], dim: int, start: int, end: int, step: int) -> Any:
    if not gradient.size:
        return 0
    taken, gaps = _range(shape[dim], start, end, step), [(0, 0, 0)] * len(shape)
    gaps[dim] = (taken.start, shape[dim] - taken[-1] - 1, step - 1)
    return lax.pad(gradient, cast(0, gradient.dtype), gaps)


@translation("select_backward")
def select_backward(gradient: Array, shape: Sequence[int], dim: int, index: int) -> Any:
    index %= shape[dim]
    return slice_backward(lax.expand_dims(gradient, [dim]), shape, dim, index, index + 1, 1)


@translation("unfold_backward")
def unfold_backward(gradient: Array, shape: Sequence[int], dim: int, size: int, step: int) -> Any:
    if not shape or not gradient.size:
        return gradient if gradient.size else 0
    dim %= len(shape)
    windows = (gradient.shape[dim], size)
    places = (slice(None),) * dim + (iota(windows, 0) * step + iota(windows, 1),)
    return jnp.zeros(shape, gradient.dtype).at[places].add(jnp.moveaxis(gradient, -1, dim + 1))


@translation("as_strided_scatter as_strided_copy")
def with_own_strides(*_: Any, **__: Any) -> None:
    unsupported_if(True, "it copies the parts of a storage that are outside its tensor")


def _margins(x: Array, padding: Sequence[int]) -> list[tuple[int, int]]:
    """Returns the padding before and after each dimension. PyTorch lists it from the last dimension back."""
    pairs = list(zip(padding[::2], padding[1::2], strict=True))
    return [(0, 0)] * (x.ndim - len(pairs)) + pairs[::-1]


@translation("constant_pad_nd")
def pad_with_constant(x: Array, padding: Sequence[int], value: Any = 0) -> Array:
    return lax.pad(x, cast(value, x.dtype), [(*pair, 0) for pair in _margins(x, padding)])


def _pad_with_own(mode: str, x: Array, padding: Sequence[int]) -> Array:
    margins = _margins(x, padding)
    padded = jnp.pad(x, [(max(low, 0), max(high, 0)) for low, high in margins], mode)
    return padded[tuple(slice(max(-low, 0), min(high, 0) or None) for low, high in margins)]


def _pad_with_own_backward(mode: str, gradient: Array, x: Array, padding: Sequence[int]) -> Any:
    return transposed(lambda x: _pad_with_own(mode, x, padding), x.shape, gradient) if math.prod(x.shape) else 0


for _name, _mode in (("reflection", "reflect"), ("replication", "edge")):
    for _rank in (1, 2, 3):
        translation(f"{_name}_pad{_rank}d")(partial(_pad_with_own, _mode))
        translation(f"{_name}_pad{_rank}d_backward")(partial(_pad_with_own_backward, _mode))
