"""A run's shards in a bucket. A worker streams its own from and to its snapshot, and waits out any outage."""

import contextlib
import functools
import math
import time
from collections.abc import Callable, Container, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from meshcut.commits.disk import Disk
from meshcut.commits.failures import SaveFailed
from meshcut.commits.log.entries import EntryStore
from meshcut.commits.ownership import Ownership
from meshcut.commits.records import Save
from meshcut.commits.schema import Schema
from meshcut.commits.shards import shard_file
from meshcut.commits.shards.reserves import Label
from meshcut.commits.shards.shards import LocalCopy, Shards
from meshcut.commits.storages.leases import Leases
from meshcut.commits.storages.upload_progress import cut_uploads, watch_uploads
from meshcut.storage.cloud.bucket import Bucket, Parts
from meshcut.storage.cloud.client import Outage
from meshcut.system import heap, transfers

DELETE_THREADS = 8

T = TypeVar("T")


class BucketShards(Shards):
    """The objects under `URL/shards`. Each wait for them is a call of `disk`, so that a long one is reported."""

    store: Bucket
    is_remote = True

    def __init__(self, run: Bucket, entries: EntryStore, leases: Leases, disk: Disk) -> None:
        super().__init__(run.url, disk, run / "shards")
        self.ownership = Ownership(run.url, self.store, entries)
        self._leases = leases
        self.store.on_progress = lambda: disk.read_through(lambda: None)
        self.store.is_sending, self.store.cut_uploads = watch_uploads(), cut_uploads

    def write(self, schema: Schema, save: Save, rank: int, blocks: Sequence[np.ndarray], *more: Any) -> Any:
        write = functools.partial(super().write, schema, save, rank, blocks, *more)
        return self._upload(write, [array for _, array in schema.cut(rank, blocks)])

    def write_spare(
        self, schema: Schema, save: Save, rank: int, blocks: Sequence[np.ndarray], left_out: Container[str]
    ) -> None:
        if not (kept := [each for each in schema.cut(rank, blocks) if each[0].name not in left_out]):
            return
        pieces, arrays = zip(*kept, strict=True)
        name = self._spare(save, rank).name
        self._upload(lambda: self._put_as(name, save, shard_file.encode(pieces, arrays)[1]), arrays)

    def write_reserve(self, save: Save, label: Label, blocks: Sequence[np.ndarray]) -> None:
        write = functools.partial(super().write_reserve, save, label, blocks)
        with transfers.watched(lambda: True):  # An upload that was left could land on a later one that is needed.
            self._upload(write, [array for _, array in label.schema.cut(label.rank, blocks)])

    def spare_copies(self, save: Save, rank: int) -> list[LocalCopy]:
        spare = self._spare(save, rank)
        try:
            self.store.size(spare.name)
        except OSError as error:
            return [] if isinstance(error, FileNotFoundError) else [spare]
        return [spare]

    def _spare(self, save: Save, rank: int) -> LocalCopy:
        return LocalCopy(self.store, f"{self.local_copy(save, rank).name}.spare")

    def _delete_unpinned(self, garbage: list[Save]) -> None:
        """Looks at the pins only once, and deletes many saves at a time, since a new `--keep` may retire thousands."""
        with ThreadPoolExecutor(DELETE_THREADS) as pool:
            list(pool.map(self._delete, garbage and self._leases.unpinned(garbage)))

    def _upload(self, write: Callable[[], T], arrays: Sequence[np.ndarray]) -> T:
        parts = Parts.of(sum(array.nbytes for array in arrays))
        is_copied = sum(array.nbytes for array in arrays if not array.flags.c_contiguous) > parts.size
        self.store.parts = parts._replace(at_once=1) if is_copied else parts

        def attempt() -> T:
            try:
                return write()
            except SaveFailed as failure:
                if not isinstance(outage := failure.__context__, Outage):
                    raise
                self.store.parts = parts._replace(at_once=1)  # The link or the store may be unable to take more.
                raise outage from None

        return self.patiently(lambda: self.store.patience.outlast(attempt))

    def restore(self, *arguments: Any, **keywords: Any) -> Any:
        with heap.reusing_buffers():
            return self.patiently(functools.partial(super().restore, *arguments, **keywords))

    def cpu_s(self) -> float:
        """Adds the time of the client's threads, which sign and send what this one hands them."""
        total_s = time.thread_time()
        for thread in Path("/proc/self/task").iterdir():
            with contextlib.suppress(OSError):
                if (thread / "comm").read_text().startswith("tokio"):
                    total_s += int((thread / "schedstat").read_text().split()[0]) / 1e9
        return total_s

    def patiently(self, work: Callable[[], T]) -> T:
        try:
            with self.store.patience.raised(math.inf):
                return self._disk.read_through(work)
        finally:
            self.store.drop_cache("")
