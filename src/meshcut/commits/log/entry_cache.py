"""Reads single entries of the commit log, tells a damaged one from a compacted one, and keeps the latest few."""

from typing import TypeVar

from msgspec.structs import replace

from meshcut.commits.failures import USE_AN_EARLIER_STEP, Compacted, Damaged
from meshcut.commits.log import compaction, entries
from meshcut.commits.log.entries import Body, Entry, EntryStore, Head, RunPart
from meshcut.commits.records import Run
from meshcut.errors import BadInput

CACHED_ENTRIES = 64
MAX_SKIPPED_ENTRIES = 10_000
"""The limit on damaged entries to look past, since a stray file can make a log seem a billion entries long."""

B = TypeVar("B", bound=Body)


class EntryCache:
    """The part of a `LogReader` that knows entries and nothing of commits."""

    def __init__(self, entry_store: EntryStore, run_id: str) -> None:
        self.answers = 0
        """It grows as the store answers requests, which shows another thread that slow work is not stuck."""
        self._entry_store = entry_store
        self._head = Head(run_id=run_id)
        self._length = 0
        self._newest_at = -1
        """The index of the newest entry that a `refresh` has found, even one that has yet to return."""
        self._entries: dict[int, Entry] = {}
        self._runs: dict[int, Run] = {}

    @property
    def run_id(self) -> str:
        """The run's random identifier, or "" until a generation has drawn it."""
        return self._head.run_id

    def _head_before(self, index: int, skip_damaged: bool) -> Head:
        """Returns the state of the log as it was before the entry at `index`."""
        for skipped, earlier in enumerate(reversed(range(index))):
            try:
                head = self._entry(earlier).head
            except Damaged:
                if not skip_damaged or skipped >= MAX_SKIPPED_ENTRIES:
                    raise
            else:
                # Each entry that was skipped may have begun a generation.
                return replace(head, generation=head.generation + skipped)
        return Head(generation=index)

    def _run(self, index: int) -> Run:
        if index not in self._runs:
            data = b""
            last_at = dict(self._head.rewritten).get(index, index)
            part_at: int | None = last_at
            while part_at is not None:
                part = self._body(part_at, RunPart)
                data, part_at = part.data + data, part.previous_at
            try:
                self._runs[index] = entries.decode_run(data, self._entry(last_at).format)
            except ValueError as error:
                raise Damaged(
                    f"Cannot read the run's record, {self._entry_store.place(index)}: {error}. "
                    "Use the version of Meshcut that wrote it."
                ) from None
        return self._runs[index]

    def _entry(self, index: int) -> Entry:
        return self._entries.get(index) or self._remember(self._read(index))

    def _stored(self, index: int) -> bytes | None:
        """Returns an entry's bytes, or None if it is absent. It raises Compacted if that says nothing of damage."""
        data = self._entry_store.read(index)
        self.answers += 1
        if data is None and self._floor() > max(self._newest_at, self._length - 1):
            raise Compacted("The run has gone on, and its commit log has been compacted meanwhile. Try again.")
        return data

    def _floor(self) -> int:
        return self._entry_store.floor() if isinstance(self._entry_store, compaction.Compactable) else 0

    def _read(self, index: int) -> Entry:
        data = self._stored(index)
        try:
            if data is None:
                raise ValueError("is missing")
            entry = entries.decode(data, index)
            if self.run_id and entry.head.run_id not in ("", self.run_id):
                raise ValueError(f"belongs to another run ({entry.head.run_id}, not {self.run_id})")
            return entry
        except entries.LaterFormat as problem:
            raise BadInput(f"{self._entry_store.place(index)} {problem}. Upgrade Meshcut to open this run.") from None
        except ValueError as problem:
            raise self._damaged(index, str(problem)) from None

    def _body(self, index: int, kind: type[B]) -> B:
        if not isinstance(body := self._entry(index).body, kind):
            raise self._damaged(index, "is not what another entry says it is")
        return body

    def _damaged(self, index: int, problem: str) -> Damaged:
        return Damaged(
            f"The commit log is damaged: entry {index}, {self._entry_store.place(index)}, {problem}. Restore it "
            f"from a backup. {USE_AN_EARLIER_STEP}"
        )

    def _remember(self, entry: Entry) -> Entry:
        self._entries[entry.index] = entry
        if len(self._entries) > CACHED_ENTRIES:
            del self._entries[next(iter(self._entries))]
        return entry
