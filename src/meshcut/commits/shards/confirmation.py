"""A worker's part in confirming the latest commit: it checks the files that hold its pieces, and may add a reserve.

Every worker that has a part of a lost file finds the loss by itself, even if it restored the commit on another mesh.
Together their reserves then have all that the file had.
"""

import contextlib
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass

import numpy as np

from meshcut.commits.failures import BadCopy, Damaged, SaveFailed, Unreachable
from meshcut.commits.records import Checkpoint, Save
from meshcut.commits.shards.reader import Reader
from meshcut.commits.shards.reserves import FIRST_NUMBER, Label
from meshcut.commits.shards.reuse import ShardWriter
from meshcut.commits.shards.shard_file import checksum_of
from meshcut.commits.shards.shards import Shards


@dataclass(frozen=True)
class Confirmation:
    """One look at the commit that a writer's rank has last saved or restored."""

    shards: Shards
    writer: ShardWriter
    checkpoint: Checkpoint
    open_reader: Callable[[Checkpoint], AbstractContextManager[Reader]]
    on_damage: Callable[[Save, str], None]
    needs_reserves: bool = False
    """Whether a worker that restarts may not do without its reserve, even while the commit is whole."""

    def run(self, restarts: bool, intact_blocks: Callable[[], Sequence[np.ndarray] | None]) -> str:
        """Returns "" once the rank's pieces can all be read, and otherwise why they cannot.

        If the worker `restarts`, it can no longer write a lost base again. So it also leaves a reserve.
        """
        savers = self.checkpoint.schema.savers_of(self.writer.schema.pieces_of(self.writer.rank))
        has_base = any(savers & base.shards.keys() for base in self.checkpoint.commit.bases)
        if not self._find_fault(savers) and not (restarts and has_base):
            return ""
        try:
            if (blocks := intact_blocks()) is None:
                raise SaveFailed(f"Worker {self.writer.rank} no longer has that state.")
            label = Label(self.checkpoint.commit.digest, self.writer.schema, self.writer.rank)
            self.shards.write_reserve(self.checkpoint.commit.save, label, blocks)
        except SaveFailed as failure:
            if fault := self._find_fault(savers):  # The write may have taken long, and its files may be back or gone.
                return f"{fault}. {failure}"
            if self.needs_reserves and restarts and has_base:
                return f"{failure} The workers restart once there is room for one whole save, or with --survive 0."
        return ""

    def release(self) -> None:
        """Deletes the reserves that stand in for no lost file. Once the run has gone on, its saves need their room.

        Workers that have resumed the commit share the work. One that has saved it knows only its own files.
        """
        writer = self.writer
        with contextlib.suppress(BadCopy):
            for number in self.shards.ranks(self.checkpoint.commit.save, FIRST_NUMBER):
                if self.checkpoint is not writer.resumed or number % writer.schema.mesh.size == writer.rank:
                    with contextlib.suppress(BadCopy, OSError):
                        self._delete_unless_needed(number)

    def _delete_unless_needed(self, number: int) -> None:
        commit = self.checkpoint.commit
        reserve = self.shards.local_copy(commit.save, number)
        label = Label.of(self.shards.open(commit.save, number, checksum_of(reserve)))
        savers = self.checkpoint.schema.savers_of(label.schema.pieces_of(label.rank))
        if savers <= {rank for part in commit.parts for rank in part.shards}:
            for part in commit.parts:
                for rank in savers & part.shards.keys():
                    self.shards.local_copy(part.save, rank).drop_cache()
                    self.shards.open(part.save, rank, part.shards[rank]).verify()
            self.shards.store.delete(reserve.name)

    def _find_fault(self, savers: set[int]) -> str:
        def verify() -> None:
            if not self.writer.is_untouched():
                with self.open_reader(self.checkpoint) as reader:
                    reader.verify(savers)

        try:
            self.shards.patiently(verify)
        except (Damaged, Unreachable) as error:
            fault = " ".join(line.strip() for line in str(error).splitlines()[:2])  # The advice that follows is moot.
            if isinstance(error, Damaged):
                self.on_damage(self.checkpoint.commit.save, fault)
            return fault
        return ""
