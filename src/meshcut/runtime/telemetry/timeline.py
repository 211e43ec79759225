"""What each worker did when, for a few steps. Workers record it, and it travels to the command by the control tree."""

import contextlib
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from meshcut.backends.executable import Bundle
from meshcut.rpc import frames
from meshcut.runtime.protocol.messages import Message

MAX_COLLECTIVES_A_CALL = 8192
"""Keeps what a worker holds for a trace to a megabyte or two. Beyond it, the earliest are left out."""
DEFAULT_COLLECTIVES = 250_000
DEFAULT_STEPS = range(2, 21)

Kind = Literal["connect", "restore", "wait", "call", "collective", "transfer", "snapshot", "write"]


class Span(NamedTuple):
    kind: Kind
    """A "transfer" is a collective that runs in the background."""
    step: int
    start_s: float
    end_s: float
    function: str = ""
    collective: int = 0
    """An index into the function's collectives."""
    waited_s: float = 0.0
    waited_for: int | None = None


class Traced(Message, frozen=True):
    rank: int
    spans: msgspec.Raw
    """Only the command decodes them."""


class TracedAt(msgspec.Struct):
    traced: Traced
    machine: str
    agent: str
    offset_s: float
    """From that machine's clock to the coordinator's, too large by at most the quickest message's delay."""


@dataclass(frozen=True)
class Timeline:
    bundle: Bundle
    spans: dict[int, list[Span]]
    """By rank, on one clock."""
    machines: dict[int, str]

    @cached_property
    def shows_collectives(self) -> bool:
        """If not, they are hidden inside the calls."""
        kinds = (span.kind for spans in self.spans.values() for span in spans)
        return not self.bundle.collectives or "collective" in kinds


@dataclass(frozen=True)
class Tracing:
    deliver: Callable[[Timeline], None]
    """Called as the run ends, even if it fails."""
    steps: tuple[int, int] | None = None
    """The first and the last. By default, as many of the next steps as make a trace of a handy size."""

    def window(self, bundle: Bundle, committed: int) -> tuple[int, int]:
        affordable = DEFAULT_COLLECTIVES // (bundle.mesh.size * max(bundle.collectives, 1))
        count = min(max(affordable, DEFAULT_STEPS[0]), DEFAULT_STEPS[-1])
        return self.steps or (committed + 1, committed + count)


class Recorder:
    """A worker's side. Outside the window it does nothing."""

    def __init__(self, window: tuple[int, int] | None, send: Callable[[Traced], None]) -> None:
        self.rank = 0
        self._steps = range(window[0], window[1] + 1) if window else range(0)
        self._send = send

    def wants(self, step: int) -> bool:
        return step in self._steps

    def add(self, spans: list[Span]) -> None:
        self._send(Traced(self.rank, msgspec.Raw(msgspec.msgpack.encode(spans))))

    @contextlib.contextmanager
    def span(self, kind: Kind, step: int) -> Iterator[None]:
        start_s = time.monotonic()
        yield
        if self.wants(step):
            self.add([Span(kind, step, start_s, time.monotonic())])


def append_record(path: str, record: TracedAt) -> None:
    with open(path, "ab") as file:
        file.write(frames.encode(record))


def read_timeline(path: str, bundle: Bundle) -> Timeline:
    records, rest = [], memoryview(Path(path).read_bytes())
    with contextlib.suppress(OSError):  # A coordinator that is killed may leave half a record.
        while len(rest) > frames.LENGTH.size:
            end = frames.LENGTH.size + frames.LENGTH.unpack_from(rest)[0]
            records.append(frames.decode(bytes(rest[frames.LENGTH.size : end]), TracedAt))
            rest = rest[end:]
    best_offset_s = {record.agent: record.offset_s for record in records}
    timeline = Timeline(bundle, {}, {record.traced.rank: record.machine for record in records})
    for record in records:
        offset_s = best_offset_s[record.agent]
        timeline.spans.setdefault(record.traced.rank, []).extend(
            span._replace(start_s=span.start_s + offset_s, end_s=span.end_s + offset_s)
            for span in msgspec.msgpack.decode(record.traced.spans, type=list[Span])
        )
    return timeline
