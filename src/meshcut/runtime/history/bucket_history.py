"""Keeps a run's history in its bucket, where nothing can be appended to.

Each machine's processes append to a temporary directory, and mirror their events to the coordinators. Each
`meshcut train` then rewrites `URL/events.jsonl` with the lines that it lacks, on condition that nobody else has
meanwhile. Once that object is large, its content becomes a segment and it starts again:

    events/000000.jsonl, events/000001.jsonl    the segments, which never change
    events/000001.summary                       the summary up to the end of one, so that `status` need not read them
    events.jsonl                                the lines since
"""

import contextlib
import io
import math
import re
import tempfile
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from meshcut.commits.drafts import private_folder
from meshcut.runtime.history.events import BLOCK_BYTES, EventTail, decode_events, events_path
from meshcut.runtime.history.known_lines import key_of
from meshcut.runtime.history.summary import Summary
from meshcut.runtime.history.trimming import allow_trimming, trim
from meshcut.storage.cloud.bucket import Bucket, Version

SEGMENT_BYTES = 1 << 20
"""It bounds the bytes that are uploaded each second."""
UPLOAD_EVERY_S = 1.0
"""Google allows an object one write a second."""
KNOWN_SEGMENTS = 32
LAST_UPLOAD_PATIENCE_S = 20.0


class _End(NamedTuple):
    """The newest part of a history."""

    segments: int
    recent: bytes
    """The lines after the last segment."""
    version: Version | None
    """That of events.jsonl."""


class BucketHistory:
    """A `History` under a URL."""

    def __init__(self, url: str) -> None:
        self._bucket = Bucket(url)
        self._end: _End | None = None
        self._last_segment = -1, b""
        self._known: deque[tuple[float, set[int]]] = deque(maxlen=KNOWN_SEGMENTS)
        """For each of the latest segments, the time before which lines belong to earlier ones, and its lines' keys."""
        self._known_segments = 0
        self._recent_keys: set[int] = set()

    @contextlib.contextmanager
    def folder(self) -> Iterator[str]:
        with private_folder(Path(tempfile.gettempdir()), "meshcut-events", 0o700) as folder:
            allow_trimming(folder)
            yield str(folder)

    @contextlib.contextmanager
    def kept(self, folder: str, run_id: str, say: Callable[[str], None]) -> Iterator[None]:
        is_over, is_whole = threading.Event(), threading.Event()
        arguments = folder, is_over, is_whole
        threading.Thread(target=self._keep_uploading, args=arguments, name="upload-events", daemon=True).start()
        try:
            yield
        finally:
            is_over.set()
            if not is_whole.wait(LAST_UPLOAD_PATIENCE_S):
                say(f"The last events could not be added to {self._bucket.place('events.jsonl')}.")

    def summary(self) -> Summary:
        with self._bucket.first_contact():
            end = self._read_end()
            summary = self._summary_before(end.segments)
        summary.add(_lines(end.recent))
        return summary

    def blocks(self) -> Iterator[list[bytes]]:
        with self._bucket.first_contact():
            end = self._read_end()
            yield from (_lines(self._segment(number)) for number in range(end.segments))
            yield _lines(end.recent)

    def lines(self) -> list[bytes]:
        return [line for lines in self.blocks() for line in lines]

    def append(self, lines: list[bytes]) -> None:
        """Adds those of the lines that the history lacks. If it raises OSError, it may safely be called again."""
        while True:
            end, self._end = self._end or self._catch_up(), None
            if len(end.recent) >= SEGMENT_BYTES:
                self._seal(end)
                continue
            if not (new := {key_of(line): line for line in lines if not self._has(line)}):
                self._end = end
                return
            recent = b"".join([end.recent, *new.values()])
            if version := self._bucket.replace("events.jsonl", recent, end.version):
                self._end = _End(end.segments, recent, version)
                self._recent_keys.update(new)
                return

    def _keep_uploading(self, folder: str, is_over: threading.Event, is_whole: threading.Event) -> None:
        lines: list[bytes] = []
        tail, deadline = EventTail(folder), math.inf
        while time.monotonic() < deadline:
            if is_last := is_over.wait(UPLOAD_EVERY_S):
                deadline = min(deadline, time.monotonic() + LAST_UPLOAD_PATIENCE_S)
            try:
                while lines := lines or tail.read_block():
                    self.append(lines)
                    trim(events_path(folder), tail.offset)
                    is_caught_up, lines = sum(map(len, lines)) < BLOCK_BYTES // 2, []
                    if is_caught_up and not is_last:
                        break
            except OSError:
                time.sleep(UPLOAD_EVERY_S if is_last else 0)
                continue
            if is_last:
                is_whole.set()
                return

    def _has(self, line: bytes) -> bool:
        if (key := key_of(line)) in self._recent_keys or any(key in keys for _, keys in self._known):
            return True
        # An agent sends all its old events to a coordinator that has started afresh.
        is_step = b'"event":"step"' in line
        return bool(self._known) and not is_step and _time_of(line) < self._known[0][0]

    def _catch_up(self) -> _End:
        end = self._read_end()
        for number in range(max(self._known_segments, end.segments - KNOWN_SEGMENTS), end.segments):
            lines = _lines(self._segment(number))
            began_at = _time_of(lines[0]) if number and lines else -math.inf
            self._known.append((began_at, set(map(key_of, lines))))
            self._known_segments = number + 1
        self._recent_keys = set(map(key_of, _lines(end.recent)))
        return end

    def _read_end(self) -> _End:
        """Reads events.jsonl again until no segment has come meanwhile, since its lines could be in any of those."""
        segments, before = self._known_segments, -1
        while segments != before:
            recent, version, before = b"", None, segments
            with contextlib.suppress(FileNotFoundError):
                recent, version = self._bucket.get("events.jsonl")
            names = (name for name in self._bucket.names("events") if re.fullmatch(r"[0-9]{6}\.jsonl", name))
            segments = max((int(name[:6]) for name in names), default=-1) + 1
        if segments:  # A segment is made first, and events.jsonl is emptied later.
            last = self._segment(segments - 1)
            recent = b"" if last.startswith(recent) else recent.removeprefix(last)
        return _End(segments, recent, version)

    def _seal(self, end: _End) -> None:
        self._bucket.replace(f"events/{end.segments:06}.jsonl", end.recent, None)  # Or else another writer's counts.
        summary = msgspec.msgpack.encode(self._summary_before(end.segments + 1))
        self._bucket.write(f"events/{end.segments:06}.summary", summary)

    def _segment(self, number: int) -> bytes:
        if self._last_segment[0] != number:
            data = b""
            with contextlib.suppress(FileNotFoundError):
                data = self._bucket.get(f"events/{number:06}.jsonl")[0]
            self._last_segment = number, data
        return self._last_segment[1]

    def _summary_before(self, segments: int) -> Summary:
        summary, covered = Summary(), 0
        for number in reversed(range(segments)):
            with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
                data = self._bucket.get(f"events/{number:06}.summary")[0]
                summary, covered = msgspec.msgpack.decode(data, type=Summary), number + 1
                break
        for number in range(covered, segments):
            summary.add(_lines(self._segment(number)))
        return summary


def _lines(data: bytes) -> list[bytes]:
    return io.BytesIO(data).readlines()


def _time_of(line: bytes) -> float:
    return next((float(event["time"]) for event in decode_events([line])), -math.inf)
