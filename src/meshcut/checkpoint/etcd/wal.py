"""Reads how far a stopped etcd member's log goes, which etcd itself says only once it has a majority."""

import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c
from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import DecodeError
from google.protobuf.unknown_fields import UnknownFieldSet

# From etcd's walpb.Record and raftpb.Entry.
_RECORD_KIND, _RECORD_CHECKSUM, _RECORD_DATA = 1, 2, 3
_KIND_ENTRY, _KIND_CHECKSUM_SO_FAR = 2, 4
_ENTRY_TERM, _ENTRY_INDEX = 2, 3
_FRAME = struct.Struct("<Q")


class LogEnd(NamedTuple):
    """Ordered as Raft orders candidates: of several logs, the greatest has every committed entry that any has."""

    term: int
    position: int


NO_LOG = LogEnd(-1, -1)


def log_end(data_dir: Path) -> LogEnd:
    """A snapshot does not count, because it holds only entries that a majority of the others had."""
    for file in sorted((data_dir / "member" / "wal").glob("*.wal"), reverse=True):
        if entries := list(_intact_entries(file.read_bytes())):
            last = _fields(entries[-1])  # Not the highest: a new leader's entries overwrite an old one's.
            return LogEnd(last.get(_ENTRY_TERM, 0), last.get(_ENTRY_INDEX, 0))
    return NO_LOG


def is_unreadable(data_dir: Path) -> bool:
    """Returns whether there are WAL files with no entry that we can parse, because of damage or a new format."""
    return any((data_dir / "member" / "wal").glob("*.wal")) and log_end(data_dir) == NO_LOG


def _intact_entries(file: bytes) -> Iterator[bytes]:
    """Ends at the first record that is torn or damaged."""
    offset = checksum = 0
    while offset + _FRAME.size <= len(file):
        (frame,) = _FRAME.unpack_from(file, offset)
        length, padding = frame & (2**56 - 1), frame >> 56 & 7
        offset += _FRAME.size
        try:
            record = _fields(file[offset : offset + length])
        except DecodeError:
            return
        kind, claimed, data = record.get(_RECORD_KIND), record.get(_RECORD_CHECKSUM), record.get(_RECORD_DATA, b"")
        if not isinstance(claimed, int) or not isinstance(data, bytes):
            return
        checksum = claimed if kind == _KIND_CHECKSUM_SO_FAR else google_crc32c.extend(checksum, data)
        if checksum != claimed:
            return
        if kind == _KIND_ENTRY:
            yield data
        offset += length + padding


def _fields(message: bytes) -> dict[int, Any]:
    return {field.field_number: field.data for field in UnknownFieldSet(Empty.FromString(message))}
