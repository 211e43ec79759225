"""A whole mesh of real transports in one process, with a thread for each rank."""

from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

import numpy as np

from meshcut.backends.executable import Bucket
from meshcut.backends.native.transport.transport import Transport, Tuning
from meshcut.hardware.target import Target
from meshcut.sharding import Mesh

SECRET = b"a secret that is 32 bytes long.."
T = TypeVar("T")


class Ranks:
    """`per_machine` ranks in a row share memory, and the others talk over TCP."""

    def __init__(self, mesh: Mesh, per_machine: int, target: Target = Target(), tuning: Tuning = Tuning()):
        self.mesh, self.target, self.generation = mesh, target, 0
        self.transports = [Transport(SECRET, f"m{rank // per_machine}", tuning=tuning) for rank in range(mesh.size)]
        self.addresses = [transport.address for transport in self.transports]
        self._threads = ThreadPoolExecutor(mesh.size)

    def __enter__(self) -> "Ranks":
        return self

    def __exit__(self, *_: object) -> None:
        for transport in self.transports:
            transport.abort("the test is over")
        self._threads.shutdown()
        for transport in self.transports:
            transport.close()

    def start(self, rank: int, work: Callable[[int, Transport], T]) -> Future[T]:
        return self._threads.submit(work, rank, self.transports[rank])

    def each(self, work: Callable[[int, Transport], T]) -> list[T]:
        futures = [self.start(rank, work) for rank in range(self.mesh.size)]
        return [future.result(timeout=120) for future in futures]

    def load(self, buckets: Sequence[Bucket]) -> None:
        for rank, transport in enumerate(self.transports):
            transport.load_buckets(buckets, self.mesh, self.target, rank, "plan")

    def connect(self) -> None:
        self.generation += 1
        self.each(lambda _, transport: transport.connect("run", self.generation, self.addresses))

    def transfer(self, bucket: Bucket, stacks: Sequence[np.ndarray]) -> list[np.ndarray]:
        """Takes and returns, for each move, the blocks of all ranks."""
        results = self.each(lambda rank, transport: transport.transfer(bucket, [stack[rank, ...] for stack in stacks]))
        return [np.stack(blocks) for blocks in zip(*results, strict=True)]

    def sent_bytes(self) -> np.ndarray:
        return np.array([transport.progress().sent_bytes for transport in self.transports])
