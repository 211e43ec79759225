"""Runs etcd's processes for `meshcut etcd`, and starts a member again when it ends."""

import contextlib
import ctypes
import errno
import fcntl
import os
import queue
import re
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from meshcut.commits.etcd.client import clear_quota_alarms, holds_runs
from meshcut.commits.failures import LogUnavailable
from meshcut.deploy.etcd import proxy, snapshots, wal
from meshcut.deploy.etcd.data_dir import DataDir
from meshcut.deploy.etcd.members import Members, has_majority, listen_address
from meshcut.errors import BadInput, MeshcutError
from meshcut.rpc import Address
from meshcut.storage.permissions import make_own_directory

PAUSE_S = 1.0
"""The time between two looks at a running member, and between two attempts to start one."""
RELEASE_S = 5.0
"""How long a predecessor that has just been killed may take to release the directory and the ports."""

_PR_SET_PDEATHSIG = 1
_WITHHELD = re.compile(r"(?i:.*_proxy)|ETCD_(?!UNSUPPORTED_ARCH).*|GRPC_.*")
"""The variables that etcd does not get. It would call its peers through a web proxy, and take ETCD_* for flags."""


def run_member(cluster: Members, me: Address, data_dir: Path, new: bool, say: Callable[[str], None]) -> None:
    """Keeps one member running, however often etcd or the disk fails.

    A member's log stops counting in two cases. etcd exits with 0 only on finding that it has been removed from the
    cluster, and it may fail on a damaged log. Any other failure, such as a full disk, only leads to another try: a
    member that disowned an intact log would let an old disk outvote it.
    """
    with contextlib.ExitStack() as stack:
        is_claimed, has_log = False, True
        while True:
            try:
                if not is_claimed:
                    stack.enter_context(_claim(me, data_dir))
                    is_claimed = True
                command = cluster.prepare(me, data_dir, new, say, has_log)
                new = False  # From here on it may vote, so an empty directory means a lost disk.
                code = _run(command, cluster, me, DataDir(data_dir), say)
                is_damaged = code > 0 and (wal.is_damaged(data_dir) or snapshots.is_damaged(data_dir))
                if is_damaged and len(cluster.addresses) == 1:
                    raise MeshcutError(f"etcd's data in {data_dir} is damaged. Restore it from a backup.")
                has_log = code != 0 and not is_damaged
                news = "etcd has ended, and is started again."
                if is_damaged:
                    news = "etcd's data is damaged, so this member's disk counts as empty."
            except OSError as error:
                if error.errno == errno.ESTALE:  # The lock is on a directory that is no longer at this path.
                    stack.close()
                    is_claimed = False
                place = error.filename or data_dir
                news = f"Cannot use {place}: {error.strerror or error}. This member tries again until it can."
            time.sleep(PAUSE_S)
            say(news)


def prepare_trial(cluster: Members, data_dir: Path) -> None:
    """Creates the directory for all members and their secret, unless the data that is there rules this cluster out."""
    for directory in _trial_directories(cluster, data_dir).values():
        with contextlib.suppress(OSError):  # The member tries again until it can read its disk.
            cluster.check_data(directory)
    try:
        make_own_directory(data_dir, 0o700)
    except OSError as error:
        raise BadInput(f"Cannot use {data_dir}: {error.strerror}. Name another directory.") from None


def run_trial_cluster(cluster: Members, data_dir: Path, say: Callable[[str], None]) -> None:
    """Keeps every member running on this machine, and founds the cluster unless most of them have run before."""
    directories = _trial_directories(cluster, data_dir)
    new = sum(not DataDir(directory).is_empty() for directory in directories.values()) <= len(directories) // 2
    errors: queue.Queue[Exception] = queue.Queue()

    def keep_running(me: Address) -> None:
        try:
            run_member(cluster, me, directories[me], new, lambda message: say(f"{me}: {message}"))
        except Exception as error:
            errors.put(error)

    for me in cluster.addresses:
        threading.Thread(target=keep_running, args=(me,), daemon=True).start()
    raise errors.get()


def _trial_directories(cluster: Members, data_dir: Path) -> dict[Address, Path]:
    return {me: data_dir / str(me.port) for me in cluster.addresses}


def _run(command: list[str], cluster: Members, me: Address, data: DataDir, say: Callable[[str], None]) -> int:
    """Runs etcd until it ends, its sockets are deleted or the cluster must be rebuilt, and returns its exit code."""
    client, has_caught_up, is_founding = cluster.client([me]), False, True
    with _started(command, cluster, me) as (etcd, sockets):
        while True:
            with contextlib.suppress(subprocess.TimeoutExpired):
                return etcd.wait(PAUSE_S)
            with contextlib.suppress(OSError, LogUnavailable):
                if sockets and sockets.has_been_cleaned():
                    etcd.kill()
                elif not has_majority(client):
                    if cluster.needs_rebuilding(me, data) and not has_majority(client):
                        etcd.kill()
                elif not has_caught_up:  # A member answers a linearizable read only once it has caught up.
                    snapshots.keep_up(client, data.path)
                    clear_quota_alarms(client)
                    cluster.finish_rejoining(me)
                    for kept in data.finish_catching_up():
                        say(f"{kept} may hold data that the cluster lacks. Delete it if no run misses a commit.")
                    has_caught_up = True
                elif is_founding:
                    is_founding = not holds_runs(client) and cluster.log_end(data).is_founding
                    if is_founding and cluster.hears_of_runs(me):
                        etcd.kill()
                else:
                    snapshots.keep_up(client, data.path)


@contextlib.contextmanager
def _started(
    command: list[str], cluster: Members, me: Address
) -> Iterator[tuple[subprocess.Popen[bytes], proxy.SocketDirectory | None]]:
    """Starts etcd, behind the proxy if it has TLS, and kills it when the block ends."""
    prctl, sockets = ctypes.CDLL(None).prctl, None
    with contextlib.ExitStack() as stack:
        if cluster.credentials:
            sockets = stack.enter_context(proxy.proxying(listen_address(me), cluster.tls))
            command = [*command, *proxy.LISTEN_FLAGS]
        directory = sockets.path if sockets else None
        environment = {name: value for name, value in os.environ.items() if not _WITHHELD.fullmatch(name)}
        etcd = subprocess.Popen(
            command, cwd=directory, env=environment, preexec_fn=lambda: prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        )
        stack.callback(etcd.wait)
        stack.callback(etcd.kill)
        yield etcd, sockets


@contextlib.contextmanager
def _claim(me: Address, data_dir: Path) -> Iterator[None]:
    """Locks the directory and checks the ports. These are the operator's mistakes, which no retry would cure."""
    deadline = time.monotonic() + RELEASE_S

    def insist(attempt: Callable[[], object], problem: str, advice: str) -> None:
        while True:
            try:
                attempt()
                return
            except OSError as error:
                if time.monotonic() > deadline:
                    raise BadInput(f"{problem}: {error.strerror}. {advice}") from None
            time.sleep(0.1)

    def try_ports() -> None:
        host = listen_address(me).host
        for port in (me.port, me.port + 1):
            socket.create_server((host, port)).close()

    insist(try_ports, f"Cannot listen on {me} and the next port up", "Choose other --members.")
    try:
        make_own_directory(data_dir, 0o700)
        directory = os.open(data_dir, os.O_RDONLY)
    except (PermissionError, FileExistsError, NotADirectoryError) as error:
        raise BadInput(f"Cannot use {data_dir}: {error.strerror}. Name another directory.") from None
    try:
        insist(lambda: _lock(directory), f"Another member is using {data_dir}", "Give each its own directory.")
        yield
    finally:
        os.close(directory)


def _lock(directory: int) -> None:
    """Raises BlockingIOError if the lock is taken, and does nothing on a file system that cannot lock a directory."""
    try:
        fcntl.flock(directory, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise
    except OSError:
        pass
