"""The main thread of a worker in a `LocalPool`, which calls compiled functions on request instead of training.

`meshcut check` uses such a pool (runtime/launch/local_pool.py), and so does `meshcut.jit` when given only axis sizes.
The worker first sends `Listening`. After that it answers each request with one `Returned` or one `Raised`, and
until then it sends heartbeats, from which the pool finds a hang or a deadlock.

Arguments and results are not in those messages. The worker reads them from the file at `ChildSetup.batches_path`
straight into the buffers that `peak_bytes` counts, and writes them straight from those, so it holds no other copy.
"""

import contextlib
import os
import socket
import threading
import time
from collections.abc import Iterator
from functools import partial

import msgspec
import numpy as np

from meshcut.backends.executable import Bundle
from meshcut.backends.interface import Device
from meshcut.errors import MeshcutError
from meshcut.rpc import BlockingChannel, ChannelClosed
from meshcut.runtime.config import ChildSetup
from meshcut.runtime.input.block_files import read_block, write_block
from meshcut.runtime.os import processes
from meshcut.runtime.os.request_queue import RequestQueue
from meshcut.runtime.protocol.messages import Cause, Endpoint, Fault, Heartbeat, Message
from meshcut.runtime.worker.device import fault_of, open_device
from meshcut.runtime.worker.memory_guard import MemoryGuard
from meshcut.threads import start_helper


class LoadBundle(Message, frozen=True):
    """Tells a worker to load the bundle at `ChildSetup.program_path`, and to connect to the others as `rank`."""

    generation: int
    rank: int
    endpoints: tuple[Endpoint, ...]
    is_only_bundle: bool
    """Whether the worker never loads another. Only then can it be held to this one's memory bound."""


class Call(Message, frozen=True):
    """Tells a worker to call one of the bundle's functions, and at which offsets of the file its blocks belong."""

    function: str
    inputs: list[int]
    outputs: list[int]


class Listening(Message, frozen=True):
    """Says how other workers can reach this one, and whether it can load another bundle later."""

    endpoint: Endpoint
    can_reconnect: bool


class Returned(Message, frozen=True):
    """Says that a request succeeded. For a call it also says what the call cost."""

    sent_bytes: int = 0
    process_bytes: int = 0
    """The worker's peak resident memory so far."""


class Raised(Message, frozen=True):
    """Says that a request failed."""

    reason: str
    is_consequence: bool
    """Whether it failed only because another worker did."""


Request = LoadBundle | Call
Reply = Listening | Returned | Raised


class _Watch:
    """A helper thread that reports on the device while a request runs, and fails it if the device finds a fault."""

    def __init__(self, channel: BlockingChannel, device: Device, heartbeat_s: float) -> None:
        self._channel, self._device, self._heartbeat_s = channel, device, heartbeat_s
        self._lock = threading.Lock()
        self._running: tuple[int, Bundle] | None = None
        start_helper("watch", self._watch)

    @contextlib.contextmanager
    def over(self, generation: int, bundle: Bundle) -> Iterator[None]:
        """Watches a request. Nothing more is sent about it afterwards."""
        self._running = generation, bundle
        try:
            yield
        finally:
            with self._lock:
                self._running = None

    def _watch(self) -> None:
        with contextlib.suppress(ChannelClosed):
            while True:
                time.sleep(self._heartbeat_s)
                with self._lock:
                    if self._running:
                        self._channel.send(self._report(*self._running))

    def _report(self, generation: int, bundle: Bundle) -> Heartbeat | Raised:
        waits = self._device.sample_waits(generation)
        if fault := fault_of(self._device, generation):
            return Raised(fault.reason, is_consequence=fault.cause is Cause.LINK)
        # A pool has no `--longest-operation`, so an accelerator's long operation may take any time.
        stuck_s = 0.0 if bundle.target.accelerator and waits.may_overrun else waits.stuck_s
        return Heartbeat(self._device.progress_counter(), time.monotonic(), stuck_s=stuck_s)


def _call(device: Device, bundle: Bundle, file: int, call: Call) -> Returned:
    inputs = [
        device.fill(leaf.block_shape, np.dtype(leaf.dtype), partial(read_block, file, offset))
        for leaf, offset in zip(bundle.functions[call.function].inputs, call.inputs, strict=True)
    ]
    sent_before = device.sent_bytes()
    for block, offset in zip(device.call(call.function, inputs), call.outputs, strict=True):
        write_block(file, offset, device.view(block))
    return Returned(device.sent_bytes() - sent_before, processes.memory_bytes("VmHWM"))


def main(sock: socket.socket, setup: ChildSetup) -> None:
    """Runs a pool's worker in a process that the fork server has just made."""
    channel = BlockingChannel(sock, Request)
    requests = RequestQueue[Request](channel)
    device, file = open_device(setup), os.open(setup.batches_path, os.O_RDWR)
    channel.send(Listening(device.endpoint, device.survives_abort))
    generation, memory, watch = 0, None, _Watch(channel, device, setup.timing.heartbeat_s)

    def refused_memory(fault: Fault) -> None:
        channel.send(Raised(fault.reason, is_consequence=False))

    while True:
        try:
            match requests.next():
                case LoadBundle(generation, rank, endpoints, is_only_bundle):
                    bundle = msgspec.msgpack.decode(processes.map_file(setup.program_path), type=Bundle)
                    device.load(bundle)
                    with watch.over(generation, bundle):
                        device.connect(setup.agent, generation, rank, endpoints, slot=rank)
                    if is_only_bundle:
                        memory = MemoryGuard(bundle, refused_memory)
                        memory.start()
                    channel.send(Returned())
                case Call() as call:
                    with watch.over(generation, bundle):
                        returned = _call(device, bundle, file, call)
                    overrun = memory and memory.overrun(returned.process_bytes)
                    channel.send(Raised(overrun, is_consequence=False) if overrun else returned)
        except Exception as error:
            reason = str(error) if isinstance(error, MeshcutError) else f"{type(error).__name__}: {error}"
            if memory and (fault := memory.failed_allocation(error)):
                reason = fault.reason
            channel.send(Raised(reason, is_consequence=fault_of(device, generation) is not None))
