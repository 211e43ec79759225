"""Checks sort, top-k and argmax where ties, NaNs and padding could change the answer."""

import itertools

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax
from jax.sharding import PartitionSpec as P

from meshcut.rules.ops.sorting import merge_exchange
from tests.support.partitioned import QUICK, assert_matches_one_device

SPECIAL = np.array([np.nan, -np.nan, np.inf, -np.inf, 0.0, -0.0, 1.0], np.float32)
MIXED = np.random.default_rng(0).choice(SPECIAL, (5, 17))
MIXED[1], MIXED[2], MIXED[3] = -np.inf, -np.nan, np.inf


@pytest.mark.parametrize("count", range(1, 14))
def test_the_network_sorts_every_sequence_of_zeros_and_ones(count):
    rows = np.array(list(itertools.product([0, 1], repeat=count)))
    for partners in merge_exchange(count):
        assert [partners[partner] for partner in partners] == list(range(count))
        rows = np.where(np.arange(count) < partners, rows & rows[:, partners], rows | rows[:, partners])
    assert (np.diff(rows) >= 0).all()


def on_special_values(function, x, mesh):
    """Compares floats as bits, which a partial sum cannot pass through. It could turn -0.0 into 0.0."""
    shardings = [P(*[None] * (x.ndim - 1), tuple(mesh))]
    assert_matches_one_device(
        lambda bits: function(bits.view(np.float32)), x.view(np.int32), mesh=mesh, shardings=shardings, seeds=range(2)
    )


CALLS = {
    "argmax": lambda x: (jnp.argmax(x, 1), jnp.argmin(x, 1), jnp.argmax(x), jnp.argmax(x > 0, 1)),
    "argsort": lambda x: (jnp.argsort(x, 1), jnp.argsort(x, 0, descending=True)),
    "sort": lambda x: jnp.sort(x).view(np.int32),
    "top-k": lambda x: lax.top_k(x, 6),
    "top-k of everything": lambda x: lax.top_k(x, 17),
    "narrow top-k": lambda x: lax.top_k(x.astype(jnp.bfloat16), 3),
}


@pytest.mark.parametrize("mesh", [{"x": 2, "y": 3, "z": 2}, {"x": 7}], ids=str)
@pytest.mark.parametrize("name", CALLS)
def test_special_values(name, mesh):
    on_special_values(CALLS[name], MIXED, mesh=mesh)


@pytest.mark.parametrize(("k", "length"), [(9000, 19_001), (33_000, 40_001)], ids=["merged", "sorted"])
def test_a_large_k(k, length):
    x = np.random.default_rng(1).choice(np.array([np.nan, np.inf, -np.inf, -2, -1, 0, 1], np.float32), length)
    on_special_values(lambda x: lax.top_k(x, k), x, mesh={"x": 2, "y": 3})


def test_top_k_of_a_long_line():
    x = np.random.default_rng(1).integers(0, 1 << 16, (2, 300_001)).astype(np.float32)
    assert_matches_one_device(lambda x: lax.top_k(x.T, 40, axis=0), x, mesh={"x": 2})


def test_gradients():
    def loss(x):
        return (jnp.sort(x, 1) * jnp.arange(17)).sum() + (lax.top_k(x, 3)[0] ** 2).sum() + jnp.median(x)

    assert_matches_one_device(jax.grad(loss), np.random.default_rng(2).normal(size=(5, 17)).astype(np.float32), **QUICK)


@pytest.mark.parametrize("dtype", [jnp.float8_e4m3fn, jnp.float8_e5m2fnuz])
def test_extremes_of_floats_that_have_no_infinity(dtype):
    def extremes(x):
        return [each.astype(np.float32) for each in (lax.cummax(x, 0), lax.cummin(x, 1, reverse=True))]

    assert_matches_one_device(extremes, (np.arange(91).reshape(13, 7) % 9 - 4).astype(dtype), rtol=0)
