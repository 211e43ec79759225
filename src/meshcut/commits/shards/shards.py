"""Writes, finds and garbage-collects the shard files of one run directory."""

import contextlib
import errno
import functools
import math
import os
import re
import time
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np

from meshcut.commits import locks
from meshcut.commits.disk import Bytes, Content, Disk
from meshcut.commits.failures import (
    BadCopy,
    Damaged,
    DiskFull,
    LogUnavailable,
    SaveFailed,
    Unreachable,
    UnreadableCopy,
    WrongDirectory,
)
from meshcut.commits.log.local_copy import KeepLog, LocalLogCopy, LogShown, ShowLog
from meshcut.commits.log.upgrade import STOP_NOTE
from meshcut.commits.ownership import DirectoryOwnership, Ownership
from meshcut.commits.records import Checkpoint, Identity, LogExtent, Retained, Save
from meshcut.commits.retries import is_transient
from meshcut.commits.schema import Schema
from meshcut.commits.shards import log_room, reserves, shard_file
from meshcut.commits.shards.all_holders import AllHolders, other_holders
from meshcut.commits.shards.listing import Listing, notes_among, saves_among
from meshcut.commits.shards.peers import Peers, RemoteCopy, ShowCopies
from meshcut.commits.shards.reader import Reader
from meshcut.commits.shards.shard_file import Source
from meshcut.commits.store import FileStore, ShardStore
from meshcut.rpc import ChannelClosed, Secret

CHECK_THREADS, TIMED_SHARDS = 32, 4
"""The most threads that look for a save's shards, and how many shards are timed first to choose their number."""

T = TypeVar("T")


class LocalCopy(NamedTuple):
    """A `Source` for a shard file that this machine can open."""

    store: ShardStore
    name: str

    @property
    def place(self) -> str:
        """The path or the URL of the file."""
        return self.store.place(self.name)

    def version(self) -> str | None:
        """Returns a text that changes when the file is written to, or None if it is missing or out of reach."""
        try:
            return self.store.version(self.name)
        except OSError:
            return None

    def drop_cache(self) -> None:
        """Makes the next read come from the storage itself."""
        self.store.drop_cache(self.name)

    def size(self) -> int:
        """Returns the length of the file, or raises BadCopy."""
        try:
            return self.store.size(self.name)
        except OSError as error:
            raise _bad_copy(error) from None

    def read_into(self, offset: int, buffer: memoryview) -> None:
        """Fills the buffer from `offset` on, or raises BadCopy."""
        try:
            count = self.store.read_into(self.name, offset, buffer)
        except OSError as error:
            raise _bad_copy(error) from None
        if count < len(buffer):
            raise BadCopy("is cut short")


class Shards:
    """The shards of a run, by default in `DIR/shards`, with a folder for each save. Only a commit makes one count."""

    is_remote = False
    """Whether every look at a shard is known to take a round trip."""

    def __init__(self, run_dir: str | Path, disk: Disk | None = None, store: ShardStore | None = None) -> None:
        self.run_dir = Path(run_dir)
        self.owner: Identity | None = None
        """The run on whose behalf this object writes and deletes. It does neither in any other directory."""
        self._disk = disk or Disk()
        self.store = store or FileStore(self.run_dir / "shards", self._disk)
        self.ownership: Ownership = DirectoryOwnership(self.run_dir, self._disk)
        self.is_pinned: Callable[[Save], bool] = functools.partial(locks.is_pinned, self.run_dir)
        self.log_copy = LocalLogCopy(run_dir)
        self._listing = Listing(self.store)
        self.is_shared = True
        """Whether the other machines write to this disk too."""

    def path(self, save: Save, rank: int) -> Path:
        """Returns the path of a rank's shard, for a tool that looks at a file system directly."""
        return Path(self.local_copy(save, rank).place)

    def local_copy(self, save: Save, rank: int) -> LocalCopy:
        """Returns this directory's copy of a shard, which need not exist."""
        return LocalCopy(self.store, f"{_folder(save)}/{_file(rank)}")

    def spare_copies(self, save: Save, rank: int) -> list[LocalCopy]:
        """Returns the copy that `write_spare` has made of a shard, unless it is known that there is none."""
        return []

    def write_spare(
        self, schema: Schema, save: Save, rank: int, blocks: Sequence[np.ndarray], left_out: Container[str]
    ) -> None:
        """Saves a shard under a second name, if an earlier try with other bytes could yet land on the first."""

    def open(self, save: Save, rank: int, checksum: int) -> shard_file.ShardFile:
        """Opens this directory's copy of a shard, or else its spare, or raises BadCopy."""
        try:
            return shard_file.ShardFile(self.local_copy(save, rank), checksum)
        except UnreadableCopy:
            raise
        except BadCopy:
            for spare in self.spare_copies(save, rank):
                return shard_file.ShardFile(spare, checksum)
            raise

    def saves(self) -> list[Save]:
        """Returns the saves that have a directory here, committed or not, oldest first."""
        return saves_among(self.store.names())

    def log_extent(self) -> LogExtent:
        """Returns how far the log had come by the notes in this directory, or an empty extent if that is unknown."""
        with contextlib.suppress(OSError):
            return _greatest(notes_among(self.store.names()))
        return LogExtent()

    def note_log_extent(self, extent: LogExtent) -> None:
        """Durably records how far the log has come, by which `open_log` notices one that has lost its newest entries.

        Each number is in the name of an empty file, so it cannot be half written. A disk that refuses the note only
        makes that check weaker.
        """
        with contextlib.suppress(OSError):
            self._listing.refresh()
            self._note_extent(extent)

    def _note_extent(self, extent: LogExtent) -> None:
        notes = self._listing.notes
        if not extent.exceeds(noted := _greatest(notes)) or not self._is_owners():
            return
        current = [note for note in (STOP_NOTE, *msgspec.structs.asdict(extent | noted).items()) if note[1]]
        self.store.mark([_note(*note) for note in current if note not in notes])
        self._listing.notes = current
        for note in [note for note in notes if note not in current]:
            self.store.delete(_note(*note))

    def keep_log(self, request: KeepLog) -> LogShown:
        """Adds to this directory's copy of the log, or raises BadCopy."""
        try:
            self.claim()
            if not self.ownership.has_label(request.run):
                raise BadCopy("is not there, since that directory does not hold the run")
        except (WrongDirectory, OSError) as error:
            raise BadCopy(f"cannot be written: {error}") from None
        try:
            return self.log_copy.add(request, self.log_extent())
        except BadCopy:
            if not log_room.release(self.run_dir):
                raise
        return self.log_copy.add(request, self.log_extent())

    def show_log(self, request: ShowLog) -> LogShown:
        """Describes this directory's copy of the log. After a seal, the old log's leader can delete nothing here."""
        shown = self.log_copy.show(request, self.log_extent())
        if request.seals_below and shown.machine:
            self.note_log_extent(LogExtent(request.seals_below + 1))
        return shown

    def labels(self) -> set[str]:
        """Returns the identifiers of the runs that have claimed the directory, or none if that cannot be read."""
        with contextlib.suppress(OSError):
            return self.ownership.labels()
        return set()

    def claim(self) -> None:
        """Raises WrongDirectory unless the directory is the owner's, or is free and is now labelled as such."""
        if self.owner:
            self.ownership.claim(self.owner)

    def find_missing(self, save: Save, checksums: Sequence[int]) -> tuple[int, str] | None:
        """Returns the first rank whose shard lacks its header or its length here, with the reason.

        Each rank has a checksum, in order. A shard that cannot be read now is not known to be missing, so that raises
        LogUnavailable.
        """
        if self._find_missing(save, checksums) is None:
            return None
        self.store.names()  # A listing makes NFS forget that a name was missing.
        return self._find_missing(save, checksums)

    def _find_missing(self, save: Save, checksums: Sequence[int]) -> tuple[int, str] | None:
        def first_among(ranks: Iterable[int]) -> tuple[int, str] | None:
            for rank in ranks:
                copy = self.local_copy(save, rank)
                try:
                    self.open(save, rank, checksums[rank])
                except UnreadableCopy as fault:
                    raise LogUnavailable(f"{copy.place} {fault}.") from None
                except BadCopy as fault:
                    return rank, f"{copy.place} {fault}"
            return None

        ranks = [rank for rank, checksum in enumerate(checksums) if checksum != shard_file.NO_FILE]
        threads = CHECK_THREADS
        if not self.is_remote:
            began_at, cpu_began_s = time.monotonic(), time.thread_time()
            if missing := first_among(ranks[:TIMED_SHARDS]):
                return missing
            # Threads overlap round trips. Where there are none, they fight over the GIL, at five times the cost.
            overlap = (time.monotonic() - began_at) / max(time.thread_time() - cpu_began_s, 1e-6)
            ranks = ranks[TIMED_SHARDS:]
            if (threads := min(CHECK_THREADS, len(ranks), int(overlap))) < 2 or len(ranks) < TIMED_SHARDS:
                return first_among(ranks)
        with ThreadPoolExecutor(threads) as pool:
            return min(filter(None, pool.map(first_among, (ranks[at::threads] for at in range(threads)))), default=None)

    def held(self, save: Save, checksums: Sequence[int]) -> frozenset[int]:
        """Returns the ranks whose shards have the right header and length here, or raises UnreadableCopy."""
        shown = self.show(save).items()
        return frozenset(rank for rank, checksum in shown if rank < len(checksums) and checksums[rank] == checksum)

    def ranks(self, save: Save, first_rank: int = 0) -> list[int]:
        """Returns the ranks and the numbers of reserves that have a file here, in order, or raises BadCopy."""
        try:
            names = self.store.names(_folder(save))
        except OSError as error:
            raise _bad_copy(error) from None
        matches = (re.fullmatch(r"(?:rank|reserve)-([0-9]{1,19})\.safetensors", name) for name in names)
        return sorted(int(match[1]) for match in matches if match and int(match[1]) >= first_rank)

    def show(self, save: Save, first_rank: int = 0) -> dict[int, int]:
        """Returns the checksum of each shard here that is as long as its header says, or raises UnreadableCopy."""
        found = {}
        for rank in self.ranks(save, first_rank):
            try:
                found[rank] = shard_file.checksum_of(self.local_copy(save, rank))
            except UnreadableCopy:
                raise
            except BadCopy:
                continue
        return found

    def room(self, like: Iterable[Save]) -> int | None:
        """Returns how many more saves fit on this disk, each as large as the largest of these, or None if unknown."""
        with contextlib.suppress(OSError):
            if (free := self.store.free_bytes()) is not None and (size := max(map(self._size_of, like), default=0)):
                return free // size
        return None

    def room_beside_commits(
        self, latest: Save | None, open_saves: Iterable[Save], least_known: int | None
    ) -> int | None:
        """Returns how many saves like the latest commit fit beside the kept ones, or None if there is no known limit.

        The open saves are among those that fit. If this disk has no part of that commit, it returns `least_known`.
        """
        with contextlib.suppress(OSError):
            if self.is_remote:
                return None
            open_bytes = sum(map(self._size_of, open_saves))  # It comes first, since those saves are growing.
            if (free := self.store.free_bytes()) is not None:
                return (free + open_bytes) // size if latest and (size := self._size_of(latest)) else least_known
        return None

    def spare_bytes(self, latest: Save | None, most_saves: int) -> float:
        """Returns what is left beside the kept commits once those saves that fit, up to `most_saves`, have room."""
        with contextlib.suppress(OSError):
            open_bytes = sum(self._size_of(save) for save in self.saves() if not latest or save > latest)
            if (free := self.store.free_bytes()) is None:
                return math.inf
            if not latest:  # The first save is written alone, and its copies may have yet to come.
                return free - 2 * open_bytes if open_bytes else 0
            if (size := self._size_of(latest)) and (saves := min((free + open_bytes) // size, most_saves)):
                return free + open_bytes - saves * size
        return 0

    def room_for_a_new_run(self) -> int | None:
        """Returns the bytes that saves can take if none here is committed, or None if that is not known."""
        with contextlib.suppress(OSError):
            if not self.is_remote:
                shards = self.run_dir.absolute() / "shards"
                free = self._disk.free_bytes(next(filter(os.path.exists, (shards, *shards.parents))))
                return None if free is None else free + sum(map(self._size_of, self.saves()))
        return None

    def _size_of(self, save: Save) -> int:
        total = 0
        for name in self.store.names(_folder(save)):
            with contextlib.suppress(FileNotFoundError):
                total += self.store.size(f"{_folder(save)}/{name}")
        return total

    def write(
        self, schema: Schema, save: Save, rank: int, blocks: Sequence[np.ndarray], left_out: Container[str] = ()
    ) -> int:
        """Durably saves the rank's pieces of its padded blocks, but for those named, and returns the checksum."""
        if not (pieces := [each for each in schema.cut(rank, blocks) if each[0].name not in left_out]):
            # Writing something shows whether a fault that other machines meet is one of the disk that they all share.
            if self.is_shared:
                with self._saving(save, probe := f"{_folder(save)}/.probe-{rank}"):
                    self.store.put(probe, [b"\n"])
                    self.store.delete(probe)
            return shard_file.NO_FILE
        checksum, content = shard_file.encode(*zip(*pieces, strict=True))
        self.put(save, rank, Content(sum(array.nbytes for _, array in pieces), content))
        return checksum

    def put_restored(self, checkpoint: Checkpoint, rank: int, blocks: Sequence[np.ndarray]) -> None:
        """Saves a rank's shard of a commit if it is missing here and these blocks make that very file.

        A shard that has just been restored from elsewhere then need not be fetched again. It may raise SaveFailed.
        """
        save, wanted = checkpoint.commit.save, checkpoint.commit.shards.get(rank)
        if wanted and self.local_copy(save, rank).version() is None:
            pieces, arrays = zip(*checkpoint.schema.cut(rank, blocks), strict=True)
            checksum, content = shard_file.encode(pieces, arrays)
            if checksum == wanted:
                self.put(save, rank, Content(sum(array.nbytes for array in arrays), content))

    def write_reserve(self, save: Save, label: reserves.Label, blocks: Sequence[np.ndarray]) -> None:
        """Durably adds all of a rank's pieces to a save that is committed, or raises SaveFailed."""
        pieces, arrays = zip(*label.schema.cut(label.rank, blocks), strict=True)
        checksum, content = shard_file.encode(pieces, arrays, metadata=label.metadata)
        try:
            self.open(save, reserves.number_of(checksum), checksum).verify()
        except BadCopy:
            self.put(save, reserves.number_of(checksum), Content(sum(each.nbytes for each in arrays), content))

    def find_reserves(self, checkpoint: Checkpoint, peers: Peers | None) -> dict[int, int]:
        """Returns the checksum of each reserve of a commit that can be found now, by its number."""
        request, found = ShowCopies(checkpoint.commit.save, checkpoint.run), list[tuple[int, int]]()
        with contextlib.suppress(BadCopy):
            found += self.show(request.save, reserves.FIRST_NUMBER).items()
        for copy in peers.copies(checkpoint, 0) if peers else ():
            found += copy.peers.show(copy.machine, request).items()
        return {number: checksum for number, checksum in found if number == reserves.number_of(checksum)}

    def put(self, save: Save, rank: int, content: Iterable[Bytes]) -> None:
        """Durably writes a shard file with this content, or raises SaveFailed."""
        self._put_as(self.local_copy(save, rank).name, save, content)

    def _put_as(self, name: str, save: Save, content: Iterable[Bytes]) -> None:
        def checked_content() -> Iterator[Bytes]:
            yield from content
            if self.owner:  # If the directory is swapped after this, the draft is not there to be renamed.
                self.ownership.check(self.owner)

        with self._saving(save, name):
            if self.owner and self.owner.has_local_disks:
                self.timed(functools.partial(log_room.keep, self.run_dir))
            self.store.put(name, Content(content.size if isinstance(content, Content) else 0, checked_content()))

    def timed(self, work: Callable[[], T]) -> T:
        """Does work that calls this directory's disk by other means, so that a hang in it counts as the disk's."""
        return self._disk.read_through(work)

    def cpu_s(self) -> float:
        """Reads a clock of the processor time that the calling thread's writes take."""
        return time.thread_time()

    def patiently(self, work: Callable[[], T]) -> T:
        """Does a worker's work on the store. A store that has outages waits them out here."""
        return work()

    def sync(self, save: Save) -> None:
        """Makes the files of a save durable, whoever is writing or has written them. It may raise OSError."""
        self.store.flush(_folder(save))

    @contextlib.contextmanager
    def _saving(self, save: Save, name: str) -> Iterator[None]:
        """Checks that the directory is the run's, and turns any error of the block into SaveFailed."""
        try:
            self.claim()
            yield
        except ChannelClosed:
            raise  # The machine that sends `content` has failed, and not this disk.
        except OSError as error:
            failure = DiskFull if error.errno in (errno.ENOSPC, errno.EDQUOT) else SaveFailed
            place = self.store.place(name)
            raise failure(f"Cannot save step {save.step} to {place}: {error.strerror or error}.") from None
        except (WrongDirectory, LogUnavailable) as error:
            raise SaveFailed(f"Cannot save step {save.step}: {error}") from None

    def sources(self, checkpoint: Checkpoint, peers: Peers | None, save: Save, rank: int) -> Iterator[Source]:
        """Yields the copies of a shard in the order to try them: the local one, and then other machines'."""
        yield self.local_copy(save, rank)
        yield from self.spare_copies(save, rank)
        if peers:
            yield from peers.copies(checkpoint, rank, save)

    @contextlib.contextmanager
    def reader(self, checkpoint: Checkpoint, secret: Secret | None = None) -> Iterator[Reader]:
        """Opens a commit for reading. Given the job's secret, it falls back on other machines' copies."""
        with contextlib.ExitStack() as stack:
            peers = stack.enter_context(contextlib.closing(Peers(secret))) if secret else None
            find_reserves = functools.partial(self.find_reserves, checkpoint, peers)
            yield Reader(checkpoint, functools.partial(self.sources, checkpoint, peers), find_reserves=find_reserves)

    def restore(
        self, checkpoint: Checkpoint, schema: Schema, rank: int, out: Sequence[np.ndarray], secret: Secret | None = None
    ) -> None:
        """Fills the padded blocks that `rank` holds under `schema`, whose mesh may differ from the commit's."""
        with contextlib.ExitStack() as stack:
            # Relays have connections of their own, so that one which is held up still counts as a holder.
            peers, relays = (stack.enter_context(contextlib.closing(Peers(secret))) if secret else None for _ in "12")

            def sources(save: Save, saver: int) -> Iterator[Source]:
                copies = self.sources(checkpoint, peers, save, saver)
                yield next(copies)
                if relays:
                    yield from relays.relayed(checkpoint, saver, save, reader=rank)
                if peers and secret and saver == rank and len(holders := other_holders(checkpoint, rank)) > 1:
                    first = RemoteCopy(peers, holders[0], save, rank, checkpoint.run)
                    yield stack.enter_context(contextlib.closing(AllHolders(first, holders[1:], secret)))
                yield from copies

            find_reserves = functools.partial(self.find_reserves, checkpoint, peers)
            try:
                Reader(checkpoint, sources, find_reserves=find_reserves).read_blocks(schema.leaves, rank, out)
            except Damaged:
                self.require_in_place(self.owner)
                raise

    def require_in_place(self, run: Identity | None) -> None:
        """Raises Unreachable if a shared directory has been unmounted or swapped, which says nothing of its shards."""
        try:
            if run and not run.has_local_disks:
                self.ownership.check(run)
        except (WrongDirectory, LogUnavailable, OSError) as problem:
            raise Unreachable(f"{str(problem).rstrip('.')}. Put the run's directory back, and try again.") from None

    def collect(self, retained: Retained) -> None:
        """Deletes the saves that are garbage, except those that a reader has pinned.

        It deletes nothing by a summary that is behind this directory's notes, since the log may have lost commits.
        """
        try:
            self._listing.refresh(retained.generation)
        except OSError:
            return
        if _greatest(self._listing.notes).exceeds(retained.extent) or not self._is_owners():
            return
        extent, needed = retained.extent, tuple[Save, ...]()
        if not retained.is_confirmed and retained.identity:  # If etcd is lost now, the run goes on from the copies.
            extent, needed = LogExtent(extent.length), self.log_copy.latest_saves(retained.identity.run)
        with contextlib.suppress(OSError):
            self._note_extent(extent)
        with contextlib.suppress(OSError):  # Garbage that stays is collected next time.
            self._delete_unpinned([save for save in self._listing.take_garbage(retained) if save not in needed])

    def _delete_unpinned(self, garbage: list[Save]) -> None:
        for save in garbage:
            if not self.is_pinned(save):
                self.discard(save)

    def discard(self, save: Save) -> None:
        """Deletes a save's files. The save must be garbage, or one that failed before any attempt to commit it."""
        with contextlib.suppress(OSError):
            if self._is_owners():
                self._delete(save)

    def give_up_copy(self, save: Save, rank: int) -> bool:
        """Deletes a shard that has all its copies elsewhere, unless a reader has pinned it. Returns whether it did."""
        with contextlib.suppress(OSError):
            if self._is_owners() and not self.is_pinned(save):
                self.store.delete(self.local_copy(save, rank).name)
                return True
        return False

    def _delete(self, save: Save) -> None:
        self.store.delete_folder(_folder(save))

    def _is_owners(self) -> bool:
        try:
            self.claim()
        except (WrongDirectory, LogUnavailable, OSError):
            return False
        return True


def _note(field: str, value: int) -> str:
    return f".log-{field}-{value:09}"


def _folder(save: Save) -> str:
    return f"step-{save.step:09}.epoch-{save.generation}"


def _file(rank: int) -> str:
    return f"{'rank' if rank < reserves.FIRST_NUMBER else 'reserve'}-{rank:05}.safetensors"


def _greatest(notes: list[tuple[str, int]]) -> LogExtent:
    return LogExtent(**dict(sorted(note for note in notes if note != STOP_NOTE)))


def _bad_copy(error: OSError) -> BadCopy:
    if isinstance(error, FileNotFoundError):
        return BadCopy("is missing")
    return (UnreadableCopy if is_transient(error) else BadCopy)(f"cannot be read: {error.strerror}")
