"""Forms a `jax.distributed` group, with a relay that keeps a worker alive when it loses the coordination service.

That service runs in the worker of rank 0. JAX's client ends its process as soon as the connection to it breaks, on
every platform and even if the workers are marked as recoverable. The other workers could then not report their aborts.
So the client connects to this relay, which never closes the client's end.
"""

import contextlib
import select
import socket
import time
from typing import Any, NamedTuple

from meshcut.jax_compat import jaxlib_core
from meshcut.rpc import LOOPBACK, Address
from meshcut.threads import start_helper

RETRY_S = 0.02
NEVER_S = 2**31 - 1
"""The longest timeout that JAX and XLA accept, which is 68 years.

Meshcut's leases judge who is alive. JAX's and Gloo's own timeouts go by the wall clock, which can jump.
"""


def start_coordination_service(address: str, size: int) -> Any:
    """Starts the service that `jax.distributed.initialize` would start on rank 0. It runs while the result is kept.

    After the wall clock jumps back, the service finds every heartbeat overdue, whatever the timeout. Only because the
    workers are marked as recoverable does it then leave them running.
    """
    return jaxlib_core.get_distributed_runtime_service(address, size, heartbeat_timeout=NEVER_S, recoverable=True)


class Group(NamedTuple):
    """One worker's membership of the group."""

    client: Any
    """The client of the coordination service, through which XLA's clients find each other."""
    rank: int
    size: int
    own_host: str


def join_group(service_address: str, rank: int, size: int, own_host: str) -> Group:
    """Returns when every rank has joined. A process can join only once, because JAX cannot leave a broken group."""
    client = jaxlib_core.get_distributed_runtime_client(
        service_address, rank, init_timeout=NEVER_S, heartbeat_timeout=NEVER_S, shutdown_on_destruction=False
    )
    client.connect()
    return Group(client, rank, size, own_host)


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
