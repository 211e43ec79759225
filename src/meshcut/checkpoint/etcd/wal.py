"""Reads where a stopped etcd member's Raft log ends, from its write-ahead log (WAL) files.

This is the only module that depends on a private format of etcd, which reports the position only once it has a
majority. A test compares the result with etcd's own figure, and so fails if the format changes. A WAL file is a series
of frames, each a length and then a protobuf record with a running CRC-32C.
"""

import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c
from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import DecodeError
from google.protobuf.unknown_fields import UnknownFieldSet

# These numbers are from etcd's walpb.Record, etcdserverpb.Metadata and raftpb.Entry.
_RECORD_KIND, _RECORD_CHECKSUM, _RECORD_DATA = 1, 2, 3
_KIND_METADATA, _KIND_ENTRY, _KIND_CHECKSUM_SO_FAR = 1, 2, 4
_METADATA_CLUSTER = 2
_ENTRY_TERM, _ENTRY_INDEX = 2, 3
_FRAME = struct.Struct("<Q")


class LogEnd(NamedTuple):
    """The term and index of a Raft log's last entry.

    It is ordered as Raft orders candidates, so the greatest of several logs has every committed entry that any of them
    has.
    """

    term: int
    position: int


NO_LOG = LogEnd(-1, -1)
"""The end of a log that is missing or unreadable, which is less than any other."""


def log_end(data_dir: Path) -> LogEnd:
    """Returns the end of the log in a member's data directory.

    Snapshots are ignored, because they hold only entries that a majority of the other members had.
    """
    for file in sorted((data_dir / "member" / "wal").glob("*.wal"), reverse=True):
        if entries := list(_intact_records(file.read_bytes(), _KIND_ENTRY)):
            last = _fields(entries[-1])  # The last one counts, since a new leader can overwrite a higher one.
            return LogEnd(last.get(_ENTRY_TERM, 0), last.get(_ENTRY_INDEX, 0))
    return NO_LOG


def is_unreadable(data_dir: Path) -> bool:
    """Returns whether there are WAL files with no entry that we can parse, because of damage or a new format."""
    return any((data_dir / "member" / "wal").glob("*.wal")) and log_end(data_dir) == NO_LOG


def cluster_id(data_dir: Path) -> int | None:
    """Returns the identifier of the cluster whose data this is, or None if that cannot be read."""
    for file in sorted((data_dir / "member" / "wal").glob("*.wal")):
        for metadata in _intact_records(file.read_bytes(), _KIND_METADATA):
            return _fields(metadata).get(_METADATA_CLUSTER)
    return None


def _intact_records(file: bytes, wanted_kind: int) -> Iterator[bytes]:
    """Yields the records of one kind in a WAL file, up to the first record that is torn or damaged."""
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
        if kind == wanted_kind:
            yield data
        offset += length + padding


def _fields(message: bytes) -> dict[int, Any]:
    """Returns the fields of a protobuf message by number, which needs no schema."""
    return {field.field_number: field.data for field in UnknownFieldSet(Empty.FromString(message))}
