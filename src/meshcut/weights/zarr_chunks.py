"""Reads an array of an Orbax checkpoint as a stream, within a few megabytes, however large its chunks are.

Orbax stores an array in Zarr chunks, each of which is one Zstandard frame and may be the whole array. TensorStore can
only unpack a chunk whole, which no worker has room for. So the command only asks it where the chunks are (see
zarr_layout.py), and writes that down as a table. A reader unpacks the chunks that meet its box a strip at a time.
"""

import io
import mmap
from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import zstandard

from meshcut.commits.disk import Bytes, Disk
from meshcut.commits.retries import with_retries
from meshcut.commits.shards.shard_file import STRIP_BYTES
from meshcut.errors import BadInput
from meshcut.sharding import Box, boxes

LARGEST_WINDOW_BYTES = 1 << 21
"""The history that unpacking a chunk may keep. This is enough for Zstandard's levels up to 8, and Orbax uses 1 or 3."""


class Extent(msgspec.Struct, frozen=True, array_like=True):
    """A range of bytes in a file, whose path is relative to the checkpoint."""

    file: str
    offset: int
    length: int


class Chunk(msgspec.Struct, frozen=True, array_like=True):
    """Some elements of an array, in row-major order."""

    box: Box
    """At the array's edge it reaches beyond, and holds padding there."""
    stored: Extent | bytes | None
    """Where its bytes are, or the bytes themselves if Orbax keeps them in its index. None stands for zeros."""
    is_compressed: bool


def encode_table(chunks: Iterable[Chunk]) -> memoryview:
    """Returns an array's chunks as compressed lines of JSON, so that a reader holds only one of them at a time."""
    return memoryview(zstandard.compress(msgspec.json.Encoder().encode_lines(chunks), 1))


class ChunkedArray(NamedTuple):
    """A `StoredArray` in an Orbax checkpoint."""

    path: Path
    place: str
    shape: tuple[int, ...]
    dtype: str
    table: memoryview
    disk: Disk

    def read(self, box: Box, out: np.ndarray) -> None:
        """Reads a box into the front of `out`, converting it to the dtype of `out`."""
        for part, values in self._parts(box):
            boxes.convert(values, boxes.view(out, box, part))

    def pieces(self) -> Iterator[Bytes]:
        """Yields the whole array's bytes, a few at a time and chunk by chunk."""
        return (boxes.raw_bytes(values) for _, values in self._parts(boxes.whole(self.shape)))

    def _parts(self, box: Box) -> Iterator[tuple[Box, np.ndarray]]:
        """Yields small boxes that together make up this one, with their values."""
        packed: Any = _TableReader(self.table)
        table: Any = zstandard.ZstdDecompressor().stream_reader(packed)
        unpacker = zstandard.ZstdDecompressor(max_window_size=LARGEST_WINDOW_BYTES)
        for chunk in map(msgspec.json.Decoder(Chunk).decode, io.BufferedReader(table)):
            if (wanted := boxes.overlap(chunk.box, box)) is None:
                continue
            try:
                yield from self._unpack(chunk, wanted, unpacker)
            except (zstandard.ZstdError, EOFError) as error:
                raise BadInput(
                    f"Cannot read the Orbax checkpoint {self.path}: in {self.place}{boxes.describe(chunk.box)}, "
                    f"{error}. Name one that is whole, and the same on every machine."
                ) from None

    def _unpack(
        self, chunk: Chunk, wanted: Box, unpacker: zstandard.ZstdDecompressor
    ) -> Iterator[tuple[Box, np.ndarray]]:
        """Unpacks a chunk from its start, for as far as it has wanted elements."""
        stored, remaining = chunk.stored, boxes.volume(wanted)
        stream: Any = (
            _ExtentReader(self.path, stored, self.disk) if isinstance(stored, Extent) else io.BytesIO(stored or b"")
        )
        unpacked = unpacker.stream_reader(stream) if chunk.is_compressed else stream
        for strip in boxes.strips(chunk.box, STRIP_BYTES // np.dtype(self.dtype).itemsize):
            values = np.zeros(boxes.extents(strip), self.dtype)
            unfilled = boxes.raw_bytes(values)
            while unfilled and stored is not None:
                if not (count := unpacked.readinto(unfilled)):
                    raise EOFError("the data ends early")
                unfilled = unfilled[count:]
            if (part := boxes.overlap(strip, wanted)) is not None:
                yield part, boxes.view(values, strip, part)
                remaining -= boxes.volume(part)
            if not remaining and wanted != chunk.box:
                return
        if stored is not None and unpacked.read(1):
            raise EOFError("the data is longer than its shape")


class _TableReader(io.RawIOBase):
    """Reads a table without leaving it resident, if it is in a mapped file. Its chunks can add up to any size."""

    def __init__(self, table: memoryview) -> None:
        self._unread = table

    def readinto(self, buffer: memoryview) -> int:  # type: ignore[override]
        piece, self._unread = self._unread[: len(buffer)], self._unread[len(buffer) :]
        buffer[: len(piece)] = piece
        if isinstance(piece.obj, mmap.mmap):
            piece.obj.madvise(mmap.MADV_DONTNEED)
        return len(piece)


class _ExtentReader(io.RawIOBase):
    def __init__(self, directory: Path, extent: Extent, disk: Disk) -> None:
        self._read_into = partial(disk.read_into, directory / extent.file)
        self._position, self._end = extent.offset, extent.offset + extent.length

    def readinto(self, buffer: memoryview) -> int:  # type: ignore[override]
        room = memoryview(buffer)[: self._end - self._position]
        count = with_retries(partial(self._read_into, self._position, room))
        self._position += count
        return count
