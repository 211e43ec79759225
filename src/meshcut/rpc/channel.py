"""A channel is one end of a connection that carries typed messages. This one runs on an asyncio loop.

blocking.py has the same for code that runs on a plain thread.
"""

import asyncio
import contextlib
import socket
import ssl
from typing import Any

from meshcut.rpc import frames
from meshcut.rpc.address import Address
from meshcut.rpc.frames import ChannelClosed, WrongSecret
from meshcut.rpc.secret import Secret, tls_context
from meshcut.rpc.tcp import tcp_info, tune_for_control

READ_AHEAD_BYTES = 1 << 20
MAX_BACKLOG_BYTES = frames.MAX_FRAME_BYTES
"""A peer that leaves this much unread is disconnected, so that it cannot use up the memory of the sender."""
LINGER_S = 5.0
"""How long a closed channel keeps trying to deliver what was already sent."""


class Channel:
    """Sends any msgspec value, and receives values of the type `incoming`, usually a union of tagged structs."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, incoming: Any) -> None:
        self._reader = reader
        self._writer = writer
        self._socket = writer.get_extra_info("socket")
        self._incoming = incoming
        self._body_bytes: int | None = None
        self._peeked: list[Any] = []
        self._loop = asyncio.get_running_loop()
        self.peer_host = _host(writer.get_extra_info("peername"))
        self.local_host = _host(writer.get_extra_info("sockname"))
        """This machine's address on the route to the peer."""

    @property
    def closed(self) -> bool:
        """Whether the channel is closed or closing."""
        return self._writer.is_closing()

    @property
    def is_retransmitting(self) -> bool:
        """Whether a new message would wait behind one that was lost. Only a channel over TCP can say."""
        return self.closed or tcp_info(self._socket).timeouts > 0

    @property
    def acked_bytes(self) -> int:
        """How much the peer's kernel has acknowledged, or 0 once the channel is closed. It must be over TCP."""
        return 0 if self.closed else tcp_info(self._socket).acked_bytes

    def send(self, message: Any) -> None:
        """Queues a message. It never waits, so one stuck peer cannot hold up others. Failures show in `receive`."""
        if self.closed:
            return
        if self._writer.transport.get_write_buffer_size() > MAX_BACKLOG_BYTES:
            self._writer.transport.abort()
        else:
            self._writer.write(frames.encode(message))

    async def drain(self) -> None:
        """Waits until little is left unsent. Call it between bulk messages."""
        try:
            await self._writer.drain()
        except OSError as error:
            raise ChannelClosed(str(error)) from None

    async def peek(self) -> Any:
        """Returns the next message, and leaves it for `receive`."""
        self._peeked = [await self.receive()]
        return self._peeked[0]

    async def receive(self) -> Any:
        """Returns the next message, or raises `ChannelClosed`. If it is cancelled, no message is lost."""
        if self._peeked:
            return self._peeked.pop()
        try:
            if self._body_bytes is None:
                self._body_bytes = frames.body_bytes(await self._reader.readexactly(frames.LENGTH.size))
            body = await self._reader.readexactly(self._body_bytes)
            self._body_bytes = None
            return frames.decode(body, self._incoming)
        except (OSError, EOFError) as error:
            self.close()
            raise ChannelClosed("the peer hung up" if isinstance(error, EOFError) else str(error)) from None

    def close(self) -> None:
        """Closes the channel. Messages that are already queued get `LINGER_S` to leave."""
        if not self.closed and not self._loop.is_closed():
            self._writer.close()
            self._loop.call_later(LINGER_S, _drop_unsent, self._socket)

    def abort(self) -> None:
        """Closes the channel at once, and drops whatever is unsent."""
        self._writer.transport.abort()

    def detach(self) -> socket.socket:
        """Ends the channel without a word to the peer, and returns its connection (see bulk.py)."""
        try:
            connection: socket.socket = self._socket.dup()
        except OSError as error:
            raise ChannelClosed(str(error)) from None
        self._writer.transport.abort()
        return connection

    def __aiter__(self) -> "Channel":
        return self

    async def __anext__(self) -> Any:
        try:
            return await self.receive()
        except ChannelClosed:
            raise StopAsyncIteration from None


async def connect(address: Address, secret: Secret, incoming: Any, timeout_s: float = 5.0) -> Channel:
    """Connects to a server. It raises `ChannelClosed` unless one that knows the secret answers in time."""
    tls = tls_context(secret, server=False)
    try:
        async with asyncio.timeout(timeout_s):
            reader, writer = await asyncio.open_connection(*address, limit=READ_AHEAD_BYTES)
            with contextlib.ExitStack() as on_failure:
                on_failure.callback(writer.transport.abort)
                tune_for_control(writer.get_extra_info("socket"))  # Before the handshake, which a slow link also hits.
                await writer.start_tls(tls)
                on_failure.pop_all()
    except OSError as error:
        raise connection_failure(address, error) from None
    return Channel(reader, writer, incoming)


async def adopt(sock: socket.socket, incoming: Any) -> Channel:
    """Makes a channel of one end of a socket pair. Nobody else can reach such a socket, so it needs no TLS."""
    return Channel(*await asyncio.open_connection(sock=sock, limit=READ_AHEAD_BYTES), incoming)


def connection_failure(address: Address, error: OSError) -> ChannelClosed:
    """Returns the exception to raise for a connection that could not be made."""
    if isinstance(error, ssl.SSLCertVerificationError):
        return WrongSecret(f"{address} has a different secret")
    return ChannelClosed(f"cannot reach {address}: {str(error) or 'no answer'}")


def _drop_unsent(sock: socket.socket) -> None:
    """Breaks a connection that has not ended. Its timer holds only the socket, as a channel has a 256 kB buffer."""
    if sock.fileno() >= 0:
        with contextlib.suppress(OSError):
            sock.shutdown(socket.SHUT_RDWR)


def _host(name: Any) -> str:
    return name[0] if isinstance(name, tuple) else ""
