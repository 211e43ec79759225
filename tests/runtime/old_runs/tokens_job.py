"""The job of the later runs in this folder. It sums its tokens, so its state at any step can be written down."""

import os
from pathlib import Path

import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut


def build(mesh):
    tokens = meshcut.data.TokenFiles(Path(__file__).with_name("tokens.npy"), batch_size=2, length=4, seed=None)

    def batch(number):
        offset = number == int(os.environ.get("ALTERED_BATCH", -1))
        return {"tokens": tokens(number)["inputs"], "offset": np.int32(offset)}

    def init(key):
        return {"total": jnp.zeros(4, jnp.int32), "half": jnp.ones((), jnp.bfloat16)}

    def step(state, batch):
        total = state["total"] + batch["tokens"].sum(0) + batch["offset"]
        return {"total": total, "half": state["half"] / 2}, {"sum": total.sum()}

    return meshcut.Job(mesh, init, batch, step, {"total": P("data")}, {"tokens": P("data")})
