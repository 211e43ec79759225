"""Finds where the tokens of a file are, from what its header or its index says.

    .npy        NumPy's header gives the dtype and the shape
    llm.c       256 int32s come first: a magic number, a version and the number of tokens
    Megatron    X.bin is raw, and X.idx gives its dtype, and the length and offset of each sequence
    Dolma       X.npy is raw despite its name, and X.csv.gz gives the first and last token of each document
    Modalities  12 bytes give the size of the tokens and the width of each, and a pickled index follows the tokens
    raw         nothing says, as in nanoGPT's files, so the user's `dtype` does

Whatever is stated is checked against the file's size, so a file that is cut off is never read as a shorter one.
"""

import collections
import csv
import gzip
import math
import os
import struct
import zlib
from typing import TYPE_CHECKING, BinaryIO, Literal, NamedTuple

import numpy as np

from meshcut.data.corpus import remembered
from meshcut.data.tokens import sniffing
from meshcut.errors import BadInput
from meshcut.storage.files import AnyPath, any_path, size_of
from meshcut.storage.kinds import bucket_url

if TYPE_CHECKING:
    from meshcut.storage.cloud.paths import ObjectPath

INDEX_SUFFIXES = {".bin": ".idx", ".npy": ".csv.gz"}
"""The suffix of the index that may lie beside a file of each suffix."""

_HEAD_BYTES = 4096
_LLMC_HEADER_BYTES = 1024
_LLMC_MAGICS = {20240520: 1, 20240801: 7}
"""The version that goes with each magic number."""
_MODALITIES_HEADER = struct.Struct("<QI")
_MEGATRON_MAGIC = b"MMIDIDX\0\0" + struct.pack("<Q", 1)
_MEGATRON_HEADER = struct.Struct("<17xBQQ")
_MEGATRON_DTYPES = {1: "u1", 2: "i1", 3: "<i2", 4: "<i4", 5: "<i8", 8: "<u2", 9: "<u4", 10: "<u8"}


class TokenFile(NamedTuple):
    """An array of tokens in a file. It has one dimension, or two if each row is a sequence."""

    path: str
    format: str
    dtype: np.dtype[np.integer]
    shape: tuple[int, ...]
    offset: int = 0
    order: Literal["C", "F"] = "C"
    remote: "ObjectPath | None" = None
    """The object, if the path is a URL."""
    likeness: str = ""
    """What its first numbers look like, if not like the tokens of a text."""
    first_mean: float = 0.0
    """The mean of its first numbers, if it is raw or NumPy's."""

    def total(self) -> int:
        """Returns the sum of all its numbers, which it reads at once."""
        try:
            with (self.remote or any_path(self.path)).open("rb") as stream:
                stream.seek(self.offset)
                return int(np.frombuffer(stream.read(), self.dtype).sum())
        except (OSError, ValueError) as error:
            raise BadInput(f"Cannot read tokens from {self.path}: {error}.") from None

    def count_sequences(self, length: int) -> int:
        """Returns how many sequences of `length` inputs the file holds."""
        if len(self.shape) == 1:
            return max(self.shape[0] - 1, 0) // length
        if (width := self.shape[1]) != length + 1:
            raise BadInput(
                f"{self.path} has rows of {width} tokens, and a sequence of length={length} takes {length + 1}, with "
                f"its last target. Give length={width - 1}, or save the array flat if it is one stream of tokens."
            )
        return self.shape[0]

    def range_of(self, number: int, length: int) -> tuple[int, int]:
        """Returns the offsets at which a sequence starts and stops. In a stream, neighbours share a token."""
        start = self.offset + number * (length + len(self.shape) - 1) * self.dtype.itemsize
        return start, start + (length + 1) * self.dtype.itemsize

    def read_sequences(self, numbers: list[int], length: int) -> np.ndarray:
        """Returns the `length + 1` tokens of each of these sequences. The file does not stay open."""
        try:
            if self.order == "F":  # The tokens of a sequence lie apart.
                return np.array(np.memmap(self.path, self.dtype, "r", self.offset, self.shape, self.order)[numbers])
            tokens = np.empty((len(numbers), length + 1), self.dtype)
            with open(self.path, "rb", buffering=0) as file:
                for row, number in zip(tokens, numbers, strict=True):
                    if os.preadv(file.fileno(), [row], self.range_of(number, length)[0]) < row.nbytes:
                        raise ValueError("it ends early")
            return tokens
        except (OSError, ValueError) as error:
            raise BadInput(f"Cannot read tokens from {self.path}: {error}. Put the file back as it was.") from None


def matches_folder(pattern: str, folder: str) -> BadInput:
    """Returns the refusal of a pattern that would silently leave out the files in a folder."""
    return BadInput(f"{pattern} matches the folder {folder}. Name only files, or use ** to look into folders.")


def index_of(path: str) -> str | None:
    """Returns the path of the index beside a file, if there is one."""
    stem, suffix = os.path.splitext(path)
    if suffix not in INDEX_SUFFIXES:
        return None
    index = stem + INDEX_SUFFIXES[suffix]
    return index if (any_path(index).is_file() if bucket_url(index) else os.path.lexists(index)) else None


def describe_file(path: str, dtype: np.dtype[np.integer] | None, listed: "AnyPath | None" = None) -> TokenFile:
    """Reads a file's header or index. `dtype` is that of a file with neither."""
    try:
        with (source := listed or any_path(path)).open("rb") as file:
            head, size = file.read(_HEAD_BYTES), size_of(source)
            if head.startswith(np.lib.format.MAGIC_PREFIX):
                return _with_likeness(_numpy(path, file, size), head, source)
        sniffing.refuse_placeholder(head)
        if int.from_bytes(head[:4], "little") in _LLMC_MAGICS:
            return _llmc(path, head, size)
        if index := index_of(path):
            found = _megatron(path, index, size, dtype) if path.endswith(".bin") else _dolma(path, index, size)
            if found:
                return found
        with source.open("rb") as file:
            if packed := _modalities(path, head, size, file):
                return packed
            raw = _raw(path, head, size, dtype)
            sniffing.refuse_framing(file, head, size, raw.dtype.itemsize)
        return _with_likeness(raw, head, source)
    except (OSError, ValueError) as error:
        raise BadInput(f"Cannot read tokens from {path}: {error}.") from None


def _with_likeness(file: TokenFile, head: bytes, source: "AnyPath") -> TokenFile:
    """The head may be all padding, so a file that looks like no text is judged by much more of it."""

    def numbers(data: bytes) -> np.ndarray:
        data = data[file.offset :]
        return np.frombuffer(data, file.dtype, len(data) // file.dtype.itemsize)

    first, count = numbers(head), math.prod(file.shape)
    file = file._replace(first_mean=float(first.mean()) if first.size else 0.0)
    if file.order != "C" or not sniffing.likeness(first, count):
        return file
    with source.open("rb") as stream:
        return file._replace(likeness=sniffing.likeness(numbers(stream.read(256 * _HEAD_BYTES)), count))


def _numpy(path: str, file: BinaryIO, size: int) -> TokenFile:
    file.seek(0)
    try:
        is_short = np.lib.format.read_magic(file) == (1, 0)
        read_header = np.lib.format.read_array_header_1_0 if is_short else np.lib.format.read_array_header_2_0
        stored_shape, is_fortran, dtype = read_header(file)
        excess = size - file.tell() - math.prod(stored_shape) * dtype.itemsize
        if dtype.hasobject or min((excess, *stored_shape)) < 0:
            raise ValueError(f"its header gives {dtype}{list(stored_shape)}")
    except Exception as error:  # NumPy parses the header as Python, and so fails in many ways.
        raise ValueError(f"it is cut off, damaged or holds objects ({error}). Write it again, as integers") from None
    if dtype.kind not in "iu":
        raise ValueError(f"it holds {dtype}. Tokens must be integers")
    if excess:
        raise ValueError(f"{excess:,} bytes follow its array. Save one array to a file")
    shape = tuple(extent for extent in stored_shape if extent != 1) if all(stored_shape) else (0,)
    if len(shape) > 2:
        raise ValueError(f"its shape is {list(stored_shape)}. Save it flat, or with one sequence to a row")
    return TokenFile(path, "NumPy", dtype, shape or (1,), file.tell(), "F" if is_fortran and len(shape) > 1 else "C")


def _llmc(path: str, head: bytes, size: int) -> TokenFile:
    if size < _LLMC_HEADER_BYTES:
        raise ValueError("it is cut off within its llm.c header. Copy or write it again")
    magic, version, count = struct.unpack_from("<IiI", head)
    if version != _LLMC_MAGICS[magic]:
        raise ValueError(f"its llm.c header has the unknown version {version}. Convert it to a .npy file")
    dtype = np.dtype("<u2" if version == 1 else "<u4")
    _require_size(size, _LLMC_HEADER_BYTES + count * dtype.itemsize, f"its llm.c header ({count:,} of {dtype})")
    return TokenFile(path, "llm.c", dtype, (count,), _LLMC_HEADER_BYTES)


def _modalities(path: str, head: bytes, size: int, file: BinaryIO) -> TokenFile | None:
    """The header has no magic number, so it counts only if a pickle begins where it says that the tokens end."""
    start = _MODALITIES_HEADER.size
    token_bytes, width = _MODALITIES_HEADER.unpack_from(head.ljust(start, b"\0"))
    if width in (1, 2, 4) and token_bytes % width == 0 and sniffing.has_pickle_at(file, start + token_bytes, size):
        return TokenFile(path, "Modalities", np.dtype(f"<u{width}"), (token_bytes // width,), start)
    if path.endswith(".pbin") and width in (1, 2, 4) and start + token_bytes >= size:
        raise ValueError(f"it is cut off: its header promises {token_bytes:,} bytes and an index. Copy it again")
    return None


def _megatron(path: str, index: str, size: int, declared: np.dtype[np.integer] | None) -> TokenFile | None:
    """Reads the ends of the index. It returns None for another tool's index, if the user has declared the dtype."""
    with (source := any_path(index)).open("rb") as file:
        header, index_size = file.read(_MEGATRON_HEADER.size), size_of(source)
        if len(header) < _MEGATRON_HEADER.size or not header.startswith(_MEGATRON_MAGIC):
            if declared:
                return None
            raise ValueError(f"{index} is not a memory-mapped index of Megatron's. Copy it again, or give `dtype`")
        code, sequences, documents = _MEGATRON_HEADER.unpack(header)
        if code not in _MEGATRON_DTYPES:
            raise ValueError(f"{index} gives the dtype code {code}, which is not an integer's. Tokens must be integers")
        dtype, lengths_at = np.dtype(_MEGATRON_DTYPES[code]), _MEGATRON_HEADER.size
        if index_size == lengths_at - 8 + 12 * sequences:  # Fairseq's, from which Megatron's came, has no documents.
            lengths_at -= 8
        elif index_size < lengths_at + 12 * sequences + 8 * documents:
            raise ValueError(f"its index {index} is cut off. Copy or write it again")
        end = 0
        if sequences:
            file.seek(lengths_at + 4 * sequences - 4)
            (last_length,) = struct.unpack("<i", file.read(4))
            file.seek(lengths_at + 12 * sequences - 8)
            (last_offset,) = struct.unpack("<q", file.read(8))
            end = last_offset + last_length * dtype.itemsize
    _require_size(size, end, index)
    return TokenFile(path, "Megatron", dtype, (size // dtype.itemsize,))


def _dolma(path: str, index: str, size: int) -> TokenFile:
    """The index names no dtype, but it counts the tokens, and so the file's size gives their width."""
    count = int(remembered(index, "tokens", _count_in_dolma_index))
    width = size / count if count else 2
    if width not in (1, 2, 4, 8):
        raise ValueError(
            f"{index} lists {count:,} tokens, which cannot take its {size:,} bytes. Copy or write both again"
        )
    return TokenFile(path, "Dolma", np.dtype(f"<u{int(width)}"), (count,))


def _count_in_dolma_index(index: str) -> str:
    try:
        with (
            any_path(index).open("rb") as packed,
            gzip.open(packed, "rt", encoding="utf-8", errors="replace", newline="") as file,
        ):
            last = collections.deque(filter(None, csv.reader(file)), maxlen=1)
        return f"{int(last[0][1]) if last else 0:032}"
    except (gzip.BadGzipFile, EOFError, zlib.error, csv.Error, IndexError, ValueError) as error:
        raise ValueError(f"{index} is not a whole index of Dolma's ({error}). Copy it again, or remove it") from None


def _raw(path: str, head: bytes, size: int, dtype: np.dtype[np.integer] | None) -> TokenFile:
    if not size:
        return TokenFile(path, "raw", dtype or np.dtype(np.uint8), (0,))
    sniffing.refuse_other_formats(path, head, may_be_text=dtype is not None and dtype.itemsize == 1)
    if dtype is None:
        raise ValueError(
            "it has no header or index that says how wide its tokens are. If it holds tokens, give their `dtype`, "
            "such as np.uint16 for nanoGPT's files. Otherwise leave it out of the pattern"
        )
    if size % dtype.itemsize:
        raise ValueError(f"its {size:,} bytes are no whole number of {dtype}. Copy it again, or correct `dtype`")
    return TokenFile(path, "raw", dtype, (size // dtype.itemsize,))


def _require_size(size: int, expected: int, by: str) -> None:
    if size != expected:
        fault = "is cut off" if size < expected else "is too long"
        raise ValueError(f"it {fault}: it has {size:,} bytes, and should have {expected:,} by {by}. Copy it again")
