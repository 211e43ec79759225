"""Identifies the whole corpus of a data source by a hash, which must be the same on every machine and at every resume.

A machine loads only its own rows of a batch, so nobody else could tell that they came from a stale or missing file.
"""

import abc
import contextlib
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import jax
import numpy as np
import xxhash

from meshcut.errors import BadInput
from meshcut.ir.keys import to_stored
from meshcut.permissions import make_own_directory

CHUNK_BYTES = 1 << 22
LEAST_CACHED_BYTES = 1 << 20
"""The hash of a file of at least this size is kept in the user's cache, so that a large corpus is read only once."""
SETTLED_AFTER_S = 2.0
"""The hash of a younger file is not kept, since another write in the same tick of the clock would not show."""
SAMPLED_RECORDS = 16
"""A dataset that is not in memory is identified by its length, and this many evenly spaced records."""

Stamp = tuple[int, int, int, int]

_recordings: list[list["Source"]] = []


class Source(abc.ABC):
    """The base class of Meshcut's own `batch` functions."""

    def __init__(self) -> None:
        for recording in _recordings:
            recording.append(self)

    @abc.abstractmethod
    def hash_corpus(self) -> int:
        """Returns a hash of the data that all of its batches are drawn from."""


@contextlib.contextmanager
def recording_sources() -> Iterator[list[Source]]:
    """Yields a list that gains each source which is made inside the block, however the job goes on to wrap it."""
    _recordings.append([])
    try:
        yield _recordings[-1]
    finally:
        _recordings.pop()


def stamp_of(path: str) -> Stamp:
    """Returns numbers that change whenever a file is written to or replaced."""
    status = os.stat(path)
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def hash_file(path: str) -> str:
    """Returns the hash of all of a file's bytes, from the user's cache if that has it."""
    _, size, _, changed_at_ns = stamp = stamp_of(path)
    cache = Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"), "meshcut", "file-hashes")
    entry = cache / xxhash.xxh3_128_hexdigest(repr((os.path.realpath(path), stamp)).encode())
    is_cached = size >= LEAST_CACHED_BYTES and time.time() - changed_at_ns / 1e9 > SETTLED_AFTER_S
    try:
        if is_cached:
            make_own_directory(cache, 0o700)
    except (OSError, BadInput):
        is_cached = False
    with contextlib.suppress(OSError, ValueError):
        if is_cached and (text := entry.read_text())[:32] * 2 == text != "":
            return text[:32]
    hasher = xxhash.xxh3_128()
    with open(path, "rb") as file:
        while chunk := file.read(CHUNK_BYTES):
            hasher.update(chunk)
    with contextlib.suppress(OSError):
        if is_cached and stamp_of(path) == stamp:
            entry.write_text(hasher.hexdigest() * 2)  # Twice, so that a torn or damaged entry shows.
    return hasher.hexdigest()


def hash_dataset(dataset: Any) -> int:
    """Returns a hash of the records at the roots of a dataset, which for Grain lie behind its transformations."""
    hasher = xxhash.xxh3_64()
    for root in _roots(dataset):
        if isinstance(root, np.memmap) and root.filename:
            hasher.update(f"{root.shape} {hash_file(str(root.filename))}".encode())
        elif isinstance(root, jax.Array) or (isinstance(root, np.ndarray) and not root.dtype.hasobject):
            _add_record(hasher, root)
        elif hasattr(root, "__len__") and hasattr(root, "__getitem__"):
            count, is_in_memory = len(root), isinstance(root, list | tuple | np.ndarray)
            hasher.update(b"%d" % count)
            for position in range(0, count, 1 if is_in_memory else max(count // SAMPLED_RECORDS, 1)):
                _add_record(hasher, root[position])
    return hasher.intdigest()


def is_from_grain(dataset: Any) -> bool:
    """Returns whether a dataset is one of Grain's, without importing that."""
    return any(kind.__module__.startswith("grain.") for kind in type(dataset).__mro__)


def _roots(dataset: Any) -> Iterator[Any]:
    if not is_from_grain(dataset):
        yield dataset
    elif parents := getattr(dataset, "parents", None):
        for parent in parents:
            yield from _roots(parent)
    else:
        yield getattr(dataset, "_source", dataset)


def _add_record(hasher: xxhash.xxh3_64, record: Any) -> None:
    """Hashes a record's arrays, numbers and text. Absolute paths are left out, since machines may differ in those."""
    for leaf in jax.tree.leaves(record):
        if isinstance(leaf, jax.Array):
            leaf = np.asarray(to_stored(leaf))
        if isinstance(leaf, np.ndarray | np.generic) and not leaf.dtype.hasobject and leaf.dtype.kind not in "SU":
            hasher.update(np.ascontiguousarray(leaf).reshape(-1).view(np.uint8).data)
        elif isinstance(leaf, int | float | bytes) or (isinstance(leaf, str) and not os.path.isabs(leaf)):
            hasher.update(leaf if isinstance(leaf, bytes) else repr(leaf).encode())
        elif isinstance(leaf, np.ndarray) and leaf.dtype.kind in "SU":
            _add_record(hasher, leaf.tolist())
