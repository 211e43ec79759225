"""Times the decoder's step on 8 cores, beside PyTorch's FSDP2 and the cores' own limit. It needs meshcut[torch].

    python benchmarks/cpu_steps.py [--sizes small bfloat16 long] [--baseline /opt/old/bin/meshcut]

The systems take turns of half a second (turns.py), and their losses must agree. The share of the peak counts only the
model's own matmuls: no recomputation, and for the long sequences only the unmasked half of attention's.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import cpu_decoder
import goodput
import numpy as np
import rows
import runs
import turns

MESH, CORES = "data=4,model=2", sorted(os.sched_getaffinity(0))[:8]
PEERS = {"eager": [], "compiled": ["compile"], "eager-onednn": ["onednn"], "compiled-onednn": ["compile", "onednn"]}
"""The options of peer/torch_train.py. Which is fastest depends on the processor."""
PROBE_FLOPS = 1e11
"""The arithmetic in one step of peer/instruction_peak.cc."""


def model_flops(c: cpu_decoder.decoder.Config, unmasked: float) -> float:
    """Returns the matmuls of one forward and one backward pass."""
    in_a_layer = 4 * c.width**2 + 3 * c.width * c.hidden + 2 * c.length * c.width * unmasked
    return 6 * c.batch * c.length * (c.layers * in_a_layer + c.width * c.vocab)


def measure(size: str, args: argparse.Namespace, probe: Path) -> Iterator[rows.Figure]:
    job, c = runs.Case("../benchmarks/cpu_decoder", MESH, size).arguments(), cpu_decoder.SIZES[size]
    builds = {"meshcut": runs.MESHCUT} | ({"baseline": args.baseline} if args.baseline else {})
    peers = [name for name in args.peers if c.dtype == np.float32 or "onednn" not in PEERS[name]]
    commands = {name: [sys.executable, runs.PEER / "torch_train.py", *job, "--use", *PEERS[name]] for name in peers}
    for name, program in builds.items():
        commands[name] = [program, "train", *job, "--commit-every", str(turns.ENDLESS_STEPS)]
    commands["peak"] = [probe, np.dtype(c.dtype).name]
    times = turns.steps_s(commands, args.seconds, args.repeats, unchecked=["peak"])
    peaks, ours = np.divide(PROBE_FLOPS, times.pop("peak")), np.array(times["meshcut"])
    for name, seconds in times.items():
        yield rows.lower(f"{size}, {name}: step, s", seconds)
    shares = model_flops(c, 0.5 if size == "long" else 1) / ours / peaks
    yield rows.higher(f"{size}: the cores' peak, TFLOP/s", peaks / 1e12)
    yield rows.higher(f"{size}: share of the peak", shares, 0.7 if size == "small" else None)
    if args.baseline:
        yield rows.higher(f"{size}: speed-up over the baseline", times["baseline"] / ours)
    if peers:
        best = min(peers, key=lambda name: np.median(times[name]))
        yield rows.higher(f"{size}: speed-up over {best}", times[best] / ours, 1.6 if size == "small" else 2)


def main() -> None:
    sizes = ["small", "bfloat16", "long"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--sizes", nargs="+", choices=sizes, default=sizes)
    parser.add_argument("--peers", nargs="*", choices=PEERS, default=list(PEERS))
    parser.add_argument("--baseline", help="the `meshcut` command of another build, to time as well")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=20, help="of turns for each system in each repeat")
    args = parser.parse_args()
    os.sched_setaffinity(0, CORES)
    print(f"{'':<58}{'median':>10}{'worst':>10}{'target':>10}")
    with tempfile.TemporaryDirectory(prefix="meshcut-bench-") as scratch:
        source, probe = runs.PEER / "instruction_peak.cc", Path(scratch) / "probe"
        subprocess.run(["c++", "-O2", "-std=c++20", "-march=native", "-pthread", source, "-o", probe], check=True)
        for size in args.sizes:
            for figure in measure(size, args, probe):
                print(goodput.describe(figure), flush=True)


if __name__ == "__main__":
    main()
