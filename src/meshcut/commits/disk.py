"""The file operations that durability depends on, behind one class, so that tests can cut the power at each of them."""

import contextlib
import ctypes
import errno
import fcntl
import functools
import itertools
import mmap
import os
import secrets
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import xxhash

from meshcut.commits.retries import with_retries
from meshcut.storage.kinds import may_be_remote
from meshcut.system import transfers

Bytes = bytes | bytearray | memoryview
T = TypeVar("T")

APPEND_BYTES = 1 << 21
"""The most that one call writes. A disk counts as stuck for as long as a call has not returned."""
READ_BACK_BYTES = 1 << 18

_libc = ctypes.CDLL(None, use_errno=True)


@dataclass(frozen=True)
class Content:
    """The parts of a file that has at least `size` bytes. `publish` takes that room before it asks for the first."""

    size: int
    parts: Iterable[Bytes]

    def __iter__(self) -> Iterator[Bytes]:
        return iter(self.parts)


class Disk:
    """The real file system. Each method is about one system call, and raises OSError if that fails."""

    def create(self, path: Path) -> int:
        """Creates a file that must not exist yet, and returns a descriptor for writing."""
        return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666)

    def reserve(self, file: int, size: int) -> None:
        """Takes the room for a new file's first bytes. Only the disks that write shards do, and only where they can."""

    def append(self, file: int, data: Bytes) -> None:
        """Writes all of `data`, however many calls that takes."""
        rest = memoryview(data)
        while rest:
            rest = rest[os.write(file, rest) :]

    def sync(self, file: int) -> None:
        """Makes the file's contents durable. Its name is durable only after `sync_directory`."""
        os.fsync(file)

    def close(self, file: int) -> None:
        """Closes a descriptor that `create` returned."""
        os.close(file)

    def read_into(self, path: Path, offset: int, buffer: memoryview) -> int:
        """Fills the buffer from `offset` on, unless the file ends first, and returns the number of bytes read."""
        with open(path, "rb", buffering=0) as file:
            file.seek(offset)
            count = 0
            while count < len(buffer) and (more := file.readinto(buffer[count:])):
                count += more
            return count

    def size(self, path: Path) -> int:
        """Returns the file's length in bytes."""
        return os.stat(path).st_size

    def version(self, path: Path) -> str:
        """Returns the file's inode, its size, and when it was last changed."""
        status = os.stat(path)
        return f"{status.st_ino}:{status.st_size}:{status.st_ctime_ns}"

    def drop_cache(self, path: Path) -> None:
        """Evicts the file from the page cache, if it can."""
        with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def may_be_remote(self, directory: Path) -> bool:
        """Returns whether a write there may cross a network, whose checksums let some flipped bits through."""
        return may_be_remote(directory)

    def free_bytes(self, path: Path) -> int | None:
        """Returns how much more the file system of this path can take, or None if it does not say."""
        status = os.statvfs(path)
        return status.f_bavail * status.f_frsize if status.f_blocks else None

    def read_through(self, read: Callable[[], T]) -> T:
        """Calls a function that reads the disk by other means, so that a subclass or a timer sees that call too."""
        return read()

    def link(self, old: Path, new: Path) -> None:
        """Gives a file a second name, or raises FileExistsError if that name is taken."""
        os.link(old, new)

    def rename(self, old: Path, new: Path) -> None:
        """Renames a file atomically, replacing any that has the new name."""
        os.replace(old, new)

    def remove(self, path: Path) -> None:
        """Deletes a file."""
        os.unlink(path)

    def names(self, directory: Path) -> list[str]:
        """Lists a directory. One that does not exist counts as empty."""
        try:
            return with_retries(lambda: os.listdir(directory))
        except (FileNotFoundError, NotADirectoryError):
            return []

    def make_directory(self, directory: Path) -> None:
        """Creates a directory and its parents, unless they exist."""
        os.makedirs(directory, exist_ok=True)

    def remove_directory(self, directory: Path) -> None:
        """Deletes an empty directory."""
        os.rmdir(directory)

    def sync_directory(self, directory: Path) -> None:
        """Makes the names in a directory durable."""
        file = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
        try:
            os.fsync(file)
        finally:
            os.close(file)


class ReservedDisk(Disk):
    """A `Disk` that writes one file into the blocks of another, so that no other writer can take them in between."""

    def __init__(self, reserve: Path) -> None:
        self._reserve = reserve

    def create(self, path: Path) -> int:
        os.rename(self._reserve, path)
        if os.stat(path).st_nlink > 1:  # A copy of the run that was made with hard links has the same blocks.
            raise FileNotFoundError
        return os.open(path, os.O_WRONLY | os.O_NOFOLLOW)

    def sync(self, file: int) -> None:
        os.ftruncate(file, os.lseek(file, 0, os.SEEK_CUR))
        super().sync(file)


@dataclass
class _Draft:
    """A file that an `UncachedDisk` is writing."""

    buffer: memoryview
    filled: int = 0
    written: int = 0
    synced: int = 0


class UncachedDisk(Disk):
    """A `Disk` that writes with O_DIRECT, which takes a fraction of the processor time of the page cache.

    It copies through one aligned buffer for each open file. With `is_read_again`, the start of each file does go
    through the cache, so that a small shard is copied to other machines without being read from the disk.
    """

    BUFFER_BYTES = 1 << 19
    CACHED_BYTES = 1 << 25
    LEAST_UNSYNCED_BYTES, MOST_UNSYNCED_BYTES, SYNC_S = 1 << 21, 1 << 28, 2.0
    """A sync shows no progress until it returns. So a file is synced in parts, each of which takes about this long."""

    def __init__(self, is_read_again: bool = False) -> None:
        self._cached_bytes = self.CACHED_BYTES if is_read_again else 0
        self._drafts: dict[int, _Draft] = {}
        self._idle_buffers: list[memoryview] = []
        self._quickest_sync_s = float("inf")
        self._unsynced_bytes: float = self.LEAST_UNSYNCED_BYTES

    def create(self, path: Path) -> int:
        file = super().create(path)
        self._drafts[file] = _Draft(self._take_buffer())
        return file

    def reserve(self, file: int, size: int) -> None:
        """Where `os.posix_fallocate` is not supported, the C library would write to every block instead."""
        has_failed = size and _libc.fallocate(file, 0, ctypes.c_int64(0), ctypes.c_int64(size))
        if has_failed and (error := ctypes.get_errno()) in (errno.ENOSPC, errno.EDQUOT):
            raise OSError(error, os.strerror(error))

    def append(self, file: int, data: Bytes) -> None:
        """Copies `data` into the buffer, and writes the buffer each time it fills."""
        draft, rest = self._drafts[file], memoryview(data)
        while rest:
            count = min(len(rest), self.BUFFER_BYTES - draft.filled)
            draft.buffer[draft.filled : draft.filled + count] = rest[:count]
            rest, draft.filled = rest[count:], draft.filled + count
            if draft.filled == self.BUFFER_BYTES:
                self._drain(file)
        if (unsynced := draft.written - draft.synced) >= self._unsynced_bytes:
            began_at, draft.synced = time.monotonic(), draft.written
            super().sync(file)
            self._fit_parts(unsynced, time.monotonic() - began_at)

    def _fit_parts(self, synced_bytes: int, took_s: float) -> None:
        """Sizes the next part. On some disks every sync is slow, however little it has to write."""
        self._quickest_sync_s = min(self._quickest_sync_s, took_s)
        fitting = synced_bytes * min((self.SYNC_S + self._quickest_sync_s) / max(took_s, 1e-6), 16)
        self._unsynced_bytes = min(max(fitting, self.LEAST_UNSYNCED_BYTES), self.MOST_UNSYNCED_BYTES)

    def sync(self, file: int) -> None:
        """Writes what is left in the buffer, and makes the file's contents durable."""
        self._drain(file)
        super().sync(file)

    def close(self, file: int) -> None:
        self._idle_buffers.append(self._drafts.pop(file).buffer)
        super().close(file)

    def _take_buffer(self) -> memoryview:
        """Returns a buffer that is aligned as O_DIRECT needs. In huge pages, it is one request to the disk."""
        with contextlib.suppress(IndexError):
            return self._idle_buffers.pop()
        memory = mmap.mmap(-1, self.BUFFER_BYTES, mmap.MAP_PRIVATE)
        with contextlib.suppress(OSError):  # Not every kernel has huge pages.
            memory.madvise(mmap.MADV_HUGEPAGE)
        return memoryview(memory)

    def _drain(self, file: int) -> None:
        """Writes the buffer. O_DIRECT takes only whole blocks, so a ragged end goes through the page cache."""
        draft = self._drafts[file]
        if draft.written == self._cached_bytes:
            with contextlib.suppress(OSError):  # Not every file system supports it.
                fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
        rest = draft.buffer[: draft.filled]
        draft.filled, draft.written = 0, draft.written + len(rest)
        try:
            rest = rest[os.write(file, rest) :]
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
        if rest:  # The data is not a whole number of blocks, as at the end of most files.
            fcntl.fcntl(file, fcntl.F_SETFL, 0)
            super().append(file, rest)


class CopyingDisk(UncachedDisk):
    """The disk of an agent that copies shards. It has no memory bound to keep, and makes large reads with O_DIRECT too.

    Those are of files that are read once from end to end. Workers that restore ask for smaller ranges, and often for
    the same ones.
    """

    BUFFER_BYTES = 1 << 22
    _BLOCK_BYTES = 1 << 12

    def __init__(self) -> None:
        super().__init__(is_read_again=True)

    def read_into(self, path: Path, offset: int, buffer: memoryview) -> int:
        count = 0
        if len(buffer) > self.BUFFER_BYTES // 2 and offset >= self.CACHED_BYTES:
            with contextlib.suppress(OSError):  # An error that is not about O_DIRECT comes again below.
                count = self._read_directly(path, offset, buffer)
        return count if count == len(buffer) else count + super().read_into(path, offset + count, buffer[count:])

    def _read_directly(self, path: Path, offset: int, buffer: memoryview) -> int:
        file, aligned, count = os.open(path, os.O_RDONLY | os.O_DIRECT), self._take_buffer(), 0
        try:
            while rest := buffer[count:]:
                skipped = (offset + count) % self._BLOCK_BYTES
                wanted = skipped + len(rest)
                blocks = aligned[: wanted + -wanted % self._BLOCK_BYTES]
                if not (data := blocks[skipped : min(os.preadv(file, [blocks], offset + count - skipped), wanted)]):
                    break
                rest[: len(data)] = data
                count += len(data)
        finally:
            self._idle_buffers.append(aligned)
            os.close(file)
        return count


def rotating_buffers(size: int) -> Iterator[memoryview]:
    """Yields two buffers in turn for ever, so that one can be filled while the other is in use."""
    return itertools.cycle(memoryview(bytearray(size)) for _ in range(2))


def read_whole(disk: Disk, path: Path) -> bytes:
    """Returns the bytes of a small file, retrying errors that may pass."""

    def read() -> bytes:
        data = bytearray(disk.size(path))
        return bytes(data[: disk.read_into(path, 0, memoryview(data))])

    return with_retries(read)


def publish(disk: Disk, path: Path, chunks: Iterable[Bytes], *, replace: bool) -> None:
    """Writes a file so that it appears whole or not at all, and survives a power cut once this returns.

    It writes and syncs a temporary file, gives that the final name, and syncs the directory. Without `replace`, it
    raises FileExistsError if the name is taken. A failed sync is never retried: the kernel may have dropped the pages,
    and would then report success. A file that may have crossed a network is read back before it gets its name.
    """
    draft = path.with_name(f".{path.name}.{secrets.token_hex(6)}")
    try:
        sent = xxhash.xxh3_64() if disk.may_be_remote(path.parent) else None
        file = disk.create(draft)
        try:
            if isinstance(chunks, Content):
                disk.reserve(file, chunks.size)
            for chunk in chunks:
                for at in range(0, len(chunk), APPEND_BYTES):
                    disk.append(file, part := memoryview(chunk)[at : at + APPEND_BYTES])
                    transfers.advance(len(part))
                if sent:
                    sent.update(chunk)
            disk.sync(file)
        finally:
            disk.close(file)
        if sent and _stored_checksum(disk, draft) != sent.intdigest():
            raise OSError(errno.EIO, "it reads back otherwise than it was written", str(path))
        (disk.rename if replace else disk.link)(draft, path)
    finally:
        with contextlib.suppress(OSError):
            disk.remove(draft)
    disk.sync_directory(path.parent)


def _stored_checksum(disk: Disk, path: Path) -> int:
    disk.drop_cache(path)
    checksum, buffer, offset = xxhash.xxh3_64(), memoryview(bytearray(READ_BACK_BYTES)), 0
    while count := with_retries(functools.partial(disk.read_into, path, offset, buffer)):
        checksum.update(buffer[:count])
        offset += count
    return checksum.intdigest()


def sync_ancestors(disk: Disk, directory: Path) -> None:
    """Syncs the directories above `directory`, up to its mount point, so that the path survives a power cut."""
    for parent in directory.absolute().parents:
        try:
            disk.sync_directory(parent)
        except PermissionError:
            return  # We could not have created anything in it, nor above.
        if os.path.ismount(parent):
            return
