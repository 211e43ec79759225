"""Helpers for starting, observing and limiting processes on Linux."""

import ctypes
import enum
import mmap
import os
import resource
import select
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from meshcut.system.descriptors import memory_file
from meshcut.system.stop_signals import STOP_SIGNALS as STOP_SIGNALS
from meshcut.system.threads import HELPER_PREFIX, PAUSED_STATES, read_stat, read_status, thread_states

FAULT_AROUND_BYTES = 256 << 10
"""The most that one page fault may map of a library. A quarter of it saves only 1 MB (journal/worker-memory.md)."""

_PR_SET_PDEATHSIG = 1


def boot_id() -> str:
    """Returns what all processes under this running kernel share, even across containers."""
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


_DEFAULTS = {"OMP_WAIT_POLICY": "PASSIVE", "PYTHONHASHSEED": "0"}


def start_module(
    module: str, fds: Sequence[int], environment: Mapping[str, str] | None = None, in_own_session: bool = False
) -> subprocess.Popen[bytes]:
    """Starts `python -m module` with these file descriptors, whose numbers become its arguments.

    The child ignores the stop signals, and its output goes to standard error. Only the user's command acts on those
    signals and writes to standard output.

    Its idle OpenMP threads sleep, unless the user has asked otherwise. PyTorch's would spin on the workers' cores after
    each copy of a batch (journal/untuned-models.md). Its sets have the order of the command's.
    """
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)  # Inherited, so the child is never exposed.
    try:
        return subprocess.Popen(
            [sys.executable, "-P", "-m", module, *map(str, fds)],
            pass_fds=fds,
            env={**_DEFAULTS, **os.environ, "OPENBLAS_NUM_THREADS": "1", **(environment or {})},
            stdin=subprocess.DEVNULL,
            stdout=2,
            start_new_session=in_own_session,
        )
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def wait_readable(fds: Sequence[int], timeout_s: float | None = None) -> list[int]:
    """Waits until some of these can be read, and returns those. Unlike `select`, it takes descriptors over 1,023."""
    poller = select.poll()
    for fd in fds:
        poller.register(fd, select.POLLIN)
    return [fd for fd, _ in poller.poll(None if timeout_s is None else 1000 * timeout_s)]


def has_hung_up(fd: int, timeout_s: float) -> bool:
    """Returns whether the other end of a socket is closed, or closes within this time."""
    poller = select.poll()
    poller.register(fd, select.POLLRDHUP)
    return any(events & select.POLLRDHUP for _, events in poller.poll(1000 * timeout_s))


def open_standard_streams() -> None:
    """Opens /dev/null in place of any standard stream that is closed, as some daemons and launchers leave them.

    Otherwise the next socket would get descriptor 0, 1 or 2, and a child process would take it for that stream.
    """
    while (descriptor := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(descriptor, True)
        name = ("stdin", "stdout", "stderr")[descriptor]
        if getattr(sys, name) is None:
            setattr(sys, name, os.fdopen(descriptor, "w" if descriptor else "r", closefd=False))
    os.close(descriptor)


def die_with_parent() -> None:
    """Has the kernel kill this process when its parent ends. That works even while the process is paused."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def wake_when_orphaned() -> None:
    """Has the kernel resume this process when its parent ends, so that it can clean up even if it was paused."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGCONT)


def describe_exit(code: int) -> str:
    """Describes a return code, which is negative for a signal. Most real-time signals have a number but no name."""
    if code >= 0:
        return f"exited with code {code}"
    names = {member.value: member.name for member in signal.Signals}
    return f"was killed by {names.get(-code, f'signal {-code}')}"


def activity(pid: int) -> tuple[bool, float]:
    """Returns whether any compute thread of a process is runnable and, if none is, the processor seconds that they have
    used.
    """
    cpu_s = 0.0
    for thread in thread_states(pid):
        if not thread.name.startswith(HELPER_PREFIX):
            if thread.runnable:
                return True, 0.0
            cpu_s += thread.cpu_s
    return False, cpu_s


class Activity(enum.Enum):
    """What the kernel says that a thread is doing."""

    RUNNABLE = enum.auto()
    IN_IO = enum.auto()
    """It is in an uninterruptible sleep, which is how a thread waits for a block device."""
    SLEEPING = enum.auto()
    INTERRUPTED = enum.auto()
    """It was taken out of whatever it was doing: it is stopped, or asleep in a signal handler, or it has ended."""


class OwnThread:
    """A handle on the thread that creates it, through which other threads of the process can observe it."""

    def __init__(self) -> None:
        self.id = threading.get_native_id()
        self._clock = time.pthread_getcpuclockid(threading.get_ident())
        self._blocked_signals = self._status()["SigBlk"]

    def cpu_s(self) -> float:
        """Returns the processor seconds that the thread has used, or 0 once it has ended."""
        try:
            return time.clock_gettime(self._clock)
        except OSError:
            return 0.0

    def activity(self) -> Activity:
        """Returns what the thread is doing. A signal handler shows because its signal is blocked while it runs."""
        try:
            status = self._status()
        except OSError:
            return Activity.INTERRUPTED
        if status["State"] == "S" and status["SigBlk"] == self._blocked_signals:
            return Activity.SLEEPING
        return {"R": Activity.RUNNABLE, "D": Activity.IN_IO}.get(status["State"], Activity.INTERRUPTED)

    def _status(self) -> dict[str, str]:
        lines = (line.split() for line in Path(f"/proc/self/task/{self.id}/status").read_text().splitlines())
        return {words[0].removesuffix(":"): words[1] for words in lines if len(words) > 1}


def is_paused(pid: int) -> bool:
    """Returns whether a process's main thread has been stopped by a signal or a debugger."""
    try:
        return read_stat(f"/proc/{pid}/stat")[1][0] in PAUSED_STATES
    except OSError:
        return False


def main_threads_reads(pid: int) -> int:
    """Returns how often a process's main thread has called `read`, or 0 if the kernel does not say."""
    try:
        return read_status(f"/proc/{pid}/task/{pid}/io", "syscr")
    except OSError:
        return 0


class CoreTimes(NamedTuple):
    """The kernel's counters for the cores that this process may use, as of a monotonic time."""

    at: float
    idle_s: float
    """For how long they have been idle, in all."""
    stolen_s: float
    """For how long a hypervisor has withheld the average one."""


def core_times() -> CoreTimes:
    """Reads those counters."""
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    lines = (line.split() for line in Path("/proc/stat").read_text().splitlines() if line.startswith("cpu"))
    own = [words for words in lines if words[0] in cores]
    idle_s, stolen_s = (sum(int(words[column]) for words in own) / os.sysconf("SC_CLK_TCK") for column in (4, 8))
    return CoreTimes(time.monotonic(), idle_s, stolen_s / len(cores))


def process_age_s() -> float:
    """Returns the time since this process started. Changes of the wall clock do not affect it."""
    _, fields = read_stat("/proc/self/stat")
    return time.clock_gettime(time.CLOCK_BOOTTIME) - int(fields[19]) / os.sysconf("SC_CLK_TCK")


def memory_bytes(field: str) -> int:
    """Returns a memory figure of this process from /proc/self/status, such as VmHWM."""
    return read_status("/proc/self/status", field) * 1024


def peak_resident_bytes() -> int:
    """Returns VmHWM by one system call, which is cheap enough for every step. It may lag by some pages a core."""
    return resource.getrusage(resource.RUSAGE_THREAD).ru_maxrss * 1024


def limit_fault_around() -> None:
    """Limits how much of a library one page fault can make resident, in this process and in those that it forks.

    Recent kernels map the page cache's whole folio at a fault. A library that was just installed has folios of 1 or
    2 MiB, so a worker's resident memory would depend on how jaxlib was written to disk, by 35 MB or more. No fault maps
    beyond its own mapping, so this splits each into pieces, by giving every other piece a flag that has no effect here.
    """
    madvise = ctypes.CDLL(None).madvise
    madvise.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int
    for line in Path("/proc/self/maps").read_text(errors="replace").splitlines():
        addresses, permissions, _, _, inode, *_ = line.split()
        if permissions in ("r--p", "r-xp") and inode != "0":
            start, end = (int(address, 16) for address in addresses.split("-"))
            for piece in range(start + FAULT_AROUND_BYTES, end, 2 * FAULT_AROUND_BYTES):
                madvise(piece, min(FAULT_AROUND_BYTES, end - piece), mmap.MADV_DONTDUMP)


def can_allocate(size: int) -> bool:
    """Returns whether the system would give this process that much more memory now. None of it is touched."""
    try:
        mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE).close()
    except OSError:
        return False
    return True


def limit_data_segment(limit: int) -> None:
    """Makes allocations fail that would take this process's VmData over the limit."""
    _, hard = resource.getrlimit(resource.RLIMIT_DATA)
    resource.setrlimit(resource.RLIMIT_DATA, (limit if hard == resource.RLIM_INFINITY else min(limit, hard), hard))


def allow_many_files() -> None:
    """Raises the limit on open files as far as this process may."""
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))


def map_file(path: str) -> mmap.mmap:
    """Maps a file for reading. Unlike reading it, this takes memory only for the pages that are in use."""
    with open(path, "rb") as file:
        return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)


class MemoryFile:
    """An in-memory file that this user's processes can open by its path, and that cannot outlive them."""

    def __init__(self, name: str) -> None:
        self._name = name
        self.fd = memory_file(name)
        self.path = f"/proc/{os.getpid()}/fd/{self.fd}"

    def replace(self, content: bytes) -> None:
        """Replaces the content atomically. Processes that have the file open keep the old content."""
        with open(memory_file(self._name), "wb") as file:
            file.write(content)
            file.flush()
            os.dup2(file.fileno(), self.fd, inheritable=False)

    def close(self) -> None:
        """Closes the file, after which its path no longer works."""
        os.close(self.fd)
