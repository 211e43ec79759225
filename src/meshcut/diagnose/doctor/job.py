"""The doctor's job. Each step trains a small model and makes one collective of each kind, and some steps time a link.

One step also runs attention. Its mesh is the calibration job's, with one axis between machines and one inside.
"""

import math
import os
import time
from collections.abc import Mapping
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax
from jax.sharding import PartitionSpec as P

from meshcut.diagnose.calibration.probes import AXES, BETWEEN, INSIDE, allow_promotions
from meshcut.diagnose.doctor import attention
from meshcut.ir import constrain
from meshcut.job import Job

COLLECTIVES = ("all-gather", "reduce-scatter", "all-reduce", "all-to-all", "permute")
TURNS = (None, INSIDE, BETWEEN)
"""The axis whose link each step times, in rotation. The step that times none is the baseline."""
COMMIT_STEP, LAST_STEP = 10, 14
ATTENDING_STEP = 12
"""The step that runs attention. It comes after the commit, so it is replayed."""
WIDTH = 32


def build(mesh: Mapping[str, int], gathered_bytes: str = "4096", repeats: str = "1,1", gate: str = "") -> Job:
    """Returns the job. Where the file `gate` exists, the last batch waits, so that the doctor can strike in time.

    A step that times a link gathers `gathered_bytes` on every device, as often as `repeats` says for that axis.
    """
    allow_promotions()
    devices = math.prod(mesh.values())
    counts = dict(zip((INSIDE, BETWEEN), map(int, repeats.split(",")), strict=True))

    def init(key: jax.Array) -> dict[str, Any]:
        up, down = jax.random.split(key)
        normal = partial(jax.random.normal, dtype=np.float32)
        weights = {"up": normal(up, (WIDTH, 96)) / 6, "down": normal(down, (96, WIDTH)) / 10}
        return {"weights": weights, "totals": jnp.zeros(devices, np.uint32)}

    def batch(number: int) -> dict[str, Any]:
        while number + 1 == LAST_STEP and os.path.exists(gate):
            time.sleep(0.05)
        rng = np.random.default_rng(number)
        return {
            "x": rng.standard_normal((4 * devices, WIDTH), np.float32),
            "words": rng.integers(0, 1 << 32, (devices, devices, 4), np.uint32),
            "repeats": {axis: np.int32(count * (TURNS[number % len(TURNS)] == axis)) for axis, count in counts.items()},
            "attention": {"inputs": attention.inputs(rng), "is_due": number + 1 == ATTENDING_STEP},
        }

    def loss(weights: dict[str, jax.Array], x: jax.Array) -> jax.Array:
        with jax.default_matmul_precision("highest"):  # By default a GPU would round to 10 bits.
            return jnp.mean((jnp.tanh(x @ weights["up"]) @ weights["down"] - jnp.sin(x)) ** 2)

    def step(state: dict[str, Any], batch: dict[str, Any]) -> tuple[Any, dict[str, jax.Array]]:
        value, gradients = jax.value_and_grad(loss)(state["weights"], batch["x"])
        timed = {axis: _gather_often(mesh, axis, int(gathered_bytes), each) for axis, each in batch["repeats"].items()}
        checksums = _collectives(batch["words"])
        weights = jax.tree.map(lambda weight, gradient: weight - 0.5 * gradient, state["weights"], gradients)
        # Each worker saves its own total, so a replayed step shows what that worker reads back from its device.
        totals = state["totals"] + sum(checksums.values())
        metrics = {"loss": value, "totals": totals, "attention": _attend(devices, **batch["attention"])}
        return {"weights": weights, "totals": totals}, metrics | checksums | timed

    state_rules = {"up": P(BETWEEN, INSIDE), "down": P(INSIDE, BETWEEN), "totals": P(AXES)}
    return Job(mesh, init, batch, step, state_rules, {"x|words": P(AXES), "repeats|attention": P()})


def _attend(devices: int, inputs: jax.Array, is_due: jax.Array) -> Any:
    run = partial(attention.samples, inputs, devices)
    return lax.cond(is_due, run, lambda: jnp.zeros_like(jax.eval_shape(run)))


def _collectives(words: jax.Array) -> dict[str, jax.Array]:
    """Forces one collective of each kind, and returns every device's checksum of its own block or copy of each result.

    Only rank 0 reports metrics, so one checksum would say nothing of the others' copies. Integers make answers exact.
    """

    def copies(whole: jax.Array) -> jax.Array:
        return jnp.broadcast_to(constrain(whole, P()), (len(words), *whole.shape))

    # The planner would gather short rows, and not pass their ends to the neighbours.
    long_rows = (words[:, 0, :1] + jnp.arange(1 << 14, dtype=np.uint32)).ravel()
    results = (
        copies(constrain(words + 1, P(AXES))),
        constrain(words + 2, P(AXES)).sum(0, np.uint32),
        copies(constrain(words + 3, P(AXES)).sum((0, 1), np.uint32)),
        constrain(constrain(words + 4, P(AXES)), P(None, AXES)).swapaxes(0, 1),
        constrain(jnp.roll(constrain(long_rows, P(AXES)), 1), P(AXES)).reshape(len(words), -1),
    )
    return {name: _checksums(constrain(rows, P(AXES))) for name, rows in zip(COLLECTIVES, results, strict=True)}


def _checksums(rows: jax.Array) -> jax.Array:
    """Sums each device's row. It weighs each word by its position, so that a misplaced block shows too."""
    weights = 2 * jnp.arange(rows[0].size, dtype=np.uint32).reshape(rows.shape[1:]) + 1
    return constrain((rows * weights).sum(range(1, rows.ndim), np.uint32), P(AXES))


def _gather_often(mesh: Mapping[str, int], axis: str, gathered_bytes: int, repeats: jax.Array) -> jax.Array:
    """Gathers along one axis again and again. Each device then keeps another's block, so no gather can be skipped."""
    other = BETWEEN if axis == INSIDE else INSIDE
    shape, split = (mesh[other], mesh[axis], max(gathered_bytes // 4 // mesh[axis], 1)), P(other, axis)

    def gather(_: jax.Array, blocks: jax.Array) -> jax.Array:
        whole = constrain(constrain(blocks + 1, split), P(other))
        return constrain(constrain(whole[:, ::-1], P(other)), split)

    def repeat() -> jax.Array:
        return lax.fori_loop(0, repeats, gather, constrain(jnp.full(shape, repeats), split))[..., 0].sum(dtype=np.int32)

    return lax.cond(repeats > 0, repeat, lambda: repeats)
