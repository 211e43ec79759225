"""Who is using a run directory: one command that trains, and any number of readers.

Both are byte-range locks on one empty file, so they end with their process and work on NFS. They keep
well-meaning users apart. Safety against a stale coordinator comes from the log, not from here.
"""

import contextlib
import fcntl
import os
import struct
from collections.abc import Iterator
from pathlib import Path

from meshcut.errors import BadInput
from meshcut.store.records import Save

_FLOCK = struct.Struct("hhqqi4x")
_TRAINING_BYTE = 0
_TO_THE_END = 0


@contextlib.contextmanager
def lock_run(run_dir: str | Path, shared: bool = False) -> Iterator[None]:
    """Creates the directory if need be. A coordinator and its standbys all take the lock as `shared`.

    Processes that are forked inside, and do not exec, keep the lock alive.
    """
    try:
        os.makedirs(run_dir, exist_ok=True)
        file = os.open(_path(run_dir), os.O_RDWR | os.O_CREAT, 0o666)
    except OSError as error:
        raise BadInput(f"Cannot use {run_dir} as a run directory: {error.strerror}. Choose another.") from None
    try:
        try:
            _set(file, fcntl.F_RDLCK if shared else fcntl.F_WRLCK, _TRAINING_BYTE, 1)
        except (BlockingIOError, PermissionError):
            raise _in_use(run_dir) from None
        yield
    finally:
        os.close(file)


def is_live(run_dir: str | Path) -> bool:
    return _is_locked(run_dir, _TRAINING_BYTE)


def refuse_if_live(run_dir: str | Path) -> None:
    if is_live(run_dir):
        raise _in_use(run_dir)


class Pin:
    """Keeps every save from collection until it is narrowed to one, and that one until it is closed.

    A reader pins, reads the log, then narrows. A collector reads the log, then looks for pins. So either the
    collector sees the pin, or the reader sees that the commit is retired. Neither ever waits for the other.
    """

    def __init__(self, run_dir: str | Path) -> None:
        self._file: int | None = None
        with contextlib.suppress(OSError):  # An archived copy may be read-only, but then nothing collects it.
            self._file = os.open(_path(run_dir), os.O_RDONLY)
        if self._file is not None:
            _set(self._file, fcntl.F_RDLCK, _TRAINING_BYTE + 1, _TO_THE_END)

    def narrow(self, save: Save) -> None:
        if self._file is not None:
            _set(self._file, fcntl.F_UNLCK, _TRAINING_BYTE, _byte(save))
            _set(self._file, fcntl.F_UNLCK, _byte(save) + 1, _TO_THE_END)

    def close(self) -> None:
        if self._file is not None:
            os.close(self._file)
            self._file = None


def allow_pins(run_dir: Path) -> None:
    """For a directory that is collected by a process other than the one that holds `lock_run`."""
    os.makedirs(run_dir, exist_ok=True)
    os.close(os.open(_path(run_dir), os.O_RDONLY | os.O_CREAT, 0o666))


def is_pinned(run_dir: Path, save: Save) -> bool:
    return _is_locked(run_dir, _byte(save))


def _in_use(run_dir: str | Path) -> BadInput:
    return BadInput(f"{run_dir} is in use by a run that is still going. Stop it, or use another --run-dir.")


def _path(run_dir: str | Path) -> Path:
    return Path(run_dir) / "lock"


def _byte(save: Save) -> int:
    """Saves that share a byte share their pins, which at worst keeps one for longer."""
    return _TRAINING_BYTE + 1 + (save.epoch % 2**22 << 40) + save.step % 2**40


def _set(file: int, kind: int, start: int, length: int) -> None:
    fcntl.fcntl(file, fcntl.F_OFD_SETLK, _FLOCK.pack(kind, os.SEEK_SET, start, length, 0))


def _is_locked(run_dir: str | Path, byte: int) -> bool:
    try:
        with open(_path(run_dir), "rb") as file:
            holder = fcntl.fcntl(file, fcntl.F_OFD_GETLK, _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, byte, 1, 0))
    except (FileNotFoundError, NotADirectoryError):
        return False
    return _FLOCK.unpack(holder)[0] != fcntl.F_UNLCK
