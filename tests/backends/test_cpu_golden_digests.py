"""Records the bits that the CPU backend computes, so that they cannot change without the numerics saying so.

If a digest changes on purpose, raise `KERNELS_VERSION` and record the new ones. Runs that were started with
the old version are then refused, and do not silently continue with other bits.
"""

import hashlib
import math

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax

from meshcut.backends.kernels_version import KERNELS_VERSION
from meshcut.backends.native import attention, determinism
from meshcut.rules.attention.operation import Form
from tests.support import one_device

OWN_KERNELS = {("8", "chained"): "fc0302080c98e898", ("8", "grouped"): "0789f0e31b8c8fd7"}
"""By the kernels' version and the order of bfloat16's sums. They depend neither on the processor nor on jaxlib."""
XLA_KERNELS = {("8", "0.10.2"): "d086bee0645a60cb", ("8", "0.12.2"): "53d017d86d889684"}
"""By the kernels' version and jaxlib's, with AVX2. These also depend on XLA honouring Meshcut's flags."""


def scrambled(*shape):
    """Returns floats that depend on no library's random numbers."""
    words = np.arange(math.prod(shape), dtype=np.uint32) * np.uint32(2654435761)
    return (words / 2**31 - 1).astype(np.float32).reshape(shape)


def own_kernels(a, b, image):
    half = a.astype(jnp.bfloat16) @ b.astype(jnp.bfloat16)
    convolved = lax.conv_general_dilated(image, image[:, :, :3, :3], (2, 1), "SAME")
    narrow = image.astype(jnp.bfloat16)
    attentions = [attended(image, Form()), attended(narrow, Form()), attended(narrow, Form(rounds_weights=True))]
    return [a @ b, half, b.sum(0), convolved, *jax.tree.leaves(attentions)]


def attended(x, form):
    made = attention.forward(q := x[:, :, :, None], x, x, form=form)
    return made, attention.backward(q, x, x, *made, q, form=form, out_dtype=x.dtype)


def xla_kernels(a, b, image):
    return [a.sum(), a.sum(1), jnp.exp(a), jnp.tanh(b), lax.rsqrt(a + 2), jax.nn.softmax(a), a * a + a / 3]


def digest_of(function, order="chained"):
    arguments = [scrambled(37, 3000), scrambled(3000, 45), scrambled(4, 5, 20, 20)]
    executable = one_device.compile_local(function, arguments, pinned=one_device.summing(order) | {"isa": "avx2"})
    results = one_device.run(executable, arguments)
    return hashlib.sha256(b"".join(result.tobytes() for result in results)).hexdigest()[:16]


@pytest.mark.parametrize("order", one_device.ORDERS)
def test_the_bits_of_meshcuts_own_kernels_are_those_of_their_version(order):
    assert digest_of(own_kernels, order) == OWN_KERNELS[KERNELS_VERSION, order]


def test_the_bits_of_xlas_kernels_are_those_of_their_version():
    """With a jaxlib that is not listed, the failure gives the digest to record."""
    numerics = determinism.detect()
    assert digest_of(xla_kernels) == XLA_KERNELS.get((numerics["kernels"], numerics["jaxlib"]))
