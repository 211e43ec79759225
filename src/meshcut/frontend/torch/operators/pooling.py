"""Translates pooling, over the last one, two or three dimensions."""

import math
from collections.abc import Sequence
from functools import partial, reduce
from itertools import product
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.frontend.torch.operators.helpers import Array, iota, per_dimension, transposed, unsupported_if
from meshcut.frontend.torch.operators.resampling import resampled
from meshcut.frontend.torch.symbolic.dtypes import is_inexact, widened, working
from meshcut.frontend.torch.symbolic.registry import expected, translation

Sizes = Sequence[int]


class _Windows(NamedTuple):
    """The arguments of `lax.reduce_window`, with an entry for every dimension."""

    sizes: Sizes
    strides: Sizes
    margins: Sequence[tuple[int, int]]
    dilations: Sizes

    @staticmethod
    def of(rank: int, shape: Sizes, pooled: Sizes, size: Any, stride: Any, padding: Any, dilation: Any) -> "_Windows":
        """The margin at the end is whatever gives the shape `pooled`, which accounts for `ceil_mode`."""
        outer = len(shape) - rank
        sizes, strides, dilations = ((1,) * outer + per_dimension(x, rank) for x in (size, stride or size, dilation))
        lows = (0,) * outer + per_dimension(padding, rank)
        rows = zip(shape, pooled, sizes, strides, dilations, lows, strict=True)
        margins = [
            (low, max((out - 1) * step + (n - 1) * gap + 1 - old - low, 0)) for old, out, n, step, gap, low in rows
        ]
        return _Windows(sizes, strides, margins, dilations)

    def reduce(self, x: Array, start: Any, function: Any) -> Array:
        reduced: Array = lax.reduce_window(x, np.array(start, x.dtype), function, *self[:3], None, self.dilations)
        return reduced


def _lowest(x: Array) -> Any:
    return -np.inf if is_inexact(x.dtype) else np.iinfo(x.dtype).min


def _max_pool(
    rank: int, x: Array, size: Any, stride: Any = (), padding: Any = 0, dilation: Any = 1, ceil_mode: bool = False
) -> tuple[Any, Any]:
    """Returns the maxima, and the flat position of the first of each. Few callers read those, so they cost nothing."""
    if not x.size:
        return 0, 0
    pooled = expected().shape
    windows = _Windows.of(rank, x.shape, pooled, size, stride, padding, dilation)
    best, area = windows.reduce(x, _lowest(x), lax.max), math.prod(x.shape[-rank:])
    numbers = jnp.broadcast_to(iota([area], 0).reshape(x.shape[-rank:]), x.shape)
    gaps = [(*margin, 0) for margin in windows.margins]
    x, numbers = lax.pad(x, np.array(_lowest(x), x.dtype), gaps), lax.pad(numbers, np.int32(area), gaps)
    first, last_nan = jnp.full(pooled, area, np.int32), jnp.full(pooled, -1, np.int32)
    for at in product(*map(range, windows.sizes)):
        starts = np.multiply(at, windows.dilations)
        box = starts.tolist(), (starts + np.subtract(pooled, 1) * windows.strides + 1).tolist(), windows.strides
        element, number = lax.slice(x, *box), lax.slice(numbers, *box)
        first = jnp.where(element == best, jnp.minimum(first, number), first)
        last_nan = jnp.where(jnp.isnan(element), number, last_nan)
    return best, jnp.where(last_nan >= 0, last_nan, first)


def _max_pool_backward(rank: int, gradient: Array, x: Array, *rest: Any) -> Any:
    *how, _, places = rest
    windows = _Windows.of(rank, x.shape, gradient.shape, *how)
    if set(windows.dilations) != {1} or not x.size:
        return _add_at(rank, gradient, x, places)

    def to_greatest(keys: Array, gradient: Array) -> Any:
        return jax.vjp(lambda keys: windows.reduce(keys, -np.inf, lax.max), keys)[1](gradient)[0]

    # XLA's comparisons pass over a NaN, where PyTorch gives a window's gradient to its last one.
    numbers = iota([math.prod(x.shape[-rank:])], 0).reshape(x.shape[-rank:]).astype(working(x.dtype))
    nans = jnp.where(jnp.isnan(x), numbers, -1)
    has_nan = windows.reduce(nans, -np.inf, lax.max) >= 0
    to_nans = to_greatest(nans, jnp.where(has_nan, widened(gradient), 0))
    return to_greatest(x, jnp.where(has_nan, 0, gradient)) + to_nans


def _add_at(rank: int, gradient: Array, x: Array, places: Array) -> Any:
    """Adds each gradient at its flat position in the last `rank` dimensions."""
    if not x.size:
        return 0
    rows, area = math.prod(x.shape[:-rank]), math.prod(x.shape[-rank:])
    add = jax.vmap(lambda at, row: jnp.zeros(area, row.dtype).at[at].add(row))
    return add(places.reshape(rows, -1).astype(np.int32), widened(gradient).reshape(rows, -1)).reshape(x.shape)


def _average_pool(
    rank: int,
    pooled: Sizes,
    x: Array,
    size: Any,
    stride: Any = (),
    padding: Any = 0,
    ceil_mode: bool = False,
    count_include_pad: bool = True,
    divisor_override: int | None = None,
) -> Array:
    unsupported_if(not is_inexact(x.dtype), "it averages integers")
    windows = _Windows.of(rank, x.shape, pooled, size, stride, padding, 1)
    counts = []
    for dim in range(-rank, 0):
        low = windows.margins[dim][0]
        starts, pad = np.arange(pooled[dim]) * windows.strides[dim] - low, low * count_include_pad
        counts.append(np.minimum(starts + windows.sizes[dim], x.shape[dim] + pad) - np.maximum(starts, -pad))
    divisor = np.asarray(divisor_override or reduce(np.multiply.outer, counts))
    sums = windows.reduce(widened(x), 0, lax.add)
    return sums / (divisor if len(np.unique(divisor)) > 1 else divisor.flat[0]).astype(sums.dtype)


def _average_pool_backward(rank: int, gradient: Array, x: Array, *how: Any) -> Array:
    return transposed(lambda x: _average_pool(rank, gradient.shape, x, *how), x.shape, widened(gradient))


def _cells(size: int, count: int) -> list[range]:
    """Returns the positions that each result of adaptive pooling covers. They overlap unless `count` divides `size`."""
    return [range(at * size // count, -(-(at + 1) * size // count)) for at in range(count)]


def _adaptive_average(rank: int, x: Array, shape: Sizes) -> Array:
    x = widened(x)
    for dim, count in zip(range(x.ndim - rank, x.ndim), per_dimension(shape, rank), strict=True):
        size = x.shape[dim]
        if count and size % count == 0:
            x = x.reshape(*x.shape[:dim], count, size // count, *x.shape[dim + 1 :]).mean(dim + 1)
        else:
            rows = [[(at in cell) / len(cell) for at in range(size)] for cell in _cells(size, count)]
            x = resampled(x, dim, np.reshape(rows, (count, size)))
    return x


def _adaptive_average_backward(rank: int, gradient: Array, x: Array) -> Array:
    return transposed(lambda x: _adaptive_average(rank, x, gradient.shape[-rank:]), x.shape, widened(gradient))


def _adaptive_max(rank: int, x: Array, shape: Sizes) -> tuple[Any, Any]:
    """Pools one dimension at a time from the last, so that the first maximum in row-major order wins."""
    if not x.size or not math.prod(expected().shape):
        return 0, 0
    numbers = jnp.broadcast_to(iota([math.prod(x.shape[-rank:])], 0).reshape(x.shape[-rank:]), x.shape)
    for dim in reversed(range(x.ndim - rank, x.ndim)):
        cells = _cells(x.shape[dim], expected().shape[dim])
        taken = np.array([[min(cell.start + at, cell[-1]) for at in range(max(map(len, cells)))] for cell in cells])
        x, numbers = (jnp.take(each, taken.astype(np.int32), dim) for each in (x, numbers))
        chosen = jnp.expand_dims(lax.argmax(x, dim + 1, jnp.int32), dim + 1)
        x, numbers = x.max(dim + 1), jnp.take_along_axis(numbers, chosen, dim + 1).squeeze(dim + 1)
    return x, numbers


for _rank in (2, 3):
    translation(f"max_pool{_rank}d_with_indices")(partial(_max_pool, _rank))
    translation(f"max_pool{_rank}d_with_indices_backward")(partial(_max_pool_backward, _rank))
    translation(f"avg_pool{_rank}d")(lambda *args, rank=_rank: _average_pool(rank, expected().shape, *args))
    translation(f"avg_pool{_rank}d_backward")(partial(_average_pool_backward, _rank))
    translation(f"_adaptive_avg_pool{_rank}d")(partial(_adaptive_average, _rank))
    translation(f"_adaptive_avg_pool{_rank}d_backward")(partial(_adaptive_average_backward, _rank))
    translation(f"adaptive_max_pool{_rank}d")(partial(_adaptive_max, _rank))
    translation(f"adaptive_max_pool{_rank}d_backward")(partial(_add_at, _rank))
