"""Records what each worker did and when, for a few steps, so that `--trace` or `meshcut profile` can draw it.

A worker's `Recorder` sends spans to its agent, which forwards them to the coordinator. The coordinator appends them to
a file in memory, and `meshcut train` reads that into a `Timeline` when the run ends. profiles.py has the other way.
"""

import contextlib
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from meshcut.backends.executable import Bundle
from meshcut.rpc import frames
from meshcut.runtime.protocol.messages import Message

MAX_COLLECTIVES_A_CALL = 8192
"""The most collectives that a worker records in one call, which bounds its memory. The earliest are dropped."""
DEFAULT_COLLECTIVES = 250_000
"""By default, a trace covers as many steps as hold about this many collectives over all workers."""
DEFAULT_STEPS = range(2, 21)
"""The range within which that number of steps is kept."""

Kind = Literal["connect", "restore", "wait", "call", "collective", "transfer", "snapshot", "write"]


class Span(NamedTuple):
    """An interval that a worker spent on one activity, timed by its machine's monotonic clock."""

    kind: Kind
    """The activity. A "call" runs a compiled function, and a "transfer" is a collective in the background.

    A "wait" is for the lease to allow the next step or save.
    """
    step: int
    start_s: float
    end_s: float
    function: str = ""
    collective: int = 0
    """For a collective or a transfer, its index among the function's collectives."""
    waited_s: float = 0.0
    waited_for: int | None = None
    """The rank that this worker waited for, if that is known."""


class Traced(Message, frozen=True):
    """The message in which a worker sends some spans."""

    rank: int
    spans: msgspec.Raw
    """The encoded list of spans. Agents and the coordinator pass it on without decoding it."""


class TraceSteps(Message, frozen=True):
    """The leader's request that workers trace these steps too. Agents pass it on."""

    first: int
    last: int
    wants_outline: bool = False


class Outline(Message, frozen=True):
    """The bundle that an agent's workers run, without its code. It is enough to name the collectives."""

    bundle: Bundle

    @staticmethod
    def of(bundle: Bundle) -> "Outline":
        """Leaves out whatever is large."""
        bare = {name: replace(each, code=b"", constants=(), greeting=None) for name, each in bundle.functions.items()}
        return Outline(replace(bundle, functions=bare))


class TracedAt(msgspec.Struct):
    """A worker's spans as the coordinator stores them, with where they came from."""

    traced: Traced
    machine: str
    agent: str
    offset_s: float
    """What to add to that machine's clock to get the coordinator's.

    It is the least difference so far between when a status arrived and when it was sent. So it is too large by that
    message's delay, and an agent's latest record has the best figure.
    """


@dataclass(frozen=True)
class Timeline:
    """The spans of all workers, with the compiled program that they refer to and the machine of each rank."""

    bundle: Bundle
    spans: dict[int, list[Span]]
    """Each rank's spans, on the coordinator's clock."""
    machines: dict[int, str]

    @cached_property
    def shows_collectives(self) -> bool:
        """Whether the backend timed its collectives. If not, they are hidden inside the calls."""
        kinds = (span.kind for spans in self.spans.values() for span in spans)
        return not self.bundle.collectives or "collective" in kinds


@dataclass(frozen=True)
class Tracing:
    """A request to trace a run."""

    deliver: Callable[[Timeline], None]
    """The function that receives the timeline when the run ends, even if it fails."""
    steps: tuple[int, int] | None = None
    """The first and the last step to trace. By default they are the next few steps."""

    def window(self, bundle: Bundle, committed: int) -> tuple[int, int]:
        """Returns the first and the last step to trace, for a run that resumes from step `committed`."""
        return self.steps or (committed + 1, committed + affordable_steps(bundle))


def affordable_steps(bundle: Bundle) -> int:
    """Returns how many steps a trace has by default."""
    affordable = DEFAULT_COLLECTIVES // (bundle.mesh.size * max(bundle.collectives, 1))
    return min(max(affordable, DEFAULT_STEPS[0]), DEFAULT_STEPS[-1])


class Recorder:
    """Sends a worker's spans for the steps in `window`, and does nothing for other steps."""

    def __init__(self, window: tuple[int, int] | None, send: Callable[[Traced], None]) -> None:
        self.rank = 0
        self.requested = range(0)
        """Further steps, which the leader has asked for."""
        self._steps = range(window[0], window[1] + 1) if window else range(0)
        self._send = send

    def wants(self, step: int) -> bool:
        """Returns whether the step is being traced."""
        return step in self._steps or step in self.requested

    def add(self, spans: list[Span]) -> None:
        """Sends spans that the caller has timed."""
        self._send(Traced(self.rank, msgspec.Raw(msgspec.msgpack.encode(spans))))

    @contextlib.contextmanager
    def span(self, kind: Kind, step: int) -> Iterator[None]:
        """Times a block, and sends its span if the step is being traced."""
        start_s = time.monotonic()
        yield
        if self.wants(step):
            self.add([Span(kind, step, start_s, time.monotonic())])


def append_record(path: str, record: TracedAt) -> None:
    """Appends a worker's spans to the coordinator's file."""
    with open(path, "ab") as file:
        file.write(frames.encode(record))


def read_timeline(path: str, bundle: Bundle) -> Timeline:
    """Reads that file."""
    records, rest = [], memoryview(Path(path).read_bytes())
    with contextlib.suppress(OSError):  # A coordinator that is killed may leave half a record.
        while len(rest) > frames.LENGTH.size:
            end = frames.LENGTH.size + frames.LENGTH.unpack_from(rest)[0]
            records.append(frames.decode(bytes(rest[frames.LENGTH.size : end]), TracedAt))
            rest = rest[end:]
    return timeline_of(records, bundle)


def timeline_of(records: list[TracedAt], bundle: Bundle) -> Timeline:
    """Shifts every span to the coordinator's clock."""
    best_offset_s = {record.agent: record.offset_s for record in records}
    timeline = Timeline(bundle, {}, {record.traced.rank: record.machine for record in records})
    for record in records:
        offset_s = best_offset_s[record.agent]
        timeline.spans.setdefault(record.traced.rank, []).extend(
            span._replace(start_s=span.start_s + offset_s, end_s=span.end_s + offset_s)
            for span in msgspec.msgpack.decode(record.traced.spans, type=list[Span])
        )
    return timeline
