"""A job whose only collective is in a loop, and whose machines can be made to disagree on the number of trips."""

import contextlib
import os
import time

import jax
import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut


def build(mesh, marker="", diverges_at="", late_at="", late_s="0"):
    """The first machine to make that step's batch leaves out a trip, or is late. It creates `marker` as it does."""

    def is_first() -> bool:
        with contextlib.suppress(FileExistsError):
            os.mkdir(marker)
            return True
        return False

    def batch(step):
        if str(step + 1) == late_at and is_first():
            time.sleep(float(late_s))
        return {"trips": np.int32(1 if str(step + 1) == diverges_at and is_first() else 2)}

    def step(state, batch):
        return {"x": jax.lax.fori_loop(0, batch["trips"], lambda _, x: 3 * x + x.sum(), state["x"])}, {}

    return meshcut.Job(mesh, lambda _: {"x": jnp.arange(1 << 20)}, batch, step, state_rules={"x": P(("data", "model"))})
