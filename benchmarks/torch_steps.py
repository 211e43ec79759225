"""Times the PyTorch decoder's step on 8 cores, beside its twin in JAX and PyTorch's own FSDP2. It needs meshcut[torch].

    python benchmarks/torch_steps.py [--memory none]

All three start from the twin's weights and take turns, and their losses must agree. FSDP2 has no memory cap and
recomputes nothing, and `--memory none` grants the other two the same.
"""

import argparse
import tempfile
from pathlib import Path

import cpu_decoder
import goodput
import jax
import numpy as np
import rows
import runs
from cpu_steps import CORES, MESH
from safetensors.numpy import save_file


def save_twins_weights(path: Path) -> None:
    """Writes the twin's first weights with the names and the transposed shapes of pytorch/decoder.py."""
    job, width = cpu_decoder.build("small", {}), cpu_decoder.SIZES["small"].width
    twins = jax.tree.map(np.asarray, jax.jit(job.init)(jax.random.key(0))["params"])
    weights = {"embed": twins["embed"], "final_norm": twins["final_norm"], "unembed": twins["unembed"].T}
    for name, stack in twins["blocks"].items():
        shape = (-1, width) if name in ("wo", "down") else (width, -1)
        weights |= {f"blocks.{layer}.{name}": each.reshape(shape).T.squeeze() for layer, each in enumerate(stack)}
    save_file({f"params/{name}.weight": np.ascontiguousarray(each) for name, each in weights.items()}, path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--memory", default="256MiB")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--steps", type=int, default=8)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="meshcut-bench-") as folder:
        save_twins_weights(weights := Path(folder, "weights.safetensors"))
        twin, cap = runs.Case("decoder", MESH, "small"), ("--memory", args.memory)
        cases = {
            runs.Torch(): runs.Case("../benchmarks/cpu_decoder", MESH, "small"),
            runs.Meshcut(cap): twin,
            runs.Meshcut((*cap, "--init-from", str(weights))): runs.Case("../benchmarks/pytorch/decoder", MESH),
        }
        rounds = [
            [runs.train(*each, CORES, Path(folder), args.steps) for each in cases.items()] for _ in range(args.repeats)
        ]
    runs.check_agreement([run for each in rounds for run in each])
    fsdp2, in_jax, in_torch = np.transpose([rows.each("median_step_s", each) for each in rounds])
    print(f"{'':<58}{'median':>10}{'worst':>10}{'target':>10}")
    for figure in (
        rows.lower("FSDP2: step, s", fsdp2),
        rows.lower("JAX through Meshcut: step, s", in_jax),
        rows.lower("PyTorch through Meshcut: step, s", in_torch),
        rows.lower("PyTorch through Meshcut: over its twin", in_torch / in_jax, 1.1),
        rows.higher("PyTorch through Meshcut: speed-up over FSDP2", fsdp2 / in_torch, 1.7),
    ):
        print(goodput.describe(figure))


if __name__ == "__main__":
    main()
