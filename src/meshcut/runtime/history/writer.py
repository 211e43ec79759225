"""Adds a service's events to its machine's history, along with those that other machines mirror to it."""

import asyncio
import contextlib
import os
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from meshcut.commits.disk import Disk, sync_ancestors
from meshcut.runtime.config import HistoryPlace
from meshcut.runtime.history import events
from meshcut.runtime.history.backlog import Backlog
from meshcut.runtime.history.bookmark import MIRRORED, bookmark_at, read_bookmark, write_bookmark
from meshcut.runtime.history.events import decode_events, encode_event, erase_old_damage, events_path, own_directory
from meshcut.runtime.history.known_lines import KnownLines, key_of

SYNC_EVERY_S = 1.0
STALL_S = 2.0
NOTE_MIRRORED_EVERY_S = 10.0
LONG_HISTORY_BYTES = 1 << 20
"""A shorter history is simply mirrored again after a restart."""
MAX_QUEUED_BYTES = 64 << 20
"""While the disk is stuck, `step` events beyond this much are dropped. Other events are few, and are all kept."""


class _Queued(NamedTuple):
    """A line that waits to be written."""

    line: bytes
    may_be_known: bool
    is_own: bool = True


class EventWriter:
    """Appends events from a background thread, so that a slow disk cannot make its owner miss a heartbeat.

    All that has queued up is written in one append, so the history lags by one append however slow each is. A second
    thread syncs the file, which also covers the lines that this machine's workers add.

    The first gives `on_refused` the owner's own lines that the disk has refused, since no follower will see them. A
    third does the same for those that a stuck disk holds up.

    The `backlog` is a file in memory that outlives the owner, and has its own lines until they are appended. A writer
    begins with what the last one has left there, so a process that is killed takes no event along.
    """

    def __init__(
        self,
        run_dir: str | Path,
        run_id: str = "",
        on_refused: Callable[[list[bytes]], object] | None = None,
        backlog: str = "",
    ) -> None:
        self.closed = False
        self._on_refused = on_refused
        self._run_id = run_id
        self._run_dir = run_dir
        self._known: KnownLines | None = None
        self._mirrored: dict[str, HistoryPlace] = {}
        """For each source, the place in its history up to which this one has its lines."""
        self._queued_places: dict[str, HistoryPlace | None] = {}
        self._with_gaps: set[str] = set()
        """The sources of which the disk has refused lines since they last asked where to go on."""
        self._noted: dict[str, HistoryPlace] = {}
        self._backlog = Backlog(backlog)
        self._queue = [_Queued(line, may_be_known=True, is_own=False) for line in self._backlog.inherited]
        self._unwritten: deque[tuple[float, bytes, Future[None]]] = deque()
        """The owner's recent lines, each with when it was queued and the future of its append."""
        self._queued_bytes = 0
        self._queue_written = _uncancellable_future()
        self._pending: deque[tuple[float, Future[None]]] = deque()
        """For each append that has yet to be tried, when its first line was queued, and its future."""
        self._changed = threading.Condition()
        self._all_written = threading.Event()
        self._synced_bytes = 0
        self._writer = threading.Thread(target=self._keep_writing, name="write-events", daemon=True)
        self._syncer = threading.Thread(target=self._keep_syncing, name="sync-events", daemon=True)
        self._writer.start()
        self._syncer.start()
        if on_refused:
            threading.Thread(target=self._bypass_stalls, args=(on_refused,), name="bypass-events", daemon=True).start()

    def record(self, event: str, fields: dict[str, Any]) -> Future[None]:
        """Queues an event that happens now. The future is done once the append has been tried.

        A commit is left out if the history has it, since another leader may have reported it.
        """
        is_dropped = event == "step" and self._queued_bytes > MAX_QUEUED_BYTES
        return self._enqueue([] if is_dropped else [_Queued(encode_event(event, fields), event == "commit")])

    def merge(self, lines: list[bytes], source: str = "", up_to: HistoryPlace | None = None) -> None:
        """Queues another machine's lines, except those that are here already or are damaged.

        `up_to` says that they are the last of the source's before that place in its own history.
        """
        with self._changed:
            self._queued_places[source] = up_to or self._queued_places.get(source)
            self._enqueue([_Queued(line, may_be_known=True, is_own=False) for line in lines])

    async def catch_up(self, patience_s: float) -> None:
        """Waits until all that is queued has been appended, or the oldest of it has waited for this long."""
        with self._changed:
            pending = list(self._pending)
        if pending and (left_s := pending[0][0] + patience_s - time.monotonic()) > 0:
            await asyncio.wait([asyncio.wrap_future(pending[-1][1])], timeout=left_s)

    def resume_mirror(self, source: str) -> HistoryPlace | None:
        """Returns the place in a source's history from which it is to send its lines, or None for the beginning."""
        self._with_gaps.discard(source)
        return self._mirrored.get(source)

    def close(self) -> None:
        """Returns once everything that was queued is written and synced."""
        with self._changed:
            self.closed = True
            self._changed.notify()
        self._writer.join()
        self._all_written.set()
        self._syncer.join()
        with self._changed:
            self._backlog.close()

    def _enqueue(self, lines: list[_Queued]) -> Future[None]:
        with self._changed:
            self._queue += lines
            self._backlog.add(b"".join(each.line for each in lines if each.is_own))
            if lines and not (self._pending and self._pending[-1][1] is self._queue_written):
                self._pending.append((time.monotonic(), self._queue_written))
            if self._on_refused:
                self._unwritten += ((time.monotonic(), each.line, self._queue_written) for each in lines if each.is_own)
            self._queued_bytes += sum(len(queued.line) for queued in lines)
            self._changed.notify()
            return self._queue_written

    def _keep_writing(self) -> None:
        with contextlib.suppress(OSError), own_directory(self._run_dir, self._run_id) as directory:
            if bookmark := read_bookmark(events_path(directory), MIRRORED):
                with contextlib.suppress(msgspec.DecodeError):
                    self._mirrored = msgspec.msgpack.decode(bookmark.note, type=dict[str, HistoryPlace])
            erase_old_damage(directory)
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._queue or self._queued_places or self.closed)
                batch, self._queue, self._queued_bytes = self._queue, [], 0
                places, self._queued_places = self._queued_places, {}
                written, self._queue_written = self._queue_written, _uncancellable_future()
            if not batch and not places:
                return
            lines = self._without_known(batch)
            if lines and not events.append_lines(self._run_dir, b"".join(lines), self._run_id):
                self._with_gaps.update(places)
                if self._on_refused:
                    self._on_refused([each.line for each in batch if each.is_own])
            self._take_back_repeats([each.line for each in batch if each.is_own and each.may_be_known])
            self._mirrored |= {source: at for source, at in places.items() if at and source not in self._with_gaps}
            with self._changed:
                self._backlog.replace(b"".join(each.line for each in self._queue if each.is_own))
                if self._pending and self._pending[0][1] is written:
                    self._pending.popleft()
            written.set_result(None)

    def _without_known(self, batch: list[_Queued]) -> list[bytes]:
        if not any(queued.may_be_known for queued in batch):
            return [queued.line for queued in batch]
        if self._known is None or self._known.is_full:
            self._known = KnownLines(self._run_dir, self._run_id)
        self._known.catch_up()
        lines: dict[int, bytes] = {}
        for line, may_be_known, _ in batch:
            if not may_be_known or any(not self._known.has(line, event["time"]) for event in decode_events([line])):
                lines.setdefault(key_of(line), line)
        return list(lines.values())

    def _take_back_repeats(self, commits: list[bytes]) -> None:
        """Erases those of its commits that a successor reported between this writer's look and its append."""
        if commits and self._known:
            start = self._known.offset
            if repeats := self._known.catch_up(commits):
                # What is erased becomes white space before the next line, so there must be one.
                note = encode_event("late_report", {"time": decode_events(repeats)[0]["time"]})
                if events.append_lines(self._run_dir, note, self._run_id):
                    events.erase_repeats(self._run_dir, self._run_id, repeats, start)

    def _bypass_stalls(self, send: Callable[[list[bytes]], object]) -> None:
        while not self._all_written.wait(STALL_S / 4):
            due = []
            while self._unwritten and time.monotonic() - self._unwritten[0][0] >= STALL_S:
                due.append(self._unwritten.popleft())
            if lines := [line for _, line, written in due if not written.done()]:
                send(lines)

    def _keep_syncing(self) -> None:
        noted_at = time.monotonic()
        while not self._all_written.wait(SYNC_EVERY_S):
            self._sync()
            if time.monotonic() - noted_at >= NOTE_MIRRORED_EVERY_S:
                noted_at = time.monotonic()
                self._note_mirrored()
        self._sync()
        self._note_mirrored()

    def _note_mirrored(self) -> None:
        if (places := self._mirrored.copy()) != self._noted and self._synced_bytes >= LONG_HISTORY_BYTES:
            with contextlib.suppress(OSError), own_directory(self._run_dir, self._run_id) as directory:
                path = events_path(directory)
                write_bookmark(path, bookmark_at(path, path.stat().st_size, msgspec.msgpack.encode(places)), MIRRORED)
                self._noted = places

    def _sync(self) -> None:
        """Makes the history durable, if it has grown. The first time, that includes the file's name."""
        path = events_path(self._run_dir)
        with contextlib.suppress(OSError), open(path, "rb") as file:
            size = os.fstat(file.fileno()).st_size
            if size < self._synced_bytes:
                self._mirrored = {}
            if size != self._synced_bytes:
                os.fdatasync(file.fileno())
                if not self._synced_bytes:
                    sync_ancestors(Disk(), path)
                self._synced_bytes = size


def _uncancellable_future() -> Future[None]:
    """Returns a future that several waiters can share, since none of them can cancel it."""
    future: Future[None] = Future()
    future.set_running_or_notify_cancel()
    return future
