"""Locks that say who is using a run directory: one command that trains, and any number of readers.

Both are byte-range locks on the empty file `DIR/lock`, so they end with their process and work on NFS. Byte 0 is the
training lock, and every other byte pins a save. Safety against a stale coordinator comes from the log, not from here.

Whoever can open a file can take a read lock on it, and so block its owner. A lock file is therefore open only to those
who may write to its directory, and could delete the run anyway.
"""

import contextlib
import fcntl
import functools
import os
import stat
import struct
from collections.abc import Iterable, Iterator
from pathlib import Path

from meshcut.commits.disk import Disk, publish
from meshcut.commits.records import Save
from meshcut.commits.retries import with_retries
from meshcut.errors import BadInput
from meshcut.storage.permissions import make_own_directory
from meshcut.system.forks import kept_from_forks

_FLOCK = struct.Struct("hhqqi4x")
_TRAINING_BYTE = 0
_TO_THE_END = 0
_LAST_BYTE = 2**63 - 1


@contextlib.contextmanager
def lock_run(run_dir: str | Path, shared: bool = False) -> Iterator[None]:
    """Holds the training lock, and makes the directory for it. A coordinator and its standbys take it as `shared`."""
    try:
        make_own_directory(run_dir)
        if not shared:
            _part_from_linked_copies(Path(run_dir))
        file = open_lock_file(_path(run_dir))
    except OSError as error:
        raise BadInput(f"Cannot use {run_dir} as a run directory: {error.strerror}. Choose another.") from None
    try:
        try:
            set_lock(file, fcntl.F_RDLCK if shared else fcntl.F_WRLCK, _TRAINING_BYTE, 1)
        except (BlockingIOError, PermissionError):
            raise in_use(run_dir) from None
        with kept_from_forks(file):
            yield
    finally:
        with contextlib.suppress(OSError):  # The disk may have been mounted again.
            os.close(file)


def _part_from_linked_copies(run_dir: Path) -> None:
    """Gives an idle run its own lock and history, which it would otherwise share with a backup made by `cp -al`."""
    for path in (run_dir / "events.jsonl", _path(run_dir)):
        with contextlib.suppress(OSError):
            if (found := path.lstat()).st_nlink > 1 and stat.S_ISREG(found.st_mode):
                with open(open_lock_file(_path(run_dir))) as lock, open(path, "rb") as file:
                    set_lock(lock.fileno(), fcntl.F_WRLCK, _TRAINING_BYTE, 1)
                    if path != _path(run_dir):
                        publish(Disk(), path, iter(functools.partial(file.read, 1 << 20), b""), replace=True)
                        path.chmod(stat.S_IMODE(found.st_mode))
                    elif first_locked_byte(lock.fileno(), _LAST_BYTE) == _LAST_BYTE:  # No reader has a pin on it.
                        path.unlink()


def open_lock_file(path: Path) -> int:
    """Opens or creates a file that only the writers of its directory can lock, and returns its descriptor."""
    file = with_retries(lambda: os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600))
    with contextlib.suppress(OSError):  # It belongs to another writer, or the file system has no modes.
        found = os.fstat(file)  # One that has contents is not a lock file, but a hard link to something else.
        if stat.S_IMODE(found.st_mode) != (mode := _writers_only(file, path)) and not found.st_size:
            os.fchmod(file, mode)
    return file


def is_live(run_dir: str | Path) -> bool | None:
    """Returns whether a command is training in the directory, or None if this user cannot open the lock file."""
    try:
        return _is_locked(run_dir, _TRAINING_BYTE)
    except OSError:
        return None


def refuse_if_live(run_dir: str | Path) -> None:
    """Raises BadInput if a command is training in the directory."""
    if is_live(run_dir):
        raise in_use(run_dir)


class SavePin:
    """A reader's claim on saves: on all of them until it is narrowed to a few, and on those until it is closed.

    A reader pins, reads the log, then narrows. The garbage collector reads the log, then looks for pins. So either the
    collector sees the pin, or the reader sees that the commit is retired. Neither ever waits for the other.

    A user who may only read the directory gets a pin that holds nothing.
    """

    def __init__(self, run_dir: str | Path) -> None:
        self._file: int | None = None
        with contextlib.suppress(OSError):
            self._file = with_retries(lambda: os.open(_path(run_dir), os.O_RDONLY))
        if self._file is not None:
            set_lock(self._file, fcntl.F_RDLCK, _TRAINING_BYTE + 1, _TO_THE_END)

    @property
    def holds(self) -> bool:
        """Whether the pin holds anything, which it does not if the lock file could not be opened."""
        return self._file is not None

    def narrow(self, saves: Iterable[Save]) -> None:
        """Releases every save but these."""
        if self._file is not None:
            start = _TRAINING_BYTE
            for byte in sorted(set(map(_byte, saves))):
                if byte > start:  # A length of 0 would mean all the rest.
                    set_lock(self._file, fcntl.F_UNLCK, start, byte - start)
                start = byte + 1
            set_lock(self._file, fcntl.F_UNLCK, start, _TO_THE_END)

    def close(self) -> None:
        """Releases the pin."""
        if self._file is not None:
            with contextlib.suppress(OSError):
                os.close(self._file)
            self._file = None


def allow_pins(run_dir: Path) -> None:
    """Creates the lock file on a machine that collects garbage but where no command holds `lock_run`."""
    make_own_directory(run_dir)
    os.close(open_lock_file(_path(run_dir)))


def is_pinned(run_dir: Path, save: Save) -> bool:
    """Returns whether a reader holds a `SavePin` on the save."""
    return _is_locked(run_dir, _byte(save))


def in_use(run_dir: str | Path) -> BadInput:
    """Returns the error for a run in which another command is training."""
    return BadInput(f"{run_dir} is in use by a run that is still going. Stop it, or use another --run-dir.")


def _path(run_dir: str | Path) -> Path:
    return Path(run_dir) / "lock"


def _byte(save: Save) -> int:
    """Returns the byte that pins a save. If two saves share one, a save is at worst kept for longer."""
    return _TRAINING_BYTE + 1 + (save.generation % 2**22 << 40) + save.step % 2**40


def _writers_only(file: int, path: Path) -> int:
    """Returns the mode that opens the file to just those who can delete it."""
    directory, mode = path.parent.stat(), 0o600
    if directory.st_mode & stat.S_ISVTX:
        return mode
    if directory.st_mode & stat.S_IWOTH:
        return 0o666
    if directory.st_mode & stat.S_IWGRP and directory.st_gid == os.fstat(file).st_gid:
        return 0o660
    return mode


def set_lock(file: int, kind: int, start: int, length: int) -> None:
    """Locks or unlocks some bytes without waiting. A length of 0 means all the rest."""
    fcntl.fcntl(file, fcntl.F_OFD_SETLK, _FLOCK.pack(kind, os.SEEK_SET, start, length, 0))


def first_locked_byte(file: int, stop: int) -> int:
    """Returns the first byte on which another descriptor holds a lock, or `stop` if there is none before that."""
    while stop:
        found = fcntl.fcntl(file, fcntl.F_OFD_GETLK, _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, stop, 0))
        kind, _, start, *_ = _FLOCK.unpack(found)
        if kind == fcntl.F_UNLCK:
            break
        stop = start
    return stop


def _holder(file: int, byte: int) -> int:
    """Returns the kind of lock that another descriptor holds on the byte: F_RDLCK, F_WRLCK or F_UNLCK."""
    found = fcntl.fcntl(file, fcntl.F_OFD_GETLK, _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, byte, 1, 0))
    return int(_FLOCK.unpack(found)[0])


def _is_locked(run_dir: str | Path, byte: int) -> bool:
    path = _path(run_dir)
    try:
        with with_retries(lambda: open(path, "rb")) as file:
            return _holder(file.fileno(), byte) != fcntl.F_UNLCK
    except (FileNotFoundError, NotADirectoryError):
        return False
