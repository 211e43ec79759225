"""Puts a proof of the job's secret in front of a library's TCP port, which takes no credentials itself.

    dialer -> gate    a fresh random challenge
    gate -> dialer    its own challenge
    dialer -> gate    an HMAC of both
    gate -> dialer    another HMAC of both

The connection then belongs to the library. Until then the gate keeps only a socket and a challenge for it. The kernel
holds the dialer's bytes until all of them have come.
"""

import asyncio
import contextlib
import hmac
import secrets
import socket
import time
from collections.abc import Callable, Coroutine

from meshcut.rpc.address import Address
from meshcut.rpc.tcp import UNPROVEN_LOW_WATER, keep_alive
from meshcut.system.threads import start_helper

PART_BYTES = UNPROVEN_LOW_WATER // 2
"""The size of a challenge, and of an HMAC."""
MAX_UNPROVEN = 256
"""The most connections that may be waiting. One more drops the oldest. None times out, since `ProbeLink`s are idle."""
RETRY_S = 0.02
KEY_BYTES = 16


class Proven(socket.socket):
    """A connection on which both ends have given their proofs, with its `link_keys`."""

    def __init__(self, connection: socket.socket, keys: bytes) -> None:
        """Takes the connection's descriptor over."""
        super().__init__(fileno=connection.detach())
        self.keys = keys


Admit = Callable[[Proven], Coroutine[None, None, None]]


def link_keys(secret: bytes, challenges: bytes, is_dialer: bool) -> bytes:
    """Returns one end's keys for the MACs of a connection (native/common/mac.h): for sending, and then for receiving.

    They follow from the dialer's challenge and then the listener's, so no other connection has them.
    """
    both = _proof(secret, b"keys", challenges)
    return both if is_dialer else both[KEY_BYTES:] + both[:KEY_BYTES]


def queue_callers(bound: socket.socket) -> None:
    """Listens on a bound socket. Callers wait in the kernel's queue until a gate is started on it."""
    keep_alive(bound)  # Connections inherit these. With probes from both ends, a lossy link is seldom silent.
    bound.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, UNPROVEN_LOW_WATER)
    bound.setblocking(False)
    bound.listen(socket.SOMAXCONN)


def start_gate(bound: socket.socket, key: bytes, admit: Admit) -> Callable[[], None]:
    """Listens on a bound socket, and awaits `admit` with each proven connection.

    It returns a function that ends the gate and all those calls, and leaves the socket open.
    """
    queue_callers(bound)
    return _Gate(bound, key, admit).close


def pass_gate(address: Address, key: bytes) -> Proven:
    """Returns a connection on which both ends have proved the key. If a flood pushes it out, it dials again.

    It raises ConnectionRefusedError if nothing listens, and another OSError if an impostor does or none can be reached.
    """
    while True:
        with contextlib.suppress(ConnectionResetError, BrokenPipeError), socket.create_connection(address) as sock:
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            sock.sendall(ours := secrets.token_bytes(PART_BYTES), socket.MSG_NOSIGNAL)
            challenges = ours + _read_part(sock)
            sock.sendall(_proof(key, b"dial", challenges), socket.MSG_NOSIGNAL)
            if not hmac.compare_digest(_read_part(sock), _proof(key, b"answer", challenges)):
                raise ConnectionError(f"{address} does not know the job's secret")
            return Proven(sock, link_keys(key, challenges, is_dialer=True))
        time.sleep(RETRY_S)


class _Gate:
    """The listening end. It accepts one connection in each turn of its loop, so a flood cannot starve the proofs."""

    def __init__(self, listener: socket.socket, key: bytes, admit: Admit) -> None:
        self.loop = asyncio.SelectorEventLoop()
        self._listener, self._key, self._admit = listener, key, admit
        self._challenges: dict[socket.socket, bytes] = {}
        self._admitted: set[asyncio.Task[None]] = set()
        self.loop.add_reader(listener, self._accept)
        self._thread = start_helper("gate", self.loop.run_forever)

    def close(self) -> None:
        self.loop.call_soon_threadsafe(self.loop.stop)
        self._thread.join()
        self.loop.remove_reader(self._listener)
        while self._challenges:
            self._drop_oldest()
        for task in (tasks := [*self._admitted]):  # The set shrinks as soon as the loop runs again.
            task.cancel()
        if tasks:
            self.loop.run_until_complete(asyncio.wait(tasks))
        self.loop.close()

    def _accept(self) -> None:
        try:
            sock, _ = self._listener.accept()
        except (BlockingIOError, ConnectionError):
            return
        except OSError:  # Out of descriptors or memory.
            self._drop_oldest()
            time.sleep(RETRY_S)
            return
        if len(self._challenges) >= MAX_UNPROVEN:
            self._drop_oldest()
        sock.setblocking(False)
        self._challenges[sock] = secrets.token_bytes(PART_BYTES)
        self.loop.add_reader(sock.fileno(), self._judge, sock)
        with contextlib.suppress(OSError):  # A broken socket is readable, and is then judged.
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            sock.send(self._challenges[sock], socket.MSG_NOSIGNAL)

    def _judge(self, sock: socket.socket) -> None:
        ours = self._forget(sock)
        with contextlib.suppress(OSError), sock:
            answer = sock.recv(2 * PART_BYTES)
            challenges = answer[:PART_BYTES] + ours
            if hmac.compare_digest(answer[PART_BYTES:], _proof(self._key, b"dial", challenges)):
                sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
                sock.sendall(_proof(self._key, b"answer", challenges), socket.MSG_NOSIGNAL)
                proven = Proven(sock, link_keys(self._key, challenges, is_dialer=False))
                proven.setblocking(False)
                self._admitted.add(task := self.loop.create_task(self._admit(proven)))
                task.add_done_callback(self._admitted.discard)

    def _drop_oldest(self) -> None:
        if oldest := next(iter(self._challenges), None):
            self._forget(oldest)
            oldest.close()

    def _forget(self, sock: socket.socket) -> bytes:
        self.loop.remove_reader(sock.fileno())
        return self._challenges.pop(sock)


def _proof(key: bytes, role: bytes, challenges: bytes) -> bytes:
    return hmac.digest(key, b"meshcut gate 2 " + role + challenges, "sha256")


def _read_part(sock: socket.socket) -> bytes:
    part = b""
    while len(part) < PART_BYTES:
        if not (more := sock.recv(PART_BYTES - len(part))):
            raise ConnectionResetError
        part += more
    return part
