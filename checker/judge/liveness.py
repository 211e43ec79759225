"""The run goes on by itself, and commands end only as documented."""

from itertools import pairwise

from checker.judge.history import SKEW_S, between, next_commit_time
from checker.judge.verdict import Verdict
from checker.record import Fault, Line, Record

PROGRESS_LIMIT_S = 90.0
"""Meshcut promises progress, but no time. Beyond this, plus two commit intervals, the run counts as stuck."""


def check_progress(record: Record, verdict: Verdict) -> None:
    finished = [line["time"] for line in record.saw("exit") if line["verb"] == "train" and line["code"] == 0]
    limit_s = PROGRESS_LIMIT_S + 2 * _commit_interval_s(record)
    for fault in record.faults:
        whole_at = _whole_again(record, fault)
        if fault.name == "stop-command" and not between(record.saw("start"), fault.time):
            continue
        waited_s = min([next_commit_time(record, whole_at), *(t for t in finished if t > fault.time)]) - whole_at
        detail = f"no commit came within {limit_s:.0f} s of the mesh being whole after {fault.name} on {fault.hosts}"
        verdict.require(waited_s <= limit_s, "progress", whole_at, detail)
    verdict.unchecked["a fault that found nothing to strike"] += len(record.saw("miss"))
    for line in record.saw("stuck"):
        verdict.require(False, "progress", line["time"], f"the driver gave up waiting for {line['for']}")
    verdict.require(bool(record.events("commit")), "progress", 0.0, "the record has no commit at all")


def check_exits(record: Record, verdict: Verdict) -> None:
    for line in record.saw("exit"):
        expected = _has_finished(record, line) or any(_explains(fault, line) for fault in record.faults)
        detail = f"{line['verb']} on {line['host']} ended with {line['code']}: {line['output'][-700:]}"
        verdict.require(expected and "Traceback" not in line["output"], "exit-codes", line["time"], detail)
    for line in record.saw("leftovers"):
        verdict.require(not line["pids"], "clean-stop", line["time"], f"{line['pids']} outlived their command")


def check_history(record: Record, verdict: Verdict) -> None:
    for line in record.saw("history"):
        detail = f"events.jsonl on {line['host']} has lines that are not JSON: {line['rejected'][:3]}"
        verdict.require(not line["rejected"], "history", line["time"], detail)


def check_refusals(record: Record, verdict: Verdict) -> None:
    for fault in record.faults:
        if fault.kind.refusal is None:
            continue
        exits = [line for line in between(record.saw("exit"), fault.time, fault.until) if line["verb"] == "train"]
        refusals = [line["output"] for line in exits if line["code"] == fault.kind.refusal]
        named = any(all(name in output for name in fault.files) for output in refusals)
        detail = f"after {fault.name}, no train ended with {fault.kind.refusal} and named {fault.files}: {refusals}"
        verdict.require(named, "damage" if fault.files else "exit-codes", fault.time, detail)


def _whole_again(record: Record, fault: Fault) -> float:
    """When this fault, and those that came before the next commit, had stopped standing in the way."""
    whole_at = fault.time if fault.spare else fault.until
    for other in record.faults:
        if other.until >= fault.time and other.time <= next_commit_time(record, whole_at):
            whole_at = max(whole_at, other.time if other.spare else other.until)
    return whole_at


def _commit_interval_s(record: Record) -> float:
    times = [event["time"] for event in record.events("commit")]
    gaps = sorted(after - before for before, after in pairwise(times))
    return gaps[len(gaps) // 4] if len(gaps) >= 4 else 0.0


def _has_finished(record: Record, line: Line) -> bool:
    if line["code"] != 0 or line["verb"] != "train":
        return line["code"] == 0 and line["verb"] != "etcd"
    argv = next(start["argv"] for start in record.saw("start") if start["started"] == line["started"])
    words = " ".join(argv).replace("=", " ").split()
    return (line["result"] or {}).get("committed_step") == int(words[words.index("--steps") + 1])


def _explains(fault: Fault, line: Line) -> bool:
    # Stopping the leader ends the job on every machine.
    here = not fault.hosts or line["host"] in fault.hosts or fault.name == "stop-command"
    return here and line["code"] in fault.kind.exits and fault.time - SKEW_S <= line["time"] <= fault.until + 5
