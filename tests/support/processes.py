"""Follows and ends the processes of a test, and never one that has been given a dead one's id.

psutil tells a reused id by the start time, but stops looking once it has seen that the process is gone.
"""

import contextlib
import signal
from collections.abc import Iterable
from pathlib import Path

import psutil

from checker.processes import Followed


class Popen(psutil.Popen):
    """A child whose signals go through a pidfd."""

    def __init__(self, *arguments, **options) -> None:
        super().__init__(*arguments, **options)
        self._followed = Followed(self.pid)

    def _send_signal(self, number: int) -> None:
        if not self.is_running():
            raise psutil.NoSuchProcess(self.pid)
        self._followed.send_signal(number)

    def children(self, recursive: bool = False) -> list[psutil.Process]:
        found = super().children(recursive)
        return [] if self._followed.has_ended() else found


def kill_all(processes: Iterable[psutil.Process]) -> None:
    for process in processes:
        followed = Followed(process.pid)
        if process.is_running():  # So the pidfd is that of this very process.
            followed.send_signal(signal.SIGKILL)


def all_processes() -> list[psutil.Process]:
    """Unlike `psutil.process_iter`, this keeps no object of an earlier call, whose id may have been reused."""
    found = []
    for pid in psutil.pids():
        with contextlib.suppress(psutil.NoSuchProcess):
            found.append(psutil.Process(pid))
    return found


def family_of(process: psutil.Process) -> list[psutil.Process]:
    with contextlib.suppress(psutil.NoSuchProcess):
        return [process, *process.children(recursive=True)]
    return []


def computed_s(process: psutil.Process) -> float:
    """Returns the processor time of a process and its descendants, those that have been waited for included."""
    total_s = 0.0
    for each in family_of(process):
        with contextlib.suppress(psutil.Error):
            total_s += sum(each.cpu_times()[:4])
    return total_s


def queued_s(process: psutil.Process) -> dict[str, float]:
    """Returns how long each thread of a process and of its descendants has waited for a core."""
    found = {}
    for each in family_of(process):
        with contextlib.suppress(OSError, IndexError):
            for file in Path(f"/proc/{each.pid}/task").glob("*/schedstat"):
                found[file.parent.name] = int(file.read_text().split()[1]) / 1e9
    return found
