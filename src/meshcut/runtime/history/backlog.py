"""Holds a service's events in its command's memory until they are in the history, where a kill cannot take them."""

import contextlib
import io
import os
from pathlib import Path


class Backlog:
    """A file in memory that one process writes at a time. With no path it holds nothing. It never raises OSError."""

    def __init__(self, path: str) -> None:
        self.inherited: list[bytes] = []
        """What an earlier process has left. Some of it may be in the history already, or damaged."""
        self._file: int | None = None
        self._size = 0
        with contextlib.suppress(OSError):
            self._file = os.open(path, os.O_WRONLY)
            self.inherited = [line for line in io.BytesIO(Path(path).read_bytes()) if line.endswith(b"\n")]
            self._size = sum(map(len, self.inherited))

    def add(self, lines: bytes) -> None:
        """Adds whole lines."""
        if lines and self._file is not None:
            with contextlib.suppress(OSError):
                self._size += os.pwrite(self._file, lines, self._size)

    def replace(self, lines: bytes) -> None:
        """Keeps only these, its last lines. A kill in between leaves them too, and the end of what came before."""
        if self._size != len(lines) and self._file is not None:
            self._size = 0
            self.add(lines)
            with contextlib.suppress(OSError):
                os.ftruncate(self._file, self._size)

    def close(self) -> None:
        """Takes no more lines."""
        if self._file is not None:
            os.close(self._file)
            self._file = None
