"""Asynchronous checkpointing for one worker.

To save, the worker copies its state into the snapshot and goes on training, while a helper thread writes the copy to
disk. The same memory is the buffer for restoring, so the memory bound has to count only one copy. After an abort, a
worker whose snapshot still holds the latest commit unchanged restores it without reading the disk. A step that is
repeated starts again from the snapshot too.
"""

import contextlib
import ctypes
import itertools
import mmap
import queue
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from msgspec.structs import replace

from meshcut.commits import Checkpoint, Save, SaveFailed, Schema, Shards
from meshcut.commits.failures import BadCopy, DiskFull
from meshcut.commits.replication.hand_over import copy_reserves, held_reserves
from meshcut.commits.shards import digest, replicas
from meshcut.commits.shards.confirmation import Confirmation
from meshcut.commits.shards.peers import Peers
from meshcut.commits.shards.reuse import ShardWriter
from meshcut.rpc import Secret
from meshcut.runtime.history.timeline import Recorder
from meshcut.runtime.os.disk_watch import WriterWatchdog
from meshcut.runtime.protocol.messages import Saved, SaveReport, Slot
from meshcut.runtime.protocol.worker_lease import WorkerLease
from meshcut.runtime.worker.slots import hash_blocks, offsets_of, read_slot
from meshcut.system import processes, transfers
from meshcut.system.threads import in_background, start_helper

_POPULATE_BYTES = 1 << 24
_MADV_POPULATE_WRITE = 23
_COPY_THREADS, _COPY_PART_BYTES = 4, 1 << 22
"""One thread copies only about 7 GB/s, and the steps wait for it. So a large block is divided among a few."""


def _untouched_blocks(schema: Schema) -> list[np.ndarray]:
    """Returns a block of zeros for each leaf. They take no memory until they are written.

    `np.zeros` may reuse and clear memory that loading the code has freed. A worker that holds no state would then seem
    larger than it was estimated to be, and refuse to start.
    """
    *offsets, total = offsets_of(leaf.block_bytes for leaf in schema.leaves)
    memory = mmap.mmap(-1, max(total, 1), flags=mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):  # Not every kernel has huge pages.
        memory.madvise(mmap.MADV_HUGEPAGE)
    places = zip(schema.leaves, offsets, strict=True)
    return [np.ndarray(leaf.block_shape, leaf.dtype, memory, offset) for leaf, offset in places]


def _populate(blocks: Iterable[np.ndarray]) -> None:
    """Has the kernel provide the blocks' memory, without changing a byte of it. Before Linux 5.14 it does nothing."""
    madvise = ctypes.CDLL(None).madvise  # Python's own would hold the GIL.
    for block in blocks:
        first, stop = block.ctypes.data - block.ctypes.data % mmap.PAGESIZE, block.ctypes.data + block.nbytes
        for start in range(first, stop, _POPULATE_BYTES):  # A long call would hold up other threads' allocations.
            madvise(ctypes.c_void_p(start), ctypes.c_size_t(min(_POPULATE_BYTES, stop - start)), _MADV_POPULATE_WRITE)


class Snapshot:
    """A host copy of one rank's blocks of the state, and the thread that writes it."""

    def __init__(
        self,
        schema: Schema,
        shards: Shards,
        recorder: Recorder,
        on_saved: Callable[[Saved], None],
        watchdog: WriterWatchdog,
        lease: WorkerLease,
    ) -> None:
        self.blocks = _untouched_blocks(schema)
        self.in_use = False
        """While this is set, the blocks are being written and must not change."""
        self.expected_hash: int | None = None
        """What the blocks must hash to, if they hold the save of a step that was repeated."""
        self._schema = schema
        self._shards = shards
        self._recorder = recorder
        self._on_saved = on_saved
        self._watchdog, self._lease = watchdog, lease
        self._holds: tuple[int, Save] | None = None
        self._held_hash: int | None = None
        self._jobs: queue.Queue[Callable[[], None]] = queue.Queue()
        self._is_prepared = sum(block.nbytes for block in self.blocks) < _POPULATE_BYTES
        self._copiers = ThreadPoolExecutor(_COPY_THREADS)
        start_helper("save", self._work_forever)

    def prepare(self) -> None:
        """Takes the snapshot's memory in the background, so that the first save does not wait for its page faults."""
        if not self._is_prepared:
            self._is_prepared = True
            self._jobs.put(lambda: _populate(self.blocks))

    def holds(self, rank: int, save: Save) -> bool:
        """Returns whether the blocks are this rank's part of this save."""
        return self._holds == (rank, save)

    def holds_intact(self, rank: int, save: Save) -> bool:
        """Is like `holds`, but also checks that no bit has changed while the blocks lay idle."""
        return self.holds(rank, save) and hash_blocks(self.blocks) == self._held_hash

    def forget(self) -> None:
        """Marks the blocks as holding no save. Call it before using them as a buffer for something else."""
        self._holds = self._held_hash = self.expected_hash = None

    def keep(self, state: Iterable[np.ndarray]) -> None:
        """Copies the state into the blocks."""
        self.forget()
        for block, source in zip(self.blocks, state, strict=True):
            self._copy(block, source)

    def save(
        self,
        writer: ShardWriter,
        save: Save,
        state: Iterable[np.ndarray],
        sent_bytes: int,
        busy_s: float,
        expected_hash: int | None = None,
    ) -> None:
        """Copies the state and returns. `on_saved` gets a report, with the two figures, when the write has ended."""
        rank, began_at = writer.rank, time.monotonic()
        if not self._is_rescued(rank, save):
            self.keep(state)
        self._holds, self.in_use, self.expected_hash = (rank, save), True, expected_hash
        pause_s = time.monotonic() - began_at
        report = SaveReport(save.step, {}, None, pause_s, sent_bytes, busiest=(busy_s, rank), least_busy_s=busy_s)
        self._jobs.put(lambda: self._write(writer, save, report))

    def confirm(
        self,
        generation: int,
        confirmation: Confirmation,
        restarts: bool,
        secret: Secret,
        on_done: Callable[[str], None],
    ) -> None:
        """Starts confirming a commit, whose state the blocks should hold. `on_done` gets the error, or ""."""
        rank, save = confirmation.writer.rank, confirmation.checkpoint.commit.save

        def run() -> None:
            try:
                with transfers.watched(lambda: self._lease.holds(generation)):
                    error = confirmation.run(restarts, lambda: self.blocks if self.holds_intact(rank, save) else None)
                error = error or self._copy_reserves(generation, confirmation.checkpoint, rank, secret)
            except Exception as failure:  # As for a save, there must be an answer.
                error = f"worker {rank}: {failure!r}"
            self.in_use = False
            on_done(error)

        self.in_use = True
        self._jobs.put(run)

    def release(self, generation: int, confirmation: Confirmation, on_done: Callable[[], None]) -> None:
        """Starts deleting a commit's needless reserves. The next save waits for that."""

        def run() -> None:
            # A reserve that stays goes with its commit.
            with contextlib.suppress(Exception), transfers.watched(lambda: self._lease.holds(generation)):
                self._shards.patiently(confirmation.release)
            self.in_use = False
            on_done()

        self.in_use = True
        self._jobs.put(run)

    def _copy_reserves(self, generation: int, checkpoint: Checkpoint, rank: int, secret: Secret) -> str:
        """On local disks, returns "" once the commit's reserves on this one have their copies, or else why not."""
        pulls = []
        if placement := checkpoint.current:
            here = placement.machines[placement.position_of(rank)]
            with contextlib.suppress(BadCopy):
                pulls = held_reserves(self._shards, checkpoint.commit.save, here)
        if not (placement and pulls):
            return ""

        def copy() -> str:
            with contextlib.closing(Peers(secret)) as others:
                return copy_reserves(others, self._shards, pulls, placement)

        copying = in_background(copy, "copy-reserves")
        self._watchdog.wait_until(lambda: copying.done() or not self._lease.holds(generation))
        return copying.result() if copying.done() else "The generation has ended."

    def _copy(self, block: np.ndarray, source: np.ndarray) -> None:
        """The threads get only addresses, since one may keep its arguments for a while after it is done (views.py)."""
        parts = min(_COPY_THREADS, block.nbytes // _COPY_PART_BYTES)
        if parts < 2 or not source.flags.c_contiguous or (source.shape, source.dtype) != (block.shape, block.dtype):
            np.copyto(block, source)
            return
        bounds = itertools.pairwise(block.nbytes * part // parts for part in range(parts + 1))
        moves = [(block.ctypes.data + start, source.ctypes.data + start, stop - start) for start, stop in bounds]
        list(self._copiers.map(ctypes.memmove, *zip(*moves, strict=True)))

    def read(self, rank: int, checkpoint: Checkpoint, secret: Secret) -> None:
        """Fills the blocks from a commit. The secret lets it fetch shards from other machines."""
        self.forget()
        self._shards.restore(checkpoint, self._schema, rank, self.blocks, secret)
        self._holds, self._held_hash = (rank, checkpoint.commit.save), hash_blocks(self.blocks)

    def put_restored(self, generation: int, rank: int, checkpoint: Checkpoint, on_done: Callable[[], None]) -> None:
        """Starts putting what `read` has read on this machine's disk. If that fails, healing fetches the shard."""

        def run() -> None:
            with contextlib.suppress(Exception), transfers.watched(lambda: self._lease.holds(generation)):
                self._shards.put_restored(checkpoint, rank, self.blocks)
            self.in_use = False
            on_done()

        self.in_use = True
        self._jobs.put(run)

    def rescue(self, rank: int, save: Save, slot: Slot) -> None:
        """Fills the blocks from a slot, or raises SlotLost. They then serve for the save that commits its step."""
        self.forget()
        read_slot(slot, self.blocks)
        self._holds = rank, save

    def _is_rescued(self, rank: int, save: Save) -> bool:
        """Returns whether the blocks have come from a slot for this save, and have yet to be written."""
        return self.holds(rank, save) and self._held_hash is None

    def _work_forever(self) -> None:
        while True:
            self._watchdog.take(self._jobs)()

    def _is_wanted(self, save: Save) -> bool:
        """An upload that is left may yet land, so it is left only once no other try can have its name."""
        return self._lease.wants(save) or (self._shards.is_remote and self._lease.may_try_again(save))

    def _write(self, writer: ShardWriter, save: Save, report: SaveReport) -> None:
        rank, cpu_began_s = writer.rank, self._shards.cpu_s()
        try:
            self._held_hash = hash_blocks(self.blocks)  # First, so that no change since the write can hide.
            self._watchdog.wait_until(lambda: not self._lease.is_held(save))
            with self._recorder.span("write", save.step), transfers.watched(lambda: self._is_wanted(save)):
                if not self._lease.holds(save.generation):
                    raise transfers.CalledOff
                checksum, reused = writer.write(save, self.blocks)
                share = digest.partial_digest(self._schema, rank, self.blocks)
                held = replicas.hash_replicated(self._schema, rank, self.blocks)
            report = replace(
                report, checksums={rank: checksum}, reused=reused, partial_digest=share, replicas={rank: held}
            )
            if self.expected_hash is not None and hash_blocks(self.blocks) != self.expected_hash:
                report = replace(report, decayed=(rank,))
        except transfers.CalledOff:
            report = report.called_off()
        except Exception as failure:  # Whatever it is, the save must be reported, or everyone would wait for it.
            error = str(failure) if isinstance(failure, SaveFailed) else f"worker {rank}: {failure!r}"
            report = replace(report, error=error, is_disk_full=isinstance(failure, DiskFull))
        report = replace(report, has_lost_base=writer.has_lost_base)
        cost_s = report.cost_s + self._shards.cpu_s() - cpu_began_s
        report = replace(report, cost_s=cost_s, process_bytes=processes.memory_bytes("VmHWM"))
        self.in_use = False
        self._on_saved(Saved(save.generation, report))
