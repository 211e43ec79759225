"""Ends the processes that a job's code has started, once the process that ran that code is gone.

A job's `batch` may use a process pool, whose members wait for work for ever when their parent is killed. A process
group would not hold those that call `setsid`, and would escape the signals that a terminal sends to the command. So the
fork server and the agent are subreapers: the kernel makes them the parents of their descendants' orphans.

The command itself has no such ancestor. If the job's code starts processes there, this module is run as a process that
waits for the command to end.
"""

import contextlib
import ctypes
import os
import select
import signal
import sys
import time
from collections.abc import Collection, Iterator
from pathlib import Path

from meshcut.runtime.os import processes
from meshcut.threads import read_status

CLEANUP_S = 2.0
"""How long a process that ignores SIGTERM gets to end by itself. Python's resource tracker is one: it unlinks the
shared memory that the others leave."""

_PR_SET_CHILD_SUBREAPER = 36


def adopt() -> None:
    """Makes this process the parent of any descendant whose own parent ends."""
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1)


def end_children(keep: Collection[int] = ()) -> None:
    """Ends and reaps all the children of this subreaper but those in `keep`, and all their descendants."""
    deadline = time.monotonic() + CLEANUP_S
    while orphans := _children(os.getpid()) - set(keep):
        for pid in orphans:
            if time.monotonic() > deadline or not _ignores_sigterm(pid):
                with contextlib.suppress(PermissionError):
                    os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, os.WNOHANG)
        if time.monotonic() > 2 * CLEANUP_S + deadline:
            return  # One that waits for a dead disk dies when that call returns.
        time.sleep(0.002)


@contextlib.contextmanager
def ended_with_this_process() -> Iterator[None]:
    """Arranges that the processes which the block leaves running do not outlive this one, even if it is killed."""
    before = _children(os.getpid())
    try:
        yield
    finally:
        with contextlib.ExitStack() as stack:
            started = _with_descendants(_children(os.getpid()) - before)
            if handles := _open_handles([pid for pid in started if not _ignores_sigterm(pid)], stack):
                processes.start_module(__name__, [*_open_handles([os.getpid()], stack), *handles])


def _children(pid: int) -> set[int]:
    found: set[int] = set()
    for listing in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            found.update(map(int, listing.read_text().split()))
    return found


def _with_descendants(pids: set[int]) -> set[int]:
    return pids.union(*(_with_descendants(_children(pid)) for pid in pids))


def _ignores_sigterm(pid: int) -> bool:
    with contextlib.suppress(OSError):
        for line in Path(f"/proc/{pid}/status").read_text().splitlines():
            if line.startswith("SigIgn:"):
                return bool(int(line.split()[1], 16) >> (signal.SIGTERM - 1) & 1)
    return False


def _open_handles(pids: list[int], stack: contextlib.ExitStack) -> list[int]:
    """Returns a pidfd for each process that still exists. Unlike its id, that can never come to mean another one."""
    handles = []
    for pid in pids:
        with contextlib.suppress(OSError):
            handles.append(os.pidfd_open(pid))
            stack.callback(os.close, handles[-1])
    return handles


def _kill_tree(pid: int) -> None:
    """Kills a process and its descendants. Each is stopped first, so that it can neither start nor reap any more."""
    with contextlib.suppress(OSError):
        os.kill(pid, signal.SIGSTOP)
        for child in _children(pid):
            if not _ignores_sigterm(child):
                _kill_tree(child)
        os.kill(pid, signal.SIGKILL)


def main() -> None:
    """Waits for the process of the first pidfd to end, and then kills those of the others and their descendants."""
    command, *others = map(int, sys.argv[1:])
    ended = select.poll()
    ended.register(command)
    ended.poll()
    for handle in others:
        with contextlib.suppress(OSError):
            signal.pidfd_send_signal(handle, signal.SIGSTOP)
            if (pid := read_status(f"/proc/self/fdinfo/{handle}", "Pid")) > 0:
                _kill_tree(pid)


if __name__ == "__main__":
    main()
