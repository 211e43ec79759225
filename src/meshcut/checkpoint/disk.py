"""Every file operation that durability depends on, so that a simulator can crash the real code at each one."""

import contextlib
import errno
import fcntl
import mmap
import os
import secrets
from collections.abc import Iterable
from pathlib import Path

from meshcut.checkpoint.retries import with_retries

Bytes = bytes | bytearray | memoryview


class Disk:
    """The real file system. Each method is one system call or so, and fails with OSError."""

    def create(self, path: Path) -> int:
        return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666)

    def append(self, file: int, data: Bytes) -> None:
        rest = memoryview(data)
        while rest:
            rest = rest[os.write(file, rest) :]

    def sync(self, file: int) -> None:
        os.fsync(file)

    def close(self, file: int) -> None:
        os.close(file)

    def read_into(self, path: Path, offset: int, buffer: memoryview) -> int:
        """Fills the buffer unless the file ends first, and returns the count."""
        with open(path, "rb", buffering=0) as file:
            file.seek(offset)
            count = 0
            while count < len(buffer) and (more := file.readinto(buffer[count:])):
                count += more
            return count

    def size(self, path: Path) -> int:
        return os.stat(path).st_size

    def link(self, old: Path, new: Path) -> None:
        os.link(old, new)

    def rename(self, old: Path, new: Path) -> None:
        os.replace(old, new)

    def remove(self, path: Path) -> None:
        os.unlink(path)

    def names(self, directory: Path) -> list[str]:
        """Empty if there is no such directory."""
        try:
            return with_retries(lambda: os.listdir(directory))
        except (FileNotFoundError, NotADirectoryError):
            return []

    def make_directory(self, directory: Path) -> None:
        """With its parents, if they are missing."""
        os.makedirs(directory, exist_ok=True)

    def remove_directory(self, directory: Path) -> None:
        os.rmdir(directory)

    def sync_directory(self, directory: Path) -> None:
        file = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
        try:
            os.fsync(file)
        finally:
            os.close(file)


class UncachedDisk(Disk):
    """Writes past the page cache, which takes a third of the processor time. For one file at a time."""

    BUFFER_BYTES = 1 << 19

    def __init__(self) -> None:
        self._buffer = memoryview(mmap.mmap(-1, self.BUFFER_BYTES, mmap.MAP_PRIVATE))  # Aligned, as O_DIRECT needs.
        self._filled = 0

    def create(self, path: Path) -> int:
        file, self._filled = super().create(path), 0
        with contextlib.suppress(OSError):  # Not every file system can.
            fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
        return file

    def append(self, file: int, data: Bytes) -> None:
        rest = memoryview(data)
        while rest:
            count = min(len(rest), self.BUFFER_BYTES - self._filled)
            self._buffer[self._filled : self._filled + count] = rest[:count]
            rest, self._filled = rest[count:], self._filled + count
            if self._filled == self.BUFFER_BYTES:
                self._drain(file)

    def sync(self, file: int) -> None:
        self._drain(file)
        super().sync(file)

    def _drain(self, file: int) -> None:
        rest, self._filled = self._buffer[: self._filled], 0
        try:
            rest = rest[os.write(file, rest) :]
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
        if rest:  # It is not whole blocks, like the end of most files.
            fcntl.fcntl(file, fcntl.F_SETFL, 0)
            super().append(file, rest)


def read_whole(disk: Disk, path: Path) -> bytes:
    """Returns the bytes of a small file, retrying errors that may pass."""

    def read() -> bytes:
        data = bytearray(disk.size(path))
        return bytes(data[: disk.read_into(path, 0, memoryview(data))])

    return with_retries(read)


def publish(disk: Disk, path: Path, chunks: Iterable[Bytes], *, replace: bool) -> None:
    """Makes a file appear whole, and survive power loss. Without `replace`, one that exists is FileExistsError.

    A failed sync is never retried: the kernel may have dropped the pages, and would then report success.
    """
    draft = path.with_name(f".{path.name}.{secrets.token_hex(6)}")
    try:
        file = disk.create(draft)
        try:
            for chunk in chunks:
                disk.append(file, chunk)
            disk.sync(file)
        finally:
            disk.close(file)
        (disk.rename if replace else disk.link)(draft, path)
    finally:
        with contextlib.suppress(OSError):
            disk.remove(draft)
    disk.sync_directory(path.parent)


def sync_ancestors(disk: Disk, directory: Path) -> None:
    """Makes the path to `directory` durable, whoever created it."""
    for parent in directory.absolute().parents:
        try:
            disk.sync_directory(parent)
        except PermissionError:
            return  # We could not have created anything in it, nor above.
        if os.path.ismount(parent):
            return
