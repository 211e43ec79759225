"""Ends the processes that a job's code has started, once the process that ran that code is gone.

A job's `batch` may use a process pool, whose members wait for work for ever when their parent is killed. A process
group would not hold those that call `setsid`, and would escape the signals that a terminal sends to the command. So the
fork server and the agent are subreapers: the kernel makes them the parents of their descendants' orphans.

The command itself has no such ancestor. So this module is also run as a process, the watcher, which waits for the
command to end and then ends what the job's code has started there. Once that code has returned, those processes are
listed. While it runs they are known by a mark: a random limit on file locks, which Linux ignores, and which they
inherit through `fork`, `exec` and `setsid` alike, whatever they do to their environment and their descriptors.
"""

import atexit
import contextlib
import ctypes
import os
import resource
import secrets
import signal
import sys
import time
from collections.abc import Collection, Iterator
from pathlib import Path

from meshcut.system import processes
from meshcut.system.descriptors import process_handle
from meshcut.system.threads import read_status, thread_states

CLEANUP_S = 2.0
"""How long a process that ignores SIGTERM gets to end by itself. Python's resource tracker is one: it unlinks the
shared memory that the others leave."""

_STOP_S = 0.5
"""How long processes get to stop before they are killed. One that waits for a dead disk never stops."""
_PR_SET_CHILD_SUBREAPER = 36
_RLIMIT_LOCKS = 10
_MARK_VARIABLE = "MESHCUT_PROCESS_MARK"
_watchers: set[int] = set()


def adopt(from_now_on: bool = True) -> None:
    """Makes this process the parent of any descendant whose own parent ends, or stops that."""
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, int(from_now_on))


def end_children(keep: Collection[int] = ()) -> None:
    """Ends and reaps all the children of this subreaper but those in `keep`, and all their descendants."""
    deadline = time.monotonic() + CLEANUP_S
    while orphans := _children(os.getpid()) - set(keep):
        kill_trees([pid for pid in orphans if time.monotonic() > deadline or not _ignores_sigterm(pid)])
        for pid in orphans:
            os.waitpid(pid, os.WNOHANG)
        if time.monotonic() > 2 * CLEANUP_S + deadline:
            return  # One that waits for a dead disk dies when that call returns.
        time.sleep(0.002)


@contextlib.contextmanager
def ended_with_this_process() -> Iterator[None]:
    """Arranges that the processes which the block leaves running do not outlive this one, even if it is killed."""
    before = _children(os.getpid())
    adopt()
    try:
        yield
    finally:
        adopt(False)
        _end_later(_with_descendants(_children(os.getpid()) - before))


@contextlib.contextmanager
def ended_with_this_command() -> Iterator[None]:
    """Does `ended_with_this_process`, and also covers a kill during the block, in a process that has no subreaper."""
    soft, hard = resource.getrlimit(_RLIMIT_LOCKS)
    mark = 2**61 + secrets.randbits(61)
    with contextlib.ExitStack() as stack:
        if hard == resource.RLIM_INFINITY and (handles := _open_handles([os.getpid()], stack)):
            watcher = processes.start_module(__name__, handles, {_MARK_VARIABLE: str(mark)}, in_own_session=True)
            stack.callback(watcher.wait)
            stack.callback(watcher.kill)
            stack.callback(resource.setrlimit, _RLIMIT_LOCKS, (soft, hard))
            resource.setrlimit(_RLIMIT_LOCKS, (mark, hard))
        with ended_with_this_process():
            yield


def end_at_exit() -> None:
    """Ends the children that this process starts from now on, when it exits. Call it before any other exit handler."""
    inherited = _children(os.getpid())  # A shell's, such as the reader of `> >(tee log)`.

    def end_remaining() -> None:
        remaining = _children(os.getpid()) - _watchers - inherited
        patient = set(filter(_ignores_sigterm, remaining))
        kill_trees(remaining - patient)
        _end_later(patient)

    atexit.register(end_remaining)


def _end_later(pids: set[int]) -> None:
    """Starts this module as a process, which ends these ones once this process has ended."""
    with contextlib.ExitStack() as stack:
        if handles := _open_handles(sorted(pids), stack):
            handles = [*_open_handles([os.getpid()], stack), *handles]
            # In a session of its own, it survives a hangup and a signal to the command's process group.
            _watchers.add(processes.start_module(__name__, handles, in_own_session=True).pid)


def _children(pid: int) -> set[int]:
    found: set[int] = set()
    with contextlib.suppress(OSError):  # The process may end at any moment, and so may each of its threads.
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError):
                found.update(map(int, Path(f"/proc/{pid}/task/{thread}/children").read_text().split()))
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
            handles.append(process_handle(pid))
            stack.callback(os.close, handles[-1])
    return handles


def kill_trees(roots: Collection[int]) -> None:
    """Kills processes and their descendants, but for descendants that ignore SIGTERM.

    All are stopped first. So none can start or reap another, or see another go and print an error about that.
    """
    deadline, level = time.monotonic() + _STOP_S, list(roots)
    found: list[int] = []
    while level:
        found += level
        stopping = _signal_each(level, signal.SIGSTOP)
        while any(map(_can_run, stopping)) and time.monotonic() < deadline:
            time.sleep(0.0005)
        level = [child for pid in stopping for child in _children(pid) if not _ignores_sigterm(child)]
    _signal_each(found[::-1], signal.SIGKILL)  # The kernel would wake a stopped group whose parent went first.


def _signal_each(pids: list[int], number: int) -> list[int]:
    """Returns those that were there, and could be signalled."""
    reached = []
    for pid in pids:
        with contextlib.suppress(OSError):
            os.kill(pid, number)
            reached.append(pid)
    return reached


def _can_run(pid: int) -> bool:
    return not all(thread.paused or thread.ended for thread in thread_states(pid))


def main() -> None:
    """Waits for the process of the first pidfd to end, and then kills those of the others, or those with the mark."""
    command, *others = map(int, sys.argv[1:])
    processes.wait_readable([command])
    _end(others)
    if mark := int(os.environ.get(_MARK_VARIABLE, 0)):
        seen = {os.getpid()}
        while marked := _marked(mark) - seen:  # One of them may have started another since the last look.
            seen |= marked
            with contextlib.ExitStack() as stack:
                _end(_open_handles(sorted(marked), stack))


def _marked(mark: int) -> set[int]:
    found = set()
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if str(mark) in Path("/proc", name, "limits").read_text().split():
                found.add(int(name))
    return found


def _end(handles: list[int]) -> None:
    """Kills the processes of these pidfds and their descendants. Those that ignore SIGTERM get some time first."""
    pids = {handle: read_status(f"/proc/self/fdinfo/{handle}", "Pid") for handle in handles}
    deadline = time.monotonic() + CLEANUP_S
    patient = [handle for handle in handles if _ignores_sigterm(pids[handle])]
    kill_trees([pids[each] for each in handles if each not in patient and not processes.wait_readable([each], 0)])
    for handle in patient:
        if not processes.wait_readable([handle], max(deadline - time.monotonic(), 0.0)):
            kill_trees([pids[handle]])


if __name__ == "__main__":
    main()
