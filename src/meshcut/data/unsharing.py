"""Gives a fork its own copy of what it would share with its parent, and so with every other fork of the same data."""

import contextlib
import ctypes
import errno
import fcntl
import functools
import mmap
import os
import queue
import re
import signal
import stat
import sys
import tempfile
import threading
from collections.abc import Callable, Collection
from ctypes import c_size_t, c_void_p
from multiprocessing import connection
from pathlib import Path
from typing import Any

_OF_LIBRARIES = re.compile(rb"^(\w+)-(\w+) rw-s .*/(?:pym-|torch_\d|sem\.|psm_)[^/\n]*$", re.MULTILINE)
"""The lines of /proc/self/maps for the shared values and locks of `multiprocessing`, and PyTorch's shared tensors."""
_MAP_FIXED = 0x10
_COPIED_AT_ONCE = 1 << 26
_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_ssize_t
_most_copied = memoryview(mmap.mmap(-1, 8)).cast("Q")
"""It is shared with all forks."""
_most_copied[0] = min(1 << 30, os.sysconf("SC_PHYS_PAGES") * mmap.PAGESIZE // 32)
_closed_sizes: list[int] = []
"""Those of the mappings that this fork may only read."""


def reopen_files() -> None:
    """Gives each file that is open for reading an offset of its own."""
    for number in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            if stat.S_ISREG(os.fstat(number).st_mode) and not fcntl.fcntl(number, fcntl.F_GETFL) & os.O_ACCMODE:
                offset, own = os.lseek(number, 0, os.SEEK_CUR), os.open(f"/proc/self/fd/{number}", os.O_RDONLY)
                os.lseek(own, offset, os.SEEK_SET)
                os.dup2(own, number, os.get_inheritable(number))
                os.close(own)


def divert_sockets(to: int, own: Collection[int]) -> None:
    """Puts one socket in the place of all that are inherited but the fork's `own`. It then takes nobody's answers."""
    for number in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            if number > 2 and number not in (to, *own) and stat.S_ISSOCK(os.fstat(number).st_mode):
                os.dup2(to, number, inheritable=False)


def renew_clients(trap: int) -> None:
    """Has Python's own HTTP connections and pools of threads start anew at their first use, as they can at any time.

    `trap` is the socket that has taken the place of the inherited ones. A pool that cannot start anew writes to it.
    """
    if client := sys.modules.get("http.client"):
        put_request = client.HTTPConnection.putrequest

        def put_own_request(self: Any, *arguments: Any, **options: Any) -> Any:
            if self.sock and self.auto_open and os.path.sameopenfile(self.sock.fileno(), trap):
                self.close()
            return put_request(self, *arguments, **options)

        client.HTTPConnection.putrequest = put_own_request

    if pools := sys.modules.get("concurrent.futures.thread"):
        submit = pools.ThreadPoolExecutor.submit

        def submit_here(self: Any, /, *arguments: Any, **options: Any) -> Any:
            if self._threads and not any(each.is_alive() for each in list(self._threads)):
                self._work_queue, self._idle_semaphore, self._threads = (
                    queue.SimpleQueue(),
                    threading.Semaphore(0),
                    set(),
                )
            return submit(self, *arguments, **options)

        pools.ThreadPoolExecutor.submit = submit_here

    if others := sys.modules.get("multiprocessing.pool"):
        check = others.Pool._check_running

        def check_here(self: Any) -> None:
            check(self)
            if not self._task_handler.is_alive():  # No result would come, and a wait with a limit would hide that.
                os.write(trap, b".")

        others.Pool._check_running = check_here


def most_copied_bytes() -> int:
    """Returns the size of the largest shared mapping that a new fork is to copy."""
    return _most_copied[0]


def copy_shared_memory(most_bytes: int) -> None:
    """Replaces shared mappings by copies, which this process shares only with its own workers.

    Datasets keep their epoch or their order in such memory. And a worker that dies with a lock of its own spoils no
    later fork. A mapping of over `most_bytes` is likely to hold examples, so it is only closed to writes. A write ends
    the fork, and has later ones copy more.
    """
    access, kind = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | mmap.MAP_ANONYMOUS | _MAP_FIXED
    for first, stop in _OF_LIBRARIES.findall(Path("/proc/self/maps").read_bytes()):
        address, size = int(first, 16), int(stop, 16) - int(first, 16)
        if size > most_bytes:
            _checked(_libc.mprotect(c_void_p(address), c_size_t(size), mmap.PROT_READ))
            _closed_sizes.append(size)
            continue
        for offset in range(0, size, _COPIED_AT_ONCE):
            part, length = c_void_p(address + offset), min(size - offset, _COPIED_AT_ONCE)
            content = ctypes.string_at(part, length)
            _checked(_libc.mmap(part, c_size_t(length), access, kind, -1, ctypes.c_long(0)))
            ctypes.memmove(part, content, length)
    if _closed_sizes:
        _catch_writes()
        if handling := sys.modules.get("torch.utils.data._utils.signal_handling"):  # Its workers would print a crash.
            set_handlers = handling._set_worker_signal_handlers
            vars(handling)["_set_worker_signal_handlers"] = functools.partial(_catch_writes, set_handlers)


def end_if_refused_a_write(error: BaseException) -> None:
    """Ends the fork, if an error shows that the kernel was to write to memory which has not been copied."""
    if _closed_sizes and os.strerror(errno.EFAULT) in str(error):
        _end_for_a_copy(signal.SIGSEGV)


def _checked(result: int) -> None:
    if result == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _catch_writes(first: Callable[[], object] = bool) -> None:
    first()
    _libc.signal(signal.SIGSEGV, _HANDLER)  # A handler of Python's would never get to run.


def _end_for_a_copy(_: int) -> None:
    _most_copied[0] = max(_most_copied[0], min(_closed_sizes))
    os.killpg(0, signal.SIGKILL)


_HANDLER = ctypes.CFUNCTYPE(None, ctypes.c_int)(_end_for_a_copy)


def leave_no_listeners_files() -> None:
    """Has workers hand over their tensors through sockets that have no name, since a killed worker removes none."""

    class Nameless(connection.Listener):
        _listener: Any

        def __init__(self, *arguments: Any, **options: Any) -> None:
            if arguments or options.keys() - {"authkey", "backlog"}:
                super().__init__(*arguments, **options)
                return
            with tempfile.TemporaryDirectory() as folder:
                super().__init__(path := f"{folder}/socket", **options)
                self._listener._address = f"{os.path.realpath('/proc/self')}/fd/{os.open(path, os.O_PATH)}"
                self._listener._unlink.cancel()

    def client(address: Any, *arguments: Any, connect: Any = connection.Client, **options: Any) -> Any:
        try:
            return connect(address, *arguments, **options)
        except (FileNotFoundError, PermissionError, ProcessLookupError) as error:  # The name has gone with its worker.
            if str(address).startswith("/proc/"):
                raise ConnectionRefusedError(errno.ECONNREFUSED, os.strerror(errno.ECONNREFUSED)) from error
            raise

    vars(connection).update(Listener=Nameless, Client=client)
