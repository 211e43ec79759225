"""How far the accelerator path can be checked without a cluster of them. docs/accelerators.md has the results.

python benchmarks/accelerators.py tpu            # compile for 512 TPU v4 chips; needs libtpu, but no TPU
python benchmarks/accelerators.py share FILE     # write one device's share, for a machine with a GPU
python benchmarks/run_share.py FILE              # there; it needs only JAX
"""

import argparse
import json
import math
import os
import time
from pathlib import Path

import jax
import jax.numpy as jnp
import numpy as np
from jax.experimental import topologies

import meshcut
from meshcut.backends.emit import emit
from meshcut.backends.xla import axes
from meshcut.backends.xla.transfers import ShardMapCollectives
from meshcut.compiler import Compiled
from meshcut.sharding import Transfer

DECODER = Path(__file__).parent.parent / "examples" / "decoder.py"


class Alone(ShardMapCollectives):
    """One device with no peers. A collective makes a block of the right shape from the device's own data, so
    arithmetic and memory are those of the real program, and the numbers are not."""

    def rank(self) -> jax.Array:
        return jnp.int32(0)

    def final_checks(self, token: object, may_diverge: bool) -> list[jax.Array]:
        return []

    def _move(self, primitives: object, transfer: Transfer, block: jax.Array) -> jax.Array:
        wanted = math.prod(transfer.destination_shape)
        if block.size > wanted and block.size % wanted == 0:
            # Every element is read, or XLA would drop the arithmetic that made the rest.
            moved = block.reshape(-1, wanted).max(0)
        else:
            moved = jnp.resize(block, wanted)
        return jax.lax.optimization_barrier(moved.reshape(transfer.destination_shape))


def compile_for_tpu(compiled: Compiled, topology: str) -> dict:
    mesh, step = compiled.bundle.mesh, compiled.bundle.functions["step"]
    os.environ.update(TPU_SKIP_MDS_QUERY="1", TPU_LOG_DIR="disabled", TPU_WORKER_HOSTNAMES="localhost")
    os.environ.update(TPU_ACCELERATOR_TYPE=f"v4-{2 * mesh.size}", ALLOW_MULTIPLE_LIBTPU_LOAD="1")
    chips = topologies.get_topology_desc(
        f"v4:{topology}", "tpu", chip_config_name="megacore", chips_per_host_bounds=(2, 2, 1), num_slices=1
    )
    sharding = axes.stacked(mesh, chips.devices)
    stacks = [
        jax.ShapeDtypeStruct((mesh.size, *leaf.block_shape), np.dtype(leaf.dtype), sharding=sharding)
        for leaf in step.inputs
    ]
    function = axes.on_stacks(emit(compiled.program, ShardMapCollectives(mesh)), sharding)
    start = time.perf_counter()
    executable = jax.jit(function, out_shardings=sharding, donate_argnums=range(step.donated)).lower(*stacks).compile()
    return {
        "tpu_peak_bytes": executable.memory_analysis().peak_memory_in_bytes,
        "tpu_compile_s": time.perf_counter() - start,
    }


def write_share(compiled: Compiled, path: Path) -> dict:
    step = compiled.bundle.functions["step"]
    blocks = [jax.ShapeDtypeStruct(leaf.block_shape, np.dtype(leaf.dtype)) for leaf in step.inputs]
    function = jax.jit(emit(compiled.program, Alone(compiled.bundle.mesh)), keep_unused=True)
    path.write_bytes(jax.export.export(function, platforms=["cuda"])(*blocks).serialize())
    return {"donated": step.donated}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", choices=["tpu", "share"])
    parser.add_argument("file", type=Path, nargs="?")
    args = parser.parse_args()
    jax.config.update("jax_platforms", "cpu")
    compiled = meshcut.plan(DECODER, {"data": 64, "model": 8}, settings={"size": "full"}).compiled
    figures = compile_for_tpu(compiled, "8x8x8") if args.what == "tpu" else write_share(compiled, args.file)
    print(json.dumps(compiled.bundle.figures | figures))


if __name__ == "__main__":
    main()
