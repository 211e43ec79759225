"""A job whose only collective is in a loop, and whose machines can be made to disagree on the number of trips."""

import contextlib
import os
import time

import jax
import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut


def spin(count):
    """Computes for a time that is proportional to `count`, and returns 0."""

    def many_cosines(_, value):
        return jax.lax.fori_loop(0, 100_000, lambda _, y: jnp.cos(y), value)

    value = jax.lax.fori_loop(0, count, many_cosines, 0.5)
    return (value > 2).astype(jnp.int32)


def build(mesh, marker="", diverges_at="", late_at="", late_s="0", late_spins=""):
    """The first machine to make that step's batch leaves out a trip, or is late. It creates `marker` as it does.

    It is late either with its batch, by `late_s`, or inside the step, by `late_spins` trips of a busy loop.
    """

    def is_first() -> bool:
        with contextlib.suppress(FileExistsError):
            os.mkdir(marker)
            return True
        return False

    def batch(step):
        is_late = str(step + 1) == late_at and is_first()
        time.sleep(float(late_s) if is_late else 0)
        trips = {"trips": np.int32(1 if str(step + 1) == diverges_at and is_first() else 2)}
        return trips | ({"spins": np.int32(late_spins if is_late else 0)} if late_spins else {})

    def step(state, batch):
        trips = batch["trips"] + (spin(batch["spins"]) if late_spins else 0)
        return {"x": jax.lax.fori_loop(0, trips, lambda _, x: 3 * x + x.sum(), state["x"])}, {}

    return meshcut.Job(mesh, lambda _: {"x": jnp.arange(1 << 20)}, batch, step, state_rules={"x": P(("data", "model"))})
