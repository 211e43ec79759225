"""What the kernel says about processes."""

import contextlib
import ctypes
import errno
import os
import select
from pathlib import Path

_SYS_PIDFD_SEND_SIGNAL, _SYS_PIDFD_OPEN = ctypes.c_long(424), ctypes.c_long(434)
_NO_SUCH_PROCESS = errno.ESRCH, errno.EINVAL, errno.ENOENT
"""The last two are for the id of a thread."""
_libc = ctypes.CDLL(None, use_errno=True)


def status(pid: int) -> dict[str, str] | None:
    """The fields of /proc/PID/status, or None once the process has ended, even if a thread now has its id."""
    try:
        text = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return None
    fields = {name: value.strip() for name, _, value in (line.partition(":") for line in text.splitlines())}
    return fields if "VmHWM" in fields and int(fields["Tgid"]) == pid else None


class Followed:
    """A process that is followed by a pidfd, which unlike its id can never come to mean another."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self._handle = _libc.syscall(_SYS_PIDFD_OPEN, ctypes.c_long(pid), ctypes.c_long(0))
        if self._handle < 0 and (number := ctypes.get_errno()) not in _NO_SUCH_PROCESS:
            raise OSError(number, os.strerror(number))

    def __del__(self) -> None:
        if self._handle >= 0:
            os.close(self._handle)

    def has_ended(self) -> bool:
        if self._handle < 0:
            return True
        poller = select.poll()
        poller.register(self._handle, select.POLLIN)
        return bool(poller.poll(0))

    def usage(self) -> dict[str, int] | None:
        """The figures are this process's own if it is still there after they have been read."""
        found = usage(self.pid)
        return None if self.has_ended() else found

    def send_signal(self, number: int) -> None:
        """Does nothing once the process has been waited for."""
        arguments = map(ctypes.c_long, (self._handle, number, 0, 0))
        _libc.syscall(_SYS_PIDFD_SEND_SIGNAL, *arguments)


def is_running(pid: int) -> bool:
    """Neither ended nor stopped."""
    fields = status(pid)
    return fields is not None and fields["State"][0] in "RSD"


def usage(pid: int) -> dict[str, int] | None:
    fields = status(pid)
    if fields is None:
        return None
    try:
        open_files = len(os.listdir(f"/proc/{pid}/fd"))
    except OSError:
        return None
    return {
        "peak_bytes": int(fields["VmHWM"].split()[0]) * 1024,
        "resident_bytes": int(fields["VmRSS"].split()[0]) * 1024,
        "open_files": open_files,
    }


def family(pid: int) -> list[int]:
    """A process and its descendants."""
    members = [pid]
    with contextlib.suppress(OSError):
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in children.read_text().split():
                members += family(int(child))
    return members


def send_signal(pids: list[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
