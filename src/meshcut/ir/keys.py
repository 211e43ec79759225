"""Converts typed PRNG keys to and from their stored form.

Inside a program a key keeps its type. In messages, on disk, and as an argument or result it is plain key data: an
array of unsigned words with one more dimension. Every other array is stored as it is.
"""

from functools import cache
from typing import Any

import jax

from meshcut.ir.graph import ArrayType
from meshcut.sharding import Sharding


@cache
def stored_type(array: ArrayType) -> ArrayType:
    """Returns the type in which an array is stored."""
    if not array.is_key:
        return array
    data = jax.eval_shape(jax.random.key_data, jax.ShapeDtypeStruct(*array))
    return ArrayType(data.shape, data.dtype)


def stored_sharding(sharding: Sharding, array: ArrayType) -> Sharding:
    """Returns the sharding of an array's stored form. The words of one key are never split."""
    return Sharding(
        sharding.dims + ((),) * (stored_type(array).rank - array.rank), sharding.partial, sharding.reduce_op
    )


def to_stored(array: Any) -> Any:
    """Returns an array in its stored form."""
    is_key = jax.dtypes.issubdtype(getattr(array, "dtype", float), jax.dtypes.prng_key)
    return jax.random.key_data(array) if is_key else array


def from_stored(data: Any, array: ArrayType) -> Any:
    """Turns stored data back into an array of the given type."""
    return jax.random.wrap_key_data(data, dtype=array.dtype) if array.is_key else data
