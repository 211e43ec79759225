"""A stuck save or batch is reported within 10 s. It aborts nothing until the stall limit, when a spare takes over."""

import math

from checker.judge.aborts import ABORT_LIMIT_S
from checker.judge.history import SKEW_S, between, latest_commit, members, next_commit_time
from checker.judge.verdict import Verdict
from checker.record import Fault, Line, Record

REPORT_LIMIT_S = 10.0
MOVE_LIMIT_S = 30.0


def check_stalls(record: Record, verdict: Verdict) -> None:
    """Checks every fault that leaves a machine stuck. All times count from before the fault was injected."""
    for fault in record.faults:
        if fault.kind.stalls:
            _check_report(record, fault, verdict)
        if fault.stall_limit_s is not None:
            _check_reassignment(record, fault, fault.time + fault.stall_limit_s, verdict)
        if fault.kind.moves:
            _check_move(record, fault, verdict)
    for moved in record.events("moved"):
        _check_nothing_is_lost(record, moved, verdict)


def _check_report(record: Record, fault: Fault, verdict: Verdict) -> None:
    reports = between(record.events("slow"), fault.time - SKEW_S, fault.time + REPORT_LIMIT_S)
    is_named = any(event.get("host") in fault.hosts and event.get("reason") for event in reports)
    detail = f"no `slow` event named {fault.hosts} within {REPORT_LIMIT_S:g} s of {fault.name}: {reports}"
    verdict.require(is_named, "stall", fault.time, detail)


def _check_reassignment(record: Record, fault: Fault, limit_at: float, verdict: Verdict) -> None:
    aborts = between(record.events("abort"), fault.time)
    first_report = {event["rank"]: event["time"] for event in reversed(aborts)}
    delays = {one.rank: first_report.get(one.rank, math.inf) - limit_at for one in members(record, fault.time)}
    wrong = {rank: round(delay, 2) for rank, delay in delays.items() if not -SKEW_S <= delay <= ABORT_LIMIT_S}
    detail = f"after {fault.name} on {fault.hosts}, seconds from the stall limit to these ranks' aborts: {wrong}"
    verdict.require(not wrong, "stall", limit_at, detail)

    committed_at = next_commit_time(record, limit_at)
    is_replaced = not any(worker.host in fault.hosts for worker in members(record, committed_at))
    detail = f"the run did not commit without {fault.hosts} while {fault.name} lasted"
    verdict.require(is_replaced and committed_at <= fault.until, "stall", limit_at, detail)


def _check_move(record: Record, fault: Fault, verdict: Verdict) -> None:
    """A second fault may call the move off, but not the report."""
    limit_at = fault.time + MOVE_LIMIT_S
    is_disturbed = any(fault.time < other.time <= fault.until for other in record.faults)
    for name in ["slow"] if is_disturbed else ["slow", "moved"]:
        named = [event["host"] for event in between(record.events(name), fault.time, limit_at)]
        detail = f"within {MOVE_LIMIT_S:g} s of {fault.name} on {fault.hosts}, `{name}` events named {named}"
        verdict.require(named == list(fault.hosts), "slow-machine", fault.time, detail)


def _check_nothing_is_lost(record: Record, moved: Line, verdict: Verdict) -> None:
    reached = between(record.events("step"), 0, moved["time"])[-1]["step"]
    committed = latest_commit(record, moved["time"])
    detail = f"{moved['host']} gave way at step {moved['step']}, with {reached} finished and {committed} committed"
    verdict.require(reached == committed == moved["step"], "slow-machine", moved["time"], detail)
    # The check of aborts excuses every worker from a move until the next resume, so it relies on this.
    resumed = min((event["time"] for event in between(record.events("resume"), moved["time"])), default=math.inf)
    steps = [event["step"] for event in between(record.events("step"), moved["time"], resumed)]
    detail = f"steps {steps} ran between the move at step {moved['step']} and the next resume"
    verdict.require(max(steps, default=0) <= moved["step"], "slow-machine", moved["time"], detail)
