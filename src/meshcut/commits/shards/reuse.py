"""Leaves out of a shard the pieces that have not changed, such as frozen weights.

A commit then names the earlier saves that hold those pieces, its bases. A reader takes each piece from the newest of a
rank's files that has it:

    save of step 100    frozen  adapter      the commit names no base
    save of step 200            adapter      the commit names step 100
    save of step 300            adapter      the commit names step 100

A save may use only the latest commit's own files and bases. So a file that no kept commit uses is never used again,
and a collector whose view is out of date still does no harm.

Sameness is measured and never assumed: it takes an equal 128-bit hash, under a random seed, of all of a piece's bytes.
Each save also reads its bases whole, and writes afresh what a damaged one held.
"""

import contextlib
import functools
import secrets
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

import numpy as np
import xxhash
from msgspec.structs import replace

from meshcut.commits.failures import BadCopy, UnreadableCopy
from meshcut.commits.records import Checkpoint, Commit, Placement, Reused, Save, bases_of
from meshcut.commits.retries import with_retries
from meshcut.commits.schema import Piece, Schema
from meshcut.commits.shards import shard_file
from meshcut.commits.shards.shards import Shards

MIN_BYTES, MIN_SHARE = 1 << 16, 1 / 8
"""A file is kept whole for as long as it is used, so it is used only for this much, and for this share of its size."""

T = TypeVar("T")


class Written(NamedTuple):
    """What a rank has saved."""

    checksum: int
    reused: tuple[Reused, ...]
    """The files that hold its other pieces."""


@dataclass
class _File:
    """One of the rank's files, which may serve as a base."""

    save: Save
    checksum: int
    hashes: dict[str, int] | None = None
    """The hash of each piece by name, as of when the file had `version`. It is None until the file has been read."""
    version: str | None = None

    def unchanged(self, pieces: list[tuple[Piece, np.ndarray]], hashes: dict[str, int]) -> dict[str, int]:
        """Returns the size in bytes of each of the pieces that the file is known to hold with these hashes."""
        known = self.hashes or {}
        return {piece.name: array.nbytes for piece, array in pieces if known.get(piece.name) == hashes[piece.name]}


class ShardWriter:
    """Writes one rank's shards in one generation, which began with the commit `resumed`.

    `may_be_base(save)` waits until an earlier save is committed or has failed, and returns whether it may be used.
    `on_damage` is told of a base that is damaged.
    """

    def __init__(
        self,
        shards: Shards,
        schema: Schema,
        rank: int,
        resumed: Checkpoint | None,
        may_be_base: Callable[[Save], bool],
        on_damage: Callable[[Save, str], None],
    ) -> None:
        self.rank, self.schema = rank, schema
        self._shards = shards
        self._may_be_base = may_be_base
        self._report_damage = on_damage
        self.has_lost_base = False
        """Whether the latest `write` has found the only copy of a base damaged."""
        self.take_turn: Callable[[int], contextlib.AbstractContextManager[object]] = contextlib.nullcontext
        """It is entered around the writing of a file, and is given its size."""
        self.resumed, self._last_written = resumed, Written(shard_file.NO_FILE, ())
        self._is_base_awaited = False
        """Whether the last try was written without a base on the local disk, for the agent to fetch."""
        self._seed = secrets.randbits(64)
        self._last_save = resumed.commit.save if resumed else None
        self._needs_spare = False
        """Whether this try at the last save has other bytes than an earlier one."""
        self._generation = 0
        self._own: _File | None = None
        self._bases: list[_File] = []
        self._unchanged: set[str] = set()
        """The last save's own file, its bases with the newest first, and the names of the pieces that it left out."""
        for part in resumed.commit.parts if resumed and resumed.schema == schema else ():
            if checksum := part.shards.get(rank):
                self._bases.append(_File(part.save, checksum))
        if self._bases and self._bases[0].save == self._last_save:
            self._own = self._bases.pop(0)

    def write(self, save: Save, blocks: Sequence[np.ndarray]) -> Written:
        """Durably saves those of the rank's pieces that no base holds, or raises SaveFailed."""
        self._last_written = self._write(save, blocks)
        return self._last_written

    def checkpoint_of(self, save: Save, digest: str, placement: Placement | None) -> Checkpoint:
        """Returns the commit that was resumed, or else this rank's part of the last save, which is committed."""
        if self.resumed and self.resumed.commit.save == save:
            return self.resumed
        ranks, (own, reused) = self.schema.mesh.size, self._last_written
        commit = Commit.of(save, [own if rank == self.rank else shard_file.NO_FILE for rank in range(ranks)], digest)
        run = self._shards.owner.run if self._shards.owner else ""
        return Checkpoint(replace(commit, bases=bases_of(reused, ranks)), self.schema, placement, placement, run=run)

    def is_untouched(self) -> bool:
        """Returns whether the last save's files are known not to have changed since it wrote or read them."""
        files = [(file, self._shards.local_copy(file.save, self.rank)) for file in (self._own, *self._bases) if file]
        for _, copy in files:
            copy.drop_cache()
        return bool(files) and all(file.version and file.version == copy.version() for file, copy in files)

    def _write(self, save: Save, blocks: Sequence[np.ndarray]) -> Written:
        pieces, self.has_lost_base = list(self.schema.cut(self.rank, blocks)), False
        self._generation = save.generation
        if sum(array.nbytes for _, array in pieces) < MIN_BYTES:
            return Written(self._shards.write(self.schema, save, self.rank, blocks), ())
        hashes = {piece.name: self._hash(piece, array) for piece, array in pieces}
        # Another try writes the same bytes if it can, since a copy or an upload of the first may yet land.
        lacks_base = save == self._last_save and self._shards.patiently(self._has_lost_a_base)
        if lacks_base and (self._shards.is_shared or self._is_base_awaited):
            self._bases, self._unchanged, self._needs_spare = [], set(), True
        elif save != self._last_save:
            files = self._candidates(pieces, hashes)  # It waits for other machines, which is no stall of this store.
            self._bases, self._unchanged = self._shards.patiently(lambda: self._choose_bases(files, pieces, hashes))
            self._last_save, self._needs_spare = save, False
        self._own = None
        if self._needs_spare:
            self._shards.write_spare(self.schema, save, self.rank, blocks, self._unchanged)
        with self.take_turn(sum(array.nbytes for piece, array in pieces if piece.name not in self._unchanged)):
            checksum = self._shards.write(self.schema, save, self.rank, blocks, self._unchanged)
        self._is_base_awaited = lacks_base
        if checksum != shard_file.NO_FILE:
            written = {name: value for name, value in hashes.items() if name not in self._unchanged}
            self._own = _File(
                save, checksum, written, self._shards.patiently(self._shards.local_copy(save, self.rank).version)
            )
        return Written(checksum, tuple(Reused(base.save, self.rank, base.checksum) for base in self._bases))

    def _on_damage(self, save: Save, reason: str) -> None:
        with contextlib.suppress(OSError):
            if any(each.generation > self._generation for each in self._shards.saves()):
                return  # The run has gone on without this worker, and may have collected the file.
        self.has_lost_base = self._shards.is_shared
        self._report_damage(save, reason)

    def _has_lost_a_base(self) -> bool:
        """Returns whether a base of the last try is damaged here."""
        for base in self._bases:
            copy = self._shards.local_copy(base.save, self.rank)
            try:
                self._insisting(functools.partial(self._verify, base))
            except UnreadableCopy:
                continue
            except BadCopy as fault:
                self._on_damage(base.save, f"{copy.place} {fault}")
                return True
        return False

    def _verify(self, file: _File) -> None:
        self._shards.open(file.save, self.rank, file.checksum).verify()

    def _insisting(self, read: Callable[[], T]) -> T:
        """Reads a base. In a shared directory, an error that outlasts the retries counts as damage."""
        if self._shards.is_remote or not self._shards.is_shared:
            return read()
        try:
            return with_retries(read, lambda error: isinstance(error, UnreadableCopy))
        except UnreadableCopy as error:
            raise BadCopy(str(error)) from None

    def _candidates(self, pieces: list[tuple[Piece, np.ndarray]], hashes: dict[str, int]) -> list[_File]:
        """Returns the files that may be used, newest first. It waits for the last save only if that could help."""
        return [
            file
            for file in filter(None, (self._own, *self._bases))
            if file.hashes is None or sum(file.unchanged(pieces, hashes).values()) >= MIN_BYTES
            if file is not self._own or self._may_be_base(file.save)
        ]

    def _choose_bases(
        self, files: list[_File], pieces: list[tuple[Piece, np.ndarray]], hashes: dict[str, int]
    ) -> tuple[list[_File], set[str]]:
        """Returns the files to use, and the names of the pieces that a reader will find in them.

        Their stale pieces stay on disk too, and may together take the room of one whole save and no more.
        """
        bases, unchanged = [], set()
        sizes = {piece.name: array.nbytes for piece, array in pieces}
        room = sum(sizes.values())
        for file in files:
            try:
                same = self._insisting(functools.partial(self._worth_using, file, pieces, hashes))
            except UnreadableCopy:
                continue
            except BadCopy as fault:
                self._on_damage(file.save, f"{self._shards.local_copy(file.save, self.rank).place} {fault}")
                continue
            if same and file.hashes and (stale := sum(sizes[name] for name in file.hashes.keys() - same)) <= room:
                room -= stale
                bases.append(file)
                unchanged |= same
                pieces = [each for each in pieces if each[0].name not in file.hashes]  # A reader would stop here.
        return bases, unchanged

    def _worth_using(self, file: _File, pieces: list[tuple[Piece, np.ndarray]], hashes: dict[str, int]) -> set[str]:
        """Returns the pieces that a file holds unchanged, if they are enough. It raises BadCopy if it is not intact."""
        copy = self._shards.local_copy(file.save, self.rank)
        version = copy.version()  # It is taken first, so that it cannot hide a change during the check.
        shard = self._shards.open(file.save, self.rank, file.checksum)
        if file.hashes is None:
            likely_bytes = sum(array.nbytes for piece, array in pieces if shard.seems_to_hold(piece, array))
        else:
            likely_bytes = sum(file.unchanged(pieces, hashes).values())
        if likely_bytes < max(MIN_BYTES, MIN_SHARE * shard.size):
            return set()
        copy.drop_cache()
        if version is None or version != file.version:
            file.hashes, file.version = shard.hash_pieces(self._seed), version
        else:
            shard.verify()  # Decay leaves a file's version as it is.
        return set(file.unchanged(pieces, hashes))

    def _hash(self, piece: Piece, array: np.ndarray) -> int:
        running = xxhash.xxh3_128(seed=self._seed)
        for part in shard_file.bytes_of(piece, array):
            running.update(part)
        return running.intdigest()
