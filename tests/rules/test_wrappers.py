"""Checks primitives that wrap other code."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax

from tests.support.partitioned import QUICK, assert_matches_one_device


def with_a_ref(x):
    total = jax.new_ref(jnp.zeros_like(x))

    def add_row(row, _):
        total[row] += x[row] + total[row - 1]

    lax.fori_loop(1, 5, add_row, None)
    return total[...]


def square_root(x):
    def newton(f, guess):
        return lax.fori_loop(0, 20, lambda _, y: y - f(y) / (2 * y), guess)

    return lax.custom_root(lambda y: y**2 - x, jnp.ones_like(x), newton, lambda g, y: y / g(jnp.ones_like(y)))


def with_a_custom_gradient(x):
    f = jax.custom_vjp(jnp.sin)
    f.defvjp(lambda x: (jnp.sin(x), jnp.cos(x)), lambda cos, g: (2 * cos * g,), optimize_remat=True)
    return jax.grad(lambda x: f(x).sum())(x)


def scaled_product(x):
    narrow, scales = x.astype(jnp.bfloat16), jnp.full((5, 2), 2, jnp.bfloat16)
    numbers = (((1,), (1,)), ((), ()))
    return lax.scaled_dot(narrow, narrow, lhs_scale=scales, rhs_scale=scales, dimension_numbers=numbers)


CALLS = {
    "ref": with_a_ref,
    "custom_root": jax.grad(lambda x: square_root(x).sum()),
    "custom_vjp": with_a_custom_gradient,
    "composite": lax.composite(lambda x: x @ x.T, name="test.gram"),
    "linear_call": lambda x: jax.custom_derivatives.linear_call(lambda r, y: r * y, lambda r, y: r * y, x, x),
    "scaled_dot": scaled_product,
    "empty": lambda x: lax.empty(x.shape, x.dtype).at[:].set(x),
}


@pytest.mark.parametrize("name", CALLS)
def test_wrapper(name):
    assert_matches_one_device(CALLS[name], 1 + np.arange(40, dtype=np.float32).reshape(5, 8) % 3, **QUICK)
