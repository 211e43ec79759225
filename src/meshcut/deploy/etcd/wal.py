"""Reads an etcd member's write-ahead log (WAL) files: where its Raft log ends, and which cluster it belongs to.

This is the only module that depends on a private format of etcd, which reports the position only once it has a
majority. A test compares the result with etcd's own figure, and so fails if the format changes. A WAL file is a series
of frames, each a length and then a protobuf record with a running CRC-32C.
"""

import contextlib
import itertools
import json
import os
import re
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c
import xxhash
from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import DecodeError
from google.protobuf.unknown_fields import UnknownFieldSet

# These numbers are from etcd's walpb.Record, raftpb.Entry, HardState and ConfChange, and etcdserverpb.Metadata.
_RECORD_KIND, _RECORD_CHECKSUM, _RECORD_DATA = 1, 2, 3
_KINDS = _KIND_METADATA, _KIND_ENTRY, _KIND_STATE, _KIND_CHECKSUM_SO_FAR, _KIND_SNAPSHOT = 1, 2, 3, 4, 5
_ENTRY_TYPE, _ENTRY_TERM, _ENTRY_INDEX, _ENTRY_DATA = 1, 2, 3, 4
_TYPE_MEMBERSHIP_CHANGE = 1
_CHANGE_ACTION, _CHANGE_MEMBER, _CHANGE_DETAILS = 2, 3, 4
_ACTION_ADD, _ACTION_REMOVE, _ACTION_UPDATE = 0, 1, 2
_STATE_TERM, _STATE_COMMIT = 1, 3
_METADATA_MEMBER, _METADATA_CLUSTER = 1, 2
# And these are from snappb.Snapshot, and raftpb.Snapshot and SnapshotMetadata.
_FILE_CHECKSUM, _FILE_DATA = 1, 2
_SNAPSHOT_STORE, _SNAPSHOT_METADATA = 1, 2
_SNAPSHOT_INDEX, _SNAPSHOT_TERM = 2, 3
_SECTOR_BYTES = 512
_FRAME = struct.Struct("<Q")
_ATTRIBUTES = re.compile(rb"/0/members/([0-9a-f]+)/attributes")
_KEY_OF_A_RUN = re.compile(rb"meshcut/[^/]*/log/[0-9]{9}")


class LogEnd(NamedTuple):
    """The term and index of a Raft log's last entry.

    It is ordered as Raft orders candidates, so the greatest of several logs has every committed entry that any of them
    has.
    """

    term: int
    position: int
    voters: int = 0
    """What `count_voters` says of the log. Only a waiting member fills in this and the following."""
    has_runs: bool = False
    is_founding: bool = False
    """Whether it has no run, and its cluster takes none because a member has yet to join."""
    history: int = 0
    """What `history_id` says of the log."""
    lacks_runs: bool = False
    """Whether it is known to have no committed run.

    Each entry brings the mark that those before it are committed, so such a log has at most a run's first entry.
    """

    @property
    def exists(self) -> bool:
        """Whether there is a log at all."""
        return self.term >= 0


NO_LOG = LogEnd(-1, -1)
"""The end of a log that is missing or unreadable, which is less than any other."""
GIVEN_UP = LogEnd(-1, 0)
"""Stands for the log of a member that gave it up to rejoin, after the others had committed without that member."""


class _Record(NamedTuple):
    kind: int
    data: bytes
    checksum: int
    """The checksum of the whole WAL up to and including this record."""
    end: int
    """The offset in the file at which the next record begins."""


def files(data_dir: Path) -> list[Path]:
    """Returns a member's WAL files, oldest first."""
    return sorted((data_dir / "member" / "wal").glob("*.wal"))


def snapshot_files(data_dir: Path) -> list[Path]:
    """Returns a member's snapshots, oldest first. Each holds only the membership, and the database has the rest."""
    return sorted((data_dir / "member" / "snap").glob("*.snap"))


def has_snapshot(data_dir: Path) -> bool:
    """Returns whether the WAL continues from a snapshot, and so is of no use without a database."""
    return bool(snapshot_files(data_dir))


def snapshot_end(data_dir: Path) -> LogEnd:
    """Returns the last entry that the newest intact snapshot stands for, or `NO_LOG`."""
    metadata = _fields(_snapshot(data_dir).get(_SNAPSHOT_METADATA, b""))
    return LogEnd(metadata[_SNAPSHOT_TERM], metadata[_SNAPSHOT_INDEX]) if metadata else NO_LOG


def log_end(data_dir: Path) -> LogEnd:
    """Returns the end of the log in a member's data directory."""
    for file in reversed(files(data_dir)):
        if entries := [record for record in _intact_records(file.read_bytes()) if record.kind == _KIND_ENTRY]:
            last = _fields(entries[-1].data)  # The last one counts, since a new leader can overwrite a higher one.
            end, snapshot = LogEnd(last.get(_ENTRY_TERM, 0), last.get(_ENTRY_INDEX, 0)), snapshot_end(data_dir)
            return max(end, snapshot)  # A member that lagged may just have been sent a snapshot.
    return NO_LOG


def count_voters(data_dir: Path) -> int:
    """Returns how many voters etcd would believe the cluster to have, if it started from this log.

    It returns 0 if the member is not yet among them.
    """
    return len(voter_urls(data_dir))


def voter_urls(data_dir: Path) -> list[str]:
    """Returns the peer URLs of those voters."""
    me, changes = _membership(data_dir)
    voters: dict[int, list[str]] = {}
    for change in changes:
        action = change.get(_CHANGE_ACTION, _ACTION_ADD)
        if action == _ACTION_REMOVE:
            voters.pop(change[_CHANGE_MEMBER], None)
        elif action == _ACTION_ADD:
            urls = json.loads(change[_CHANGE_DETAILS])["peerURLs"]
            if urls not in voters.values():  # etcd logs a second addition at one address, and then refuses it.
                voters[change[_CHANGE_MEMBER]] = urls
    return [urls[0] for urls in voters.values()] if me in voters else []


def writer_url(data_dir: Path) -> str | None:
    """Returns the peer URL of the member that wrote the log, or None if the log does not tell."""
    me, changes = _membership(data_dir)
    for change in changes:
        if change.get(_CHANGE_ACTION, _ACTION_ADD) == _ACTION_ADD and change[_CHANGE_MEMBER] == me:
            return str(json.loads(change[_CHANGE_DETAILS])["peerURLs"][0])
    return None


def never_run(data_dir: Path) -> set[str]:
    """Returns the peer URLs at which no member has ever run, by this log. Each logs its attributes when it starts."""
    if has_snapshot(data_dir):
        return set()
    added = [change for change in _membership(data_dir)[1] if change.get(_CHANGE_ACTION, _ACTION_ADD) == _ACTION_ADD]
    urls = {change[_CHANGE_MEMBER]: json.loads(change[_CHANGE_DETAILS])["peerURLs"][0] for change in added}
    started = {int(member, 16) for file in files(data_dir) for member in _ATTRIBUTES.findall(file.read_bytes())}
    return set(urls.values()) - {urls.get(member) for member in started} if started else set()


def has_runs(data_dir: Path) -> bool:
    """Returns whether an entry of any run has been written to this log."""
    return has_snapshot(data_dir) or any(_KEY_OF_A_RUN.search(file.read_bytes()) for file in files(data_dir))


def history_id(data_dir: Path) -> int:
    """Returns a hash of the first entry of a run in this log, or 0 unless that is known to be committed.

    Clusters that were founded at the same addresses have the same ID, and this tells them apart.
    """
    first = digest = position = 0
    for file in files(data_dir):
        for record in _intact_records(file.read_bytes()):
            if record.kind == _KIND_ENTRY:
                previous, position = position, _fields(record.data).get(_ENTRY_INDEX, 0)
                if position > previous + 1:
                    return 0  # A snapshot has replaced some entries.
                if not first or position <= first:  # A new leader may overwrite it.
                    first = position if _KEY_OF_A_RUN.search(record.data) else 0
                    digest = xxhash.xxh3_64_intdigest(record.data) >> 12
            elif record.kind == _KIND_STATE and 0 < first <= _fields(record.data).get(_STATE_COMMIT, 0):
                return digest
    return 0


def entry_digests(data_dir: Path) -> dict[int, int]:
    """Returns a hash of the entry at each position of the log. All members that have an entry get the same hash."""
    digests: dict[int, int] = {}
    for file in files(data_dir):
        for record in _intact_records(file.read_bytes()):
            if record.kind == _KIND_ENTRY:
                position = _fields(record.data).get(_ENTRY_INDEX, 0)
                while digests and next(reversed(digests)) >= position:  # A new leader has overwritten these.
                    digests.popitem()
                digests[position] = xxhash.xxh3_64_intdigest(record.data)
    return digests


def cluster_id(data_dir: Path) -> int | None:
    """Returns the ID of the cluster that wrote the log, or None if it cannot be read."""
    for file in files(data_dir):
        for record in _intact_records(file.read_bytes()):
            if record.kind == _KIND_METADATA:
                return _fields(record.data).get(_METADATA_CLUSTER)
    return None


def is_unreadable(data_dir: Path) -> bool:
    """Returns whether there are WAL files with no entry that we can parse, because of damage or a new format."""
    return bool(files(data_dir)) and log_end(data_dir) == NO_LOG


def is_damaged(data_dir: Path) -> bool:
    """Returns whether the data can be the reason why etcd has just failed. etcd itself mends a torn last record."""
    checksum, position, covered = None, 0, snapshot_end(data_dir).position
    for file in files(data_dir):
        content = file.read_bytes()
        records = list(_intact_records(content))
        if (
            not records
            or checksum not in (None, records[0].checksum)
            or not _was_never_written(content, records[-1].end)
        ):
            return True
        checksum = records[-1].checksum
        for record in records:
            if record.kind == _KIND_ENTRY:
                previous, position = position, _fields(record.data).get(_ENTRY_INDEX, 0)
                if position > max(previous, covered) + 1:
                    return True
    return False


def mark_all_committed(data_dir: Path) -> bool:
    """Appends a record which says that every entry is committed, and returns False instead if the WAL's end is torn.

    etcd's --force-new-cluster drops the entries beyond the last such mark, which can lag behind a confirmed commit.
    """
    file, end = files(data_dir)[-1], log_end(data_dir)
    content = file.read_bytes()
    records = list(_intact_records(content))
    if not records or content[records[-1].end :].strip(b"\0"):
        return False
    terms = [_fields(record.data).get(_STATE_TERM, 0) for record in records if record.kind == _KIND_STATE]
    state = _message({_STATE_TERM: max([end.term, *terms]), _STATE_COMMIT: end.position})
    checksum = google_crc32c.extend(records[-1].checksum, state)
    record = _message({_RECORD_KIND: _KIND_STATE, _RECORD_CHECKSUM: checksum, _RECORD_DATA: state})
    padding = -len(record) % 8
    with file.open("r+b", buffering=0) as opened:
        opened.seek(records[-1].end)
        opened.write(_FRAME.pack(len(record) | (padding and 0x80 | padding) << 56) + record + bytes(padding))
        os.fsync(opened.fileno())
    return True


def release_unused_space(data_dir: Path) -> None:
    """Frees the 128 MB of zeros that etcd reserves for its log, which it needs again to start a new one."""
    for unused in data_dir.glob("member/wal/*.tmp"):
        unused.unlink()
    for file in files(data_dir)[-1:]:
        with contextlib.suppress(OSError):  # A file that cannot be read is left as it is.
            content = file.read_bytes()
            last_record_end = max((record.end for record in _intact_records(content)), default=0)
            os.truncate(file, max(last_record_end, len(content.rstrip(b"\0"))))


def _membership(data_dir: Path) -> tuple[int | None, list[dict[int, Any]]]:
    """Returns the ID of the member that wrote the log, and the committed changes of membership in order."""
    me, committed, entries = None, 0, {}
    for file in files(data_dir):
        for record in _intact_records(file.read_bytes()):
            if record.kind == _KIND_METADATA:
                me = _fields(record.data).get(_METADATA_MEMBER)
            elif record.kind == _KIND_STATE:
                committed = _fields(record.data).get(_STATE_COMMIT, 0)
            elif record.kind == _KIND_ENTRY:
                entry = _fields(record.data)
                is_change = entry.get(_ENTRY_TYPE) == _TYPE_MEMBERSHIP_CHANGE
                entries[entry.get(_ENTRY_INDEX, 0)] = entry[_ENTRY_DATA] if is_change else None
    covered = snapshot_end(data_dir).position
    later = (_fields(data) for position, data in entries.items() if data and covered < position <= committed)
    changes = [*_members_in_snapshot(data_dir), *later]
    moves = {each[_CHANGE_MEMBER]: each for each in changes if each.get(_CHANGE_ACTION) == _ACTION_UPDATE}
    for change in (each for each in changes if each[_CHANGE_MEMBER] in moves):  # As if it had always been there.
        change[_CHANGE_DETAILS] = moves[change[_CHANGE_MEMBER]][_CHANGE_DETAILS]
    return me, changes


def _members_in_snapshot(data_dir: Path) -> Iterator[dict[int, Any]]:
    """Yields a change that adds each member. etcd lists them in a tree of JSON, under /0/members."""
    if store := _snapshot(data_dir).get(_SNAPSHOT_STORE):
        for member, node in json.loads(store)["Root"]["Children"]["0"]["Children"]["members"]["Children"].items():
            if details := node["Children"].get("raftAttributes"):
                yield {_CHANGE_MEMBER: int(member, 16), _CHANGE_DETAILS: details["Value"]}


def _snapshot(data_dir: Path) -> dict[int, Any]:
    """Returns the fields of the newest intact snapshot, which is the one that etcd starts from, or none."""
    for file in reversed(snapshot_files(data_dir)):
        with contextlib.suppress(DecodeError, FileNotFoundError):
            stored = _fields(file.read_bytes())
            data = stored.get(_FILE_DATA)
            if isinstance(data, bytes) and google_crc32c.value(data) == stored.get(_FILE_CHECKSUM):
                return _fields(data)
    return {}


def _intact_records(file: bytes) -> Iterator[_Record]:
    """Yields the records in a WAL file, up to the first that is torn or damaged."""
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
        if kind not in _KINDS or not isinstance(claimed, int) or not isinstance(data, bytes):
            return
        checksum = claimed if kind == _KIND_CHECKSUM_SO_FAR else google_crc32c.extend(checksum, data)
        if checksum != claimed:
            return
        offset += length + padding
        yield _Record(int(kind), data, checksum, offset)


def _was_never_written(file: bytes, offset: int) -> bool:
    """Returns whether the record at `offset` is absent or torn. A torn one has a sector that is still zeros."""
    frame = int.from_bytes(file[offset : offset + _FRAME.size], "little")
    start = offset + _FRAME.size
    end = start + (frame & (2**56 - 1)) + (frame >> 56 & 7)
    if not frame or end > len(file):
        return not frame
    cuts = [start, *range(start - start % _SECTOR_BYTES + _SECTOR_BYTES, end, _SECTOR_BYTES), end]
    return any(not file[low:high].strip(b"\0") for low, high in itertools.pairwise(cuts))


def _message(fields: dict[int, int | bytes]) -> bytes:
    """Returns the protobuf message that has these fields."""

    def varint(number: int) -> bytes:
        return bytes([number]) if number < 0x80 else bytes([number & 0x7F | 0x80]) + varint(number >> 7)

    return b"".join(
        varint(number << 3) + varint(value)
        if isinstance(value, int)
        else varint(number << 3 | 2) + varint(len(value)) + value
        for number, value in fields.items()
    )


def _fields(message: bytes) -> dict[int, Any]:
    """Returns the fields of a protobuf message by number, which needs no schema."""
    return {field.field_number: field.data for field in UnknownFieldSet(Empty.FromString(message))}
