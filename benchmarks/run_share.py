"""Runs the share that `accelerators.py share` wrote, on this machine's GPU, and reports its time and memory."""

import json
import sys
import time
from pathlib import Path

import jax
import jax.numpy as jnp
import numpy as np


def main(path: Path) -> None:
    share = jax.export.deserialize(bytearray(path.read_bytes()))
    rng = np.random.default_rng(0)
    blocks = [
        jnp.asarray(
            0.01 * rng.random(each.shape, np.float32) if each.dtype.kind == "f" else rng.integers(0, 999, each.shape),
            each.dtype,
        )
        for each in share.in_avals
    ]
    state = next(
        index
        for index, pair in enumerate(zip(share.in_avals, share.out_avals, strict=False))
        if pair[0].shape != pair[1].shape
    )
    step = jax.jit(share.call, donate_argnums=range(state)).lower(*blocks).compile()
    seconds = []
    for _ in range(4):
        start = time.perf_counter()
        results = jax.block_until_ready(step(*blocks))
        seconds.append(time.perf_counter() - start)
        blocks[:state] = results[:state]
    memory = step.memory_analysis()
    peak_bytes = (
        memory.argument_size_in_bytes
        + memory.output_size_in_bytes
        + memory.temp_size_in_bytes
        - memory.alias_size_in_bytes
    )
    metrics = [float(each) for each in results[state:]]
    print(
        json.dumps(
            {"device": jax.devices()[0].device_kind, "peak_bytes": peak_bytes, "step_s": seconds, "metrics": metrics}
        )
    )


if __name__ == "__main__":
    main(Path(sys.argv[1]))
