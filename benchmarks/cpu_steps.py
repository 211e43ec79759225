"""Times the decoder's step on 8 cores, beside PyTorch's FSDP2 and the cores' own limit. It needs meshcut[torch].

    python benchmarks/cpu_steps.py [--sizes small bfloat16 long] [--baseline /opt/old/bin/meshcut]

The systems take turns, and their losses must agree. The share of the peak counts only the model's own matmuls: no
recomputation, and for the long sequences only the unmasked half of attention's.
"""

import argparse
import json
import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import cpu_decoder
import goodput
import numpy as np
import rows
import runs

MESH, CORES = "data=4,model=2", sorted(os.sched_getaffinity(0))[:8]


def peak_flops(probe: Path, dtype: type) -> float:
    """Returns the rate of multiply-adds while all the cores issue them."""
    probes = [subprocess.Popen(["taskset", "-c", str(core), probe], stdout=subprocess.PIPE) for core in CORES]
    return 1e9 * sum(json.loads(each.communicate()[0])[np.dtype(dtype).name] for each in probes)


def model_flops(c: cpu_decoder.decoder.Config, unmasked: float) -> float:
    """Returns the matmuls of one forward and one backward pass."""
    in_a_layer = 4 * c.width**2 + 3 * c.width * c.hidden + 2 * c.length * c.width * unmasked
    return 6 * c.batch * c.length * (c.layers * in_a_layer + c.width * c.vocab)


def measure(size: str, systems: list[runs.System], scratch: Path, repeats: int, steps: int) -> Iterator[rows.Figure]:
    case, c = runs.Case("../benchmarks/cpu_decoder", MESH, size), cpu_decoder.SIZES[size]
    rounds, peaks = [], []
    for _ in range(repeats):
        rounds.append([runs.train(system, case, CORES, scratch / system.name, steps) for system in systems])
        peaks.append(peak_flops(scratch / "probe", c.dtype))
    runs.check_agreement([run for each in rounds for run in each])
    times = np.transpose([rows.each("median_step_s", each) for each in rounds])
    for system, seconds in zip(systems, times, strict=True):
        yield rows.lower(f"{size}, {system.name}: step, s", seconds)
    shares = model_flops(c, 0.5 if size == "long" else 1) / times[-1] / peaks
    yield rows.higher(f"{size}: the cores' peak, TFLOP/s", np.divide(peaks, 1e12))
    yield rows.higher(f"{size}: share of the peak", shares, 0.7 if size == "small" else None)
    yield rows.higher(f"{size}: speed-up over PyTorch", times[0] / times[-1], None if size == "small" else 2)


def main() -> None:
    sizes = ["small", "bfloat16", "long"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--sizes", nargs="+", choices=sizes, default=sizes)
    parser.add_argument("--baseline", help="the `meshcut` command of another build, to time as well")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--steps", type=int, default=10)
    args = parser.parse_args()
    earlier = [runs.Meshcut(name="baseline", program=args.baseline)] if args.baseline else []
    systems = [runs.Torch(), *earlier, runs.Meshcut()]
    print(f"{'':<58}{'median':>10}{'worst':>10}{'target':>10}")
    with tempfile.TemporaryDirectory(prefix="meshcut-bench-") as scratch:
        source = runs.PEER / "instruction_peak.cc"
        subprocess.run(["c++", "-O2", "-march=native", source, "-o", Path(scratch) / "probe"], check=True)
        for size in args.sizes:
            for figure in measure(size, systems, Path(scratch), args.repeats, args.steps):
                print(goodput.describe(figure), flush=True)


if __name__ == "__main__":
    main()
