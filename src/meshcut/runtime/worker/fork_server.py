"""The fork server, which is the parent process of a machine's workers and its batch loader.

It has imported JAX but has started no backend and no thread, so it is safe to fork. fork_client.py has its messages.
"""

import contextlib
import gc
import importlib
import os
import signal
import socket
import sys
import time
import traceback
from typing import NoReturn

import msgspec

from meshcut.backends.registry import backend_for
from meshcut.runtime.config import ChildSetup
from meshcut.runtime.os.fork_client import PACKET_BYTES, Exited, Fork, Forked, KillAll, KillChild, Notice
from meshcut.runtime.worker import train_loop  # noqa: F401  (imported once, for all workers)
from meshcut.system import orphans, processes

ORPHAN_GRACE_S = 3.0
"""When the agent dies, its workers get this long to report their aborts."""

_MODULES = {
    "worker": "meshcut.runtime.worker.train_loop",
    "loader": "meshcut.runtime.loader.batch_loader",
    "rechecker": "meshcut.runtime.loader.rechecker",
}
"""For each role, the module whose `main` a child runs."""


class Server:
    """Forks, kills and reaps children at its client's request."""

    def __init__(self, sock: socket.socket, setup: ChildSetup) -> None:
        self._socket = sock
        self._setup = setup
        self._pids: dict[int, int] = {}
        self._loaders: set[int] = set()
        self._wakeups, self._waker = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.set_wakeup_fd(self._waker, warn_on_full_buffer=False)
        signal.signal(signal.SIGCHLD, lambda *_: None)

    def serve(self) -> None:
        """Handles requests, and returns when the client asks for the end or has gone."""
        while True:
            readable = processes.wait_readable([self._socket.fileno(), self._wakeups])
            if self._wakeups in readable:
                os.read(self._wakeups, 4096)
                self._reap()
            if self._socket.fileno() not in readable:
                continue
            match self._receive():
                case Fork() as request, [fd]:
                    self._fork(request, fd)
                case KillChild(child), _ if child in self._pids:
                    self._kill(child)
                case KillAll(), _:
                    return
                case None, _:
                    return self._let_orphans_report()

    def kill_all(self) -> None:
        """Kills every child and whatever they have started, and waits for each to end."""
        for child in sorted(self._pids, key=self._loaders.__contains__):
            self._kill(child)
        for pid in self._pids.values():
            os.waitpid(pid, 0)
        orphans.end_children()

    def _kill(self, child: int) -> None:
        if child in self._loaders:
            orphans.kill_trees([self._pids[child]])
        else:
            os.kill(self._pids[child], signal.SIGKILL)

    def _receive(self) -> tuple[Fork | KillChild | KillAll | None, list[int]]:
        try:
            packet, fds, _, _ = socket.recv_fds(self._socket, PACKET_BYTES, 1)
        except ConnectionError:
            return None, []
        return msgspec.msgpack.decode(packet, type=Fork | KillChild | KillAll) if packet else None, fds

    def _fork(self, request: Fork, fd: int) -> None:
        if (pid := os.fork()) == 0:
            self._become(request.role, fd)
        os.close(fd)
        self._pids[request.child] = pid
        if request.role in ("loader", "rechecker"):
            self._loaders.add(request.child)
        self._tell(Forked(request.child, pid))

    def _become(self, role: str, fd: int) -> NoReturn:
        """Runs a role's `main` in a child that has just been forked, and exits."""
        try:
            processes.die_with_parent()
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            self._socket.close()
            os.close(self._wakeups)
            os.close(self._waker)
            os.set_inheritable(fd, False)
            importlib.import_module(_MODULES[role]).main(socket.socket(fileno=fd), self._setup)
        except BaseException:
            if not processes.has_hung_up(fd, 0.1):  # Otherwise it only tripped over what its agent took along.
                traceback.print_exc()
            os._exit(1)
        os._exit(0)

    def _reap(self) -> None:
        """Reports the children that have ended. What the batch loader started ends with it, and no sooner."""
        while self._pids and (found := os.waitpid(-1, os.WNOHANG))[0]:
            child = next((child for child, pid in self._pids.items() if pid == found[0]), None)
            if child is not None:
                del self._pids[child]
                self._tell(Exited(child, processes.describe_exit(os.waitstatus_to_exitcode(found[1]))))
            if child in self._loaders:
                self._loaders.remove(child)
                orphans.end_children(keep=self._pids.values())

    def _tell(self, notice: Notice) -> None:
        with contextlib.suppress(ConnectionError):
            self._socket.send(msgspec.msgpack.encode(notice))

    def _let_orphans_report(self) -> None:
        deadline = time.monotonic() + ORPHAN_GRACE_S
        while self._pids and time.monotonic() < deadline:
            time.sleep(0.02)
            self._reap()


def main() -> None:
    """Receives the children's setup on the inherited socket, imports what they need, and serves."""
    processes.wake_when_orphaned()
    orphans.adopt()
    sock = socket.socket(fileno=int(sys.argv[1]))
    if not (packet := sock.recv(PACKET_BYTES)):
        return
    setup = msgspec.msgpack.decode(packet, type=ChildSetup)
    gc.disable()
    backend_for(setup.engine)  # Imported once, for all workers.
    processes.limit_fault_around()
    gc.freeze()  # Otherwise each child's collector would write to, and so copy, every page of these objects.
    gc.enable()
    server = Server(sock, setup)
    server.serve()
    server.kill_all()
    os._exit(0)


if __name__ == "__main__":
    main()
