"""Every running worker aborts within 10 s of a fault, and none aborts without one."""

import math

from checker.judge.history import SKEW_S, Worker, between, last_resume_time, members, next_commit_time
from checker.judge.verdict import Verdict
from checker.kinds import Abort, Victims
from checker.record import Fault, Line, Record

ABORT_LIMIT_S = 10.0
TELLING_S = 0.1
"""How long after a `resume` the workers may still be unaware of it."""


def check_reports(record: Record, verdict: Verdict) -> None:
    victims = {fault: _victims(record, fault) for fault in record.faults}
    for fault in record.faults:
        if fault.kind.abort is not Abort.MUST:
            continue
        resumed = _resume_before(record, fault)
        aborts, since = _aborts_since_resume(record, resumed), max(resumed, fault.time - SKEW_S)
        if between(aborts, resumed, since) or not _hits_the_mesh(record, fault):
            verdict.unchecked["abort after a fault that met no running step"] += 1
            continue
        first_report = {event["rank"]: event["time"] for event in reversed(between(aborts, since))}
        delays = {}
        for worker in _running(record, fault, resumed, victims):
            reported = min(first_report.get(worker.rank, math.inf), _stepped_instead(record, fault, resumed, worker))
            struck = [other.time for other in record.faults if worker in victims[other] and _overlaps(other, fault)]
            if not struck or fault.time < reported < min(struck):
                delays[worker.rank] = reported - fault.time
        if delays:
            late = {rank: round(delay, 2) for rank, delay in delays.items() if delay > ABORT_LIMIT_S}
            detail = f"after {fault.name} on {fault.ranks or fault.hosts}, seconds to these ranks' next abort: {late}"
            verdict.require(not late, "abort", fault.time, detail)
            verdict.abort_s[fault.name].append(max(0.0, *delays.values()))
        _check_victims(record, fault, victims, first_report, verdict)


def check_no_false_aborts(record: Record, verdict: Verdict) -> None:
    excuses = [(f.time - SKEW_S, _blamed_until(record, f)) for f in record.faults if f.kind.abort is not Abort.NEVER]
    verdict.checked["no-false-abort"] += sum(fault.kind.abort is Abort.NEVER for fault in record.faults)
    first_of_generation = {event.get("generation", event["step"]): event for event in reversed(record.events("abort"))}
    for event in first_of_generation.values():
        during = [fault.name for fault in record.faults if fault.time <= event["time"] <= fault.until]
        detail = f"rank {event['rank']} aborted during {during or 'no fault'}: {event['reason']}"
        excused = any(start <= event["time"] <= end for start, end in excuses)
        verdict.require(excused, "no-false-abort", event["time"], detail)


def _stepped_instead(record: Record, fault: Fault, resumed: float, worker: Worker) -> float:
    """A leader that dies in the instant of its `resume` may not have told a worker to begin, so that has no abort.

    Returns when that very process had then taken a step of a later generation, and otherwise infinity.
    """
    later = min((event["time"] for event in between(record.events("resume"), fault.time)), default=math.inf)
    stepped = min((event["time"] for event in between(record.events("step"), resumed)), default=math.inf)
    is_in_that_instant = "coordinator" in fault.name and 0 <= fault.time - resumed <= TELLING_S
    neighbours = {each.rank for each in members(record, fault.time) if each.host == worker.host}
    generations = {event.get("generation") for event in between(record.events("resume"), resumed, resumed)}
    if any(event["rank"] in neighbours and event.get("generation") in generations for event in record.events("abort")):
        return math.inf  # A machine's workers are told together.
    return stepped if is_in_that_instant and later < stepped and worker in members(record, stepped) else math.inf


def _blamed_until(record: Record, fault: Fault) -> float:
    """A fault that is over, and has been recovered from, excuses nothing more."""
    resumed = min((event["time"] for event in between(record.events("resume"), fault.time)), default=math.inf)
    recovered = next_commit_time(record, max(resumed, fault.until))
    harmless = [other.time for other in record.faults if other.kind.abort is Abort.NEVER and other.time > fault.until]
    return min(fault.until + ABORT_LIMIT_S, recovered, *harmless)


def _victims(record: Record, fault: Fault) -> set[Worker]:
    if fault.kind.victims is Victims.RUNNING:
        return set()
    workers = members(record, fault.time)
    if fault.ranks:
        return {worker for worker in workers if worker.rank in fault.ranks}
    return {worker for worker in workers if worker.host in fault.hosts or not fault.hosts}


def _overlaps(other: Fault, fault: Fault) -> bool:
    """Whether the victims of `other` were out of action at some time when `fault` was to be reported."""
    over = other.kind.victims is Victims.FROZEN and other.until < fault.time
    return other.time <= fault.time + ABORT_LIMIT_S and not over


def _resume_before(record: Record, fault: Fault) -> float:
    """On a clock that is behind, the recovery from a worker's crash can seem to come before the crash.

    That is believed only if the aborts name this worker, and no other fault can have caused them.
    """
    latest, earlier = (last_resume_time(record, fault.time - skew_s) for skew_s in (0, SKEW_S))
    aborts = between(_aborts_since_resume(record, earlier), earlier, latest)
    named = any(event.get("suspect") in fault.ranks for event in aborts)
    alone = not any(other.time < fault.time and other.until >= earlier for other in record.faults)
    return earlier if named and alone and aborts[0]["time"] >= fault.time - SKEW_S else latest


def _running(record: Record, fault: Fault, resumed: float, victims: dict[Fault, set[Worker]]) -> list[Worker]:
    """One that took the rank of an earlier fault's victim is in no step until the next resume.

    It has nothing to report if this fault's victims have been replaced by then too or, where the fault has none,
    if the run commits from that resume without another abort.
    """
    next_resume = min((event["time"] for event in between(record.events("resume"), fault.time)), default=fault.time)
    if victims[fault]:
        is_over = not victims[fault].intersection(members(record, next_resume))
    else:
        committed = next_commit_time(record, next_resume)
        is_over = committed < math.inf and not between(_aborts_since_resume(record, next_resume), 0, committed)
    struck = {worker for other in record.faults if resumed < other.time < fault.time for worker in victims[other]}
    vacated = {worker.rank for worker in struck} if is_over else set()
    return [worker for worker in members(record, fault.time) if worker in struck or worker.rank not in vacated]


def _aborts_since_resume(record: Record, resumed: float) -> list[Line]:
    """A worker that wakes from a pause reports a generation that is long over, which says nothing about this one."""
    generation = max(
        (event.get("generation", 0) for event in between(record.events("resume"), resumed, resumed)), default=0
    )
    aborts = [event for event in record.events("abort") if event.get("generation", generation) >= generation]
    return between(sorted([*aborts, *_ends_by_moves(record)], key=lambda event: event["time"]), resumed)


def _ends_by_moves(record: Record) -> list[Line]:
    """After a move every finished step is committed and none has begun, so no worker has one to abort."""
    moves = record.events("moved")
    return [{"time": move["time"], "rank": one.rank} for move in moves for one in members(record, move["time"])]


def _hits_the_mesh(record: Record, fault: Fault) -> bool:
    """A spare is no part of it, and before the first step there is none."""
    if not between([*record.events("resume"), *record.events("step")], 0, fault.time):
        return False
    hosts = {worker.host for worker in members(record, fault.time)}
    hosts.update(event["host"] for event in between(record.events("leading"), 0, fault.time)[-1:])
    return not fault.hosts or bool(hosts.intersection(fault.hosts))


def _check_victims(
    record: Record, fault: Fault, victims: dict[Fault, set[Worker]], first_report: dict[int, float], verdict: Verdict
) -> None:
    """A worker that was frozen or orphaned must not carry on as if nothing had happened."""
    if fault.kind.victims not in (Victims.FROZEN, Victims.ORPHANED):
        return
    for worker in victims[fault]:
        frozen = [f for f in record.faults if f.kind.victims is Victims.FROZEN and worker in victims[f]]
        deadline = ABORT_LIMIT_S + max([fault.time, *(other.until for other in frozen if _overlaps(other, fault))])
        sightings = between([*record.saw("usage"), *record.saw("gone")], deadline + 1)
        lived_on = any((line["host"], line["pid"]) == (worker.host, worker.pid) for line in sightings)
        reported = first_report.get(worker.rank, math.inf) <= deadline
        detail = f"after {fault.name}, {worker} neither reported an abort nor ended"
        verdict.require(reported or not lived_on, "abort", fault.time, detail)
