"""Runs an expert block on one device, by bringing together the rows of each expert.

Where `ragged_dot` has a kernel, as on CPUs and TPUs, the rows are sorted. For a GPU, XLA would multiply every row by
every expert's matrix. So there each expert gets a fixed number of *slots*, which batched matmuls serve, and a loop
takes the rows that are left over, one tile of one expert at a time. With 4 slots and tiles of 2:

    rows of each expert    slots        tiles
    a a a a a a a          a a a a      a a | a -
    b                      b - - -

No row is dropped, and the memory is the same for every routing. Only the number of tiles varies.
"""

import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

HEADROOM = 1.25
"""An expert's slots, as a multiple of an even share of the rows. A block is priced at this multiple too."""
REPEAT = partial(lax.fori_loop, np.int32(0))
"""Runs a loop that does not communicate, so that each device can make its own number of trips."""
_ALIGNMENT = 8

Arrays = Sequence[jax.Array]
Matmul = Callable[..., jax.Array]
"""Computes either routed matmul for grouped rows, as `matmul(x, other, **params)`."""


class Made(NamedTuple):
    """The results of an expert block."""

    rows: Arrays
    sums: Arrays
    """Those with one matrix for each expert, which is a sum over its rows."""


Code = Callable[[Matmul, Arrays, Arrays], Made]
"""Computes a block from grouped rows and the groups' matrices."""


def rows_at(x: jax.Array, places: jax.Array) -> jax.Array:
    """Returns `x[places]`. A place that does not exist gives some other row."""
    return x.at[places].get(mode="clip", wrap_negative_indices=False)


def where_rows(wanted: jax.Array, x: jax.Array, otherwise: Any = None) -> jax.Array:
    """Keeps the wanted rows of `x`. It selects, because multiplying by zero would keep a NaN."""
    return jnp.where(wanted[:, None], x, jnp.zeros((), x.dtype) if otherwise is None else otherwise)


class Queues:
    """The rows that have each of `count` numbers, in their original order. Rows with any other number are in none."""

    def __init__(self, numbers: jax.Array, count: int):
        places = lax.iota(np.int32, len(numbers))
        self._numbers = jnp.where((numbers >= 0) & (numbers < count), numbers, count)
        # The position is a second key, because XLA's own stable sort needs much more scratch memory.
        keys, self.order = lax.sort([self._numbers, places], is_stable=False, num_keys=2)
        self.places: jax.Array = jnp.zeros_like(places).at[self.order].set(places, unique_indices=True)
        """Each row's place in `order`."""
        edges = jnp.sum(keys < lax.iota(np.int32, count + 1)[:, None], axis=1, dtype=np.int32)
        self._starts, self.lengths = edges[:-1], jnp.diff(edges)

    def rows(self, queues: jax.Array, first: Any, slots: int) -> jax.Array:
        """Returns `slots` rows from each of some queues. Each empty slot gets a number of its own beyond the rows."""
        ranks = first + lax.iota(np.int32, slots)
        found = rows_at(self.order, (rows_at(self._starts, queues)[:, None] + ranks).ravel())
        is_filled = (ranks < rows_at(self.lengths, queues)[:, None]).ravel()
        return jnp.where(is_filled, found, len(self.order) + lax.iota(np.int32, len(found)))

    def slot_of_each_row(self, slots: int) -> jax.Array:
        """Returns where each row is among the first `slots` of all the queues, if it is among them."""
        return self._numbers * slots + self.places - rows_at(self._starts, self._numbers)


def with_rows(arrays: Arrays, places: jax.Array, rows: Arrays) -> Arrays:
    """Overwrites the rows that `Queues.rows` has named."""
    return [x.at[places].set(new, mode="drop", unique_indices=True) for x, new in zip(arrays, rows, strict=True)]


def slots_for(share: float) -> int:
    """Rounds a number of rows up, and to a size that suits matrix units if that costs little."""
    unit = _ALIGNMENT if share > 8 * _ALIGNMENT else 1
    return max(math.ceil(share / unit), 1) * unit


def by_sorting(ragged_dot: Matmul, code: Code, experts: jax.Array, count: int, rows: Arrays, matrices: Arrays) -> Made:
    """Runs a block with a kernel for `lax.ragged_dot_general`. A row that has no expert may give anything."""
    queues = Queues(experts, count)

    def matmul(x: jax.Array, other: jax.Array, is_transposed: bool = False, count: int = 0, **params: Any) -> jax.Array:
        summed, groups = (((0,), (0,)), []) if other.ndim == 2 else (((1,), (1 + is_transposed,)), [0])
        numbers = lax.RaggedDotDimensionNumbers((summed, ((), ())), [0], groups)
        return ragged_dot(x, other, queues.lengths, ragged_dot_dimension_numbers=numbers, **params)

    made = code(matmul, [rows_at(x, queues.order) for x in rows], matrices)
    return made._replace(rows=[rows_at(x, queues.places) for x in made.rows])


def by_slots(
    code: Code,
    experts: jax.Array,
    count: int,
    rows: Arrays,
    matrices: Arrays,
    filled: float = 1.0,
    repeat: Callable[..., Any] = REPEAT,
) -> Made:
    """Runs a block with plain matmuls, if about `filled` of the rows have an expert. The others may give anything."""
    queues = Queues(experts, count)
    slots = min(slots_for(HEADROOM * filled * len(experts) / count), len(experts))

    def on(chosen: jax.Array, groups: int, matrices: Arrays) -> Made:
        is_filled = chosen < len(experts)
        taken = [where_rows(is_filled, rows_at(x, chosen)) for x in rows]

        def in_groups(x: jax.Array) -> jax.Array:
            clean = x if any(x is each for each in taken) else where_rows(is_filled, x)
            return clean.reshape(groups, -1, x.shape[1])

        return code(partial(_batched_matmul, in_groups), taken, matrices)

    made = on(queues.rows(lax.iota(np.int32, count), 0, slots), count, matrices)
    made = made._replace(rows=[rows_at(x, queues.slot_of_each_row(slots)) for x in made.rows])
    if slots == len(experts):
        return made
    tile = slots_for(slots / 2)
    tiles = (jnp.maximum(queues.lengths - slots, 0) + tile - 1) // tile
    ends = jnp.cumsum(tiles, dtype=np.int32)

    def one_tile(number: jax.Array, made: Made) -> Made:
        expert = jnp.sum(ends[:-1] <= number, dtype=np.int32)
        own = partial(lax.dynamic_slice_in_dim, start_index=expert, slice_size=1, allow_negative_indices=False)
        chosen = queues.rows(expert[None], slots + (number - own(ends) + own(tiles)) * tile, tile)
        new = on(chosen, 1, list(map(own, matrices)))
        pairs = zip(made.sums, new.sums, strict=True)
        sums = [lax.dynamic_update_slice_in_dim(total, own(total) + term, expert, 0) for total, term in pairs]
        return Made(with_rows(made.rows, chosen, new.rows), sums)

    return Made(*repeat(ends[-1], one_tile, made))


def _batched_matmul(
    in_groups: Callable[[jax.Array], jax.Array],
    x: jax.Array,
    other: jax.Array,
    is_transposed: bool = False,
    count: int = 0,
    **params: Any,
) -> jax.Array:
    if other.ndim == 2:
        return lax.dot_general(in_groups(x), in_groups(other), (((1,), (1,)), ((0,), (0,))), **params)
    products = lax.dot_general(in_groups(x), other, (((2,), (1 + is_transposed,)), ((0,), (0,))), **params)
    return lax.collapse(products, 0, 2)
