"""Reads any box of any leaf of a commit into the caller's memory, whatever mesh saved it, verifying every byte."""

import contextlib
import functools
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np

from meshcut.commits.failures import USE_AN_EARLIER_STEP, BadCopy, Damaged, Unreachable, UnreadableCopy
from meshcut.commits.records import NO_FILE, Checkpoint, Commit, Save
from meshcut.commits.retries import RETRY_DELAYS_S
from meshcut.commits.schema import LeafLike, Piece, SavedLeaf, Schema
from meshcut.commits.shards import reserves
from meshcut.commits.shards.shard_file import ShardFile, Source
from meshcut.errors import BadInput
from meshcut.rpc import ChannelClosed
from meshcut.sharding import Box, boxes, ceil_div

OPEN_SHARDS = 8
"""The number of parsed shard headers that a reader without threads keeps."""
_SHARDS_NAMED = 8

_Lost = dict[int, dict[str, Exception]]
"""For each rank whose shard has no good copy, the fault of each copy by its place."""


class _Request(NamedTuple):
    """A box of a leaf that is to be read, and the array that receives it."""

    name: str
    box: Box
    out: np.ndarray
    """The box goes into the front of this array, which may be larger."""


class Reader:
    """Reads from the shards of one commit. `sources(save, rank)` gives the copies of a shard, in the order to try them.

    A read raises Damaged if no copy of a shard is intact, and Unreachable if one might be but cannot be read now. The
    caller's buffers then hold nothing of use. Before that it tries the reserves, whose checksums `find_reserves` gives.

    A worker reads one shard at a time and keeps few open, to stay within its memory bound. Given `threads`, the reader
    uses that many, and keeps every shard open.
    """

    def __init__(
        self,
        checkpoint: Checkpoint,
        sources: Callable[[Save, int], Iterable[Source]],
        threads: int = 0,
        find_reserves: Callable[[], dict[int, int]] = dict,
    ) -> None:
        self.checkpoint = checkpoint
        self.commit = checkpoint.commit
        self.schema = checkpoint.schema
        self._checksums = {part.save: part.shards for part in checkpoint.commit.parts}
        self._sources = sources
        self._threads = threads
        self._find_reserves = find_reserves
        self._in_reserve: set[int] = set()
        """The ranks whose reserves have served, so that a bad sector is not waited for at every read."""
        self._open: dict[tuple[Save, int], ShardFile] = {}

    def read(self, name: str, box: Box, out: np.ndarray) -> None:
        """Reads a box of the leaf `name` into the front of `out`."""
        self._read([_Request(name, box, out)])

    def read_whole(self, name: str) -> np.ndarray:
        """Returns the leaf `name` as a whole array."""
        leaf = self._leaf(name)
        out = np.empty(leaf.shape, leaf.dtype)
        self.read(name, boxes.whole(leaf.shape), out)
        return out

    def read_block(self, leaf: LeafLike, rank: int, out: np.ndarray) -> None:
        """Reads the block that `rank` holds under the sharding of `leaf`, which may differ from the saved one."""
        self.read_blocks([leaf], rank, [out])

    def read_blocks(self, leaves: Sequence[LeafLike], rank: int, out: Sequence[np.ndarray]) -> None:
        """Does `read_block` for many leaves, opening each shard only once. Padding is left as it was."""
        requests = []
        for leaf, block in zip(leaves, out, strict=True):
            saved = self._leaf(leaf.name)
            if (saved.dtype, saved.shape) != (leaf.dtype, leaf.shape):
                raise BadInput(
                    f"{leaf.name} was saved as {saved.type}, and is now {leaf.dtype}{list(leaf.shape)}. "
                    "Undo that change, or start a new run directory."
                )
            requests.append(_Request(leaf.name, leaf.sharding.box(leaf.shape, rank), block))
        self._read(requests)

    def verify(self, ranks: Collection[int] | None = None) -> None:
        """Checks that every shard, or each of these ranks, has a copy that is intact to the last byte."""
        self._check(ShardFile.verify, ranks)

    def reach(self) -> None:
        """Checks that every shard has a copy that can be opened now."""
        self._check(lambda _: None)
        self._open.clear()

    def _check(self, check: Callable[[ShardFile], None], ranks: Collection[int] | None = None) -> None:
        def check_in(other: Reader, rank: int) -> None:
            pieces = self.schema.pieces_of(rank)
            savers, types = other.schema.savers_of(pieces), {piece.leaf.name: piece.leaf.type for piece in pieces}
            if not (savers <= other.commit.shards.keys() and types.items() <= other.schema.types.items()):
                raise Damaged(f"The reserves lack a part of shard {rank}.")
            other._check(check, savers)

        for save, checksums in self._checksums.items():
            wanted = [rank for rank in checksums if ranks is None or rank in ranks]
            self._make_up_for(self._use_shards(save, wanted, lambda _, shard: check(shard)), check_in)

    @functools.cached_property
    def _reserves(self) -> list["Reader"]:
        """A reader of the reserves of each schema, as if they were the shards of a commit."""
        save = self.commit.save
        by_schema: dict[Schema, dict[int, int]] = defaultdict(dict)
        for number, checksum in self._find_reserves().items():
            for source in self._sources(save, number):
                with contextlib.suppress(BadCopy, ChannelClosed):
                    if (label := reserves.Label.of(ShardFile(source, checksum))).digest == self.commit.digest:
                        by_schema[label.schema][label.rank] = checksum
                    break

        def reader(schema: Schema, checksums: dict[int, int]) -> Reader:
            def sources(_: Save, rank: int) -> Iterable[Source]:
                return self._sources(save, reserves.number_of(checksums[rank]))

            commit = Commit.of(save, [checksums.get(rank, NO_FILE) for rank in range(schema.mesh.size)])
            return Reader(Checkpoint(commit, schema), sources, self._threads)

        return [reader(*each) for each in by_schema.items()]

    def _make_up_for(self, lost: _Lost, use: Callable[["Reader", int], None]) -> None:
        """Calls `use` on the reserves in place of each lost shard, and raises the error for those that it fails on."""

        def is_made_up_for(rank: int) -> bool:
            for other in self._reserves:
                try:
                    use(other, rank)
                    self._in_reserve.add(rank)
                    return True
                except Unreachable:
                    lost[rank]["its reserve"] = UnreadableCopy("cannot be read now")
                except (Damaged, BadInput):
                    continue
            return False

        if for_good := {rank: faults for rank, faults in lost.items() if not is_made_up_for(rank)}:
            raise _error_for(self.commit.step, for_good)

    def _leaf(self, name: str) -> SavedLeaf:
        if name not in self.schema.by_name:
            raise BadInput(f"Step {self.commit.step} has no leaf {name!r}. Start a new run directory to add one.")
        return self.schema.by_name[name]

    def _read(self, requests: Sequence[_Request]) -> None:
        work: dict[int, list[tuple[Piece, _Request]]] = defaultdict(list)
        for request in requests:
            leaf = self._leaf(request.name)
            _check_fits(leaf, request)
            for piece in self.schema.pieces_in(leaf, request.box):
                work[piece.rank].append((piece, request))

        def fill(rank: int, shard: ShardFile) -> None:
            for piece, request in work[rank]:
                if shard.has(piece):
                    shard.read(piece, request.box, request.out)
            work[rank] = [each for each in work[rank] if not shard.has(each[0])]

        def fill_from(other: Reader, rank: int) -> None:
            other._read([_part_of(request, piece) for piece, request in work[rank]])
            work[rank] = []

        for save, checksums in self._checksums.items():  # The newest file that has a piece counts (see reuse.py).
            ranks = [rank for rank, wanted in work.items() if wanted and rank in checksums]
            self._make_up_for(self._use_shards(save, ranks, fill), fill_from)
        if lacking := [f"shard {rank} lacks {wanted[0][0].name}" for rank, wanted in work.items() if wanted]:
            raise Damaged(explain_damage(self.commit.step, lacking[:_SHARDS_NAMED]))

    def _use_shards(self, save: Save, ranks: Collection[int], use: Callable[[int, ShardFile], None]) -> _Lost:
        """Calls `use` on a good copy of each shard, and returns those that have none.

        Every copy is tried before any waiting. A shard is read a second time before it is called damaged, since a bit
        can flip on the way from the disk, and again and again while its errors are of a kind that may pass.
        """

        def in_turn(ranks: Iterable[int]) -> _Lost:
            tried = ((rank, self._use_a_copy(save, rank, functools.partial(use, rank))) for rank in ranks)
            return {rank: faults for rank, faults in tried if faults}

        def attempt(ranks: Collection[int]) -> _Lost:
            if min(self._threads, len(ranks)) < 2:
                return in_turn(ranks)
            # Neighbouring ranks share a machine, and so a connection, so each thread gets a run of them.
            ordered, length = sorted(ranks), ceil_div(len(ranks), self._threads)
            with ThreadPoolExecutor(self._threads) as pool:
                found = pool.map(in_turn, (ordered[at : at + length] for at in range(0, len(ordered), length)))
                return {rank: faults for each in found for rank, faults in each.items()}

        lost = attempt(attempt(ranks))
        for delay_s in RETRY_DELAYS_S:
            if again := [rank for rank in lost if _any_unreadable(lost[rank]) and rank not in self._in_reserve]:
                time.sleep(delay_s)
                lost = {rank: faults for rank, faults in lost.items() if rank not in again} | attempt(again)
        return lost

    def _use_a_copy(self, save: Save, rank: int, use: Callable[[ShardFile], None]) -> dict[str, Exception]:
        """Calls `use` on each copy until one works. If none does, it returns the fault of each by its place."""
        if (save, rank) in self._open:
            try:
                use(self._open[save, rank])
                return {}
            except (BadCopy, ChannelClosed):
                del self._open[save, rank]
        faults: dict[str, Exception] = {}
        for source in self._sources(save, rank):
            try:
                shard = ShardFile(source, self._checksums[save][rank])
                use(shard)
            except (BadCopy, ChannelClosed) as fault:
                faults[source.place] = fault
                continue
            if len(self._open) >= OPEN_SHARDS and not self._threads:
                del self._open[next(iter(self._open))]
            self._open[save, rank] = shard
            return {}
        return faults


def _check_fits(leaf: SavedLeaf, request: _Request) -> None:
    fits = request.out.dtype == leaf.dtype and request.out.ndim == len(request.box) == len(leaf.shape)
    if not fits or not all(
        0 <= start <= stop <= size and stop - start <= room
        for (start, stop), size, room in zip(request.box, leaf.shape, request.out.shape, strict=True)
    ):
        raise ValueError(
            f"Cannot read {leaf.name}{boxes.describe(request.box)} of {leaf.type} "
            f"into {request.out.dtype}{list(request.out.shape)}."
        )


def _part_of(request: _Request, piece: Piece) -> _Request:
    shared = boxes.overlap(piece.box, request.box)
    assert shared is not None
    return _Request(request.name, shared, boxes.view(request.out, request.box, shared))


def _any_unreadable(faults: dict[str, Exception]) -> bool:
    return any(isinstance(fault, UnreadableCopy) for fault in faults.values())


def explain_damage(step: int, problems: Sequence[str]) -> str:
    """Returns the message for a commit that has lost shards, given a line on each."""
    lines = "".join(f"  {problem}\n" for problem in problems)
    return f"The commit of step {step} is damaged:\n{lines}Restore those files from a backup. {USE_AN_EARLIER_STEP}"


def _error_for(step: int, lost: _Lost) -> Damaged | Unreachable:
    """Returns the error for these lost shards. It is Damaged only if every copy of one is known to be bad."""

    def is_damaged(rank: int) -> bool:
        return all(isinstance(fault, BadCopy) for fault in lost[rank].values()) and not _any_unreadable(lost[rank])

    lines = []
    for rank in sorted(lost, key=lambda rank: (not is_damaged(rank), rank))[:_SHARDS_NAMED]:
        faults = [f"{at} {fault}" if isinstance(fault, BadCopy) else str(fault) for at, fault in lost[rank].items()]
        lines.append(f"  shard {rank}: {'; '.join(faults[:5])}{'; ...' if len(faults) > 5 else ''}\n")
    if len(lost) > _SHARDS_NAMED:
        lines.append(f"  and {len(lost) - _SHARDS_NAMED} more\n")
    if any(map(is_damaged, lost)):
        return Damaged(explain_damage(step, [line.strip() for line in lines]))
    return Unreachable(
        f"No good copy of these shards of step {step} can be reached:\n{''.join(lines)}"
        "They may be intact. Bring those machines or disks back and try again. After a run on local disks has ended, "
        f"`meshcut serve` offers a machine's shards. {USE_AN_EARLIER_STEP}"
    )
