"""The job of the run in this folder. Its integer state is exact, so its value at any step can be written down."""

import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut


def build(mesh):
    def init(key):
        return {"total": jnp.arange(6), "half": jnp.ones((), jnp.bfloat16)}

    def step(state, batch):
        return {"total": state["total"] + batch, "half": state["half"] / 2}, {"sum": state["total"].sum()}

    return meshcut.Job(mesh, init, lambda number: np.int32(number + 1), step, {"total": P("data")})
