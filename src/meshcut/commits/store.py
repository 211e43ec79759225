"""The storage that holds shards, as an interface that a file system and a bucket can both offer."""

import contextlib
from collections.abc import Iterable
from pathlib import Path
from typing import Protocol

from meshcut.commits.disk import Bytes, Disk, publish, sync_ancestors
from meshcut.system import transfers

READ_BYTES = 1 << 23
"""The most that one call reads, so that a slow read shows progress and can be left."""


class ShardStore(Protocol):
    """Storage for named objects, each of which appears whole or not at all. A name is "NAME" or "FOLDER/NAME".

    Every method but `place` may raise OSError. FileNotFoundError says that the object is absent, and
    `retries.is_transient` tells which other errors may pass. Several threads may read at once.
    """

    def put(self, name: str, content: Iterable[Bytes]) -> None:
        """Durably creates or replaces an object. If `content` raises an error, nothing changes.

        A part of the content may be of any size, and must not change until this returns.
        """

    def mark(self, names: Iterable[str]) -> None:
        """Durably creates empty objects outside any folder, unless they exist. Their names are all that they say."""

    def size(self, name: str) -> int:
        """Returns an object's length in bytes."""

    def version(self, name: str) -> str:
        """Returns a text that changes whenever the object is written to or replaced, though not when it decays."""

    def read_into(self, name: str, offset: int, buffer: memoryview) -> int:
        """Fills the buffer from `offset` on, unless the object ends first, and returns the number of bytes read."""

    def names(self, folder: str = "") -> list[str]:
        """Lists what is directly in a folder, without the folder's own name. One that does not exist is empty."""

    def delete(self, name: str) -> None:
        """Deletes an object, if it exists."""

    def delete_folder(self, folder: str) -> None:
        """Deletes a folder with all its objects, and with whatever an unfinished `put` has left there."""

    def flush(self, folder: str) -> None:
        """Makes the objects that can be seen in a folder durable, even those whose `put` has yet to return."""

    def drop_cache(self, name: str) -> None:
        """Makes the next read of an object come from the storage itself, so that decay shows."""

    def free_bytes(self) -> int | None:
        """Returns how much more the storage can take, or None if it does not say."""

    def place(self, name: str) -> str:
        """Returns where a person would find the object, for error messages."""


class FileStore:
    """A `ShardStore` that keeps each object in a file under `root`."""

    def __init__(self, root: Path, disk: Disk) -> None:
        self._root = root
        self._disk = disk
        self._root_is_durable = False

    def put(self, name: str, content: Iterable[Bytes]) -> None:
        path = self._root / name
        self._disk.make_directory(path.parent)
        publish(self._disk, path, content, replace=True)
        self._sync_root()

    def mark(self, names: Iterable[str]) -> None:
        self._disk.make_directory(self._root)
        for name in names:
            with contextlib.suppress(FileExistsError):
                self._disk.close(self._disk.create(self._root / name))
        self._disk.sync_directory(self._root)

    def size(self, name: str) -> int:
        return self._disk.size(self._root / name)

    def version(self, name: str) -> str:
        return self._disk.version(self._root / name)

    def read_into(self, name: str, offset: int, buffer: memoryview) -> int:
        count = 0
        while part := buffer[count : count + READ_BYTES]:
            count += (more := self._disk.read_into(self._root / name, offset + count, part))
            transfers.advance(more)
            if more < len(part):
                break
        return count

    def names(self, folder: str = "") -> list[str]:
        return self._disk.names(self._root / folder)

    def delete(self, name: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            self._disk.remove(self._root / name)

    def delete_folder(self, folder: str) -> None:
        if (self._root / folder).is_symlink():  # Somebody has restored a save by a link to their backup.
            self.delete(folder)
            return
        for name in self.names(folder):
            self.delete(f"{folder}/{name}")
        self._disk.remove_directory(self._root / folder)

    def flush(self, folder: str) -> None:
        self._disk.sync_directory(self._root / folder)
        self._sync_root()

    def drop_cache(self, name: str) -> None:
        self._disk.drop_cache(self._root / name)

    def free_bytes(self) -> int | None:
        return self._disk.free_bytes(self._root)

    def place(self, name: str) -> str:
        return str(self._root / name)

    def _sync_root(self) -> None:
        self._disk.sync_directory(self._root)
        if not self._root_is_durable:
            sync_ancestors(self._disk, self._root)
            self._root_is_durable = True
