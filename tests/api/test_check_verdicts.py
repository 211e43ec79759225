"""`meshcut check` sees a wrong update however small the step is, and does not mistake rounding noise for a fault."""

import dataclasses

import jax
import jax.numpy as jnp
import numpy as np
import optax
import pytest
from jax.sharding import PartitionSpec as P

import meshcut
import meshcut.rules.ops
from meshcut.api.checking.rounding import perturbed
from meshcut.rules.registry import RULES


def training_job(loss, shapes, optimizer, **fields):
    def init(key):
        keys = jax.random.split(key, len(shapes))
        weights = {name: jax.random.normal(key, shapes[name]) / 4 for name, key in zip(shapes, keys, strict=True)}
        return {"weights": weights, "moments": optimizer.init(weights)}

    def step(state, x):
        value, gradients = jax.value_and_grad(loss)(state["weights"], x)
        updates, moments = optimizer.update(gradients, state["moments"])
        return {"weights": optax.apply_updates(state["weights"], updates), "moments": moments}, {"loss": value}

    def batch(step):
        return np.random.default_rng(step).standard_normal((96, 16), np.float32)

    rules = {"weights/up": P(None, "model")}
    return meshcut.Job({"data": 3, "model": 2}, init, batch, step, rules, {"": P("data")}, **fields)


def mlp(rate, dtype=jnp.float32, **fields):
    def loss(w, x):
        hidden = jax.nn.gelu(x.astype(dtype) @ w["up"].astype(dtype))
        return ((hidden @ w["down"].astype(dtype) - jnp.sin(x)) ** 2).mean()

    return training_job(loss, {"up": (16, 64), "down": (64, 16)}, optax.sgd(rate), **fields)


def attention():
    """A softmax ignores the key bias, so its gradient is rounding noise, and Adam magnifies that."""

    def loss(w, x):
        scores = (x @ w["up"]) @ (x @ w["key"] + w["key_bias"]).T
        scores = meshcut.constrain(scores, P("data"))  # Left whole, the sums would round exactly as on one device.
        return ((jax.nn.softmax(scores) @ x - jnp.sin(x)) ** 2).mean()

    return training_job(loss, {"up": (16, 8), "key": (16, 8), "key_bias": (8,)}, optax.adam(1e-3))


@pytest.fixture
def scale_gradients(monkeypatch, tmp_path):
    """Plants a rule that multiplies every matmul of the backward pass by a factor."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    good = RULES["dot_general"]

    def plant(factor):
        def rule(op):
            wrong = dataclasses.replace(good(op), lower=lambda local, *blocks: local.apply(*blocks) * factor)
            return wrong if op.source.is_backward else good(op)

        monkeypatch.setitem(RULES, "dot_general", rule)

    return plant


def failed_leaves(job, steps=1):
    return {each.leaf for each in meshcut.check(job, steps=steps, virtual=True, force_rewrites=False).failures}


@pytest.mark.parametrize(
    ("rate", "dtype", "factor"), [(1e-4, jnp.float32, 0), (1e-2, jnp.float32, 0.99), (0.1, jnp.bfloat16, 0.75)]
)
def test_a_wrong_gradient_fails_though_the_weights_barely_move(rate, dtype, factor, scale_gradients):
    assert not failed_leaves(mlp(rate, dtype), steps=3)
    scale_gradients(factor)
    assert failed_leaves(mlp(rate, dtype)) == {"weights/up", "weights/down"}


def test_a_leaf_that_is_only_noise_passes_and_the_result_says_so():
    result = meshcut.check(attention(), steps=3, virtual=True, force_rewrites=False)
    assert result.passed
    assert {each.leaf.split("/")[-1] for each in result.comparisons if each.inconclusive} == {"key_bias"}
    assert "key_bias" in str(result)


def test_a_mesh_that_adds_bfloat16_more_accurately_than_one_device_passes():
    def step(table, x):
        return table.at[np.zeros(len(x), int)].add(x.astype(jnp.bfloat16)), {}

    init, batch = lambda key: jnp.zeros(2, jnp.bfloat16), lambda step: np.ones(1200, np.float32)
    result = meshcut.check(
        meshcut.Job({"data": 6}, init, batch, step, {}, {"": P("data")}), virtual=True, force_rewrites=False
    )
    assert result.passed and result.comparisons[-1].noise


def test_noise_in_one_leaf_does_not_excuse_another(scale_gradients):
    scale_gradients(0.99)
    assert failed_leaves(attention()) >= {"moments/0/mu/up", "moments/0/mu/key"}


def test_an_update_too_small_to_store_is_not_vouched_for():
    result = meshcut.check(mlp(1e-14), virtual=True, force_rewrites=False)
    assert result.passed and "would not be seen" in str(result)


def test_ordinary_noise_does_not_excuse_a_tolerance_that_the_job_made_tight():
    assert failed_leaves(mlp(1.0, rtol=1e-12))


def test_a_perturbation_keeps_ties_whole_numbers_and_types():
    tree = {"floats": np.float32([0.3, -0.3, 0.3, 0.7, 0, 1, np.inf]), "weak": 0.3, "ids": np.arange(3)}
    moved = perturbed(tree, 1e-3, seed=0)
    assert jax.tree.map(jax.typeof, moved) == jax.tree.map(jax.typeof, tree)
    assert moved["floats"][0] == -moved["floats"][1] == moved["floats"][2] != tree["floats"][0]
    np.testing.assert_allclose(moved["floats"], tree["floats"], rtol=1e-3)
    np.testing.assert_array_equal(moved["floats"][4:], tree["floats"][4:])
