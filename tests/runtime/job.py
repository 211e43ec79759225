"""A small job that can be made slow, or wrong in several ways. None of that changes its bits."""

import os
import time

import jax
import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut


def build(mesh, hurry="", rate="0.05", fails_at="", flat_at="", busy_at="", spins="0", pace_s="0.2", slower_from="inf"):
    """Batches come slowly until the file `hurry` exists, so a run lasts as long as its test needs.

    While there is a file `hurry`.held, none comes from 100 after `slower_from` on.
    """

    def init(key):
        up, down, rest = jax.random.split(key, 3)
        weights = {"up": jax.random.normal(up, (10, 50)) / 4, "down": jax.random.normal(down, (50, 10)) / 8}
        return {"weights": weights, "key": rest, "count": jnp.zeros((), jnp.int32)}

    def batch(step):
        if hurry and not os.path.exists(hurry):
            time.sleep(float(pace_s) * (5 if step >= float(slower_from) else 1))
        while step >= float(slower_from) + 100 and os.path.exists(f"{hurry}.held"):
            time.sleep(0.05)
        if str(step) == fails_at:
            raise KeyError("no such shard")
        x = np.random.default_rng(step).standard_normal(7 if str(step) == flat_at else (14, 10))
        return {"x": x, "spins": np.int32(2**30 if str(step) == busy_at else int(spins))}

    def loss(weights, x):
        return ((jnp.tanh(x @ weights["up"]) @ weights["down"] - jnp.sin(x)) ** 2).mean()

    def step(state, batch):
        key, noise = jax.random.split(state["key"])
        x = batch["x"] + 0.01 * jax.random.normal(noise, batch["x"].shape)
        spun = jax.lax.fori_loop(0, batch["spins"], lambda _, y: jnp.cos(y @ y), jnp.eye(64)).sum()
        value, grads = jax.value_and_grad(loss)(state["weights"], x)
        weights = jax.tree.map(lambda w, g: w - float(rate) * g, state["weights"], grads)
        return {"weights": weights, "key": key, "count": state["count"] + 1}, {"loss": value, "spun": spun}

    return meshcut.Job(
        mesh,
        init,
        batch,
        step,
        state_rules={"up": P("data", "model"), "down": P("model")},
        batch_rules={"x": P("data")},
        evaluate=lambda state, x: {"loss": loss(state["weights"], x), "count": state["count"]},
        eval_batch=lambda step: np.ones((6, 10), np.float32),
    )
