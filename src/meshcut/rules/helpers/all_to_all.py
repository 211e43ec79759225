"""Sends each lookup of a gather or scatter to the device that owns its row of the table, by all-to-alls.

Without communication, splitting the table into a shards and the indices into b takes a * b devices. This module lets
the same devices split both. The difficulty is that messages have a fixed size, while their destinations depend on the
data. So lookups travel in three steps:

1. Deduplicate. Of a device's lookups that name the same row, only one representative travels, so that a popular row
   does not swamp its owner.
2. Balance. Each device sorts its lookups by owner and distributes them round-robin over the group. Every device then
   holds about an equal share of each owner's lookups, even if the indices were sorted.
3. Deliver. Lookups go to their owners in rounds of fixed size, until none is left. A permutation takes one round. An
   owner with more than its share needs more rounds, but no more memory.

For a table of 8 rows, of which device 0 owns 0..3 and device 1 owns 4..7:

                         device 0        device 1
    rows wanted          5 1 5 6         7 4 2 0
    deduplicated         - 1 5 6         7 4 2 0
    sorted by owner      1 5 6 -         2 0 7 4
    after balancing      1 6 0 4         5 - 2 7
    after delivery       1 0 2           6 4 5 7

A gather's rows then retrace these steps. A scatter's updates travel with the lookups.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.ir.settings import LONG_DIMENSION
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import AnyOf, Dim, Factor
from meshcut.rules.helpers.addressing import Addressing, Lookups, where_rows
from meshcut.rules.helpers.groups import DeviceGroup, all_devices
from meshcut.sharding import ReduceOp, ceil_div

_HEADROOM = 1.25
"""The capacity of a message, as a multiple of an even share of the lookups."""
_SPARE_SLOTS = 4
"""Further capacity in each message, which absorbs the rounding when there are few lookups."""
_PRICED_ROUNDS = 3
"""The rounds that the planner assumes. It allows for busy owners, since the indices are not known at compile time."""
_SETUP_BYTES = 1 << 18
"""The cost of sorting the lookups and agreeing on the rounds, as the bytes that could have been sent in that time."""


class LookupFactors:
    """The factors through which the planner can choose all-to-all lookups for a gather or scatter.

    There is one for each free dimension of the slices. Its sub-axes split both that dimension and the table's longest
    looked-up dimension, `dim`.
    """

    def __init__(self, addressing: Addressing, operand_bytes: int):
        self.addressing = addressing
        self.dim = max(addressing.looked_up, key=lambda dim: addressing.table.shape[dim], default=0)

        def comm_fraction(num_shards: int) -> float:
            lookup_dims = (*addressing.free, *addressing.batching.values())
            lookups = math.prod(addressing.slices.shape[dim] for dim in lookup_dims)
            hop_bytes = addressing.slices.type.bytes + 4 * lookups * (1 + len(addressing.looked_up))
            # Every pair of devices has a message with some spare slots, however few the lookups are.
            spare_bytes = _SPARE_SLOTS * num_shards**2 * hop_bytes / max(lookups, 1)
            hops = 1 + _HEADROOM * _PRICED_ROUNDS  # One to balance, and then the rounds of delivery.
            return (hops * hop_bytes + spare_bytes + _SETUP_BYTES * num_shards) / operand_bytes

        rows = addressing.table.shape[self.dim] if addressing.looked_up else 1
        sizes = {dim: min(rows, addressing.slices.shape[dim]) for dim in addressing.free}
        self.factors = {dim: Factor(size, comm_fraction) for dim, size in sizes.items() if size > 1}

    def dims(self, free: dict[int, Factor | None]) -> tuple[list[Dim], list[Dim], list[Dim]]:
        """Returns the rule's dimensions for the table, the indices and the slices, given the other free factors."""
        looked_up: dict[int, Any] = {dim: Factor(self.addressing.table.shape[dim]) for dim in self.addressing.looked_up}
        if self.factors:
            looked_up[self.dim] = AnyOf((looked_up[self.dim], *self.factors.values()))
        shared = {dim: AnyOf((free[dim], factor)) for dim, factor in self.factors.items()}  # type: ignore[arg-type]
        return self.addressing.dims({**free, **shared}, looked_up)

    def access(self, context: ShardContext, lookups: Lookups, wanted: Any = True) -> "RemoteAccess | LocalAccess":
        """Returns the means by which this device reads or writes the rows of its lookups, under the chosen strategy.

        It leaves out padding, and lookups whose owner is outside this device's all-to-all group. Another group has a
        copy of those lookups and serves them.
        """
        group = DeviceGroup(context, context.sub_axes(*self.factors.values()))
        wanted &= lookups.real
        for dim in self.addressing.looked_up:
            span = group.size if dim == self.dim else 1
            wanted &= lookups.owner(dim) // span == lookups.table.index(dim) // span
        return RemoteAccess(group, self.dim, lookups, wanted) if group.size > 1 else LocalAccess(lookups, wanted)


@dataclass(frozen=True)
class LocalAccess:
    """Reads and writes the rows that this device owns, with the same interface as `RemoteAccess`."""

    lookups: Lookups
    wanted: jax.Array
    """For each lookup, whether this device serves it."""

    def read(self, table: jax.Array) -> jax.Array:
        """Returns each lookup's row, or zeros if this device does not serve it."""
        return where_rows(self.wanted, self.lookups.read(table, self.lookups.addresses(self.wanted)), 0)

    def merge(self, rows: jax.Array, scatter: Callable[..., jax.Array]) -> jax.Array:
        """Returns the updates unchanged, since duplicates cost nothing when they do not travel."""
        return rows

    def write(self, write: Callable[..., Any], state: Any, *per_lookup: jax.Array) -> Any:
        """Returns `write(state, addresses, *per_lookup)`, with address -1 for lookups that are not wanted."""
        return write(state, self.lookups.addresses(self.wanted), *per_lookup)


class RemoteAccess:
    """Reads and writes rows that any member of a group may own. The group splits dimension `dim` of the table.

    The constructor deduplicates and balances the wanted lookups, so it communicates. `read` and `write` deliver them.
    """

    def __init__(self, group: DeviceGroup, dim: int, lookups: Lookups, wanted: jax.Array):
        if wanted.size >= LONG_DIMENSION:
            raise OverflowError(f"one device would route {wanted.size:,} lookups, and needs more devices for that")
        self.group, self.lookups = group, lookups
        no_owner, addresses = self.group.size, lookups.addresses(wanted)
        owners = jnp.where(wanted, lookups.owner(dim) % self.group.size, no_owner).astype(np.int32)
        self.representatives = _last_of_equals([jnp.where(wanted, along, -1) for along in lookups.coordinates.values()])
        """For each lookup, the number of the one that travels on behalf of all that name its row."""
        owners = jnp.where(self.representatives == jnp.arange(owners.size), owners, no_owner)
        sorted_ids = jnp.pad(_argsort(owners), (0, -owners.size % self.group.size), constant_values=owners.size)
        # Each device starts the round-robin with itself, so that no member gets every device's remainder.
        rotation = (np.arange(group.size) - group.member) % group.size
        self.buckets = sorted_ids.reshape(-1, group.size).T[rotation]
        """For each member, the numbers of the lookups that this device passes to it when balancing."""
        self.owners = self._send(self.buckets, owners, no_owner)
        self.addresses = self._send(self.buckets, addresses, -1)

    def read(self, table: jax.Array) -> jax.Array:
        """Returns each lookup's row, or zeros if it is not wanted."""
        zeros = jnp.zeros(self.lookups.row_shape, table.dtype)

        def serve(chosen: jax.Array, rows: jax.Array) -> jax.Array:
            return self._reply(chosen, self.lookups.read(table, self._send(chosen, self.addresses, -1)), rows)

        balanced = self._in_rounds(serve, lax.broadcast(zeros, self.owners.shape))
        rows = self._reply(self.buckets, balanced, lax.broadcast(zeros, self.representatives.shape))
        return rows[self.representatives]

    def merge(self, rows: jax.Array, scatter: Callable[..., jax.Array]) -> jax.Array:
        """Combines each update into its representative's, with a scatter such as `lax.scatter_add`."""
        others = jnp.where(self.representatives == jnp.arange(len(rows)), len(rows), self.representatives)
        numbers = lax.ScatterDimensionNumbers(tuple(range(1, rows.ndim)), (0,), (0,))
        return scatter(rows, others[:, None], rows, numbers, mode="drop")

    def write(self, write: Callable[..., Any], state: Any, *per_lookup: jax.Array) -> Any:
        """Delivers the representatives' entries of the `per_lookup` arrays to their owners, and returns the last state.

        In each round, each owner calls `state = write(state, addresses, *entries)` on what has arrived.
        """
        balanced = [self._send(self.buckets, entries, 0) for entries in per_lookup]

        def serve(chosen: jax.Array, state: Any) -> Any:
            return write(state, self._send(chosen, self.addresses, -1), *(self._send(chosen, x, 0) for x in balanced))

        return self._in_rounds(serve, state)

    def _in_rounds(self, serve: Callable[[jax.Array, Any], Any], state: Any) -> Any:
        """Calls `state = serve(chosen, state)` in rounds, until each of the balanced lookups has been chosen."""
        context, count, queue = self.group.context, self.owners.size, _argsort(self.owners)
        capacity = min(count, math.ceil(_HEADROOM * count / self.group.size) + _SPARE_SLOTS)
        lengths = jnp.zeros(self.group.size, np.int32).at[self.owners].add(1, mode="drop")
        heads = jnp.cumsum(lengths, dtype=np.int32) - lengths
        longest = all_devices(context).all_reduce(lengths.max(), ReduceOp.MAX)

        def one_round(number: jax.Array, state: Any) -> Any:
            places = number * capacity + jnp.arange(capacity, dtype=np.int32)
            chosen = queue.at[heads[:, None] + places].get(mode="clip")
            return serve(jnp.where(places < lengths[:, None], chosen, count), state)

        return context.repeat(ceil_div(longest, capacity), one_round, state)

    def _send(self, chosen: jax.Array, entries: jax.Array, fill: int) -> jax.Array:
        """Sends `entries[chosen[i]]` to member i, and returns all that arrive.

        A number that is out of range sends `fill`.
        """
        arrived = self.group.all_to_all(entries.at[chosen].get(mode="fill", fill_value=fill))
        return lax.collapse(arrived, 0, 2)

    def _reply(self, chosen: jax.Array, answers: jax.Array, entries: jax.Array) -> jax.Array:
        """Returns answers to the senders of a `_send`, each of which stores them at `entries[chosen]`."""
        arrived = self.group.all_to_all(answers.reshape(*chosen.shape, *answers.shape[1:]))
        return entries.at[chosen].set(arrived, mode="drop")


def _argsort(keys: jax.Array) -> jax.Array:
    """Sorts stably, by using the position as a second key. XLA's own stable sort needs much more scratch memory."""
    return lax.sort([keys, lax.iota(np.int32, keys.size)], is_stable=False, num_keys=2)[1]


def _last_of_equals(keys: list[jax.Array]) -> jax.Array:
    """Returns, for each lookup, the number of the last lookup that has the same keys."""
    places = lax.iota(np.int32, keys[0].size)
    *keys, numbers = lax.sort([*keys, places], is_stable=False, num_keys=len(keys) + 1)
    is_last = jnp.append(jnp.stack([key[1:] != key[:-1] for key in keys]).any(0), True)
    ends = lax.cummin(jnp.where(is_last, places, places.size), reverse=True)
    return jnp.zeros_like(numbers).at[numbers].set(numbers[ends])
