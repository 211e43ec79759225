"""What `jax.distributed` and Gloo do not do for their own connections."""

import contextlib
import os
import select
import socket
import struct
import time
from collections.abc import Iterator

from meshcut.runtime import processes
from meshcut.wire import LOOPBACK, Address

RETRY_S = 0.02
_BYTES_ACKED = struct.Struct("120xQ")
"""In Linux's `struct tcp_info`."""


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


def limit_silence(silence_s: float) -> None:
    """Has the kernel break any connection whose peer stops answering. Gloo alone would wait for half an hour."""
    for connection in _tcp_sockets():
        with contextlib.suppress(OSError):
            if not connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT):
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(silence_s * 1000))


def delivered_bytes() -> int:
    """What this process's peers have acknowledged, with Gloo's headers."""
    infos = [each.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _BYTES_ACKED.size) for each in _tcp_sockets()]
    return sum(_BYTES_ACKED.unpack(info)[0] for info in infos)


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
