"""Implements the halo exchange, on which every operation that shifts data along a dimension is built.

Such an operation works out which range of input positions each block of its result needs (a `Window`), reads that
range, and then runs as it would on one device. `Sweep` finds the ranges for slices, pads, convolutions and pools.

Take a convolution of width 3, with one position of padding at each end, over 10 positions on 3 devices:

    device    holds    computes    reads       receives
    0         0..3     0..3        -1..4       4
    1         4..7     4..7        3..8        3, 8
    2         8..9     8..11       7..12       7

That is `Window(starts=(-1, 3, 7), size=6)`. Positions outside 0..9 are filled with zeros and never sent. Each device
then convolves its 6 positions without padding to get 4 results. Results 10 and 11 are the padding of the last block.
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

from meshcut.ir.settings import position_type
from meshcut.rules.context import ShardContext, ShardInfo
from meshcut.rules.factors import Dim, Factor
from meshcut.sharding import Window, ceil_div


def evenly_spaced(first: int, step: int, size: int, num_shards: int) -> Window:
    """Returns a window in which block i reads `size` positions, starting at `first + i * step`."""
    return Window(tuple(first + index * step for index in range(num_shards)), size)


def positions_moved(window: Window, size: int) -> int:
    """Returns the most positions that any device sends or receives to fetch `window` from a dimension of this size."""
    num_shards = len(window.starts)
    edges = np.minimum(np.arange(num_shards + 1) * ceil_div(size, num_shards), size)
    starts = np.asarray(window.starts)
    lows, highs = np.clip(starts, 0, size), np.clip(starts + window.size, 0, size)
    kept = np.clip(highs, edges[:-1], edges[1:]) - np.clip(lows, edges[:-1], edges[1:])

    def total_below_edges(bounds: np.ndarray) -> np.ndarray:
        """Returns `sum(min(bound, edge) for bound in bounds)` for each edge, without forming every pair."""
        bounds = np.sort(bounds)
        below = np.searchsorted(bounds, edges)
        return np.append(0, np.cumsum(bounds))[below] + (num_shards - below) * edges

    supplied = np.diff(total_below_edges(highs) - total_below_edges(lows))
    return int(np.max(np.maximum(supplied, highs - lows) - kept))


def read_windows(
    context: ShardContext, shard: ShardInfo, block: jax.Array, windows: Mapping[int, Window], fill: Any = None
) -> jax.Array:
    """Returns this device's windows of an array, given its block. It communicates only along dimensions that need it.

    Positions outside the array hold `fill`, or anything if that is None.
    """
    if block.size == 0:
        shape = [windows[dim].size if dim in windows else size for dim, size in enumerate(block.shape)]
        return filled(shape, 0 if fill is None else fill, block.dtype)
    if remote := {dim: window for dim, window in windows.items() if positions_moved(window, shard.shape[dim])}:
        block = context.fetch(shard, block, remote)
    for dim, window in windows.items():
        if dim not in remote:
            block = _read_own_block(shard, block, dim, window)
        if fill is not None:
            block = _fill_outside(shard, block, dim, window, fill)
    return block


def _read_own_block(shard: ShardInfo, block: jax.Array, dim: int, window: Window) -> jax.Array:
    """Slices a window out of this device's own block, for a window that needs nothing from other devices.

    A device whose window misses the array altogether may read anywhere, since all of what it reads is padding.
    """
    offsets = [start - index * block.shape[dim] for index, start in enumerate(window.starts)]
    hits = [at for at, start in zip(offsets, window.starts, strict=True) if -window.size < start < shard.shape[dim]]
    first, spread = min(hits, default=0), max(hits, default=0) - min(hits, default=0)
    mine = own_entry([min(max(offset - first, 0), spread) for offset in offsets], shard, dim)
    return slice_dim(slice_dim(block, dim, first, spread + window.size), dim, mine, window.size)


def _fill_outside(shard: ShardInfo, block: jax.Array, dim: int, window: Window, fill: Any) -> jax.Array:
    """Overwrites the positions of a window that lie outside the array."""
    lows = [min(max(-start, 0), window.size) for start in window.starts]
    highs = [min(max(shard.shape[dim] - start, 0), window.size) for start in window.starts]
    if max(lows) == 0 and min(highs) == window.size:
        return block
    inside = range_mask(block.shape, dim, own_entry(lows, shard, dim), own_entry(highs, shard, dim))
    return lax.select(inside, block, filled(block.shape, fill, block.dtype))


def own_entry(values: Sequence[int], shard: ShardInfo, dim: int) -> Any:
    """Returns `values[i]`, where i is the index of this device's block along `dim`.

    It is a Python integer if all the values are equal, so that even splits get static slices. Otherwise it is traced.
    """
    if len(set(values)) == 1:
        return values[0]
    table = jnp.asarray(values, position_type(max(map(abs, values))))
    return lax.dynamic_index_in_dim(table, shard.index(dim), keepdims=False, allow_negative_indices=False)


def range_mask(shape: Sequence[int], dim: int, low: Any, high: Any) -> jax.Array:
    """Returns a mask of this shape that is true where `low <= position < high` along `dim`."""
    positions = lax.broadcasted_iota(position_type(shape[dim]), shape, dim)
    return (positions >= low) & (positions < high)


def filled(shape: Sequence[int], value: Any, dtype: Any) -> jax.Array:
    """Returns an array filled with one value, which may be traced or a typed PRNG key."""
    return lax.broadcast(value, shape) if isinstance(value, jax.Array) else lax.full(shape, value, dtype)


def slice_dim(block: jax.Array, dim: int, start: Any, size: int) -> jax.Array:
    """Returns `size` positions of a block along `dim`, from `start`.

    A static range may overhang the block, and is then padded with zeros. A traced range must lie inside it.
    """
    if isinstance(start, jax.Array):
        return lax.dynamic_slice_in_dim(block, start, size, dim, allow_negative_indices=False)
    after = start + size - block.shape[dim]
    if start == after == 0:
        return block
    if start >= 0 and after <= 0:
        return lax.slice_in_dim(block, start, start + size, axis=dim)
    if jax.dtypes.issubdtype(block.dtype, jax.dtypes.prng_key):  # JAX cannot pad typed keys.
        words = slice_dim(jax.random.key_data(block), dim, start, size)
        return jax.random.wrap_key_data(words, impl=jax.random.key_impl(block))
    edges = [(-start, after, 0) if other == dim else (0, 0, 0) for other in range(block.ndim)]
    return lax.pad(block, filled((), 0, block.dtype), edges)


class Halo(NamedTuple):
    """Says what each device reads and computes when a `Sweep` is split over the devices along one dimension.

    One program serves all devices, so with a dilated input each must find the holes in the same places. A device whose
    first step is out of phase therefore starts early, and drops the extra results. For 5 elements dilated by 2, read
    one position at a time on 3 devices:

        dilated input    a . b . c . d . e
        device 0         a . b .              keeps steps 0..2
        device 1             b . c .          keeps steps 3..5, so it skips one
        device 2                     d . e .  keeps steps 6..8

    Here `window` is `Window((0, 1, 3), 2)`, `padding` is (0, 1), `steps` is 4 and `skips` is (0, 1, 0).
    """

    window: Window
    """The positions of the undilated input that each device reads."""
    padding: tuple[int, int]
    """The padding that the local operation adds before and after its window, once that is dilated."""
    steps: int
    """The number of steps that every device computes, including those that it drops."""
    skips: tuple[int, ...]
    """For each device, the number of steps that it computes before the first that it keeps."""


@dataclass(frozen=True)
class Sweep:
    """A window that slides along one dimension of an input, making one output position with each step.

    The input is first dilated, by putting `dilation - 1` holes between its elements. Step j then reads `extent`
    positions, starting at `j * stride - low`. So `x[3:9:2]` has `steps=3, low=-3, stride=2`, and padding by 2 at the
    front has `low=2`.
    """

    size: int
    """The length of the input, before dilation."""
    steps: int
    """The length of the output."""
    low: int = 0
    """The padding before the input. A negative number crops it."""
    stride: int = 1
    extent: int = 1
    dilation: int = 1

    @property
    def is_trivial(self) -> bool:
        """Whether output position j reads just input position j, so that no device needs another's data."""
        return self == Sweep(self.size, self.size)

    def halo(self, num_shards: int) -> Halo:
        """Returns what each device reads and computes, when the input and the output both have this many shards."""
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
        return Halo(Window(starts, count), (before, after), steps, skips)

    def comm_fraction(self, num_shards: int) -> float:
        """Returns the busiest device's traffic, as a fraction of its block (see `Factor.comm_fraction`)."""
        return _sweep_traffic(self, num_shards) / max(ceil_div(self.size, num_shards), 1)


@lru_cache(maxsize=1 << 14)
def _sweep_traffic(sweep: Sweep, num_shards: int) -> int:
    return positions_moved(sweep.halo(num_shards).window, sweep.size)


def swept_dims(sweeps: Sequence[Sweep]) -> list[Dim]:
    """Returns a factor for each dimension, which the input and output share and which prices its halo exchange."""
    return [Factor(max(sweep.size, sweep.steps), None if sweep.is_trivial else sweep.comm_fraction) for sweep in sweeps]


def halos_of(shard: ShardInfo, sweeps: Mapping[int, Sweep]) -> dict[int, Halo]:
    """Returns the halo of each dimension that needs an exchange. On the others, the operation keeps its parameters."""
    split = {dim: sweep for dim, sweep in sweeps.items() if shard.num_shards(dim) > 1 and not sweep.is_trivial}
    return {dim: sweep.halo(shard.num_shards(dim)) for dim, sweep in split.items()}


def windows_of(halos: Mapping[int, Halo]) -> dict[int, Window]:
    """Returns the windows of these halos, in the form that `read_windows` takes."""
    return {dim: halo.window for dim, halo in halos.items()}


def drop_extra_steps(result: ShardInfo, block: jax.Array, halos: Mapping[int, Halo]) -> jax.Array:
    """Cuts a local result down to the device's block, dropping the steps that it took only to stay in phase."""
    for dim, halo in halos.items():
        block = slice_dim(block, dim, own_entry(halo.skips, result, dim), result.block_shape[dim])
    return block
