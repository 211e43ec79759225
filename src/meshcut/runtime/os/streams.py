"""Standard streams for processes that run for days. A full disk or a closed pipe costs output, and never the run."""

import io
import os
import select
import sys
from typing import Any

STALL_S = 1.0
"""How long standard error may refuse a line before its reader is taken to have stopped reading."""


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

    def write(self, data: Any) -> int:
        room = select.poll()
        room.register(self, select.POLLOUT)
        self._is_stalled = not room.poll(0 if self._is_stalled else 1000 * STALL_S)
        return len(data) if self._is_stalled else super().write(data[: select.PIPE_BUF])
