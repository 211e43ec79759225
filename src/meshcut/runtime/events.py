"""A run's history: `events.jsonl`, one JSON object a line. Many processes append to it, and anyone may follow it."""

import contextlib
import fcntl
import os
import sys
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec

Event = dict[str, Any]
Observer = Callable[[Event], None]

LOCK_PATIENCE_S = 0.05


def events_path(run_dir: str | Path) -> Path:
    return Path(run_dir) / "events.jsonl"


def encode_event(event: str, fields: dict[str, Any]) -> bytes:
    return msgspec.json.encode({"time": time.time(), "event": event, **fields}) + b"\n"


def decode_events(lines: Iterable[bytes]) -> list[Event]:
    """Skips what a power cut or a full disk left unfinished."""
    events = []
    for line in lines:
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            event = msgspec.json.decode(line, type=Event)
            if isinstance(event.get("event"), str) and isinstance(event.get("time"), float | int):
                events.append(event)
    return events


def read_events(run_dir: str | Path) -> list[Event]:
    return decode_events(EventTail(run_dir).read())


def append_lines(run_dir: str | Path, lines: bytes) -> None:
    """The history is a record, not a promise: a disk that cannot take it must not stop the run."""
    try:
        with open(events_path(run_dir), "a+b", buffering=0) as file:
            _lock_if_possible(file.fileno())
            size = os.fstat(file.fileno()).st_size
            torn = size > 0 and os.pread(file.fileno(), 1, size - 1) != b"\n"
            file.write(b"\n" + lines if torn else lines)
    except OSError as error:
        if b'"event":"step"' not in lines:
            print(f"meshcut: cannot record {lines.decode().strip()[:300]}: {error.strerror}", file=sys.stderr)


def _lock_if_possible(file: int) -> None:
    """NFS needs the lock for appends to be atomic. Its holder may be paused, so nobody waits for long."""
    deadline = time.monotonic() + LOCK_PATIENCE_S
    while time.monotonic() < deadline:
        try:
            return fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            time.sleep(0.002)
        except OSError:
            return


class EventTail:
    """Each `read` returns the whole lines that were added since the last."""

    def __init__(self, run_dir: str | Path, from_end: bool = False) -> None:
        self._path = events_path(run_dir)
        self._offset = self._path.stat().st_size if from_end and self._path.exists() else 0

    def read(self) -> list[bytes]:
        try:
            with open(self._path, "rb") as file:
                file.seek(self._offset)
                lines = [line for line in file if line.endswith(b"\n")]
        except OSError:
            return []
        self._offset += sum(map(len, lines))
        return lines


class EventWriter:
    """Appends from a thread of its own, so that a slow disk cannot make its owner miss a heartbeat."""

    def __init__(self, run_dir: str | Path) -> None:
        self.closed = False
        self._run_dir = run_dir
        self._thread = ThreadPoolExecutor(1)
        self._tail = EventTail(run_dir)
        self._seen: set[int] = set()

    def record(self, event: str, fields: dict[str, Any]) -> Future[None]:
        return self._thread.submit(append_lines, self._run_dir, encode_event(event, fields))

    def record_if_missing(self, event: str, fields: dict[str, Any]) -> None:
        """For an event that a predecessor may have died before recording."""
        self._thread.submit(self._append_if_missing, event, fields, encode_event(event, fields))

    def merge(self, lines: list[bytes]) -> None:
        """Adds another machine's lines, except those that are here already."""
        self._thread.submit(self._merge, lines)

    def close(self) -> None:
        self.closed = True
        self._thread.shutdown()

    def _append_if_missing(self, event: str, fields: dict[str, Any], line: bytes) -> None:
        marker = msgspec.json.encode({"event": event, **fields})[1:-1]
        if not any(marker in known for known in EventTail(self._run_dir).read()):
            append_lines(self._run_dir, line)

    def _merge(self, lines: list[bytes]) -> None:
        self._seen.update(map(hash, self._tail.read()))
        if new := [line for line in dict.fromkeys(lines) if hash(line) not in self._seen]:
            append_lines(self._run_dir, b"".join(new))
