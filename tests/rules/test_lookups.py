"""Checks gather and scatter as researchers write them. The fuzzer covers arbitrary dimension numbers."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest

from tests.support.partitioned import QUICK, assert_matches_one_device, forced_program, problem_of, run_poisoned

RNG = np.random.default_rng(0)
TABLE = RNG.integers(-9, 10, (13, 5)).astype(np.float32)
TOKENS = RNG.integers(-15, 16, (7, 9)).astype(np.int32)
"""Some count from the end, some are out of range, and many repeat."""
UPDATES = RNG.integers(1, 3, (7, 9, 5)).astype(np.float32)


@pytest.mark.parametrize("mode", ["clip", "fill"])
def test_embedding_and_its_gradient(mode):
    def loss(table, tokens, weights):
        return (table.at[tokens].get(mode=mode, fill_value=2) * weights).sum()

    assert_matches_one_device(jax.value_and_grad(loss), TABLE, TOKENS, UPDATES, **QUICK)


@pytest.mark.parametrize("mode", ["clip", "drop"])
@pytest.mark.parametrize("method", ["set", "add", "subtract", "multiply", "min", "max"])
def test_every_scatter(method, mode):
    assert_matches_one_device(lambda x, i, y: getattr(x.at[i], method)(y, mode=mode), TABLE, TOKENS, UPDATES, **QUICK)


@pytest.mark.parametrize("method", ["set", "min", "max"])
def test_scatter_of_bools(method):
    assert_matches_one_device(lambda x, i, y: getattr(x.at[i], method)(y), TABLE > 0, TOKENS[:2], UPDATES[:2] > 1)


def test_gather_keeps_negative_zero_and_nan():
    table = np.array([-0.0, np.nan, 0.0, -np.inf, 1.0] * 3, np.float32)
    assert_matches_one_device(lambda x, i: x.at[i].get(mode="clip").view(np.int32), table, TOKENS, seeds=range(8))


def test_updates_with_an_empty_index_vector_all_count():
    def add_to_the_first(x, indices, updates):
        return jax.lax.scatter_add(x, indices, updates, jax.lax.ScatterDimensionNumbers((), (0,), ()))

    arguments = np.zeros(5, np.int32), np.zeros((9, 0), np.int32), np.arange(9, dtype=np.int32)
    program = forced_program(problem_of(add_to_the_first, arguments, {"x": 2, "y": 3}), seed=0)
    np.testing.assert_array_equal(run_poisoned(program, arguments)[0], [36, 0, 0, 0, 0])


def test_gradient_of_overwriting_with_duplicates():
    assert_matches_one_device(
        jax.grad(lambda x, y, i: (x.at[i].set(y) ** 2).sum(), (0, 1)), TABLE, UPDATES, TOKENS, **QUICK
    )


CALLS = {
    "one window": lambda x, i: (x.at[2:-1, 1:].add(x[3:, :-1]), x.at[:, :2].set(7.0), x.at[::2].multiply(2.0)),
    "two index arrays": lambda x, i: x.at[i, i[::-1] // 3].get(mode="fill", fill_value=0),
    "windows under vmap": lambda x, i: jax.vmap(lambda a, b: jax.lax.dynamic_slice(x, (a, b), (4, 2)))(i[0], i[1]),
    "apply": lambda x, i: x.at[i[0]].apply(lambda y: 2 * y + 1),
    "no indices": lambda x, i: (x[i[:0]], x.at[i[:0]].add(1.0)),
    "segment sum": lambda x, i: jax.ops.segment_sum(x[:9], i[0], num_segments=11),
    "bincount": lambda x, i: jnp.bincount(i.ravel(), length=14),
    "searchsorted": lambda x, i: jnp.searchsorted(jnp.sort(x[:, 0]), i),
    "unique": lambda x, i: jnp.unique(i, size=20, fill_value=99, return_counts=True),
    "nonzero": lambda x, i: jnp.nonzero(i > 3, size=30),
    "repeat": lambda x, i: jnp.repeat(x[:9], i[0] % 3, axis=0, total_repeat_length=12),
    "keys": lambda x, i: (keys := jax.random.split(jax.random.key(1), 13)).at[i[0]].set(keys[i[1]]),
}


@pytest.mark.parametrize("name", CALLS)
def test_library_calls(name):
    assert_matches_one_device(CALLS[name], TABLE, TOKENS, **QUICK)
