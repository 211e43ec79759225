"""The main thread of a worker in a `LocalPool`, which calls compiled functions on request instead of training.

`meshcut check` uses such a pool (runtime/launch/local_pool.py), and so does `meshcut.jit` when given only axis sizes.
The worker first sends `Listening`. After that it answers each request with one `Returned` or one `Raised`.

Arguments and results are not in those messages. The worker reads them from the file at `ChildSetup.batches_path`
straight into the buffers that `peak_bytes` counts, and writes them straight from those, so it holds no other copy.
"""

import os
import socket
from functools import partial

import msgspec
import numpy as np

from meshcut.backends.executable import Bundle
from meshcut.backends.interface import Device
from meshcut.errors import MeshcutError
from meshcut.rpc import BlockingChannel
from meshcut.runtime.config import ChildSetup
from meshcut.runtime.input.block_files import read_block, write_block
from meshcut.runtime.os import processes
from meshcut.runtime.os.request_queue import RequestQueue
from meshcut.runtime.protocol.messages import Endpoint, Message
from meshcut.runtime.worker.device import fault_of, open_device
from meshcut.runtime.worker.memory_guard import MemoryGuard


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
    generation, memory = 0, None

    def refused_memory(reason: str) -> None:
        channel.send(Raised(reason, is_consequence=False))

    while True:
        try:
            match requests.next():
                case LoadBundle(generation, rank, endpoints, is_only_bundle):
                    bundle = msgspec.msgpack.decode(processes.map_file(setup.program_path), type=Bundle)
                    device.load(bundle)
                    device.connect(setup.agent, generation, rank, endpoints, slot=rank)
                    if is_only_bundle:
                        memory = MemoryGuard(bundle, refused_memory)
                        memory.start()
                    channel.send(Returned())
                case Call() as call:
                    returned = _call(device, bundle, file, call)
                    overrun = memory and memory.overrun(returned.process_bytes)
                    channel.send(Raised(overrun, is_consequence=False) if overrun else returned)
        except Exception as error:
            reason = str(error) if isinstance(error, MeshcutError) else f"{type(error).__name__}: {error}"
            reason = (memory and memory.failed_allocation(error)) or reason
            channel.send(Raised(reason, is_consequence=fault_of(device, generation) is not None))
