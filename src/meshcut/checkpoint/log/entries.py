"""The commit log's entries: a line of JSON, then a line with its checksum."""

from typing import Protocol

import msgspec
import xxhash

from meshcut.checkpoint.records import Commit, Nan, Placement, Save

FORMAT = 1


class EntryStore(Protocol):
    """Numbered values that are written once and never deleted. Everything here may raise LogUnavailable."""

    def create(self, index: int, data: bytes) -> bool:
        """Durably, if the entry is absent. False if it is there, even from an earlier try of this very write."""

    def read(self, index: int) -> bytes | None: ...

    def last(self) -> int:
        """The highest index, or -1."""

    def place(self, index: int) -> str:
        """Where a person would find the entry."""


class NewGeneration(msgspec.Struct, frozen=True, tag="epoch", omit_defaults=True):
    leader: str
    reason: str = ""
    back_to_step: int | None = None
    time_ms: int | None = None
    """Unix time, for reports only. Meshcut 0.1.0 did not record it."""


class RunPart(msgspec.Struct, frozen=True, tag="run"):
    """A plan can be larger than etcd allows a value to be, so the compressed run record comes in parts."""

    data: bytes
    previous_at: int | None


class Head(msgspec.Struct, frozen=True, omit_defaults=True, rename={"generation": "epoch"}):
    """The sum of all entries so far, with `_at` fields naming entries. Opening a log never replays it."""

    generation: int = 0
    leader: str = ""
    run_at: int | None = None
    placement_at: int | None = None
    latest_at: int | None = None
    latest: Save | None = None
    oldest: Save | None = None
    """Commits before this one are retired, unless they are protected."""
    protected: tuple[tuple[int, Save], ...] = ()
    """The entry and the save of each commit that was the last before a NaN, oldest first."""


Body = NewGeneration | RunPart | Placement | Commit | Nan


class Entry(msgspec.Struct, frozen=True):
    format: int
    index: int
    writer: str
    attempt: int
    """With `writer`, tells a write whose outcome was unknown from anybody else's, and from its own retry."""
    head: Head
    body: Body


def encode(entry: Entry) -> bytes:
    return _sealed(msgspec.json.encode(entry))


def decode(data: bytes, index: int) -> Entry:
    """Raises ValueError, whose text completes the sentence "The entry ..."."""
    text = data.partition(b"\n")[0]
    if data != _sealed(text):
        raise ValueError("fails its checksum")
    try:
        entry = msgspec.json.decode(text, type=Entry)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        raise ValueError("was written by another version of Meshcut") from None
    if entry.format != FORMAT:
        raise ValueError(f"has format {entry.format}, and this version of Meshcut reads format {FORMAT}")
    if entry.index != index:
        raise ValueError(f"is a copy of entry {entry.index}")
    if not _is_consistent(entry):
        raise ValueError("contradicts itself")
    return entry


def _is_consistent(entry: Entry) -> bool:
    """Entries point only backwards, so following them ends."""
    head, body = entry.head, entry.body
    if isinstance(body, RunPart) and body.previous_at is not None and body.previous_at >= entry.index:
        return False
    if isinstance(body, Commit) and len(body.checksums) % 8:
        return False
    pointers = head.run_at, head.placement_at, head.latest_at, *(at for at, _ in head.protected)
    return all(at is None or at <= entry.index for at in pointers)


def _sealed(text: bytes) -> bytes:
    return b"%s\n%s\n" % (text, xxhash.xxh3_64_hexdigest(text).encode())
