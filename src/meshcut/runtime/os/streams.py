"""Standard streams for processes that run for days. A full disk or a closed pipe costs output, and never the run."""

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

    Standard output does wait for its reader, because it carries the result, and is written only when nothing runs.
    """
    for name, raw in (("stdout", _Lossy(1)), ("stderr", _Impatient(2))):
        encoding = getattr(sys, name).encoding
        setattr(sys, name, io.TextIOWrapper(io.BufferedWriter(raw), encoding, "backslashreplace", line_buffering=True))


class _Lossy(io.FileIO):
    def __init__(self, descriptor: int) -> None:
        super().__init__(descriptor, "w", closefd=False)

    def write(self, data: Any) -> int:
        try:
            return os.write(self.fileno(), data)
        except OSError:
            return len(data)


class _Impatient(_Lossy):
    """Once its reader has stalled, this drops what it is given at once, until there is room again."""

    _is_stalled = False

    def __init__(self, descriptor: int) -> None:
        super().__init__(descriptor)
        self._is_file = stat.S_ISREG(os.fstat(descriptor).st_mode)
        self._backlog: deque[bytes] = deque()
        self._writer: threading.Thread | None = None

    def write(self, data: Any) -> int:
        if self._is_file and not sys.is_finalizing():
            return self._write_behind(bytes(data))
        room = select.poll()
        room.register(self, select.POLLOUT)
        self._is_stalled = not room.poll(0 if self._is_stalled else 1000 * STALL_S)
        return len(data) if self._is_stalled else super().write(data[: select.PIPE_BUF])

    def _write_behind(self, data: bytes) -> int:
        """Writes on a thread, since a file always seems to have room, even on a mount that hangs.

        Lines wait their turn while an earlier one is stuck. The thread is no daemon, so an orderly exit loses none.
        """
        if len(self._backlog) < MAX_BACKLOG:
            self._backlog.append(data)
        if not (self._writer and self._writer.is_alive()):
            self._writer = threading.Thread(target=self._drain, name="log", daemon=False)
            try:
                self._writer.start()
                self._writer.join(STALL_S)
            except RuntimeError:  # There are no more threads, or Python is exiting.
                self._drain()
        return len(data)

    def _drain(self) -> None:
        while self._backlog:
            data = self._backlog.popleft()
            while data:
                data = data[super().write(data) :]
