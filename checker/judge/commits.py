"""What was reported as saved stays saved, and there is one history."""

import math
from collections.abc import Iterator
from itertools import pairwise

from checker.judge.history import SKEW_S, between, last_resume_time, latest_commit, next_commit_time
from checker.judge.verdict import Verdict
from checker.record import Line, Record

REPORT_DELAY_S = 1.0
"""How long after a worker finishes a step its `step` event may be written."""


def check_resumes(record: Record, verdict: Verdict) -> None:
    """A later commit than the last reported one is fine: its report may have died with the coordinator."""
    for event in record.events("resume"):
        latest = latest_commit(record, event["time"])
        detail = f"work resumed from step {event['step']}, but step {latest} had been reported as committed"
        verdict.require(event["step"] >= latest, "no-lost-commit", event["time"], detail)
    # A run that starts afresh writes no `resume`, and shows only in the steps that it takes again.
    for event in record.events("step"):
        resumes = between(record.events("resume"), 0, event["time"])
        if event["step"] == 1 and not (resumes and resumes[-1]["step"] == 0):
            latest = latest_commit(record, event["time"] - REPORT_DELAY_S)
            verdict.require(latest == 0, "no-lost-commit", event["time"], f"step 1 ran again after commit {latest}")


def check_one_history(record: Record, verdict: Verdict) -> None:
    """Commits only go forward. The exception is a late report of the very commit that a successor resumed from."""
    latest = -1
    for event in _without_successors_reports(record):
        # A successor reports the latest commit again just before it resumes. For an older one, it has resumed already.
        resumes = between(record.events("resume"), 0, math.inf if event["step"] == latest else event["time"])
        resumed_from = {resume["step"] for resume in resumes}
        detail = f"step {event['step']} was reported as committed after step {latest}"
        verdict.require(event["step"] > latest or event["step"] in resumed_from, "fencing", event["time"], detail)
        latest = max(latest, event["step"])
    for name in ("leading", "resume"):
        generations: set[int] = set()
        for event in (event for event in record.events(name) if "generation" in event):
            detail = f"there were two `{name}` events for generation {event['generation']}"
            verdict.require(event["generation"] not in generations, "fencing", event["time"], detail)
            generations.add(event["generation"])


def _without_successors_reports(record: Record) -> Iterator[Line]:
    """Yields the `commit` events, less each new leader's one report of an entry that another has reported.

    A successor reports the log's latest commit unless it has seen that line. Either of the two may be written first.
    """
    reports: dict[tuple[object, ...], list[Line]] = {}
    for event in record.events("commit"):
        same = reports.setdefault(tuple(event.get(key) for key in ("run", "entry", "step", "digest")), [])
        if not (same and "entry" in event and len(same) <= _leaders_while_latest(record, event)):
            yield event
        same.append(event)


def _leaders_while_latest(record: Record, commit: Line) -> int:
    """Returns how many coordinators began to lead between the commits on either side of this one."""
    others = between(record.events("commit"), 0, commit["time"])
    firsts = {event["step"]: event["time"] for event in reversed(others)}
    since = max((time for step, time in firsts.items() if step < commit["step"]), default=firsts[commit["step"]])
    until = min((time for step, time in firsts.items() if step > commit["step"]), default=commit["time"])
    leads = [event["time"] for event in record.events("leading")]
    earlier = [event for event in record.events("resume") if event["step"] < commit["step"]]
    # One that has resumed from an earlier step has made this commit itself.
    return sum(since <= at <= until and not between(earlier, at, end) for at, end in pairwise([*leads, math.inf]))


def check_exports(record: Record, verdict: Verdict) -> None:
    local_disks = any(word.startswith("--etcd") for line in record.saw("start") for word in line["argv"])
    outages = [
        (fault.time, next_commit_time(record, fault.until))
        for fault in record.faults
        if fault.kind.hides_state or local_disks
    ]
    for line in record.saw("export"):
        latest = latest_commit(record, line["started"] - SKEW_S)
        if line["code"] == 0 and not line.get("chosen_step"):
            detail = f"an export gave step {line['step']}, but step {latest} had been reported as committed"
            verdict.require(line["step"] >= latest, "no-lost-commit", line["time"], detail)
        if line.get("chosen_step"):
            detail = f"a commit that the run was told to keep could not be exported: {line['output']}"
            verdict.require(line["code"] == 0, "no-lost-commit", line["time"], detail)
        if line["code"] != 0:
            verdict.require("state" not in line, "whole-steps", line["time"], "a failed export left a file")
            verdict.require("Traceback" not in line["output"], "exit-codes", line["time"], line["output"])
        if latest and not any(start <= line["time"] and line["started"] <= end for start, end in outages):
            verdict.require(line["code"] == 0, "readable", line["time"], f"an export failed: {line['output']}")


def check_other_directories(record: Record, verdict: Verdict) -> None:
    """A machine that is given a directory which is not the run's is refused, and harms nothing in it."""
    for line in record.saw("other-directory"):
        detail = f"a machine changed {line['changed'][:5]} in a directory that is not the run's"
        verdict.require(not line["changed"], "own-directory", line["time"], detail)
        verdict.require(line["refused"], "own-directory", line["time"], "an agent did not exit with 2 in a wrong one")


def check_witness(record: Record, verdict: Verdict) -> None:
    """What etcd confirmed, it keeps. A log that went back need not show in the run before the next commit hides it."""
    for put in record.saw("etcd-put"):
        for read in record.saw("etcd-get"):
            if read["key"] == put["key"] and read["started"] > put["time"]:
                detail = f"etcd at {read['endpoint']} has lost {put['key']}, which it had confirmed"
                verdict.require(read["found"], "no-lost-commit", read["time"], detail)


def check_failed_syncs(record: Record, verdict: Verdict) -> None:
    """While no machine can sync a shard, no step that ran meanwhile may be committed."""
    for fault in record.faults:
        if fault.name == "failing-disk" and not fault.hosts:
            before = between(record.events("step"), 0, fault.time + REPORT_DELAY_S)
            reached = max((event["step"] for event in before), default=0)
            latest = latest_commit(record, fault.until)
            detail = f"step {latest} was committed although every sync had failed since step {reached}"
            verdict.require(latest <= reached, "synced-first", fault.until, detail)


def check_lost_holders(record: Record, verdict: Verdict) -> None:
    """A save that was still open when a machine with its copies was lost must not be committed before a recovery."""
    for fault in record.faults:
        if fault.open_step is not None:
            resumed = min((event["time"] for event in between(record.events("resume"), fault.time)), default=math.inf)
            latest = latest_commit(record, resumed)
            detail = f"step {latest} was committed although {fault.hosts} had been lost with its copies"
            verdict.require(latest < fault.open_step, "synced-first", fault.time, detail)


def check_power_losses(record: Record, verdict: Verdict) -> None:
    """The commit that was reported before a power loss must turn out to be there: read, or built upon."""
    for fault in record.faults:
        latest = latest_commit(record, fault.until)
        attempts = between([*record.saw("export"), *record.saw("exit")], fault.until)
        refusals = [line["output"][-300:] for line in attempts if line["code"] == 1]
        if fault.name.startswith("power-loss") and latest:
            survived = latest_commit(record, math.inf) > latest or any("state" in line for line in attempts)
            detail = f"step {latest} was committed, but could not be read after a power loss: {refusals[:1]}"
            verdict.require(survived or not refusals, "synced-first", fault.time, detail)


def check_stops(record: Record, verdict: Verdict) -> None:
    for fault in record.faults:
        if fault.name == "stop-command" or fault.kind.hands_over:
            steps = between(record.events("step"), last_resume_time(record, fault.time), fault.time)
            reached = max((event["step"] for event in steps), default=0)
            latest = latest_commit(record, fault.until)
            detail = f"step {reached} had finished before the signal, but only step {latest} was committed"
            verdict.require(latest >= reached, "clean-stop", fault.time, detail)


def check_hand_overs(record: Record, verdict: Verdict) -> None:
    """A machine that was drained while others could take its copies must say that they have."""
    for fault in (fault for fault in record.faults if fault.kind.hands_over):
        said = {line["host"]: line["output"] for line in between(record.saw("exit"), fault.time, fault.until)}
        for host in fault.hosts:
            detail = f"{host} left without handing over its copies: {said.get(host, '')[-300:]}"
            verdict.require("has handed over its copies" in said.get(host, ""), "clean-stop", fault.time, detail)
