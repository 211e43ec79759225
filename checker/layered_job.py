"""The checker's second job, for what the first is too small to reach.

Its matmuls are large enough for the spare thread, its shards for direct writes, and its stack of layers for transfers
in the background. The batch sets a loop's trips, so machines can be made to disagree on them.
"""

import os
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import jax
import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

LAYERS, WIDTH, ROWS, BUCKETS = 6, 384, 1801, 1_000_003


def _trips() -> int:
    """The checker leaves a note for one machine, which then gets one batch wrong."""
    if controls := os.environ.get("CHECKER_CONTROLS"):
        for note in Path(controls).parent.glob("trips-*"):
            note.unlink()
            return int(note.name.removeprefix("trips-"))
    return 2


def _alter_trips_after_hashing() -> None:
    """For another note, the trips change in this machine's memory, where only the engine can notice."""
    controls = os.environ.get("CHECKER_CONTROLS")
    for note in Path(controls).parent.glob("memory-trips-*") if controls else ():
        note.unlink()
        _alter_next_block("trips", int(note.name.removeprefix("memory-trips-")))


def _alter_next_block(name: str, value: int) -> None:
    ring = sys.modules["meshcut.runtime.loader.ring"]
    block_of = ring.block_of

    def altered(whole, leaf, rank):
        if leaf.name == name:
            vars(ring)["block_of"], whole = block_of, np.full_like(whole, value)
        return block_of(whole, leaf, rank)

    vars(ring)["block_of"] = altered


def build(mesh, pace_s="0.15"):
    def init(key):
        layers = jax.random.normal(key, (LAYERS, WIDTH, WIDTH)) / WIDTH**0.5
        return {"layers": layers, "history": jnp.zeros(BUCKETS, jnp.uint32)}

    def batch(number):
        time.sleep(float(pace_s))
        _alter_trips_after_hashing()
        draws = np.random.default_rng(number)
        x, ids = draws.standard_normal((ROWS, WIDTH), np.float32), draws.integers(0, BUCKETS, ROWS, np.int32)
        return {"x": x, "ids": ids, "trips": np.int32(_trips())}

    def loss(layers, x):
        y, _ = jax.lax.scan(lambda y, layer: (y + 0.1 * jnp.tanh(y @ layer), None), x, layers)
        return jnp.mean((y - jnp.roll(x, 1, axis=1)) ** 2)

    def step(state, batch):
        value, gradient = jax.value_and_grad(loss)(state["layers"], batch["x"])
        history = state["history"].at[batch["ids"]].add(1)
        history = jax.lax.fori_loop(0, batch["trips"], lambda _, old: old * 3 + jnp.sum(old >> 3), history)
        new_state = {"layers": state["layers"] * 0.995 - 4.0 * gradient, "history": history}
        return new_state, {"loss": value, "hash": (jnp.sum(history) >> 12).astype(jnp.int32)}

    return SimpleNamespace(
        mesh=mesh,
        init=init,
        batch=batch,
        step=step,
        state_rules={"layers": P(None, "data", "model"), "history": P(("data", "model"))},
        batch_rules={"x|ids": P("data")},
        memory_per_device=256 * 2**20,
        rtol=1e-4,
    )
