"""What the kernel says about processes."""

import contextlib
import os
from pathlib import Path


def status(pid: int) -> dict[str, str] | None:
    """The fields of /proc/PID/status, or None once the process has ended, even if a thread now has its id."""
    try:
        text = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return None
    fields = {name: value.strip() for name, _, value in (line.partition(":") for line in text.splitlines())}
    return fields if "VmHWM" in fields and int(fields["Tgid"]) == pid else None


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
