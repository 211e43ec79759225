"""Runs a generator in a fork of this process, which sends its items back. It runs as far ahead as a socket holds.

The fork leads a process group, which ends with it. It ends when this process does, or when its `Fork` is dropped.
"""

import _thread
import contextlib
import functools
import gc
import multiprocessing
import multiprocessing.util
import operator
import os
import select
import signal
import socket
import struct
import sys
import time
import traceback
import warnings
import weakref
from collections.abc import Callable, Collection, Generator, Iterator
from contextvars import ContextVar
from pathlib import Path
from typing import Any, NoReturn

from meshcut.data import crossing, unsharing
from meshcut.data.outbox import HEAD, Frame, Outbox
from meshcut.errors import MeshcutError

POLL_S = 0.25
_GRACE_S = 10.0
"""A dropped fork gets so long to finish its item, since it may hold a lock on a file."""
_STUCK_S = 2.0
"""A fork whose threads have only waited for each other for so long lacks one of this process's."""
_SIGNALS = {signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2, signal.SIGCHLD}
_READ_BYTES = 1 << 18
_LOOK_EVERY_MS = 50
_FUTEX_WAITS = (0x80, 0x89, 0x189)
"""The operations with which a thread waits for another of its own process."""
_WATCHER = "meshcut-watcher"
_MOST_AT_ONCE, _ENOUGH_S = 256, 0.005
_ITEM, _ERROR, _STOP = range(3)
_ends: "weakref.WeakSet[socket.socket]" = weakref.WeakSet()
"""This process's ends of its forks' sockets."""
Guard = Callable[[Callable[[], Any]], Any]
_guard: ContextVar[Guard | None] = ContextVar("guard", default=None)


class Died(MeshcutError):
    """A fork has gone, or a worker of its own has. Its work can be done again."""

    def __init__(self, message: str = "") -> None:
        advice = "If memory or /dev/shm ran out, lower `num_workers`."
        super().__init__(message or f"A process that reads the data has died, or its worker has died. {advice}")


class NeedsThisProcess(Exception):
    """A generator needs threads or connections that a fork lacks, or has an item that cannot be pickled."""


@contextlib.contextmanager
def guarded(guard: Guard) -> Iterator[None]:
    """Runs a block whose forks take their items through a function, which holds them to a front end's rules."""
    token = _guard.set(guard)
    try:
        yield
    finally:
        _guard.reset(token)


class Fork:
    """The items of a generator. If `idle_s` is given, the fork ends once none has been taken for so long.

    If it is `lent` the descriptors of some connections, it makes an item only when it is asked to (see lending.py).
    """

    def __init__(
        self,
        items: Callable[[], Generator[Any, None, None]],
        idle_s: float | None = None,
        lent: Collection[int] | None = None,
    ) -> None:
        self._socket, other = socket.socketpair()
        self._socket.settimeout(None)
        self._buffer, self._stuck = bytearray(), 0
        # One that has been lent connections must not be ended in the middle of an exchange, so it copies all.
        self._most_copied_bytes = unsharing.most_copied_bytes() if lent is None else sys.maxsize
        # The fork finds its parent's connections closed. Most clients then make another, and any other writes to this.
        self._trap, trapping = socket.socketpair()
        self._trap.setblocking(False)
        self._trap.shutdown(socket.SHUT_WR)
        _ends.update([self._socket, self._trap])
        _flush_output()
        mask, parent = signal.pthread_sigmask(signal.SIG_BLOCK, _SIGNALS), os.getpid()
        try:
            with other, trapping, warnings.catch_warnings():
                warnings.filterwarnings("ignore", r".*fork\(\)")  # JAX warns of every fork.
                self.pid = os.fork()
                if not self.pid:
                    _serve(other, trapping, items, idle_s, lent, parent, self._most_copied_bytes)
            weakref.finalize(self, _dismiss, self._socket, self.pid, parent)
            weakref.finalize(self, self._trap.close)
            with contextlib.suppress(OSError):
                os.setpgid(self.pid, self.pid)
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        self._parent, self._poll = parent, select.poll()
        self._poll.register(self._socket, select.POLLIN)

    @property
    def has_lacked_a_copy(self) -> bool:
        """Whether it may have died of a write to shared memory, of which the next fork will have a copy."""
        return self._most_copied_bytes < unsharing.most_copied_bytes()

    def set_niceness(self, more: int) -> None:
        """Gives the fork and its workers a priority below this process's, as far as the system allows."""
        with contextlib.suppress(OSError):
            os.setpriority(os.PRIO_PGRP, self.pid, os.nice(0) + more)

    def note_progress(self) -> None:
        """Notes that it is not stuck, although it has sent nothing."""
        self._stuck = 0

    def ask(self) -> None:
        """Has a fork that is lent connections make its next item."""
        with contextlib.suppress(ConnectionError):  # `take` will find that it has died.
            self._socket.send(b".", socket.MSG_NOSIGNAL)

    def is_ready(self, patience_s: float) -> bool:
        """Waits for the next item to begin to come."""
        if self._parent != os.getpid():  # This is a copy, in a process that the job has forked.
            raise Died
        if self._buffer or self._poll.poll(1000 * patience_s):
            self._stuck = 0
            return True
        if patience_s >= POLL_S:
            self._require_no_connection()
            self._require_alive()
            if (is_stuck := _waits_for_itself(self.pid)) is not None:
                self._stuck = self._stuck + 1 if is_stuck else 0
            if self._stuck * POLL_S >= _STUCK_S:
                raise NeedsThisProcess
        return False

    def take(self) -> Any:
        """Returns the next item, or raises what the generator has raised."""
        size, count = HEAD.unpack(self._read(HEAD.size))
        sizes = struct.unpack(f"{count}Q", self._read(8 * count)) if count else ()
        pickled, buffers = self._read(size), [*map(self._read, sizes)]
        try:
            kind, content = crossing.loads(pickled, buffers)
        except Exception as error:
            raise NeedsThisProcess from error
        if kind != _ITEM:
            raise StopIteration if kind == _STOP else crossing.unpacked_error(content)
        return content

    def _read(self, size: int) -> bytearray:
        while len(self._buffer) < size <= _READ_BYTES:
            self._buffer += self._receive(functools.partial(self._socket.recv, _READ_BYTES))
        found = self._buffer[:size]
        del self._buffer[:size]
        if len(found) == size:
            return found
        whole, filled = bytearray(size), len(found)
        whole[:filled] = found
        while filled < size:
            filled += self._receive(lambda: self._socket.recv_into(memoryview(whole)[filled:]))  # noqa: B023
        return whole

    def _receive(self, receive: Callable[[], Any]) -> Any:
        while not self._poll.poll(1000 * POLL_S):
            self._require_alive()
        with contextlib.suppress(ConnectionError):
            received = receive()
            self._require_no_connection()
            if received:
                return received
        raise Died

    def _require_no_connection(self) -> None:
        with contextlib.suppress(OSError):
            if self._trap.recv(1, socket.MSG_PEEK):
                raise NeedsThisProcess

    def _require_alive(self) -> None:
        """Its workers keep the socket open."""
        with contextlib.suppress(ChildProcessError):
            if not os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) or self._poll.poll(0):
                return
        raise Died


def _waits_for_itself(pid: int) -> bool | None:
    """Returns whether all of a fork's threads but its watcher are waiting for another of its threads.

    It returns None if the watcher is awake, since they may then be waiting for the GIL.
    """
    is_watcher_asleep = False
    try:
        for thread in Path(f"/proc/{pid}/task").iterdir():
            channel, call = (thread / "wchan").read_text(), (thread / "syscall").read_text().split()
            if (thread / "comm").read_text().strip() == _WATCHER:
                is_watcher_asleep = "poll" in channel or "futex" in channel
            elif not ("futex" in channel and len(call) > 2 and int(call[2], 16) in _FUTEX_WAITS):
                return False
    except (OSError, ValueError):
        return False
    return is_watcher_asleep or None


def _dismiss(own_end: socket.socket, pid: int, parent: int) -> None:
    if parent == os.getpid():
        with own_end, contextlib.suppress(OSError):
            own_end.shutdown(socket.SHUT_RDWR)
        with contextlib.suppress(RuntimeError):  # This process is exiting.
            _thread.start_new_thread(_reap, (pid,))  # Unlike `threading`, it takes no lock inside a collection.


def _reap(pid: int) -> None:
    """The group is ended first, while no other can have its number."""
    deadline, pause_s = time.monotonic() + _GRACE_S, 0.001
    with contextlib.suppress(OSError):
        while not os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) and time.monotonic() < deadline:
            time.sleep(pause_s := min(2 * pause_s, 0.1))
        with contextlib.suppress(ProcessLookupError):
            os.killpg(pid, signal.SIGKILL)
        os.waitpid(pid, 0)


def _close_ends() -> None:
    for each in list(_ends):
        each.close()


os.register_at_fork(after_in_child=_close_ends)


def _flush_output() -> None:
    for stream in (sys.stdout, sys.stderr):
        with contextlib.suppress(Exception):
            stream.flush()


def _serve(
    sending: socket.socket,
    trap: socket.socket,
    items: Callable[[], Generator[Any, None, None]],
    idle_s: float | None,
    lent: Collection[int] | None,
    parent: int,
    most_copied_bytes: int,
) -> NoReturn:
    def send(parts: Frame, may_wait: bool = False) -> None:
        try:
            outbox.put(parts, may_wait)
        except OSError:
            _end_group()

    try:
        outbox = Outbox(sending)
        os.setpgid(0, 0)
        _thread.start_new_thread(_end_with, (parent, sending.fileno(), outbox))
        sending.settimeout(idle_s)
        unsharing.divert_sockets(trap.fileno(), [sending.fileno(), *(lent or ())])
        unsharing.renew_clients(trap.fileno())
        _leave_parent(most_copied_bytes)
        own, around = items(), _guard.get()
        while lent is not None:
            sending.recv(1) or _end_group()
            send((around or operator.call)(lambda: _frame(outbox, _ITEM, next(own))))
        while around:
            send(around(functools.partial(_some_frames, outbox, own)))
        while True:
            send(_frame(outbox, _ITEM, next(own)), may_wait=True)
    except StopIteration:
        send(_frame(outbox, _STOP, None))
    except BaseException as error:
        send(_frame(outbox, _ERROR, _packed(error)))
    finally:
        _end_group()


def _frame(outbox: Outbox, kind: int, content: Any) -> Frame:
    try:
        return outbox.frame((kind, content))
    except Exception:
        raise NeedsThisProcess from None


def _some_frames(outbox: Outbox, items: Iterator[Any]) -> Frame:
    """Takes quick items many at a time. One whose buffers may yet change is the last."""
    parts, began = _frame(outbox, _ITEM, next(items)), time.monotonic()
    while isinstance(parts[-1], bytes) and len(parts) < _MOST_AT_ONCE and time.monotonic() - began < _ENOUGH_S:
        try:
            parts += _frame(outbox, _ITEM, next(items))
        except StopIteration:
            break
        except Exception as error:
            return parts + _frame(outbox, _ERROR, _packed(error))
    return parts


def _packed(error: BaseException) -> crossing.PackedError:
    unsharing.end_if_refused_a_write(error)
    return crossing.packed_error(error, traceback.extract_tb(error.__traceback__))


def _leave_parent(most_copied_bytes: int) -> None:
    gc.freeze()  # The parent's garbage may include iterators whose threads this process lacks.
    signal.set_wakeup_fd(-1)
    for each in _SIGNALS:  # Only the parent decides what a stop means.
        signal.signal(each, signal.SIG_DFL if each in (signal.SIGTERM, signal.SIGCHLD) else signal.SIG_IGN)
    signal.signal(signal.SIGTTOU, signal.SIG_IGN)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, _SIGNALS)
    vars(multiprocessing.current_process())["_config"]["daemon"] = False
    multiprocessing.util._run_after_forkers()  # type: ignore[attr-defined]
    if torch := sys.modules.get("torch"):
        torch.set_num_threads(1)  # OpenMP's threads are gone.
    unsharing.reopen_files()
    unsharing.copy_shared_memory(most_copied_bytes)
    unsharing.leave_no_listeners_files()


def _end_with(parent: int, descriptor: int, outbox: Outbox) -> None:
    with contextlib.suppress(OSError):
        Path("/proc/thread-self/comm").write_text(_WATCHER)
    waiting = select.poll()
    waiting.register(descriptor, select.POLLHUP)
    with contextlib.suppress(OSError):
        while not waiting.poll(_LOOK_EVERY_MS) and os.getppid() == parent:
            outbox.send_late_ones()
    while os.getppid() == parent:
        time.sleep(0.02)
    os.killpg(0, signal.SIGKILL)


def _end_group() -> NoReturn:
    _flush_output()
    if os.getpgrp() == os.getpid():
        os.killpg(0, signal.SIGKILL)
    os._exit(1)
