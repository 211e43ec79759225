"""Decides whether a machine has room for slots, and carries their copies between agents (protocol/messages/slots.py).

A copy travels in the way of rpc/bulk.py, in parts that each have a key of their own: the hashes of its ranks' slots,
and then each slot. The worker that begins from a copy checks it against that hash, as it would its own slot.
"""

import asyncio
import contextlib
import hmac
import os
import socket
import struct
from collections.abc import Callable, Iterator
from functools import partial

import msgspec

from meshcut import rpc
from meshcut.backends.executable import Bundle, aligned_bytes
from meshcut.rpc import bulk
from meshcut.rpc.blocking import connect_blocking
from meshcut.rpc.pacer import Pacer
from meshcut.runtime.config import AgentSetup, Network, Program
from meshcut.runtime.os.addresses import listen_somewhere
from meshcut.runtime.protocol import events as s
from meshcut.runtime.protocol.messages import SLOTS, FetchCopy, Slot, SlotCopy
from meshcut.runtime.services.event_loop import EventLoop
from meshcut.system.processes import MemoryFile
from meshcut.system.threads import in_background

OTHER_BYTES = 512 << 20
"""What is left for the agent, the batch loader and the standby worker."""
FILL_BYTES_PER_S = 1e10
FILL_S_PER_LEAF = 1e-5
"""These two give the first estimate of what filling a slot adds to a step. Measurements then replace it."""
COPY_BYTES_PER_CPU_S, HANDSHAKES_S = 3e8, 0.01
"""What sending one copy and receiving another takes from busy workers, on the slowest host (journal/partners.md)."""
SILENCE_S = 2.0
"""A transfer is given up once nothing has moved for this long."""
SPARE_PORTS = 4
"""The --ports must be this many more than the workers, or one would go without."""


def slots_that_fit(bundle: Bundle, workers: int, room_bytes: int) -> int:
    """Returns how many slots for each worker the machine has the memory for."""
    left_bytes = room_bytes - OTHER_BYTES - workers * bundle.process_bytes
    return min(max(SLOTS * left_bytes // (workers * bundle.slot_bytes), 0), SLOTS) if bundle.slot_bytes else 0


def expected_fill_s(program: Program, workers: int, room_bytes: int) -> float | None:
    """Returns about what filling a slot adds to a step, or None if the plan or the machine has no room for slots.

    A scratch run commits nothing, and so needs none.
    """
    bundle = program.bundle
    if not (program.uses_slots and slots_that_fit(bundle, workers, room_bytes)) or program.inspection:
        return None
    return sum(leaf.block_bytes / FILL_BYTES_PER_S + FILL_S_PER_LEAF for leaf in bundle.state)


def expected_copy_cost(bundle: Bundle, workers: int, room_bytes: int, network: Network) -> s.CopyCost | None:
    """Returns about what a copy would cost this machine, or None if copies would take over half of its spare memory.

    On the link, a copy can delay the step's own traffic by no more than the shorter of the two lasts.
    """
    lacks_port = network.port_range is not None and len(network.port_range) < workers + SPARE_PORTS
    if lacks_port or workers * (bundle.process_bytes + 3 * bundle.slot_bytes) + OTHER_BYTES > room_bytes:
        return None
    size, target = workers * _state_bytes(bundle), bundle.target
    link_s = min(size, bundle.machine_sent_bytes) / (target.between.bytes_per_s * target.devices_per_machine)
    return s.CopyCost(link_s, 0.0 if target.accelerator else size / COPY_BYTES_PER_CPU_S + HANDSHAKES_S)


class GetSlots(msgspec.Struct, frozen=True, tag=True):
    """Asks an agent for a copy, whose slots must have this size. It is the only message on its connection."""

    copy: SlotCopy
    state_bytes: int
    key: bulk.Key

    def key_of(self, part: int) -> bytes:
        """Returns the key of one part. The hashes are part 0."""
        return hmac.digest(self.key, b"%d" % part, "sha256")


class SlotExchange:
    """Carries out an agent's effects on copies of slots. `find` returns where this machine has the ranks of a copy."""

    def __init__(
        self, setup: AgentSetup, network: Network, service: EventLoop, find: Callable[[SlotCopy], tuple[Slot, ...]]
    ) -> None:
        self._secret, self._network, self._service, self._find = setup.secret, network, service, find
        self._files: list[MemoryFile] = []
        """One for each rank of a copy, laid out as a worker's own file is."""
        self._state_bytes = 0
        self.pacer = Pacer()

    def follow(self, bundle: Bundle) -> None:
        """Takes the plan whose states are to be copied."""
        self._state_bytes = _state_bytes(bundle)

    def perform(self, effect: s.ServeSlots | s.FetchSlots | s.FreeCopies) -> None:
        """Starts carrying out one effect."""
        match effect:
            case s.ServeSlots():
                self._service.spawn(self._listen())
            case s.FetchSlots(order, index):
                self._files += [MemoryFile("copies") for _ in range(len(order.copy.ranks) - len(self._files))]
                self._service.spawn(self._fetch(order, index))
            case s.FreeCopies():
                while self._files:
                    in_background(self._files.pop().close, "free-copies")  # That takes a while.

    async def _listen(self) -> None:
        listen = partial(rpc.listen, secret=self._secret, incoming=GetSlots, handler=self._serve)
        server = await listen_somewhere(self._network, listen)
        self._service.feed(s.SlotsServed(rpc.Address(self._network.advertise, server.address.port)))

    async def _serve(self, channel: rpc.Channel) -> None:
        request = await channel.receive()
        if request.state_bytes == self._state_bytes and (slots := self._find(request.copy)):
            in_background(partial(_send, channel.detach(), request, slots, self.pacer), "send-slots")

    async def _fetch(self, order: FetchCopy, index: int) -> None:
        request, slots = GetSlots(order.copy, self._state_bytes, bulk.new_key()), tuple[Slot, ...]()
        receive = partial(_receive, order.address, self._secret, request, self._files[: len(order.copy.ranks)], index)
        with contextlib.suppress(OSError):
            slots = await asyncio.wrap_future(in_background(receive, "fetch-slots"))
        self._service.feed(s.CopyFetched(order.copy, slots))


def _state_bytes(bundle: Bundle) -> int:
    return sum(aligned_bytes(leaf.block_bytes) for leaf in bundle.state)


def _records(index: int, state_bytes: int) -> Iterator[tuple[int, memoryview]]:
    """Yields the offset of each record of a slot in its file, with a buffer of that record's size."""
    buffer = memoryview(bytearray(min(bulk.RECORD_BYTES, state_bytes)))
    for start in range(0, state_bytes, bulk.RECORD_BYTES):
        yield index * state_bytes + start, buffer[: state_bytes - start]


def _send(connection: socket.socket, request: GetSlots, slots: tuple[Slot, ...], pacer: Pacer) -> None:
    """Answers a request. After any failure it only hangs up."""

    def read(slot: Slot) -> Iterator[memoryview]:
        with open(slot.file, "rb", buffering=0) as file:
            for offset, buffer in _records(slot.index, request.state_bytes):
                if os.preadv(file.fileno(), [buffer], offset) < len(buffer):
                    raise OSError("the slot has been given up")
                yield buffer

    with connection, contextlib.suppress(OSError), pacer.paced(connection) as sender:
        connection.settimeout(SILENCE_S)
        hashes = struct.pack(f"<{len(slots)}Q", *(slot.hash for slot in slots))
        for part, records in enumerate([[memoryview(hashes)], *map(read, slots)]):
            bulk.send(sender, request.key_of(part), records)


def _receive(
    address: rpc.Address, secret: rpc.Secret, request: GetSlots, files: list[MemoryFile], index: int
) -> tuple[Slot, ...]:
    """Fetches a copy into one slot of each file, and returns those slots. It raises OSError on failure."""
    with contextlib.closing(connect_blocking(address, secret, None, SILENCE_S)) as channel:
        channel.send(request)
        connection = channel.detach()
    with connection:
        hashes = memoryview(bytearray(8 * len(files)))
        bulk.Receiver(connection, request.key_of(0), len(hashes)).read_into(hashes)
        for part, file in enumerate(files, 1):
            os.ftruncate(file.fd, SLOTS * request.state_bytes)
            receiver = bulk.Receiver(connection, request.key_of(part), request.state_bytes)
            for offset, buffer in _records(index, request.state_bytes):
                receiver.read_into(buffer)
                os.pwrite(file.fd, buffer, offset)
    unpacked = struct.unpack(f"<{len(files)}Q", hashes)
    return tuple(Slot(file.path, index, hashed) for file, hashed in zip(files, unpacked, strict=True))
