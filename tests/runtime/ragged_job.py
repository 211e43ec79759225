"""A job in integers whose batches differ in their rows and their length."""

import jax
import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut


def build(mesh, huge_at=-1, lengths=3, dtype="int32", modulus=7, hurry=None):
    def init(key):
        return {"table": jax.random.randint(key, (12, 8), 0, 9).astype(dtype), "seen": 0}

    def batch(number):
        shape = (2048, 2048) if number == int(huge_at) else (6 - (number % 7 == 6), 2 + number % lengths)
        return {"ids": np.random.default_rng(number).integers(0, 12, shape, np.int32)}

    def step(state, batch):
        rows = jnp.cumsum(state["table"][batch["ids"]], axis=1) % (int(modulus) if batch["ids"].shape == (6, 4) else 7)
        table = (state["table"].at[batch["ids"]].add(rows) * 3) % 1009
        return {"table": table, "seen": state["seen"] + batch["ids"].size}, {"rows": rows.sum((1, 2))[:6]}

    def evaluate(state, batch):
        return {"total": meshcut.Sum(state["table"][batch["ids"]].sum()), "tokens": meshcut.Sum(batch["ids"].size)}

    return meshcut.Job(
        mesh,
        init,
        batch,
        step,
        state_rules={"table": P(None, "model")},
        batch_rules={"ids": P("data")},
        evaluations={"valid": meshcut.Evaluation(evaluate, [batch(number) for number in (100, 101, 104)])},
    )
