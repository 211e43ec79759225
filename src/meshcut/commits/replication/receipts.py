"""Reads the receipts that 0.2.0 left on its leader's disk. A run of that release has no copies of its log in etcd.

A receipt holds one commit with its record. Here it becomes a log of four entries, from which that commit can be
exported or forked once etcd is lost.
"""

import contextlib
import re
import zlib
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from meshcut.commits.log import entries
from meshcut.commits.log.entries import Entry, Head
from meshcut.commits.log.log import CommitLog
from meshcut.commits.records import Commit, LogExtent, Placement
from meshcut.commits.replication.noted_address import remembered_address
from meshcut.commits.replication.survivors import Fetched, Survivors
from meshcut.commits.shards.shards import Shards
from meshcut.errors import BadInput

_NAME = re.compile(r"\.receipt(-[0-9]+\.step-[0-9]+\.epoch-[0-9]+\.record-[0-9a-f]+)?")
"""Names sort in the log's order."""


class _Checkpoint(msgspec.Struct):
    commit: Commit
    current: Placement
    run: str


class _Stored(msgspec.Struct):
    checkpoint: _Checkpoint
    extent: LogExtent
    record: str
    format: int


class Receipt(NamedTuple):
    """One commit as a log, and how far the real log had come with it."""

    log: CommitLog
    step: int
    committed: int

    def is_latest(self, survivors: Survivors) -> bool:
        """Returns whether the other machines that are left have all answered, and none knows of a later commit."""
        machines = placement.machines if (placement := self.log.placement) else ()
        survivors.survey(machines)
        unheard = {one.address.port for one in machines if not survivors.has_notes(one.address)}
        with contextlib.suppress(BadInput):
            unheard -= {remembered_address(survivors.run_dir).port} if len(unheard) == 1 else set()
        are_heard = not survivors.silence() if survivors.servers else not unheard
        seen = survivors.extent | Shards(survivors.run_dir).log_extent()
        return are_heard and seen.committed <= self.committed


def find_receipt(shards: Shards, etcd_name: str, step: int | None) -> Receipt | None:
    """Returns the newest receipt that is intact, of this step if one is given."""

    def read(name: str) -> bytes:
        shards.store.read_into(name, 0, data := memoryview(bytearray(shards.store.size(name))))
        return bytes(data)

    with contextlib.suppress(OSError):
        for name in sorted(filter(_NAME.fullmatch, shards.store.names()), reverse=True):
            with contextlib.suppress(OSError, zlib.error, msgspec.DecodeError):
                stored = msgspec.msgpack.decode(zlib.decompress(read(name)), type=_Stored)
                commit, is_own = stored.checkpoint.commit, stored.checkpoint.run in shards.labels()
                if is_own and step in (None, commit.step) and re.fullmatch(r"\.record-[0-9a-f]+", stored.record):
                    log = CommitLog(Fetched(_as_entries(stored, read(stored.record))), etcd_name=etcd_name)
                    return Receipt(log, commit.step, stored.extent.committed)
    return None


def _as_entries(stored: _Stored, record: bytes) -> dict[int, bytes]:
    commit, start = stored.checkpoint.commit, Head(stored.checkpoint.commit.generation, run_id=stored.checkpoint.run)
    placed = replace(start, run_at=1, placement_at=2)
    committed = replace(placed, latest_at=3, latest=commit.save, oldest=commit.save, bases=commit.saves[1:])
    log = (
        Entry(entries.FORMAT, 0, "", 0, start, entries.NewGeneration("")),
        Entry(stored.format, 1, "", 0, replace(start, run_at=1), entries.RunPart(record, None)),
        Entry(entries.FORMAT, 2, "", 0, placed, stored.checkpoint.current),
        Entry(entries.FORMAT, 3, "", 0, committed, commit),
    )
    return {entry.index: entries.encode(entry) for entry in log}
