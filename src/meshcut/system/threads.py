"""Starts helper threads, and reads from Linux what a process's threads are doing. Hang detection rests on both."""

import contextlib
import ctypes
import os
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from pathlib import Path
from typing import NamedTuple, TypeVar

T = TypeVar("T")

HELPER_PREFIX = "mc-"
"""The start of a helper thread's name. Helpers do none of a worker's work, so their activity is not progress."""
PAUSED_STATES = "Tt"
"""The states of a thread that a signal or a debugger has stopped."""
_PR_SET_NAME = 15


class ThreadState(NamedTuple):
    """A sample of what the kernel knows about one thread."""

    id: int
    name: str
    runnable: bool
    """Whether the thread is running or waiting for a core."""
    paused: bool
    cpu_s: float
    ended: bool = False


def name_thread(name: str) -> None:
    """Sets the name by which the kernel knows the calling thread."""
    ctypes.CDLL(None).prctl(_PR_SET_NAME, name.encode())


@contextlib.contextmanager
def thread_named(name: str) -> Iterator[None]:
    """Renames the calling thread for a while. The threads that it starts meanwhile keep that name."""
    before, _ = read_stat("/proc/thread-self/stat")
    name_thread(name)
    try:
        yield
    finally:
        name_thread(before)


def start_helper(name: str, target: Callable[[], None]) -> threading.Thread:
    """Runs `target` on a daemon thread whose name marks it as a helper."""

    def run() -> None:
        name_thread(HELPER_PREFIX + name)
        target()

    thread = threading.Thread(target=run, name=name, daemon=True)
    thread.start()
    return thread


def thread_states(pid: int) -> Iterator[ThreadState]:
    """Yields the state of each thread of a process. Threads that end in the meantime are left out."""
    try:
        ids = os.listdir(f"/proc/{pid}/task")
    except OSError:
        return
    for thread in ids:
        with contextlib.suppress(OSError):
            name, fields = read_stat(f"/proc/{pid}/task/{thread}/stat")
            cpu_s = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
            yield ThreadState(int(thread), name, fields[0] == "R", fields[0] in PAUSED_STATES, cpu_s, fields[0] in "ZX")


def is_runnable(thread: int) -> bool:
    """Returns whether a thread of this process is running or waiting for a core."""
    return read_stat(f"/proc/self/task/{thread}/stat")[1][0] == "R"


def times_slept(thread: int) -> int:
    """Returns how often a thread of this process has gone to sleep. Waiting for a core does not count."""
    return read_status(f"/proc/self/task/{thread}/status", "voluntary_ctxt_switches")


def unstarved_clock_s() -> float:
    """Returns a monotonic time that stands still while this thread waits for a core, if the kernel counts that."""
    counts = Path("/proc/thread-self/schedstat")
    return time.monotonic() - (int(counts.read_text().split()[1]) / 1e9 if counts.exists() else 0.0)


def read_status(path: str, field: str) -> int:
    """Returns one number from a `status` file in /proc."""
    return next(int(line.split()[1]) for line in Path(path).read_text().splitlines() if line.startswith(f"{field}:"))


def read_stat(path: str) -> tuple[str, list[str]]:
    """Returns the name in a `stat` file in /proc, and the fields after it."""
    with open(path, "rb", buffering=0) as file:
        head, _, rest = file.read(1024).decode(errors="replace").rpartition(")")
    return head.partition("(")[2], rest.split()


def in_background(function: Callable[[], T], name: str) -> Future[T]:
    """Calls a function on a daemon thread. An executor's thread would hold up Ctrl-C until the function had ended."""
    future: Future[T] = Future()

    def run() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run, name=name, daemon=True).start()
    return future
