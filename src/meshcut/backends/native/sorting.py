"""Lowers a sort by one key of up to 32 bits to the C++ radix sort (native/cpu_kernels/sort.h).

XLA's merge sort mispredicts a branch for every other comparison, and takes several times as long.
"""

from collections.abc import Sequence

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.ir.settings import LONG_DIMENSION

SHORTEST_LINE = 64
"""The counts of the digits cost the same for any line, so at this length integers gain only a third."""
_SIGN = np.uint32(1 << 31)
_INTEGERS = ("int8", "int16", "int32", "bool", "uint8", "uint16", "uint32")
_FLOATS = ("bfloat16", "float16", "float32")


def sort(*operands: jax.Array, dimension: int, is_stable: bool, num_keys: int) -> Sequence[jax.Array]:
    """Returns what `lax.sort` does. Other keys, and short lines, are left to XLA."""
    key = operands[0]
    has_long_lines = key.size > 0 and SHORTEST_LINE <= key.shape[dimension] < LONG_DIMENSION
    if num_keys != 1 or key.dtype.name not in (*_INTEGERS, *_FLOATS) or not has_long_lines:
        return lax.sort(operands, dimension, is_stable, num_keys)
    ranks = jnp.moveaxis(_ranks(key), dimension, -1)
    needs_positions = len(operands) > 1 or key.dtype.name in _FLOATS  # A rank does not tell zeros or NaNs apart.
    shapes = ranks.shape, ranks.shape if needs_positions else (0,), (1 + needs_positions, ranks.shape[-1])
    types = [jax.ShapeDtypeStruct(shape, np.uint32) for shape in shapes]
    ranks, positions, _ = jax.ffi.ffi_call("meshcut_sort", types, input_output_aliases={0: 0})(ranks)
    if not needs_positions:
        return [(jnp.moveaxis(ranks, -1, dimension) ^ _ranks(jnp.zeros((), key.dtype))).astype(key.dtype)]
    positions = jnp.moveaxis(positions, -1, dimension)
    return [jnp.take_along_axis(each, positions, dimension, mode="promise_in_bounds") for each in operands]


def _ranks(key: jax.Array) -> jax.Array:
    """Returns unsigned integers that are ordered as JAX orders the keys: both zeros alike, and all NaNs last."""
    if key.dtype.name in _INTEGERS:
        bits = lax.convert_element_type(key, np.uint32)
        return bits ^ _SIGN if jnp.issubdtype(key.dtype, np.signedinteger) else bits
    bits = lax.bitcast_convert_type(lax.convert_element_type(key, np.float32), np.uint32)
    ranks = jnp.where(jnp.equal(key, 0), _SIGN, jnp.where(bits < _SIGN, bits | _SIGN, ~bits))
    return jnp.where(jnp.isnan(key), ~np.uint32(0), ranks)
