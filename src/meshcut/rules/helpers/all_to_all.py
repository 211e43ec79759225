"""Brings each point of a gather or scatter to the device that owns its row of the table.

Splitting the table a ways and the indices b ways takes a * b devices. Routing lets the same devices split both.
Messages have a fixed size while destinations depend on the data, so a device's points go in three steps:

1. Points that name the same row are merged, so that a popular row does not swamp its owner.
2. They are dealt out like cards, so that every device holds an equal share of what each owner is to get.
3. They travel to their owners, in rounds until none is left. Any permutation takes one round. An owner with more than
   its share of the work needs more rounds, but no more memory.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.rules.context import ShardContext
from meshcut.rules.factors import AnyOf, Dim, Factor
from meshcut.rules.helpers.addressing import Addressing, Points, where_rows
from meshcut.rules.helpers.groups import Group, everyone
from meshcut.sharding import ReduceOp, ceil_div

_HEADROOM = 1.25
"""A message's capacity, as a multiple of an even share."""
_SPARE_POINTS = 4
_PRICED_ROUNDS = 3
"""An allowance for busy owners, since the indices are not known when we plan."""
_SETUP_BYTES = 1 << 18
"""What sorting the points and agreeing on the rounds cost, in bytes that could have been sent instead."""


class Routing:
    """The factors that split the table's longest searched dimension together with a dimension of the indices."""

    def __init__(self, addressing: Addressing, operand_bytes: int):
        self.addressing = addressing
        self.dim = max(addressing.searched, key=lambda dim: addressing.table.shape[dim], default=0)

        def moved(num_shards: int) -> float:
            points = math.prod(addressing.slices.shape[dim] for dim in (*addressing.free, *addressing.paired.values()))
            hop_bytes = addressing.slices.type.bytes + 4 * points * (1 + len(addressing.searched))
            # Every pair of devices has a message with some spare places, however few the points are.
            spare_bytes = _SPARE_POINTS * num_shards**2 * hop_bytes / max(points, 1)
            return (
                (1 + _HEADROOM * _PRICED_ROUNDS) * hop_bytes + spare_bytes + _SETUP_BYTES * num_shards
            ) / operand_bytes

        rows = addressing.table.shape[self.dim] if addressing.searched else 1
        sizes = {dim: min(rows, addressing.slices.shape[dim]) for dim in addressing.free}
        self.factors = {dim: Factor(size, moved) for dim, size in sizes.items() if size > 1}

    def dims(self, free: dict[int, Factor | None]) -> tuple[list[Dim], list[Dim], list[Dim]]:
        """The factors of the table, the indices and the slices."""
        searched: dict[int, Any] = {dim: Factor(self.addressing.table.shape[dim]) for dim in self.addressing.searched}
        if self.factors:
            searched[self.dim] = AnyOf((searched[self.dim], *self.factors.values()))
        routed = {dim: AnyOf((free[dim], factor)) for dim, factor in self.factors.items()}  # type: ignore[arg-type]
        return self.addressing.dims({**free, **routed}, searched)

    def route(self, local: ShardContext, points: Points, wanted: Any = True) -> "Route | Stay":
        """Leaves out padding, and points whose owner is neither this device nor one that it routes to."""
        group = Group(local, tuple(sub_axis for factor in self.factors.values() for sub_axis in local.sub_axes(factor)))
        wanted &= points.real
        for dim in self.addressing.searched:
            span = group.size if dim == self.dim else 1
            wanted &= points.owner(dim) // span == points.table.index(dim) // span
        return Route(group, self.dim, points, wanted) if group.size > 1 else Stay(points, wanted)


@dataclass(frozen=True)
class Stay:
    """A `Route` for points that are at their owner already."""

    points: Points
    wanted: jax.Array

    def read(self, table: jax.Array) -> jax.Array:
        return where_rows(self.wanted, self.points.read(table, self.points.addresses(self.wanted)), 0)

    def merge(self, rows: jax.Array, method: str) -> jax.Array:
        return rows

    def write(self, write: Callable[..., Any], state: Any, *per_point: jax.Array) -> Any:
        return write(state, self.points.addresses(self.wanted), *per_point)


class Route:
    """One device's way to the owners of its `wanted` points, along `dim` of the table."""

    def __init__(self, group: Group, dim: int, points: Points, wanted: jax.Array):
        self.group, self.points = group, points
        nobody, addresses = self.group.size, points.addresses(wanted)
        owners = jnp.where(wanted, points.owner(dim) % self.group.size, nobody)
        self.delegates = _last_of_equals([jnp.where(wanted, along, -1) for along in points.coordinates.values()])
        """For each point, the one that travels on behalf of all that name its row."""
        owners = jnp.where(self.delegates == jnp.arange(owners.size), owners, nobody)
        deck = jnp.pad(_argsort(owners), (0, -owners.size % self.group.size), constant_values=owners.size)
        # Each device starts its deal with a different member, so that no member gets everyone's odd cards.
        self.hands = deck.reshape(-1, self.group.size).T[(np.arange(self.group.size) - self.group.member) % nobody]
        self.owners, self.addresses = self._send(self.hands, owners, nobody), self._send(self.hands, addresses, -1)

    def read(self, table: jax.Array) -> jax.Array:
        """Each point's row, or zeros if it is not wanted."""
        zeros = jnp.zeros(self.points.row_shape, table.dtype)

        def serve(chosen: jax.Array, rows: jax.Array) -> jax.Array:
            return self._reply(chosen, self.points.read(table, self._send(chosen, self.addresses, -1)), rows)

        dealt = self._in_rounds(serve, lax.broadcast(zeros, self.owners.shape))
        return self._reply(self.hands, dealt, lax.broadcast(zeros, self.delegates.shape))[self.delegates]

    def merge(self, rows: jax.Array, method: str) -> jax.Array:
        """Folds each row into its delegate's, with that method of `x.at[i]`."""
        others = jnp.where(self.delegates == jnp.arange(len(rows)), len(rows), self.delegates)
        return getattr(rows.at[others], method)(rows, mode="drop")

    def write(self, write: Callable[..., Any], state: Any, *per_point: jax.Array) -> Any:
        """Each owner calls `state = write(state, addresses, *per_point)`. Only the delegates' entries are sent."""
        dealt = [self._send(self.hands, entries, 0) for entries in per_point]

        def serve(chosen: jax.Array, state: Any) -> Any:
            return write(state, self._send(chosen, self.addresses, -1), *(self._send(chosen, x, 0) for x in dealt))

        return self._in_rounds(serve, state)

    def _in_rounds(self, serve: Callable[[jax.Array, Any], Any], state: Any) -> Any:
        """Calls `serve(chosen, state)` until every point that was dealt to this device has been chosen once."""
        local, count, queue = self.group.local, self.owners.size, _argsort(self.owners)
        capacity = min(count, math.ceil(_HEADROOM * count / self.group.size) + _SPARE_POINTS)
        lengths = jnp.zeros(self.group.size, np.int32).at[self.owners].add(1, mode="drop")
        heads = jnp.cumsum(lengths, dtype=np.int32) - lengths
        longest = everyone(local).all_reduce(lengths.max(), ReduceOp.MAX)

        def one_round(number: jax.Array, state: Any) -> Any:
            places = number * capacity + jnp.arange(capacity, dtype=np.int32)
            chosen = queue.at[heads[:, None] + places].get(mode="clip")
            return serve(jnp.where(places < lengths[:, None], chosen, count), state)

        return local.repeat(ceil_div(longest, capacity), one_round, state)

    def _send(self, chosen: jax.Array, entries: jax.Array, fill: int) -> jax.Array:
        """`chosen[member]` numbers the entries for that member, and is out of range in unused places."""
        arrived = self.group.all_to_all(entries.at[chosen].get(mode="fill", fill_value=fill))
        return lax.collapse(arrived, 0, 2)

    def _reply(self, chosen: jax.Array, answers: jax.Array, entries: jax.Array) -> jax.Array:
        """The reverse of `_send`."""
        arrived = self.group.all_to_all(answers.reshape(*chosen.shape, *answers.shape[1:]))
        return entries.at[chosen].set(arrived, mode="drop")


def _argsort(keys: jax.Array) -> jax.Array:
    return lax.sort([keys, lax.iota(np.int32, keys.size)], is_stable=False, num_keys=2)[1]


def _last_of_equals(keys: list[jax.Array]) -> jax.Array:
    """For each point, the number of the last one that has the same keys."""
    places = lax.iota(np.int32, keys[0].size)
    *keys, numbers = lax.sort([*keys, places], is_stable=False, num_keys=len(keys) + 1)
    is_last = jnp.append(jnp.stack([key[1:] != key[:-1] for key in keys]).any(0), True)
    ends = lax.cummin(jnp.where(is_last, places, places.size), reverse=True)
    return jnp.zeros_like(numbers).at[numbers].set(numbers[ends])
