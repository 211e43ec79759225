"""A job whose attention scores are far larger than everything else, in `step` and in `evaluate`."""

import jax
import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut


def build(mesh, rows="4"):
    def layer(x, weight):
        scores = jax.nn.soft_sign((x @ weight) @ x.mT / 50) * 50  # This keeps the attention from being fused.
        return x + jax.nn.softmax(scores) @ x, None

    def loss(weights, x):
        return (jax.lax.scan(layer, x, weights)[0] ** 2).mean()

    def step(weights, x):
        value, grads = jax.value_and_grad(loss)(weights["layers"], x)
        return {"layers": weights["layers"] - 0.1 * grads}, {"loss": value}

    def batch(step):
        return np.random.default_rng(step).standard_normal((int(rows), 2048, 8), np.float32)

    return meshcut.Job(
        mesh,
        lambda key: {"layers": jax.random.normal(key, (2, 8, 8), jnp.float32) / 8},
        batch,
        step,
        batch_rules={"": P("data")},
        evaluate=lambda weights, x: {"loss": loss(weights["layers"], x)},
        eval_batch=batch,
    )
