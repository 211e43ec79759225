"""Takes the TCP connections of one generation into the next, so that a recovery dials only the workers that are new.

An abort cuts a connection's messages off at any byte, and the kernels still hold some of them. So each end sends a
marker, and throws away whatever it receives before the other end's marker:

    | the rest of a message of generation 4 | marker of generation 5 | the messages of generation 5 ...

A marker is an HMAC of the connection's handshake, the sender and the generation, so neither an array nor a stranger can
hold one. The generation's MACs get new keys in the same way, and a stale byte could not pass those either.

A worker in a collective would take a marker for a message. So this works only between generations, which begin once
every worker is idle.
"""

import asyncio
import contextlib
import hmac
import socket
import struct
from typing import NamedTuple

from meshcut.rpc import tcp
from meshcut.rpc.gate import link_keys

SKIPPED_BYTES = 1 << 16
"""The most that is thrown away in one call."""


class Session(NamedTuple):
    """The outcome of a connection's handshake, from which each generation's markers and keys follow."""

    secret: bytes
    challenges: bytes
    """The dialer's, and then the listener's."""
    is_dialer: bool

    def keys(self, generation: bytes = b"") -> bytes:
        """Returns this end's keys in a later generation, or by default in the one that made the connection."""
        return link_keys(self.secret, self.challenges + generation, self.is_dialer)

    def marker(self, sender: bytes) -> bytes:
        """Returns the marker for a description of a sender, its channel and its generation."""
        return hmac.digest(self.secret, b"meshcut marker " + self.challenges + sender, "sha256")


def is_sound(sock: socket.socket) -> bool:
    """Returns whether a connection is worth keeping. One whose packets get lost is not, since another may go round."""
    info = tcp.tcp_info(sock)
    return info.state == tcp.ESTABLISHED and info.timeouts <= 1 and info.unanswered_probes <= 1


def discard(sock: socket.socket) -> None:
    """Resets a connection, so that the peer does not wait for its end behind bytes that nobody wants."""
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", True, 0))
    with contextlib.suppress(OSError):
        sock.shutdown(socket.SHUT_RDWR)  # A traceback may still refer to the last generation, which has a duplicate.
    sock.close()


async def exchange_markers(sock: socket.socket, ours: bytes, theirs: bytes) -> None:
    """Returns once the next byte each way is a new generation's first. It raises OSError if the peer hangs up.

    Both ends may have filled each other's buffers, so the skipping cannot wait for the sending.
    """
    sending = asyncio.create_task(asyncio.get_running_loop().sock_sendall(sock, ours))
    try:
        await _skip_past(sock, theirs)
        await sending
    finally:
        sending.cancel()
        await asyncio.gather(sending, return_exceptions=True)


async def _skip_past(sock: socket.socket, marker: bytes) -> None:
    """Takes all bytes up to the marker's end from the socket, and none beyond."""
    tail = b""
    while True:
        await tcp.readable(sock)
        if not (waiting := sock.recv(SKIPPED_BYTES, socket.MSG_PEEK)):
            raise ConnectionError("it hung up")
        start = (tail + waiting).find(marker)
        wanted = len(waiting) if start < 0 else start + len(marker) - len(tail)
        tail = (tail + sock.recv(wanted))[-len(marker) :]
        if tail == marker:
            return
