"""Times short steps whose batches come from a library's loop, through `meshcut train` and `meshcut.open`.

    python benchmarks/loader_steps.py [CASE ...]      # the cases are those of sources.py

The step only adds up its batch, so the loader and the runtime's own messages decide the rate.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np

import meshcut

sys.path.insert(0, str(Path(__file__).parent))
import sources

WARM_UP = 200


def build(mesh: dict[str, int], case: str) -> meshcut.Job:
    """The case "function" shows the rate of the runtime alone."""

    def step(total: Any, batch: Any) -> Any:
        return total + sum(leaf.sum(dtype=jnp.float32) for leaf in jax.tree.leaves(batch)), {}

    sources.torch.manual_seed(0)
    sources.datasets.disable_progress_bars()
    batch = (lambda _: np.ones((sources.BATCH, 32), np.float32)) if case == "function" else sources.CASES[case]()[1]
    return meshcut.Job(mesh, lambda key: jnp.zeros(()), batch, step)


def under_train(case: str, steps: int, folder: Path) -> float:
    flags = f"--mesh data=1 --set case={case} --steps {WARM_UP + steps} --run-dir {folder}".split()
    command = [str(Path(sys.executable).with_name("meshcut")), "train", __file__, *flags]
    subprocess.run(command, check=True, capture_output=True)
    events = map(json.loads, (folder / "events.jsonl").read_text().splitlines())
    times = {each["step"]: each["time"] for each in events if each["event"] == "step"}
    return float(times[WARM_UP + steps] - times[WARM_UP])


def under_open(case: str, steps: int, folder: Path) -> float:
    with meshcut.open(build({"data": 1}, case), run_dir=folder) as run:
        for _ in range(WARM_UP):
            run.step()
        began = time.perf_counter()
        for _ in range(steps):
            run.step()
        return time.perf_counter() - began


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=["function", "tensors", "stream"])
    parser.add_argument("--steps", type=int, default=2000)
    options = parser.parse_args()
    for case in options.cases:
        for way in (under_train, under_open):
            with tempfile.TemporaryDirectory() as folder:
                seconds = way(case, options.steps, Path(folder, "run"))
            print(f"{case} {way.__name__}: {seconds / options.steps * 1e3:.2f} ms a step", flush=True)


if __name__ == "__main__":
    main()
