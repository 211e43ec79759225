"""A TLS-terminating proxy that holds a member's two ports, so that strangers never reach etcd's own server.

etcd keeps a connection that proves nothing for as long as its caller likes, until it has no descriptor left. So etcd
listens only on Unix sockets in a private directory, and is passed the connections that have shown a certificate.
"""

import asyncio
import contextlib
import fcntl
import functools
import os
import resource
import shutil
import socket
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future
from pathlib import Path

from meshcut.commits.etcd.certificates import TlsFiles
from meshcut.rpc import Address
from meshcut.rpc.server import MAX_UNPROVEN, TlsServer
from meshcut.storage.permissions import exposure, refuse_if_exposed

CHUNK_BYTES = 1 << 16
PORT_PATIENCE_S = 5.0
UNPROVEN_SHARE = 1 / 16
"""The most of this process's descriptors that strangers may hold at one port. A trial cluster has six ports."""

_SOCKETS = {"listen-client-urls": "clients:0", "listen-peer-urls": "peers:0"}
"""The Unix sockets behind the first port and the second. etcd wants HOST:PORT, and makes a file of that name."""
LISTEN_FLAGS = [f"--{flag}=unix://{name}" for flag, name in _SOCKETS.items()]
"""These come last on etcd's command line, and so replace the ports there."""
_DIRECTORY_PREFIX = "meshcut-etcd-sockets-"


class SocketDirectory:
    """The directory in which etcd must run, and makes its sockets."""

    def __init__(self, path: Path, descriptor: int) -> None:
        self.path = path
        self._descriptor = descriptor
        self._seen: set[str] = set()

    def has_been_cleaned(self) -> bool:
        """Returns whether it is gone, or a socket that an earlier call saw. Only a new etcd can then be reached."""
        names = set(os.listdir(self._descriptor))
        self._seen |= names
        return names != self._seen or not self.path.exists()


@contextlib.contextmanager
def proxying(address: Address, tls: TlsFiles) -> Iterator[SocketDirectory]:
    """Serves `address` and the next port up while the block lasts."""
    descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors, descriptors))  # As etcd does. Each client takes two.
    max_unproven = min(MAX_UNPROVEN, int(descriptors * UNPROVEN_SHARE))
    context = tls.server_context()
    context.set_alpn_protocols(["http/1.1", "h2"])  # etcdctl speaks only the second, and the JSON gateway the first.
    ended: Future[None] = Future()

    async def serve(listeners: list[socket.socket], directory: int) -> None:
        with contextlib.ExitStack() as servers:
            for listener, name in zip(listeners, _SOCKETS.values(), strict=True):
                relay = functools.partial(_relay, f"/proc/self/fd/{directory}/{name}")  # A socket's path must be short.
                servers.callback(TlsServer(listener, context, tls.priority_token, relay, max_unproven).close)
            await asyncio.wrap_future(ended)

    with (
        _private_directory() as (path, directory),
        _listen(address) as clients,
        _listen(address._replace(port=address.port + 1)) as peers,
    ):
        thread = threading.Thread(target=asyncio.run, args=[serve([clients, peers], directory)], daemon=True)
        thread.start()
        try:
            yield SocketDirectory(path, directory)
        finally:
            ended.set_result(None)
            thread.join()


async def _relay(path: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    async def copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        with contextlib.closing(sink), contextlib.suppress(OSError):
            while data := await source.read(CHUNK_BYTES):
                sink.write(data)
                await sink.drain()

    with contextlib.closing(writer), contextlib.suppress(OSError):
        from_etcd, to_etcd = await asyncio.open_unix_connection(path)
        await asyncio.gather(copy(reader, to_etcd), copy(from_etcd, writer))


def _listen(address: Address) -> socket.socket:
    """Waits a little for a port that is in use, since a child that another thread has just forked may still hold it."""
    family, deadline = socket.AF_INET6 if ":" in address.host else socket.AF_INET, time.monotonic() + PORT_PATIENCE_S
    while True:
        try:
            listener = socket.create_server(address, family=family, backlog=socket.SOMAXCONN)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)
        else:
            listener.setblocking(False)
            return listener


@contextlib.contextmanager
def _private_directory() -> Iterator[tuple[Path, int]]:
    """Yields a temporary directory and its descriptor. The data directory would not do, since backups copy it.

    Its lock keeps away both systemd's cleaner and the next member, which deletes those that killed ones have left.
    """
    with _make_directory() as name, _locked(Path(name), wait=True) as directory:
        refuse_if_exposed(name)
        for left in Path(name).parent.glob(f"{_DIRECTORY_PREFIX}*"):
            with contextlib.suppress(OSError), _locked(left) as theirs:
                if os.fstat(theirs).st_uid == os.geteuid() and os.listdir(theirs):  # An empty one may be brand new.
                    shutil.rmtree(left)
        yield Path(name), directory


def _make_directory() -> tempfile.TemporaryDirectory[str]:
    """Falls back to memory, since any user can fill /tmp, or be the first to make a TMPDIR in it."""
    with contextlib.suppress(OSError):
        if not exposure(Path(tempfile.gettempdir(), _DIRECTORY_PREFIX), may_be_missing=True):
            return tempfile.TemporaryDirectory(prefix=_DIRECTORY_PREFIX)
    return tempfile.TemporaryDirectory(prefix=_DIRECTORY_PREFIX, dir="/dev/shm")


@contextlib.contextmanager
def _locked(path: Path, wait: bool = False) -> Iterator[int]:
    directory = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        fcntl.flock(directory, fcntl.LOCK_EX | (0 if wait else fcntl.LOCK_NB))
        yield directory
    finally:
        os.close(directory)
