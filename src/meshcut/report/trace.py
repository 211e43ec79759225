"""Writes a timeline in the Chrome trace format, which ui.perfetto.dev opens, and finds the slowest worker in it."""

import gzip
import math
import statistics
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np

from meshcut.backends.executable import Bucket, own_name
from meshcut.errors import BadInput, MeshcutError
from meshcut.runtime.history.timeline import Span, Timeline, Tracing
from meshcut.storage.permissions import write_own_file
from meshcut.support.plain_numbers import as_annotated
from meshcut.support.units import describe_bytes

STRAGGLER_RATIO = 1.1
"""A worker is called a straggler if it is busy for this many times as long as the median worker."""
SHORTEST_GAP_S = 1e-6

TRACKS = {"work": 1, "background transfers": 2, "saving": 3}
NAMES = {"wait": "waiting for a batch, a save or a lease", "restore": "initialise or restore", "write": "write shard"}

TraceEvent = dict[str, Any]


class Straggler(NamedTuple):
    """The slowest worker of a timeline, which may or may not be slow enough to matter."""

    rank: int
    machine: str
    busy_s: float
    """The time of its median step, without its waits for other workers."""
    typical_busy_s: float
    """The median of that figure over all workers."""

    @property
    def stands_out(self) -> bool:
        """Whether it is slow enough to be called a straggler."""
        return self.busy_s >= STRAGGLER_RATIO * self.typical_busy_s

    def __str__(self) -> str:
        figures = (
            f"busy for {self.busy_s * 1e3:.4g} ms a step, and the median worker for {self.typical_busy_s * 1e3:.4g}"
        )
        if self.stands_out:
            return f"The straggler is worker {self.rank} on {self.machine}: it is {figures}."
        return f"No worker straggles. The slowest, {self.rank} on {self.machine}, is {figures}."


def tracing_to(path: Path, steps: tuple[int, int] | None, say: Callable[[str], None]) -> Tracing:
    """Returns a request to trace these steps into a file. `say` receives the summary when the run ends."""
    if path.is_dir() or not path.parent.is_dir():
        raise BadInput(f"Cannot write a trace at {path}. Name a file in a directory that exists.")
    if steps is not None:
        if np.shape(steps) != (2,):
            raise BadInput(f"`trace_steps` is {steps!r}. Give the first and the last step, such as (100, 104).")
        steps = as_annotated("trace_steps", steps[0], int), as_annotated("trace_steps", steps[1], int)
    return Tracing(lambda timeline: say(write_trace(timeline, path)), steps)


def write_trace(timeline: Timeline, path: Path) -> str:
    """Writes the trace, compressed if the name ends in .gz, and returns a summary for the user."""
    straggler = find_straggler(timeline)
    if not any(span.kind == "call" for spans in timeline.spans.values() for span in spans):
        return f"None of the steps to trace was finished, so {path} was not written."
    events = [event for rank in sorted(timeline.spans) for event in _events_of(timeline, rank, straggler)]
    origin_us = min(event["ts"] for event in events if "ts" in event)
    for event in events:
        if "ts" in event:
            event["ts"] -= origin_us
    data = msgspec.json.encode({"traceEvents": events, "otherData": {"straggler": straggler and straggler._asdict()}})
    verdict = straggler or "This engine does not tell waiting from working, so no straggler can be named."
    try:
        write_own_file(path, gzip.compress(data, 3) if path.suffix == ".gz" else data)
    except MeshcutError as refusal:
        return f"The trace was not written. {refusal}\n{verdict}"
    return f"Open {path} at https://ui.perfetto.dev. {verdict}"


def find_straggler(timeline: Timeline) -> Straggler | None:
    """Returns the worker that is busy for longest, or None if the timeline does not show waits.

    Collectives make every worker's step equally long, so the slowest worker is the one that waits least.
    """
    busy_s = {}
    for rank, spans in timeline.spans.items():
        if steps := [span for span in spans if span.kind == "call" and own_name(span.function) == "step"]:
            busy_s[rank] = statistics.median(span.end_s - span.start_s - span.waited_s for span in steps)
    if not (busy_s and timeline.shows_collectives):
        return None
    rank = max(busy_s, key=lambda rank: busy_s[rank])
    return Straggler(rank, timeline.machines[rank], busy_s[rank], statistics.median(busy_s.values()))


def _events_of(timeline: Timeline, rank: int, straggler: Straggler | None) -> Iterator[TraceEvent]:
    mark = " (straggler)" if straggler and rank == straggler.rank and straggler.stands_out else ""
    pid = rank + 1  # Perfetto keeps 0 for the kernel.
    name = f"worker {rank} on {timeline.machines[rank]}{mark}"
    yield {"ph": "M", "name": "process_name", "pid": pid, "args": {"name": name}}
    for track in TRACKS:
        yield {"ph": "M", "name": "thread_name", "pid": pid, "tid": _tid(rank, track), "args": {"name": track}}
    labels = _Labels(timeline)
    for track, category, name, start_s, end_s, args in _slices(timeline.spans[rank], labels):
        if category == "arithmetic" and not timeline.shows_collectives:
            continue
        start_us, end_us = round(start_s * 1e6), round(end_s * 1e6)  # Integers keep the nesting exact.
        place = {"pid": pid, "tid": _tid(rank, track), "ts": start_us, "dur": end_us - start_us}
        yield {"ph": "X", "cat": category, "name": name, **place, "args": args}


def _tid(rank: int, track: str) -> int:
    """Returns a thread id for a worker's track that is no other track's, and no process's id."""
    return (rank + 1) * (len(TRACKS) + 1) + TRACKS[track] + 1_000_000


class _Slice(NamedTuple):
    """One bar in the trace, on one of a worker's tracks."""

    track: str
    category: str
    name: str
    start_s: float
    end_s: float
    args: dict[str, Any]


def _slices(spans: list[Span], labels: "_Labels") -> Iterator[_Slice]:
    """Yields the bars for one worker's spans, in which each call is followed by its collectives.

    Arithmetic is not timed. It is drawn in the parts of a call that no collective covers.
    """
    call, busy_from_s = None, 0.0
    for span in spans:
        if call and span.kind not in ("collective", "transfer"):
            yield from _arithmetic(busy_from_s, call.end_s)
            call = None
        match span.kind:
            case "call":
                call, busy_from_s = span, span.start_s
                args = {"waited_ms": span.waited_s * 1e3}
                yield _Slice("work", "step", f"{span.function} {span.step}", span.start_s, span.end_s, args)
            case "collective":
                yield from _arithmetic(busy_from_s, span.start_s)
                yield from _collective("work", span, labels)
                busy_from_s = span.end_s
            case "transfer":
                yield from _collective("background transfers", span, labels)
            case kind:
                track, category = (
                    "saving" if kind == "write" else "work",
                    "save" if kind in ("snapshot", "write") else kind,
                )
                yield _Slice(track, category, NAMES.get(kind, kind), span.start_s, span.end_s, {"step": span.step})
    if call:
        yield from _arithmetic(busy_from_s, call.end_s)


def _arithmetic(start_s: float, end_s: float) -> Iterator[_Slice]:
    if end_s - start_s >= SHORTEST_GAP_S:
        yield _Slice("work", "arithmetic", "arithmetic", start_s, end_s, {})


def _collective(track: str, span: Span, labels: "_Labels") -> Iterator[_Slice]:
    name, args = labels.of(span)
    yield _Slice(track, "collective", name, span.start_s, span.end_s, args)
    if span.waited_s >= SHORTEST_GAP_S:
        # Only the total of a collective's waits is known. It is drawn at the start, where most of it is.
        waiting = "waiting" if span.waited_for is None else f"waiting for worker {span.waited_for}"
        yield _Slice(track, "wait", waiting, span.start_s, min(span.start_s + span.waited_s, span.end_s), {})


class _Labels:
    """A cache of the name and details of each collective, which recur in every step and on every worker."""

    def __init__(self, timeline: Timeline) -> None:
        self._functions = timeline.bundle.functions
        self._known: dict[tuple[str, int], tuple[str, dict[str, Any]]] = {}

    def of(self, span: Span) -> tuple[str, dict[str, Any]]:
        key = span.function, span.collective
        if span.function not in self._functions:  # Only the workers and the command have had an addition.
            return f"collective {span.collective}", {}
        if key not in self._known:
            self._known[key] = _describe(self._functions[span.function].collectives[span.collective])
        return self._known[key]


def _describe(bucket: Bucket) -> tuple[str, dict[str, Any]]:
    kinds = Counter(move.transfer.kind.value for move in bucket.moves)
    sizes = [math.prod(move.transfer.destination_shape) * np.dtype(move.dtype).itemsize for move in bucket.moves]
    largest = bucket.moves[sizes.index(max(sizes))]
    transfer = largest.transfer
    shardings = (
        f"{largest.dtype}{transfer.source.describe(transfer.shape)} -> {transfer.destination.describe(transfer.shape)}"
    )
    name = " + ".join(kind if count == 1 else f"{count} x {kind}" for kind, count in kinds.most_common())
    return name, {"results": describe_bytes(sum(sizes)), "largest": shardings}
