"""Brings each point of a gather or scatter to the device that owns its row of the table.

Splitting the table a ways and the indices b ways takes a * b devices. Routing lets the same devices split both.
Messages have a fixed size but destinations depend on the data, so points travel in rounds until none is left:
one round if they are spread evenly, more if they crowd onto a few owners. Memory is the same either way.
"""

import math
from collections.abc import Callable
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.layout import Combiner
from meshcut.rules.addressing import Addressing, Points
from meshcut.rules.factors import AnyOf, Dim, Factor
from meshcut.rules.groups import Group, everyone
from meshcut.rules.local import Local

_HEADROOM = 1.25
"""A message's capacity, as a multiple of an even share."""
_SPARE_POINTS = 4
_SETUP_BYTES = 1 << 18
"""What sorting the points and agreeing on the rounds cost, in bytes that could have been sent instead."""


class Routing:
    """The factors that split the table's longest searched dimension together with a dimension of the indices."""

    def __init__(self, addressing: Addressing, operand_bytes: int):
        self.addressing = addressing
        self.dim = max(addressing.searched, key=lambda dim: addressing.table.shape[dim], default=0)

        def moved(ways: int) -> float:
            # Between 2 blocks (even spread) and `ways` blocks (one owner); we charge the geometric mean.
            return (math.sqrt(2 * ways) * addressing.slices.type.bytes + _SETUP_BYTES * ways) / operand_bytes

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

    def group(self, local: Local) -> Group:
        return Group(local, tuple(part for factor in self.factors.values() for part in local.parts(factor)))

    def within_reach(self, local: Local, points: Points) -> jax.Array:
        """The points whose owner is this device or one that it routes to."""
        reach = points.real
        for dim in self.addressing.searched:
            span = self.group(local).size if dim == self.dim else 1
            reach &= points.owner(dim) // span == points.table.index(dim) // span
        return reach

    def in_rounds(
        self, local: Local, points: Points, wanted: jax.Array, serve: Callable[[jax.Array, Any], Any], state: Any
    ) -> Any:
        """Calls `serve(chosen, state)` until every wanted point has been chosen once.

        `chosen[member]` lists points that are bound for that member. Unused places hold a number out of range.
        """
        members, count = self.group(local).size, wanted.size
        capacity = min(count, math.ceil(_HEADROOM * count / members) + _SPARE_POINTS)
        owners = jnp.where(wanted, points.owner(self.dim) % members, members)
        queue = jnp.argsort(owners).astype(np.int32)
        lengths = jnp.zeros(members, np.int32).at[owners].add(1, mode="drop")
        heads = jnp.cumsum(lengths, dtype=np.int32) - lengths
        longest = everyone(local).all_reduce(lengths.max(), Combiner.MAX)

        def one_round(number: jax.Array, state: Any) -> Any:
            places = number * capacity + jnp.arange(capacity, dtype=np.int32)
            chosen = queue.at[heads[:, None] + places].get(mode="clip")
            return serve(jnp.where(places < lengths[:, None], chosen, count), state)

        return local.repeat(-(-longest // capacity), one_round, state)


def deliver(group: Group, per_point: jax.Array, chosen: jax.Array, fill: Any = 0) -> jax.Array:
    """Sends the chosen points' entries to their owners. Returns those that arrive, in one list."""
    arrived = group.all_to_all(per_point.at[chosen].get(mode="fill", fill_value=fill))
    return arrived.reshape(chosen.size, *per_point.shape[1:])
