"""Translates sums, extremes, running totals and sorting. As in PyTorch, NaN is the greatest and the first tie wins."""

import math
from collections.abc import Callable
from functools import partial
from typing import Any

import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.frontend.torch.operators.helpers import Array, Dims, axes, axis, iota, real_only
from meshcut.frontend.torch.symbolic.dtypes import cast, category, is_inexact, to_numpy, widened, working
from meshcut.frontend.torch.symbolic.registry import expected, require, translation


def _accumulated(x: Array) -> Any:
    """Returns an operand in the dtype that a sum of it is accumulated in, which follows that of the result."""
    return widened(cast(x, expected().dtype))


def _reduce(function: Callable[..., Array], x: Array, dim: Dims = None, keepdim: bool = False, **_: Any) -> Array:
    x = _accumulated(x)
    return function(x, axes(x, dim), dtype=x.dtype)


def _select(function: Callable[..., Array], x: Array, dim: Dims = None, keepdim: bool = False) -> Array:
    return function(x, axes(x, dim))


def _test(function: Callable[..., Array], x: Array, dim: Dims = None, keepdim: bool = False) -> Array:
    return function(cast(x, bool), () if dim == [] else axes(x, dim))


for _name in ("sum", "nansum", "mean", "prod"):
    translation(_name)(partial(_reduce, getattr(jnp, _name)))
translation("amax max.default max.unary_out")(partial(_select, jnp.max))
translation("amin min.default min.unary_out")(partial(_select, jnp.min))
translation("all _is_all_true")(partial(_test, jnp.all))
translation("any _is_any_true")(partial(_test, jnp.any))


def _position_of(function: Callable[..., Array], x: Array, dim: int | None = None, keepdim: bool = False) -> Array:
    x = x.ravel() if dim is None or not x.ndim else x
    dim = axis(x, dim or 0)
    return function(x, dim, iota(x.shape, dim).dtype)


def _extreme(is_max: bool, x: Array, dim: int, keepdim: bool = False) -> tuple[Array, Array]:
    return _select(jnp.max if is_max else jnp.min, x, dim), _position_of(lax.argmax if is_max else lax.argmin, x, dim)


translation("argmax")(partial(_position_of, lax.argmax))
translation("argmin")(partial(_position_of, lax.argmin))
translation("max.dim max.dim_max")(partial(_extreme, True))
translation("min.dim min.dim_min")(partial(_extreme, False))


@translation("var_mean.correction")
def variance_and_mean(x: Array, dim: Dims = None, correction: Any = None, keepdim: bool = False) -> tuple[Array, Array]:
    x, dims = widened(x), axes(x, dim)
    mean = x.mean(dims, keepdims=True)
    count = math.prod(x.shape[each] for each in dims) - (1 if correction is None else correction)
    return _squared(x - mean).sum(dims) / max(count, 0), mean


def _squared(x: Array) -> Array:
    return x.real**2 + x.imag**2 if category(x.dtype) == 3 else x * x


translation("var.correction var.correction_out")(lambda *args, **kwargs: variance_and_mean(*args, **kwargs)[0])


@translation("linalg_vector_norm")
def vector_norm(x: Array, ord: float = 2, dim: Dims = None, keepdim: bool = False, dtype: Any = None) -> Array:
    x, dims = widened(cast(x, to_numpy(dtype)) if dtype else x), axes(x, dim)
    if ord == 2:
        return jnp.sqrt(_squared(x).sum(dims))
    if math.isinf(ord):
        sizes = jnp.abs(real_only(x))
        return sizes.max(dims, initial=0) if ord > 0 else sizes.min(dims)
    return (x != 0).sum(dims) if ord == 0 else (jnp.abs(x) ** ord).sum(dims) ** (1 / ord)


def _running(function: Callable[..., Array], x: Array, dim: int, **_: Any) -> Any:
    return function(_accumulated(x), axis(x, dim)) if x.ndim else x


translation("cumsum")(partial(_running, lax.cumsum))
translation("cumprod")(partial(_running, lax.cumprod))
translation("logcumsumexp _logcumsumexp")(lambda x, dim: _running(lax.cumlogsumexp, real_only(x), dim))


def _running_extreme(function: Callable[..., Array], x: Array, dim: int) -> tuple[Any, Any]:
    """Unlike the other extremes, these give the position of the last tie."""
    if not x.ndim:
        return x, 0
    dim, x = axis(x, dim), x.astype(np.int8) if x.dtype == bool else x
    best = function(x, dim)
    return best, lax.cummax(jnp.where((x == best) | jnp.isnan(x), iota(x.shape, dim), 0), dim)


translation("cummax")(partial(_running_extreme, lax.cummax))
translation("cummin")(partial(_running_extreme, lax.cummin))


@translation("sort")
def sort(x: Array, dim: int = -1, descending: bool = False, stable: Any = None) -> tuple[Any, Any]:
    """Always keeps ties in their order. Reversing before and after an ascending sort does so for a descending one."""
    if not x.ndim:
        return x, 0
    dim = axis(x, dim)
    turned = partial(lax.rev, dimensions=[dim] if descending else [])
    values, places = lax.sort((turned(x), turned(iota(x.shape, dim))), dim, is_stable=True, num_keys=1)
    return turned(values), turned(places)


@translation("topk")
def top_k(x: Array, k: int, dim: int = -1, largest: bool = True, sorted: bool = True) -> tuple[Any, Any]:
    if not x.ndim:
        return x, 0
    if largest and is_inexact(x.dtype):  # XLA would rank a NaN by its sign bit.
        values, places = lax.top_k(jnp.where(jnp.isnan(x), jnp.nan, x), k, axis=axis(x, dim))
        return values, places
    values, places = (lax.slice_in_dim(each, 0, k, axis=axis(x, dim)) for each in sort(x, dim, largest))
    return values, places


@translation("kthvalue")
def kth_value(x: Array, k: int, dim: int = -1, keepdim: bool = False) -> Any:
    return [lax.index_in_dim(each, k - 1, axis(x, dim)) for each in sort(x, dim)] if x.ndim else (x, 0)


def _median(skips_nan: bool, x: Array, dim: int | None = None, keepdim: bool = False) -> Any:
    """Returns the lower of the two middle elements. A NaN is the median, unless NaNs are skipped."""
    if not x.size:
        return jnp.nan, 0
    x = x.ravel() if dim is None or not x.ndim else x
    dim = axis(x, dim or 0)
    numbers = (~jnp.isnan(x)).sum(dim, np.int32, keepdims=True)
    rank = jnp.where(skips_nan | (numbers == x.shape[dim]), jnp.maximum(numbers - 1, 0) // 2, numbers)
    return [jnp.take_along_axis(each, rank, dim) for each in sort(x, dim)]


translation("median")(partial(_median, False))
translation("nanmedian")(partial(_median, True))


@translation("mode")
def mode(x: Array, dim: int = -1, keepdim: bool = False) -> Any:
    """Returns the smallest of the commonest elements, and its last position."""
    if not x.ndim:
        return x, 0
    dim, (values, places) = axis(x, dim), sort(x, dim)
    ranks = iota(x.shape, dim)
    starts = lax.cummax(jnp.where(values != jnp.roll(values, 1, dim), ranks, 0), dim)
    longest = jnp.expand_dims(lax.argmax(ranks - starts, dim % ranks.ndim, jnp.int32), dim)
    return [jnp.take_along_axis(each, longest, dim) for each in (values, places)]


@translation("searchsorted")
def search_sorted(
    edges: Array, x: Any, out_int32: bool = False, right: bool = False, side: str | None = None, sorter: Any = None
) -> Any:
    """Counts the edges that are below each element, which needs no loop."""
    edges = edges if sorter is None else jnp.take_along_axis(edges, sorter, -1)
    x, edges = jnp.asarray(x)[..., None], edges if edges.ndim == 1 else edges[..., None, :]
    dtype = jnp.promote_types(x.dtype, edges.dtype)
    x, edges = x.astype(dtype), edges.astype(dtype)
    return (~(edges > x if right or side == "right" else edges >= x)).sum(-1, np.int32)


translation("bucketize")(lambda x, edges, **how: search_sorted(edges, x, **how))


@translation("histc")
def histogram(x: Array, bins: int = 100, min: Any = 0, max: Any = 0) -> Array:
    x = cast(x.ravel(), working(x.dtype) if is_inexact(x.dtype) else np.float32)
    low, high = (cast(min, x.dtype), cast(max, x.dtype)) if min != max or not x.size else (x.min(), x.max())
    low, high = low - (low == high), high + (low == high)
    if min == max:
        require(jnp.isfinite(high - low), "the range of a histogram is not finite")
    chosen = jnp.minimum(((x - low) * bins / (high - low)).astype(np.int32), bins - 1)
    return jnp.zeros(bins, np.int32).at[jnp.where((x >= low) & (x <= high), chosen, bins)].add(1, mode="drop")


@translation("trace")
def trace(x: Array) -> Array:
    return jnp.trace(_accumulated(x))
