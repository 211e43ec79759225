"""The dtypes, shapes and values that fuzzed jobs are made of.

Floats are small multiples of a half, zeros of both signs, infinities and NaNs. Sums of these do not depend on the
order of their terms, so a job gives the same bits on every mesh and the fuzzer needs no tolerance to hide behind.
"""

import math
from random import Random

import jax
import jax.numpy as jnp
import numpy as np

PACKED = ("int2", "uint2", "int4", "uint4", "float4_e2m1fn")
FLOAT8 = ("e3m4", "e4m3", "e4m3b11fnuz", "e4m3fn", "e4m3fnuz", "e5m2", "e5m2fnuz", "e8m0fnu")
COMMON = ("bool", "int8", "uint8", "int16", "uint16", "int32", "uint32", "float16", "bfloat16", "float32", "complex64")
WIDE = ("int64", "uint64", "float64", "complex128")


def draw_dtype(rng: Random, x64: bool) -> str:
    """Draws any dtype that JAX has. The 64-bit ones exist only in its x64 mode."""
    families = [PACKED, [f"float8_{name}" for name in FLOAT8], COMMON, COMMON, ("float32", "bfloat16", "int32")]
    return rng.choice(WIDE if x64 and rng.random() < 0.6 else rng.choice(families))


def draw_shape(rng: Random) -> tuple[int, ...]:
    """Draws a shape that most meshes do not divide. A few are empty, and a few are worth splitting for speed."""
    shape = [rng.choice((1, 2, 3, 4, 5, 6, 7, 8, 13)) for _ in range(rng.choice((0, 1, 1, 2, 2, 2, 3)))]
    if shape and (chance := rng.random()) < 0.35:
        shape[rng.randrange(len(shape))] = 0 if chance < 0.05 else rng.choice((257, 1000, 50_001))
    return tuple(shape)


def is_float(dtype: object) -> bool:
    return jnp.issubdtype(dtype, jnp.floating)


def is_integer(dtype: object) -> bool:
    return jnp.issubdtype(dtype, jnp.integer)


def ordinary_values(dtype: str) -> np.ndarray:
    """Returns finite values of the dtype, with the extremes of an integer type."""
    if dtype == "bool":
        return np.array([False, True, True])
    if is_integer(dtype):
        low, high = int(jnp.iinfo(dtype).min), int(jnp.iinfo(dtype).max)
        return np.array([low, high, *(value for value in (-1, 0, 1, 2, 3) if low <= value <= high)], dtype)
    if not is_float(dtype):
        return np.array([0, 1, -1j, 2 + 0.5j, -1 - 2j], dtype)
    return _representable([0.0, -0.0, 0.5, 1, -1, 2, -2], dtype)


def special_values(dtype: str) -> np.ndarray:
    """Returns those of the infinities and NaN that the dtype has."""
    return _representable([math.inf, -math.inf, math.nan] if is_float(dtype) else [], dtype)


def _representable(values: list[float], dtype: str) -> np.ndarray:
    wanted = np.array(values, np.float32)
    with np.errstate(invalid="ignore"):
        cast = wanted.astype(dtype)
    back = cast.real.astype(np.float32)
    return cast[(back == wanted) | (np.isnan(back) & np.isnan(wanted))]


def host_array(rng: np.random.Generator, shape: tuple[int, ...], dtype: str, special_share: float = 0.0) -> np.ndarray:
    """Returns a NumPy array of which about `special_share` is infinite or NaN."""
    ordinary, special = ordinary_values(dtype), special_values(dtype)
    index = rng.integers(len(ordinary), size=shape, dtype=np.uint8)
    if len(special) and special_share:
        is_special = rng.random(shape) < special_share
        index = np.where(is_special, len(ordinary) + rng.integers(len(special), size=shape), index)
    return np.asarray(np.concatenate([ordinary, special])[index])


def traced_array(key: jax.Array, shape: tuple[int, ...], dtype: str) -> jax.Array:
    """Returns ordinary values that depend on the key and on their position. It compiles faster than `jax.random`."""
    values = ordinary_values(dtype)
    position = jnp.arange(math.prod(shape), dtype=jnp.uint32).reshape(shape)
    scrambled = ((position + jax.random.key_data(key)[1]) * np.uint32(2654435761)) >> 13
    return jnp.asarray(values)[scrambled % len(values)]
