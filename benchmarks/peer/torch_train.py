"""Trains the decoder with PyTorch over Gloo, from the job's own first weights and batches, with a core for each worker.

python benchmarks/peer/torch_train.py benchmarks/cpu_decoder.py --set size=small --mesh data=4,model=2 --run-dir RUN
"""

import argparse
import contextlib
import json
import os
import runpy
import subprocess
import sys
from pathlib import Path

import jax
import numpy as np

MOST_STEPS = 2000
"""The batches are made beforehand, so a run that is timed until it is stopped needs an end."""
ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",
    "GLOO_SOCKET_IFNAME": "lo",
    "PYTHONWARNINGS": "ignore",
    "MALLOC_MMAP_THRESHOLD_": str(1 << 30),  # These two save page faults.
    "MALLOC_TRIM_THRESHOLD_": str(1 << 33),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job")
    for name, kind in {"set": str, "mesh": str, "run-dir": Path}.items():
        parser.add_argument(f"--{name}", type=kind, required=True)
    for name, default in {"steps": 10, "seed": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument(
        "--use",
        nargs="*",
        choices=["compile", "onednn"],
        default=[],
        help="torch.compile for each block; oneDNN's float32 matmul, since MKL's runs at half speed on AMD",
    )
    args = parser.parse_args()
    mesh = {axis: int(size) for axis, size in (each.split("=") for each in args.mesh.split(","))}
    module, size = runpy.run_path(args.job), args.set.removeprefix("size=")
    job, dtype = module["build"](size, mesh), np.dtype(module["SIZES"][size].dtype).name

    weights = jax.jit(job.init)(jax.random.key(args.seed))["params"]
    batches = jax.tree.map(lambda *each: np.stack(each), *map(job.batch, range(min(args.steps, MOST_STEPS))))
    args.run_dir.mkdir(parents=True)
    np.savez(args.run_dir / "arrays.npz", **weights.pop("blocks"), **weights, **batches)

    cores, workers = sorted(os.sched_getaffinity(0)), mesh["data"] * mesh["model"]
    with contextlib.ExitStack() as stack:
        for rank in range(workers):
            command = ["chrt", "--batch", 0, "taskset", "-c", cores[rank % len(cores)], sys.executable]
            command += [
                Path(__file__).with_name("torch_worker.py"),
                args.run_dir.resolve(),
                rank,
                *mesh.values(),
                dtype,
                *args.use,
            ]
            stack.callback(subprocess.Popen(list(map(str, command)), env=os.environ | ENVIRONMENT).terminate)
        if any(os.wait()[1] for _ in range(workers)):
            sys.exit("A worker failed.")
    print(json.dumps({"steps": args.steps}))


if __name__ == "__main__":
    main()
