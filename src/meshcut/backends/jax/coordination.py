"""Forms a `jax.distributed` group, with a relay that keeps a worker alive when it loses the coordination service.

That service belongs to the worker of rank 0. JAX's client ends its process as soon as the connection to it breaks, on
every platform and even if the workers are marked as recoverable. The other workers could then not report their aborts.
So the client connects to this relay, which never closes the client's end.

The service takes no secret. So it and the relay listen where no other process can reach them, and a gate joins the two:

    JAX's client -> Unix socket -> relay -> TCP -> rank 0's gate -> Unix socket -> JAX's service
"""

import asyncio
import contextlib
import os
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

from meshcut.jax_compat import jaxlib_core
from meshcut.rpc import Address
from meshcut.rpc.gate import RETRY_S, pass_gate, start_gate
from meshcut.system.threads import start_helper

T = TypeVar("T")

NEVER_S = 2**31 - 1
"""The longest timeout that JAX and XLA accept, which is 68 years.

Meshcut's leases judge who is alive. JAX's and Gloo's own timeouts go by the wall clock, which can jump.
"""
MOST_SERVED_IN_WORKER = 64
"""The service of a larger group gets a process of its own. For 4,096 it holds 1.5 GB and 12,000 sockets, which would
break the worker's memory bound and keep its monitors busy. A small group is spared that process's start."""

_relayed_bytes = 0


def relayed_bytes() -> int:
    """Returns a number that grows while this process passes on messages of the service or its client.

    With heartbeats as seldom as `NEVER_S`, they send none but those by which the workers find each other.
    """
    return _relayed_bytes


def start_coordination_service(port: socket.socket, size: int, key: bytes, cleanup: contextlib.ExitStack) -> None:
    """Starts the service that `jax.distributed.initialize` would start on rank 0. `cleanup` ends it."""
    if size <= MOST_SERVED_IN_WORKER:
        return _serve(port, size, key, cleanup)
    command = [sys.executable, "-P", "-m", __name__, str(port.fileno()), str(size)]
    child = subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0, pass_fds=[port.fileno()])
    assert child.stdin
    child.stdin.write(key.hex().encode() + b"\n")
    cleanup.enter_context(child)
    cleanup.callback(child.kill)


def _serve(port: socket.socket, size: int, key: bytes, cleanup: contextlib.ExitStack) -> None:
    """Starts the service in this process.

    After the wall clock jumps back, the service finds every heartbeat overdue, whatever the timeout. Only because the
    workers are marked as recoverable does it then leave them running.
    """
    service, place = _bind_privately(
        lambda path: jaxlib_core.get_distributed_runtime_service(
            f"unix:{path}", size, heartbeat_timeout=NEVER_S, recoverable=True
        ),
        cleanup,
    )
    cleanup.callback(service.shutdown)

    async def forward(far: socket.socket) -> None:
        with contextlib.suppress(OSError), far, socket.socket(socket.AF_UNIX) as near:
            near.connect(place)
            await _forward(near, far)

    cleanup.callback(start_gate(port, key, forward))


class Group(NamedTuple):
    """One worker's membership of the group."""

    client: Any
    """The client of the coordination service, through which XLA's clients find each other."""
    rank: int
    size: int
    own_host: str
    key: bytes
    """What the workers of this generation prove to each other."""
    cleanup: contextlib.ExitStack
    """Is closed once the worker has dropped its clients."""


def join_group(
    service_address: str, rank: int, size: int, own_host: str, key: bytes, cleanup: contextlib.ExitStack
) -> Group:
    """Returns when every rank has joined."""
    client = jaxlib_core.get_distributed_runtime_client(
        service_address, rank, init_timeout=NEVER_S, heartbeat_timeout=NEVER_S, shutdown_on_destruction=False
    )
    client.connect()
    return Group(client, rank, size, own_host, key, cleanup)


def start_relay(service: Address, key: bytes, cleanup: contextlib.ExitStack) -> str:
    """Returns a private address that leads to `service`, and that falls silent if the service goes away."""
    listener = cleanup.enter_context(socket.socket(socket.AF_UNIX))
    _, place = _bind_privately(listener.bind, cleanup)
    listener.listen()

    def relay() -> None:
        near, _ = listener.accept()
        with _connect_when_up(service, key) as far:
            asyncio.run(_forward(near, far))
        near.setblocking(True)
        with near, contextlib.suppress(OSError):
            while near.recv(1 << 16):
                pass

    start_helper("relay", relay)
    return f"unix:{place}"


def _bind_privately(bind: Callable[[str], T], cleanup: contextlib.ExitStack) -> tuple[T, str]:
    """Calls `bind` with a path for a Unix socket, and also returns one by which only this process can reach it.

    The file is deleted at once, and a descriptor stands for it. Such a path is also short, whatever TMPDIR is.
    """
    with tempfile.TemporaryDirectory(prefix="meshcut-", ignore_cleanup_errors=True) as folder:
        path = f"{_held(folder, cleanup)}/socket"
        return bind(path), _held(path, cleanup)


def _held(path: str, cleanup: contextlib.ExitStack) -> str:
    descriptor = os.open(path, os.O_PATH)
    cleanup.callback(os.close, descriptor)
    return f"/proc/self/fd/{descriptor}"


def _connect_when_up(service: Address, key: bytes) -> socket.socket:
    """Connects to the service, which rank 0 may not have started yet."""
    while True:
        with contextlib.suppress(OSError):
            return pass_gate(service, key)
        time.sleep(RETRY_S)


async def _forward(one: socket.socket, other: socket.socket) -> None:
    """Copies bytes in both directions until either end closes or fails."""
    loop = asyncio.get_running_loop()

    async def copy(source: socket.socket, target: socket.socket) -> None:
        global _relayed_bytes
        while data := await loop.sock_recv(source, 1 << 16):
            _relayed_bytes += len(data)
            await loop.sock_sendall(target, data)

    one.setblocking(False)
    other.setblocking(False)
    copies = [loop.create_task(copy(one, other)), loop.create_task(copy(other, one))]
    try:
        await asyncio.wait(copies, return_when=asyncio.FIRST_COMPLETED)
    finally:  # If this is cancelled, its caller is about to close the sockets.
        for task in copies:
            task.cancel()
        await asyncio.gather(*copies, return_exceptions=True)


if __name__ == "__main__":
    _kept, _key = contextlib.ExitStack(), bytes.fromhex(sys.stdin.readline())
    _serve(socket.socket(fileno=int(sys.argv[1])), int(sys.argv[2]), _key, _kept)
    sys.stdin.read()  # This returns when the worker has ended.
    os._exit(0)
