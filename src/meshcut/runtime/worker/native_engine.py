"""The native engine, as a worker sees it."""

from collections.abc import Sequence

import msgspec
import numpy as np

from meshcut.backends.cpu import device
from meshcut.backends.cpu.transport.transport import Address, Transport
from meshcut.backends.executable import Bundle
from meshcut.errors import BadInput
from meshcut.runtime.config import ChildSetup
from meshcut.runtime.protocol.messages import Cause, Endpoint, Fault
from meshcut.runtime.worker.engine import Block, CollectiveTime, Waits

CONNECT_TIMEOUT_S = 8.0
"""So that a link which is cut during a recovery also aborts in time. Failures double it, so a slow mesh gets there."""
MAX_CONNECT_DOUBLINGS = 3
COMFORTABLE_WORKERS_PER_CORE = 4


class NativeEngine:
    survives_abort = True

    def __init__(self, setup: ChildSetup) -> None:
        network = setup.network
        try:
            self.transport = Transport(
                setup.secret.derive("transport"),
                machine=setup.agent,
                host=network.bind,
                advertise=network.advertise,
                ports=network.port_range,
                silence_s=setup.timing.silence_s,
            )
        except OSError as error:
            raise BadInput(f"A worker cannot listen on {network.bind}: {error}. Give --ports a wider range.") from None
        self.endpoint = msgspec.msgpack.encode(self.transport.address)
        self._connect_timeout_s = CONNECT_TIMEOUT_S * max(setup.workers_per_core / COMFORTABLE_WORKERS_PER_CORE, 1)
        self._failed_connects = 0
        self._scheduled_rank: int | None = None
        self._connected_generation = 0
        self._beats = 0
        device.warm()
        if setup.cores_path and setup.workers_per_core <= 1:
            device.share_cores(setup.cores_path, self.transport)

    def load(self, bundle: Bundle) -> None:
        self._bundle = bundle
        self._device = device.Device(bundle, self.transport)
        self._scheduled_rank = None

    def connect(self, run: str, generation: int, rank: int, endpoints: Sequence[Endpoint]) -> None:
        if rank != self._scheduled_rank:
            self.transport.load(self._bundle, rank)
            self._device.rank = self._scheduled_rank = rank
        peers = [msgspec.msgpack.decode(endpoint, type=Address) for endpoint in endpoints]
        timeout_s = self._connect_timeout_s * 2 ** min(self._failed_connects, MAX_CONNECT_DOUBLINGS)
        self._failed_connects += 1
        try:
            self.transport.connect(run, generation, peers, timeout_s)
            self._failed_connects = 0
        finally:
            self._connected_generation = (
                generation  # Until now, the transport's fault was that of the generation before.
            )

    def call(self, function: str, blocks: Sequence[Block]) -> list[Block]:
        return self._device.call(function, blocks)

    def put(self, array: np.ndarray) -> Block:
        return self._device.put(array)

    def view(self, block: Block) -> np.ndarray:
        return self._device.view(block)

    def sent_bytes(self) -> int:
        return self.transport.progress().sent_bytes

    def stalled_s(self) -> float:
        return self.transport.progress().stalled_s

    def record_collectives(self, capacity: int) -> None:
        self.transport.record_spans(capacity)

    def take_collectives(self) -> Sequence[CollectiveTime]:
        return self.transport.take_spans()

    def extend_lease(self, until: float) -> None:
        self.transport.lease_until(until)

    def halt(self, generation: int, reason: str) -> None:
        self.transport.abort(reason, generation=generation)

    def fault(self, generation: int) -> Fault | None:
        found = self.transport.fault() if generation == self._connected_generation else None
        if found is None:
            return None
        return Fault(Cause.DIVERGENCE if found.kind == "diverged" else Cause.LINK, found.reason, found.suspect)

    def look(self, generation: int) -> Waits:
        if generation != self._connected_generation:
            return Waits()
        # A thread that has not woken since the last look may only be starved of a core.
        progress = self.transport.progress()
        has_woken, self._beats = progress.beats != self._beats, progress.beats
        return Waits(self.transport.link_silence_s(), progress.waited_s if has_woken else 0.0)

    def pulse(self) -> int:
        progress = self.transport.progress()
        return progress.sequence + progress.beats


start = NativeEngine
