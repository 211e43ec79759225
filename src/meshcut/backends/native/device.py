"""The CPU backend's implementation of `Device`."""

import contextlib
import os
import time
from collections.abc import Collection, Sequence

import msgspec
import numpy as np

from meshcut import _kernels
from meshcut.backends import self_test
from meshcut.backends.executable import Bundle
from meshcut.backends.interface import (
    Block,
    BlockIndex,
    CollectiveTime,
    DeviceFault,
    DeviceSetup,
    FaultKind,
    Platform,
    Waits,
    Writer,
)
from meshcut.backends.native.runner import Runner, process_client
from meshcut.backends.native.transport.transport import Transport, TransportFault, WorkerAddress
from meshcut.errors import NoPort
from meshcut.system.threads import is_runnable, times_slept

CONNECT_TIMEOUT_S = 8.0
"""How long a peer may take to connect. That doubles after each failure. A cut link is found by its silence instead."""
MAX_CONNECT_DOUBLINGS = 3
COMFORTABLE_WORKERS_PER_CORE = 4
"""This is the number of workers on each core above which the timeout grows in proportion."""
FAULT_KINDS = {"diverged": FaultKind.DIVERGENCE, "hung": FaultKind.HANG}
"""The kinds of the transport's faults that are not those of a link."""


class _BlockedTime:
    """Measures for how long a thread that should wake regularly has neither woken nor waited for a core."""

    def __init__(self, heartbeat_s: float) -> None:
        self._heartbeat_s = heartbeat_s
        self._sleep: tuple[int, int] | None = None
        """The thread that was asleep at the last sample, and how often it had gone to sleep."""
        self._sampled_at = self.ran_at = time.monotonic()
        self.seconds = 0.0
        """This leaves out a pause of the whole process, because the agent judges that one."""

    def sample(self, thread: int | None) -> None:
        now, sleep = time.monotonic(), None
        with contextlib.suppress(OSError):  # The thread ends with its generation.
            if thread and not is_runnable(thread):
                sleep = thread, times_slept(thread)
        if sleep and sleep == self._sleep:
            self.seconds += min(now - self._sampled_at, 2 * self._heartbeat_s)
        else:
            self.seconds, self.ran_at = 0.0, now
        self._sleep, self._sampled_at = sleep, now


class CpuDevice:
    """Runs executables on the C++ transport. After an abort it keeps its loaded code, and connects again."""

    survives_abort = True
    connect_may_block = False

    def __init__(self, setup: DeviceSetup, platform: Platform) -> None:
        self._platform = platform
        try:
            self.transport = Transport(
                setup.secret,
                machine=setup.machine,
                host=setup.bind_host,
                advertise=setup.advertised_host,
                ports=setup.ports,
                silence_s=setup.link_silence_s,
            )
        except OSError as error:
            raise NoPort(setup.bind_host, error) from None
        self.endpoint = msgspec.msgpack.encode(self.transport.address)
        self._connect_timeout_s = CONNECT_TIMEOUT_S * max(setup.workers_per_core / COMFORTABLE_WORKERS_PER_CORE, 1)
        self._link_silence_s, self._silence_s = setup.link_silence_s, setup.silence_s
        self._background = _BlockedTime(setup.heartbeat_s)
        self._failed_connects = 0
        self._planned_rank: int | None = None
        platform.prepare_worker()
        process_client()  # Created now, while the compiler is still at work.
        if setup.cores_path and setup.workers_per_core <= 1:
            share_cores(setup.cores_path, self.transport)

    def load(self, bundle: Bundle) -> None:
        self._bundle = bundle
        self._runner = Runner(bundle, self.transport, self._platform)
        self._planned_rank = None

    def prepare(self, rank: int) -> None:
        if rank != self._planned_rank:
            self.transport.load(self._bundle, rank)
            self._runner.rank = self._planned_rank = rank

    def connect(self, run: str, generation: int, rank: int, endpoints: Sequence[bytes], slot: int) -> None:
        _kernels.set_halted(False)
        self.prepare(rank)
        peers = list(map(msgspec.msgpack.Decoder(WorkerAddress).decode, endpoints))
        timeout_s = self._connect_timeout_s * 2 ** min(self._failed_connects, MAX_CONNECT_DOUBLINGS)
        self._failed_connects += 1
        self.transport.connect(run, generation, peers, timeout_s, self._link_silence_s)
        self._failed_connects = 0

    def add(self, bundle: Bundle, name: str) -> None:
        self._platform.check_machine(bundle)
        self._planned_rank = None  # The next generation needs the message plans of the bundle alone.
        self._runner.functions.add(bundle)
        self.transport.widen(bundle, name, self._link_silence_s)

    def drop(self, names: Collection[str]) -> None:
        self._runner.functions.drop(names)

    def leave(self) -> str | None:
        return None

    def call(self, function: str, blocks: Sequence[Block]) -> list[Block]:
        return self._runner.call(function, blocks)

    def put(self, array: np.ndarray) -> Block:
        return self._runner.put(array)

    def fill(self, shape: tuple[int, ...], dtype: np.dtype, write: Writer) -> Block:
        return self._runner.fill(shape, dtype, write)

    def view(self, block: Block) -> np.ndarray:
        return self._runner.view(block)

    def count_nans(self, blocks: Sequence[Block], indices: Sequence[BlockIndex]) -> list[int]:
        return self._runner.count_nans(blocks, indices)

    def sent_bytes(self) -> int:
        return self.transport.progress().sent_bytes

    def stalled_s(self) -> float:
        return self.transport.progress().stalled_s

    def network_wait_s(self) -> float:
        return self.transport.progress().network_wait_s

    def record_collectives(self, capacity: int) -> None:
        self.transport.record_spans(capacity)

    def take_collectives(self) -> Sequence[CollectiveTime]:
        return self.transport.take_spans()

    def begin_trail(self) -> None:
        self.transport.begin_trail()

    def take_trail(self) -> bytes:
        return self.transport.take_trail()

    def self_test(self) -> int:
        return self_test.run_on_host()

    def extend_lease(self, until: float) -> None:
        self.transport.lease_until(until)

    def halt(self, generation: int, reason: str) -> None:
        if self.transport.abort(reason, generation=generation):  # A kernel's error makes XLA free every array.
            _kernels.set_halted(True)

    def fault(self, generation: int) -> DeviceFault | None:
        found = self.transport.fault() if generation == self.transport.generation else None
        if found is None:
            return None
        return DeviceFault(FAULT_KINDS.get(found.kind, FaultKind.LINK), found.reason, found.suspect)

    def sample_waits(self, generation: int) -> Waits:
        if generation != self.transport.generation:
            return Waits()
        # The agent would find this hang only once the arithmetic needs the transfer, which may be much later.
        self._background.sample(self.transport.busy_thread())
        if self._background.seconds >= self._silence_s:
            reason = f"the thread that transfers for worker {self._runner.rank} is paused or blocked"
            self.transport.fail(TransportFault("hung", reason, self._runner.rank), generation)
        silence, waited_s = self.transport.longest_silence(), self.transport.progress().waited_s
        thread_silence_s = time.monotonic() - self._background.ran_at
        if silence is None:
            return Waits(stuck_s=waited_s, thread_silence_s=thread_silence_s)
        sending_s, traffic = self.transport.sending_s(), self.transport.traffic()
        return Waits(silence.seconds, waited_s, silence.peer, thread_silence_s, sending_s, traffic=traffic)

    def progress_counter(self) -> int:
        progress = self.transport.progress()
        return progress.sequence + progress.wakeups


def share_cores(table_path: str, transport: Transport) -> None:
    """Lets the workers that name the same file use each other's idle cores (native/cpu_kernels/spare_thread.h)."""
    if (os.cpu_count() or 1) <= _kernels.MOST_CORES:
        with open(table_path, "r+b") as table:
            table.truncate(_kernels.CORE_TABLE_BYTES)
            transport.offer_cores(_kernels.share_cores(table.fileno()))
