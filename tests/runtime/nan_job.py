"""A job whose state gains a NaN at a chosen step, beside values that only look like trouble."""

import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut


def build(mesh, nan_at="0"):
    def init(key):
        return {"weights": jnp.ones(7), "best": jnp.float32(jnp.inf), "history": jnp.full(30, jnp.nan), "count": 0}

    def batch(number):
        update = np.ones(7, np.float32)
        update[6] = np.nan if number + 1 == int(nan_at) else 1  # It lands on the last worker alone.
        return update

    def step(state, update):
        discarded = jnp.where(state["weights"] > 0, 0.0, jnp.sqrt(-state["weights"]))
        weights = (state["weights"] + discarded + update) * update / update  # In the padding, this is 0 / 0.
        history = state["history"].at[state["count"]].set(1.0)
        new = {"weights": weights, "best": state["best"] * 2, "history": history, "count": state["count"] + 1}
        return new, {"undefined": jnp.float32(jnp.nan)}

    return meshcut.Job(mesh, init, batch, step, {"weights": P("data"), "history": P("data")})
