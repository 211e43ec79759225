"""Carries the batches of whole data sets from a machine's batch loader to its workers, through one in-memory file.

A set may be far larger than memory, so its batches cannot wait in the ring of the steps (ring.py). They have a short
ring of their own, which the loader fills on demand:

    | a request for each worker | a header for each entry | the entries |

Each worker writes which batch it needs next, counting through all the evaluations of its generation. The loader keeps
`DEPTH` batches ready from the slowest worker's on. All that it needs is in the file, so one that dies is replaced
without an abort.
"""

import os
import zlib
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple, TypeVar

import msgspec
import numpy as np

from meshcut.backends.executable import LAST_BATCH, SET_PREFIX, Bundle, Leaf
from meshcut.errors import MeshcutError
from meshcut.runtime.input.ring import BlockLayout

T = TypeVar("T")

DEPTH = 4
MOST_TRIES = 3
"""A batch that has ended this many loaders counts as one that raised an error."""
LONGEST_POLL_S = 0.02
"""Both ends look at the file ever less often while they wait, but at least this often."""
_RECORD_BYTES = 8192


class SetBatch(NamedTuple):
    """One batch of a named data set, and the compiled function that takes it."""

    name: str
    number: int
    function: str


def batch_at(position: int, lengths: Mapping[str, int], bundle: Bundle) -> SetBatch:
    """Returns the batch at a position in the endless repetition of all the sets, given their numbers of batches."""
    number = position % sum(lengths.values())
    for name, length in lengths.items():
        if number < length:
            has_own = number == length - 1 and SET_PREFIX + name + LAST_BATCH in bundle.functions
            return SetBatch(name, number, SET_PREFIX + name + LAST_BATCH * has_own)
        number -= length
    raise AssertionError(position)


class _Request(msgspec.Struct, array_like=True):
    generation: int
    plan_hash: str
    ranks: tuple[int, ...]
    position: int


class _Header(msgspec.Struct, array_like=True):
    generation: int
    position: int
    tries: int = 0
    is_ready: bool = False
    error: str | None = None


class _Feed:
    """The arrangement of the file. A record has a checksum, since it may be read while it is written."""

    def __init__(self, path: str, workers: int, lengths: Mapping[str, int]) -> None:
        self._file, self._workers, self._lengths = os.open(path, os.O_RDWR), workers, lengths

    def _write(self, index: int, record: _Request | _Header) -> None:
        data = msgspec.msgpack.encode(record)
        os.pwrite(self._file, len(data).to_bytes(4) + zlib.crc32(data).to_bytes(4) + data, index * _RECORD_BYTES)

    def _read(self, index: int, kind: type[T]) -> T | None:
        record = os.pread(self._file, _RECORD_BYTES, index * _RECORD_BYTES)
        data = record[8 : 8 + int.from_bytes(record[:4])]
        return msgspec.msgpack.decode(data, type=kind) if data and zlib.crc32(data).to_bytes(4) == record[4:8] else None

    def _header(self, generation: int, position: int) -> _Header:
        found = self._read(self._workers + position % DEPTH, _Header)
        is_current = found and (found.generation, found.position) == (generation, position)
        return found if found and is_current else _Header(generation, position)

    def _entry(self, bundle: Bundle, ranks: Sequence[int], position: int) -> tuple[int, BlockLayout]:
        """Returns where a batch is, and how its blocks are arranged."""
        largest = max(sum(leaf.block_bytes for leaf in bundle.batch_of(each)) for each in bundle.evaluations)
        start = (self._workers + DEPTH) * _RECORD_BYTES + position % DEPTH * len(ranks) * largest
        return start, BlockLayout(bundle.batch_of(batch_at(position, self._lengths, bundle).function), ranks)


class FeedReader(_Feed):
    """A worker's end of the feed."""

    _request = _Request(0, "", (), 0)

    def poll(self, generation: int, bundle: Bundle, ranks: tuple[int, ...], rank: int) -> list[np.ndarray] | None:
        """Returns a rank's blocks of the generation's next batch, or None if the loader has yet to make it."""
        if self._request.generation != generation:
            self._request = _Request(generation, bundle.plan_hash, ranks, 0)
            self._write(ranks.index(rank), self._request)
        header = self._header(generation, self._request.position)
        if header.error:
            raise MeshcutError(header.error)
        if not header.is_ready:
            return None
        start, layout = self._entry(bundle, ranks, header.position)
        blocks = layout.read(self._file, start, rank)
        self._request.position += 1
        self._write(ranks.index(rank), self._request)
        return blocks


class FeedWriter(_Feed):
    """The loader's end of the feed."""

    def serve(self, bundles: Sequence[Bundle], make: Callable[[SetBatch, Sequence[Leaf]], Mapping[str, Any]]) -> bool:
        """Makes the first batch that is wanted and missing, and returns whether there was one."""
        if (first := self._read(0, _Request)) is None:
            return False
        others = (self._read(index, _Request) for index in range(len(first.ranks)))
        slowest = min(each.position if each and each.generation == first.generation else 0 for each in others)
        headers = (self._header(first.generation, position) for position in range(slowest, slowest + DEPTH))
        header = next((each for each in headers if not each.is_ready), None)
        bundle = next((each for each in bundles if each.plan_hash == first.plan_hash), None)
        if header is None or header.error or bundle is None:
            return False
        batch, index = batch_at(header.position, self._lengths, bundle), self._workers + header.position % DEPTH
        header.tries += 1
        self._write(index, header)
        try:
            if header.tries > MOST_TRIES:
                raise MeshcutError(f"the batch loader died {MOST_TRIES} times while it was making it")
            start, layout = self._entry(bundle, first.ranks, header.position)
            layout.write(self._file, start, make(batch, bundle.batch_of(batch.function)))
            header.is_ready = True
        except Exception as error:  # A lazy leaf runs the job's code only as it is written.
            header.error = f'cannot make batch {batch.number} of the evaluation "{batch.name}": {error}'[:1500]
        self._write(index, header)
        return True
