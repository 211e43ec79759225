"""Runs an expert block on one device, by bringing together the rows of each expert.

Where `ragged_dot` has a kernel, as on CPUs and TPUs, the rows are sorted. For a GPU, XLA would multiply every row by
every expert's matrix. So there the rows are cut into *tiles*, each of one expert. With tiles of 3:

    rows of each expert    tiles
    a a a a a a a          a a a | a a a | a - -
    b                      b - -

Meshcut's grouped kernel takes all the tiles at once. Without it, a loop takes one large tile at a time.

No row is dropped, and the memory is the same for every routing. Only the number of tiles varies. All tiles have one
shape, because a matmul of another shape may sum in another order, and copies of a row must get the same bits.
"""

import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.hardware.target import LOOP_HEADROOM

ALIGNED_ROWS = 128
"""The size of the grouped kernel's tiles."""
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
        self.keys, self.order = lax.sort([self._numbers, places], is_stable=False, num_keys=2)
        self.places: jax.Array = jnp.zeros_like(places).at[self.order].set(places, unique_indices=True)
        """Each row's place in `order`."""
        edges = jnp.sum(self.keys < lax.iota(np.int32, count + 1)[:, None], axis=1, dtype=np.int32)
        self._starts, self.lengths = edges[:-1], jnp.diff(edges)

    def rows(self, queues: jax.Array, first: Any, slots: int) -> jax.Array:
        """Returns `slots` rows from each of some queues. Each empty slot gets a number of its own beyond the rows."""
        ranks = first + lax.iota(np.int32, slots)
        found = rows_at(self.order, (rows_at(self._starts, queues)[:, None] + ranks).ravel())
        is_filled = (ranks < rows_at(self.lengths, queues)[:, None]).ravel()
        return jnp.where(is_filled, found, len(self.order) + lax.iota(np.int32, len(found)))

    def slot_of_each_row(self, firsts: jax.Array) -> jax.Array:
        """Returns where each row is, if the queues are laid out from these slots on."""
        return self.places + rows_at(firsts - self._starts, self._numbers)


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

    made = code(_with_biases(matmul, queues.keys, count), [rows_at(x, queues.order) for x in rows], matrices)
    return made._replace(rows=[rows_at(x, queues.places) for x in made.rows])


def by_aligned_tiles(
    kernel: Matmul, code: Code, experts: jax.Array, count: int, rows: Arrays, matrices: Arrays
) -> Made:
    """Runs a block with the grouped kernel. A row that has no expert may give anything."""
    queues = Queues(experts, count)
    tiles = (queues.lengths + ALIGNED_ROWS - 1) // ALIGNED_ROWS
    firsts = jnp.cumsum(tiles, dtype=np.int32) - tiles
    numbers = lax.iota(np.int32, max((len(experts) + min(count, len(experts)) * (ALIGNED_ROWS - 1)) // ALIGNED_ROWS, 1))
    owners = jnp.sum(firsts[1:] <= numbers[:, None], axis=1, dtype=np.int32)
    chosen = queues.rows(owners, (numbers - rows_at(firsts, owners))[:, None] * ALIGNED_ROWS, ALIGNED_ROWS)

    def matmul(x: jax.Array, other: jax.Array, is_transposed: bool = False, **params: Any) -> jax.Array:
        dtype = np.dtype(params["preferred_element_type"])
        return kernel(x, other, tiles * ALIGNED_ROWS, is_transposed=is_transposed, dtype=dtype.name)

    made = _on_slots(code, _with_biases(matmul, owners, count), chosen, rows, matrices)
    places = queues.slot_of_each_row(firsts * ALIGNED_ROWS)
    return made._replace(rows=[rows_at(x, _apart(places, number)) for number, x in enumerate(made.rows)])


def _with_biases(matmul: Matmul, owners: jax.Array, count: int) -> Matmul:
    """Extends a matmul to biases. The rows come in equal tiles, and `owners` has the group of each, in rising order."""

    def either(x: jax.Array, other: jax.Array, is_bias: bool = False, **params: Any) -> jax.Array:
        if not is_bias:
            return matmul(x, other, **params)
        dtype, tile = params["preferred_element_type"], len(x) // len(owners)
        if other.ndim == 3:
            return (x * jnp.repeat(rows_at(other[:, 0], owners), tile, axis=0)).astype(dtype)
        terms = (x.astype(dtype) * other.astype(dtype)).reshape(len(owners), tile, other.shape[1]).sum(axis=1)
        if tile == 1:
            return jax.ops.segment_sum(terms, owners, count, indices_are_sorted=True)[:, None]
        # Tiles are few, and a GPU's scatter is slow when its order is fixed.
        is_own = owners == lax.iota(np.int32, count)[:, None]
        return jnp.where(is_own[:, :, None], terms, 0).sum(axis=1, keepdims=True)

    return either


def _apart(places: jax.Array, number: int) -> jax.Array:
    """Returns a copy of some places. XLA would else gather all arrays at once, and none could travel meanwhile."""
    return lax.optimization_barrier(places + number) - number if number else places


def _on_slots(code: Code, matmul: Matmul, chosen: jax.Array, rows: Arrays, matrices: Arrays) -> Made:
    """Runs a block on the rows that `Queues.rows` has named. Each matmul finds zeros in the empty slots."""
    is_filled = chosen < len(rows[0])
    copies = [_apart(chosen, number) for number in range(len(rows))]
    taken = [where_rows(own < len(x), rows_at(x, own)) for x, own in zip(rows, copies, strict=True)]

    def clean(x: jax.Array) -> jax.Array:
        return x if x.ndim == 3 or any(x is each for each in taken) else where_rows(is_filled, x)

    return code(lambda x, other, **params: matmul(clean(x), clean(other), **params), taken, matrices)


def tile_for(share: float) -> int:
    """Returns the size of the tiles if an expert's even share is this many rows."""
    return slots_for(LOOP_HEADROOM * share / 2)


def by_tiles(
    code: Code,
    experts: jax.Array,
    count: int,
    rows: Arrays,
    matrices: Arrays,
    tile: int | None = None,
    repeat: Callable[..., Any] = REPEAT,
) -> Made:
    """Runs a block with plain matmuls of `tile` rows. A row that has no expert may give anything."""
    queues, size = Queues(experts, count), tile or tile_for(len(experts) / count)
    tiles = (queues.lengths + size - 1) // size
    ends = jnp.cumsum(tiles, dtype=np.int32)

    def one_tile(number: jax.Array, made: Made | None) -> Made:
        expert = jnp.sum(ends[:-1] <= number, dtype=np.int32)
        own = partial(lax.dynamic_slice_in_dim, start_index=expert, slice_size=1, allow_negative_indices=False)
        chosen = queues.rows(expert[None], (number - own(ends) + own(tiles)) * size, size)
        matmul = _with_biases(_matmul_of_tile, jnp.zeros(1, np.int32), 1)
        new = _on_slots(code, matmul, chosen, rows, list(map(own, matrices)))
        made = made or Made(_zeros(len(experts), new.rows), _zeros(count, new.sums))
        pairs = zip(made.sums, new.sums, strict=True)
        sums = [lax.dynamic_update_slice_in_dim(total, own(total) + term, expert, 0) for total, term in pairs]
        return Made(with_rows(made.rows, chosen, new.rows), sums)

    first, others = one_tile(jnp.int32(0), None), jnp.maximum(ends[-1] - 1, 0)
    return Made(*repeat(others, lambda number, made: one_tile(number + 1, made), first))


def _zeros(length: int, like: Arrays) -> Arrays:
    return [jnp.zeros((length, *x.shape[1:]), x.dtype) for x in like]


def _matmul_of_tile(
    x: jax.Array, other: jax.Array, is_transposed: bool = False, count: int = 0, **params: Any
) -> jax.Array:
    if other.ndim == 2:
        return lax.dot_general(x, other, (((0,), (0,)), ((), ())), **params)[None]
    return lax.dot_general(x, other[0], (((1,), (int(is_transposed),)), ((), ())), **params)
