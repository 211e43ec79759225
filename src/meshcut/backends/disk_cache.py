"""Keeps files of compiled code in the user's cache directory. Losing one only costs time, so any failure is a miss."""

import contextlib
import logging
import os
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import xxhash

import meshcut
from meshcut.ir.fingerprint import fingerprint
from meshcut.storage import carried
from meshcut.storage.user_cache import ExposedCache, cache_folder, write_cached

logger = logging.getLogger(__name__)

_CHECKSUM_BYTES = 16


@dataclass(frozen=True)
class DiskCache:
    """A folder of checksummed files in the user's cache directory. Those that were used least recently are deleted."""

    name: str
    most_files: int
    travels: bool = False
    """Whether `meshcut submit` carries its files to the machines."""

    @property
    def folder(self) -> Path:
        return cache_folder(self.name)

    def path(self, key: str) -> Path:
        """Returns the file for a key. Another version of Meshcut's code uses other files."""
        return self.folder / _file_name(key)

    def get(self, key: str) -> bytes | None:
        """Returns what was put under a key, or None if it is missing or damaged."""
        with _as_a_miss():
            given = carried.given.get(self._name_of(key))
            if given:
                return _checked(key, given)
            if (data := _checked(key, (path := self.path(key)).read_bytes())) is not None:
                os.utime(path, follow_symlinks=False)
                self._note_use(key)
                return data
        return None

    def put(self, key: str, data: bytes) -> None:
        """Writes a file atomically, if the disk allows it."""
        with _as_a_miss():
            if not _is_as_imported():
                return
            write_cached(self.path(key), _checksum(key, data) + data)
            self._note_use(key)
            if len(files := list(self.folder.iterdir())) > self.most_files:
                for stale in sorted(files, key=lambda path: path.stat().st_mtime)[: -self.most_files * 9 // 10]:
                    stale.unlink()

    def _name_of(self, key: str) -> str:
        return f"{self.name}/{_file_name(key)}"

    def _note_use(self, key: str) -> None:
        if self.travels:
            carried.used[self._name_of(key)] = self.path(key)


@contextlib.contextmanager
def _as_a_miss() -> Iterator[None]:
    """Ends the block if the disk fails, or if a stranger controls the cache, which holds machine code."""
    try:
        yield
    except ExposedCache as refusal:
        _warn_once(f"Nothing is cached. {refusal}")
    except OSError:
        pass


def _file_name(key: str) -> str:
    return fingerprint(_own_code(), key).digest


@cache
def _warn_once(message: str) -> None:
    logger.warning(message)


def _checked(key: str, stored: bytes) -> bytes | None:
    data = stored[_CHECKSUM_BYTES:]
    return data if stored[:_CHECKSUM_BYTES] == _checksum(key, data) else None


def _checksum(key: str, data: bytes) -> bytes:
    checksum = xxhash.xxh3_128(key.encode())
    checksum.update(data)
    return checksum.digest()


@cache
def _own_code() -> str:
    """Returns a hash of the code that this process runs, or "" if an upgrade has made that unknown."""
    code = b"".join(path.read_bytes() for path in _own_files())
    return xxhash.xxh3_128_hexdigest(code) if _is_as_imported() else ""


def _is_as_imported() -> bool:
    """Tells whether none of Meshcut's files has been written or replaced since this process began to import them.

    An installer may give a file an old time, but not its folder. A new hard link changes neither.
    """
    since = vars(meshcut)["_IMPORTED_AT_NS"]
    touched = (path for path in _own_files() if path.stat().st_ctime_ns > since)
    return all(each.stat().st_mtime_ns <= since for path in touched for each in (path, path.parent))


@cache
def _own_files() -> list[Path]:
    from meshcut import _solver

    return sorted({*Path(meshcut.__file__).parent.rglob("*.py"), *Path(_solver.__file__).parent.glob("*.so")})
