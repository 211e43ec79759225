"""Stores a mask with eight elements to a byte, while it waits for the backward pass. XLA gives a bool a whole byte."""

import jax
import numpy as np
from jax import lax

from meshcut.ir import Op, Value

LEAST_PACKED_DIM = 64
"""A shorter dimension is not packed, because too little of it would be left to split over devices."""
PACKING_STEPS = 4
"""The number of operations that lead from a mask to the result of `pack`, each through its first operand."""


def is_packing(op: Op) -> bool:
    """Returns whether an operation looks like the last one of `pack`."""
    return op.name == "reduce_or" and op.results[0].dtype == np.uint8


def packed_dim(value: Value) -> int | None:
    """Returns the dimension along which a mask is packed into bytes, if it has a suitable one."""
    dims = [dim for dim, size in enumerate(value.shape) if size >= LEAST_PACKED_DIM and size % 8 == 0]
    return dims[-1] if dims and value.dtype == np.bool_ else None


def pack(dim: int, mask: jax.Array) -> jax.Array:
    """Returns the mask as uint8, with an eighth of the positions along `dim`."""
    octets = lax.reshape(mask, (*mask.shape[:dim], mask.shape[dim] // 8, 8, *mask.shape[dim + 1 :]))
    places = lax.broadcasted_iota(np.uint8, octets.shape, dim + 1)
    return lax.reduce_or(lax.shift_left(lax.convert_element_type(octets, np.uint8), places), [dim + 1])


def unpack(dim: int, packed: jax.Array) -> jax.Array:
    """Undoes `pack`."""
    before, after = packed.shape[:dim], packed.shape[dim + 1 :]
    shape = (*before, packed.shape[dim], 8, *after)
    repeated = lax.broadcast_in_dim(packed, shape, [each for each in range(len(shape)) if each != dim + 1])
    bits = lax.shift_right_logical(repeated, lax.broadcasted_iota(np.uint8, shape, dim + 1)) & np.uint8(1)
    return lax.reshape(bits != np.uint8(0), (*before, 8 * packed.shape[dim], *after))
