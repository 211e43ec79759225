"""Standard streams for processes that run for days. A full disk or a closed pipe costs output, and never the run."""

import contextlib
import io
import os
import select
import stat
import sys
import threading
from collections import deque
from typing import Any

STALL_S = 1.0
"""How long standard error may refuse a line before its reader is taken to have stopped reading."""
MAX_BACKLOG = 10_000
"""How many lines may wait for a file that hangs. Later ones are dropped."""


def drop_unwritable_output() -> None:
    """Replaces standard output and error by streams that never raise. Standard error also never blocks for long.

    Standard output does wait for the reader of a pipe, because it carries the result.
    """
    for name, raw in (("stdout", _Lossy(1)), ("stderr", _Impatient(2))):
        encoding = getattr(sys, name).encoding
        setattr(sys, name, io.TextIOWrapper(io.BufferedWriter(raw), encoding, "backslashreplace", line_buffering=True))


class _Lossy(io.FileIO):
    """Drops what cannot be written. It writes a file on a thread, since the file's mount may hang."""

    def __init__(self, descriptor: int) -> None:
        super().__init__(descriptor, "w", closefd=False)
        self._is_file = stat.S_ISREG(os.fstat(descriptor).st_mode)
        self._backlog: deque[bytes] = deque()
        self._writer: threading.Thread | None = None

    def write(self, data: Any) -> int:
        if not self._is_file or sys.is_finalizing():
            return self._write_now(data)
        if len(self._backlog) < MAX_BACKLOG:
            self._backlog.append(bytes(data))
        if not ((writer := self._writer) and writer.is_alive()):  # Otherwise an earlier line is stuck.
            writer = self._writer = threading.Thread(target=self._drain, daemon=False)  # An orderly exit loses no line.
            try:
                writer.start()
                writer.join(STALL_S)
            except RuntimeError:  # There are no more threads, or Python is exiting.
                self._drain()
        return len(data)

    def _write_now(self, data: Any) -> int:
        try:
            return os.write(self.fileno(), data)
        except OSError:
            return len(data)

    def _drain(self) -> None:
        self._write_backlog()
        self._writer = None
        self._write_backlog()  # A line may have been left to this thread just now.

    def _write_backlog(self) -> None:
        with contextlib.suppress(IndexError):
            while data := self._backlog.popleft():
                while data:
                    data = data[self._write_now(data) :]


class _Impatient(_Lossy):
    """Once its reader has stalled, this drops what it is given at once, until there is room again."""

    _is_stalled = False

    def _write_now(self, data: Any) -> int:
        room = select.poll()
        room.register(self, select.POLLOUT)
        self._is_stalled = not room.poll(0 if self._is_stalled else 1000 * STALL_S)
        return len(data) if self._is_stalled else super()._write_now(data[: select.PIPE_BUF])
