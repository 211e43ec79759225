"""A server that accepts connections, and passes on only those that have proved the job's secret."""

import asyncio
import contextlib
import select
import selectors
import socket
import ssl
import struct
import threading
import traceback
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import Future
from typing import Any

from meshcut.errors import BadInput
from meshcut.rpc.address import Address
from meshcut.rpc.channel import READ_AHEAD_BYTES, Channel
from meshcut.rpc.frames import ChannelClosed
from meshcut.rpc.secret import Secret, tls_context
from meshcut.rpc.tcp import keep_alive, limit_bytes_in_flight, tune_for_control

HANDSHAKE_TIMEOUT_S = 10.0
MAX_UNPROVEN = 256
"""The most connections that are silent or in their handshake. One more drops the oldest of the commoner kind, so that
idle strangers cannot lock real peers out."""
LONG_QUEUE = 16
"""With more connections than this waiting to be accepted, handshakes without the priority token are rationed."""
SHED_PER_HANDSHAKE = 256
"""One in this many connections then still gets one, since etcd's members cannot send the token to each other."""
HELLO_BYTES = 4096

Handler = Callable[[Channel], Awaitable[None]]
StreamHandler = Callable[[asyncio.StreamReader, asyncio.StreamWriter], Awaitable[None]]


class TlsServer:
    """Runs `handler` in a task of its own on each connection that has completed a handshake. The handler closes it.

    A connection is only a socket until it has sent something, since a handshake's buffers take time and memory.
    A flood of handshakes would still fill the kernel's queue, so the server sheds them unless their first bytes hold
    the priority token. That follows from the secret, but travels in the clear, so it proves nothing.
    """

    def __init__(
        self, listener: socket.socket, tls: ssl.SSLContext, token: str, handler: StreamHandler, max_unproven: int
    ) -> None:
        self.address = Address(*listener.getsockname()[:2])
        self._listener = listener
        self._tls = tls
        self._token = token.encode()
        self._max_unproven = max_unproven
        self._stream_handler = handler
        self._loop = asyncio.get_running_loop()
        self._tasks: set[asyncio.Task[Any]] = set()
        self._silent: dict[socket.socket, asyncio.TimerHandle] = {}
        self._handshakes: dict[socket.socket, asyncio.Task[Any]] = {}
        self._with_token: set[socket.socket] = set()
        self._since_handshake = 0
        """How many connections have been accepted since the last handshake that was begun without the token."""
        self._watch()

    def stop_listening(self) -> None:
        """Closes the listening socket. The connections that have been accepted go on."""
        if self._listener.fileno() >= 0:
            self._loop.remove_reader(self._listener)
            self._listener.close()

    def close(self) -> None:
        """Stops listening, and ends every handler."""
        self.stop_listening()
        for sock in list(self._silent):
            self._drop_silent(sock)
        for task in self._tasks:
            task.cancel()

    def _watch(self) -> None:
        if self._listener.fileno() >= 0:
            self._loop.add_reader(self._listener, self._accept)

    def _accept(self) -> None:
        """Takes in one connection in each turn of the event loop, so that a flood cannot starve the open channels."""
        for _ in range(SHED_PER_HANDSHAKE):
            try:
                sock, _ = self._listener.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError:  # Out of descriptors or memory. Spinning would not bring them back.
                self._loop.remove_reader(self._listener)
                self._loop.call_later(0.1, self._watch)
                return
            self._since_handshake += 1
            if not self._sheds(_peek(sock)):
                return self._take_in(sock)
            sock.close()

    def _sheds(self, hello: bytes) -> bool:
        """Returns whether a connection that has sent this is to be closed with no handshake."""
        is_rationed = bool(hello) and self._token not in hello and self._since_handshake < SHED_PER_HANDSHAKE
        return is_rationed and _queue_length(self._listener) > LONG_QUEUE

    def _take_in(self, sock: socket.socket) -> None:
        if len(self._silent) + len(self._handshakes) >= self._max_unproven:
            if len(self._silent) > len(self._handshakes):
                self._drop_silent(next(iter(self._silent)))
            else:
                self._handshakes.pop(min(self._handshakes, key=self._with_token.__contains__)).cancel()
        self._silent[sock] = self._loop.call_later(HANDSHAKE_TIMEOUT_S, self._drop_silent, sock)
        self._loop.add_reader(sock.fileno(), self._begin_handshake, sock)

    def _drop_silent(self, sock: socket.socket) -> None:
        self._stop_waiting(sock)
        sock.close()

    def _stop_waiting(self, sock: socket.socket) -> float:
        """Forgets a silent connection, and returns the deadline for its handshake."""
        self._loop.remove_reader(sock.fileno())
        (timer := self._silent.pop(sock)).cancel()
        return timer.when()

    def _begin_handshake(self, sock: socket.socket) -> None:
        hello = _peek(sock)
        if not hello or self._sheds(hello) or _has_given_up(sock):
            self._drop_silent(sock)
            return
        if self._token in hello:
            self._with_token.add(sock)
        else:
            self._since_handshake = 0
        task = self._handshakes[sock] = self._loop.create_task(self._serve(sock, self._stop_waiting(sock)))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(lambda _: self._with_token.discard(sock))

    async def _serve(self, sock: socket.socket, deadline: float) -> None:
        try:
            async with asyncio.timeout_at(deadline):
                streams = await self._prove(sock)
        except OSError as error:
            _free_frames(error)
            return
        finally:
            self._handshakes.pop(sock, None)
        await self._stream_handler(*streams)

    async def _prove(self, sock: socket.socket) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        """Carries out the TLS handshake, in which the peer proves the secret."""
        tune_for_control(sock)
        if sock.getpeername()[0] != sock.getsockname()[0]:
            limit_bytes_in_flight(sock)  # Servers send the bulk data: shards and the program.
        keep_alive(sock, idle_s=30, interval_s=10, probes=3)  # Only to free the socket. Faults are found by leases.
        reader = asyncio.StreamReader(READ_AHEAD_BYTES)
        transport, protocol = await self._loop.connect_accepted_socket(
            lambda: asyncio.StreamReaderProtocol(reader), sock, ssl=self._tls
        )
        return reader, asyncio.StreamWriter(transport, protocol, reader, self._loop)


class Server(TlsServer):
    """Runs `handler` on each authenticated channel in a task of its own, and closes the channel when it returns."""

    def __init__(self, listener: socket.socket, secret: Secret, incoming: Any, handler: Handler) -> None:
        self._incoming = incoming
        self._handler = handler
        tls = tls_context(secret, server=True)
        super().__init__(listener, tls, secret.priority_token, self._serve_channel, MAX_UNPROVEN)

    async def _serve_channel(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(Channel(reader, writer, self._incoming)) as channel, contextlib.suppress(ChannelClosed):
            await self._handler(channel)


async def listen(address: Address, secret: Secret, incoming: Any, handler: Handler) -> Server:
    """Starts a server that receives messages of the type `incoming`. It raises `BadInput` if it cannot listen."""
    try:
        family = socket.AF_INET6 if ":" in address.host else socket.AF_INET
        listener = socket.create_server(tuple(address), family=family, backlog=4096)
    except OSError as error:
        raise BadInput(f"Cannot listen on {address}: {error.strerror}. Choose another address or port.") from None
    listener.setblocking(False)
    return Server(listener, secret, incoming, handler)


@contextlib.contextmanager
def serving_on_a_thread(secret: Secret, incoming: Any, handler: Handler, name: str) -> Iterator[Address]:
    """Runs a server on loopback for as long as the context lasts, and yields its address."""
    started: Future[tuple[Address, Callable[[], object]]] = Future()

    async def serve() -> None:
        stop, loop = asyncio.Event(), asyncio.get_running_loop()
        with contextlib.closing(await listen(Address(), secret, incoming, handler)) as server:
            started.set_result((server.address, lambda: loop.call_soon_threadsafe(stop.set)))
            await stop.wait()

    def run() -> None:
        # A forked child would share an epoll instance, and unregister this process's sockets when it cleans up.
        with asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(selectors.PollSelector())) as runner:
            runner.run(serve())

    threading.Thread(target=run, name=name, daemon=True).start()
    address, stop_serving = started.result(timeout=60)
    try:
        yield address
    finally:
        stop_serving()


def _free_frames(error: BaseException | None) -> None:
    """Breaks the reference cycles that would keep a failed handshake's buffers until the next full collection."""
    while error:
        traceback.clear_frames(error.__traceback__)
        error.__traceback__, error = None, error.__context__


def _peek(sock: socket.socket) -> bytes:
    """Returns the first bytes of a connection without taking them. There are none if it is silent or has ended."""
    try:
        return sock.recv(HELLO_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
    except OSError:
        return b""


def _has_given_up(sock: socket.socket) -> bool:
    """Returns whether a caller has hung up. A server that is behind would never catch up if it greeted all of those."""
    poller = select.poll()
    poller.register(sock, select.POLLRDHUP)
    return bool(poller.poll(0))


def _queue_length(listener: socket.socket) -> int:
    """Returns how many connections are waiting to be accepted, which Linux reports as a listener's `tcpi_unacked`."""
    with contextlib.suppress(OSError, struct.error):
        return int(struct.unpack_from("24xI", listener.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 28))[0])
    return 0
