"""A check is made wherever it is written, even where JAX's own transformations would drop it."""

import equinox as eqx
import jax
import pytest
from jax import lax
from jax.experimental import checkify

from tests.inspecting.test_effects import X, said_by


def layer(h, w):
    checkify.check(w > 0, "{} is negative", w)
    return h * w


def scanned(layer):
    return lambda weights: lax.scan(lambda h, w: (layer(h, w), None), 1.0, weights)[0]


def while_testing(test):
    return lambda x: lax.while_loop(lambda n: test(x[n], n) < 1, lambda n: n + 1, 0)


PLACES = {
    "a differentiated scan": jax.grad(scanned(layer)),
    "a call in it": jax.grad(scanned(jax.jit(layer))),
    "a checkpoint in it": jax.grad(scanned(jax.checkpoint(layer))),
    "a checkpoint around it": jax.grad(jax.checkpoint(scanned(layer))),
    "a branch in it": jax.grad(scanned(lambda h, w: lax.cond(w < 9, layer, lambda h, w: h, h, w))),
    "a scan in it": jax.grad(scanned(lambda h, w: h * scanned(layer)(w[None]))),
    "a second derivative": jax.hessian(scanned(layer)),
    "a counted loop": jax.grad(lambda x: lax.fori_loop(0, 3, lambda n, h: layer(h, x[n]), 1.0)),
    "the last test of a while": while_testing(lambda w, n: n + 0 * layer(1.0, w)),
    "the first test of a while": lambda x: while_testing(lambda w, n: n + 0 * layer(1.0, w))(x[1:]),
    "an error_if in a test": while_testing(lambda w, n: eqx.error_if(n, w < 0, "-1.25 is negative")),
}


@pytest.mark.parametrize("place", PLACES)
def test_a_check_fails_only_when_it_should(place):
    assert "-1.25 is negative" in (said_by(PLACES[place]).failed_check or "")
    assert said_by(PLACES[place], abs(X)).failed_check is None
