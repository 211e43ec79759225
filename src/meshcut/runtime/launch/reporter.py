"""Passes a run's events to the observers of `train`, and builds the result from them."""

import collections
import contextlib
import copy
import time
from collections.abc import Sequence

from msgspec.structs import asdict, replace

from meshcut.backends.executable import Bundle
from meshcut.metrics.media import Decode, texts_of
from meshcut.runtime.history.events import Event, EventTail, Observer, append_lines, decode_events, encode_event
from meshcut.runtime.history.known_lines import RecentLines
from meshcut.runtime.history.trimming import Hold, may_be_trimmed
from meshcut.runtime.history.usage import Usage
from meshcut.runtime.launch.result import StepTimes, TrainResult
from meshcut.runtime.loader.errands import Errands
from meshcut.runtime.protocol.messages import Outcome
from meshcut.runtime.protocol.plans import BOUNDS, worst


class Reporter:
    """The command's view of the run. Other processes write events.jsonl, and this follows the file."""

    def __init__(self, observers: Sequence[Observer], started_at: float, has_standbys: bool) -> None:
        self.saw_damage = False
        """Whether the latest failure was caused by damaged shards."""
        self.folder = ""
        """The directory that holds this machine's events.jsonl."""
        self.until_commit = contextlib.ExitStack()
        """It is closed once the run has made a commit."""
        self.decode: Decode | None = None
        self.may_owe_evaluation = False
        """Whether the command is to evaluate a last step that it finds committed."""
        self.furthest_step = 0
        """The highest step that any coordinator has reported since the command started."""
        self.errands = Errands()
        """The calls of the user's code that other threads need the caller to make."""
        self._observers = observers
        # A standby with its own disk is also sent the history from before it started, which is not news.
        self._news_since = started_at if has_standbys else float("-inf")
        self._tail: EventTail | None = None
        self._from_start: EventTail | None = None
        self._hold: Hold | None = None
        self._may_be_trimmed = False
        self._recent = RecentLines()
        self._notes = collections.deque[str]()
        self._step_times = StepTimes(started_at)
        self._metrics: dict[str, object] | None = None
        self.evaluation: dict[str, object] | None = None
        self._failures = 0

    @property
    def has_seen_a_step(self) -> bool:
        """Whether a step has ended since the command started."""
        return self._step_times.first_s is not None

    def note(self, text: str) -> None:
        """Tells observers something that is meant for the user, and is not kept in events.jsonl."""
        self._tell({"time": time.time(), "event": "note", "text": text})

    def note_later(self, text: str) -> None:
        """Has the next `forward_new_events` give a note. Any thread may call this."""
        self._notes.append(text)

    def is_a_step_recorded(self) -> bool:
        """Is like `has_seen_a_step`, but does not wait for the observers to get there. Any thread may call this."""
        blocks = copy.copy(self._from_start).blocks() if self._from_start else ()
        events = (event for lines in blocks for event in decode_events(lines) if event["time"] >= self._news_since)
        return self.has_seen_a_step or any(event["event"] == "step" for event in events)

    def compiled(self, bundle: Bundle, **about: object) -> None:
        """Tells observers which plan will run, and what the run is `about`. This is not kept in events.jsonl either."""
        figures = {"plan_hash": bundle.plan_hash, "peak_bytes": bundle.peak_bytes, **asdict(Usage.of(bundle))}
        figures["about"] = {**about, "mesh": bundle.mesh.sizes, "plan_hash": bundle.plan_hash}
        self._tell({"time": time.time(), "event": "compiled", **figures})

    def record(self, event: str, **fields: object) -> None:
        """Appends an event of the command's own to events.jsonl."""
        append_lines(self.folder, encode_event(event, fields))

    def record_and_tell(self, kind: str, **fields: object) -> None:
        """Does what `record` does, at a time when the file is no longer followed."""
        self.record(kind, **fields)
        self._count(event := {"time": time.time(), "event": kind, **fields})
        self._tell(event)

    def start_following(self, run_id: str) -> None:
        """Marks the present end of events.jsonl. Only later lines are forwarded."""
        self._hold, self._may_be_trimmed = Hold(self.folder), may_be_trimmed(self.folder)
        self._tail = EventTail(self.folder, from_end=True, run_id=run_id)
        self._from_start = copy.copy(self._tail)

    def forward_new_events(self) -> None:
        """Passes on the events that have been written since the last call."""
        while self._tail and self._hold and (lines := self._tail.read_block()):
            self._hold.move(self._tail.offset)
            for event in decode_events(filter(self._is_news, lines)):
                if event["time"] >= self._news_since:
                    self._count(event)
                    self._tell(event)
        while self._notes:
            self.note(self._notes.popleft())

    def result(self, bundle: Bundle, outcome: Outcome, stopped_by: int | None) -> TrainResult:
        """Combines the plan's figures, the coordinator's outcome and what the events showed."""
        bundle = replace(bundle, **worst({name: getattr(bundle, name) for name in BOUNDS}, outcome.bounds))
        return TrainResult(
            fits=True,
            mesh=bundle.mesh.sizes,
            plan_hash=bundle.plan_hash,
            peak_bytes=bundle.peak_bytes,
            process_bytes=bundle.process_bytes,
            slot_bytes=bundle.slot_bytes,
            sent_bytes=bundle.sent_bytes,
            machine_sent_bytes=bundle.machine_sent_bytes,
            collectives=bundle.collectives,
            predicted_step_s=bundle.predicted_step_s,
            rewrites=bundle.rewrites,
            committed_step=outcome.committed_step,
            state_digest=outcome.state_digest,
            metrics=self._metrics,
            first_step_s=self._step_times.first_s,
            median_step_s=self._step_times.median_s,
            worst_step_s=self._step_times.worst_s,
            measured_sent_bytes=outcome.measured_sent_bytes,
            measured_process_bytes=outcome.measured_process_bytes,
            failures=self._failures,
            stopped_by=stopped_by,
            evaluation=self.evaluation,
        )

    def _is_news(self, line: bytes) -> bool:
        may_be_repeat = self._may_be_trimmed or b'"event":"commit"' in line
        return not may_be_repeat or self._recent.is_new(line)

    def _count(self, event: Event) -> None:
        if event["event"] in ("step", "eval") and (texts := texts_of(event["metrics"], self.decode)):
            event["texts"] = texts  # Only this process has the job's `decode`, so events.jsonl lacks them.
        if event["event"] == "step":
            self._step_times.add(event["time"])
            self._metrics, self.furthest_step = event["metrics"], max(self.furthest_step, event["step"])
        elif event["event"] == "commit":
            self.until_commit.close()
        elif event["event"] == "eval":
            self.evaluation = event["metrics"]
        elif event["event"] == "failure":
            self._failures += 1
            self.saw_damage = event["cause"] == "damage"

    def _tell(self, event: Event) -> None:
        for observer in self._observers:
            observer(event)
