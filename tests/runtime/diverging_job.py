"""A job whose only collective is in a loop, and whose machines can be made to disagree on the number of trips."""

import contextlib
import os
import time

import jax
import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.runtime.loader import ring


def spin(count):
    """Computes for a time that is proportional to `count`, and returns 0."""

    def many_cosines(_, value):
        return jax.lax.fori_loop(0, 100_000, lambda _, y: jnp.cos(y), value)

    value = jax.lax.fori_loop(0, count, many_cosines, 0.5)
    return (value > 2).astype(jnp.int32)


def alter_after_hashing(name: str, value: int) -> None:
    """Changes the next block of a leaf on its way to this machine's workers, as a fault of memory would."""
    block_of = ring.block_of

    def altered(whole, leaf, rank):
        if leaf.name == name:
            ring.block_of, whole = block_of, np.full_like(whole, value)
        return block_of(whole, leaf, rank)

    ring.block_of = altered


def build(mesh, marker="", diverges_at="", diverges_in="batch", late_at="", late_s="0", late_spins=""):
    """The first machine to make that step's batch leaves out a trip, or is late. It creates `marker` as it does.

    The trip is left out in its "batch", or in its "memory", where only the engine can notice.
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
        diverges = str(step + 1) == diverges_at and is_first()
        if diverges and diverges_in == "memory":
            alter_after_hashing("trips", 1)
        if is_late and late_spins:
            alter_after_hashing("spins", int(late_spins))
        trips = {"trips": np.int32(1 if diverges and diverges_in == "batch" else 2)}
        return trips | ({"spins": np.int32(0)} if late_spins else {})

    def step(state, batch):
        trips = batch["trips"] + (spin(batch["spins"]) if late_spins else 0)
        return {"x": jax.lax.fori_loop(0, trips, lambda _, x: 3 * x + x.sum(), state["x"])}, {}

    return meshcut.Job(mesh, lambda _: {"x": jnp.arange(1 << 20)}, batch, step, state_rules={"x": P(("data", "model"))})
