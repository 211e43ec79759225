"""What gather and scatter share: indices that pair each element of the `slices` with one of the `table`.

The slices are a gather's result, or a scatter's updates. Each of their dimensions is either a dimension of the
indices, or a window onto a dimension of the table.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.ir import Op, Value
from meshcut.rules.context import ShardInfo
from meshcut.rules.factors import Dim, Factor


@dataclass(frozen=True)
class Addressing:
    table: Value
    indices: Value
    slices: Value
    windows: dict[int, int]
    """Table dimension -> the dimension of the slices that is a window onto it."""
    paired: dict[int, int]
    """Table dimension -> the dimension of the slices that runs in step with it, as `vmap` makes them."""
    indexed: tuple[int, ...]
    """The table dimension that each column of the indices is for."""

    @staticmethod
    def of(op: Op) -> "Addressing":
        table, indices, slices = (*op.operands, *op.results)[:3]
        window_dims, collapsed, indexed, table_batch, index_batch = op.params["dimension_numbers"]
        kept = [dim for dim in range(table.rank) if dim not in (*collapsed, *table_batch)]
        batch = [dim for dim in range(slices.rank) if dim not in window_dims]
        paired = {dim: batch[index_dim] for dim, index_dim in zip(table_batch, index_batch, strict=True)}
        return Addressing(table, indices, slices, dict(zip(kept, window_dims, strict=True)), paired, tuple(indexed))

    @cached_property
    def batch(self) -> list[int]:
        """The dimensions of the slices that come from the indices."""
        return [dim for dim in range(self.slices.rank) if dim not in self.windows.values()]

    @cached_property
    def whole(self) -> dict[int, int]:
        """The windows that span their dimension."""
        return {dim: window for dim, window in self.windows.items() if self.extent(dim) == self.table.shape[dim]}

    @cached_property
    def narrow(self) -> list[int]:
        """The dimensions of the slices that are the other windows."""
        return [window for dim, window in self.windows.items() if dim not in self.whole]

    @cached_property
    def searched(self) -> list[int]:
        """The table dimensions along which an element may be on any device."""
        return [dim for dim in range(self.table.rank) if dim not in self.whole and dim not in self.paired]

    @cached_property
    def free(self) -> list[int]:
        """The dimensions of the slices that follow no dimension of the table."""
        return [dim for dim in range(self.slices.rank) if dim not in (self.whole | self.paired).values()]

    def extent(self, dim: int) -> int:
        return self.slices.shape[self.windows[dim]] if dim in self.windows else 1

    def dims(self, free: dict[int, Dim], searched: dict[int, Dim]) -> tuple[list[Dim], list[Dim], list[Dim]]:
        """The factors of the table, the indices and the slices, given those that only one side has."""
        slices = [free.get(dim, Factor(size)) for dim, size in enumerate(self.slices.shape)]
        in_step = {dim: slices[other] for dim, other in (self.whole | self.paired).items()}
        table = [(searched | in_step)[dim] for dim in range(self.table.rank)]
        return table, [*(slices[dim] for dim in self.batch), None], slices

    def starts(self, indices: jax.Array) -> tuple[dict[int, jax.Array], jax.Array]:
        """Where each window starts once it is pushed inside the whole table, and whether it was inside already."""
        starts, inside = {}, jnp.ones(indices.shape[:-1], bool)
        for column, dim in enumerate(self.indexed):
            wanted = lax.index_in_dim(indices, column, axis=-1, keepdims=False)
            last = min(self.table.shape[dim] - self.extent(dim), jnp.iinfo(indices.dtype).max)
            allowed = jnp.clip(wanted, 0, np.asarray(last, indices.dtype))
            starts[dim], inside = allowed.astype(np.int32), inside & (allowed == wanted)
        return starts, inside

    def is_local(self, table: ShardInfo, slices: ShardInfo) -> bool:
        """Whether the indices mean the same in these blocks as in the whole arrays."""
        return all(table.num_shards(dim) == 1 for dim in self.searched) and all(
            slices.num_shards(dim) == 1 for dim in self.narrow
        )

    @property
    def is_one_window(self) -> bool:
        """As in `x.at[1:-1]`. That is better done as a slice than point by point."""
        return not self.batch and any(self.extent(dim) > 1 for dim in self.searched)

    def only_window(self, indices: jax.Array) -> tuple[tuple[list[Any], list[int]], jax.Array]:
        """Its starts and sizes, and whether it lay inside the table."""
        starts, inside = self.starts(indices)
        dims = range(self.table.rank)
        return ([starts.get(dim, np.int32(0)) for dim in dims], [self.extent(dim) for dim in dims]), inside


class Points:
    """A device's slices as single positions in the table, each with the windows that span their dimension.

    Narrower windows are spelled out position by position, because they may straddle devices.
    """

    def __init__(self, addressing: Addressing, table: ShardInfo, slices: ShardInfo, indices: jax.Array):
        self.addressing, self.table, self.slices = addressing, table, slices
        self.dims = [*addressing.batch, *addressing.narrow]
        """Of the slices. In this order, of two points that meet, the later one has the later turn."""
        self.shape = tuple(slices.block_shape[dim] for dim in self.dims)
        self.row_shape = tuple(table.block_shape[dim] for dim in addressing.whole)
        starts, inside = addressing.starts(indices)
        self.inside = self._spread(inside)
        """Whether each point's index was in range."""
        self.real = jnp.ones(self.inside.shape, bool)
        """False for padding."""
        for dim in self.dims:
            self.real &= self.position(dim) < slices.shape[dim]
        self.coordinates: dict[int, jax.Array] = {}
        """In the whole table."""
        for dim in addressing.searched:
            start = self._spread(starts[dim]) if dim in starts else jnp.zeros(self.inside.shape, np.int32)
            self.coordinates[dim] = start + (self.position(addressing.windows[dim]) if dim in addressing.windows else 0)
        self.coordinates.update({dim: self.position(other) for dim, other in addressing.paired.items()})

    def _spread(self, per_index: jax.Array) -> jax.Array:
        return lax.broadcast_in_dim(per_index, self.shape, [self.dims.index(d) for d in self.addressing.batch]).ravel()

    def position(self, dim: int) -> jax.Array:
        """Of each point, along a dimension of the whole slices."""
        return lax.broadcasted_iota(np.int32, self.shape, self.dims.index(dim)).ravel() + self.slices.start(dim)

    def order(self) -> jax.Array:
        """The turn that each point takes on one device, among those that it could meet."""
        order = jnp.zeros(self.inside.shape, np.int32)
        for dim in self.addressing.batch:
            if dim in self.addressing.free:
                order = order * self.slices.shape[dim] + self.position(dim)
        return order

    def addresses(self, wanted: jax.Array) -> jax.Array:
        """[points, columns]: the position in the owner's block, or -1 for a point that is not wanted."""
        columns = [coordinate % self.table.block_shape[dim] for dim, coordinate in self.coordinates.items()]
        return jnp.where(wanted[:, None], jnp.stack(columns, axis=-1), -1)

    def owner(self, dim: int) -> jax.Array:
        return self.coordinates[dim] // self.table.block_shape[dim]

    def to_rows(self, block: jax.Array) -> jax.Array:
        """A block of the slices as [points, *row_shape]."""
        return block.transpose(*self.dims, *self.addressing.whole.values()).reshape(
            math.prod(self.shape), *self.row_shape
        )

    def from_rows(self, rows: jax.Array) -> jax.Array:
        order = np.argsort([*self.dims, *self.addressing.whole.values()])
        return rows.reshape(*self.shape, *self.row_shape).transpose(order)

    def read(self, table: jax.Array, addresses: jax.Array) -> jax.Array:
        sizes = [1 if dim in self.coordinates else size for dim, size in enumerate(table.shape)]
        return lax.gather(table, addresses, lax.GatherDimensionNumbers(*self._numbers()), sizes, mode="clip")

    def write(self, scatter: Any, table: jax.Array, addresses: jax.Array, rows: jax.Array) -> jax.Array:
        return scatter(table, addresses, rows, lax.ScatterDimensionNumbers(*self._numbers()), mode="drop")

    def _numbers(self) -> tuple[tuple[int, ...], ...]:
        return tuple(range(1, 1 + len(self.row_shape))), tuple(sorted(self.coordinates)), tuple(self.coordinates)


def where_rows(mask: jax.Array, rows: jax.Array, fill: Any) -> jax.Array:
    """`mask` covers the leading dimensions."""
    return lax.select(lax.broadcast_in_dim(mask, rows.shape, range(mask.ndim)), rows, lax.full_like(rows, fill))


def on_key_data(op: Op) -> Callable[..., jax.Array]:
    """A gather or scatter of typed keys, as one of their words. Those make one more window."""

    def on_words(table: jax.Array, indices: jax.Array, *updates: jax.Array) -> jax.Array:
        words, params = jax.random.key_data(table), dict(op.params)
        window_dims, *rest = numbers = params["dimension_numbers"]
        params["dimension_numbers"] = type(numbers)((*window_dims, Addressing.of(op).slices.rank), *rest)
        if "slice_sizes" in params:
            params["slice_sizes"] += words.shape[-1:]
        result = op.primitive.bind(words, indices, *map(jax.random.key_data, updates), **params)
        return jax.random.wrap_key_data(result, impl=jax.random.key_impl(table))

    return on_words
