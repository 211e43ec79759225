"""A run's history: `events.jsonl`, one JSON object a line. Many processes append to it, and anyone may follow it.

The history is a record and not a promise, so a disk that cannot take it never stops the run. It is synced about once a
second, so a power cut loses only its last moments. What a power cut or a full disk leaves of a line is erased before
the next one is added.

Whoever gives a `run_id` neither reads nor writes the history of another run whose directory has been swapped in.
"""

import contextlib
import errno
import fcntl
import io
import os
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, BinaryIO

import msgspec

from meshcut.commits.disk import Disk
from meshcut.commits.locks import open_lock_file
from meshcut.commits.ownership import is_another_runs
from meshcut.runtime.history.bookmark import read_bookmark
from meshcut.runtime.history.trimming import trimmed_part
from meshcut.storage.permissions import no_follow

Event = dict[str, Any]
Observer = Callable[[Event], None]

LOCK_TIMEOUT_S = 0.05
BLOCK_BYTES = 1 << 20
ERASED = b"\t"
"""What overwrites a damaged line. JSON allows it before an object, and never has it inside one that we encode."""


def events_path(run_dir: str | Path) -> Path:
    """Returns where a run directory keeps its history."""
    return Path(run_dir) / "events.jsonl"


def encode_event(event: str, fields: dict[str, Any]) -> bytes:
    """Returns the line for an event that happens now, or at the `time` among its fields."""
    return msgspec.json.encode({"time": time.time(), "event": event, **fields}) + b"\n"


def decode_events(lines: Iterable[bytes]) -> list[Event]:
    """Parses lines into events, skipping any that a power cut or a full disk left unfinished."""
    events = []
    for line in lines:
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            event = msgspec.json.decode(line, type=Event)
            if isinstance(event.get("event"), str) and type(event.get("time")) in (float, int):
                events.append(event)
    return events


def read_events(run_dir: str | Path) -> list[Event]:
    """Returns a run's whole history, in the order in which it was written."""
    return decode_events(EventTail(run_dir).read())


def append_lines(run_dir: str | Path, lines: bytes, run_id: str = "") -> bool:
    """Appends whole lines, and tells whether it could. If it could not, all but `step` events go to standard error."""
    try:
        with (
            own_directory(run_dir, run_id) as directory,
            _append_lock(directory) as is_locked,
            open(events_path(directory), "a+b", 0, opener=no_follow) as file,
        ):
            size = os.fstat(file.fileno()).st_size
            is_torn = size > 0 and os.pread(file.fileno(), 1, size - 1) not in (b"\n", ERASED)
            if is_torn and is_locked:  # Without the lock, the line may be one that is still being written.
                _erase_damaged_lines(directory)
            Disk().append(file.fileno(), b"\n" + lines if is_torn and not is_locked else lines)
    except OSError as error:
        for line in lines.decode(errors="replace").splitlines():
            if '"event":"step"' not in line:
                print(f"meshcut: cannot record {line[:300]}: {error.strerror}", file=sys.stderr)
        return False
    return True


@contextlib.contextmanager
def own_directory(run_dir: str | Path, run_id: str) -> Iterator[Path]:
    """Yields a path that leads to the run's directory whatever is swapped in meanwhile, or raises OSError.

    Checking `run_dir` itself would not do, before or after opening a file: each may lead to another directory.
    """
    descriptor = os.open(run_dir, os.O_PATH | os.O_DIRECTORY)
    try:
        if is_another_runs(directory := Path(f"/proc/self/fd/{descriptor}"), run_id):
            raise OSError(errno.ESTALE, f"{run_dir} belongs to another run")
        yield directory
    finally:
        os.close(descriptor)


def _is_damaged(line: bytes) -> bool:
    """Tells whether a line is unfinished or holds zeros, which stand for blocks that never reached the disk."""
    return b"\0" in line or not line.endswith(b"}\n")


def _erase_damaged_lines(run_dir: str | Path) -> None:
    """Overwrites each damaged line.

    The line becomes white space at the start of the next one. Nothing moves, so followers keep their offsets.
    """
    with open(events_path(run_dir), "r+b", opener=no_follow) as file:
        offset = _skip_to_bookmark(run_dir, file)
        for line in file:
            if _is_damaged(line):
                os.pwrite(file.fileno(), ERASED * len(line), offset)
            if not line.endswith(b"\n"):
                return  # Whatever comes next was appended meanwhile, and may begin inside a line.
            offset += len(line)


def erase_repeats(run_dir: str | Path, run_id: str, repeats: list[bytes], start: int) -> None:
    """Erases the last copy of each of these lines, all of which come after an offset, if the disk allows it."""
    with (
        contextlib.suppress(OSError),
        own_directory(run_dir, run_id) as directory,
        open(events_path(directory), "r+b", opener=no_follow) as file,
    ):
        file.seek(start)
        ends = {text: file.tell() for line in file if (text := line.lstrip(ERASED)) in repeats}
        for line, end in ends.items():
            os.pwrite(file.fileno(), ERASED * len(line), end - len(line))


def erase_old_damage(run_dir: Path) -> None:
    """Erases the blocks that a power cut has lost in the middle of the file, where `append_lines` does not look."""
    with open(events_path(run_dir), "rb") as file:
        _skip_to_bookmark(run_dir, file)
        if not any(map(_is_damaged, file)):
            return  # Without even taking the lock, because a run that is refused must leave no new file.
    with _append_lock(run_dir) as is_locked:
        if is_locked:
            _erase_damaged_lines(run_dir)


def _skip_to_bookmark(run_dir: str | Path, file: BinaryIO) -> int:
    """Moves past the part of the history that is known to be undamaged, and returns its length."""
    bookmark = read_bookmark(events_path(run_dir))
    return file.seek(bookmark.offset if bookmark else trimmed_part(run_dir)[0])


@contextlib.contextmanager
def _append_lock(run_dir: str | Path) -> Iterator[bool]:
    """Takes turns with other writers, because appends are not atomic on NFS. It yields whether it got the lock.

    The lock is on a private file, since any reader could lock the history itself. Its holder may be paused, so after a
    short wait we append without it.
    """
    is_locked = False
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):
            file = open_lock_file(Path(run_dir) / "events.lock")
            stack.callback(os.close, file)
            deadline = time.monotonic() + LOCK_TIMEOUT_S
            while not (is_locked := _try_lock(file)) and time.monotonic() < deadline:
                time.sleep(0.002)
        yield is_locked


def _try_lock(file: int) -> bool:
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


class EventTail:
    """Follows the history as it grows, like `tail -f`."""

    def __init__(self, run_dir: str | Path, from_end: bool = False, run_id: str = "", offset: int = 0) -> None:
        self._run_id = run_id
        self._path = events_path(run_dir)
        self.offset = self._path.stat().st_size if from_end and self._path.exists() else offset
        """How much of the file has been read."""

    def read(self) -> list[bytes]:
        """Returns the whole lines that were added since the last call."""
        return [line for lines in self.blocks() for line in lines]

    def blocks(self) -> Iterator[list[bytes]]:
        """Yields those lines, about `BLOCK_BYTES` at a time."""
        while lines := self.read_block():
            yield lines

    def read_block(self) -> list[bytes]:
        """Returns the first `BLOCK_BYTES` of those lines, and the rest of the last of them."""
        try:
            with (
                own_directory(self._path.parent, self._run_id) as directory,
                open(events_path(directory), "rb") as file,
            ):
                leading, data = self._read_past_hole(directory, file)
        except OSError:
            return []
        data = data[: data.rfind(b"\n") + 1]
        self.offset += len(data)
        lines = io.BytesIO(leading + data).readlines()
        return [line.lstrip(ERASED) for line in lines] if ERASED in data else lines

    def _read_past_hole(self, directory: Path, file: BinaryIO) -> tuple[bytes, bytes]:
        """Returns what is left of any lines that have been trimmed, and the block after them."""
        leading = b""
        while True:
            # Iterating could meet the end of the file inside a line, and then go on after it.
            file.seek(self.offset)
            data = file.read(BLOCK_BYTES)
            is_in_hole = b"\0" in data and trimmed_part(directory)[0] > self.offset
            data += b"" if is_in_hole else file.readline()
            if b"\0" not in data or (trimmed := trimmed_part(directory))[0] <= self.offset:
                return leading, data
            self.offset, leading = trimmed
