"""Keeps a copy of the latest commit's entry and record on the leader's disk, when the commit log is in etcd.

An etcd that is not Meshcut's own can lose entries when one member is restored from a backup. The commit's shards are
whole all the same, and no collector deletes them. With this receipt they can still be exported and forked.
"""

import contextlib
import zlib
from pathlib import Path

import msgspec
import xxhash

from meshcut.checkpoint.failures import LogUnavailable, WrongDirectory
from meshcut.checkpoint.log import entries
from meshcut.checkpoint.records import Checkpoint, LogExtent, Run
from meshcut.checkpoint.shards.shards import Shards

_RECEIPT, _RECORD = ".receipt", ".record-"


class Receipt(msgspec.Struct, frozen=True):
    """A commit as the log gave it."""

    checkpoint: Checkpoint
    extent: LogExtent
    """How far the log had come with it."""
    record: str
    """The name of the file that holds its `Run`, which is large and seldom changes."""
    format: int


class ReceiptWriter:
    """Replaces one directory's receipt after each commit."""

    def __init__(self, shards: Shards) -> None:
        self._shards = shards
        self._run: Run | None = None
        self._encoded_run = b""

    def write(self, checkpoint: Checkpoint, run: Run, extent: LogExtent) -> None:
        """A disk that refuses it only makes the run depend on etcd alone."""
        if run is not self._run:
            self._run, self._encoded_run = run, entries.encode_run(run)
        store, record = self._shards.store, _RECORD + xxhash.xxh3_64_hexdigest(self._encoded_run)
        with contextlib.suppress(OSError, WrongDirectory, LogUnavailable):
            self._shards.claim()
            if record not in (records := {name for name in store.names() if name.startswith(_RECORD)}):
                store.put(record, [self._encoded_run])
            receipt = Receipt(checkpoint, extent, record, entries.FORMAT)
            store.put(_RECEIPT, [zlib.compress(msgspec.msgpack.encode(receipt), 1)])
            for name in records - {record}:
                store.delete(name)


def read_receipt(shards: Shards) -> tuple[Receipt, Run] | None:
    """Returns the directory's receipt and its record, if they are intact. zlib has checksums of its own."""

    def read(name: str) -> bytes:
        shards.store.read_into(name, 0, data := memoryview(bytearray(shards.store.size(name))))
        return bytes(data)

    with contextlib.suppress(OSError, ValueError, zlib.error, msgspec.DecodeError):
        receipt = msgspec.msgpack.decode(zlib.decompress(read(_RECEIPT)), type=Receipt)
        if receipt.checkpoint.run in shards.labels() and receipt.format <= entries.FORMAT:
            return receipt, entries.decode_run(read(receipt.record), receipt.format)
    return None


def describe_lost_commit(run_dir: str | Path, step: int) -> str:
    """Tells the user of a commit that only a receipt has."""
    return (
        f"etcd has lost the commit of step {step}, but this machine has a copy of its entry. `meshcut export` reads it "
        f"here, and `meshcut train` goes on from it with a new --run-dir and --fork-from {run_dir}@{step}."
    )
