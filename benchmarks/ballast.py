"""The main job with a large state: each worker also holds 430 MB of integers, which every step changes.

    python benchmarks/ballast.py DIR/events.jsonl

checks each reported step against the integers' recurrence, and each repeated step's loss against its first report.
The rows have different weights in that sum, so a shard that is stale, swapped or from another step changes it.
"""

import json
import math
import sys
from pathlib import Path

import jax
import jax.numpy as jnp
import numpy as np
import scaled_decoder
from jax.sharding import PartitionSpec as P

import meshcut

LEAVES, COLUMNS, FACTOR = 4, 1000, 1664525


def added(step: int) -> np.ndarray:
    return np.random.default_rng([7, step]).integers(1 << 32, size=COLUMNS, dtype=np.uint32)


def build(mesh: dict[str, int], size: str = "deep", megabytes: str = "430") -> meshcut.Job:
    model = scaled_decoder.build(mesh, size)
    rows = math.prod(mesh.values()) * int(megabytes) * 10**6 // (LEAVES * COLUMNS * 4)

    def init(key):
        row, column = (jax.lax.broadcasted_iota(jnp.uint32, (rows, COLUMNS), axis) for axis in (0, 1))
        ballast = [(row * row + leaf) * jnp.uint32(2654435761) ^ column * row for leaf in range(LEAVES)]
        return model.init(key) | {"ballast": ballast}

    def batch(step):
        return model.batch(step) | {"added": added(step)}

    def step(state, batch):
        stepped, metrics = model.step(state, batch)
        ballast = [leaf * FACTOR + batch["added"] for leaf in state["ballast"]]
        weights = 2 * jnp.arange(rows, dtype=jnp.uint32) + 1
        weighted = sum((leaf.sum(1) * weights).sum() for leaf in ballast)
        return stepped | {"ballast": ballast}, metrics | {"weighted": weighted, "rows": jnp.uint32(rows)}

    state_rules = {"^ballast": P(tuple(mesh)), **model.state_rules}
    return meshcut.Job(mesh, init, batch, step, state_rules, {"^added": P(), "": P("data")})


def wrong_steps(reports: list[dict]) -> list[int]:
    first = {report["step"]: report["metrics"] for report in reversed(reports)}
    expected, all_weights = {1: first[1]["weighted"]}, LEAVES * first[1]["rows"] ** 2
    for step in range(1, max(first)):
        expected[step + 1] = (FACTOR * expected[step] + all_weights * int(added(step).sum(dtype=np.uint64))) % 2**32
    right = {step: (expected[step], metrics["loss"]) for step, metrics in first.items()}
    return [r["step"] for r in reports if (r["metrics"]["weighted"], r["metrics"]["loss"]) != right[r["step"]]]


if __name__ == "__main__":
    steps = [event for event in map(json.loads, Path(sys.argv[1]).read_text().splitlines()) if event["event"] == "step"]
    wrong = wrong_steps(steps)
    print(f"{len(steps)} reports of steps. Wrong: {wrong}")
    sys.exit(bool(wrong))
