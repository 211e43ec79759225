"""Times `run.weights()`, beside the same bytes sent over loopback in the way that machines copy shards.

    python benchmarks/open_weights.py [--workers 4] [--megabytes 1024]

The speeds count the bytes of the state, which is float32. The transport alone sends from one buffer into another.
"""

import argparse
import socket
import statistics
import tempfile
import threading
import time
from collections.abc import Callable
from functools import partial

import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.rpc import bulk

LEAF_SHAPE, LEAF_BYTES, TURNS = (2048, 2048), 16 << 20, 5


def transport(leaves: int) -> None:
    key, sent, received = bulk.new_key(), np.ones(LEAF_BYTES, np.uint8), np.ones(LEAF_BYTES, np.uint8)
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as sender:
        threading.Thread(target=bulk.send, args=(sender, key, [sent.data] * leaves)).start()
        receiver = bulk.Receiver(server.accept()[0], key, leaves * LEAF_BYTES)
        for _ in range(leaves):
            receiver.read_into(received.data)
        receiver.close()


def stream(run: meshcut.Run, dtype: str) -> None:
    for name, array in run.weights(dtype):
        assert array.shape == LEAF_SHAPE and array[-1, -1] == int(name) % 256


def main() -> None:
    """Prints the median and the range of the turns, for each way."""
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--megabytes", type=int, default=1024)
    flags = parser.parse_args()
    leaves = (flags.megabytes << 20) // LEAF_BYTES

    def init(_: object) -> list[jnp.ndarray]:
        return [jnp.full(LEAF_SHAPE, number % 256, jnp.float32) for number in range(leaves)]

    job = meshcut.Job({"data": flags.workers}, init, np.int32, lambda state, _: (state, {}), {"": P("data")})
    with tempfile.TemporaryDirectory(dir=".") as folder, meshcut.open(job, run_dir=folder) as run:
        ways: dict[str, Callable[[], None]] = {"the transport": partial(transport, leaves)}
        ways |= {dtype: partial(stream, run, dtype) for dtype in ("float32", "bfloat16")}
        speeds: dict[str, list[float]] = {name: [] for name in ways}
        for _ in range(TURNS):
            for name, way in ways.items():
                began = time.perf_counter()
                way()
                speeds[name].append(leaves * LEAF_BYTES / (time.perf_counter() - began) / 1e9)
    for name, each in speeds.items():
        print(f"{name:14}{statistics.median(each):6.2f} GB/s  ({min(each):.2f} to {max(each):.2f})")


if __name__ == "__main__":
    main()
