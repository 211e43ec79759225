"""Makes the executable round every product, as the program says, without storing it.

XLA lets LLVM fuse a product into a sum that reads it, and a fused multiply-add leaves the product unrounded. Which one
of `a * c - b * c` is fused depends on the code around it, so the difference can miss zero where `a == b`, and its root
be NaN. A select between the two operations prevents that on every platform. It stays inside XLA's fusion, and changes
nothing but the payload of a NaN. journal/rounded-products.md has the alternatives.
"""

import jax
import jax.numpy as jnp
from jax import lax


def rounded(product: jax.Array) -> jax.Array:
    """Returns a product in a form that no sum can be fused with."""
    if jnp.issubdtype(product.dtype, jnp.complexfloating):
        return lax.complex(rounded(lax.real(product)), rounded(lax.imag(product)))
    if not jnp.issubdtype(product.dtype, jnp.floating) or product.dtype.itemsize == 1:
        return product  # No processor fuses arithmetic on such narrow floats, and some of them have no NaN.
    return lax.select(lax.ne(product, product), lax.full_like(product, jnp.nan), product)
