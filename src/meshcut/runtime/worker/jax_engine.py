"""The jax engine, as a worker sees it.

A collective on Gloo or NCCL cannot be interrupted. So calls run on a thread that the worker can walk away from, and
after an abort the process is replaced.
"""

import contextlib
import os
import socket
import sys
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

import numpy as np

from meshcut.engines.bundle import Bundle
from meshcut.engines.jax.device import Device
from meshcut.engines.native import numerics
from meshcut.errors import BadInput, MeshcutError
from meshcut.ir.jax_internals import start_coordination_service
from meshcut.runtime import processes
from meshcut.runtime.program import ChildSetup, Network
from meshcut.runtime.protocol.messages import Cause, Endpoint, Fault
from meshcut.runtime.worker import jax_sockets
from meshcut.runtime.worker.engine import Block, CollectiveTime
from meshcut.wire import Address

T = TypeVar("T")

CONNECT_TIMEOUT_S = 120.0
VERDICT_S = 1.0
"""Gloo's errors name no rank. The agent may know who failed, so it gets this long to say."""


class JaxEngine:
    survives_abort = False

    def __init__(self, setup: ChildSetup) -> None:
        self._network, self._timing = setup.network, setup.timing
        self._reserved = _reserve_port(setup.network)
        self.endpoint = str(Address(setup.network.advertise, self._reserved.getsockname()[1])).encode()
        self._thread = ThreadPoolExecutor(1, "jax")
        self._changed = threading.Condition()
        self._halted: str | None = None
        self._fault: Fault | None = None
        self._pulse = 0
        self._rank: int | None = None
        self._thread_paused_at: float | None = None
        with open(os.devnull, "w") as nowhere:  # Gloo announces every connection that it makes.
            os.dup2(nowhere.fileno(), sys.stdout.fileno())

    def load(self, bundle: Bundle) -> None:
        numerics.check(bundle.numerics, bundle.extensions)
        self._bundle = bundle

    def connect(self, run: str, epoch: int, rank: int, endpoints: Sequence[Endpoint]) -> None:
        service = Address.parse(endpoints[0].decode())
        self._rank = rank
        self._reserved.close()
        if rank == 0:
            self._service = start_coordination_service(str(Address(self._network.bind, service.port)), len(endpoints))
        relay = str(jax_sockets.start_relay(service))
        self._device = self._run(lambda: Device(self._bundle, rank, relay, self._network.advertise), CONNECT_TIMEOUT_S)

    def call(self, function: str, blocks: Sequence[Block]) -> list[Block]:
        return self._run(lambda: self._device.call(function, blocks), float("inf"))

    def put(self, array: np.ndarray) -> Block:
        return self._device.put(array)

    def view(self, block: Block) -> np.ndarray:
        return self._device.view(block)

    def sent_bytes(self) -> int:
        return jax_sockets.delivered_bytes()

    def stalled_s(self) -> float:
        return 0.0

    def record_collectives(self, capacity: int) -> None:
        """They happen inside XLA, out of sight."""

    def take_collectives(self) -> Sequence[CollectiveTime]:
        return []

    def extend_lease(self, until: float) -> None:
        """The worker's own timer ends the lease. Gloo has none."""

    def halt(self, epoch: int, reason: str) -> None:
        with self._changed:
            self._halted = reason
            self._changed.notify_all()

    def fault(self, epoch: int) -> Fault | None:
        # This is called with every heartbeat, and Gloo opens connections whenever a group first meets.
        jax_sockets.limit_silence(self._timing.silence_s)
        return self._fault or self._paused_thread()

    def _paused_thread(self) -> Fault | None:
        """Gloo and XLA work on threads of their own, whose stopping would not stop the pulse."""
        now = time.monotonic()
        self._thread_paused_at = (self._thread_paused_at or now) if processes.has_paused_thread() else None
        if self._thread_paused_at is None or now - self._thread_paused_at < self._timing.silence_s:
            return None
        return Fault(Cause.HANG, f"a thread of worker {self._rank} is paused", self._rank)

    def link_silence_s(self, epoch: int) -> float:
        return 0.0

    def stuck_s(self) -> float:
        return 0.0

    def pulse(self) -> int:
        return self._pulse

    def _run(self, work: Callable[[], T], timeout_s: float) -> T:
        deadline = time.monotonic() + timeout_s
        future = self._thread.submit(work)
        future.add_done_callback(self._wake)
        with self._changed:
            while not future.done() and self._halted is None and time.monotonic() < deadline:
                self._pulse += 1
                self._changed.wait(self._timing.heartbeat_s)
            if self._halted is None:
                error = future.exception() if future.done() else TimeoutError("Gloo's group did not gather in time")
                if error is None:
                    return future.result()
                if "gloo" not in str(error).lower():
                    raise error
                if not self._changed.wait_for(lambda: self._halted, VERDICT_S):
                    self._fault = Fault(Cause.LINK, str(error).splitlines()[0])
        raise MeshcutError(self._halted or str(error))

    def _wake(self, _: Future) -> None:
        with self._changed:
            self._changed.notify_all()


def _reserve_port(network: Network) -> socket.socket:
    """For the coordination service, in case this worker becomes rank 0."""
    reserved = socket.socket(socket.AF_INET6 if ":" in network.bind else socket.AF_INET)
    for port in network.port_range or [0]:
        with contextlib.suppress(OSError):
            reserved.bind((network.bind, port))
            return reserved
    raise BadInput(f"A worker cannot listen on {network.bind}. Check --host, or give --ports a wider range.")


start = JaxEngine
