"""Lets arrays whose elements are narrower than a byte, such as int4, enter and leave an executable as uint8.

NumPy and checkpoints give each such element a byte, whereas XLA packs several into one. Passed as they are, these
arrays would be repacked through temporary copies at every save and restore, which no memory bound would cover.
"""

from collections.abc import Callable, Sequence
from typing import Any

import jax
import numpy as np
from jax import lax

from meshcut.ir import ArrayType


def boundary_dtype(dtype: Any) -> np.dtype:
    """Returns the dtype in which an executable takes and returns an array of `dtype`."""
    return np.dtype(np.uint8 if ArrayType((), np.dtype(dtype)).is_packed else dtype)


def on_bytes(function: Callable[..., Sequence[jax.Array]], dtypes: Sequence[Any]) -> Callable[..., list[jax.Array]]:
    """Wraps a function whose arguments have `dtypes`, so that it takes and returns their boundary dtypes."""

    def wrapped(*arguments: jax.Array) -> list[jax.Array]:
        narrowed = [_from_bytes(argument, np.dtype(dtype)) for argument, dtype in zip(arguments, dtypes, strict=True)]
        return [_to_bytes(result) for result in function(*narrowed)]

    return wrapped


def _from_bytes(array: jax.Array, dtype: np.dtype) -> jax.Array:
    if boundary_dtype(dtype) == dtype:
        return array
    return lax.bitcast_convert_type(array.astype(_unsigned(dtype)), dtype)


def _to_bytes(array: jax.Array) -> jax.Array:
    if boundary_dtype(array.dtype) == array.dtype:
        return array
    return lax.bitcast_convert_type(array, _unsigned(array.dtype)).astype(np.uint8)


def _unsigned(dtype: np.dtype) -> np.dtype:
    return np.dtype(f"uint{jax.dtypes.itemsize_bits(dtype)}")
