"""Times a step of nothing but experts on CPU workers, under an even load and under two uneven ones.

    python benchmarks/expert_skew.py --workers 8

The loads take turns, step by step, in one run. So the machine's drift cancels out of their ratios.
"""

import argparse
import itertools
import json
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut


class Sizes(NamedTuple):
    experts: int
    choices: int
    width: int
    hidden: int
    tokens: int


SIZES = {
    "1-of-8": Sizes(8, 1, 512, 2048, 4096),
    "2-of-16": Sizes(16, 2, 512, 1024, 2048),
    "4-of-64": Sizes(64, 4, 512, 512, 2048),
}
LAYERS = 2
LOADS = ("even", "four shares", "zipf")


def choices_for(load: str, c: Sizes, rng: np.random.Generator) -> np.ndarray:
    """Returns each token's experts. With Zipf's law, the n-th busiest is wanted 1/n as much as the first."""
    ranks = rng.permutation(c.experts)
    scores = rng.gumbel(size=(c.tokens, c.experts)) - np.log1p(ranks) * (load == "zipf")
    if load == "four shares":
        scores[:, ranks[0]] = np.where(rng.random(c.tokens) < 4 * c.choices / c.experts, np.inf, -np.inf)
    return np.argsort(-scores, axis=1)[:, : c.choices].astype(np.int32)


def build(mesh, name="2-of-16"):
    c = SIZES[name]
    shapes = [(c.experts, c.width, c.hidden), (c.experts, c.width, c.hidden), (c.experts, c.hidden, c.width)]
    rng = np.random.default_rng(0)
    batches = [
        {"tokens": rng.integers(0, 256, c.tokens), "chosen": [choices_for(load, c, rng) for _ in range(LAYERS)]}
        for load in LOADS * 4
    ]

    def init(key):
        layers = [[jax.random.normal(key, shape) * shape[1] ** -0.5 for shape in shapes] for _ in range(LAYERS)]
        return {"layers": layers, "embed": jax.random.normal(key, (256, c.width))}

    def loss(weights, batch):
        x = weights["embed"][batch["tokens"]]
        for (gate, up, down), given in zip(weights["layers"], batch["chosen"], strict=True):
            chosen = jnp.clip(given.ravel(), 0, c.experts - 1)
            order, sizes = jnp.argsort(chosen), jnp.bincount(chosen, length=c.experts)
            rows = x[order // c.choices]
            hidden = jax.nn.silu(jax.lax.ragged_dot(rows, gate, sizes)) * jax.lax.ragged_dot(rows, up, sizes)
            x += jax.lax.ragged_dot(hidden, down, sizes)[jnp.argsort(order)].reshape(c.tokens, c.choices, -1).mean(1)
        return jnp.mean(x**2), sizes.max() * c.experts / sizes.sum()

    def step(weights, batch):
        (value, busiest), grads = jax.value_and_grad(loss, has_aux=True)(weights, batch)
        return jax.tree.map(lambda w, g: w - 0.01 * g, weights, grads), {"loss": value, "busiest": busiest}

    return meshcut.Job(mesh, init, lambda n: batches[n % len(batches)], step, {"^layers": P("data")}, {"": P("data")})


def measure(name: str, workers: int, turns: int) -> str:
    steps, program = str(len(LOADS) * (turns + 1)), Path(sys.executable).with_name("meshcut")
    with tempfile.TemporaryDirectory() as folder:
        command = [program, "train", __file__, "--set", f"name={name}", "--mesh", f"data={workers}", "--json"]
        command += ["--steps", steps, "--commit-every", steps, "--run-dir", f"{folder}/run"]
        if (done := subprocess.run(command, capture_output=True, text=True)).returncode:
            sys.exit(done.stderr[-2000:])
        events = map(json.loads, Path(folder, "run/events.jsonl").read_text().splitlines())
    ends = [each for each in events if each["event"] == "step"][len(LOADS) - 1 :]
    periods = [later["time"] - earlier["time"] for earlier, later in itertools.pairwise(ends)]
    medians = [statistics.median(periods[turn :: len(LOADS)]) for turn in range(len(LOADS))]
    cells = [
        f"{seconds:.3f} s, {seconds / medians[0]:.2f} times, busiest {end['metrics']['busiest']:.1f}"
        for seconds, end in zip(medians, ends[1:], strict=False)
    ]
    return f"| {name} | {' | '.join(cells)} | {ends[-1]['metrics']['loss']:.6f} |"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", default=list(SIZES))
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--turns", type=int, default=6)
    flags = parser.parse_args()
    print(f"| experts | {' | '.join(LOADS)} | last loss |\n|---|{'--:|' * (len(LOADS) + 1)}")
    for each in flags.names:
        print(measure(each, flags.workers, flags.turns), flush=True)
