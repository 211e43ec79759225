"""The client of the fork server, and the messages between the two.

The fork server imports JAX once, which takes a second, and then starts each worker in milliseconds by forking. The one
in `multiprocessing` is not used, because it blocks its caller while it is paused and its children outlive it
(journal/process-libraries.md).
"""

import asyncio
import contextlib
import os
import re
import signal
import socket
import subprocess
from collections import deque
from collections.abc import Callable

import msgspec

from meshcut.backends.registry import worker_environment
from meshcut.runtime.config import ChildSetup
from meshcut.system import processes

PACKET_BYTES = 1 << 17
WATCH_EVERY_S = 1.0
MAX_PAUSE_S = 10.0
"""A fork server that stays paused for this long is killed, because no worker can be replaced meanwhile."""


class Fork(msgspec.Struct, tag=True):
    """Asks for a child in this role. The packet carries the socket that the child is to use."""

    child: int
    role: str


class KillChild(msgspec.Struct, tag=True):
    """Asks the server to kill a child. Only the parent can be sure that a process id has not been reused."""

    child: int


class KillAll(msgspec.Struct, tag=True):
    """Asks the server to kill all its children and exit."""


class Forked(msgspec.Struct, tag=True):
    """Reports that a child has started."""

    child: int
    pid: int


class Exited(msgspec.Struct, tag=True):
    """Reports that a child has ended. `how` is a phrase such as "was killed by SIGKILL"."""

    child: int
    how: str


Request = ChildSetup | Fork | KillChild | KillAll
Notice = Forked | Exited


class ForkServer:
    """Starts a fork server, and talks to it on the running asyncio loop without ever blocking.

    `notify` is called with each notice, and with None if the server dies, which kills all its children.
    """

    def __init__(self, setup: ChildSetup, notify: Callable[[Notice | None], None]) -> None:
        self._socket, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            environment = worker_environment() | _without_other_allocators()
            self._process = processes.start_module("meshcut.runtime.worker.fork_server", [theirs.fileno()], environment)
        self._socket.setblocking(False)
        self.pids: dict[int, int] = {}
        """The process id of each child that has been forked and has not exited."""
        self._notify = notify
        self._is_serving = False
        self._paused_s = 0.0
        self._unsent: deque[tuple[Request, socket.socket | None]] = deque()
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._socket, self._receive)
        self._send(setup)
        self._watchdog = self._loop.call_later(WATCH_EVERY_S, self._kill_if_paused)

    def fork(self, child: int, role: str) -> socket.socket:
        """Asks for a child with this id, and returns the socket that will be connected to it."""
        ours, theirs = socket.socketpair()
        self._send(Fork(child, role), theirs)
        return ours

    def kill(self, child: int) -> None:
        """Asks for a child to be killed."""
        self._send(KillChild(child))

    def close(self) -> None:
        """Ends the server and all its children, and returns when they are gone."""
        self._loop.remove_reader(self._socket)
        self._loop.remove_writer(self._socket)
        self._watchdog.cancel()
        if self._is_serving:
            with contextlib.suppress(OSError, subprocess.TimeoutExpired):
                self._socket.send(msgspec.msgpack.encode(KillAll()))
                self._process.send_signal(signal.SIGCONT)
                self._process.wait(10)
        self._process.kill()
        self._process.wait()
        self._socket.close()

    def was_killed(self) -> bool:
        """Returns whether a server that has died was killed, and did not crash."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(1)
        return self._process.returncode == -signal.SIGKILL

    def _kill_if_paused(self) -> None:
        """While it is paused, nobody can be replaced."""
        self._paused_s = self._paused_s + WATCH_EVERY_S if processes.is_paused(self._process.pid) else 0.0
        if self._paused_s > MAX_PAUSE_S:
            self._process.kill()
        self._watchdog = self._loop.call_later(WATCH_EVERY_S, self._kill_if_paused)

    def _send(self, request: Request, sock: socket.socket | None = None) -> None:
        self._unsent.append((request, sock))
        self._flush()

    def _flush(self) -> None:
        while self._unsent:
            request, sock = self._unsent[0]
            try:
                socket.send_fds(self._socket, [msgspec.msgpack.encode(request)], [sock.fileno()] if sock else [])
            except BlockingIOError:
                self._loop.add_writer(self._socket, self._flush)
                return
            except OSError:
                break  # The reader finds that the server is gone.
            self._unsent.popleft()
            if sock:
                sock.close()
        self._loop.remove_writer(self._socket)

    def _receive(self) -> None:
        try:
            packet = self._socket.recv(PACKET_BYTES)
        except BlockingIOError:
            return
        except OSError:
            packet = b""
        self._is_serving = bool(packet)
        if not packet:
            self._loop.remove_reader(self._socket)
        notice = msgspec.msgpack.decode(packet, type=Notice) if packet else None
        match notice:
            case Forked(child, pid):
                self.pids[child] = pid
            case Exited(child):
                del self.pids[child]
        self._notify(notice)


def _without_other_allocators() -> dict[str, str]:
    """Returns the user's preloaded libraries and glibc's tunables, without those that replace or tune `malloc`.

    A worker's bound counts on freed arrays going back to the system, and on a heap without huge pages. jemalloc stays:
    it keeps to that, and some libraries that the batch loader may import work only if it is preloaded.
    """

    def kept(entries: str) -> str:
        named = ((each, os.path.basename(each)) for each in re.split("[: ]", entries))
        return ":".join(each for each, name in named if "malloc" not in name or "jemalloc" in name)

    return {name: kept(os.environ[name]) for name in ("LD_PRELOAD", "GLIBC_TUNABLES") if name in os.environ}
