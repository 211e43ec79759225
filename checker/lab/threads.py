"""Freezing one thread of a process while the others, heartbeats included, go on."""

import contextlib
import ctypes
import os
import time
from collections.abc import Iterator
from pathlib import Path
from threading import Event, Thread

_SEIZE, _INTERRUPT, _DETACH, _ANY_THREAD = 0x4206, 0x4207, 17, 0x40000000
_SIDE_THREADS = ("mc-products", "mc-net-lane")
_libc = ctypes.CDLL(None, use_errno=True)


def busiest_thread(pid: int) -> int:
    """The one that computes, or the one that saves. The other side threads have faults of their own."""
    before = _running_time_ns(pid)
    time.sleep(0.5)
    after = _running_time_ns(pid)
    return max(before.keys() & after.keys() - {pid}, key=lambda thread: after[thread] - before[thread])


def named(pid: int, name: str, patience_s: float = 0) -> int:
    """Returns as soon as that thread is seen to run, or else when the patience is up."""
    task = next(task for task in Path(f"/proc/{pid}/task").iterdir() if _name(task) == name)
    deadline = time.monotonic() + patience_s
    while time.monotonic() < deadline and f"({name}) R" not in (task / "stat").read_text():
        time.sleep(0.0002)
    return int(task.name)


def _running_time_ns(pid: int) -> dict[int, int]:
    tasks = (task for task in Path(f"/proc/{pid}/task").iterdir() if _name(task) not in _SIDE_THREADS)
    return {int(task.name): int((task / "schedstat").read_text().split()[0]) for task in tasks}


def _name(task: Path) -> str:
    return (task / "comm").read_text().strip()


@contextlib.contextmanager
def frozen(thread_id: int) -> Iterator[None]:
    errors: list[int] = []
    held, released = Event(), Event()

    def hold() -> None:
        if _libc.ptrace(_SEIZE, thread_id, None, None) or _libc.ptrace(_INTERRUPT, thread_id, None, None):
            errors.append(ctypes.get_errno())
        held.set()
        # If the process is killed meanwhile, its parent cannot reap it until we have.
        with contextlib.suppress(ChildProcessError):
            while not released.is_set():
                os.waitpid(thread_id, _ANY_THREAD | os.WNOHANG)
                time.sleep(0.01)
        _libc.ptrace(_DETACH, thread_id, None, None)

    tracer = Thread(target=hold, daemon=True)  # Only the thread that attached may detach.
    tracer.start()
    held.wait()
    if errors:
        raise OSError(errors[0], f"Cannot trace thread {thread_id}")
    try:
        yield
    finally:
        released.set()
        tracer.join()
