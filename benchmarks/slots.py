"""What slots cost a run without faults, and what a killed worker and a killed leader cost with them.

    python benchmarks/slots.py [--command OTHER/bin/meshcut] [--engine jax] [--jobs short,adam,...] [--faults 4]

Four workers share one machine. It prints the mean and the median step, and then the seconds lost to each
kill: the time between the last step before it and the next new one, less a step. Run it for two builds in turn.
"""

import argparse
import itertools
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

JOBS = {"short": (64, 8), "small": (2000, 64), "adam": (9000, 8), "lab": (36000, 768), "long": (4500, 12288)}
"""The rows of the weights, each of which is 12 kB of state on a worker, and the rows of a batch."""
WARM_UP_S = 5.0
Event = dict[str, Any]


def build(mesh: dict[str, int], name: str = "short") -> Any:
    """Returns one layer with Adam. With few rows in a batch, a step only streams through its state."""
    import jax
    import jax.numpy as jnp
    import numpy as np

    import meshcut

    rows, batch_rows = JOBS[name]

    def init(key: jax.Array) -> dict[str, jax.Array]:
        w = jnp.sin(jnp.arange(float(rows)))[:, None] * jnp.cos(jnp.arange(4000.0)) / 60
        return {"w": w, "m": jnp.zeros_like(w), "v": jnp.zeros_like(w)}

    def step(state: dict[str, jax.Array], phase: jax.Array) -> tuple[dict[str, jax.Array], dict[str, jax.Array]]:
        x = (jnp.arange(float(batch_rows))[:, None] * phase + jnp.arange(4000.0)) % 7 / 7
        loss, grad = jax.value_and_grad(lambda w: jnp.mean((jnp.tanh(x @ w.T) - 0.5) ** 2))(state["w"])
        m, v = 0.9 * state["m"] + 0.1 * grad, 0.99 * state["v"] + 0.01 * grad * grad
        return {"w": state["w"] - 1e-4 * m / (jnp.sqrt(v) + 1e-8), "m": m, "v": v}, {"loss": loss}

    return meshcut.Job(mesh, init, lambda n: np.float32(n % 97), step, {"w|m|v": jax.sharding.PartitionSpec("data")})


class Run:
    """A `meshcut train` that goes on until it is killed."""

    def __init__(self, command: str, engine: str, name: str, folder: str) -> None:
        flags = f"--mesh=data=4 --steps=100000000 --keep=1 --engine={engine} --set=name={name} --run-dir={folder}/run"
        quiet = subprocess.DEVNULL
        self.process = subprocess.Popen([command, "train", __file__, *flags.split()], stdout=quiet, stderr=quiet)
        self._path, self._offset = Path(folder, "run", "events.jsonl"), 0
        self._events: list[Event] = []

    def events(self, kind: str, since: float = 0.0) -> list[Event]:
        """Returns the events of a kind, as far as they have been written."""
        if self._path.exists():
            with self._path.open("rb") as file:
                file.seek(self._offset)
                lines = file.read().split(b"\n")[:-1]
            self._offset += sum(len(line) + 1 for line in lines)
            self._events += map(json.loads, lines)
        return [event for event in self._events if event["event"] == kind and event["time"] > since]

    def step_after(self, step: int) -> Event:
        """Waits for the first report of a later step."""
        while not (later := [event for event in self.events("step") if event["step"] > step]):
            if self.process.poll() is not None:
                sys.exit("The run has ended.")
            time.sleep(0.2)
        return later[0]


def measure(run: Run, seconds: float, faults: int, gap_s: float) -> str:
    """Lets a run go undisturbed, then kills its workers and its coordinator in turn, and returns the figures."""
    began = run.step_after(1)["time"] + WARM_UP_S
    time.sleep(WARM_UP_S + seconds)
    steps = run.events("step", began)
    step_s = (steps[-1]["time"] - steps[0]["time"]) / (len(steps) - 1)
    lost_s: dict[str, list[float]] = {"worker": [], "coordinator": []}
    for _, victim in zip(range(faults), [*lost_s] * faults, strict=False):
        time.sleep(random.uniform(5, gap_s))
        os.kill(run.events(f"{victim}_started")[-1]["pid"], signal.SIGKILL)
        killed = time.time()
        while not (resumes := run.events("resume", killed)):
            time.sleep(0.2)
        last = [event for event in run.events("step") if event["time"] < resumes[0]["time"]][-1]
        lost_s[victim].append(run.step_after(last["step"])["time"] - last["time"] - step_s)
    losses = (f"{victim} {' '.join(f'{one:.1f}' for one in each)} s" for victim, each in lost_s.items() if each)
    median_s = statistics.median(after["time"] - before["time"] for before, after in itertools.pairwise(steps))
    return ", ".join([f"mean step {1000 * step_s:.3f} ms", f"median {1000 * median_s:.3f} ms", *losses])


def main() -> None:
    """Measures each job in turn."""
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--command", default=str(Path(sys.executable).with_name("meshcut")))
    parser.add_argument("--engine", default="native")
    parser.add_argument("--jobs", default=",".join(JOBS))
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--faults", type=int, default=0)
    parser.add_argument("--gap", type=float, default=25, help="the most seconds between a recovery and the next kill")
    arguments = parser.parse_args()
    for name in arguments.jobs.split(","):
        with tempfile.TemporaryDirectory() as folder:
            run = Run(arguments.command, arguments.engine, name, folder)
            try:
                figures = measure(run, arguments.seconds, arguments.faults, arguments.gap)
                print(f"{arguments.engine} {name}: {figures}", flush=True)
            finally:
                run.process.terminate()
                run.process.wait()


if __name__ == "__main__":
    main()
