"""Generates the operations that exchange halos: reshapes, slices, convolutions, pools and cumulative sums."""

import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax
from jax._src.lax.windowed_reductions import _select_and_scatter

from meshcut.sharding.mesh import prime_factors
from tests.fuzz.draws import ANY, COMPLEX, FLOATS, INTEGERS, KEY, NUMBERS, REALS, WIDE_FLOATS, Draws, Var, generator


def _moved(d: Draws, dtypes: Any = ANY + KEY, rank: tuple[int, int] = (1, 3)) -> Var:
    return d.array(dtypes, rank=rank, rounded_ok=True)


def _resized(shape: Sequence[int], dim: int, size: int) -> tuple[int, ...]:
    return (*shape[:dim], size, *shape[dim + 1 :])


def _mostly_one(d: Draws, most: int = 3) -> int:
    return d.integer(1, most) if d.flag() else 1


@generator("reshape", weight=3)
def reshape(d: Draws) -> None:
    x = _moved(d, rank=(0, 4))
    order = d.shuffled(range(x.rank)) if x.dtype not in KEY and d.integer(0, 5) == 5 else None
    primes = [prime for size in x.shape for prime in d.shuffled(prime_factors(size))]
    primes = list(d.shuffled(primes)) if d.integer(0, 2) == 2 else primes
    cuts = sorted(d.integer(0, len(primes)) for _ in range(d.integer(0, 3)))
    shape = [math.prod(primes[start:stop]) for start, stop in zip([0, *cuts], [*cuts, len(primes)], strict=True)]
    d.apply(lambda x: lax.reshape(x, shape, order), x)


@generator("slice")
def static_slice(d: Draws) -> None:
    x = _moved(d)
    starts = [d.integer(0, size - 1) if d.flag() else 0 for size in x.shape]
    limits = [d.integer(start, size) if d.flag() else size for start, size in zip(starts, x.shape, strict=True)]
    strides = [_mostly_one(d, 4) for _ in x.shape]
    d.apply(lambda x: lax.slice(x, starts, limits, strides), x)


@generator("pad")
def pad(d: Draws) -> None:
    x, config = _moved(d, ANY), []
    for size in x.shape:
        interior = _mostly_one(d, 4) - 1
        dilated = size + (size - 1) * interior
        low = d.integer(-dilated, 7) if d.flag() else 0
        config.append((low, d.integer(-min(dilated, dilated + low), 7) if d.flag() else 0, interior))
    if d.flag():
        d.apply(lambda x, value: lax.pad(x, value, config), x, d.array(x.dtype, shape=(), rounded_ok=True))
    else:
        value = np.asarray(d.integer(0, 1)).astype(x.dtype)
        d.apply(lambda x: lax.pad(x, value.astype(x.dtype), config), x)


@generator("rev")
def reverse(d: Draws) -> None:
    x = _moved(d, ANY)
    d.apply(partial(lax.rev, dimensions=d.subset(range(x.rank)) or (0,)), x)


@generator("concatenate")
def concatenate(d: Draws) -> None:
    x = _moved(d)
    axis = d.integer(0, x.rank - 1)
    shapes = [_resized(x.shape, axis, d.integer(0, 9)) for _ in range(d.integer(1, 3))]
    others = [d.array(x.dtype, shape=shape, rounded_ok=True) for shape in shapes]
    d.apply(lambda *pieces: lax.concatenate(pieces, axis), *d.shuffled([x, *others]))


@generator("split")
def split(d: Draws) -> None:
    x = _moved(d)
    axis = d.integer(0, x.rank - 1)
    cuts = sorted(d.integer(0, x.shape[axis]) for _ in range(d.integer(1, 3)))
    d.apply(partial(lax.split, sizes=np.diff([0, *cuts, x.shape[axis]]).tolist(), axis=axis), x)


@generator("stack", "unstack", "tile")
def repeat(d: Draws) -> None:
    x = _moved(d, ANY)
    axis, reps = d.integer(0, x.rank - 1), [_mostly_one(d) for _ in x.shape]
    if d.flag():
        d.apply(partial(lax.tile, reps=reps), x)
    elif d.flag():
        d.apply(partial(lax.unstack, axis=axis), x)
    else:
        d.apply(lambda *arrays: lax.stack(arrays, axis), x, d.array(x.dtype, shape=x.shape, rounded_ok=True))


def _run_time_slice(d: Draws, x: Var) -> tuple[list[int], list[Var]]:
    """The lengths, and starts that may lie outside the array."""
    lengths = [d.choice([size, 1, d.integer(0, size), d.integer(1, size)]) for size in x.shape]
    dtype = d.choice(INTEGERS)
    return lengths, [d.new((), dtype, -3, min(size + 2, 127)) for size in x.shape]


def _some_constant(d: Draws, starts: list[Var]) -> Callable[..., list[jax.Array]]:
    """Puts constants in the place of some starts, as `x.at[1:-1]` does."""
    constants = {dim: d.inputs[start] for dim, start in enumerate(starts) if d.flag()}
    return lambda *traced: [constants.get(dim, start) for dim, start in enumerate(traced)]


@generator("dynamic_slice")
def dynamic_slice(d: Draws) -> None:
    x = _moved(d)
    lengths, starts = _run_time_slice(d, x)
    position = _some_constant(d, starts)
    d.apply(lambda x, *at: lax.dynamic_slice(x, position(*at), lengths, allow_negative_indices=False), x, *starts)


@generator("dynamic_update_slice")
def dynamic_update_slice(d: Draws) -> None:
    def update(x: jax.Array, piece: jax.Array, *starts: jax.Array) -> jax.Array:
        return lax.dynamic_update_slice(x, piece, position(*starts), allow_negative_indices=False)

    x = _moved(d)
    lengths, starts = _run_time_slice(d, x)
    position = _some_constant(d, starts)
    d.apply(update, x, d.array(x.dtype, shape=lengths, rounded_ok=True), *starts)


@generator("cumsum", "cumprod", "cummax", "cummin", "cumlogsumexp", weight=1.5)
def cumulative(d: Draws) -> None:
    function = d.choice([lax.cumsum, lax.cumsum, lax.cumprod, lax.cummax, lax.cummin, lax.cumlogsumexp])
    if function is lax.cumprod:
        x = d.given(d.numpy().choice([-1, 1], d.shape((1, 3))).astype(d.choice((*FLOATS, np.int32))))
    else:
        x = d.array({lax.cumsum: NUMBERS, lax.cumlogsumexp: WIDE_FLOATS}.get(function, REALS), rank=(1, 3))
    axis = d.integer(0, x.rank - 1)
    scan = partial(function, axis=axis, reverse=d.flag())
    d.apply(scan, x, terms=x.shape[axis], rounds=function is lax.cumlogsumexp)


def _padding(d: Draws, size: int, extent: int, least: int) -> tuple[int, int]:
    """Enough for one window, and no end below `least`. Padding of a whole extent makes the gradient crop."""
    low = d.integer(max(least, 1 - size), extent)
    return low, max(d.integer(max(least, 1 - size), extent), extent - size - low)


@generator("conv_general_dilated", weight=3, finite_only=True)
def convolution(d: Draws) -> None:
    spatial = d.choice([1, 1, 2, 2, 0])
    groups = d.choice([1, 1, 2, 3, 4, 5])
    feature_groups, batch_groups = (1, groups) if d.integer(0, 2) == 2 else (groups, 1)
    batch, inputs, outputs = (d.integer(1, 4) for _ in range(3))
    sizes = [d.size(24 // spatial) for _ in range(spatial)]
    taps = [d.integer(1, size if d.flag() else 3) for size in sizes]
    strides, spreads, dilations = ([_mostly_one(d) for _ in sizes] for _ in range(3))
    padding = [
        _padding(d, (size - 1) * spread + 1, (count - 1) * dilation + 1, -2)
        for size, spread, count, dilation in zip(sizes, spreads, taps, dilations, strict=True)
    ]
    numbers = lax.ConvDimensionNumbers(*(d.shuffled(range(spatial + 2)) for _ in range(3)))
    shapes = [(batch * batch_groups, inputs * feature_groups, *sizes), (outputs * groups, inputs, *taps)]
    x_shape, w_shape = ([shape[dim] for dim in np.argsort(spec)] for shape, spec in zip(shapes, numbers, strict=False))
    x = d.array(FLOATS + COMPLEX[:1] + INTEGERS[:1], shape=x_shape, rounded_ok=True)
    settings = (strides, padding, spreads, dilations, numbers, feature_groups, batch_groups)
    w = d.array(x.dtype, shape=w_shape, rounded_ok=True)
    d.apply(
        lambda x, w: lax.conv_general_dilated(x, w, *settings), x, w, terms=inputs * math.prod(taps), multiplies=True
    )


def _windows(d: Draws, x: Var, dilated: bool) -> dict[str, Any]:
    lengths, strides = ([_mostly_one(d, most) for _ in x.shape] for most in (5, 3))
    spreads, dilations = ([_mostly_one(d) if dilated and d.flag() else 1 for _ in x.shape] for _ in range(2))
    padding = [
        _padding(d, (size - 1) * spread + 1, (length - 1) * dilation + 1, 0) if length * spread > 1 else (0, 0)
        for size, spread, length, dilation in zip(x.shape, spreads, lengths, dilations, strict=True)
    ]
    settings = {"window_dimensions": lengths, "window_strides": strides, "padding": padding}
    return settings | ({"base_dilation": spreads, "window_dilation": dilations} if dilated else {})


def _extreme(x: jax.Array, largest: bool, windows: dict[str, Any]) -> jax.Array:
    """Windows that hold only padding give zero, so that results are finite."""
    worst = -np.inf if largest else np.inf
    pooled = lax.reduce_window(x, np.asarray(worst, x.dtype), lax.max if largest else lax.min, **windows)
    return jnp.where(pooled == worst, 0, pooled)


@generator("reduce_window_sum", "reduce_window_max", "reduce_window_min", weight=1.5)
def pool(d: Draws) -> None:
    if d.flag():
        x = _moved(d, NUMBERS)
        windows = _windows(d, x, dilated=True)
        terms = math.prod(windows["window_dimensions"])
        d.apply(lambda x: lax.reduce_window(x, np.zeros((), x.dtype), lax.add, **windows), x, terms=terms)
    else:
        x = d.array(FLOATS, rank=(1, 3))
        d.apply(partial(_extreme, largest=d.flag(), windows=_windows(d, x, not d.differentiated)), x)


@generator("select_and_scatter_add", "select_and_gather_add", differentiable=False)
def pool_derivative(d: Draws) -> None:
    forwards, shape = d.flag(), d.shape((1, 3))
    # XLA leaves it open which of several equal elements passes its tangent on, so that direction gets no ties.
    values = d.numpy().permutation(math.prod(shape)) % (math.prod(shape) if forwards else 5)
    x = d.given(values.reshape(shape).astype(np.float32))
    windows = _windows(d, x, dilated=forwards)
    pooled = partial(_extreme, largest=d.flag(), windows=windows)
    if forwards:
        d.apply(lambda x, tangent: jax.jvp(pooled, [x], [tangent])[1], x, d.new(x.shape, x.dtype))
    else:
        cotangent = d.new(jax.eval_shape(pooled, jax.ShapeDtypeStruct(x.shape, x.dtype)).shape, x.dtype)
        terms = math.prod(windows["window_dimensions"])
        d.apply(lambda x, cotangent: jax.vjp(pooled, x)[1](cotangent), x, cotangent, terms=terms)


@generator("reduce_window", "select_and_scatter", differentiable=False)
def pool_with_functions(d: Draws) -> None:
    scatters, shape = d.flag(), d.shape((1, 3))
    # No ties: in a padded window, XLA's choice among equals changes with its optimisation level.
    x = d.given(d.numpy().permutation(math.prod(shape)).reshape(shape).astype(np.int32))
    windows = _windows(d, x, dilated=not scatters)
    starts = (np.int32(0), np.int32(-1))

    def both(x: jax.Array, y: jax.Array) -> tuple[jax.Array, jax.Array]:
        return lax.reduce_window((x, y), starts, lambda a, b: (a[0] ^ b[0], a[1] & b[1]), **windows)

    def route(x: jax.Array, y: jax.Array) -> jax.Array:
        return _select_and_scatter(x, lax.gt, *windows.values(), both(x, y)[0], starts[0], lax.bitwise_xor)

    d.apply(route if scatters else both, x, d.new(x.shape, x.dtype))
