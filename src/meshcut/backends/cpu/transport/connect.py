"""Making one generation's connections. Of two peers the higher rank dials, over TCP or, inside a machine, a Unix socket.

    listener -> dialer    a fresh random challenge
    dialer -> listener    a greeting with its own challenge, signed with the job's secret
    listener -> dialer    its own greeting, signed; inside a machine, then the shared memory

Each signature covers the other side's challenge, so a recording is useless. The secret is never sent, the listener
reads one fixed-size greeting and nothing else, and a stranger learns nothing but the challenge.
"""  # noqa: E501

import asyncio
import contextlib
import errno
import hmac
import os
import secrets
import socket
import struct
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import BinaryIO, NamedTuple

import msgspec

CHALLENGE_BYTES = SIGNATURE_BYTES = 32
GREETING = struct.Struct("<QQQii?Q32s")
GREETING_TIMEOUT_S = 5.0
MAX_STRANGERS = 1024
"""Connections that have yet to prove anything. One more pushes out the oldest."""
REDIAL_S = 0.01


class Address(msgspec.Struct, frozen=True):
    """Where a worker listens. Workers with the same `machine` use `local_name`, and share memory."""

    machine: str
    host: str
    port: int
    local_name: str


class Identity(NamedTuple):
    """What all workers of a generation agree on. The run and the plan are 64-bit hashes."""

    run: int
    plan: int
    generation: int


class Line(NamedTuple):
    """Each lane of the transport has its own connection to a peer."""

    peer: int
    background: bool


class Greeting(NamedTuple):
    run: int
    plan: int
    generation: int
    sender: int
    receiver: int
    background: bool
    budget_bytes: int
    challenge: bytes


@dataclass(frozen=True)
class Connection:
    peer: int
    background: bool
    budget_bytes: int
    socket: socket.socket
    memory: BinaryIO | None


class Listener:
    """A worker's two listening sockets. Neither leaves a file behind. Callers wait in the backlog between generations."""  # noqa: E501

    def __init__(self, machine: str, host: str, advertise: str | None, ports: Iterable[int] | None):
        self.remote = _listen(host, [0] if ports is None else ports)
        self.local = socket.socket(socket.AF_UNIX)
        self.address = Address(
            machine, advertise or host, self.remote.getsockname()[1], f"meshcut-{secrets.token_hex(16)}"
        )
        self.local.bind("\0" + self.address.local_name)
        self.local.listen(socket.SOMAXCONN)
        self.local.setblocking(False)
        self.remote.setblocking(False)

    def close(self) -> None:
        self.remote.close()
        self.local.close()


class Dialer:
    """Connects `lines`, each of which has a budget in bytes for its buffers.

    Whatever it has connected is closed by `close`, so the caller makes its own duplicates.
    """

    def __init__(self, listener: Listener, secret: bytes, identity: Identity, rank: int, lines: Mapping[Line, int]):
        self._listener, self._secret, self._identity, self._rank = listener, secret, identity, rank
        self._lines = lines
        self._connections: dict[Line, Connection] = {}
        self._complete = asyncio.Event()
        self._strangers: dict[asyncio.Task[None], None] = {}
        self.last_errors: dict[int, str] = {}

    @property
    def missing(self) -> list[int]:
        return sorted({line.peer for line in self._lines if line not in self._connections})

    async def connect(self, peers: Sequence[Address]) -> list[Connection]:
        tasks = [self._accept(self._listener.remote), self._accept(self._listener.local)]
        tasks += [self._dial(line, peers[line.peer]) for line in self._lines if line.peer < self._rank]
        running = [asyncio.create_task(task) for task in tasks]
        try:
            if self._lines:
                await self._complete.wait()
        finally:
            running += self._strangers
            for task in running:
                task.cancel()
            await asyncio.gather(*running, return_exceptions=True)
        return list(self._connections.values())

    def close(self) -> None:
        for connection in self._connections.values():
            _close(connection)

    async def _dial(self, line: Line, address: Address) -> None:
        delay_s = REDIAL_S
        while line not in self._connections:
            try:
                with contextlib.ExitStack() as cleanup:
                    family, place = self._place(address)
                    sock = cleanup.enter_context(socket.socket(family))
                    sock.setblocking(False)
                    async with asyncio.timeout(GREETING_TIMEOUT_S):  # wait_for could swallow an abort's cancellation.
                        await asyncio.get_running_loop().sock_connect(sock, place)
                    self._add(await self._greet(sock, line))
                    cleanup.pop_all()
            except OSError as error:  # The peer may still be in the generation before, or its backlog may be full.
                self.last_errors[line.peer] = str(error) or "it does not answer"
                await asyncio.sleep(delay_s)
                delay_s = min(2 * delay_s, 0.25)

    def _place(self, address: Address) -> tuple[socket.AddressFamily, str | tuple[str, int]]:
        if address.machine == self._listener.address.machine:
            return socket.AF_UNIX, "\0" + address.local_name
        return _family(address.host), (address.host, address.port)

    async def _greet(self, sock: socket.socket, line: Line) -> Connection:
        challenge = await _read(sock, CHALLENGE_BYTES)
        ours = self._greeting(line)
        sock.sendall(self._signed(b"dial", challenge, ours))
        theirs = await self._read_greeting(sock, b"answer", ours.challenge)
        if Line(theirs.sender, theirs.background) != line:
            raise ConnectionError(f"rank {theirs.sender} answered")
        memory = await _receive_memory(sock) if sock.family == socket.AF_UNIX else None
        return Connection(*line, min(ours.budget_bytes, theirs.budget_bytes), sock, memory)

    async def _accept(self, listening: socket.socket) -> None:
        while True:
            await _readable(listening)
            try:
                sock, _ = listening.accept()
            except OSError:  # Reset while it waited, or we are out of descriptors.
                await asyncio.sleep(REDIAL_S)
                continue
            sock.setblocking(False)
            if len(self._strangers) >= MAX_STRANGERS:
                next(iter(self._strangers)).cancel()
            task = asyncio.create_task(self._answer(sock))
            self._strangers[task] = None
            task.add_done_callback(self._strangers.pop)

    async def _answer(self, sock: socket.socket) -> None:
        with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
            cleanup.enter_context(sock)
            challenge = secrets.token_bytes(CHALLENGE_BYTES)
            sock.sendall(challenge, socket.MSG_NOSIGNAL)
            async with asyncio.timeout(GREETING_TIMEOUT_S):
                theirs = await self._read_greeting(sock, b"dial", challenge)
            line = Line(theirs.sender, theirs.background)
            if line not in self._lines or line in self._connections:
                return
            budget_bytes = min(self._lines[line], theirs.budget_bytes)
            sock.sendall(self._signed(b"answer", theirs.challenge, self._greeting(line)), socket.MSG_NOSIGNAL)
            memory = None
            if sock.family == socket.AF_UNIX:
                memory = cleanup.enter_context(os.fdopen(os.memfd_create("meshcut"), "r+b", buffering=0))
                memory.truncate(budget_bytes)
                socket.send_fds(sock, [b"m"], [memory.fileno()])
            self._add(Connection(*line, budget_bytes, sock, memory))
            cleanup.pop_all()

    def _add(self, connection: Connection) -> None:
        self._connections[Line(connection.peer, connection.background)] = connection
        if len(self._connections) == len(self._lines):
            self._complete.set()

    def _greeting(self, line: Line) -> Greeting:
        challenge = secrets.token_bytes(CHALLENGE_BYTES)
        return Greeting(*self._identity, self._rank, line.peer, line.background, self._lines[line], challenge)

    def _signed(self, role: bytes, challenge: bytes, greeting: Greeting) -> bytes:
        body = GREETING.pack(*greeting)
        return body + self._signature(role, challenge, body)

    def _signature(self, role: bytes, challenge: bytes, body: bytes) -> bytes:
        return hmac.digest(self._secret, b"meshcut transport 1 " + role + challenge + body, "sha256")

    async def _read_greeting(self, sock: socket.socket, role: bytes, challenge: bytes) -> Greeting:
        message = await _read(sock, GREETING.size + SIGNATURE_BYTES)
        body, signature = message[: GREETING.size], message[GREETING.size :]
        if not hmac.compare_digest(signature, self._signature(role, challenge, body)):
            raise ConnectionError("it does not know the job's secret")
        greeting = Greeting(*GREETING.unpack(body))
        expected = (*self._identity, self._rank)
        found = (greeting.run, greeting.plan, greeting.generation, greeting.receiver)
        for what, ours, theirs in zip(("run", "plan", "generation", "rank"), expected, found, strict=True):
            if ours != theirs:
                self.last_errors[greeting.sender] = f"it asks for another {what}"
                raise ConnectionError(self.last_errors[greeting.sender])
        return greeting


def _family(host: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in host else socket.AF_INET


def _listen(host: str, ports: Iterable[int]) -> socket.socket:
    for port in ports:
        try:
            return socket.create_server((host, port), family=_family(host), backlog=socket.SOMAXCONN)
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
    raise OSError(errno.EADDRINUSE, f"Every port that was allowed for {host} is in use")


def _close(connection: Connection) -> None:
    connection.socket.close()
    if connection.memory:
        connection.memory.close()


async def _readable(sock: socket.socket) -> None:
    loop, ready = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(sock.fileno(), ready.set)
    try:
        await ready.wait()
    finally:
        loop.remove_reader(sock.fileno())


async def _read(sock: socket.socket, size: int) -> bytes:
    data = b""
    while len(data) < size:
        if not (more := await asyncio.get_running_loop().sock_recv(sock, size - len(data))):
            raise ConnectionError("it hung up")
        data += more
    return data


async def _receive_memory(sock: socket.socket) -> BinaryIO:
    await _readable(sock)
    _, descriptors, _, _ = socket.recv_fds(sock, 1, 1, socket.MSG_CMSG_CLOEXEC)
    if not descriptors:
        raise ConnectionError("it hung up")
    return os.fdopen(descriptors[0], "r+b", buffering=0)
