"""Times a round of sampling, scoring in Python and training: with `meshcut.open`, and with `jax.jit` in one process.

    python benchmarks/open_rounds.py [--workers 4] [--engine native]

JAX gets as many CPU devices as there are workers, and is timed on one of them, with the weights replicated, and with
the weights split as Meshcut splits them. The ratio is to the better of the last two. All take turns, and their answers
are compared. The run commits as it does by default, and the means include that.
"""

import argparse
import runpy
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut

TURNS, ROUNDS_IN_A_TURN = 5, 12


class Case(NamedTuple):
    """A job, and the other parts of its round."""

    job: meshcut.Job
    generate: Callable[..., Any]
    prompts_of: Callable[[int], np.ndarray]
    score: Callable[[Any], Any]


def bigram_case(mesh: dict[str, int], width: int, hidden: int, rows: int) -> Case:
    """Returns a model that predicts each of 8 bytes from the one before, and is rewarded for letters."""
    shapes = {"embed": (256, width), "up": (width, hidden), "down": (hidden, 256)}

    def init(key: jax.Array) -> Any:
        return {name: jax.random.normal(key, shape) / shape[0] ** 0.5 for name, shape in shapes.items()}

    def logits(weights: Any, tokens: jax.Array) -> jax.Array:
        return jax.nn.gelu(weights["embed"][tokens] @ weights["up"]) @ weights["down"]

    def generate(weights: Any, prompts: jax.Array, seed: jax.Array) -> jax.Array:
        def one(tokens: jax.Array, key: jax.Array) -> tuple[jax.Array, ...]:
            return (jax.random.categorical(key, logits(weights, tokens)),) * 2

        return jax.lax.scan(one, prompts, jax.random.split(jax.random.key(seed), 8))[1].T

    def score(tokens: Any) -> Any:
        letters = [sum(chr(token).isalpha() for token in row) for row in np.asarray(tokens).tolist()]
        return {"tokens": tokens, "reward": np.float32(letters)}

    def step(weights: Any, batch: Any) -> Any:
        def loss(weights: Any) -> jax.Array:
            every = jax.nn.log_softmax(logits(weights, batch["tokens"][:, :-1]))
            chosen = jnp.take_along_axis(every, batch["tokens"][:, 1:, None], -1)
            return -(chosen.sum((1, 2)) * (batch["reward"] - batch["reward"].mean())).mean()

        new = jax.tree.map(lambda weight, gradient: weight - 1e-3 * gradient, weights, jax.grad(loss)(weights))
        return new, {"reward": batch["reward"].mean()}

    rules = {"state_rules": {"up": P(None, "data"), "down": P("data")}, "batch_rules": {"": P("data")}}
    job = meshcut.Job(mesh, init, lambda _: score(np.zeros((rows, 8), np.int32)), step, **rules)
    return Case(job, generate, lambda _: np.zeros(rows, np.int32), score)


def grpo_case(mesh: dict[str, int]) -> Case:
    """Returns the example, whose arithmetic is so little that a round shows mostly the cost of its messages."""
    grpo = runpy.run_path(str(Path(__file__).parents[1] / "examples" / "own_loop" / "grpo.py"))
    return Case(grpo["build"](mesh), grpo["generate"], grpo["prompts_of"], grpo["score"])


def with_jax(case: Case, devices: int, splits_weights: bool) -> Callable[[int], float]:
    """Returns a function that runs a round in this process, and returns its reward."""
    mesh = jax.sharding.Mesh(np.array(jax.devices()[:devices]), ("data",))
    by_rows, specs = jax.NamedSharding(mesh, P("data")), {"up": P(None, "data"), "down": P("data")}

    def sharding_of(path: Any, _: Any) -> jax.NamedSharding:
        return jax.NamedSharding(mesh, specs.get(getattr(path[-1], "key", ""), P()) if splits_weights else P())

    state = jax.jit(case.job.init)(jax.random.key(0))
    state = jax.device_put(state, shardings := jax.tree.map_with_path(sharding_of, state))
    generate, step = jax.jit(case.generate), jax.jit(case.job.step, donate_argnums=0, out_shardings=(shardings, None))

    def one_round(number: int) -> float:
        nonlocal state
        samples = generate(state, jax.device_put(case.prompts_of(number), by_rows), number)
        state, metrics = jax.block_until_ready(step(state, jax.device_put(case.score(samples), by_rows)))
        return float(metrics["reward"])

    return one_round


def with_meshcut(case: Case, run: meshcut.Run) -> Callable[[int], float]:
    """Returns a function that runs a round on the workers, and returns its reward."""
    generate = jax.jit(case.generate)
    return lambda number: float(run.step(case.score(run.call(generate, case.prompts_of(number), number)))["reward"])


def measure(case: Case, workers: int, engine: str) -> dict[str, list[float]]:
    """Returns each way's mean time of a round in each turn, in milliseconds."""
    with tempfile.TemporaryDirectory(dir=".") as folder, meshcut.open(case.job, run_dir=folder, engine=engine) as run:
        ways = {"one device": with_jax(case, 1, False), "replicated": with_jax(case, workers, False)}
        ways |= {"split": with_jax(case, workers, True), "meshcut.open": with_meshcut(case, run)}
        rewards = [[one_round(number) for number in range(3)] for one_round in ways.values()]
        np.testing.assert_allclose(rewards, [rewards[0]] * len(ways), rtol=0.05)
        times: dict[str, list[float]] = {name: [] for name in ways}
        for first in range(3, 3 + TURNS * ROUNDS_IN_A_TURN, ROUNDS_IN_A_TURN):
            for name, one_round in ways.items():
                began = time.perf_counter()
                for number in range(first, first + ROUNDS_IN_A_TURN):
                    one_round(number)
                times[name].append(1e3 * (time.perf_counter() - began) / ROUNDS_IN_A_TURN)
        return times


def main() -> None:
    """Prints the median and the range of the turns, for each case."""
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--engine", default="native")
    parser.add_argument("--only", default="", help="a part of the names of the cases to run")
    flags = parser.parse_args()
    jax.config.update("jax_platforms", "cpu")
    jax.config.update("jax_num_cpu_devices", flags.workers)
    mesh = {"data": flags.workers}
    cases = {"the GRPO example": grpo_case(mesh), "34 MB of weights": bigram_case(mesh, 2048, 3456, 16)}
    cases |= {"147 MB of weights": bigram_case(mesh, 4096, 8192, 32)}
    for title in (title for title in cases if flags.only in title):
        times = measure(cases[title], flags.workers, flags.engine)
        medians = {name: statistics.median(each) for name, each in times.items()}
        print(f"{title}: {medians['meshcut.open'] / min(medians['replicated'], medians['split']):.2f} times jax.jit")
        for name, each in times.items():
            print(f"  {name:13}{medians[name]:8.1f} ms  ({min(each):.1f} to {max(each):.1f})")


if __name__ == "__main__":
    main()
