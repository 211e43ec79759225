"""How long the workers of one machine take to step again after one of them is killed.

    python benchmarks/aborts.py --engine jax --workers 8 --megabytes 100

Each worker holds so many megabytes of Adam's state. The table has medians over the kills, counted from the kill, and
the last column leaves out what the steps up to the next new one take without a fault.
"""

import argparse
import itertools
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil
from leader_load import History, wait_for
from runs import MESHCUT

JOB = """
import jax, jax.numpy as jnp, numpy as np, meshcut
from jax.sharding import PartitionSpec as P

def build(mesh, rows):
    def init(key):
        w = jnp.sin(jnp.arange(float(rows)))[:, None] * jnp.cos(jnp.arange(1000.0)) / 60
        return dict(w=w, m=jnp.zeros_like(w), v=jnp.zeros_like(w))

    def step(s, x):
        loss, g = jax.value_and_grad(lambda w: jnp.mean((jnp.tanh(x @ w.T) - 0.5) ** 2))(s["w"])
        m, v = 0.9 * s["m"] + 0.1 * g, 0.99 * s["v"] + 0.01 * g * g
        return dict(w=s["w"] - 1e-4 * m / (jnp.sqrt(v) + 1e-8), m=m, v=v), dict(loss=loss)

    batch = lambda n: np.random.default_rng(n).random((768, 1000), np.float32)
    return meshcut.Job(mesh, init, batch, step, {"w|m|v": P("data")})
"""
SETTLE_S = 4.0
"""By then the machine has a standby worker again."""


def kill_one(history: History, rank: int) -> tuple[float, float]:
    """Returns the seconds until the mesh has resumed, and until it has ended a step that is new."""
    time.sleep(SETTLE_S)
    history.next("step", time.time())
    pid = [event["pid"] for event in history.of("worker_started") if event["rank"] == rank][-1]
    struck_at = time.time()
    os.kill(pid, signal.SIGKILL)
    resume = history.next("resume", struck_at)
    reached = max(event["step"] for event in history.of("step") if event["time"] < resume["time"])
    ahead = wait_for(lambda: [event for event in history.of("step") if event["step"] > reached + 1], "a new step")[0]
    return resume["time"] - struck_at, ahead["time"] - struck_at


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--engine", default="native")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--megabytes", type=int, default=100)
    parser.add_argument("--kills", type=int, default=5)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "job.py").write_text(JOB)
        rows = options.workers * (options.megabytes * 1000 // 12)
        line = ["train", "job.py", "--set", f"rows={rows}", "--mesh", f"data={options.workers}", "--steps", "1000000"]
        line += ["--engine", options.engine, "--run-dir", "run", "--keep", "1"]
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        with psutil.Popen([MESHCUT, *line], cwd=folder, **quiet) as command:
            try:
                history = History(Path(folder, "run"))
                history.next("step", 0)
                times = [kill_one(history, number % 2) for number in range(options.kills)]
            finally:
                for process in [*command.children(recursive=True), command]:
                    process.kill()
        pairs = itertools.pairwise(history.of("step"))
        step_s = statistics.median(later["time"] - earlier["time"] for earlier, later in pairs)
        started = len({event["pid"] for event in history.of("worker_started")})
    lost_s = sorted(ahead_s - 2 * step_s for _, ahead_s in times)
    print(
        f"step {step_s:.3f} s, {started} worker processes, resumed after {statistics.median(s for s, _ in times):.2f} s"
    )
    print(f"lost {statistics.median(lost_s):.3f} s, from {lost_s[0]:.2f} to {lost_s[-1]:.2f}")


if __name__ == "__main__":
    main()
