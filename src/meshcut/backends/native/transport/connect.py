"""Makes and authenticates one generation's connections between workers.

Two workers on different machines go on with their last generation's connection, if both still have it (kept.py).
Otherwise, of two peers the higher rank dials, over TCP or, inside a machine, over a Unix socket. They then prove that
they know the job's secret by challenge and response:

    listener -> dialer    a fresh random challenge
    dialer -> listener    a greeting that holds the dialer's own challenge, and an HMAC
    listener -> dialer    its own greeting and HMAC; inside a machine, then the descriptor of the shared memory

Each HMAC covers the other side's challenge, so a recording cannot be replayed. The listener reads one fixed-size
greeting and nothing else, and a stranger learns nothing but the challenge. The TLS of `meshcut.rpc` is not used here,
because a worker makes up to a thousand connections at its start and its memory is bounded (journal/handshake.md).
"""

import asyncio
import contextlib
import hmac
import os
import secrets
import socket
import struct
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import BinaryIO, NamedTuple

import msgspec

from meshcut.backends.native.transport.kept import Session, discard, exchange_markers
from meshcut.rpc.address import Address
from meshcut.rpc.links import Link, ProbeLink
from meshcut.rpc.tcp import listen_on_first, readable
from meshcut.system.descriptors import memory_file
from meshcut.system.processes import boot_id

CHALLENGE_BYTES = SIGNATURE_BYTES = 32
GREETING = struct.Struct("<QQQii?Q32s")
SENDER = struct.Struct("<QQQii?")
"""The start of a greeting, which is all that a marker covers."""
GREETING_TIMEOUT_S = 5.0
MAX_STRANGERS = 256
"""How many more connections than a worker needs may wait to prove the secret. One more makes the oldest be dropped."""
PEER_CREDENTIALS = struct.Struct("iII")
REDIAL_S = 0.01
PROBE_AFTER_S = 1.0
"""A peer that has not called for this long is probed. Most call at once, and cost no further connection."""


class WorkerAddress(msgspec.Struct, frozen=True):
    """The places where a worker listens. Peers on the same `machine` use the Unix socket `local_name`."""

    machine: str
    host: str
    port: int
    local_name: str
    kernel: str = ""
    """Tells hosts apart. Several machines may share one, as containers do."""


class Identity(NamedTuple):
    """The values that all workers of a generation must agree on. The run and the plan are 64-bit hashes."""

    run: int
    plan: int
    generation: int


class ChannelId(NamedTuple):
    """Names one of a worker's connections. Foreground and background collectives each have their own to a peer."""

    peer: int
    background: bool


class Greeting(NamedTuple):
    """The one message that each end sends. It says who the sender is, and which connection it thinks this is."""

    run: int
    plan: int
    generation: int
    sender: int
    receiver: int
    background: bool
    budget_bytes: int
    """The most memory that the sender allows for the channel's buffers. The smaller of the two ends' figures is used.
    """
    challenge: bytes


@dataclass(frozen=True)
class Connection:
    """An authenticated socket. `memory` is the file that both ends map, if they are on one machine."""

    peer: int
    background: bool
    budget_bytes: int
    socket: socket.socket
    memory: BinaryIO | None
    session: Session = field(repr=False)
    keys: bytes = field(repr=False)

    def close(self) -> None:
        """Closes the socket and the file."""
        self.socket.close()
        if self.memory:
            self.memory.close()


class Listener:
    """A worker's two listening sockets. Between generations, peers that dial wait in their backlogs."""

    def __init__(self, machine: str, host: str, advertise: str | None, ports: Iterable[int] | None):
        self.remote = listen_on_first(host, ports)
        self.local = socket.socket(socket.AF_UNIX)
        port, local_name = self.remote.getsockname()[1], f"meshcut-{secrets.token_hex(6)}"
        self.address = WorkerAddress(machine, advertise or host, port, local_name, boot_id()[:8])
        self.local.bind("\0" + self.address.local_name)
        self.local.listen(socket.SOMAXCONN)
        self.local.setblocking(False)
        self.remote.setblocking(False)

    def close(self) -> None:
        """Closes both sockets. The Unix socket has an abstract name, so no file is left behind."""
        self.remote.close()
        self.local.close()


class ConnectingLinks:
    """A worker's links to other machines while it connects, so that a cut is found as soon as it would be in a step.

    A channel's link is its latest socket, from the dial on. Until a higher rank has called there is no such socket, so
    a probe of its machine stands in. All silences count from when connecting began, and go on across failed dials.
    """

    def __init__(self, callers: Mapping[ChannelId, WorkerAddress]) -> None:
        """`callers` holds the channels that peers on other machines are to dial."""
        self.by_channel: dict[ChannelId, Link] = {}
        self._callers, self._began_at = callers, time.monotonic()
        self._probes: dict[str, ProbeLink] = {}

    def watch(self, channel: ChannelId, sock: socket.socket) -> None:
        """Makes a socket the channel's link, unless it stays inside the machine."""
        if sock.family != socket.AF_UNIX:
            before = self.by_channel.get(channel)
            self.by_channel[channel] = Link(channel.peer, sock, before.heard_at if before else self._began_at)

    def forget(self, channel: ChannelId, sock: socket.socket) -> None:
        """Stops watching a socket that has failed, unless another has taken its place."""
        if self.by_channel[channel].socket is sock:
            del self.by_channel[channel]

    def __iter__(self) -> Iterator[Link]:
        yield from self.by_channel.values()
        if time.monotonic() - self._began_at < PROBE_AFTER_S:
            return
        awaited = {at.host: (each.peer, at.port) for each, at in self._callers.items() if each not in self.by_channel}
        for host, (peer, port) in awaited.items():
            with contextlib.suppress(OSError):  # If the name cannot be resolved, the next sample tries again.
                if host not in self._probes:
                    self._probes[host] = ProbeLink(peer, Address(host, port), self._began_at)
                yield self._probes[host]

    def close(self) -> None:
        """Closes the probes."""
        for probe in self._probes.values():
            probe.close()


class Dialer:
    """Makes the connection of each channel in `budgets`, which gives the bytes that its buffers may use.

    `kept` has an earlier generation's connections to the same processes. The dialer takes those over, and the caller
    takes over `connections`, even if they are not complete.
    """

    def __init__(
        self,
        listener: Listener,
        secret: bytes,
        identity: Identity,
        rank: int,
        budgets: Mapping[ChannelId, int],
        peers: Sequence[WorkerAddress],
        kept: Mapping[ChannelId, Connection],
    ):
        self._listener, self._secret, self._identity, self._rank = listener, secret, identity, rank
        self._budgets, self._peers, self._kept = budgets, peers, dict(kept)
        self.connections: dict[ChannelId, Connection] = {}
        self._complete = asyncio.Event()
        self._unauthenticated: dict[asyncio.Task[None], socket.socket] = {}
        self.last_errors: dict[int, str] = {}
        remote = [channel for channel in budgets if peers[channel.peer].machine != listener.address.machine]
        self.links = ConnectingLinks({channel: peers[channel.peer] for channel in remote if channel.peer > rank})

    @property
    def missing(self) -> list[int]:
        """The ranks to which some connection has yet to be made."""
        return sorted({channel.peer for channel in self._budgets if channel not in self.connections})

    async def connect(self) -> None:
        """Dials the lower ranks and answers the higher ones, and retries until every channel is connected."""
        tasks = [self._accept(self._listener.remote), self._accept(self._listener.local)]
        tasks += [self._reach(each) for each in self._budgets if each.peer < self._rank or each in self._kept]
        running = [asyncio.create_task(task) for task in tasks]
        try:
            if self._budgets:
                await self._complete.wait()
        finally:
            for task in running:
                task.cancel()
            await asyncio.gather(*running, *map(self._drop, list(self._unauthenticated)), return_exceptions=True)

    def close(self) -> None:
        """Closes the probes, and discards the kept connections that have not been answered."""
        self.links.close()
        for connection in self._kept.values():
            discard(connection.socket)

    async def _reach(self, channel: ChannelId) -> None:
        if channel in self._kept:
            await self._resume(channel, self._kept[channel])
        if channel.peer < self._rank:
            await self._dial(channel)

    async def _resume(self, channel: ChannelId, kept: Connection) -> None:
        """Goes on with a kept connection, unless the peer has given that up."""
        ours = SENDER.pack(*self._identity, self._rank, channel.peer, channel.background)
        theirs = SENDER.pack(*self._identity, channel.peer, self._rank, channel.background)
        self.links.watch(channel, kept.socket)
        try:
            await exchange_markers(kept.socket, kept.session.marker(ours), kept.session.marker(theirs))
        except OSError:
            self.links.forget(channel, kept.socket)
            return
        if channel not in self.connections:
            keys = kept.session.keys(min(ours, theirs))
            self._add(
                replace(self._kept.pop(channel), peer=channel.peer, budget_bytes=self._budgets[channel], keys=keys)
            )

    async def _dial(self, channel: ChannelId) -> None:
        delay_s = REDIAL_S
        while channel not in self.connections:
            try:
                with contextlib.ExitStack() as cleanup:
                    family, place = self._place(self._peers[channel.peer])
                    sock = cleanup.enter_context(socket.socket(family))
                    sock.setblocking(False)
                    self.links.watch(channel, sock)
                    async with asyncio.timeout(GREETING_TIMEOUT_S):  # wait_for could swallow an abort's cancellation.
                        await asyncio.get_running_loop().sock_connect(sock, place)
                    self._add(await self._greet(sock, channel))
                    cleanup.pop_all()
            except OSError as error:  # The peer may still be in the generation before, or its backlog may be full.
                self.last_errors[channel.peer] = str(error) or "it does not answer"
                await asyncio.sleep(delay_s)
                delay_s = min(2 * delay_s, 0.25)

    def _place(self, address: WorkerAddress) -> tuple[socket.AddressFamily, str | tuple[str, int]]:
        if address.machine == self._listener.address.machine:
            return socket.AF_UNIX, "\0" + address.local_name
        return _family(address.host), (address.host, address.port)

    async def _greet(self, sock: socket.socket, channel: ChannelId) -> Connection:
        """Carries out the dialer's half of the handshake."""
        challenge = await _read(sock, CHALLENGE_BYTES)
        ours = self._greeting(channel)
        sock.sendall(self._signed(b"dial", challenge, ours))
        theirs = await self._read_greeting(sock, b"answer", ours.challenge)
        if ChannelId(theirs.sender, theirs.background) != channel:
            raise ConnectionError(f"rank {theirs.sender} answered")
        memory = await _receive_memory(sock) if sock.family == socket.AF_UNIX else None
        session = Session(self._secret, ours.challenge + challenge, is_dialer=True)
        return Connection(*channel, min(ours.budget_bytes, theirs.budget_bytes), sock, memory, session, session.keys())

    async def _accept(self, listening: socket.socket) -> None:
        while True:
            await readable(listening)
            try:
                sock, _ = listening.accept()
            except OSError:  # Reset while it waited, or we are out of descriptors.
                await asyncio.sleep(REDIAL_S)
                continue
            if sock.family == socket.AF_UNIX and _user_of(sock) != os.geteuid():
                sock.close()
                continue
            sock.setblocking(False)
            if len(self._unauthenticated) >= MAX_STRANGERS + len(self._budgets):
                self._drop(next(iter(self._unauthenticated)))
            task = asyncio.create_task(self._answer(sock))
            self._unauthenticated[task] = sock
            task.add_done_callback(lambda done: self._unauthenticated.pop(done, None))

    def _drop(self, task: asyncio.Task[None]) -> asyncio.Task[None]:
        """Ends a handshake. It leaves the table at once, so that both listening sockets cannot drop the same one."""
        sock = self._unauthenticated.pop(task)
        if task.cancel():
            task.add_done_callback(lambda _: sock.close())  # A task that has not begun would not close it.
        return task

    async def _answer(self, sock: socket.socket) -> None:
        """Carries out the listener's half of the handshake, and drops the connection if anything is wrong."""
        with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
            cleanup.enter_context(sock)
            challenge = secrets.token_bytes(CHALLENGE_BYTES)
            sock.sendall(challenge, socket.MSG_NOSIGNAL)
            async with asyncio.timeout(GREETING_TIMEOUT_S):
                theirs = await self._read_greeting(sock, b"dial", challenge)
            channel = ChannelId(theirs.sender, theirs.background)
            if channel not in self._budgets or channel in self.connections:
                return
            budget_bytes = min(self._budgets[channel], theirs.budget_bytes)
            sock.sendall(self._signed(b"answer", theirs.challenge, self._greeting(channel)), socket.MSG_NOSIGNAL)
            memory = None
            if sock.family == socket.AF_UNIX:
                memory = cleanup.enter_context(os.fdopen(memory_file("meshcut"), "r+b", buffering=0))
                memory.truncate(budget_bytes)
                socket.send_fds(sock, [b"m"], [memory.fileno()])
            self.links.watch(channel, sock)
            session = Session(self._secret, theirs.challenge + challenge, is_dialer=False)
            self._add(Connection(*channel, budget_bytes, sock, memory, session, session.keys()))
            cleanup.pop_all()

    def _add(self, connection: Connection) -> None:
        self.connections[ChannelId(connection.peer, connection.background)] = connection
        if len(self.connections) == len(self._budgets):
            self._complete.set()

    def _greeting(self, channel: ChannelId) -> Greeting:
        challenge = secrets.token_bytes(CHALLENGE_BYTES)
        return Greeting(
            *self._identity, self._rank, channel.peer, channel.background, self._budgets[channel], challenge
        )

    def _signed(self, role: bytes, challenge: bytes, greeting: Greeting) -> bytes:
        body = GREETING.pack(*greeting)
        return body + self._signature(role, challenge, body)

    def _signature(self, role: bytes, challenge: bytes, body: bytes) -> bytes:
        return hmac.digest(self._secret, b"meshcut transport 2 " + role + challenge + body, "sha256")

    async def _read_greeting(self, sock: socket.socket, role: bytes, challenge: bytes) -> Greeting:
        """Reads a greeting, and raises `ConnectionError` unless it is authentic and meant for this worker."""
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


def _user_of(sock: socket.socket) -> int:
    """Returns the uid of the process at the other end of a Unix socket."""
    return PEER_CREDENTIALS.unpack(sock.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, PEER_CREDENTIALS.size))[1]


def _family(host: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in host else socket.AF_INET


async def _read(sock: socket.socket, size: int) -> bytes:
    data = b""
    while len(data) < size:
        if not (more := await asyncio.get_running_loop().sock_recv(sock, size - len(data))):
            raise ConnectionError("it hung up")
        data += more
    return data


async def _receive_memory(sock: socket.socket) -> BinaryIO:
    await readable(sock)
    _, descriptors, _, _ = socket.recv_fds(sock, 1, 1, socket.MSG_CMSG_CLOEXEC)
    if not descriptors:
        raise ConnectionError("it hung up")
    return os.fdopen(descriptors[0], "r+b", buffering=0)
