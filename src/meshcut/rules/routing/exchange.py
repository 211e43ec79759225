"""Runs an expert block whose experts are split over a group of devices, which is expert parallelism.

Each row goes to the device that has its expert by an all-to-all, and its results come back by another. Messages have a
fixed size, with room for a little more than an even share. A greater load is met in two ways:

- A busy expert is *lent*: its matrices go to every device, and its rows stay where they are. That spreads its work.
- Small rounds of all-to-alls follow until no row is left.

Each step counts the rows, and lends as many of the busiest experts as takes the least time. So an uneven load costs
some time but no memory, and no row is dropped.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.hardware.target import KERNEL_HEADROOM
from meshcut.rules.helpers.groups import DeviceGroup, all_devices
from meshcut.rules.routing.grouping import Arrays, Made, Queues, rows_at, slots_for, with_rows
from meshcut.sharding import ReduceOp, ceil_div

_LATER_ROUND = 1 / 8
"""The size of a later round's messages, as a multiple of an even share."""
HEADROOM = KERNEL_HEADROOM + _LATER_ROUND
"""The size of the first round and one more. The prediction counts those, and one expert that is lent."""
PRICED_SKEW = 4
"""The load that plans prepare for: an expert with this many shares. The search prices as many lent experts."""
_MOST_LENT = 32
_PRICE_OF_ROUND = 16
_LENT_SHARES = 2
"""How many of a lent expert's rows a device takes at a time, as a multiple of an even share."""


@dataclass(frozen=True)
class Exchange:
    """One device's part in an expert block."""

    group: DeviceGroup
    run: Callable[[jax.Array, int, Arrays, Arrays], Made]
    """Computes the block here, from each row's expert, the number of experts, the rows and the experts' matrices."""
    repeat_run: Callable[..., Any]
    """Runs a loop around `run`, whose number of trips may differ between devices."""
    count: int
    matrices: Arrays
    lending_rows: float
    """The number of rows in later rounds that take as long as lending one expert."""

    def __call__(self, experts: jax.Array, rows: Arrays) -> Made:
        """Returns the results for this device's rows, and the sums for its experts."""
        size, share = self.group.size, len(experts) / self.count
        slots = min(slots_for(KERNEL_HEADROOM * share * self._own), len(experts))
        later, at_once = slots_for(_LATER_ROUND * share * self._own), min(slots_for(_LENT_SHARES * share), len(experts))
        can_overflow = slots < len(experts)
        lent, trips = self._choose(experts, slots, later) if can_overflow else (jnp.zeros(0, np.int32), None)

        sent = self._queues(experts, lent).rows(lax.iota(np.int32, size), 0, slots)
        held = _with_waiting_rows(sent, experts >= 0)
        rows = [rows_at(x, held) for x in rows]
        made = self._round(_experts_at(experts, sent), rows)
        if trips is not None:
            waiting = jnp.where(sent == held, -1, _experts_at(experts, held))

            def lend(number: jax.Array, made: Made) -> Made:
                return self._lend(lent[number], waiting, rows, at_once, made)

            def later_round(number: jax.Array, made: Made) -> Made:
                chosen = self._queues(waiting, lent).rows(lax.iota(np.int32, size), number * later, later)
                new = self._round(_experts_at(waiting, chosen), [rows_at(x, chosen) for x in rows])
                return _with(made, chosen, new)

            repeat = self.group.context.repeat
            made = Made(*repeat(trips[1], later_round, repeat(trips[0], lend, made) if len(lent) else made))
        (places,) = with_rows([jnp.zeros_like(experts)], held, [lax.iota(experts.dtype, len(held))])
        return made._replace(rows=[rows_at(x, places) for x in made.rows])

    @property
    def _own(self) -> int:
        return int(ceil_div(self.count, self.group.size))

    def _queues(self, experts: jax.Array, lent: jax.Array) -> Queues:
        """Returns the rows that must travel to each device."""
        travels = (experts >= 0) & (experts[:, None] != lent).all(axis=1)
        return Queues(jnp.where(travels, experts // self._own, -1), self.group.size)

    def _round(self, experts: jax.Array, rows: Arrays) -> Made:
        """Sends an equal part of the rows to each device, and returns their results."""

        def send(x: jax.Array) -> jax.Array:
            return lax.collapse(self.group.all_to_all(x.reshape(self.group.size, -1, *x.shape[1:])), 0, 2)

        wanted = jnp.where(experts >= 0, experts % self._own, -1)
        made = self.run(send(wanted), self._own, list(map(send, rows)), self.matrices)
        return made._replace(rows=list(map(send, made.rows)))

    def _choose(self, experts: jax.Array, slots: int, later: int) -> tuple[jax.Array, jax.Array]:
        """Returns the experts to lend, padded with -1, and how many lendings and later rounds the mesh must make.

        Each member learns how many rows each other one has for each expert, so all come to the same choice.
        """
        size = self.group.size
        wanted = experts == lax.iota(np.int32, size * self._own)[:, None]
        counts = self.group.all_gather(jnp.sum(wanted, axis=1, dtype=np.int32))
        # Where the matrices far outweigh the rows, the program has no code for lending, and needs no room for it.
        pays = self.lending_rows < size * (PRICED_SKEW - 1) * len(experts) / self.count
        busiest = lax.top_k(counts.sum(axis=0), min(self.count, _MOST_LENT))[1][: None if pays else 0]
        is_owner = (busiest // self._own)[:, None, None] == lax.iota(np.int32, size)
        kept = jnp.cumsum(jnp.where(is_owner, rows_at(counts.T, busiest)[:, :, None], 0), axis=0, dtype=np.int32)
        queued = counts.reshape(size, size, -1).sum(axis=2, dtype=np.int32) - jnp.pad(kept, [(1, 0), (0, 0), (0, 0)])
        rounds = (jnp.maximum(queued.max(axis=(1, 2)) - slots, 0) + later - 1) // later
        # Whole numbers compare alike on every device.
        price = int(np.clip(_PRICE_OF_ROUND * self.lending_rows / (size * later), 1, 1 << 20))
        number = lax.argmin(price * lax.iota(np.int32, len(rounds)) + _PRICE_OF_ROUND * rounds, 0, np.int32)
        trips = all_devices(self.group.context).all_reduce(jnp.stack([number, rounds[number]]), ReduceOp.MAX)
        return jnp.where(lax.iota(np.int32, len(busiest)) < number, busiest, -1), trips

    def _lend(self, expert: jax.Array, experts: jax.Array, rows: Arrays, slots: int, made: Made) -> Made:
        """Has every device serve its own rows of one expert, `slots` at a time. The expert -1 has no rows."""
        owner, place = expert // self._own, expert % self._own
        own = partial(lax.dynamic_slice_in_dim, start_index=place, slice_size=1, allow_negative_indices=False)
        matrices = [self._from_owner(owner, own(each)) for each in self.matrices]
        queue = Queues(jnp.where((experts == expert) & (expert >= 0), 0, -1), 1)

        def serve(number: jax.Array, made: Made) -> Made:
            chosen = queue.rows(jnp.zeros(1, np.int32), number * slots, slots)
            wanted = jnp.where(chosen < len(experts), np.int32(0), np.int32(-1))
            return _with(made, chosen, self.run(wanted, 1, [rows_at(x, chosen) for x in rows], matrices))

        nothing = made._replace(sums=[jnp.zeros_like(own(each)) for each in made.sums])
        served = self.repeat_run((queue.lengths[0] + slots - 1) // slots, serve, nothing)

        def with_terms(total: jax.Array, term: jax.Array) -> jax.Array:
            added = own(total) + self.group.all_reduce(term, ReduceOp.SUM)
            return lax.dynamic_update_slice_in_dim(
                total, jnp.where(owner == self.group.member, added, own(total)), place, 0
            )

        return Made(served.rows, list(map(with_terms, made.sums, served.sums)))

    def _from_owner(self, owner: jax.Array, x: jax.Array) -> jax.Array:
        """Gives every device the owner's array, bit for bit. The owner deals it out in pieces, which are gathered."""
        size = self.group.size
        pieces = self.group.all_to_all(jnp.pad(x.ravel(), (0, -x.size % size)).reshape(size, -1))
        return self.group.all_gather(rows_at(pieces, owner)).ravel()[: x.size].reshape(x.shape)


def _with_waiting_rows(sent: jax.Array, has_expert: jax.Array) -> jax.Array:
    """Puts the rows that the first round does not serve in its empty slots, of which there are always enough.

    So the loops that serve those rows need only the first round's arrays, and cost nothing if they make no trip.
    """
    (is_waiting,) = with_rows([has_expert], sent, [jnp.zeros(len(sent), bool)])
    waiting, is_empty = Queues(jnp.where(is_waiting, np.int32(0), np.int32(-1)), 1), sent >= len(has_expert)
    ranks = jnp.cumsum(is_empty, dtype=np.int32) - 1
    return jnp.where(is_empty & (ranks < waiting.lengths[0]), rows_at(waiting.order, ranks), sent)


def _experts_at(experts: jax.Array, chosen: jax.Array) -> jax.Array:
    return jnp.where(chosen < len(experts), rows_at(experts, chosen), -1)


def _with(made: Made, places: jax.Array, new: Made) -> Made:
    return Made(with_rows(made.rows, places, new.rows), list(map(lax.add, made.sums, new.sums)))
