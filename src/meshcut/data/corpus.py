"""Identifies the whole corpus of a data source by a hash, which must be the same on every machine and at every resume.

A machine loads only its own rows of a batch, so nobody else could tell that they came from a stale or missing file.
"""

import contextlib
import dataclasses
import hashlib
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import jax
import numpy as np
import xxhash

from meshcut.ir.keys import to_stored
from meshcut.storage.files import any_path
from meshcut.storage.kinds import bucket_url
from meshcut.storage.user_cache import cache_folder, write_cached

CHUNK_BYTES = 1 << 22
LEAST_CACHED_BYTES = 1 << 20
"""The hash of a file of at least this size is kept in the user's cache, so that a large corpus is read only once."""
SETTLED_AFTER_S = 2.0
"""The hash of a younger file is not kept, since another write in the same tick of the clock would not show."""
SAMPLED_RECORDS = 16
"""A dataset that is not in memory is identified by its length, and this many evenly spaced records."""
_SHUFFLE_ROUNDS = 4

Stamp = tuple[int, int, int, int]


def stamp_of(path: str) -> Stamp:
    """Returns numbers that change whenever a file is written to or replaced."""
    if bucket_url(path) and not isinstance(file := any_path(path), Path):
        return xxhash.xxh3_64_intdigest(file.found.version.e_tag.encode()), file.found.size, 0, 0
    status = os.stat(path)
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def hash_file(path: str) -> str:
    """Returns the hash of all of a file's bytes, from the user's cache if that has it."""

    def compute(path: str) -> str:
        hasher = xxhash.xxh3_128()
        with open(path, "rb") as file:
            while chunk := file.read(CHUNK_BYTES):
                hasher.update(chunk)
        return hasher.hexdigest()

    return remembered(path, "hashes", compute)


def remembered(path: str, kind: str, compute: Callable[[str], str]) -> str:
    """Returns 32 characters that are computed from a whole file, and caches them while the file is untouched."""
    _, size, _, changed_at_ns = stamp = stamp_of(path)
    name, entry = xxhash.xxh3_128_hexdigest(repr((bucket_url(path) or os.path.realpath(path), stamp)).encode()), None
    if size >= LEAST_CACHED_BYTES and time.time() - changed_at_ns / 1e9 > SETTLED_AFTER_S:
        with contextlib.suppress(OSError):
            entry = cache_folder(f"file-{kind}") / name
    with contextlib.suppress(OSError, ValueError):
        if entry and (text := entry.read_text())[:32] * 2 == text != "":
            return text[:32]
    fact = compute(path)
    with contextlib.suppress(OSError):
        if entry and stamp_of(path) == stamp:
            write_cached(entry, fact.encode() * 2)  # Twice, so that a torn or damaged entry shows.
    return fact


def hash_dataset(dataset: Any) -> int:
    """Returns a hash of the records at the roots of a dataset, which for Grain lie behind its transformations."""
    hasher = xxhash.xxh3_64()
    for root in roots_of(dataset):
        if isinstance(root, np.memmap) and root.filename and os.path.isfile(root.filename):
            hasher.update(f"{root.shape} {hash_file(str(root.filename))}".encode())
        elif isinstance(root, jax.Array) or (isinstance(root, np.ndarray) and not root.dtype.hasobject):
            _add_record(hasher, root)
        elif hasattr(root, "__len__") and hasattr(root, "__getitem__"):
            count, is_in_memory = len(root), isinstance(root, list | tuple | np.ndarray)
            hasher.update(b"%d" % count)
            for position in range(0, count, 1 if is_in_memory else max(count // SAMPLED_RECORDS, 1)):
                _add_record(hasher, root[position])
    return hasher.intdigest()


def shuffled(index: int, count: int, key: str) -> int:
    """Returns one element of a permutation of range(count), in constant memory and whatever the NumPy version.

    A Feistel network permutes a power of four. Applying it until the value is in range (cycle walking) does the rest.
    """
    half_bits = ((count - 1).bit_length() + 1) // 2
    mask = (1 << half_bits) - 1
    while True:
        left, right = index >> half_bits, index & mask
        for turn in range(_SHUFFLE_ROUNDS):
            noise = hashlib.blake2b(f"{key} {turn} {right}".encode(), digest_size=8).digest()
            left, right = right, left ^ (int.from_bytes(noise, "little") & mask)
        index = left << half_bits | right
        if index < count:
            return index


def is_from_grain(dataset: Any) -> bool:
    """Returns whether a dataset is one of Grain's, without importing that."""
    return any(kind.__module__.startswith("grain.") for kind in type(dataset).__mro__)


def roots_of(dataset: Any) -> Iterator[Any]:
    """Yields the sources behind a Grain dataset, or any other dataset itself."""
    if not is_from_grain(dataset):
        yield dataset
    elif parents := getattr(dataset, "parents", None):
        for parent in parents:
            yield from roots_of(parent)
    else:
        yield getattr(dataset, "_source", dataset)


def _add_record(hasher: Any, record: Any) -> None:
    """Hashes a record's arrays, numbers and text. Absolute paths are left out, since machines may differ in those."""
    for leaf in _leaves(record):
        if isinstance(leaf, jax.Array):
            leaf = np.asarray(to_stored(leaf))
        if isinstance(leaf, np.ndarray | np.generic) and not leaf.dtype.hasobject and leaf.dtype.kind not in "SU":
            hasher.update(repr(leaf.shape).encode())
            hasher.update(np.ascontiguousarray(leaf).reshape(-1).view(np.uint8).data)
        elif isinstance(leaf, int | float | bytes) or (isinstance(leaf, str) and not os.path.isabs(leaf)):
            hasher.update(b"%d:" % len(leaf) + leaf if isinstance(leaf, bytes) else f"{leaf!r},".encode())
        elif isinstance(leaf, np.ndarray) and leaf.dtype.kind in "SU":
            _add_record(hasher, leaf.tolist())
    hasher.update(b";")


def _leaves(record: Any) -> Iterator[Any]:
    """Yields a record's leaves, and those of its dataclasses. It goes no deeper, since objects may form a cycle."""
    for leaf in jax.tree.leaves(record):
        if dataclasses.is_dataclass(leaf):
            yield from jax.tree.leaves([getattr(leaf, field.name, None) for field in dataclasses.fields(leaf)])
        else:
            yield leaf
