"""Finds the bytes of each chunk of an Orbax checkpoint, so that zarr_chunks.py can read them without TensorStore.

Each chunk has a key, such as "params.w/0.1". That is the name of a file, or else of an entry in the checkpoint's OCDBT,
which is a B-tree. In Zarr 3 a key may hold a Zarr shard, which is several chunks and then an index of them.
"""

import itertools
import math
import struct
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import cache, partial
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import unquote

import google_crc32c
import tensorstore

from meshcut.commits.disk import Disk
from meshcut.sharding import Box, boxes
from meshcut.weights.zarr_chunks import Chunk, ChunkedArray, Extent, encode_table

Stored = Extent | bytes
_INDEX_ENTRY = struct.Struct("<QQ")
"""A chunk's offset and length in its Zarr shard."""
_ABSENT = 2**64 - 1
_INDEX_CHECKSUM_BYTES = 4


def locate_chunks(directory: Path, arrays: Mapping[str, tensorstore.TensorStore]) -> dict[str, ChunkedArray]:
    """Returns the checkpoint's arrays with their tables. It raises ValueError for one that cannot be streamed."""
    ocdbt, located = cache(partial(_ocdbt_entries, directory)), {}
    for name, array in arrays.items():
        spec = array.spec().to_json()
        store = spec["kvstore"]
        if store["driver"] == "ocdbt":
            chunks = _chunks(name, array, directory, store["path"], ocdbt().get)
        else:
            prefix = f"{Path(store['path']).relative_to(directory)}/"
            chunks = _chunks(name, array, directory, prefix, partial(_whole_file, directory))
        located[name] = ChunkedArray(directory, name, array.shape, array.dtype.name, encode_table(chunks), Disk())
    return located


class _Encoding(NamedTuple):
    """How an array's chunks are named and stored."""

    key_start: list[str]
    separator: str
    is_sharded: bool
    is_compressed: bool


def _encoding_of(name: str, metadata: dict[str, Any]) -> _Encoding:
    """Reads an array's Zarr metadata, and refuses whatever is not row-major, little-endian, and raw or Zstandard."""
    if metadata["zarr_format"] == 2:
        compressor = metadata["compressor"] and metadata["compressor"]["id"]
        is_plain = metadata["order"] == "C" and not metadata["filters"] and not metadata["dtype"].startswith(">")
        if is_plain and compressor in (None, "zstd"):
            return _Encoding([], metadata["dimension_separator"], False, bool(compressor))
    else:
        codecs, keys = metadata["codecs"], metadata["chunk_key_encoding"]
        is_sharded = _names(codecs) == ["sharding_indexed"]
        shard = codecs[0]["configuration"] if is_sharded else None
        has_usual_index = not shard or (
            _names(shard["index_codecs"]) == ["bytes", "crc32c"] and shard.get("index_location", "end") == "end"
        )
        inner = _names(shard["codecs"] if shard else codecs)
        if has_usual_index and keys == {"name": "default"} and inner in (["bytes"], ["bytes", "zstd"]):
            return _Encoding(["c"], "/", is_sharded, "zstd" in inner)
    raise ValueError(f"{name} is not encoded as Orbax encodes arrays, so it must be converted to safetensors")


def _names(codecs: list[dict[str, Any]]) -> list[str]:
    return [each["name"] + "-big" * (each.get("configuration", {}).get("endian") == "big") for each in codecs]


def _chunks(
    name: str, array: tensorstore.TensorStore, directory: Path, prefix: str, find: Callable[[str], Stored | None]
) -> Iterator[Chunk]:
    """Yields an array's chunks, given the prefix of its keys and a function that looks a key up."""
    spec, layout, whole = array.spec().to_json(), array.chunk_layout, boxes.whole(array.shape)
    encoding = _encoding_of(name, spec["metadata"])
    may_omit_zeros = spec.get("fill_missing_data_reads", True) and not array.fill_value
    for position, outer in _grid(whole, layout.write_chunk.shape or ()):
        stored = find(prefix + (encoding.separator.join([*encoding.key_start, *map(str, position)]) or "0"))
        inner = [box for _, box in _grid(outer, layout.read_chunk.shape or ())]
        parts = _split_shard(directory, stored, len(inner)) if stored and encoding.is_sharded else [stored] * len(inner)
        for box, part in zip(inner, parts, strict=True):
            if boxes.overlap(box, whole) is None:
                continue
            if part is None and not may_omit_zeros:
                raise ValueError(f"{name}{boxes.describe(box)} is missing")
            yield Chunk(box, part, encoding.is_compressed)


def _grid(box: Box, cell: Sequence[Any]) -> Iterator[tuple[tuple[int, ...], Box]]:
    """Yields the position and the box of each cell of a grid that covers a box, in row-major order."""
    counts = [math.ceil(extent / size) for extent, size in zip(boxes.extents(box), cell, strict=True)]
    for position in itertools.product(*map(range, counts)):
        starts = [start + index * size for (start, _), index, size in zip(box, position, cell, strict=True)]
        yield position, tuple((start, start + size) for start, size in zip(starts, cell, strict=True))


def _split_shard(directory: Path, shard: Stored, count: int) -> list[Stored | None]:
    """Returns the chunks of a Zarr shard, by the index at its end."""
    size = count * _INDEX_ENTRY.size + _INDEX_CHECKSUM_BYTES
    if isinstance(shard, Extent):
        Disk().read_into(
            directory / shard.file, shard.offset + shard.length - size, index := memoryview(bytearray(size))
        )
    else:
        index = memoryview(shard)[-size:]
    if google_crc32c.value(bytes(index[:-_INDEX_CHECKSUM_BYTES])) != int.from_bytes(
        index[-_INDEX_CHECKSUM_BYTES:], "little"
    ):
        raise ValueError("the index of a Zarr shard is damaged")

    def part(offset: int, length: int) -> Stored | None:
        if offset == _ABSENT:
            return None
        if isinstance(shard, Extent):
            return Extent(shard.file, shard.offset + offset, length)
        return shard[offset : offset + length]

    return list(itertools.starmap(part, _INDEX_ENTRY.iter_unpack(index[:-_INDEX_CHECKSUM_BYTES])))


def _whole_file(directory: Path, file: str) -> Extent | None:
    try:
        return Extent(file, 0, (directory / file).stat().st_size)
    except FileNotFoundError:
        return None


def _ocdbt_entries(directory: Path) -> dict[str, Stored]:
    """Returns all of an OCDBT's keys, with their values or where those are."""
    files = tensorstore.KvStore.open({"driver": "file", "path": f"{directory}/"}).result()
    root = tensorstore.ocdbt.dump(files).result()["versions"][-1]["root"]
    unread = [(b"", root["location"])]
    entries: dict[str, Stored] = {}
    while unread:
        prefix, location = unread.pop()
        for entry in tensorstore.ocdbt.dump(files, location).result()["entries"]:
            if "location" in entry:
                unread.append((prefix + entry["subtree_common_prefix"], entry["location"]))
            elif "indirect_value" in entry:
                _, folder, file, offset, length = map(unquote, entry["indirect_value"].split(":"))
                entries[(prefix + entry["key"]).decode()] = Extent(folder + file, int(offset), int(length))
            else:
                entries[(prefix + entry["key"]).decode()] = entry["inline_value"]
    opened = tensorstore.KvStore.open({"driver": "ocdbt", "base": files.spec()}).result()
    if {key.decode() for key in opened.list().result()} != entries.keys():  # A key that is missed would read as zeros.
        raise ValueError("this version of TensorStore describes its index in an unknown way")
    return entries
