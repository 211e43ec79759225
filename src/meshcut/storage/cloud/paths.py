"""A URL that has those methods of `pathlib.Path` which read, so that one piece of code reads files and objects."""

import functools
import io
from collections.abc import Iterator
from fnmatch import fnmatchcase
from pathlib import PurePosixPath
from typing import Any

from meshcut.storage.cloud.bucket import READER_PATIENCE_S, Bucket, Found, Patience
from meshcut.storage.kinds import locate


@functools.total_ordering
class ObjectPath:
    """An object or a folder in a bucket. Every read of an object is of the version that this path first found."""

    def __init__(self, url: str, found: Found | None = None) -> None:
        self._url = url
        self._found = found
        self._bucket = Bucket(url, Patience(READER_PATIENCE_S))
        self.name = url.rpartition("/")[2] if url.count("/") > 2 else ""
        self.suffix = PurePosixPath(self.name).suffix

    @staticmethod
    def reached(url: str) -> "ObjectPath":
        """Returns the path that a user has named. It raises BadInput if its store cannot be reached or listed."""
        path = ObjectPath(url)
        with (folder := Bucket(url)).first_contact():
            folder.names()
        return path

    def __str__(self) -> str:
        return self._url

    def __eq__(self, other: object) -> bool:
        return isinstance(other, ObjectPath) and self._url == other._url

    def __lt__(self, other: "ObjectPath") -> bool:
        return self._url < other._url

    def __hash__(self) -> int:
        return hash(self._url)

    def __reduce__(self) -> tuple[Any, ...]:
        return ObjectPath, (self._url, self._found)

    def __truediv__(self, name: str) -> "ObjectPath":
        return ObjectPath(locate(f"{self._url}/{PurePosixPath(name)}"))

    @property
    def parent(self) -> "ObjectPath":
        return ObjectPath(self._url.rpartition("/")[0]) if self.name else self

    @property
    def parents(self) -> list["ObjectPath"]:
        return [self.parent, *self.parent.parents] if self.name else []

    def with_name(self, name: str) -> "ObjectPath":
        return self.parent / name

    def relative_to(self, folder: object) -> PurePosixPath:
        return PurePosixPath(self._url.removeprefix(f"{folder}/"))

    def absolute(self) -> "ObjectPath":
        return self

    @property
    def found(self) -> Found:
        """The object's size and version."""
        self._found = self._found or self._bucket.find("")
        return self._found

    def is_file(self) -> bool:
        try:
            return bool(self.name and self.found)
        except FileNotFoundError:
            return False

    def is_dir(self) -> bool:
        return not self._found and bool(self._bucket.names())

    def exists(self) -> bool:
        return self.is_file() or self.is_dir()

    def glob(self, pattern: str) -> Iterator["ObjectPath"]:
        """Yields the objects under this folder that match. `**` stands for any number of folders."""
        parts = pattern.split("/")
        for name, found in self._bucket.walk(is_deep=len(parts) > 1 or pattern == "**").items():
            if _matches(name.split("/"), parts):
                yield ObjectPath(f"{self._url}/{name}", found)

    def glob_folders(self, pattern: str) -> set[str]:
        """Returns the URLs of the folders that match a pattern which has no `**`."""
        if depth := pattern.count("/"):
            names = {"/".join(path.relative_to(self).parts[: depth + 1]) for path in self.glob(f"{pattern}/*/**")}
        else:  # This spares a listing of all that the subfolders hold.
            folders = self._bucket.names() - self._bucket.walk(is_deep=False).keys()
            names = {name for name in folders if fnmatchcase(name, pattern)}
        return {f"{self._url}/{name}" for name in names}

    def rglob(self, pattern: str) -> Iterator["ObjectPath"]:
        return self.glob(f"**/{pattern}")

    def read_bytes(self) -> bytes:
        return self._bucket.get("")[0]

    def read_into(self, offset: int, buffer: memoryview) -> int:
        """Fills the buffer from `offset` on, unless the object ends first, and returns the number of bytes read."""
        size, version, _ = self.found
        return self._bucket.read_into("", offset, buffer[: max(size - offset, 0)], version)

    def open(self, mode: str = "rb") -> io.BufferedReader:
        return io.BufferedReader(_File(self))


class _File(io.RawIOBase):
    """An object, as a file that is open for reading."""

    def __init__(self, path: ObjectPath) -> None:
        self._path, self._size, self._offset = path, path.found.size, 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._offset = offset + (0, self._offset, self._size)[whence]
        return self._offset

    def readinto(self, buffer: Any) -> int:
        count = self._path.read_into(self._offset, memoryview(buffer).cast("B"))
        self._offset += count
        return count


def _matches(names: list[str], pattern: list[str]) -> bool:
    if pattern[:1] == ["**"]:
        return any(_matches(names[skipped:], pattern[1:]) for skipped in range(len(names) + 1))
    if not names or not pattern:
        return names == pattern
    return fnmatchcase(names[0], pattern[0]) and _matches(names[1:], pattern[1:])
