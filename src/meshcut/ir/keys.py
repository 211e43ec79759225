"""Typed PRNG keys stay typed inside a program. On the wire, on disk and at its edges they are plain key data."""

from functools import cache
from typing import Any

import jax

from meshcut.ir.graph import ArrayType
from meshcut.sharding import Sharding


@cache
def stored_type(array: ArrayType) -> ArrayType:
    if not array.is_key:
        return array
    data = jax.eval_shape(jax.random.key_data, jax.ShapeDtypeStruct(*array))
    return ArrayType(data.shape, data.dtype)


def stored_sharding(sharding: Sharding, array: ArrayType) -> Sharding:
    """The words of one key are never split."""
    return Sharding(
        sharding.dims + ((),) * (stored_type(array).rank - array.rank), sharding.partial, sharding.reduce_op
    )


def to_stored(array: Any) -> Any:
    is_key = jax.dtypes.issubdtype(getattr(array, "dtype", float), jax.dtypes.prng_key)
    return jax.random.key_data(array) if is_key else array


def from_stored(data: Any, array: ArrayType) -> Any:
    return jax.random.wrap_key_data(data, dtype=array.dtype) if array.is_key else data
