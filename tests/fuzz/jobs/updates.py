"""Ways to compute an array's next value from its last one and a batch, all of them exact on any mesh."""

from collections.abc import Callable
from typing import NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from tests.fuzz.jobs.values import PACKED, is_float, is_integer


class Operands(NamedTuple):
    """What an update may use beside the array itself."""

    other: jax.Array
    """An array from the batch, with the same shape and dtype."""
    order: jax.Array
    """A permutation of the indices along `axis`, from the batch."""
    count: jax.Array
    """A small integer from the batch."""
    axis: int


Update = Callable[[jax.Array, Operands], jax.Array]


def _shift_in(x: jax.Array, given: Operands) -> jax.Array:
    joined = jnp.concatenate([x, given.other], given.axis)
    return lax.slice_in_dim(joined, 1, 1 + x.shape[given.axis], axis=given.axis)


def _overwrite_row(x: jax.Array, given: Operands) -> jax.Array:
    row = lax.slice_in_dim(given.other, 0, 1, axis=given.axis)
    return lax.dynamic_update_slice_in_dim(x, row, given.count, given.axis)


def _copy_row_at_constant_index(x: jax.Array, given: Operands) -> jax.Array:
    """The index is computed from constants, so the compiler may fold it."""
    table = np.int32([[0, 1, 2], [3, 4, 5]])
    index = lax.broadcast_in_dim(table, (3, 2), (1, 0))[0, 1]
    row = lax.dynamic_slice_in_dim(given.other, index, 1, given.axis)
    return lax.dynamic_update_slice_in_dim(x, row, 0, given.axis)


def _delay_rows(x: jax.Array, given: Operands) -> jax.Array:
    return lax.scan(lambda last, row: (row, last), given.other[0], x)[1]


ANY_SHAPE: dict[str, Update] = {
    "keep": lambda x, given: x,
    "replace": lambda x, given: given.other,
    "select": lambda x, given: jnp.where(given.count % 2 == 0, x, given.other),
    "cond": lambda x, given: lax.cond(given.count % 3 == 0, lambda: given.other, lambda: jnp.flip(x)),
    "transpose": lambda x, given: x.T.reshape(x.shape),
    "platform": lambda x, given: lax.platform_dependent(cpu=lambda: jnp.flip(x), default=lambda: given.other),
}
ALONG_AN_AXIS: dict[str, Update] = {
    "roll": lambda x, given: jnp.roll(x, given.count, given.axis),
    "gather": lambda x, given: jnp.take(x, given.order, given.axis, mode="clip"),
    "scatter": lambda x, given: x.at[(slice(None),) * given.axis + (given.order[::2],)].set(
        lax.slice_in_dim(given.other, 0, None, 2, given.axis)
    ),
    "while": lambda x, given: lax.fori_loop(0, given.count, lambda _, x: jnp.roll(x, 1, given.axis), x),
    "shift_in": _shift_in,
    "overwrite_row": _overwrite_row,
    "constant_index": _copy_row_at_constant_index,
    "scan": _delay_rows,
}
ARITHMETIC: dict[str, Callable[[jax.Array, jax.Array, int], jax.Array]] = {
    "add": lambda x, y, axis: x * 3 + y,
    "multiply": lambda x, y, axis: x * y,
    "maximum": lambda x, y, axis: jnp.minimum(x, y.max(axis, keepdims=True)) - y,
    "sum": lambda x, y, axis: x - y.sum(axis, keepdims=True, dtype=x.dtype),
    "scaled_sum": lambda x, y, axis: x + (x.sum(axis, dtype=x.dtype) * y.max(axis)).sum(dtype=x.dtype),
    "cumsum": lambda x, y, axis: jnp.cumsum(y, axis, dtype=x.dtype) + x,
    "sort": lambda x, y, axis: jnp.sort(x, axis) + y,
}


def updates_for(shape: tuple[int, ...], dtype: str) -> list[str]:
    """Returns the names of the updates that apply to such an array."""
    if not shape or 0 in shape:
        return list(ANY_SHAPE)
    has_arithmetic = is_float(dtype) or is_integer(dtype)
    names = [*ANY_SHAPE, *ALONG_AN_AXIS, *(2 * list(ARITHMETIC) if has_arithmetic else ())]
    if dtype in ("int2", "uint2"):  # XLA crashes when it concatenates these, on one device too.
        return ["gather" if name in ("roll", "while", "shift_in") else name for name in names]
    return names


def apply_update(name: str, x: jax.Array, given: Operands) -> jax.Array:
    """Returns the array's next value, with its shape and dtype."""
    if name not in ARITHMETIC:
        return (ANY_SHAPE | ALONG_AN_AXIS)[name](x, given)
    result = ARITHMETIC[name](widened(x), widened(given.other), given.axis)
    if is_float(x.dtype):
        # Rounding to a small integer keeps later sums exact. The sign of a zero sum depends on the order of its terms.
        result = jnp.where(jnp.isfinite(result), jnp.clip(jnp.round(result), -2, 2), result)
        result = jnp.where(result == 0, 0, result)
    return result.astype(x.dtype)


def widened(x: jax.Array) -> jax.Array:
    """Converts to a type that has arithmetic, and in which the fuzzer's sums are exact."""
    if is_float(x.dtype) and x.dtype.itemsize < 4:
        return x.astype(jnp.float32)
    return x.astype(jnp.int32) if x.dtype.name in PACKED else x
