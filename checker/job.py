"""The job that the checker trains: cheap, but with something of everything that can go wrong.

It has floats, integers and a typed key, shapes that no mesh axis divides, and collectives on both axes. The
integer leaves hash every batch and every random draw so far, so a step that is skipped, repeated or mixed with
another changes them for good.
"""

import os
import time
from pathlib import Path
from types import SimpleNamespace

import jax
import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

FEATURES, HIDDEN, CLASSES, BUCKETS = 37, 51, 13, 101


def _wait_while_stalled() -> None:
    """The checker leaves a note for one machine, whose loader is then stuck until the note is gone."""
    controls = os.environ.get("CHECKER_CONTROLS")
    while controls and Path(controls).with_name("stall-batches").exists():
        time.sleep(0.2)


def build(mesh, rows="27", ballast="40001", pace_s="0.05", rounds="2"):
    """`ballast` sets the size of a commit, `rows` and `rounds` a step's work, and `pace_s` the loader's delay."""

    def init(key):
        first, second, third, rest = jax.random.split(key, 4)
        weights = {
            "up": jax.random.normal(first, (FEATURES, HIDDEN)) * 0.1,
            "down": jax.random.normal(second, (HIDDEN, CLASSES)) * 0.1,
        }
        return {
            "weights": weights,
            "momentum": jax.tree.map(jnp.zeros_like, weights),
            "histogram": jnp.zeros(BUCKETS, jnp.int32),
            "ballast": jax.random.bits(third, (int(ballast), 7), jnp.uint32),
            "key": rest,
            "step": jnp.int32(0),
        }

    def batch(number):
        time.sleep(float(pace_s))
        _wait_while_stalled()
        draws = np.random.default_rng(number)
        x = draws.standard_normal((int(rows), FEATURES), np.float32)
        return {"x": x, "y": np.tanh(x[:, :CLASSES]), "ids": draws.integers(0, BUCKETS, int(rows), np.int32)}

    def loss(weights, batch, keep):
        def refine(x, _):
            hidden = jnp.tanh(x @ weights["up"]) * keep
            return x + 0.01 * (hidden @ weights["up"].T), None

        x, _ = jax.lax.scan(refine, batch["x"], length=int(rounds))
        error = jnp.tanh(x @ weights["up"]) @ weights["down"] - batch["y"]
        return jnp.mean(error**2) + 0.01 * jnp.sum(weights["up"] ** 2)

    def step(state, batch):
        key, dropout, salt = jax.random.split(state["key"], 3)
        keep = jax.random.bits(dropout, (int(rows), HIDDEN), jnp.uint32) % 8 > 0
        value, gradient = jax.value_and_grad(loss)(state["weights"], batch, keep)
        momentum = jax.tree.map(lambda old, new: 0.5 * old + new, state["momentum"], gradient)
        histogram = state["histogram"].at[batch["ids"]].add(1)
        stir = jax.random.bits(salt, (), jnp.uint32) + jnp.sum(batch["ids"]).astype(jnp.uint32)
        stirred = jnp.roll(state["ballast"], 1, axis=0) * jnp.uint32(2654435761) + stir
        new_state = {
            "weights": jax.tree.map(lambda weight, push: weight - 0.05 * push, state["weights"], momentum),
            "momentum": momentum,
            "histogram": histogram,
            "ballast": stirred,
            "key": key,
            "step": state["step"] + 1,
        }
        return new_state, {"loss": value, "hash": (jnp.sum(stirred) >> 12).astype(jnp.int32)}

    return SimpleNamespace(
        mesh=mesh,
        init=init,
        batch=batch,
        step=step,
        state_rules={"up": P("data", "model"), "down": P("model"), "ballast": P(("data", "model")), "hist": P("model")},
        batch_rules={".*": P("data")},
        memory_per_device=256 * 2**20,
        rtol=1e-4,
    )
