"""One machine's copy of a commit log that is kept in etcd. It lies beside the shards, and so survives as they do.

The leader sends an entry only after etcd has taken it, so the copies decide nothing, and never disagree while etcd
keeps its entries. They are read only once the log is lost (see replication/survivors.py).

A log that is restored from the copies goes on at an index far beyond the old one's end. A copy takes no entry from
below the last such jump, so the old log's leader can confirm no further commit:

    entry 41           the old log's last confirmed commit
    entry 42           its leader is cut off with etcd, and writes another. The sealed copies refuse that.
    entry 2,000,000    the restored log's first entry
"""

import contextlib
import os
import threading
import zlib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

import msgspec

from meshcut.commits.disk import Disk
from meshcut.commits.failures import BadCopy, Damaged
from meshcut.commits.log import entries
from meshcut.commits.log.compaction import Sweeper
from meshcut.commits.log.reader import LogReader
from meshcut.commits.records import LogExtent, Save

if TYPE_CHECKING:
    import sqlite3

FILE_NAME = "log-copy.sqlite"
JUMP = 1_000_000
"""A restored log begins at a multiple of this, and skips at least as many entries and generations."""

_TABLES = (
    "CREATE TABLE IF NOT EXISTS entries (at INTEGER PRIMARY KEY, data BLOB NOT NULL)",
    "CREATE TABLE IF NOT EXISTS files (name TEXT PRIMARY KEY, checksum INTEGER NOT NULL, data BLOB NOT NULL)",
    "CREATE TABLE IF NOT EXISTS facts (name TEXT PRIMARY KEY, value NOT NULL)",
)


class KeepLog(msgspec.Struct, tag=True):
    """Asks a machine to add to its copy. The answer is `LogShown`, once the additions are synced."""

    run: str
    machine: str
    """The receiver's name in the log."""
    extent: LogExtent
    """How far the sender's log has come."""
    after: int
    """The length that the copy must have already. A shorter one takes nothing, and only says how long it is."""
    entries: dict[int, bytes]
    """They begin with the entry before `after`, if that still exists, which shows that both logs are one."""
    files: dict[str, bytes] = {}
    verifies: bool = False
    """Whether to read what the latest commit needs first, and begin the copy again if that is damaged."""
    checksums: dict[int, int] = {}
    """Those of entries that the copy should have. It reads them from its disk, and says which it `lacks`."""


class ShowLog(msgspec.Struct, tag=True):
    """Asks how far a machine's copy goes. The answer is `LogShown`."""

    run: str
    seals_below: int = 0
    """The copy first promises to take nothing more from a log that has not reached this index."""


class LatestCommit(NamedTuple):
    """The last commit in a copy, which may never have been confirmed."""

    step: int
    at: int
    roster_at: int
    """The entry that lists the machines which could confirm it, or -1."""


class LogShown(msgspec.Struct, tag=True):
    """A summary of one machine's copy."""

    machine: str = ""
    """Its name in the log, or "" if the directory has never worked for the run."""
    length: int = 0
    files: dict[str, int] = {}
    """The checksum of each file."""
    sealed: int = 0
    """The index below which it takes no entries, since it has been sealed or has a restored log."""
    has_caught_up: bool = False
    """Whether it has had the whole log at some time. If not, its disk may have lost commits that it had confirmed."""
    seen: LogExtent = LogExtent()
    """How far the log has come by the notes beside the shards."""
    lacks: tuple[int, ...] = ()
    latest: LatestCommit | None = None
    """Only the answer to `ShowLog` has it."""

    @property
    def extent(self) -> LogExtent:
        """How far the run's latest log has come at least."""
        return self.seen | LogExtent(max(self.length, self.sealed and self.sealed + 1))


class GetLog(msgspec.Struct, tag=True):
    """Asks for a machine's copy from an index on. The answer is `LogPart`."""

    run: str
    start: int


class LogPart(msgspec.Struct, tag=True):
    """The next entries of a copy, or none after its end. The first part has the intact files."""

    entries: dict[int, bytes]
    files: dict[str, bytes]


PART_ENTRIES = 256
"""The most entries in one message."""

_turns: dict[Path, threading.Lock] = {}
"""A thread that closes the file to drop its cache releases the locks of the whole process, so threads take turns."""


def era_of(length: int) -> int:
    """Returns the index of the last jump that a log of this length may have made."""
    return max(length - 1, 0) // JUMP * JUMP


class LocalLogCopy:
    """The copy in one run directory. Its methods raise BadCopy if the disk fails.

    Each opens the database afresh, so any thread or process may call it, and the disk may be emptied in between.
    """

    def __init__(self, run_dir: str | Path) -> None:
        self._path = Path(run_dir, FILE_NAME)

    def enroll(self, run: str, machine: str) -> None:
        """Notes whose disk this is, so that it can be sealed and named before it has any entry."""
        with self._opened(run, writes=True) as copy:
            copy.set_fact("machine", machine)

    def show(self, request: ShowLog, seen: LogExtent = LogExtent()) -> LogShown:
        """Returns the summary, after any seal is synced. `seen` is what the notes beside the shards say."""
        if not os.path.exists(self._path):
            return LogShown(sealed=era_of(seen.length), seen=seen)
        with self._opened(request.run) as copy:
            shown = msgspec.structs.replace(copy.summary(seen), latest=copy.latest())
        if not request.seals_below:
            return shown
        with self._opened(request.run, writes=True) as copy:
            copy.set_fact("sealed", max(request.seals_below, copy.fact("sealed", 0)))
            return msgspec.structs.replace(copy.summary(seen), latest=copy.latest())

    def read(self, request: GetLog) -> LogPart:
        """Returns a part of the copy."""
        with self._opened(request.run) as copy:
            return LogPart(dict(copy.scan(request.start, 1 << 62, PART_ENTRIES)), {} if request.start else copy.files())

    def add(self, request: KeepLog, seen: LogExtent = LogExtent()) -> LogShown:
        """Durably adds what a leader has sent, or raises BadCopy if that leader's log has been replaced."""
        with self._opened(request.run, writes=True, afresh=bool(request.checksums)) as copy:
            if request.extent.length <= copy.sealed(seen):
                raise BadCopy("belongs to a log that has been restored since")
            if copy.contradicts(request.entries) and request.extent.committed <= copy.committed():
                raise BadCopy("has entries that etcd has lost")
            if copy.contradicts(request.entries) or (request.verifies and not is_whole(copy)):
                copy.clear()
            copy.set_fact("machine", request.machine)
            if request.after <= (length := copy.last() + 1):
                copy.put(request.entries, request.files)
                if length and era_of(length) < era_of(copy.last() + 1) and not is_whole(copy):
                    copy.clear()  # It went on with a log that was given up, and has deleted what this one needs.
                copy.sweep()
            if copy.last() + 1 >= request.extent.length:
                copy.set_fact("behind", 0)
            lacks = copy.scrub(request.checksums) if request.checksums else ()
            return msgspec.structs.replace(copy.summary(seen), lacks=lacks)

    def latest_saves(self, run: str) -> tuple[Save, ...]:
        """Returns the saves that the copy's latest commit needs, or none if it cannot tell."""
        with contextlib.suppress(BadCopy, Damaged), self._opened(run) as copy:
            retained = LogReader(copy).retained
            return (retained.latest, *retained.latest_bases) if retained.latest else ()
        return ()

    @contextlib.contextmanager
    def _opened(self, run: str, writes: bool = False, afresh: bool = False) -> Iterator["_Tables"]:
        """Yields the tables within one transaction. With `afresh`, they are read from the disk itself."""
        with _turns.setdefault(self._path, threading.Lock()):
            if afresh:
                with contextlib.suppress(OSError):
                    Disk().drop_cache(self._path)
            with self._transaction(run, writes) as copy:
                yield copy

    @contextlib.contextmanager
    def _transaction(self, run: str, writes: bool) -> Iterator["_Tables"]:
        """A database that is damaged is deleted, for the next write."""
        import sqlite3  # Workers never need it, and it would count towards their memory.

        try:
            if writes and not os.path.exists(self._path):
                # Whoever can read the file can lock it, and so hold up the commits.
                os.close(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600))
                Disk().sync_directory(self._path.parent)
            uri = f"{self._path.absolute().as_uri()}?mode=rw"
            with contextlib.closing(sqlite3.connect(uri, uri=True, isolation_level=None)) as database:
                database.execute("PRAGMA journal_mode = PERSIST")  # It keeps its room, which a full disk needs.
                database.execute("BEGIN IMMEDIATE" if writes else "BEGIN")
                copy = _Tables(database, self._path)
                if writes:
                    copy.claim(run)
                elif copy.fact("run", "") != run:
                    raise BadCopy("is another run's")
                yield copy
                database.execute("COMMIT")
        except (sqlite3.Error, OSError, UnicodeDecodeError) as error:
            if writes and not isinstance(error, OSError) and not _may_pass(error):
                with contextlib.suppress(OSError):
                    self._path.unlink()
            raise BadCopy(f"cannot be used: {self._path}: {getattr(error, 'strerror', None) or error}") from None


def _may_pass(error: Exception) -> bool:
    """Returns whether SQLite's error is one of the disk or of a lock, and says nothing of the file's content."""
    kinds = "BUSY", "LOCKED", "FULL", "IOERR", "READONLY", "CANTOPEN", "NOMEM", "PERM", "PROTOCOL"
    return getattr(error, "sqlite_errorname", "").removeprefix("SQLITE_").startswith(kinds)


class _Tables:
    """An open copy. It is an `EntryStore` for reading, and `Compactable`."""

    def __init__(self, database: "sqlite3.Connection", path: Path) -> None:
        self._execute, self._path = database.execute, path

    def claim(self, run: str) -> None:
        for table in _TABLES:
            self._execute(table)
        if self.fact("run", "") != run:
            self._execute("DELETE FROM facts")
            self.clear()
            self.set_fact("run", run)

    def fact(self, name: str, default: Any) -> Any:
        found = self._execute("SELECT value FROM facts WHERE name = ?", [name]).fetchone()
        return found[0] if found and isinstance(found[0], type(default)) else default

    def set_fact(self, name: str, value: str | int) -> None:
        if self.fact(name, type(value)()) != value:  # A disk that is read-only can still confirm what it has.
            self._execute("REPLACE INTO facts VALUES (?, ?)", [name, value])

    def sealed(self, seen: LogExtent) -> int:
        """The notes repeat a seal, in case the database has had to be deleted. A row's number may have decayed."""
        last = self.last()
        has_jumped = last >= JUMP and entries.is_intact(self.read(last) or b"", last)
        return max(int(self.fact("sealed", 0)), era_of(last + 1) * has_jumped, era_of(seen.length))

    def summary(self, seen: LogExtent) -> LogShown:
        files, has_caught_up = dict(self._execute("SELECT name, checksum FROM files")), not self.fact("behind", 0)
        return LogShown(self.fact("machine", ""), self.last() + 1, files, self.sealed(seen), has_caught_up, seen)

    def scrub(self, checksums: dict[int, int]) -> tuple[int, ...]:
        """Deletes the files that have decayed, and returns which of these entries are missing or different."""
        for name in {name for (name,) in self._execute("SELECT name FROM files")} - self.files().keys():
            self._execute("DELETE FROM files WHERE name = ?", [name])
        return tuple(index for index, checksum in checksums.items() if zlib.crc32(self.read(index) or b"") != checksum)

    def files(self) -> dict[str, bytes]:
        rows = self._execute("SELECT name, checksum, CAST(data AS BLOB) FROM files")
        return {name: data for name, checksum, data in rows if zlib.crc32(data) == checksum}

    def put(self, added: dict[int, bytes], files: dict[str, bytes]) -> None:
        for index, data in added.items():
            if self.read(index) != data:
                self._execute("REPLACE INTO entries VALUES (?, ?)", [index, data])
        for name, data in files.items():
            self._execute("REPLACE INTO files VALUES (?, ?, ?)", [name, zlib.crc32(data), data])

    def clear(self) -> None:
        self._execute("DELETE FROM entries")
        self._execute("DELETE FROM files")
        self._execute("DELETE FROM facts WHERE name IN ('floor', 'swept')")
        self.set_fact("behind", 1)

    def contradicts(self, sent: dict[int, bytes]) -> bool:
        """Returns whether the copy has another intact entry in the place of one of these."""
        own = ((index, self.read(index)) for index in sent)
        return any(data and data != sent[index] and entries.is_intact(data, index) for index, data in own)

    def committed(self) -> int:
        with contextlib.suppress(Damaged):
            return LogReader(self, skip_damaged=True).extent.committed
        return 0

    def latest(self) -> LatestCommit | None:
        with contextlib.suppress(Damaged, ValueError):
            if (at := LogReader(self, skip_damaged=True).latest_at) is not None:
                head = entries.decode(self.read(at) or b"", at).head
                return head.latest and LatestCommit(head.latest.step, at, head.roster_at or -1)
        return None

    def sweep(self) -> None:
        """Deletes a few entries that nobody needs, as the leader does in etcd."""
        sweeper = Sweeper(self, self.floor(), self.fact("swept", 0))
        floor = sweeper.due_floor(self.last() + 1)
        if floor and entries.is_intact(data := self.read(floor) or b"", floor):
            self.set_fact("swept", sweeper.sweep(entries.decode(data, floor)))

    def create(self, index: int, data: bytes) -> bool:
        raise NotImplementedError("Only etcd decides what an entry holds.")

    def read(self, index: int) -> bytes | None:
        return next((data for _, data in self.scan(index, index + 1, 1)), None)

    def last(self) -> int:
        return int(self._execute("SELECT coalesce(max(at), -1) FROM entries").fetchone()[0])

    def place(self, index: int) -> str:
        return f"row {index} of {self._path}"

    def floor(self) -> int:
        return int(self.fact("floor", 0))

    def scan(self, start: int, stop: int, most: int) -> list[tuple[int, bytes]]:
        query = "SELECT at, CAST(data AS BLOB) FROM entries WHERE at >= ? AND at < ? ORDER BY at LIMIT ?"
        return self._execute(query, [start, stop, most]).fetchall()

    def compact(self, floor: int, unneeded: Sequence[int]) -> None:
        self.set_fact("floor", floor)
        for index in unneeded:
            self._execute("DELETE FROM entries WHERE at = ?", [index])


def is_whole(store: entries.EntryStore) -> bool:
    """Returns whether a store has the entries that describe its run and its latest commit."""
    try:
        log = LogReader(store).as_proposed()
        _ = log.run, log.placement, log.roster, log.checkpoint()
    except Damaged:
        return False
    return True
