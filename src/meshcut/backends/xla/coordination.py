"""A relay that keeps a worker alive when it loses the coordination service of `jax.distributed`.

That service runs in the worker of rank 0. JAX's client ends its process as soon as the connection to it breaks, on
every platform and even if the workers are marked as recoverable. The other workers could then not report their aborts.
So the client connects to this relay, which never closes the client's end.
"""

import contextlib
import select
import socket
import time

from meshcut.rpc import LOOPBACK, Address
from meshcut.threads import start_helper

RETRY_S = 0.02


def start_relay(service: Address) -> Address:
    """Returns a local address that leads to `service`, and that falls silent if the service goes away."""
    listener = socket.create_server((LOOPBACK, 0))

    def relay() -> None:
        near, _ = listener.accept()
        with contextlib.suppress(OSError), _connect_when_up(service) as far:
            for end in (near, far):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            _forward(near, far)
        while near.recv(1 << 16):
            pass

    start_helper("relay", relay)
    return Address(*listener.getsockname())


def _connect_when_up(service: Address) -> socket.socket:
    """Connects to the service, which rank 0 may not have started yet."""
    while True:
        with contextlib.suppress(OSError):
            return socket.create_connection(service)
        time.sleep(RETRY_S)


def _forward(one: socket.socket, other: socket.socket) -> None:
    """Copies bytes in both directions until either end closes."""
    ends, poller = {one.fileno(): (one, other), other.fileno(): (other, one)}, select.poll()
    for fd in ends:
        poller.register(fd, select.POLLIN)
    while True:
        for fd, _ in poller.poll():
            source, target = ends[fd]
            if not (data := source.recv(1 << 16)):
                return
            target.sendall(data)
