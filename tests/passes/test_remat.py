"""Rematerialization saves memory, changes no result, and is chosen only when the cap calls for it."""

import dataclasses

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.compiler import Options, compile_job
from meshcut.compiler.proposals.remat import propose_remat
from meshcut.passes import PassDoesNotApply, RematerializeScans, RematerializeSegments
from tests.passes.support import as_written, assert_unchanged, draw

LAYERS = 6


def layer(x, w):
    hidden = jnp.tanh(x @ w)
    return x + jnp.sin(hidden * jax.lax.rsqrt((x * x).mean(-1, keepdims=True) + 1)) @ w.T


def scanned(weights, x):
    return jax.lax.scan(lambda x, w: (layer(x, w), None), x, weights)[0].sum()


def reversed_with_outputs(weights, x):
    x, means = jax.lax.scan(lambda x, w: (y := layer(x, w), jnp.tanh(y).mean(0)), x, weights, reverse=True)
    return x.sum() + (means * jnp.arange(LAYERS)[:, None]).sum()


def with_dropout_and_shared_weights(weights, x):
    def step(carry, _):
        key, mask_key = jax.random.split(carry[1])
        return (layer(carry[0], weights[0]) * jax.random.bernoulli(mask_key, 0.8, x.shape), key), None

    return jax.lax.scan(step, (x, jax.random.key(1)), None, LAYERS)[0][0].sum()


def nested(weights, x):
    def group(x, some):
        return jax.lax.scan(lambda x, w: (layer(x, w), None), x, some)[0], None

    return jax.lax.scan(group, x, weights.reshape(2, 3, *weights.shape[1:]))[0].sum()


def unrolled(weights, x):
    for w in weights:
        x = layer(x, w)
    return x.sum()


def with_skips_and_branches(weights, x):
    skips = []
    for w in weights[:3]:
        skips.append(x := layer(x, w))
    for w in weights[3:]:
        x = jax.lax.cond(x[0, 0] > 0, layer, lambda x, w: layer(-x, w), x + skips.pop(), w)
    return x.sum()


def accumulated(loss):
    """Returns a gradient with the user's own loop over microbatches around it."""

    def gradient(weights, x):
        halves = x.reshape(2, -1, x.shape[-1])
        return jax.lax.scan(lambda total, x: (total + jax.grad(loss)(weights, x), None), weights * 0, halves)[0]

    return gradient


LOSSES = (scanned, reversed_with_outputs, with_dropout_and_shared_weights, nested, unrolled, with_skips_and_branches)
GRADIENTS = {loss.__name__: jax.value_and_grad(loss, (0, 1)) for loss in LOSSES}
GRADIENTS |= {f"accumulated {loss.__name__}": accumulated(loss) for loss in (scanned, unrolled)}
ARGUMENTS = draw(LAYERS, 10, 70), draw(200, 10)


@pytest.mark.parametrize("name", GRADIENTS)
def test_it_halves_the_memory_and_changes_no_result(name):
    original = variant = as_written(GRADIENTS[name], *ARGUMENTS)
    for _ in range(2):  # A loop inside a loop takes a second pass.
        variant = min([variant, *propose_remat(variant, 0)], key=lambda each: each.least_bytes)
    assert variant.least_bytes < 0.5 * original.least_bytes
    assert_unchanged(variant, GRADIENTS[name], ARGUMENTS)


@pytest.mark.parametrize("loss", [scanned, unrolled])
def test_it_needs_no_more_than_a_checkpoint_around_each_layer(loss, monkeypatch):
    automatic = next(propose_remat(as_written(jax.grad(loss), *ARGUMENTS), 0))
    monkeypatch.setitem(loss.__globals__, "layer", jax.checkpoint(layer))
    by_hand = as_written(jax.grad(lambda *arguments: loss(*arguments)), *ARGUMENTS)
    assert automatic.least_bytes <= 1.1 * by_hand.least_bytes and automatic.work_s <= by_hand.work_s


def test_the_plan_names_the_layer_and_not_the_norm_that_has_most_of_its_operations():
    def norm(x):
        for _ in range(10):
            x = (x - x.mean(-1, keepdims=True)) / x.std(-1, keepdims=True)
        return x

    class Block:
        def __call__(self, x, w):
            return x + norm(x) @ w @ w.T, None

    graph = as_written(jax.grad(lambda w, x: jax.lax.scan(Block(), x, w)[0].sum()), *ARGUMENTS).graph
    line = Block.__call__.__code__.co_firstlineno + 1
    assert f"activations of `Block` (test_remat.py:{line})" in RematerializeScans((0,)).describe(graph)


@pytest.mark.parametrize(
    "rewrite",
    [RematerializeScans((1,)), RematerializeSegments(9, ()), RematerializeSegments(0, ((3, 2),))],
    ids=repr,
)
def test_choices_for_another_program_are_refused(rewrite):
    with pytest.raises(PassDoesNotApply):
        as_written(jax.grad(scanned), *ARGUMENTS).then(rewrite)


def test_a_job_recomputes_only_under_a_cap_that_needs_it_and_its_plan_replays():
    def step(weights, x):
        return weights - jax.grad(scanned)(weights, x), {}

    batch = np.zeros((8192, 64), np.float32)
    job = meshcut.Job({"data": 2}, lambda _: jnp.ones((24, 64, 512)), lambda _: batch, step, {}, {"": P("data")})
    roomy = compile_job(job, Options(memory=10**10, cache=False))
    options = Options(memory=roomy.peak_bytes // 4, cache=False, microbatches=1)
    tight = compile_job(job, options)
    assert roomy.bundle.rewrites == ()
    assert "recompute" in tight.bundle.rewrites[0] and "test_remat.py" in tight.bundle.rewrites[0]
    assert compile_job(job, dataclasses.replace(options, replay=tight.plan_file)).bundle.figures == tight.bundle.figures
    with pytest.raises(meshcut.DoesNotFit, match="Without --as-written"):
        compile_job(job, dataclasses.replace(options, as_written=True))
