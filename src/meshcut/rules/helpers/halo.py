"""The range exchange that every operation which shifts data along a dimension is built on.

Such an operation says which positions each block of its result needs (a Window), reads them, and then runs as
it would on one device. `Sweep` works the windows out for slices, pads, convolutions and pools alike.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.rules.context import ShardContext, ShardInfo
from meshcut.sharding import Window, ceil_div


def spaced(first: int, step: int, size: int, num_shards: int) -> Window:
    return Window(tuple(first + index * step for index in range(num_shards)), size)


def positions_moved(window: Window, size: int) -> int:
    """The most positions that one device sends or receives to fetch `window` from a dimension of this size."""
    num_shards = len(window.starts)
    edges = np.minimum(np.arange(num_shards + 1) * ceil_div(size, num_shards), size)
    starts = np.asarray(window.starts)
    lows, highs = np.clip(starts, 0, size), np.clip(starts + window.size, 0, size)
    kept = np.clip(highs, edges[:-1], edges[1:]) - np.clip(lows, edges[:-1], edges[1:])

    def total_below_edges(bounds: np.ndarray) -> np.ndarray:
        bounds = np.sort(bounds)
        below = np.searchsorted(bounds, edges)
        return np.append(0, np.cumsum(bounds))[below] + (num_shards - below) * edges

    supplied = np.diff(total_below_edges(highs) - total_below_edges(lows))
    return int(np.max(np.maximum(supplied, highs - lows) - kept))


def read(
    local: ShardContext, placed: ShardInfo, block: jax.Array, windows: Mapping[int, Window], fill: Any = None
) -> jax.Array:
    """Trades a block for windows of its array. Outside the array they hold `fill`, or anything if that is None."""
    if block.size == 0:
        shape = [windows[dim].size if dim in windows else size for dim, size in enumerate(block.shape)]
        return filled(shape, 0 if fill is None else fill, block.dtype)
    if remote := {dim: window for dim, window in windows.items() if positions_moved(window, placed.shape[dim])}:
        block = local.fetch(placed, block, remote)
    for dim, window in windows.items():
        if dim not in remote:
            block = _read_at_home(placed, block, dim, window)
        if fill is not None:
            block = _fill_outside(placed, block, dim, window, fill)
    return block


def _read_at_home(placed: ShardInfo, block: jax.Array, dim: int, window: Window) -> jax.Array:
    """For a window that needs nothing from other devices. Those that miss the array altogether may read anywhere."""
    offsets = [start - index * block.shape[dim] for index, start in enumerate(window.starts)]
    hits = [at for at, start in zip(offsets, window.starts, strict=True) if -window.size < start < placed.shape[dim]]
    first, spread = min(hits, default=0), max(hits, default=0) - min(hits, default=0)
    mine = pick([min(max(offset - first, 0), spread) for offset in offsets], placed, dim)
    return cut(cut(block, dim, first, spread + window.size), dim, mine, window.size)


def _fill_outside(placed: ShardInfo, block: jax.Array, dim: int, window: Window, fill: Any) -> jax.Array:
    lows = [min(max(-start, 0), window.size) for start in window.starts]
    highs = [min(max(placed.shape[dim] - start, 0), window.size) for start in window.starts]
    if max(lows) == 0 and min(highs) == window.size:
        return block
    inside = between(block.shape, dim, pick(lows, placed, dim), pick(highs, placed, dim))
    return lax.select(inside, block, filled(block.shape, fill, block.dtype))


def pick(values: Sequence[int], placed: ShardInfo, dim: int) -> Any:
    """The entry for this device's block. It is a Python integer if all agree, so that even splits get static code."""
    if len(set(values)) == 1:
        return values[0]
    table = jnp.asarray(values, np.int32)
    return lax.dynamic_index_in_dim(table, placed.index(dim), keepdims=False, allow_negative_indices=False)


def between(shape: Sequence[int], dim: int, low: Any, high: Any) -> jax.Array:
    positions = lax.broadcasted_iota(np.int32, shape, dim)
    return (positions >= low) & (positions < high)


def filled(shape: Sequence[int], value: Any, dtype: Any) -> jax.Array:
    return lax.broadcast(value, shape) if isinstance(value, jax.Array) else lax.full(shape, value, dtype)


def cut(block: jax.Array, dim: int, start: Any, size: int) -> jax.Array:
    """A run of positions from a block. A static run may overhang the block; a traced one must lie inside it."""
    if isinstance(start, jax.Array):
        return lax.dynamic_slice_in_dim(block, start, size, dim, allow_negative_indices=False)
    after = start + size - block.shape[dim]
    if start == after == 0:
        return block
    if start >= 0 and after <= 0:
        return lax.slice_in_dim(block, start, start + size, axis=dim)
    if jax.dtypes.issubdtype(block.dtype, jax.dtypes.prng_key):  # JAX cannot pad typed keys.
        words = cut(jax.random.key_data(block), dim, start, size)
        return jax.random.wrap_key_data(words, impl=jax.random.key_impl(block))
    edges = [(-start, after, 0) if other == dim else (0, 0, 0) for other in range(block.ndim)]
    return lax.pad(block, filled((), 0, block.dtype), edges)


class Reach(NamedTuple):
    """How the devices along one dimension share a sweep."""

    window: Window
    padding: tuple[int, int]
    """What the local operation adds at each end of its dilated window."""
    steps: int
    """How many steps each device takes."""
    skips: tuple[int, ...]
    """For each device, how many steps come before those that are its own."""


@dataclass(frozen=True)
class Sweep:
    """Step j reads `extent` positions, starting at j * stride - low, from a dimension that is first dilated."""

    size: int
    steps: int
    low: int = 0
    stride: int = 1
    extent: int = 1
    dilation: int = 1

    @property
    def is_trivial(self) -> bool:
        return self == Sweep(self.size, self.size)

    def reach(self, num_shards: int) -> Reach:
        # One program serves all devices, so each must find the holes of the dilation in the same places.
        # Those whose own steps start out of phase begin a little early.
        period = self.dilation // math.gcd(self.stride, self.dilation)
        own = max(ceil_div(self.steps, num_shards), 1)
        skips = tuple(index * own % period for index in range(num_shards))
        steps = own + max(skips)
        origins = [(index * own - skip) * self.stride - self.low for index, skip in enumerate(skips)]
        before = self.low % self.dilation
        span = (steps - 1) * self.stride + self.extent - before
        count = max(ceil_div(span, self.dilation), 1)
        after = max(span - (count - 1) * self.dilation - 1, 0)
        # A device with no steps of its own reads beyond the end, which costs nothing.
        busy = origins[: ceil_div(self.steps, own)]
        starts = tuple(ceil_div(origin, self.dilation) for origin in busy) + (self.size,) * (num_shards - len(busy))
        return Reach(Window(starts, count), (before, after), steps, skips)

    def moved(self, num_shards: int) -> float:
        return _sweep_traffic(self, num_shards) / max(ceil_div(self.size, num_shards), 1)


@lru_cache(maxsize=1 << 14)
def _sweep_traffic(sweep: Sweep, num_shards: int) -> int:
    return positions_moved(sweep.reach(num_shards).window, sweep.size)


def split_reaches(placed: ShardInfo, sweeps: Mapping[int, Sweep]) -> dict[int, Reach]:
    """The dimensions that need an exchange. On the others, the operation keeps its own parameters."""
    split = {dim: sweep for dim, sweep in sweeps.items() if placed.num_shards(dim) > 1 and not sweep.is_trivial}
    return {dim: sweep.reach(placed.num_shards(dim)) for dim, sweep in split.items()}


def windows_of(reaches: Mapping[int, Reach]) -> dict[int, Window]:
    return {dim: reach.window for dim, reach in reaches.items()}


def own_steps(result: ShardInfo, block: jax.Array, reaches: Mapping[int, Reach]) -> jax.Array:
    """Drops the steps that a device took only to stay in phase."""
    for dim, reach in reaches.items():
        block = cut(block, dim, pick(reach.skips, result, dim), result.block_shape[dim])
    return block
