"""The XLA backend's implementation of `Device`.

XLA cannot interrupt a collective on Gloo or NCCL. So calls run on a separate thread, which the worker abandons when the
step is aborted. Once it has reported that, a CPU worker shuts Gloo's sockets down, which ends the call, and makes new
clients in the next generation. An accelerator's worker is replaced.
"""

import contextlib
import gc
import hmac
import itertools
import math
import os
import socket
import sys
import threading
import time
from collections.abc import Callable, Collection, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import NamedTuple, TypeVar

import jax
import numpy as np
from msgspec.structs import replace

from meshcut import _gloo, _progress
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
from meshcut.backends.jax.coordination import join_group, relayed_bytes, start_coordination_service, start_relay
from meshcut.backends.jax.monitors.gloo_progress import GlooProgress
from meshcut.backends.jax.monitors.long_operations import LongOperations
from meshcut.backends.jax.monitors.paused_threads import PausedThreads
from meshcut.backends.jax.monitors.status import Status
from meshcut.backends.jax.runner import DriverFor, FailedCheck, Runner, greet
from meshcut.errors import MeshcutError, NoPort
from meshcut.hardware.target import Target
from meshcut.rpc.address import Address
from meshcut.rpc.gate import queue_callers
from meshcut.rpc.links import LibraryLinks, LinkMonitor, Silence, listen_for_probes
from meshcut.rpc.tcp import SendWindows, Share, listen_on_first, remote_connections, tune_for_bulk

T = TypeVar("T")

CONNECT_TIMEOUT_S = 120.0
COMPILE_TIMEOUT_S = 1800.0
LEAVE_WITHIN_S = 1.0
"""A worker whose aborted call takes longer to end, in a loop of XLA's own or a blocked thread, is replaced."""
DIAGNOSIS_WAIT_S = 1.0
"""How long a worker whose collective failed waits to hear from its agent, which may know which rank is at fault."""
DAMAGED = "a message between workers was damaged on the way: its checksum does not match"
COMMUNICATION_CODES = ("UNKNOWN", "UNAVAILABLE", "DEADLINE_EXCEEDED")
"""The status codes with which XLA passes on a failure of its collectives library or of the coordination service."""


class _Monitors(NamedTuple):
    """What the control thread samples with each heartbeat, once the worker knows its peers."""

    links: LinkMonitor
    threads: PausedThreads
    host: GlooProgress
    """The progress that the host's threads and sockets show."""
    module: GlooProgress
    """The progress that the module's reports and the sockets show, which takes its place on an accelerator."""
    operations: LongOperations


class _Call(NamedTuple):
    """One piece of work on the device. Its kind is the name of a function of the bundle, or says what else it is."""

    number: int
    kind: str


class XlaDevice:
    """Runs executables on `jax.distributed`. Each generation has its own group, client and loaded code."""

    survives_abort = False
    connect_may_block = True

    def __init__(self, setup: DeviceSetup, platform: Platform, driver_for: DriverFor) -> None:
        self._setup, self._driver_for = setup, driver_for
        self._is_cpu = platform.name == "cpu"
        self._port = _reserve_port(setup)
        self.endpoint = str(Address(setup.advertised_host, self._port.getsockname()[1])).encode()
        self._thread = ThreadPoolExecutor(1, "jax")
        self._changed = threading.Condition()
        self._halted: str | None = None
        self._generation = self._halted_through = -1
        self._cleanup = contextlib.ExitStack()
        self._client: object = None
        self._fault: DeviceFault | None = None
        self._progress_counter = 0
        self._monitors: _Monitors | None = None
        self._call_numbers = itertools.count()
        self._running_call: _Call | None = None
        self._called: set[str] = set()
        self._added: set[str] = set()
        platform.prepare_worker()
        with open(os.devnull, "w") as nowhere:  # Gloo announces every connection that it makes.
            os.dup2(nowhere.fileno(), sys.stdout.fileno())

    def load(self, bundle: Bundle) -> None:
        self._bundle, self._driver = bundle, self._driver_for(bundle)
        self._driver.check(self._setup.slots or 1)

    def prepare(self, rank: int) -> None:
        """Does nothing, because even loading the code needs the group."""

    def connect(self, run: str, generation: int, rank: int, endpoints: Sequence[bytes], slot: int) -> None:
        with self._changed:
            self._fault, self._generation = None, generation
            self._halted = self._halted if generation <= self._halted_through else None
        cleanup = self._cleanup
        addresses = [Address.parse(endpoint.decode()) for endpoint in endpoints]
        service, calling_thread = addresses[0], self._thread.submit(threading.get_native_id).result()
        self._rank, self._sampled_at = rank, time.monotonic()
        try:
            host, module = GlooProgress(addresses, calling_thread), GlooProgress(addresses, None)
            links = watch_links(self._setup, self._bundle.target, rank, addresses, self._report_cut, cleanup)
        except socket.gaierror as error:
            self._fault = DeviceFault(FaultKind.LINK, f"worker {rank} cannot look up the workers' names: {error}", rank)
            raise
        self._monitors = _Monitors(links, PausedThreads(), host, module, LongOperations(self._driver.is_at_work))
        key = hmac.digest(self._setup.secret, f"{run} {generation}".encode(), "sha256")
        if rank == 0:
            start_coordination_service(self._port, len(endpoints), key, cleanup)
        else:
            cleanup.callback(listen_for_probes(self._port))
        membership = (
            start_relay(service, key, cleanup),
            rank,
            len(endpoints),
            self._setup.advertised_host,
            key,
            cleanup,
        )
        client = self._run("connect", lambda: self._driver.open(join_group(*membership), slot), CONNECT_TIMEOUT_S)
        self._run("greet", lambda: greet(self._bundle, self._driver_for, client), CONNECT_TIMEOUT_S)
        self._runner = Runner(self._bundle, self._run("load", lambda: self._driver.load(client), COMPILE_TIMEOUT_S))
        self._client = client

    def leave(self) -> str | None:
        """Nothing interrupts the making of a group, or NCCL. And a thread that is paused may outlive its client."""
        monitors, self._monitors = self._monitors, None
        if not (monitors and self._client) or self._bundle.target.accelerator:
            return "its call cannot be interrupted"
        if (self._fault and self._fault.kind is FaultKind.HANG) or monitors.threads.stays_paused(LEAVE_WITHIN_S):
            return "one of its threads is paused or blocked"
        _halt_kernels(True)
        _gloo.cut()
        closing = self._thread.submit(self._close)
        if not wait([closing], LEAVE_WITHIN_S).done:
            return f"its clients did not close in {LEAVE_WITHIN_S:g} s"
        return f"its clients failed to close: {closing.exception()!r}" if closing.exception() else None

    def _close(self) -> None:
        """Ends the generation's clients and all that serves them, on XLA's calling thread once that is free."""
        _halt_kernels(False)
        del self._runner
        self._client, self._called = None, set()
        gc.collect()  # The tracebacks of the abort refer to arrays, which keep their client alive.
        self._cleanup.close()

    def add(self, bundle: Bundle, name: str) -> None:
        self._driver_for(bundle).check(self._setup.slots or 1)
        alone = replace(bundle, functions={name: bundle.functions[name]})
        self._run("load", lambda: self._runner.add(alone), COMPILE_TIMEOUT_S)
        self._run("greet", lambda: greet(alone, self._driver_for, self._client), COMPILE_TIMEOUT_S)
        self._added.add(name)

    def drop(self, names: Collection[str]) -> None:
        self._runner.drop(names)
        self._added, self._called = self._added.difference(names), self._called.difference(names)

    def call(self, function: str, blocks: Sequence[Block]) -> list[Block]:
        Status.forget()
        try:
            return self._run(function, lambda: self._runner.call(function, blocks))
        except FailedCheck as failed:
            self._fault = failed.fault
            raise
        finally:
            self._called.add(function)

    def put(self, array: np.ndarray) -> Block:
        return self._touch("put", lambda: self._runner.put(array))

    def fill(self, shape: tuple[int, ...], dtype: np.dtype, write: Writer) -> Block:
        return self._touch("put", lambda: self._runner.fill(shape, dtype, write))

    def view(self, block: Block) -> np.ndarray:
        return self._touch("view", lambda: self._runner.view(block))

    def count_nans(self, blocks: Sequence[Block], indices: Sequence[BlockIndex]) -> list[int]:
        return self._touch("count NaNs", lambda: self._runner.count_nans(blocks, indices))

    def sent_bytes(self) -> int:
        """Returns the payload that Gloo has sent, or 0 for an accelerator, whose bytes bypass the host."""
        return 0 if self._bundle.target.accelerator else _gloo.payload_bytes()

    def stalled_s(self) -> float:
        return self.network_wait_s() or 0.0

    def network_wait_s(self) -> float | None:
        """Returns all the time spent in collectives, whichever peer was late. An accelerator overlaps them."""
        return None if self._bundle.target.accelerator else Status.waited_s()

    def record_collectives(self, capacity: int) -> None:
        """Does nothing, because XLA does not show when its collectives run."""

    def take_collectives(self) -> Sequence[CollectiveTime]:
        return []

    def begin_trail(self) -> None:
        _progress.begin_trail()

    def take_trail(self) -> bytes | None:
        """A GPU keeps none, since it would have to stop for the host at each collective."""
        trail = _progress.take_trail()
        return trail if self._is_cpu or self._bundle.mesh.size == 1 else None

    def self_test(self) -> int:
        return self._run("self-test", self._runner.self_test)

    def extend_lease(self, until: float) -> None:
        """Does nothing, because collectives cannot check a lease. The control thread halts the device when it ends."""

    def halt(self, generation: int, reason: str) -> None:
        with self._changed:
            self._halted, self._halted_through = reason, generation
            self._changed.notify_all()

    def fault(self, generation: int) -> DeviceFault | None:
        return self._fault if generation == self._generation else None

    def sample_waits(self, generation: int) -> Waits:
        monitors = self._monitors
        if monitors is None:
            return Waits()
        now = time.monotonic()
        elapsed_s, self._sampled_at = now - self._sampled_at, now
        # A pause of the whole process is left out of a thread's, because the agent judges that one.
        if monitors.threads.sample(min(elapsed_s, 2 * self._setup.heartbeat_s)) > self._setup.silence_s:
            self._fault = DeviceFault(
                FaultKind.HANG, f"a thread of worker {self._rank} is paused or blocked", self._rank
            )
        if _gloo.found_damage():
            self._fault = self._fault or DeviceFault(FaultKind.LINK, DAMAGED)
        status = Status.latest()
        waits = Waits(
            stuck_s=self._follow_call(monitors, elapsed_s),
            thread_silence_s=now - monitors.threads.all_ran_at,
            sending_s=monitors.links.sending_s,
            may_overrun=status.may_be_in_long_operation,
            traffic=monitors.links.traffic,
        )
        silence = monitors.links.longest_silence()
        return waits._replace(link_silence_s=silence.seconds, silent_peer=silence.peer) if silence else waits

    def progress_counter(self) -> int:
        return self._progress_counter

    def _follow_call(self, monitors: _Monitors, elapsed_s: float) -> float:
        """Notes any fault that the running call's reports show, and returns for how long that call has been stalled."""
        call, status = self._running_call, Status.latest()
        # On an accelerator, waiting for its memory and compiling in other processes do not show, and have timeouts.
        is_watched = call and not (self._bundle.target.accelerator and call.kind in ("connect", "load"))
        is_computing = call is not None and self._is_computing(call, status)
        # Workers find each other through the coordination service, and on a crowded machine that takes many seconds.
        position = call, status.reports, relayed_bytes() if call and call.kind in ("connect", "greet") else 0
        idle_s = monitors.host.stalled_s(elapsed_s, position if is_watched else None, not is_computing)
        if call is None or not self._is_function(call):
            return idle_s
        self._fault = self._fault or status.fault(call.kind)
        if is_computing and idle_s > self._setup.silence_s:
            self._fault = DeviceFault(FaultKind.HANG, f"a thread of worker {self._rank} is blocked", self._rank)
        # Until a function's first report, the host is setting up NCCL, so its threads show that progress.
        if not (self._bundle.target.accelerator and (status.reports or call.kind in self._called)):
            return idle_s
        stalled_s = monitors.module.stalled_s(elapsed_s, (call, status.reports, monitors.operations.times_at_work()))
        if status.may_be_in_long_operation:
            monitors.operations.ask_if_due(stalled_s)
        return stalled_s

    def _is_computing(self, call: _Call, status: Status) -> bool:
        """Returns whether a call is sure not to be waiting for peers.

        A CPU reports before each collective. Only a function's first call may have other things to wait for until then.
        """
        if status.reports:
            return self._is_function(call) and bool(status.is_computing)
        return call.kind in self._called and not self._bundle.target.accelerator

    def _is_function(self, call: _Call) -> bool:
        return call.kind in self._bundle.functions or call.kind in self._added

    def _report_cut(self, cut: Silence) -> None:
        self._fault = DeviceFault(FaultKind.LINK, str(cut), cut.peer)

    def _touch(self, kind: str, work: Callable[[], T]) -> T:
        """Reads or writes blocks. In an accelerator's memory that can hang as a call can, so it is run as one."""
        return self._run(kind, work) if self._bundle.target.accelerator else work()

    def _run(self, kind: str, work: Callable[[], T], timeout_s: float = math.inf) -> T:
        """Runs `work` on the calling thread of XLA, and waits for it until the step is aborted."""
        deadline = time.monotonic() + timeout_s
        future = self._thread.submit(work)
        future.add_done_callback(self._wake)
        with self._changed:
            self._running_call = _Call(next(self._call_numbers), kind)
            while not future.done() and self._halted is None and time.monotonic() < deadline:
                self._progress_counter += 1
                self._changed.wait(self._setup.wakeup_s)
            self._running_call = None
            if self._halted is None:
                error = future.exception() if future.done() else TimeoutError(f"the workers did not all {kind} in time")
                if error is None:
                    return future.result()
                if not is_communication_failure(error):
                    raise error
                if not self._changed.wait_for(lambda: self._halted, DIAGNOSIS_WAIT_S):
                    self._fault = DeviceFault(FaultKind.LINK, str(error).splitlines()[0])
        raise MeshcutError(self._halted or str(error))

    def _wake(self, _: Future) -> None:
        with self._changed:
            self._changed.notify_all()


def watch_links(
    setup: DeviceSetup,
    target: Target,
    rank: int,
    addresses: Sequence[Address],
    on_cut: Callable[[Silence], None],
    cleanup: contextlib.ExitStack,
) -> LinkMonitor:
    """Starts the monitor of a worker's links. It has none to watch only if the whole mesh is on this machine."""
    hosts = [address.host for address in addresses]
    share = Share(hosts.count(hosts[rank]), target.between.bytes_per_s, target.between.latency_s)
    # Gloo's packets cannot be made smaller, so resending them as soon as the native engine does would flood a link.
    windows = SendWindows(remote_connections, share, tune_for_bulk)
    is_one_machine = len(addresses) <= setup.slots and len(set(hosts)) == 1
    links = () if is_one_machine else cleanup.enter_context(contextlib.closing(LibraryLinks(rank, addresses)))
    monitor = LinkMonitor(links, windows, setup.link_silence_s, on_cut)
    cleanup.callback(monitor.stop)
    return monitor


def is_communication_failure(error: BaseException) -> bool:
    """Returns whether an error means that a peer or a link has failed, rather than this worker's own program."""
    if isinstance(error, jax.errors.JaxRuntimeError):
        # XLA reports every failure of NCCL as INTERNAL, as it does its own bugs.
        return error.error_code_string in COMMUNICATION_CODES or "NCCL operation" in str(error)
    return isinstance(error, TimeoutError | ConnectionError)


def _reserve_port(setup: DeviceSetup) -> socket.socket:
    """Takes a port, for JAX's coordination service if this worker becomes rank 0, and otherwise for link monitors."""
    try:
        return listen_on_first(setup.bind_host, setup.ports, queue_callers)
    except OSError as error:
        raise NoPort(setup.bind_host, error) from None


def _halt_kernels(is_halted: bool) -> None:
    """Stops or allows Meshcut's CPU kernels. This backend also works without them."""
    if kernels := sys.modules.get("meshcut._kernels"):
        kernels.set_halted(is_halted)
