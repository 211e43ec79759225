"""A run that may shrink does so when it must and no more often, and never trains on two meshes at once."""

from itertools import pairwise

from checker.judge.history import SKEW_S, between
from checker.judge.verdict import Verdict
from checker.record import Record


def check_resizes(record: Record, verdict: Verdict) -> None:
    resized = record.events("resized")
    if resized and not any("--min-workers" in word or "--meshes-from" in word for word in _arguments(record)):
        verdict.require(False, "resize", resized[0]["time"], "the run has resized although no command allowed that")
    if not (faults := [fault for fault in record.faults if fault.kind.resizes]):
        return
    for fault in faults:
        has_shrunk = bool(between(resized, fault.time - SKEW_S, fault.until + SKEW_S))
        verdict.require(has_shrunk, "resize", fault.time, f"the run has not resized during {fault.name}")
    changes, most = {(one["step"], str(one["mesh"])) for one in resized}, 2 * (len(record.faults) + 1)
    verdict.require(len(changes) <= most, "resize", faults[0].time, f"{len(changes)} resizes, for at most {most}")
    # Two sides that both trained would each report steps, and those would interleave.
    progress = sorted([*record.events("step"), *record.events("resume")], key=lambda event: event["time"])
    for before, after in pairwise(progress):
        if after["event"] == "step":
            detail = f"step {after['step']} follows step {before['step']} with no resume in between"
            verdict.require(after["step"] == before["step"] + 1, "resize", after["time"], detail)


def _arguments(record: Record) -> list[str]:
    return [word for line in record.saw("start") for word in line["argv"]]
