"""The importer counts the trips of a `while` loop that a counter limits."""

import jax
import jax.numpy as jnp
import pytest
from jax import lax

from meshcut.errors import BadInput
from meshcut.frontend.jax.from_jaxpr import import_jaxpr
from meshcut.frontend.jax.trip_counts import MOST_EXPECTED_TRIPS
from meshcut.rules import decomposition_for


def imported(function):
    return import_jaxpr(jax.make_jaxpr(function)(jnp.ones(3)), decomposition_for)


def loop(test, first=0, advance=lambda i: i + 1):
    return lambda x: lax.while_loop(lambda s: test(*s), lambda s: (advance(s[0]), s[1] / 2), (first, x))


def solver(most):
    return lambda x: jax.scipy.sparse.linalg.cg(lambda v: 2 * v, x, maxiter=most)[0]


LOOPS = {
    "up": (loop(lambda i, x: i < 300), 300),
    "inclusive, in threes": (loop(lambda i, x: i <= 10, 1, lambda i: i + 3), 4),
    "down": (loop(lambda i, x: i > 0, jnp.int32(12), lambda i: i - 1), 12),
    "bounds passed through a jit": (lambda x: jax.jit(lambda n: lax.fori_loop(2, n, lambda i, y: y / 2, x))(20), 18),
    "may end early": (solver(5), 5),
    "limit that is never met": (solver(10**6), MOST_EXPECTED_TRIPS),
    "no counter": (loop(lambda i, x: x.sum() > 0.1), None),
    "doubling": (loop(lambda i, x: i < 64, 1, lambda i: 2 * i), None),
    "either of two": (loop(lambda i, x: (i < 3) | (x.sum() > 0.1)), None),
}


@pytest.mark.parametrize("name", LOOPS)
def test_trips_of_a_while_loop(name):
    function, trips = LOOPS[name]
    (found,) = (op for op in imported(function).ops if op.name == "while")
    assert found.counted_trips == trips


def test_a_loop_may_test_very_many_conditions():
    def test(i, x):
        go_on = i < 7
        for _ in range(1500):
            go_on = go_on & go_on
        return go_on

    (found,) = (op for op in imported(loop(test)).ops if op.name == "while")
    assert found.counted_trips == 7


def noisy(x):
    return x + lax.rng_uniform(0.0, 1.0, x.shape)


@pytest.mark.parametrize(
    "function",
    [noisy, lambda x: lax.map(noisy, x), lambda x: lax.reduce(x, 0.0, lambda a, b: noisy(a + b), [0])],
    ids=["plain", "in a loop", "in a jaxpr that is kept"],
)
def test_numbers_from_hidden_state_are_refused(function):
    with pytest.raises(BadInput, match=r"(?s)rng_uniform.*Use jax.random.uniform"):
        imported(function)
