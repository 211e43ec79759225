"""A language model whose batch size and length change. It counts how often it has seen each token."""

import os
import time

import jax
import jax.numpy as jnp
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.data import Schedule, TokenFiles

TOKENS = 4096
SHAPES = {0: (4, 8), 6: (6, 8), 10: (2, 32), 14: (4, 8)}


def build(mesh, corpus, phases="4", hurry="", first_change="6"):
    shapes = list(SHAPES.items())[: int(phases)]
    shapes[1] = int(first_change), shapes[1][1]
    schedule = Schedule({first: TokenFiles(corpus, *shape) for first, shape in shapes})

    def batch(number):
        while number == 12 and hurry and not os.path.exists(hurry):
            time.sleep(0.05)
        return schedule(number)

    def init(key):
        return {"embed": jax.random.normal(key, (64, 8)), "seen": jnp.zeros(TOKENS + 1, jnp.int32)}

    def loss(embed, batch):
        return ((embed[batch["inputs"] % 64].cumsum(1) - embed[batch["targets"] % 64]) ** 2).mean()

    def step(state, batch):
        value, grads = jax.value_and_grad(loss)(state["embed"], batch)
        new = {"embed": state["embed"] - 0.1 * grads, "seen": state["seen"].at[batch["inputs"]].add(1)}
        return new, {"loss": value, "tokens": batch["inputs"].size}

    return meshcut.Job(mesh, init, batch, step, batch_rules={".*": P("data")}, shape_changes=schedule.shape_changes)
