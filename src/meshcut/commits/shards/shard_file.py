"""The format of a shard: a safetensors file with one tensor for each piece that a rank saves.

Each piece is cut into strips of at most 256 KiB, and the checksums form a two-level Merkle tree. So any strip can be
read and verified without the rest of the file.

    commit record   holds the checksum of the header, which is "the shard's checksum"
    header          holds the checksum of every strip, in its metadata
    data            is the strips, one after another
"""

import functools
import itertools
import math
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple, Protocol

import numpy as np
import xxhash

from meshcut.commits import safetensors_header
from meshcut.commits.disk import Bytes, rotating_buffers
from meshcut.commits.failures import BadCopy
from meshcut.commits.records import NO_FILE
from meshcut.commits.schema import Piece
from meshcut.sharding import Box, boxes

STRIP_BYTES = 1 << 18
SCRATCH_BYTES = 4 * STRIP_BYTES
"""The most array data that saving or restoring holds beside the caller's buffers."""
_HEX_DIGITS = 16


class Source(Protocol):
    """The bytes of one copy of a shard, on this machine or on another."""

    @property
    def place(self) -> str:
        """Where the copy is, for error messages."""

    def size(self) -> int:
        """Returns the length of the file, or raises BadCopy."""

    def read_into(self, offset: int, buffer: memoryview) -> None:
        """Fills the buffer from `offset` on, or raises BadCopy."""


class ReadAhead:
    """A `Source` that answers small reads from one larger read of another source, which saves round trips."""

    def __init__(self, source: Source, ahead_bytes: int) -> None:
        self.place = source.place
        self.size = functools.cache(source.size)
        self._source = source
        self._ahead_bytes = ahead_bytes
        self._start, self._held = 0, memoryview(b"")

    def read_into(self, offset: int, buffer: memoryview) -> None:
        """Fills the buffer from `offset` on, or raises BadCopy."""
        held = self._held[offset - self._start :][: len(buffer)] if offset >= self._start else self._held[:0]
        buffer[: len(held)] = held
        if not (rest := buffer[len(held) :]):
            return
        offset += len(held)
        length = min(self._ahead_bytes, self.size() - offset)
        if len(rest) >= length:
            self._source.read_into(offset, rest)
            return
        self._source.read_into(offset, ahead := memoryview(bytearray(length)))
        self._start, self._held = offset, ahead
        rest[:] = ahead[: len(rest)]


def encode(
    pieces: Sequence[Piece], arrays: Sequence[np.ndarray], *, metadata: dict[str, str] | None = None
) -> tuple[int, Iterator[Bytes]]:
    """Returns a shard's checksum, and an iterator over its bytes that reads from `arrays` as it goes."""

    def content() -> Iterator[Bytes]:
        yield header
        for piece, array in zip(pieces, arrays, strict=True):
            yield from bytes_of(piece, array)

    checksums = {piece.name: "".join(_checksums_of(piece, array)) for piece, array in zip(pieces, arrays, strict=True)}
    header = safetensors_header.encode_header(
        ((piece.name, piece.leaf.dtype, boxes.extents(piece.box)) for piece in pieces), checksums | (metadata or {})
    )
    return _header_checksum(header), content()


def bytes_of(piece: Piece, array: np.ndarray) -> Iterable[memoryview]:
    """Returns a piece's bytes in the order of its file. It copies at most a strip at a time."""
    return [boxes.raw_bytes(array)] if array.flags.c_contiguous else _strips_of(piece, array)


def _strips_of(piece: Piece, array: np.ndarray) -> Iterator[memoryview]:
    for strip in boxes.strips(piece.box, STRIP_BYTES // piece.leaf.itemsize):
        yield boxes.raw_bytes(boxes.view(array, piece.box, strip))


def _checksums_of(piece: Piece, array: np.ndarray) -> Iterator[str]:
    return map(xxhash.xxh3_64_hexdigest, _strips_of(piece, array))


class ShardFile:
    """An open copy of a shard, whose header has been verified against the commit's `checksum`.

    The constructor and every method raise BadCopy if the copy is not what was committed.
    """

    def __init__(self, source: Source, checksum: int) -> None:
        self._source = source
        self._checksum = checksum
        self.size = source.size()
        header = _read_header(source, self.size, checksum)
        self._data_start = len(header)
        self._tensors, self._checksums = safetensors_header.decode_header(header[safetensors_header.LENGTH.size :])
        expected = self._data_start + max(tensor.data_offsets[1] for tensor in self._tensors.values())
        if self.size != expected:
            raise BadCopy(f"has {self.size} bytes, not {expected}")

    @property
    def metadata(self) -> dict[str, str]:
        """The header's metadata."""
        return self._checksums

    def has(self, piece: Piece) -> bool:
        """Returns whether the piece is in this file. Otherwise it is in one of the commit's bases."""
        return piece.name in self._tensors

    def seems_to_hold(self, piece: Piece, array: np.ndarray) -> bool:
        """Returns whether the header has the checksums of these values. It reads nothing."""
        stored = self._checksums.get(piece.name, "")
        return all(stored.startswith(each, at * _HEX_DIGITS) for at, each in enumerate(_checksums_of(piece, array)))

    def read(self, piece: Piece, box: Box, out: np.ndarray) -> None:
        """Copies the elements of the piece that lie in `box` into `out`, an array that holds `box`."""
        strips = [each for each in self._strips(piece.name, piece.box, piece.leaf.itemsize) if _meets(each.box, box)]
        inner = [each for each in strips if boxes.overlap(each.box, box) == each.box]
        if inner and (joint := _joint_box(inner)) is not None and boxes.view(out, box, joint).flags.c_contiguous:
            self._read_adjacent(inner, boxes.raw_bytes(boxes.view(out, box, joint)))
            strips = [each for each in strips if not inner[0].start <= each.start < inner[-1].stop]
        for strip in strips:
            if (shared := boxes.overlap(strip.box, box)) is not None:
                scratch = np.empty(boxes.extents(strip.box), piece.leaf.dtype)
                self._read_adjacent([strip], boxes.raw_bytes(scratch))
                boxes.view(out, box, shared)[...] = boxes.view(scratch, strip.box, shared)

    def content(self, batch_bytes: int = STRIP_BYTES) -> Iterator[memoryview]:
        """Yields the whole file in verified batches. Each is overwritten by the one after the next."""
        yield memoryview(_read_header(self._source, self.size, self._checksum))
        buffers = rotating_buffers(min(max(batch_bytes, STRIP_BYTES), self.size))
        batch: list[_Strip] = []
        for strip in self._all_strips():
            if batch and strip.stop - batch[0].start > batch_bytes:
                yield self._read_adjacent(batch, next(buffers))
                batch = []
            batch.append(strip)
        yield self._read_adjacent(batch, next(buffers))

    def verify(self, batch_bytes: int = STRIP_BYTES) -> None:
        """Reads the whole file, and checks every checksum."""
        for _ in self.content(batch_bytes):
            pass

    def hash_pieces(self, seed: int) -> dict[str, int]:
        """Reads and checks the whole file, and returns the XXH3-128 of each piece by name."""
        scratch, hashes = memoryview(bytearray(STRIP_BYTES)), {}
        for name, strips in itertools.groupby(self._all_strips(), lambda strip: strip.tensor):
            running = xxhash.xxh3_128(seed=seed)
            for strip in strips:
                running.update(self._read_adjacent([strip], scratch))
            hashes[name] = running.intdigest()
        return hashes

    def _all_strips(self) -> Iterator["_Strip"]:
        for name, tensor in self._tensors.items():
            start, stop = tensor.data_offsets
            yield from self._strips(name, boxes.whole(tensor.shape), (stop - start) // math.prod(tensor.shape))

    def _strips(self, name: str, box: Box, itemsize: int) -> Iterator["_Strip"]:
        start = self._data_start + self._tensors[name].data_offsets[0]
        for index, strip in enumerate(boxes.strips(box, STRIP_BYTES // itemsize)):
            stop = start + boxes.volume(strip) * itemsize
            yield _Strip(
                name, strip, start, stop, self._checksums[name][index * _HEX_DIGITS : (index + 1) * _HEX_DIGITS]
            )
            start = stop

    def _read_adjacent(self, strips: Sequence["_Strip"], out: memoryview) -> memoryview:
        """Reads and verifies strips that follow one another in the file, with one call to the source."""
        base = strips[0].start
        out = out[: strips[-1].stop - base]
        self._source.read_into(base, out)
        for strip in strips:
            if xxhash.xxh3_64_hexdigest(out[strip.start - base : strip.stop - base]) != strip.checksum:
                raise BadCopy(f"fails its checksum in {strip.tensor}")
        return out


class _Strip(NamedTuple):
    """The part of a tensor that one checksum covers."""

    tensor: str
    box: Box
    start: int
    stop: int
    """The offset in the file at which the strip ends, as `start` is the one at which it begins."""
    checksum: str


def _meets(one: Box, other: Box) -> bool:
    return boxes.overlap(one, other) is not None


def _joint_box(strips: Sequence[_Strip]) -> Box | None:
    """Returns the box that some strips make up, if they follow one another in the file and do make up a box."""
    joint = tuple((start, stop) for (start, _), (_, stop) in zip(strips[0].box, strips[-1].box, strict=True))
    fits = all(boxes.overlap(each.box, joint) == each.box for each in strips)
    fills = fits and boxes.volume(joint) == sum(boxes.volume(each.box) for each in strips)
    return joint if fills and all(one.stop == after.start for one, after in itertools.pairwise(strips)) else None


def checksum_of(source: Source) -> int:
    """Returns the checksum that a copy's header has, or raises BadCopy unless the copy is as long as that says."""
    checksum = _checksum_in_parts(source, _header_length(source, source.size()))
    try:
        ShardFile(source, checksum)
    except ValueError:
        raise BadCopy("has a damaged header") from None
    return checksum


def _header_length(source: Source, size: int) -> int:
    prefix = bytearray(safetensors_header.LENGTH.size)
    source.read_into(0, memoryview(prefix))
    length: int = len(prefix) + safetensors_header.LENGTH.unpack(prefix)[0]
    if length > min(size, safetensors_header.MAX_HEADER_BYTES):
        raise BadCopy("has a damaged header")
    return length


def _read_header(source: Source, size: int, checksum: int) -> bytearray:
    """Returns the header with its length prefix, once it is verified."""
    length = _header_length(source, size)
    if length > SCRATCH_BYTES and _checksum_in_parts(source, length) != checksum:
        raise BadCopy("has a damaged header")
    prefix = bytearray(safetensors_header.LENGTH.pack(length - safetensors_header.LENGTH.size))
    header = prefix.ljust(length, b"\0")
    source.read_into(len(prefix), memoryview(header)[len(prefix) :])  # Reading on costs a bucket no new request.
    if _header_checksum(header) != checksum:
        raise BadCopy("is damaged, or is not the shard that was committed")
    return header


def _checksum_in_parts(source: Source, length: int) -> int:
    """Hashes a header in small parts, so that a damaged length cannot break a worker's memory bound."""
    running, scratch = xxhash.xxh3_64(), memoryview(bytearray(min(length, STRIP_BYTES)))
    for start in range(0, length, STRIP_BYTES):
        source.read_into(start, part := scratch[: length - start])
        running.update(part)
    return _as_checksum(running.intdigest())


def _header_checksum(header: Bytes) -> int:
    return _as_checksum(xxhash.xxh3_64_intdigest(header))


def _as_checksum(digest: int) -> int:
    """Returns the digest as a checksum, which is never `NO_FILE`."""
    return digest or NO_FILE + 1
