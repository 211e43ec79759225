"""The connections that an agent and a coordinator keep to their run's caller (see protocol/calls.py)."""

import asyncio
import contextlib
import os
import socket
from collections.abc import Iterable, Iterator
from concurrent.futures import Future
from functools import partial

import numpy as np

from meshcut import rpc
from meshcut.rpc import bulk
from meshcut.runtime.config import AgentSetup, Hello
from meshcut.runtime.loader.parcels import order_header
from meshcut.runtime.protocol.batch_hashes import BatchHashes
from meshcut.runtime.protocol.calls import Attending, LargeResults, Order, OrderArrived, Piece, Standing, Wishes
from meshcut.runtime.protocol.events import Record
from meshcut.runtime.services.event_loop import EventLoop, connections
from meshcut.system.processes import MemoryFile
from meshcut.system.threads import in_background

PIECE_BYTES = 1 << 19
LARGE_BYTES = 1 << 22
"""Results of this size get a connection of their own, which takes a few milliseconds to make."""
PATIENCE_S = 60.0


async def send_pieces(
    channel: rpc.Channel, order: Order, parts: Iterable[bytes | memoryview], hashes: BatchHashes | None = None
) -> None:
    """Sends bytes in pieces, between which the event loop goes on with its other work."""
    piece, is_first = bytearray(), True
    with contextlib.suppress(rpc.ChannelClosed):
        for part in parts:
            for start in range(0, len(part), PIECE_BYTES):
                if len(piece) >= PIECE_BYTES:
                    channel.send(Piece(order, memoryview(piece), is_first, is_last=False))
                    piece, is_first = bytearray(), False
                    await channel.drain()
                    await asyncio.sleep(0)
                piece += part[start : start + PIECE_BYTES]
        channel.send(Piece(order, memoryview(piece), is_first, is_last=True, hashes=hashes))


def _send_large(caller: rpc.Address, secret: rpc.Secret, results: LargeResults, file: int, start: int) -> None:
    """Sends the end of a file, which it then closes, or raises OSError."""

    def parts() -> Iterator[memoryview]:
        buffer = memoryview(bytearray(bulk.RECORD_BYTES))
        for offset in range(start, start + results.length, len(buffer)):
            yield buffer[: os.preadv(file, [buffer], offset)]

    with open(file, "rb", 0), contextlib.closing(rpc.connect_blocking(caller, secret, None, PATIENCE_S)) as channel:
        channel.send(results)
        with channel.detach() as connection:
            connection.recv(1)  # The caller has left TLS too.
            bulk.send(connection, results.key, parts())


def receive_large(connection: socket.socket, results: LargeResults) -> memoryview:
    """Returns the results that follow on a connection, which it then closes, or raises OSError."""
    with connection:
        connection.settimeout(PATIENCE_S)
        connection.sendall(b"\0")
        data = np.empty(results.length, np.uint8).data
        bulk.Receiver(connection, results.key, results.length).read_into(data)
        return data


class OrderDesk:
    """An agent's end. It puts each order in the file that the workers read, and sends back what they write there."""

    def __init__(self, service: EventLoop, setup: AgentSetup) -> None:
        self.file = MemoryFile("orders")
        self._service, self._secret, self._timing, self._machine = service, setup.secret, setup.timing, setup.machine
        self._serving: asyncio.Task[None] | None = None
        self._sending: asyncio.Task[None] | None = None
        self._channel: rpc.Channel | None = None
        self._order: Order | None = None
        """The order that the file holds whole."""
        self._results_at = 0

    def attend(self, caller: rpc.Address, attending: Attending) -> None:
        """Begins to take a generation's orders, on a new connection."""
        if self._serving:
            self._serving.cancel()
        self._caller, self._ranks = caller, attending.ranks
        self._serving = self._service.spawn(self._serve(caller, attending))

    def send_results(self, order: Order) -> None:
        """Sends an order's results. If they are lost, the caller gives the order again, and they are sent again."""
        end = os.fstat(self.file.fd).st_size
        if self._channel and end - self._results_at >= LARGE_BYTES:
            results = LargeResults(self._ranks, order, end - self._results_at, bulk.new_key())
            send = partial(_send_large, self._caller, self._secret, results, os.dup(self.file.fd), self._results_at)
            self._sending = self._service.spawn(self._or_hang_up(self._channel, in_background(send, "send-results")))
        elif self._channel:
            offsets = range(self._results_at, end, PIECE_BYTES)
            parts = (os.pread(self.file.fd, PIECE_BYTES, offset) for offset in offsets)
            self._sending = self._service.spawn(send_pieces(self._channel, order, parts))

    @staticmethod
    async def _or_hang_up(channel: rpc.Channel, sending: Future[None]) -> None:
        try:
            await asyncio.shield(asyncio.wrap_future(sending))
        except OSError:
            channel.abort()

    async def _serve(self, caller: rpc.Address, attending: Attending) -> None:
        channels = connections(caller, self._secret, Piece)
        notice = Record(
            "waiting", {"reason": f"{self._machine} cannot reach the program that drives the run, at {caller}"}
        )
        while True:
            with contextlib.ExitStack() as stack, contextlib.suppress(rpc.ChannelClosed):
                complaint = asyncio.get_running_loop().call_later(self._timing.slow_s, self._service.perform, notice)
                stack.callback(complaint.cancel)
                channel = stack.enter_context(contextlib.closing(await anext(channels)))
                complaint.cancel()
                stack.callback(self._service.spawn(self._beat(channel, attending)).cancel)
                async for piece in channel:
                    self._receive(channel, piece)
                    await asyncio.sleep(0)

    def _receive(self, channel: rpc.Channel, piece: Piece) -> None:
        """Takes a piece of an order. If the order has come before, the workers may be using its file."""
        if self._sending:
            self._sending.cancel()
        is_new = piece.order != self._order
        if is_new and piece.is_first:
            self._order = None
            self.file.replace(order_header(piece.order) + piece.data)
        elif is_new:
            os.write(self.file.fd, piece.data)
        if is_new and piece.is_last:
            self._order, self._results_at = piece.order, os.fstat(self.file.fd).st_size
        if piece.is_last:
            self._channel = channel
            self._service.feed(OrderArrived(piece.order, piece.hashes))

    async def _beat(self, channel: rpc.Channel, attending: Attending) -> None:
        """Closes a connection that has gone dark. The caller may be busy for long, but its kernel still answers."""
        acked_bytes = None
        while channel.acked_bytes != acked_bytes:
            acked_bytes = channel.acked_bytes
            channel.send(attending)
            await asyncio.sleep(self._timing.silence_s)
        channel.abort()


class CallerLine:
    """A coordinator's end. The two are on one machine."""

    def __init__(self, service: EventLoop, caller: rpc.Address, secret: rpc.Secret) -> None:
        self._service = service
        self._channel: rpc.Channel | None = None
        self._standing: Standing | None = None
        service.spawn(self._serve(caller, secret))

    def send(self, standing: Standing) -> None:
        """Tells the caller where the run stands."""
        self._standing = standing
        if self._channel:
            self._channel.send(standing)

    async def _serve(self, caller: rpc.Address, secret: rpc.Secret) -> None:
        async for channel in connections(caller, secret, Wishes):
            self._channel = channel
            channel.send(Hello())
            if self._standing:
                channel.send(self._standing)
            async for wishes in channel:
                self._service.feed(wishes)
