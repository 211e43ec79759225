"""Plain attention is fused whatever its spelling and surroundings, and near misses are left alone."""

from functools import partial

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax

from meshcut.ir.evaluate import evaluate
from meshcut.passes import FuseAttention
from meshcut.passes.attention import left_alone
from tests.passes.attentions import FUSED, LEFT_ALONE, LENGTH
from tests.passes.support import as_written
from tests.support.partitioned import assert_all_close, run_on_one_device

BATCH, HEADS, FEATURES = 6, 4, 5
TOKENS = (
    np.random.default_rng(0).integers(0, 4, (BATCH, LENGTH), np.int32) * (np.arange(BATCH, dtype=np.int32) > 0)[:, None]
)


def unrolled(layer, x, weights):
    for each in weights:
        x = layer(x, each)
    return x


def scanned(layer, x, weights):
    return lax.scan(lambda x, each: (layer(x, each), None), x, weights)[0]


SURROUNDINGS = {
    "scanned": scanned,
    "unrolled": unrolled,
    "checkpoints in a scan": lambda layer, *rest: scanned(jax.checkpoint(layer), *rest),
    "checkpoints": lambda layer, *rest: unrolled(jax.checkpoint(layer), *rest),
    "saved matmuls": lambda layer, *rest: scanned(
        jax.checkpoint(layer, policy=jax.checkpoint_policies.dots_saveable), *rest
    ),
    "nested scans": lambda layer, x, weights: scanned(partial(scanned, layer), x, jnp.stack([weights, weights])),
    "an ensemble": lambda layer, x, weights: jax.vmap(layer, (None, 0))(x, weights).sum(0),
}


def step_of(attention, surroundings=scanned, dtype=np.float32):
    def loss(weights, x, tokens):
        def layer(x, weights):
            q, k, v = (x @ each for each in weights.astype(dtype))
            return x + jnp.tanh(attention(q, k, v, tokens).astype(dtype))

        return jnp.square(surroundings(layer, x.astype(dtype), weights).astype(np.float32)).mean()

    draw = partial(np.random.default_rng(1).standard_normal, dtype=np.float32)
    arguments = draw((2, 3, FEATURES, FEATURES)) / 2, draw((BATCH, LENGTH, HEADS, FEATURES)), TOKENS
    return jax.value_and_grad(loss), arguments


def assert_fused(name, surroundings=scanned, dtype=np.float32):
    attention, band, pairs = FUSED[name]
    step, arguments = step_of(attention, surroundings, dtype)
    written = as_written(step, *arguments)
    assert left_alone(written.graph) == []
    graph = written.then(FuseAttention()).graph
    assert (
        max(each.type.size for op in graph.walk() if not op.regions for each in op.results) < BATCH * HEADS * LENGTH**2
    )
    for op in (op for op in graph.walk() if op.name.startswith("attention")):
        assert op.params["form"].band == band and op.operands[0].dtype == dtype
        assert sum(each.shape[-2:] == (LENGTH, LENGTH) for each in op.operands) == pairs
    got, wanted = (run_on_one_device(each, arguments) for each in (partial(evaluate, graph), step))
    assert_all_close(got, wanted, 1e-4 if dtype == np.float32 else 0.05, name)
    return graph


@pytest.mark.parametrize("name", FUSED)
def test_each_spelling_is_fused(name):
    assert_fused(name)


@pytest.mark.parametrize("surroundings", list(SURROUNDINGS)[1:])
def test_in_any_surroundings(surroundings):
    assert_fused("packed", SURROUNDINGS[surroundings])


@pytest.mark.parametrize("name", ["float32 softmax", "a gradient through the maximum", "jax.nn"])
def test_in_bfloat16_under_checkpoints(name):
    assert_fused(name, SURROUNDINGS["checkpoints in a scan"], jnp.bfloat16)


@pytest.mark.parametrize("name", LEFT_ALONE)
def test_a_near_miss_is_left_alone_with_its_reason(name):
    attention, reason = LEFT_ALONE[name]
    step, arguments = step_of(attention)
    written = as_written(step, *arguments)
    assert written.attempt(FuseAttention()) is None
    (found,) = left_alone(written.graph)
    assert reason in found.reason
