"""What `jax.distributed` and Gloo do not do for their own connections."""

import contextlib
import os
import select
import socket
import struct
import time
from collections.abc import Iterator
from typing import NamedTuple

from meshcut.rpc import LOOPBACK, Address
from meshcut.runtime.os import processes

RETRY_S = 0.02

# From Linux's headers, for what Python's `socket` lacks.
_TCP_INFO = struct.Struct("B119xQQ4xI")  # The state, bytes_acked, bytes_received and segs_in.
_SOCKADDR_IN = struct.Struct("4x4s")
_SOCKADDR_IN6 = struct.Struct("8x16s")
_ESTABLISHED, _SYN_SENT = 1, 2
_SO_PEERNAME = 28
_TCP_RTO_MAX_MS = 44


def start_relay(service: Address) -> Address:
    """A local address that leads to the service, and falls silent instead of closing if the service goes.

    JAX's client kills its process as soon as that connection breaks, before the worker could report its abort.
    """
    listener = socket.create_server((LOOPBACK, 0))

    def relay() -> None:
        near, _ = listener.accept()
        with contextlib.suppress(OSError), _connect_when_up(service) as far:
            for end in (near, far):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            _forward(near, far)
        while near.recv(1 << 16):
            pass

    processes.start_helper("relay", relay)
    return Address(*listener.getsockname())


def _connect_when_up(service: Address) -> socket.socket:
    while True:
        with contextlib.suppress(OSError):
            return socket.create_connection(service)
        time.sleep(RETRY_S)


def _forward(one: socket.socket, other: socket.socket) -> None:
    ends, poller = {one.fileno(): (one, other), other.fileno(): (other, one)}, select.poll()
    for fd in ends:
        poller.register(fd, select.POLLIN)
    while True:
        for fd, _ in poller.poll():
            source, target = ends[fd]
            if not (data := source.recv(1 << 16)):
                return
            target.sendall(data)


class Link(NamedTuple):
    """A connection that is open or being opened, as its kernel sees it."""

    inode: int
    peer_ip: str
    acked_bytes: int
    received_bytes: int
    received_segments: int


def links() -> Iterator[Link]:
    """Has each one greet its peer's kernel every second from now on, so that only a link which is cut falls silent."""
    for connection in _tcp_sockets():
        with contextlib.suppress(OSError):
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            state, *counts = _TCP_INFO.unpack(info)
            if state in (_ESTABLISHED, _SYN_SENT):
                _keep_alive(connection)
                yield Link(os.fstat(connection.fileno()).st_ino, _peer_ip(connection), *counts)


def _keep_alive(connection: socket.socket) -> None:
    if connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) == 1:
        return
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    with contextlib.suppress(OSError):  # Where the kernel has it, a short outage does not look twice as long.
        connection.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, 1000)


def _peer_ip(connection: socket.socket) -> str:
    """`getpeername` refuses until the peer has answered."""
    if connection.family == socket.AF_INET:
        (packed,) = _SOCKADDR_IN.unpack(connection.getsockopt(socket.SOL_SOCKET, _SO_PEERNAME, _SOCKADDR_IN.size))
    else:
        (packed,) = _SOCKADDR_IN6.unpack(connection.getsockopt(socket.SOL_SOCKET, _SO_PEERNAME, _SOCKADDR_IN6.size))
    return socket.inet_ntop(connection.family, packed).removeprefix("::ffff:")


def _tcp_sockets() -> Iterator[socket.socket]:
    """Copies, each open until the next is asked for. Gloo gives no access to its own."""
    for name in os.listdir("/proc/self/fd"):
        try:
            if not os.readlink(f"/proc/self/fd/{name}").startswith("socket:"):
                continue
            copy = socket.socket(fileno=os.dup(int(name)))
        except OSError:  # It was closed in the meantime.
            continue
        with copy:
            if copy.family in (socket.AF_INET, socket.AF_INET6) and copy.type == socket.SOCK_STREAM:
                yield copy
