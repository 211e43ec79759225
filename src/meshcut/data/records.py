"""Copies and hashes the records of a source, and cuts and joins whole batches by their rows."""

import copy
import dataclasses
import functools
import os
import statistics
import sys
from collections.abc import Iterable, Mapping
from typing import Any

import jax
import msgspec
import numpy as np
import xxhash

from meshcut.data.nests import leaves_in, map_nests
from meshcut.data.rows import Rows
from meshcut.ir.keys import to_stored

_NUMBERS = (int, float, np.number, np.bool_)
_SMALL_ROW_BYTES = 1 << 14
"""Larger rows are hashed one by one, since a copy of them all would cost more than it saves."""
_OF_NUMPY = (np.ndarray, np.generic)
_OBJECT_BYTES, _UNKNOWN_BYTES = 128, 1 << 20


def is_list_of_numbers(value: Any) -> bool:
    """Returns whether a value is a list like a tokenizer's, going by its ends."""
    return type(value) is list and bool(value) and isinstance(value[0], _NUMBERS) and isinstance(value[-1], _NUMBERS)


def detached(record: Any) -> Any:
    """Returns a copy of a record that shares no memory with it, since a dataset may reuse that for its next one."""
    if type(record) is dict:
        return {key: detached(value) for key, value in record.items()}
    if is_list_of_numbers(record):
        return record.copy()
    if isinstance(record, np.ndarray):
        return np.array(record)
    if isinstance(record, (*_NUMBERS, str, bytes)):
        return record
    if type(record) in (tuple, list):
        return type(record)(map(detached, record))
    if _is_tensor(record):
        return record.clone()
    return map_nests(_copy_of_leaf, record, is_leaf=is_list_of_numbers)


def _copy_of_leaf(leaf: Any) -> Any:
    if isinstance(leaf, np.ndarray):
        return np.array(leaf)
    if isinstance(leaf, list | bytearray):
        return leaf.copy()
    return leaf.clone() if _is_tensor(leaf) else leaf


def _is_tensor(leaf: Any) -> bool:
    return "torch" in sys.modules and isinstance(leaf, sys.modules["torch"].Tensor)


def bytes_in(record: Any) -> int:
    """Returns about how much memory a record takes. An object that cannot tell counts as a large one."""
    if type(record) is dict:
        return _OBJECT_BYTES + sum(map(bytes_in, record.values()))
    if hasattr(record, "nbytes"):
        return int(record.nbytes) + _OBJECT_BYTES
    if is_list_of_numbers(record):
        return _OBJECT_BYTES + 40 * len(record)
    if isinstance(record, Mapping | list | tuple):
        return _OBJECT_BYTES + sum(map(bytes_in, record.values() if isinstance(record, Mapping) else record))
    return sys.getsizeof(record) if isinstance(record, int | float | str | bytes | None) else _UNKNOWN_BYTES


def hash_record(record: Any, seed: int = 0) -> int:
    """Returns a hash of a record's arrays, numbers and text. Commits hold such hashes, so this must not change.

    Of an absolute path only the end counts, since machines may differ in the rest.
    """
    hasher = xxhash.xxh3_64(seed=seed)
    _add(hasher, record)
    return hasher.intdigest()


def is_hashed_whole(record: Any) -> bool:
    """Returns whether `hash_record` leaves out no part of a record."""
    return _add(xxhash.xxh3_64(), record)


def _add(hasher: xxhash.xxh3_64, value: Any) -> bool:
    """Returns whether all of the value has been added."""
    if type(value) is dict:
        return _add_all(hasher, map(value.__getitem__, sorted(value, key=str)))
    if is_list_of_numbers(value):
        hasher.update(_encoded(value))
    elif isinstance(value, _OF_NUMPY) and not value.dtype.hasobject and value.dtype.kind != "U":
        hasher.update(repr(value.shape).encode())
        hasher.update(value.tobytes())
    elif isinstance(value, int | float):
        hasher.update(f"{value!r},".encode())
    elif isinstance(value, bytes):
        hasher.update(b"%d:%b" % (len(value), value))
    elif isinstance(value, str | os.PathLike):
        text = os.fsdecode(value)
        kept = "/".join(text.split("/")[-2:]) if _is_path(text) else text
        return _add(hasher, kept.encode(errors="backslashreplace")) and kept == text
    elif isinstance(value, Mapping):
        return _add_all(hasher, (value[key] for key in sorted(value, key=str)))
    elif isinstance(value, list | tuple | np.ndarray):
        return _add_all(hasher, value.flat if isinstance(value, np.ndarray) else value)
    elif isinstance(value, jax.Array | Rows) or _is_tensor(value):
        return _add(hasher, _as_numpy(value))
    elif dataclasses.is_dataclass(value):
        return _add_all(hasher, (getattr(value, field.name, None) for field in dataclasses.fields(value)))
    elif hasattr(type(value), "__array_interface__"):  # An image has it.
        return _add(hasher, np.asarray(value))
    else:
        return value is None
    return True


def _add_all(hasher: xxhash.xxh3_64, values: Iterable[Any]) -> bool:
    is_whole = True
    for value in values:
        is_whole &= _add(hasher, value)
    return is_whole


def _encoded(numbers: list[Any]) -> bytes:
    try:
        return msgspec.msgpack.encode(numbers, enc_hook=hash_record)
    except OverflowError:  # An integer has over 64 bits.
        return repr(numbers).encode()


def _is_path(text: str) -> bool:
    return os.path.isabs(text) and "\n" not in text


def _as_numpy(leaf: Any) -> Any:
    """Returns an array's values, in a wider dtype if NumPy lacks its own."""
    if _is_tensor(leaf):
        dense = leaf.detach().to_dense().cpu()
        return (dense.float() if dense.is_floating_point() and dense.element_size() < 4 else dense).numpy()
    return np.asarray(to_stored(leaf)) if isinstance(leaf, jax.Array | Rows) else leaf


def count_rows(batch: Any) -> int:
    """Returns the first dimension that most arrays of a batch have. One without arrays counts as a single row."""
    sizes = [leaf.shape[0] for leaf in arrays_in(batch)]
    return (statistics.mode(sizes) or 1) if sizes else 1


def arrays_in(batch: Any) -> list[Any]:
    """Returns a batch's arrays that have rows. Those in containers that JAX does not open are a last resort."""
    plain = [leaf for leaf in jax.tree.leaves(batch) if getattr(leaf, "shape", ())]
    return plain or [leaf for leaf in leaves_in(batch) if getattr(leaf, "shape", ())]


def has_rows(leaf: Any, count: int) -> bool:
    """Returns whether a leaf has a row for each example. A list of numbers or strings has, and may become an array."""
    if isinstance(leaf, list | tuple):
        return len(leaf) == count and all(map(np.isscalar, leaf))
    return tuple(getattr(leaf, "shape", ()))[:1] == (count,)


def digests_of_rows(batch: Any, digest: int) -> list[int]:
    """Returns a running hash after each row of a batch. It does not depend on where batches begin and end."""
    count = count_rows(arrays := arrays_in(batch))
    columns = [_as_numpy(leaf) for leaf in arrays if has_rows(leaf, count)]
    if not columns:
        return [hash_record(batch, digest)]
    is_plain = all(type(x) is np.ndarray and x.dtype.kind in "biufc" and x.dtype.isnative for x in columns)
    is_plain = is_plain and sum(x.nbytes for x in columns) < _SMALL_ROW_BYTES * count
    if is_plain and max(columns[0].ndim, columns[-1].ndim) > 1:  # Otherwise a row is hashed as a list of numbers.
        return [digest := xxhash.xxh3_64_intdigest(row, digest) for row in _as_hashed(columns, count)]
    return [digest := hash_record([column[row] for column in columns], digest) for row in range(count)]


def _as_hashed(columns: list[np.ndarray], count: int) -> np.ndarray:
    """Returns the bytes that `_add` would take in for each row."""
    parts = []
    for column in columns:
        parts.append(np.frombuffer(repr(column.shape[1:]).encode() * count, np.uint8).reshape(count, -1))
        parts.append(np.ascontiguousarray(column).reshape(count, column.size // count).view(np.uint8))
    return np.concatenate(parts, axis=1)


def joined(first: Any, skipped: int, second: Any) -> Any:
    """Returns the rows of one batch after the `skipped` ones, followed by as many of the next batch's."""
    count = count_rows(first)

    def join(one: Any, other: Any) -> Any:
        if not has_rows(one, count):
            return one
        rows = list(one) if isinstance(one, list | tuple) else _writable(one)
        rows[:-skipped], rows[-skipped:] = one[skipped:], other[:skipped]
        return rows

    return map_nests(join, first, second, is_leaf=lambda leaf: has_rows(leaf, count))


def without_first_rows(batch: Any, skipped: int) -> Any:
    """Returns the rest of a batch."""
    is_cut = functools.partial(has_rows, count=count_rows(batch))
    return map_nests(lambda leaf: leaf[skipped:] if is_cut(leaf) else leaf, batch, is_leaf=is_cut)


def _writable(leaf: Any) -> Any:
    if _is_tensor(leaf):
        return leaf.clone()
    return np.array(leaf) if isinstance(leaf, jax.Array | Rows) else copy.deepcopy(leaf)
