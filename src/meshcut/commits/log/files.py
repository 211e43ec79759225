"""Stores the commit log's entries as files, on a file system that all machines share."""

import contextlib
import errno
import os
import re
from collections.abc import Callable
from pathlib import Path

from meshcut.commits.disk import Disk, ReservedDisk, publish, read_whole, sync_ancestors
from meshcut.commits.failures import LogUnavailable

ENTRIES_PER_DIRECTORY = 1000
"""Entries are grouped so that finding the last takes two short listings, however long the log is."""
RESERVES, RESERVE_BYTES = 2, 1 << 16
"""The files beside the log that hold room for entries: for a commit, and then for giving up an older one."""


def entry_name(index: int) -> str:
    """Returns an entry's name within the log's folder."""
    return f"{index // ENTRIES_PER_DIRECTORY:06}/{index:09}.json"


def last_entry(names: Callable[[str], list[str]]) -> int:
    """Returns the highest index, or -1 if there is none. `names` lists a folder of the log."""
    for folder in sorted((name for name in names("") if re.fullmatch(r"[0-9]{6}", name)), reverse=True):
        if indices := [int(name[:9]) for name in names(folder) if re.fullmatch(r"[0-9]{9}\.json", name)]:
            return max(indices)
    return -1


class FileLog:
    """An `EntryStore` that keeps entry 17 in the file `000000/000000017.json`.

    It creates an entry by hard-linking a synced file to that name. A link fails if the name exists, even on NFS, which
    makes it an atomic "create if absent".
    """

    def __init__(self, root: Path, disk: Disk) -> None:
        self._root = root
        self._disk = disk
        self._prepared: Path | None = None
        self._reserves = [root.with_name(f"{root.name}.reserve-{number}") for number in range(RESERVES)]

    def create(self, index: int, data: bytes) -> bool:
        """Durably creates the entry if it is absent, and returns whether it did."""
        path = self._path(index)
        try:
            if path.parent != self._prepared:
                self._prepare(index)
            self._publish(path, data)
        except FileExistsError:
            self._sync(path.parent)  # It may be ours, if NFS repeated the request.
            return False
        except OSError as error:
            raise self._unavailable(error) from None
        return True

    def reserve(self) -> None:
        """Sets room aside for the entries that a full disk needs, if there is any. No disk compresses random bytes."""
        for path in self._reserves:
            with contextlib.suppress(OSError):
                try:
                    self._disk.size(path)
                except FileNotFoundError:
                    publish(self._disk, path, [os.urandom(RESERVE_BYTES)], replace=True)

    def _publish(self, path: Path, data: bytes) -> None:
        try:
            publish(self._disk, path, [data], replace=False)
        except OSError as error:
            if error.errno in (errno.ENOSPC, errno.EDQUOT):
                for reserve in self._reserves:
                    with contextlib.suppress(FileNotFoundError):
                        return publish(ReservedDisk(reserve), path, [data], replace=False)
            raise

    def read(self, index: int) -> bytes | None:
        """Returns the entry, or None if it does not exist."""
        try:
            return read_whole(self._disk, self._path(index))
        except FileNotFoundError:
            return None
        except OSError as error:
            raise self._unavailable(error) from None

    def last(self) -> int:
        """Returns the highest index, or -1 if there are no entries."""
        try:
            if (index := last_entry(lambda folder: self._disk.names(self._root / folder))) >= 0:
                self._sync_last_entry(self._path(index).parent)
        except OSError as error:
            raise self._unavailable(error) from None
        return index

    def place(self, index: int) -> str:
        """Returns the path of the entry's file."""
        return str(self._path(index))

    def _path(self, index: int) -> Path:
        return self._root / entry_name(index)

    def _prepare(self, index: int) -> None:
        """Creates the entry's directory, and makes both it and the previous entry durable."""
        directory = self._path(index).parent
        self._disk.make_directory(directory)
        sync_ancestors(self._disk, directory)
        if index:  # The previous entry's writer may have died between linking it and syncing its directory.
            self._disk.sync_directory(self._path(index - 1).parent)
        self._prepared = directory

    def _sync_last_entry(self, directory: Path) -> None:
        """Makes the last entry durable. Its writer may not have yet, and the reader is about to act on it."""
        try:
            self._disk.sync_directory(directory)
        except OSError as error:
            if error.errno not in (errno.EROFS, errno.EINVAL):  # These mean an archive, which has no writer.
                raise

    def _sync(self, directory: Path) -> None:
        try:
            self._disk.sync_directory(directory)
        except OSError as error:
            raise self._unavailable(error) from None

    def _unavailable(self, error: OSError) -> LogUnavailable:
        return LogUnavailable(f"Cannot use the commit log in {self._root}: {error.strerror}.")
