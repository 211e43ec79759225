"""Keeps tensors of 64 bits in a state or a batch whose leaves have 32, as JAX's do by default.

Such a tensor has two leaves. The one with its name holds it in 32 bits, for exports and `--init-from`. The other holds
its exact bits, which count for as long as they agree with the first.
"""

from collections.abc import Mapping
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.job.model_folder import EXACT as EXACT


def split(name: str, array: Any) -> dict[str, Any]:
    """Returns the leaves for a tensor of the state."""
    narrow = jax.dtypes.canonicalize_dtype(array.dtype)
    if narrow == array.dtype:
        return {name: jnp.asarray(array)}
    with jax.enable_x64():
        parts = jnp.stack([array.real, array.imag], -1) if array.dtype.kind == "c" else jnp.asarray(array)
        return {name: jnp.asarray(array).astype(narrow), EXACT + name: lax.bitcast_convert_type(parts, jnp.uint32)}


def bits_of(array: np.ndarray) -> np.ndarray:
    """Returns the second leaf for one of the host's arrays, as a batch needs it."""
    parts = (2, 2) if array.dtype.kind == "c" else (2,)
    return np.ravel(array).view(np.uint32).reshape(*array.shape, *parts)


def join(name: str, dtype: Any, state: Mapping[str, Any]) -> Any:
    """Returns the tensor that `split` made leaves of."""
    if EXACT + name not in state:
        return state[name]
    with jax.enable_x64():
        exact = lax.bitcast_convert_type(state[EXACT + name], jnp.float64 if dtype.kind == "c" else dtype)
        exact = lax.complex(exact[..., 0], exact[..., 1]) if dtype.kind == "c" else exact
        narrow = jnp.asarray(state[name])
        return jnp.where(exact.astype(narrow.dtype) == narrow, exact, narrow.astype(dtype))


def converted(array: Any, dtype: Any) -> Any:
    """Returns an array in a dtype that may have 64 bits."""
    with jax.enable_x64():
        return jnp.asarray(array).astype(dtype)
