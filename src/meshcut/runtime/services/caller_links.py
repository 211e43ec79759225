"""The connections that an agent and a coordinator keep to their run's caller (see protocol/calls.py)."""

import asyncio
import contextlib
import os
from collections.abc import Iterable, Iterator

from meshcut import rpc
from meshcut.runtime.config import Hello, NewProgram
from meshcut.runtime.input.parcels import order_header
from meshcut.runtime.os.processes import MemoryFile
from meshcut.runtime.protocol.calls import Attending, Order, OrderArrived, Piece, Standing, Wishes
from meshcut.runtime.protocol.messages import Timing
from meshcut.runtime.services.downloads import Downloads
from meshcut.runtime.services.event_loop import EventLoop, connections

PIECE_BYTES = 1 << 19


async def send_pieces(channel: rpc.Channel, order: Order, parts: Iterable[bytes | memoryview]) -> None:
    """Sends bytes in pieces, between which the event loop goes on with its other work."""
    piece = bytearray()
    with contextlib.suppress(rpc.ChannelClosed):
        for part in parts:
            for start in range(0, len(part), PIECE_BYTES):
                if len(piece) >= PIECE_BYTES:
                    channel.send(Piece(order, memoryview(piece), is_last=False))
                    piece = bytearray()
                    await channel.drain()
                    await asyncio.sleep(0)
                piece += part[start : start + PIECE_BYTES]
        channel.send(Piece(order, memoryview(piece), is_last=True))


class OrderDesk:
    """An agent's end. It puts each order in the file that the workers read, and sends back what they write there."""

    def __init__(self, service: EventLoop, secret: rpc.Secret, timing: Timing) -> None:
        self.file = MemoryFile("orders")
        self._service, self._secret, self._timing = service, secret, timing
        self._serving: asyncio.Task[None] | None = None
        self._channel: rpc.Channel | None = None
        self._order: Order | None = None
        """The order that the file holds whole."""
        self._results_at = 0

    def attend(self, caller: rpc.Address, attending: Attending) -> None:
        """Begins to take a generation's orders, on a new connection."""
        if self._serving:
            self._serving.cancel()
        self._serving = self._service.spawn(self._serve(caller, attending))

    def send_results(self, order: Order) -> None:
        """Sends an order's results. If they are lost, the caller gives the order again, and they are sent again."""
        if self._channel:
            self._service.spawn(send_pieces(self._channel, order, self._results(order)))

    def _results(self, order: Order) -> Iterator[bytes]:
        for offset in range(self._results_at, os.fstat(self.file.fd).st_size, PIECE_BYTES):
            if order != self._order:
                raise rpc.ChannelClosed("the generation is over")
            yield os.pread(self.file.fd, PIECE_BYTES, offset)

    async def _serve(self, caller: rpc.Address, attending: Attending) -> None:
        async for channel in connections(caller, self._secret, Piece):
            beating = self._service.spawn(self._beat(channel, attending))
            try:
                async for piece in channel:
                    await self._receive(channel, piece)
            except rpc.ChannelClosed:
                continue
            finally:
                beating.cancel()
                channel.close()

    async def _receive(self, channel: rpc.Channel, piece: Piece) -> None:
        """Takes an order, from its first piece on. The workers may be using the file of one that comes again."""
        if is_new := piece.order != self._order:
            self._order = None
            self.file.replace(order_header(piece.order) + piece.data)
        while not piece.is_last:
            piece = await channel.receive()
            os.write(self.file.fd, piece.data if is_new else b"")
            await asyncio.sleep(0)
        if is_new:
            self._order, self._results_at = piece.order, os.fstat(self.file.fd).st_size
        self._channel = channel
        self._service.feed(OrderArrived(piece.order))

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

    def __init__(self, service: EventLoop, caller: rpc.Address, secret: rpc.Secret, downloads: Downloads) -> None:
        self._service, self._downloads = service, downloads
        self._channel: rpc.Channel | None = None
        self._standing: Standing | None = None
        service.spawn(self._serve(caller, secret))

    def send(self, standing: Standing) -> None:
        """Tells the caller where the run stands."""
        self._standing = standing
        if self._channel:
            self._channel.send(standing)

    async def _serve(self, caller: rpc.Address, secret: rpc.Secret) -> None:
        async for channel in connections(caller, secret, Wishes | NewProgram):
            self._channel, program = channel, bytearray()
            channel.send(Hello())
            if self._standing:
                channel.send(self._standing)
            async for message in channel:
                if isinstance(message, Wishes):
                    self._service.feed(message)
                    continue
                program += message.data
                if message.is_last:
                    self._downloads.offer(message.id, bytes(program))
                    program.clear()
