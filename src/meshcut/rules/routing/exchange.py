"""Runs an expert block whose experts are split over a group of devices, which is expert parallelism.

Each row goes to the device that has its expert by an all-to-all, and its results come back by another. Messages have a
fixed size, so rows travel in rounds. The first has room for a little more than an even share. Small rounds follow until
no row is left. If every token chooses one expert, that takes more rounds, but no more memory, and no row is dropped.
"""

from collections.abc import Callable

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.rules.helpers.groups import DeviceGroup, all_devices
from meshcut.rules.routing.grouping import HEADROOM, Arrays, Made, Queues, rows_at, slots_for, with_rows
from meshcut.sharding import ReduceOp, ceil_div

_LATER_ROUND = 1 / 8
"""The size of a later round's messages, as a multiple of an even share. The planner assumes one such round."""


def by_all_to_all(
    group: DeviceGroup, run: Callable[[jax.Array, Arrays], Made], experts: jax.Array, count: int, rows: Arrays
) -> Made:
    """Returns the results for this device's rows, and the sums for its experts.

    `run` takes the experts' numbers on this device, and the rows that arrive.
    """
    own = ceil_div(count, group.size)
    queues = Queues(jnp.where(experts >= 0, experts // own, -1), group.size)
    share = len(experts) * own / count

    def send(x: jax.Array) -> jax.Array:
        return lax.collapse(group.all_to_all(x.reshape(group.size, -1, *x.shape[1:])), 0, 2)

    def one_round(first: jax.Array | int, slots: int) -> tuple[jax.Array, Made]:
        chosen = queues.rows(lax.iota(np.int32, group.size), first, slots)
        wanted = jnp.where(chosen < len(experts), rows_at(experts, chosen) % own, -1)
        made = run(send(wanted), [send(rows_at(x, chosen)) for x in rows])
        return chosen, made._replace(rows=list(map(send, made.rows)))

    slots, later = min(slots_for((HEADROOM - _LATER_ROUND) * share), len(experts)), slots_for(_LATER_ROUND * share)
    _, made = one_round(0, slots)
    made = made._replace(rows=[rows_at(x, queues.slot_of_each_row(slots)) for x in made.rows])
    if slots == len(experts):
        return made

    def later_round(number: jax.Array, made: Made) -> Made:
        chosen, new = one_round(slots + number * later, later)
        return Made(with_rows(made.rows, chosen, new.rows), list(map(lax.add, made.sums, new.sums)))

    longest = all_devices(group.context).all_reduce(queues.lengths.max(), ReduceOp.MAX)
    return Made(*group.context.repeat((jnp.maximum(longest - slots, 0) + later - 1) // later, later_round, made))
