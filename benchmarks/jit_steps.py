"""Times the decoder's step under `meshcut.jit` and under an expert's `jax.jit`, on 8 CPU devices of one process.

taskset -c 0-7 python benchmarks/jit_steps.py [tiny|small]
"""

import argparse
import statistics
import sys
import time
from pathlib import Path

import jax
import numpy as np

import meshcut

sys.path.insert(0, str(Path(__file__).with_name("peer")))

import jax_job

STEPS = 7


def main(size: str = "small") -> None:
    jax.config.update("jax_num_cpu_devices", 8)
    parser = argparse.ArgumentParser()
    jax_job.add_arguments(parser)
    words = [
        str(Path(__file__).parents[1] / "examples/decoder.py"),
        "--mesh",
        "data=4,model=2",
        "--set",
        f"size={size}",
    ]
    steps, states = {}, {}
    for name, jit, flags in (("meshcut.jit", meshcut.jit, []), ("jax.jit", jax.jit, ["--expert", "one-line"])):
        job = jax_job.ShardedJob(parser.parse_args(words + flags), jax.devices())
        outputs = job.state_shardings, jax.NamedSharding(job.mesh, jax.P())
        steps[name], states[name] = jit(job.job.step, out_shardings=outputs, donate_argnums=0), job.initial_state(0)
    seconds: dict[str, list[float]] = {name: [] for name in steps}
    for number in range(STEPS):
        batch, losses = job.batch_at(number), []
        for name, step in steps.items():
            start = time.perf_counter()
            states[name], metrics = jax.block_until_ready(step(states[name], batch))
            seconds[name].append(time.perf_counter() - start)
            losses.append(metrics["loss"])
        np.testing.assert_allclose(*losses, rtol=1e-3)
    for name, (_, *later) in seconds.items():
        print(f"{name:12} median {statistics.median(later):.3f} s, worst {max(later):.3f} s")


if __name__ == "__main__":
    main(*sys.argv[1:])
