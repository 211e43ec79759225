"""The record: all that passes from the drivers to the judge.

A record is a directory tree of JSON-lines files, plain or gzipped. File names mean nothing. A line is one of

    {"event": ...}   something that Meshcut reported in an events.jsonl
    {"fault": ...}   something that was done to it; kinds.py has the vocabulary
    {"saw": ...}     something that a recorder observed: a command, an export, a process, a comparison
"""

import gzip
import json
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from checker.kinds import HARMLESS, KINDS, Kind

Line = dict[str, Any]


class Log:
    """Appends lines to a record, from any thread."""

    def __init__(self, path: Path):
        path.parent.mkdir(parents=True, exist_ok=True)
        self._path = path
        self._lock = threading.Lock()

    def write(self, line: Line) -> None:
        with self._lock, self._path.open("a") as file:
            file.write(json.dumps(line, separators=(",", ":")) + "\n")


@dataclass(frozen=True)
class Fault:
    name: str
    time: float
    until: float
    """When its cause was removed: the process woken, the link mended, the machine started again."""
    hosts: tuple[str, ...] = ()
    ranks: tuple[int, ...] = ()
    spare: bool = False
    """The run had what it needs to go on while the fault lasted."""
    offset_s: float = 0.0
    files: tuple[str, ...] = ()
    idle: bool = False
    """It held a thread that had nothing to do."""
    stall_limit_s: float | None = None
    """Set for a stall that outlasted this limit while a spare was free."""
    open_step: int | None = None
    """The step whose save could not have been complete when the fault took some of its copies."""

    @property
    def kind(self) -> Kind:
        return HARMLESS if self.idle else KINDS[self.name]

    @classmethod
    def parse(cls, line: Line) -> "Fault":
        if line["fault"] not in KINDS:
            raise ValueError(f"Unknown fault {line['fault']!r}. Use one of: {', '.join(KINDS)}.")
        return cls(
            name=line["fault"],
            time=line["time"],
            until=line.get("until", line["time"]),
            hosts=tuple(line.get("hosts", ())),
            ranks=tuple(line.get("ranks", ())),
            spare=line.get("spare", False),
            offset_s=line.get("offset_s", 0.0),
            open_step=line.get("open_step"),
            files=tuple(line.get("files", ())),
            idle=line.get("idle", False),
            stall_limit_s=line.get("stall_limit_s"),
        )


class Record:
    def __init__(self, lines: list[Line]):
        self.faults = sorted((Fault.parse(line) for line in lines if "fault" in line), key=lambda fault: fault.time)
        # Several machines may hold a copy of one event.
        distinct = {json.dumps(line, sort_keys=True): line for line in lines if "event" in line}
        self._events = _grouped(map(self._on_true_clock, distinct.values()), "event")
        self._observations = _grouped((line for line in lines if "saw" in line), "saw")

    @classmethod
    def read(cls, directory: Path) -> "Record":
        return cls.of_files(sorted([*directory.rglob("*.jsonl"), *directory.rglob("*.jsonl.gz")]))

    @classmethod
    def of_files(cls, paths: list[Path]) -> "Record":
        return cls([line for path in paths for line in _lines_of(path)])

    def events(self, name: str) -> list[Line]:
        return self._events.get(name, [])

    def saw(self, name: str) -> list[Line]:
        return self._observations.get(name, [])

    def _on_true_clock(self, event: Line) -> Line:
        """Undo clock jumps. A jump is longer than the whole run, so there is no doubt about who was affected."""
        for fault in self.faults:
            if fault.offset_s and fault.time - 1 <= event["time"] - fault.offset_s <= fault.until + 1:
                return {**event, "time": event["time"] - fault.offset_s}
        return event


def parse_line(text: bytes) -> Line | None:
    """None for what a full disk or a power cut left of a line."""
    try:
        line = json.loads(text.lstrip(b"\0"))
    except ValueError:
        return None
    return line if isinstance(line, dict) and "time" in line else None


def _lines_of(path: Path) -> Iterator[Line]:
    data = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
    return filter(None, map(parse_line, data.splitlines()))


def _grouped(lines, key: str) -> dict[str, list[Line]]:
    groups: dict[str, list[Line]] = {}
    for line in sorted(lines, key=lambda line: line["time"]):
        groups.setdefault(line[key], []).append(line)
    return groups
