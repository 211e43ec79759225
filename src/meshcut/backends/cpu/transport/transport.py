"""A worker's end of the network. One Transport lasts as long as its process, through any number of generations.

transport = Transport(secret, machine)       # listens; tell the others transport.address
transport.load(bundle, rank)
transport.connect(run, generation, addresses)     # again, with a higher generation, after every fault
device.call("step", ...)                     # its collectives run here, and raise Aborted after a fault
"""

import asyncio
import itertools
import math
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

import numpy as np
import xxhash

from meshcut import _transport
from meshcut.backends.cpu.checksum import install_xxhash
from meshcut.backends.cpu.transport.connect import Address, Connection, Dialer, Identity, Line, Listener
from meshcut.backends.cpu.transport.message_plan import bucket_key, channel_bytes, schedule, scratch_bytes
from meshcut.backends.cpu.transport.tcp_tuning import limit_bytes_in_flight
from meshcut.backends.executable import Bucket, Bundle
from meshcut.errors import MeshcutError
from meshcut.sharding import Mesh, SubAxes
from meshcut.sharding.collective_plan import without
from meshcut.target import Target

__all__ = ["Aborted", "Address", "Fault", "Progress", "Span", "Transport", "Tuning"]

_tokens = itertools.count(1)


class Fault(NamedTuple):
    """Why a generation ended."""

    kind: Literal["aborted", "lease", "closed", "cut", "corrupt", "diverged", "connect"]
    reason: str
    suspect: int | None


class Aborted(MeshcutError):
    def __init__(self, fault: Fault):
        super().__init__(fault.reason)
        self.fault = fault


class Progress(NamedTuple):
    sequence: int
    """Collectives begun in this generation."""
    collective: int
    """The latest, as an index into its function's Executable.collectives."""
    waiting_for: int | None
    waited_s: float
    sent_bytes: int
    """Payload, over all generations."""
    beats: int
    """Grows several times a second while a collective waits, unless the process is frozen."""
    stalled_s: float
    """How long arithmetic has stood still waiting for peers, over all generations. The slowest worker has the least."""


class Span(NamedTuple):
    """One collective, on the clock of time.monotonic()."""

    collective: int
    background: bool
    start_s: float
    end_s: float
    waited_s: float
    waited_for: int | None


class Tuning(NamedTuple):
    """For tests and benchmarks. None of these changes the value of an element."""

    spin_s: float = 2e-3
    """How long to retry shared memory before sleeping. It yields the core, so it pays even on a crowded one."""
    lend: bool = True
    """Whether a peer on this machine may read long runs straight from our memory."""
    padding: int = 0
    """The byte that fills what lies beyond the array in a target."""


@dataclass(frozen=True)
class _Plan:
    hash: str
    mesh: Mesh
    target: Target
    rank: int
    program: _transport.Program
    budget_bytes: dict[Line, int]


class Transport:
    """`load` and `connect` belong to the thread that calls the device. Any thread may use the rest."""

    def __init__(
        self,
        secret: bytes,
        machine: str,
        host: str = "127.0.0.1",
        advertise: str | None = None,
        ports: Iterable[int] | None = None,
        silence_s: float = 4.0,
        tuning: Tuning = Tuning(),
    ):
        """Listens on the first free one of `ports`, or on any. A link counts as cut after `silence_s`."""
        install_xxhash()
        self._secret, self._silence_s, self._tuning = secret, silence_s, tuning
        self._listener = Listener(machine, host, advertise, ports)
        self._status = _transport.Status()
        self._plan: _Plan | None = None
        self.address = self._listener.address
        self.token = np.array([next(_tokens)], np.int32)
        """The argument by which an executable finds this transport."""

        self._lock = threading.Lock()
        self._generation_number = -1
        self._generation: _transport.Generation | None = None
        self._stop_dialing: Callable[[], object] | None = None
        self._aborted_through = -1
        self._abort = Fault("aborted", "the transport is not connected", None)

    def offer_cores(self, cores: object) -> None:
        """Takes what `_kernels.share_cores` returns. The calling thread's core is then on offer while it waits."""
        self._status.offer_cores(cores)

    def load(self, bundle: Bundle, rank: int) -> None:
        """Works out this rank's schedules for all functions. They apply from the next `connect`."""
        buckets = [bucket for function in bundle.functions.values() for bucket in function.collectives]
        self.load_buckets(buckets, bundle.mesh, bundle.target, rank, bundle.plan_hash)

    def load_buckets(self, buckets: Iterable[Bucket], mesh: Mesh, target: Target, rank: int, plan_hash: str) -> None:
        program, largest_bytes, distinct = _transport.Program(), dict[Line, int](), set(buckets)
        for bucket in distinct:
            mine = schedule(bucket, mesh, target, rank)
            program.add(bucket_key(bucket), mine, self._tuning.padding)
            for peer, size in mine.messages():
                line = Line(peer, bucket.background)
                largest_bytes[line] = max(largest_bytes.get(line, 1), size)
        claims = [_claim(line, size, target.inside_sub_axes(mesh), rank) for line, size in largest_bytes.items()]
        budget_bytes = dict(zip(largest_bytes, channel_bytes(distinct, claims), strict=True))
        self._plan = _Plan(plan_hash, mesh, target, rank, program, budget_bytes)

    def connect(self, run: str, generation: int, peers: Sequence[Address], timeout_s: float = 30.0) -> None:
        """Drops the last generation and connects to the ranks that the plan needs. Blocks, and may raise Aborted."""
        plan = self._loaded()
        self._disconnect()
        identity = Identity(_hash(run), _hash(plan.hash), generation)
        dialer = Dialer(self._listener, self._secret, identity, plan.rank, plan.budget_bytes)
        try:
            connections = asyncio.run(self._dial(dialer, generation, peers, timeout_s))
            with self._lock:
                if generation > self._aborted_through:
                    self._generation = self._start_generation(plan, identity, connections)
        finally:
            dialer.close()
        self.raise_if_failed()

    def next_invocation(self) -> None:
        """Before each call of a function, so that no collective of one can be taken for that of another."""
        if generation := self._generation:
            generation.next_invocation()

    def abort(self, reason: str, suspect: int | None = None, generation: int | None = None) -> None:
        """Ends every generation up to `generation`, even one that has yet to connect. The default is the current one.

        Once this returns, nothing more is sent. Connections stay open until the next `connect`, so that a closed
        one always means that its worker is gone.
        """
        self._fail(Fault("aborted", reason, suspect), generation)

    def lease_until(self, deadline_s: float) -> None:
        """After this time.monotonic(), a collective aborts rather than send. At first there is no deadline."""
        self._status.set_lease_end_ns(int(min(deadline_s * 1e9, 2.0**62)))

    def fault(self) -> Fault | None:
        """Why the current generation ended. A cut link shows here even while no collective is running."""
        with self._lock:
            if self._generation is not None:
                return Fault(*found) if (found := self._generation.fault()) else None
            return self._abort if 0 <= self._generation_number <= self._aborted_through else None

    def raise_if_failed(self) -> None:
        if fault := self.fault():
            raise Aborted(fault)

    def progress(self) -> Progress:
        generation = self._generation
        sequence, collective, peer, since_ns = generation.progress() if generation else (0, 0, None, 0)
        waited_s = 0.0 if peer is None else max(time.monotonic() - since_ns / 1e9, 0.0)
        status = self._status
        totals = status.sent_bytes(), status.beats(), status.stalled_ns() / 1e9
        return Progress(sequence, collective, peer, waited_s, *totals)

    def link_silence_s(self) -> float:
        """For how long the quietest link of the latest generation that connected has shown no sign of life."""
        return self._status.silence_ns() / 1e9

    def record_spans(self, capacity: int) -> None:
        """Keeps the latest `capacity` spans from now on."""
        self._status.reserve_spans(capacity)

    def take_spans(self) -> list[Span]:
        return [
            Span(collective, background, start_ns / 1e9, end_ns / 1e9, waited_ns / 1e9, peer)
            for collective, background, start_ns, end_ns, waited_ns, peer in self._status.take_spans()
        ]

    def transfer(self, bucket: Bucket, blocks: Sequence[np.ndarray], collective: int = 0) -> list[np.ndarray]:
        """Runs one loaded foreground bucket on NumPy blocks, without XLA."""
        plan, generation = self._loaded(), self._generation
        targets = [np.empty(move.transfer.destination_shape, move.dtype) for move in bucket.moves]
        scratch = np.empty(scratch_bytes(bucket, plan.mesh, plan.target), np.uint8)
        buffers = [array.reshape(-1).view(np.uint8) for array in (*blocks, *targets, scratch)]
        if generation is None or not generation.transfer(bucket_key(bucket), collective, buffers):
            raise Aborted(self.fault() or self._abort)
        return targets

    def close(self) -> None:
        self._disconnect()
        self._listener.close()

    def _loaded(self) -> _Plan:
        if self._plan is None:
            raise RuntimeError("Load a bundle into the transport first")
        return self._plan

    def _disconnect(self) -> None:
        self.abort("the transport was disconnected")
        with self._lock:
            self._generation = None
            _transport.unbind(int(self.token[0]))

    def _fail(self, fault: Fault, generation: int | None) -> None:
        with self._lock:
            through = self._generation_number if generation is None else generation
            if through > self._aborted_through:
                self._aborted_through, self._abort = through, fault
            if through < self._generation_number:
                return
            if self._stop_dialing:
                self._stop_dialing()
            if self._generation is not None:
                self._generation.abort(*fault)

    async def _dial(
        self, dialer: Dialer, generation: int, peers: Sequence[Address], timeout_s: float
    ) -> list[Connection]:
        dialing = asyncio.create_task(dialer.connect(peers))
        loop = asyncio.get_running_loop()
        with self._lock:
            self._generation_number = generation
            self._stop_dialing = lambda: loop.call_soon_threadsafe(dialing.cancel)
            if generation <= self._aborted_through:
                dialing.cancel()
        try:
            await asyncio.wait([dialing], timeout=timeout_s)
        finally:
            with self._lock:
                self._stop_dialing = None
        if not dialing.done() and dialer.missing:
            peer = dialer.missing[0]
            why = dialer.last_errors.get(peer, "it has not called" if peer > self._loaded().rank else "it is silent")
            self._fail(Fault("connect", f"no connection to rank {peer} after {timeout_s:g} s: {why}", peer), generation)
        self.raise_if_failed()
        return await dialing

    def _start_generation(
        self, plan: _Plan, identity: Identity, connections: list[Connection]
    ) -> _transport.Generation:
        for background in (False, True):
            remote = [each.socket for each in connections if each.memory is None and each.background == background]
            limit_bytes_in_flight(remote, plan.target)
        generation = _transport.Generation(
            plan.program,
            self._status,
            connections,
            **identity._asdict(),
            rank=plan.rank,
            spin_ns=int(self._tuning.spin_s * 1e9),
            silence_ns=int(self._silence_s * 1e9),
            lend=self._tuning.lend,
        )
        generation.bind(int(self.token[0]))
        return generation


def _claim(line: Line, message_bytes: int, inside: SubAxes, rank: int) -> float:
    """Shares that go with the square root of the message make the fewest refills in all.

    Those of a ring cost most, since arithmetic waits and both ends must be running. TCP has the kernel's buffers too.
    """
    is_ring = not line.background and without(inside, line.peer) == without(inside, rank)
    return math.sqrt(message_bytes) * (3 if is_ring else 1)


def _hash(text: str) -> int:
    return xxhash.xxh3_64_intdigest(text.encode())
