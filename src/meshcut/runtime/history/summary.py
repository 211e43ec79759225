"""Sums up a run's history in a size that does not grow with its steps, so that nobody has to read all of it.

`meshcut train` keeps the summary in the history's bookmark. A reader adds the lines that have come since, and gets the
same as if it had read them all, which it does if there is no bookmark.
"""

import contextlib
import itertools
import math
import statistics
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from meshcut.commits import Nan
from meshcut.runtime.history.bookmark import bookmark_at, read_bookmark, write_bookmark
from meshcut.runtime.history.events import EventTail, erase_old_damage, events_path, own_directory
from meshcut.runtime.history.usage import Usage

RECENT_STEPS = 200
BOOKMARK_EVERY_BYTES = 1 << 20
LOOK_EVERY_S = 1.0

T = TypeVar("T")


class Failure(msgspec.Struct, frozen=True):
    """One failure of the run, however many workers aborted because of it."""

    time: float
    step: int
    reason: str


class SlowestWorker(msgspec.Struct, frozen=True):
    """The worker that is busy for longest in a step, and the fastest worker's time for comparison.

    Busy time leaves out waiting for other workers. With the waiting, all workers' steps are equally long.
    """

    rank: int
    busy_s: float
    fastest_busy_s: float
    host: str | None = None


class SlowMachine(msgspec.Struct, frozen=True):
    """The latest report that a machine was holding up the run."""

    time: float
    host: str
    reason: str
    is_replaced: bool = False


class _Line(msgspec.Struct, gc=False):
    """What is decoded of every line. Metrics can be large, and only the last step's are needed."""

    time: float
    event: str
    step: Any = None
    metrics: msgspec.Raw = msgspec.Raw()
    slowest: Any = None


class _Abort(Failure, frozen=True):
    generation: int


class _Started(msgspec.Struct):
    rank: int
    host: str


_decode_line = msgspec.json.Decoder(_Line).decode


class Summary(msgspec.Struct):
    """What `meshcut status` needs of the lines that have been added. Those that are malformed are left out."""

    first_time: float = math.inf
    last_time: float = -math.inf
    recent_steps: list[tuple[int, float]] = []
    """The number and the time of each of the last steps."""
    last_metrics: bytes = b""
    stretches: list[list[int]] = []
    """The first and the last of each series of consecutive steps."""
    nans: list[Nan] = []
    """Those of steps that have not been run again since."""
    verdicts: list[Failure] = []
    first_aborts: dict[int, Failure] = {}
    """The earliest abort of each generation."""
    slow: dict[str, SlowMachine] = {}
    hosts: dict[int, str] = {}
    """Where each rank was started last."""
    all_hosts: set[str] = set()
    slowest: SlowestWorker | None = None
    waiting: str | None = None
    usage: Usage = Usage()
    has_just_resumed: bool = False
    """Whether no step has followed the last `resume`."""

    def add(self, lines: list[bytes]) -> None:
        """Takes the next lines of the history."""
        times, metrics = [], None
        for text in lines:
            try:
                line = _decode_line(text)
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
                continue
            times.append(line.time)
            if line.event != "step":
                self._add_other(line, text)
            elif type(line.step) is int and line.metrics:
                self._note_recorded(line.step)
                if not self._is_late(line.step, line.time):
                    self._add_step(line.step, line.time)
                    metrics = line.metrics
        self.first_time, self.last_time = min([self.first_time, *times]), max([self.last_time, *times])
        self.last_metrics = bytes(metrics or self.last_metrics)
        del self.recent_steps[:-RECENT_STEPS]

    def _note_recorded(self, step: int) -> None:
        if self.stretches and self.stretches[-1][1] == step - 1:
            self.stretches[-1][1] = step
        else:
            self.stretches.append([step, step])

    def _is_late(self, step: int, time: float) -> bool:
        """Tells whether a step is one of a killed leader's, which has come after those of its successor."""
        last_step, last_time = self.recent_steps[-1] if self.recent_steps else (0, -math.inf)
        return step <= last_step and time < last_time and not self.has_just_resumed

    def _add_step(self, step: int, time: float) -> None:
        self.recent_steps.append((step, time))
        self.waiting, self.has_just_resumed = None, False
        while self.nans and self.nans[-1].step >= step:
            self.nans.pop()  # If it recurs, its event follows.

    def _add_other(self, line: _Line, text: bytes) -> None:
        if line.slowest:
            self.slowest = _parse(msgspec.json.encode(line.slowest), SlowestWorker)
        match line.event:
            case "resume":
                self.waiting, self.has_just_resumed = None, True
            case "waiting":
                self.waiting = str((_parse(text, dict) or {}).get("reason"))
            case "nan" if nan := _parse(text, Nan):
                self.nans.append(nan)
            case "failure" if failure := _parse(text, Failure):
                self.verdicts.append(failure)
            case "abort" if abort := _parse(text, _Abort):
                if abort.generation not in self.first_aborts or abort.time < self.first_aborts[abort.generation].time:
                    self.first_aborts[abort.generation] = Failure(abort.time, abort.step, abort.reason)
            case "usage" if usage := _parse(text, Usage):
                self.usage = usage
            case "slow" if report := _parse(text, SlowMachine):
                self.slow[report.host] = report
            case "worker_started" if started := _parse(text, _Started):
                self.hosts[started.rank] = started.host
                self.all_hosts.add(started.host)

    def forget_after(self, step: int) -> None:
        """Leaves out the later steps, which the run has given up."""
        if self.recent_steps and self.recent_steps[-1][0] > step:
            self.recent_steps, self.last_metrics = [each for each in self.recent_steps if each[0] <= step], b""
        self.nans = [nan for nan in self.nans if nan.step <= step]

    @property
    def metrics(self) -> dict[str, Any] | None:
        """Those of the last step."""
        return _parse(self.last_metrics, dict)

    @property
    def median_step_s(self) -> float | None:
        """The median time between the ends of consecutive recent steps."""
        pairs = itertools.pairwise(self.recent_steps)
        gaps = [ended_at - began_at for (before, began_at), (step, ended_at) in pairs if step == before + 1]
        return statistics.median(gaps) if gaps else None

    def recorded_steps(self, last: int) -> Iterator[range]:
        """Yields those of the steps from 1 to `last` that have an event, in order and each once."""
        start = 1
        for first, final in sorted(self.stretches):
            if steps := range(max(first, start), min(final, last) + 1):
                yield steps
                start = steps.stop

    def failures(self) -> list[Failure]:
        """Returns one entry for each failure, oldest first.

        The coordinator records a `failure` event with the root cause only once the mesh is whole again. Until then, the
        first `abort` of a generation stands in for it.
        """
        found: list[Failure] = []
        aborted_generation, awaits_verdict = 0, False
        both = [*self.first_aborts.items(), *((None, verdict) for verdict in self.verdicts)]
        for generation, failure in sorted(both, key=lambda each: each[1].time):
            if generation is None:
                found.append(msgspec.structs.replace(failure, time=found.pop().time) if awaits_verdict else failure)
                awaits_verdict = False
            elif generation > aborted_generation:
                found.append(failure)
                aborted_generation, awaits_verdict = generation, True
        return found

    def ranks_by_host(self) -> dict[str, list[int]]:
        """Returns where the ranks of the present mesh were started last."""
        found: dict[str, list[int]] = {}
        for rank, host in sorted(self.hosts.items()):
            if rank < (self.usage.workers or math.inf):
                found.setdefault(host, []).append(rank)
        return found

    def slow_machines(self) -> list[SlowMachine]:
        """Returns each machine's latest report, oldest first."""
        replaced = self.all_hosts - set(self.hosts.values())
        reports = sorted(self.slow.values(), key=lambda report: report.time)
        return [msgspec.structs.replace(each, is_replaced=each.host in replaced) for each in reports]


def copied_segments(run_dir: str | Path) -> Iterator[list[bytes]]:
    """Yields the earlier lines of a run that was copied from a bucket. events.jsonl may still begin with the last."""
    for path in sorted(Path(run_dir).glob(f"events/{'[0-9]' * 6}.jsonl")):
        with contextlib.suppress(OSError), open(events_path(run_dir), "rb") as recent:
            if (segment := path.read_bytes()) != recent.read(len(segment)):
                yield segment.splitlines(keepends=True)


def summarize(run_dir: str | Path) -> tuple[Summary, int]:
    """Returns the summary of a run's whole history, and the length of the part that it covers."""
    summary, offset = Summary(), 0
    if bookmark := read_bookmark(events_path(run_dir)):
        with contextlib.suppress(msgspec.DecodeError):
            summary, offset = msgspec.msgpack.decode(bookmark.note, type=Summary), bookmark.offset
    tail = EventTail(run_dir, offset=offset)
    for lines in itertools.chain(() if offset else copied_segments(run_dir), tail.blocks()):
        summary.add(lines)
    return summary, tail.offset


@contextlib.contextmanager
def keeping_summary(run_dir: str | Path, run_id: str) -> Iterator[None]:
    """Moves the bookmark along while the block runs. It only saves time, so nothing waits for it or fails with it."""
    is_over = threading.Event()

    def keep() -> None:
        while not is_over.wait(LOOK_EVERY_S):
            with contextlib.suppress(OSError), own_directory(run_dir, run_id) as directory:
                move_bookmark(directory)

    threading.Thread(target=keep, name="summarize-events", daemon=True).start()
    try:
        yield
    finally:
        is_over.set()


def move_bookmark(run_dir: Path) -> None:
    """Moves the bookmark to the end of the history, if it is far from there."""
    path = events_path(run_dir)
    bookmark = read_bookmark(path)
    if path.stat().st_size - (bookmark.offset if bookmark else 0) >= BOOKMARK_EVERY_BYTES:
        erase_old_damage(run_dir)  # Nobody looks for any before the bookmark.
        summary, offset = summarize(run_dir)
        write_bookmark(path, bookmark_at(path, offset, msgspec.msgpack.encode(summary), summary.last_time))


def _parse(text: bytes, shape: type[T]) -> T | None:
    try:
        return msgspec.json.decode(text, type=shape)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None
