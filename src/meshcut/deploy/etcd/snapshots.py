"""Keeps, beside each of etcd's snapshots, what the write-ahead log (WAL) can then no longer give.

etcd holds its Raft log in memory and on disk until it takes a snapshot. Afterwards its state rests on its database,
which has no checksums, and the entry that told this cluster from earlier ones is gone. So after each snapshot a running
member stores two more files:

    member/history                 the `wal.history_id`, on which all members agree through a key
    member/SNAPSHOT.database       a copy of the database and its SHA-256, from which the WAL goes on
"""

import base64
import hashlib
import secrets
from collections.abc import Iterator
from pathlib import Path

from meshcut.commits.disk import Disk, publish
from meshcut.commits.etcd.client import EtcdCluster
from meshcut.deploy.etcd import wal

_HISTORY_KEY = base64.b64encode(b"meshcut-history").decode()
_CHECKSUM_BYTES, _PART_BYTES = 32, 1 << 20


def keep_up(member: EtcdCluster, data_dir: Path) -> None:
    """Stores the two files if there is a new snapshot. It may raise OSError or LogUnavailable."""
    if (copy := _copy_path(data_dir)) is None or copy.exists():
        return
    proposed = base64.b64encode(b"%d" % (history_id(data_dir) or secrets.randbits(52))).decode()
    absent = {"key": _HISTORY_KEY, "target": "CREATE", "result": "EQUAL", "create_revision": 0}
    put = {"request_put": {"key": _HISTORY_KEY, "value": proposed}}
    member.call("/kv/txn", {"compare": [absent], "success": [put]})
    for agreed in member.call("/kv/range", {"key": _HISTORY_KEY}).kvs:
        publish(Disk(), copy.with_name("history"), [agreed.value, b" ", agreed.value], replace=True)
    for earlier in copy.parent.glob("*.database*"):  # That includes the drafts of a process that was killed.
        earlier.unlink()
    publish(Disk(), copy, member.download("/maintenance/snapshot"), replace=True)
    if not _is_intact(copy):
        copy.unlink()


def history_id(data_dir: Path) -> int:
    """Returns the `wal.history_id`, even if the WAL has lost its start. The file has it twice, in case of damage."""
    note = data_dir / "member" / "history"
    first, _, second = (note.read_bytes() if note.exists() else b"").partition(b" ")
    return int(first) if first == second and first.isdigit() else wal.history_id(data_dir)


def restore_database(data_dir: Path, database: Path) -> None:
    """Replaces the database by the copy for the newest snapshot, if there is an intact one."""
    if (copy := _copy_path(data_dir)) and copy.exists() and _is_intact(copy):
        publish(Disk(), database, _database_in(copy), replace=True)


def is_damaged(data_dir: Path) -> bool:
    """Returns whether the copy fails its checksum, so that a database which cannot be checked is in use."""
    return bool((copy := _copy_path(data_dir)) and copy.exists() and not _is_intact(copy))


def _copy_path(data_dir: Path) -> Path | None:
    snapshots = wal.snapshot_files(data_dir)
    return data_dir / "member" / f"{snapshots[-1].stem}.database" if snapshots else None


def _is_intact(copy: Path) -> bool:
    running = hashlib.sha256()
    for part in _database_in(copy):
        running.update(part)
    with copy.open("rb") as file:
        file.seek(max(copy.stat().st_size - _CHECKSUM_BYTES, 0))
        return file.read() == running.digest()


def _database_in(copy: Path) -> Iterator[bytes]:
    length = copy.stat().st_size - _CHECKSUM_BYTES
    with copy.open("rb") as file:
        for start in range(0, length, _PART_BYTES):
            yield file.read(min(_PART_BYTES, length - start))
