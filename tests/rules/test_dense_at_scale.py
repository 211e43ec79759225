"""Checks that on 512 devices each holds about a 512th of a dense operation, whichever dimension is split."""

import jax
import jax.numpy as jnp
import pytest
from jax import lax

from tests.support.at_scale import assert_holds_a_share, split_on

N = 2048
CUBE = jax.ShapeDtypeStruct((N, N, N), jnp.float32)


def integers(x):
    return lax.bitcast_convert_type(x, jnp.int32)


@jax.custom_vjp
def clip_gradient(x):
    return x


clip_gradient.defvjp(lambda x: (x, None), lambda _, cotangent: (jnp.clip(cotangent, -1, 1),))


def gradient_of(function):
    return jax.grad(lambda x: jnp.sum(function(x) ** 2))


OF_ONE_ARRAY = {
    "elementwise": lambda x: jnp.where(x > 0, jnp.exp(x), x * x),
    "bits": lambda x: lax.population_count(integers(x) >> 3) ^ integers(x),
    "casts": lambda x: (x.astype(jnp.bfloat16), x.astype(jnp.complex64), lax.bitcast_convert_type(x, jnp.uint8)),
    "transpose": lambda x: x + x.transpose(2, 0, 1),
    "sums": lambda x: [x.sum(dim) for dim in (0, 1, 2, None)],
    "other reductions": lambda x: [x.max(0), x.min(1), x.prod(2), (x > 0).all(0), (x > 0).any(1)],
    "bit reductions": lambda x: [lax.reduce_xor(integers(x), (dim,)) for dim in range(3)],
    "softmax": lambda x: jax.nn.softmax(x, axis=1),
    "scan": lambda x: lax.scan(lambda carry, row: (jnp.tanh(carry + row), carry), x[0], x),
    "scan's gradient": gradient_of(lambda x: lax.scan(lambda carry, _: (jnp.sin(carry), None), x, length=2)[0]),
    "while": lambda x: lax.while_loop(lambda x: x.max() > 1, lambda x: x / 2, x),
    "cond": lambda x: lax.cond(x.sum() > 0, jnp.sin, lambda x: jnp.zeros_like(x), x),
    "checkpoint": gradient_of(jax.checkpoint(lambda x: jnp.sin(jnp.sin(x)))),
    "custom_jvp": gradient_of(jax.nn.relu),
    "custom_vjp": gradient_of(clip_gradient),
}


@pytest.mark.parametrize("dim", range(3))
@pytest.mark.parametrize("name", OF_ONE_ARRAY)
def test_one_array(name, dim):
    assert_holds_a_share(OF_ONE_ARRAY[name], CUBE, shardings=[split_on(dim)])


@pytest.mark.parametrize("dim", range(3))
@pytest.mark.parametrize(
    "make",
    [lambda v: jnp.broadcast_to(v[:, None], CUBE.shape), lambda v: lax.broadcasted_iota(jnp.int32, CUBE.shape, 1)],
    ids=["broadcast", "iota"],
)
def test_an_array_that_is_made_in_place(make, dim):
    vector = jax.ShapeDtypeStruct((N,), jnp.float32)
    assert_holds_a_share(make, vector, shardings=[split_on(0)], out_shardings=split_on(dim), slack=1.1)


@pytest.mark.parametrize("right", range(3))
@pytest.mark.parametrize("left", range(3))
def test_batched_product(left, right):
    assert_holds_a_share(jnp.matmul, CUBE, CUBE, shardings=[split_on(left), split_on(right)])


@pytest.mark.parametrize("split", range(2))
@pytest.mark.parametrize("long", "mkn")
def test_product_with_one_long_dimension(long, split):
    m, k, n = (1 << 24 if name == long else 512 for name in "mkn")
    operands = [jax.ShapeDtypeStruct(shape, jnp.float32) for shape in ((m, k), (k, n))]
    assert_holds_a_share(jnp.matmul, *operands, shardings=[split_on(split)] * 2)
