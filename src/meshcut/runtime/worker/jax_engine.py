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

from meshcut.backends.cpu import determinism
from meshcut.backends.executable import Bundle
from meshcut.backends.xla.device import Corrupted, Device, Diverged
from meshcut.errors import BadInput, MeshcutError
from meshcut.jax_compat import start_coordination_service
from meshcut.rpc import Address
from meshcut.runtime.config import ChildSetup, Network
from meshcut.runtime.protocol.messages import Cause, Endpoint, Fault
from meshcut.runtime.worker import jax_sockets
from meshcut.runtime.worker.engine import Block, CollectiveTime, Waits
from meshcut.runtime.worker.jax_watch import Watch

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
        self._pulse = self._calls = 0
        self._watch: Watch | None = None
        self._is_calling = False
        with open(os.devnull, "w") as nowhere:  # Gloo announces every connection that it makes.
            os.dup2(nowhere.fileno(), sys.stdout.fileno())

    def load(self, bundle: Bundle) -> None:
        determinism.check(bundle.numerics, bundle.extensions)
        self._bundle = bundle

    def connect(self, run: str, generation: int, rank: int, endpoints: Sequence[Endpoint]) -> None:
        addresses = [Address.parse(endpoint.decode()) for endpoint in endpoints]
        service, calling_thread = addresses[0], self._thread.submit(threading.get_native_id).result()
        self._watch = Watch(time.monotonic(), self._timing, rank, [each.host for each in addresses], calling_thread)
        self._reserved.close()
        if rank == 0:
            self._service = start_coordination_service(str(Address(self._network.bind, service.port)), len(endpoints))
        relay = str(jax_sockets.start_relay(service))
        self._device = self._run(lambda: Device(self._bundle, rank, relay, self._network.advertise), CONNECT_TIMEOUT_S)

    def call(self, function: str, blocks: Sequence[Block]) -> list[Block]:
        self._calls += 1
        try:
            return self._run(lambda: self._device.call(function, blocks), float("inf"))
        except (Diverged, Corrupted) as error:
            self._fault = Fault(Cause.DIVERGENCE if isinstance(error, Diverged) else Cause.LINK, str(error))
            raise

    def put(self, array: np.ndarray) -> Block:
        return self._device.put(array)

    def view(self, block: Block) -> np.ndarray:
        return self._device.view(block)

    def sent_bytes(self) -> int:
        """With Gloo's headers."""
        return sum(link.acked_bytes for link in jax_sockets.links())

    def stalled_s(self) -> float:
        return 0.0

    def record_collectives(self, capacity: int) -> None:
        """They happen inside XLA, out of sight."""

    def take_collectives(self) -> Sequence[CollectiveTime]:
        return []

    def extend_lease(self, until: float) -> None:
        """The worker's own timer ends the lease. Gloo has none."""

    def halt(self, generation: int, reason: str) -> None:
        with self._changed:
            self._halted = reason
            self._changed.notify_all()

    def fault(self, generation: int) -> Fault | None:
        return self._fault or (self._watch.fault if self._watch else None)

    def look(self, generation: int) -> Waits:
        if self._watch is None:
            return Waits()
        return self._watch.look(time.monotonic(), self._is_calling, self._calls)

    def pulse(self) -> int:
        return self._pulse

    def _run(self, work: Callable[[], T], timeout_s: float) -> T:
        deadline = time.monotonic() + timeout_s
        future = self._thread.submit(work)
        future.add_done_callback(self._wake)
        with self._changed:
            self._is_calling = True
            while not future.done() and self._halted is None and time.monotonic() < deadline:
                self._pulse += 1
                self._changed.wait(self._timing.pulse_s)
            self._is_calling = False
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
