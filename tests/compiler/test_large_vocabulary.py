"""A loss over a large vocabulary needs no room for its logits, however it is written."""

import jax
import jax.numpy as jnp
import numpy as np
import optax
import pytest

from meshcut.compiler.frontier import best_candidate
from meshcut.ir.control_flow import trips_of
from tests.passes.support import as_written, assert_unchanged, draw

EXAMPLES, LENGTH, WIDTH, VOCABULARY = 2, 256, 4, 1500


def picked(x, labels):
    return jnp.take_along_axis(x, labels[..., None], -1)[..., 0]


def masked_and_shifted(logits, labels):
    losses = optax.softmax_cross_entropy_with_integer_labels(logits[:, :-1], labels[:, 1:])
    return jnp.sum(losses * (labels[:, 1:] > 99)) / jnp.sum(labels[:, 1:] > 99)


def capped_with_z_loss(logits, labels):
    total = jax.nn.logsumexp(logits := 30 * jnp.tanh(logits / 30), -1)
    return jnp.mean(total - picked(logits, labels) + 1e-4 * total**2)


def indexed(logits, labels):
    return -jax.nn.log_softmax(logits)[jnp.arange(len(labels)), labels].mean()


LOSSES = {
    "integer labels": lambda x, y: optax.softmax_cross_entropy_with_integer_labels(x, y).mean(),
    "flat log_softmax": lambda x, y: -picked(jax.nn.log_softmax(x.reshape(-1, VOCABULARY)), y.ravel()).mean(),
    "smoothed": lambda x, y: optax.softmax_cross_entropy(
        x, optax.smooth_labels(jax.nn.one_hot(y, VOCABULARY), 0.1)
    ).mean(),
    "masked and shifted": masked_and_shifted,
    "shifted and flat": lambda x, y: LOSSES["flat log_softmax"](x[:, :-1], y[:, 1:]),
    "shifted and smoothed": lambda x, y: LOSSES["smoothed"](x[:, 2:], y[:, :-2]),
    "indexed": lambda x, y: -jax.nn.log_softmax(x)[np.arange(EXAMPLES)[:, None], jnp.arange(LENGTH), y].mean(),
    "shifted and indexed": lambda x, y: indexed(x[:, :-1].reshape(-1, VOCABULARY), y[:, 1:].ravel()),
    "capped with a z-loss": capped_with_z_loss,
}


def matmul_flops(region):
    def of(op):
        own = op.name == "dot_general" and 2 * WIDTH * max(each.type.size for each in (*op.operands, *op.results))
        return own + trips_of(op) * sum(map(matmul_flops, op.regions))

    return sum(map(of, region.ops))


@pytest.mark.parametrize("name", LOSSES)
def test_the_logits_are_neither_held_nor_computed_twice(name):
    def loss(x, table, labels):
        logits = x @ table.T
        return LOSSES[name](logits, labels), jnp.mean(logits.argmax(-1) == labels)

    step = jax.value_and_grad(loss, (0, 1), has_aux=True)
    labels = np.random.default_rng(0).integers(0, VOCABULARY, (EXAMPLES, LENGTH), np.int32)
    arguments = draw(EXAMPLES, LENGTH, WIDTH), draw(VOCABULARY, WIDTH), labels
    root, own_logits_bytes = as_written(step, *arguments), 4 * LENGTH * VOCABULARY
    best = best_candidate(root.in_one_batch(), own_logits_bytes / 2)
    assert best.estimated_bytes <= own_logits_bytes / 2, best.describe_rewrites()
    assert matmul_flops(best.problem.graph) < 1.15 * matmul_flops(root.graph), best.describe_rewrites()
    for rewrite in best.rewrites:
        root = root.then(rewrite)
    assert_unchanged(root, step, arguments)
