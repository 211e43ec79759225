"""Primitives that XLA cannot compile inside a `shard_map`, written with others."""

import jax
import jax.numpy as jnp
from jax import lax


def multiply_high(x: jax.Array, y: jax.Array) -> jax.Array:
    """The upper word of a product, by long multiplication on half words."""
    half = jnp.asarray(4 * x.dtype.itemsize, x.dtype)
    low = (1 << half) - 1
    first = (x >> half) * (y & low) + lax.shift_right_logical((x & low) * (y & low), half)
    second = (x & low) * (y >> half) + (first & low)
    return (x >> half) * (y >> half) + (first >> half) + (second >> half)


KERNELS = {"mulhi": multiply_high}
