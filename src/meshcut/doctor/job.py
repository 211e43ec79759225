"""The doctor's job. Each step trains a small model and makes one collective of each kind, and some steps time a link.

Its mesh is the calibration job's, with one axis between machines and one inside them.
"""

import math
import os
import time
from collections.abc import Mapping
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax
from jax.sharding import PartitionSpec as P

from meshcut.calibration.probes import AXES, BETWEEN, INSIDE
from meshcut.frontend import Job
from meshcut.ir import constrain

COLLECTIVES = ("all-gather", "reduce-scatter", "all-reduce", "all-to-all", "permute")
TURNS = (None, INSIDE, BETWEEN)
"""The axis whose link each step times, in rotation. The step that times none is the baseline."""
COMMIT_STEP, LAST_STEP = 10, 14
WIDTH = 32


def build(mesh: Mapping[str, int], gathered_bytes: str = "4096", repeats: str = "1,1", gate: str = "") -> Job:
    """Returns the job. Where the file `gate` exists, the last batch waits, so that the doctor can strike in time.

    A step that times a link gathers `gathered_bytes` on every device, as often as `repeats` says for that axis.
    """
    devices = math.prod(mesh.values())
    counts = dict(zip((INSIDE, BETWEEN), map(int, repeats.split(",")), strict=True))

    def init(key: jax.Array) -> dict[str, jax.Array]:
        up, down = jax.random.split(key)
        return {"up": jax.random.normal(up, (WIDTH, 96)) / 6, "down": jax.random.normal(down, (96, WIDTH)) / 10}

    def batch(number: int) -> dict[str, Any]:
        while number + 1 == LAST_STEP and os.path.exists(gate):
            time.sleep(0.05)
        rng = np.random.default_rng(number)
        return {
            "x": rng.standard_normal((4 * devices, WIDTH), np.float32),
            "words": rng.integers(0, 1 << 32, (devices, devices, 4), np.uint32),
            "repeats": {axis: np.int32(count * (TURNS[number % len(TURNS)] == axis)) for axis, count in counts.items()},
        }

    def loss(weights: dict[str, jax.Array], x: jax.Array) -> jax.Array:
        with jax.default_matmul_precision("highest"):  # By default a GPU would round to 10 bits.
            return jnp.mean((jnp.tanh(x @ weights["up"]) @ weights["down"] - jnp.sin(x)) ** 2)

    def step(weights: dict[str, jax.Array], batch: dict[str, Any]) -> tuple[Any, dict[str, jax.Array]]:
        value, gradients = jax.value_and_grad(loss)(weights, batch["x"])
        timed = {axis: _gather_often(mesh, axis, int(gathered_bytes), each) for axis, each in batch["repeats"].items()}
        metrics = {"loss": value, **_collectives(batch["words"]), **timed}
        return jax.tree.map(lambda weight, gradient: weight - 0.5 * gradient, weights, gradients), metrics

    state_rules = {"up": P(BETWEEN, INSIDE), "down": P(INSIDE, BETWEEN)}
    return Job(mesh, init, batch, step, state_rules, {"x|words": P(AXES), "repeats": P()})


def _collectives(words: jax.Array) -> dict[str, jax.Array]:
    """Forces one collective of each kind, and returns a checksum of each result. Integers make the answers exact."""
    # The planner would gather short rows, and not pass their ends to the neighbours.
    long_rows = (words[:, 0, :1] + jnp.arange(1 << 14, dtype=np.uint32)).ravel()
    results = (
        (constrain(words + 1, P(AXES)), P()),
        (constrain(words + 2, P(AXES)).sum(0), P(AXES)),
        (constrain(words + 3, P(AXES)).sum((0, 1)), P()),
        (constrain(words + 4, P(AXES)), P(None, AXES)),
        (jnp.roll(constrain(long_rows, P(AXES)), 1), P(AXES)),
    )
    return {name: _checksum(constrain(*result)) for name, result in zip(COLLECTIVES, results, strict=True)}


def _checksum(words: jax.Array) -> jax.Array:
    """Weighs each word by its position, so that a misplaced block shows too."""
    return (words * (2 * jnp.arange(words.size, dtype=np.uint32).reshape(words.shape) + 1)).sum()


def _gather_often(mesh: Mapping[str, int], axis: str, gathered_bytes: int, repeats: jax.Array) -> jax.Array:
    """Gathers along one axis again and again. Each device then keeps another's block, so no gather can be skipped."""
    other = BETWEEN if axis == INSIDE else INSIDE
    shape, split = (mesh[other], mesh[axis], max(gathered_bytes // 4 // mesh[axis], 1)), P(other, axis)

    def gather(_: jax.Array, blocks: jax.Array) -> jax.Array:
        whole = constrain(constrain(blocks + 1, split), P(other))
        return constrain(constrain(whole[:, ::-1], P(other)), split)

    def repeat() -> jax.Array:
        return lax.fori_loop(0, repeats, gather, constrain(jnp.full(shape, repeats), split))[..., 0].sum()

    return lax.cond(repeats > 0, repeat, lambda: repeats)
