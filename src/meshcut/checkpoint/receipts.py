"""Keeps a copy of each kept commit's entry and record on the leader's disk, when the commit log is in etcd.

An etcd that is not Meshcut's own can lose entries when one member is restored from a backup. The commit's shards are
whole all the same, and no collector deletes them. With its receipt they can still be exported and forked.
"""

import contextlib
import re
import zlib
from pathlib import Path

import msgspec
import xxhash

from meshcut.checkpoint.failures import LogUnavailable, WrongDirectory
from meshcut.checkpoint.log import entries
from meshcut.checkpoint.records import Checkpoint, LogExtent, Retained, Run, Save
from meshcut.checkpoint.shards.shards import Shards

_RECEIPT, _RECORD = ".receipt", ".record-"
_NAME = re.compile(r"\.receipt-[0-9]+\.step-(?P<step>[0-9]+)\.epoch-(?P<epoch>[0-9]+)(?P<record>\.record-[0-9a-f]+)")
"""Names sort in the log's order. An earlier release kept one receipt, under the bare prefix."""


class Receipt(msgspec.Struct, frozen=True):
    """A commit as the log gave it."""

    checkpoint: Checkpoint
    extent: LogExtent
    """How far the log had come with it."""
    record: str
    """The name of the file that holds its `Run`, which is large and seldom changes."""
    format: int


class ReceiptWriter:
    """Adds a receipt to one directory after each commit, and deletes those of the commits that are retired."""

    def __init__(self, shards: Shards) -> None:
        self._shards = shards
        self._run: Run | None = None
        self._encoded_run = b""

    def write(self, checkpoint: Checkpoint, run: Run, retained: Retained) -> None:
        """A disk that refuses it only makes the run depend on etcd alone."""
        if run is not self._run:
            self._run, self._encoded_run = run, entries.encode_run(run)
        store, record = self._shards.store, _RECORD + xxhash.xxh3_64_hexdigest(self._encoded_run)
        with contextlib.suppress(OSError, WrongDirectory, LogUnavailable):
            self._shards.claim()
            if record not in (names := {name for name in store.names() if name.startswith((_RECEIPT, _RECORD))}):
                store.put(record, [self._encoded_run])
            receipt, save = Receipt(checkpoint, retained.extent, record, entries.FORMAT), checkpoint.commit.save
            own = f"{_RECEIPT}-{retained.extent.committed:09}.step-{save.step}.epoch-{save.generation}{record}"
            store.put(own, [zlib.compress(msgspec.msgpack.encode(receipt), 1)])
            needed = {own, record}
            for found in filter(None, map(_NAME.fullmatch, names)):
                if not retained.is_garbage(Save(int(found["epoch"]), int(found["step"]))):
                    needed |= {found[0], found["record"]}
            for name in names - needed:
                store.delete(name)


def read_receipt(shards: Shards, step: int | None) -> tuple[Receipt, Run] | None:
    """Returns the newest receipt, of this step if one is given, and its record. zlib's checksums show any damage."""

    def read(name: str) -> bytes:
        shards.store.read_into(name, 0, data := memoryview(bytearray(shards.store.size(name))))
        return bytes(data)

    with contextlib.suppress(OSError, ValueError, zlib.error, msgspec.DecodeError):
        found = filter(None, map(_NAME.fullmatch, shards.store.names()))
        name = max((each[0] for each in found if step in (None, int(each["step"]))), default=_RECEIPT)
        receipt = msgspec.msgpack.decode(zlib.decompress(read(name)), type=Receipt)
        if receipt.checkpoint.run in shards.labels() and receipt.format <= entries.FORMAT:
            return receipt, entries.decode_run(read(receipt.record), receipt.format)
    return None


def describe_lost_commit(run_dir: str | Path, step: int) -> str:
    """Tells the user of a commit that only a receipt has."""
    return (
        f"etcd has lost the commit of step {step}, but this machine has a copy of its entry. `meshcut export` reads it "
        f"here, and `meshcut train` goes on from it with a new --run-dir and --fork-from {run_dir}@{step}."
    )
