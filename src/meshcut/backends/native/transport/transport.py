"""A worker's end of the network, which lasts as long as its process and through any number of generations.

transport = Transport(secret, machine)          # Starts listening. The peers must be told transport.address.
transport.load(bundle, rank)
transport.connect(run, generation, addresses)   # This is repeated, with a higher generation, after every fault.
device.call("step", ...)                        # Its collectives run here, and raise Aborted after a fault.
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
from meshcut.backends.checksum import install_checksums
from meshcut.backends.executable import Bucket, Bundle
from meshcut.backends.native.transport.connect import ChannelId, Connection, Dialer, Identity, Listener, WorkerAddress
from meshcut.backends.native.transport.kept import discard, is_sound
from meshcut.backends.native.transport.message_plan import bucket_key, channel_bytes, message_plan, scratch_bytes
from meshcut.errors import MeshcutError
from meshcut.hardware.target import Target
from meshcut.rpc.links import SAMPLE_S, Link, LinkAges, LinkMonitor, Silence, Traffic
from meshcut.rpc.tcp import SendWindows, Share
from meshcut.sharding import Mesh, SubAxes
from meshcut.sharding.collective_plan import without

__all__ = ["Aborted", "CollectiveSpan", "Progress", "Transport", "TransportFault", "Tuning", "WorkerAddress"]

_tokens = itertools.count(1)


class TransportFault(NamedTuple):
    """The reason why a generation ended. docs/internals/transport.md explains each kind."""

    kind: Literal["aborted", "lease", "closed", "cut", "corrupt", "diverged", "connect", "hung"]
    reason: str
    suspect: int | None
    """The rank that is most likely to have caused the fault, if there is one."""


class Aborted(MeshcutError):
    """Raised by a collective or by `Transport.connect` once the generation has ended."""

    def __init__(self, fault: TransportFault):
        super().__init__(fault.reason)
        self.fault = fault


class Progress(NamedTuple):
    """A snapshot of how far a worker's collectives have got, for its heartbeats."""

    sequence: int
    """The number of collectives begun in this generation."""
    collective: int
    """The current collective, as an index into its function's `Executable.collectives`."""
    waiting_for: int | None
    """The rank that the collective has been waiting for during the last `waited_s`, if it is waiting."""
    waited_s: float
    sent_bytes: int
    """The payload sent in all generations, without headers and checksums."""
    wakeups: int
    """A count that grows several times a second while a collective or `connect` waits, unless the thread is frozen."""
    stalled_s: float
    """The time spent waiting for peers in all generations. The slowest worker has the least."""
    network_wait_s: float
    """The part of that time which was spent waiting for other machines."""


class CollectiveSpan(NamedTuple):
    """The timing of one collective, on the clock of `time.monotonic`."""

    collective: int
    background: bool
    start_s: float
    end_s: float
    waited_s: float
    waited_for: int | None
    """The rank that the longest wait was for."""


class Tuning(NamedTuple):
    """Settings that tests and benchmarks vary. None of them changes the value of an element."""

    spin_s: float = 2e-3
    """How long to poll shared memory before sleeping. Polling yields the core, so it pays even on a crowded one."""
    stay_awake_s: float = 0.24
    """How long a worker with its own core polls in any wait, if the run spans hosts (journal/staying-awake.md)."""
    zero_copy: bool = True
    """Whether workers on one machine may read long runs straight from each other's memory."""
    padding: int = 0
    """The byte that fills the part of a destination that lies beyond the array."""


@dataclass(frozen=True)
class _LoadedPlan:
    """One rank's message plans, and the bytes of buffer that each of its channels may use."""

    hash: str
    mesh: Mesh
    target: Target
    rank: int
    table: _transport.PlanTable
    budget_bytes: dict[ChannelId, int]


class Transport:
    """Connects a worker to its peers, and runs the collectives of its executables.

    Only the thread that calls the device may use `load` and `connect`. Any thread may use the other methods.
    """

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
        """Listens on the first of `ports` that is free, or on any. A link counts as cut after `silence_s`."""
        install_checksums(_transport.set_hash_functions)
        self._secret, self._silence_s, self._tuning = secret, silence_s, tuning
        self._listener = Listener(machine, host, advertise, ports)
        self._status = _transport.Status()
        self._plan: _LoadedPlan | None = None
        self.address = self._listener.address
        self.token = np.array([next(_tokens)], np.int32)
        """The argument by which an executable finds this transport."""

        self._lock = threading.Lock()
        self._generation_number = -1
        self._generation: _transport.Generation | None = None
        self._kept: dict[tuple[WorkerAddress, bool], Connection] = {}
        """The connections to other machines that the next generation may go on with, by peer and `background`."""
        self._links: list[Link] = []
        self._windows = SendWindows(lambda: (link.socket for link in self._links), Share())
        self._monitor: LinkMonitor | None = None
        self._connecting: LinkAges | None = None
        self._dial_wakeups = 0
        self._stop_dialing: Callable[[], object] | None = None
        self._aborted_through = -1
        self._abort = TransportFault("aborted", "the transport is not connected", None)

    def offer_cores(self, cores: object) -> None:
        """Lets other workers use this one's core while it waits. `cores` comes from `_kernels.share_cores`."""
        self._status.offer_cores(cores)

    def load(self, bundle: Bundle, rank: int) -> None:
        """Works out this rank's message plans for all of a bundle's functions. They apply from the next `connect`."""
        buckets = [bucket for function in bundle.functions.values() for bucket in function.collectives]
        self.load_buckets(buckets, bundle.mesh, bundle.target, rank, bundle.plan_hash)

    def load_buckets(self, buckets: Iterable[Bucket], mesh: Mesh, target: Target, rank: int, plan_hash: str) -> None:
        """Does the same as `load`, for collectives that are not in a bundle."""
        table, largest_bytes, distinct = _transport.PlanTable(), dict[ChannelId, int](), set(buckets)
        for bucket in distinct:
            mine = message_plan(bucket, mesh, target, rank)
            table.add(bucket_key(bucket), mine, self._tuning.padding)
            for peer, size in mine.messages():
                channel = ChannelId(peer, bucket.background)
                largest_bytes[channel] = max(largest_bytes.get(channel, 1), size)
        weights = [
            _buffer_weight(channel, size, target.inside_sub_axes(mesh), rank) for channel, size in largest_bytes.items()
        ]
        budget_bytes = dict(zip(largest_bytes, channel_bytes(distinct, weights), strict=True))
        self._plan = _LoadedPlan(plan_hash, mesh, target, rank, table, budget_bytes)

    def connect(
        self,
        run: str,
        generation: int,
        peers: Sequence[WorkerAddress],
        timeout_s: float = 30.0,
        silence_s: float = float("inf"),
    ) -> None:
        """Ends the last generation, and connects to the ranks that the plan needs. It may raise `Aborted`.

        It gives up after `timeout_s`, which is for peers that are slow, or as soon as a link to another machine has
        been silent for `silence_s`.
        """
        plan = self._loaded()
        suspect = fault.suspect if (fault := self.fault()) else None
        self._disconnect()
        identity = Identity(_hash(run), _hash(plan.hash), generation)
        kept = self._take_kept(plan.budget_bytes, peers, suspect)
        self._join(identity, peers, plan.budget_bytes, kept, timeout_s, silence_s)

    def widen(self, bundle: Bundle, name: str, silence_s: float) -> None:
        """Goes on in the same generation with a bundle that has gained a function. All ranks must call this together.

        The old channels are closed only once all of their peers have called again, and so have finished with them.
        """
        before, (identity, peers) = self._loaded(), self._joined
        self.load(bundle, before.rank)
        self._stop_watching()
        identity = identity._replace(plan=_hash(f"{identity.plan} {name}"))
        self._join(identity, peers, before.budget_bytes | self._loaded().budget_bytes, {}, math.inf, silence_s)

    def _join(
        self,
        identity: Identity,
        peers: Sequence[WorkerAddress],
        budget_bytes: dict[ChannelId, int],
        kept: dict[ChannelId, Connection],
        timeout_s: float,
        silence_s: float,
    ) -> None:
        plan, generation, self._joined = self._loaded(), identity.generation, (identity, peers)
        dialer = Dialer(self._listener, self._secret, identity, plan.rank, budget_bytes, peers, kept)
        try:
            asyncio.run(self._dial(dialer, generation, timeout_s, silence_s))
            connections = [each for channel, each in dialer.connections.items() if channel in plan.budget_bytes]
            with self._lock:
                if generation > self._aborted_through:
                    self._generation = self._start_generation(plan, identity, connections, peers)
                    self._monitor = self._watch(self._generation, dialer.links.by_channel.values(), peers)
        finally:
            self._connecting = None
            dialer.close()
            self._keep(dialer.connections.values(), peers)
        self.raise_if_failed()

    def next_invocation(self) -> None:
        """Marks the start of a call, so that no collective of one call can be taken for that of another."""
        if generation := self._generation:
            generation.next_invocation()

    def abort(self, reason: str, suspect: int | None = None, generation: int | None = None) -> bool:
        """Ends every generation up to `generation`, even one that has yet to connect. The default is the current one.

        Once this returns, nothing more is sent. Connections stay open until the next `connect`, so that a closed
        one always means that its worker is gone. The result is that of `fail`.
        """
        return self.fail(TransportFault("aborted", reason, suspect), generation)

    def fail(self, fault: TransportFault, generation: int | None) -> bool:
        """Ends every generation up to this one with `fault`, whether it is running or still connecting.

        It returns whether the current one has ended, and no thread uses the arrays of its collectives any more.
        """
        with self._lock:
            through = self._generation_number if generation is None else generation
            if through > self._aborted_through:
                self._aborted_through, self._abort = through, fault
            if through < self._generation_number:
                return False
            if self._stop_dialing:
                self._stop_dialing()
            return self._generation is None or bool(self._generation.abort(*fault))

    def lease_until(self, deadline_s: float) -> None:
        """Makes collectives abort instead of sending after this `time.monotonic()`. At first there is no deadline."""
        self._status.set_lease_end_ns(int(min(deadline_s * 1e9, 2.0**62)))

    def fault(self) -> TransportFault | None:
        """Returns why the current generation ended, if it has. A cut link shows even while no collective runs."""
        with self._lock:
            if self._generation is not None:
                return TransportFault(*found) if (found := self._generation.fault()) else None
            return self._abort if 0 <= self._generation_number <= self._aborted_through else None

    def raise_if_failed(self) -> None:
        """Raises `Aborted` if the current generation has ended."""
        if fault := self.fault():
            raise Aborted(fault)

    def progress(self) -> Progress:
        """Returns a snapshot of the current collective and of the counters."""
        generation = self._generation
        sequence, collective, peer, since_ns = generation.progress() if generation else (0, 0, None, 0)
        waited_s = 0.0 if peer is None else max(time.monotonic() - since_ns / 1e9, 0.0)
        status = self._status
        wakeups = status.wakeups() + self._dial_wakeups
        totals = status.sent_bytes(), wakeups, status.stalled_ns() / 1e9, status.network_wait_ns() / 1e9
        return Progress(sequence, collective, peer, waited_s, *totals)

    def busy_thread(self) -> int | None:
        """Returns the id of the background thread while it has transfers to run, and so wakes regularly."""
        generation = self._generation
        return (generation.busy_thread() if generation else 0) or None

    def longest_silence(self) -> Silence | None:
        """Returns for how long no packet has come on the quietest link to another machine, if there is such a link."""
        ages = self._connecting or self._monitor
        return ages.longest_silence() if ages else None

    def traffic(self) -> Traffic:
        """Returns for how long the links to other machines have delivered no data."""
        ages = self._connecting or self._monitor
        return ages.traffic if ages else Traffic()

    @property
    def generation(self) -> int:
        """The latest generation that has begun to connect. Faults and silences are that one's."""
        return self._generation_number

    def sending_s(self) -> float:
        """Returns for how long the usual connection to another machine has been sending in this generation."""
        monitor = self._monitor
        return monitor.sending_s if monitor else 0.0

    def record_spans(self, capacity: int) -> None:
        """Starts keeping the timings of the latest `capacity` collectives."""
        self._status.reserve_spans(capacity)

    def begin_trail(self) -> None:
        """Starts keeping the checksums of what each collective takes and delivers (native/common/trail.h)."""
        self._status.begin_trail()

    def take_trail(self) -> bytes:
        """Returns those checksums, and keeps no more."""
        return bytes(self._status.take_trail())

    def take_spans(self) -> list[CollectiveSpan]:
        """Returns the timings that were kept, oldest first, and forgets them."""
        return [
            CollectiveSpan(collective, background, start_ns / 1e9, end_ns / 1e9, waited_ns / 1e9, peer)
            for collective, background, start_ns, end_ns, waited_ns, peer in self._status.take_spans()
        ]

    def transfer(self, bucket: Bucket, blocks: Sequence[np.ndarray], collective: int = 0) -> list[np.ndarray]:
        """Runs one loaded foreground bucket on NumPy blocks, without XLA."""
        plan, generation = self._loaded(), self._generation
        destinations = [np.empty(move.transfer.destination_shape, move.dtype) for move in bucket.moves]
        scratch = np.empty(scratch_bytes(bucket, plan.mesh, plan.target), np.uint8)
        buffers = [array.reshape(-1).view(np.uint8) for array in (*blocks, *destinations, scratch)]
        if generation is None or not generation.transfer(bucket_key(bucket), collective, buffers):
            raise Aborted(self.fault() or self._abort)
        return destinations

    def close(self) -> None:
        """Aborts the current generation, closes its connections and stops listening."""
        self._disconnect()
        self._keep((), ())
        self._listener.close()

    def _loaded(self) -> _LoadedPlan:
        if self._plan is None:
            raise RuntimeError("Load a bundle into the transport first")
        return self._plan

    def _disconnect(self) -> None:
        self.abort("the transport was disconnected")
        self._stop_watching()
        with self._lock:
            self._generation = None
            _transport.unbind(int(self.token[0]))

    def _stop_watching(self) -> None:
        if monitor := self._monitor:
            self._monitor = None
            monitor.stop()
        while self._links:
            self._links.pop().release()

    def _keep(self, connections: Iterable[Connection], peers: Sequence[WorkerAddress]) -> None:
        """Keeps the connections between machines, in place of any others. The generation has its own duplicates."""
        while self._kept:
            self._kept.popitem()[1].close()
        for connection in connections:
            if connection.memory:
                connection.close()
            else:
                self._kept[peers[connection.peer], connection.background] = connection

    def _take_kept(
        self, channels: Iterable[ChannelId], peers: Sequence[WorkerAddress], suspect: int | None
    ) -> dict[ChannelId, Connection]:
        """Returns the kept connection of each channel that has a sound one, and discards the rest.

        A connection on which this worker found the last fault is not sound, since the fault may lie on its route.
        """
        wanted, taken = {(peers[channel.peer], channel.background): channel for channel in channels}, {}
        while self._kept:
            place, connection = self._kept.popitem()
            if place in wanted and connection.peer != suspect and is_sound(connection.socket):
                taken[wanted[place]] = connection
            else:
                discard(connection.socket)
        return taken

    async def _dial(self, dialer: Dialer, generation: int, timeout_s: float, silence_s: float) -> None:
        """Runs the dialer until it is done, `abort` cancels it, or a cut or the timeout ends the generation."""
        dialing = asyncio.create_task(dialer.connect())
        self._connecting = ages = LinkAges(dialer.links)
        loop = asyncio.get_running_loop()
        with self._lock:
            self._generation_number = generation
            self._stop_dialing = lambda: loop.call_soon_threadsafe(dialing.cancel)
            if generation <= self._aborted_through:
                dialing.cancel()
        began_at, cut = time.monotonic(), None
        try:
            while not dialing.done() and (left_s := began_at + timeout_s - time.monotonic()) > 0:
                await asyncio.wait([dialing], timeout=min(left_s, SAMPLE_S))
                self._dial_wakeups += 1
                if not dialing.done() and (silence := ages.sample()) and silence.seconds >= silence_s:
                    cut = silence
                    break
        finally:
            with self._lock:
                self._stop_dialing = None
        if not dialing.done() and dialer.missing:
            peer, waited_s = cut.peer if cut else dialer.missing[0], time.monotonic() - began_at
            usual = "it has not called" if peer > self._loaded().rank else "it is silent"
            why = dialer.last_errors.get(peer, str(cut or usual))
            fault = TransportFault("connect", f"no connection to rank {peer} after {waited_s:.2g} s: {why}", peer)
            self.fail(fault, generation)
        self.raise_if_failed()
        await dialing

    def _start_generation(
        self, plan: _LoadedPlan, identity: Identity, connections: list[Connection], peers: Sequence[WorkerAddress]
    ) -> _transport.Generation:
        spans_hosts = any(peer.kernel != self.address.kernel for peer in peers)
        generation = _transport.Generation(
            plan.table,
            self._status,
            connections,
            **identity._asdict(),
            rank=plan.rank,
            spin_ns=int(self._tuning.spin_s * 1e9),
            stay_awake_ns=int(self._tuning.stay_awake_s * 1e9) if spans_hosts else 0,
            zero_copy=self._tuning.zero_copy,
        )
        generation.bind(int(self.token[0]))
        return generation

    def _watch(
        self, generation: _transport.Generation, dialed: Iterable[Link], peers: Sequence[WorkerAddress]
    ) -> LinkMonitor | None:
        """Starts a monitor that aborts the generation if a link to another machine is cut, if there is such a link."""
        self._links = links = list(dialed)
        for link in links:
            link.probe_port = peers[link.peer].port
        if not links:
            return None
        neighbours, planned = sum(peer.machine == self.address.machine for peer in peers), self._loaded().target.between
        windows = self._windows  # It lasts as long as the connections, since it knows which limits they have.
        windows.share, windows.sending_s = Share(max(neighbours, 1), planned.bytes_per_s, planned.latency_s), 0.0
        return LinkMonitor(links, windows, self._silence_s, lambda cut: generation.abort("cut", str(cut), cut.peer))


def _buffer_weight(channel: ChannelId, message_bytes: int, inside: SubAxes, rank: int) -> float:
    """Returns a channel's weight when the budget for buffers is shared out.

    Shares in proportion to the square root of the largest message give the fewest refills in all. A shared-memory ring
    in the foreground counts three times, because arithmetic waits for its refills, whereas TCP also has the kernel's
    buffers.
    """
    is_ring = not channel.background and without(inside, channel.peer) == without(inside, rank)
    return math.sqrt(message_bytes) * (3 if is_ring else 1)


def _hash(text: str) -> int:
    return xxhash.xxh3_64_intdigest(text.encode())
