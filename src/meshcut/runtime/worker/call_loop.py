"""A worker that runs plain functions for `Workers`, instead of training."""

import contextlib
import os
import queue
import socket

import msgspec
import numpy as np

from meshcut.backends.executable import Bundle
from meshcut.errors import MeshcutError
from meshcut.rpc import BlockingChannel, ChannelClosed
from meshcut.runtime.config import ChildSetup
from meshcut.runtime.os import processes
from meshcut.runtime.protocol.messages import Endpoint, Message
from meshcut.runtime.worker.engine import Engine, start_engine


class LoadBundle(Message, frozen=True):
    """The bundle is in the program file."""

    generation: int
    rank: int
    endpoints: tuple[Endpoint, ...]


class Call(Message, frozen=True):
    function: str
    blocks: list[bytes]


class Listening(Message, frozen=True):
    endpoint: Endpoint
    can_reconnect: bool


class Returned(Message, frozen=True):
    blocks: tuple[bytes, ...] = ()
    sent_bytes: int = 0
    process_bytes: int = 0


class Raised(Message, frozen=True):
    reason: str
    is_consequence: bool
    """Of a failure elsewhere."""


Request = LoadBundle | Call
Reply = Listening | Returned | Raised


def _listen(channel: BlockingChannel, requests: queue.SimpleQueue) -> None:
    """On a thread, so that the process ends with its owner even in the middle of a collective."""
    with contextlib.suppress(ChannelClosed):
        while True:
            requests.put(channel.receive())
    os._exit(0)


def _call(engine: Engine, bundle: Bundle, call: Call) -> Returned:
    leaves = bundle.functions[call.function].inputs
    inputs = [
        engine.put(np.frombuffer(data, leaf.dtype).reshape(leaf.block_shape))
        for leaf, data in zip(leaves, call.blocks, strict=True)
    ]
    sent_before = engine.sent_bytes()
    blocks = [engine.view(block).tobytes() for block in engine.call(call.function, inputs)]
    return Returned(tuple(blocks), engine.sent_bytes() - sent_before, processes.memory_bytes("VmHWM"))


def main(sock: socket.socket, setup: ChildSetup) -> None:
    channel, requests = BlockingChannel(sock, Request), queue.SimpleQueue[Request]()
    processes.start_helper("listen", lambda: _listen(channel, requests))
    engine = start_engine(setup)
    channel.send(Listening(engine.endpoint, engine.survives_abort))
    generation = 0
    while True:
        try:
            match requests.get():
                case LoadBundle(generation, rank, endpoints):
                    bundle = msgspec.msgpack.decode(processes.map_file(setup.program_path), type=Bundle)
                    engine.load(bundle)
                    engine.connect(setup.agent, generation, rank, endpoints)
                    channel.send(Returned())
                case Call() as call:
                    channel.send(_call(engine, bundle, call))
        except Exception as error:
            reason = str(error) if isinstance(error, MeshcutError) else f"{type(error).__name__}: {error}"
            channel.send(Raised(reason, is_consequence=engine.fault(generation) is not None))
