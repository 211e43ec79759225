"""Right answers, and always the same ones."""

from collections.abc import Iterator
from typing import Any

from checker.judge.history import between
from checker.judge.verdict import Verdict
from checker.record import Record


def check_against_one_device(record: Record, verdict: Verdict) -> None:
    for line in record.saw("comparison"):
        allowed = 0.0 if line["exact"] else line["rtol"]
        detail = f"{line['leaf']} at step {line['step']} is off by {line['error']:.3g}, and may be by {allowed:g}"
        verdict.require(line["error"] <= allowed, "one-device", line["time"], detail)


def check_same_bits(record: Record, undisturbed: Record, verdict: Verdict) -> None:
    """Whatever is shown of a step must be what the undisturbed run showed, and what this run showed before."""
    truth = {(what, step): value for what, step, value, _ in _sightings(undisturbed)}
    earlier: dict[tuple[str, int], Any] = {}
    for what, step, value, time in _sightings(record):
        promise = "whole-steps" if what == "export" else "same-bits"
        expected = truth.get((what, step), earlier.get((what, step)))
        earlier.setdefault((what, step), value)
        if expected is None:
            verdict.unchecked[f"{what} of a step that the undisturbed run does not show"] += 1
        else:
            verdict.require(value == expected, promise, time, f"{what} of step {step} is {value}, not {expected}")


def _sightings(record: Record) -> Iterator[tuple[str, int, Any, float]]:
    """A step that was lost, and then run on another mesh, rightly had other bits the first time."""
    for event in record.events("step"):
        if not any(later["step"] < event["step"] for later in between(record.events("resized"), event["time"])):
            yield "metrics", event["step"], repr(sorted(event["metrics"].items())), event["time"]
    for event in record.events("commit"):
        if "digest" in event:
            yield "digest", event["step"], event["digest"], event["time"]
    for line in record.saw("exit"):
        if line["result"] and line["result"].get("state_digest"):
            yield "digest", line["result"]["committed_step"], line["result"]["state_digest"], line["time"]
    for line in record.saw("export"):
        if "state" in line:
            yield "export", line["step"], line["state"], line["time"]
