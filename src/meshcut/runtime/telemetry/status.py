"""Works out what `meshcut status` reports, from a run's commit log and events. It only reads, so a run can go on."""

import itertools
import statistics
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from meshcut import checkpoint
from meshcut.checkpoint.records import Audit
from meshcut.errors import BadInput, MeshcutError
from meshcut.permissions import refuse_if_exposed
from meshcut.runtime.launch import slurm
from meshcut.runtime.telemetry.events import Event, read_events

RECENT_STEPS = 200
RECENT_FAILURES = 5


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


class RunStatus(msgspec.Struct, frozen=True):
    """The state of a run. `meshcut status --json` prints these fields, and None means that a figure is unknown."""

    live: bool | None
    """Whether a command is training. It is unknown to a user who may only read the run directory."""
    slurm_jobs: list[str]
    mesh: dict[str, int] | None
    committed_step: int | None
    state_digest: str | None
    kept_steps: list[int]
    """The committed steps that are not retired, and whose log entries are intact."""
    unaudited_from: int | None
    """If an audit has yet to pass, the kept commit after which the steps may have had other data."""
    log_problem: str | None
    step: int | None
    step_time: float | None
    metrics: dict[str, Any] | None
    median_step_s: float | None
    steps_per_hour: float | None
    """The goodput: committed steps, divided by the time from the run's start to its last event."""
    goodput_kept: float | None
    """The fraction of that time which those steps would have taken at the median speed."""
    steps_missing_from_history: int
    """The number of committed steps that have no event. If there are any, failures may be missing too."""
    nans: list[checkpoint.Nan]
    """The steps at which the state gained a NaN, oldest first, leaving out steps that were later run again."""
    failures: int
    recent_failures: list[Failure]
    slowest: SlowestWorker | None
    slow_machines: list[SlowMachine]
    waiting: str | None
    """What the run is waiting for, if it is live and waiting."""


class _Step(msgspec.Struct):
    time: float
    step: int
    metrics: dict[str, Any]


class _Started(msgspec.Struct):
    rank: int
    host: str


def run_status(run_dir: Path, etcd: checkpoint.Etcd | None = None) -> RunStatus:
    """Returns the status of the run in a directory, or raises BadInput if there is none."""
    refuse_if_exposed(run_dir, may_be_missing=True)
    events = read_events(run_dir)
    run, commits, started_at, problem, audit = _read_log(run_dir, etcd)
    live, was_submitted = checkpoint.is_live(run_dir), (run_dir / slurm.SCRIPT_NAME).exists()
    if not (events or run or problem or live or was_submitted):
        raise BadInput(f"There is no run in {run_dir}. Name the --run-dir of `meshcut train` or `meshcut submit`.")
    steps, failures = _of_kind(events, "step", _Step), _failures(events)
    committed = commits[-1].step if commits else None
    step_s = _median_step_s(steps[-RECENT_STEPS:])
    recorded = {step.step for step in steps if 0 < step.step <= (committed or 0)}
    steps_per_s = _committed_steps_per_s(events, recorded, started_at)
    last = next((event for event in reversed(events) if event["event"] in ("step", "resume", "waiting")), {})
    return RunStatus(
        live=live,
        slurm_jobs=_slurm_jobs(run_dir) if was_submitted else [],
        mesh=run.schema.mesh.sizes if run else None,
        committed_step=committed,
        state_digest=commits[-1].digest if commits else None,
        kept_steps=[commit.step for commit in commits],
        unaudited_from=min(audit.steps_held, default=None) if audit else None,
        log_problem=problem,
        step=steps[-1].step if steps else None,
        step_time=steps[-1].time if steps else None,
        metrics=steps[-1].metrics if steps else None,
        median_step_s=step_s,
        steps_per_hour=steps_per_s * 3600 if steps_per_s else None,
        goodput_kept=min(steps_per_s * step_s, 1.0) if steps_per_s and step_s else None,
        steps_missing_from_history=(committed or 0) - len(recorded),
        nans=_nans(events),
        failures=len(failures),
        recent_failures=failures[-RECENT_FAILURES:],
        slowest=_slowest(events),
        slow_machines=_slow_machines(events)[-RECENT_FAILURES:],
        waiting=str(last.get("reason")) if live is not False and last.get("event") == "waiting" else None,
    )


def _slurm_jobs(run_dir: Path) -> list[str]:
    try:
        return slurm.queued_jobs(run_dir, timeout_s=5)
    except MeshcutError:
        return []


def _committed_steps_per_s(events: Sequence[Event], recorded: set[int], started_at: float | None) -> float | None:
    """Returns the goodput, or None if it cannot be known. `recorded` are the committed steps that have an event.

    The history may have lost its beginning or its end. So the start comes from the commit log, and steps count only as
    far as the history goes: otherwise steps would be counted without the time that they took.
    """
    if not recorded or (started_at is None and 1 not in recorded):
        return None
    times = [event["time"] for event in events] + ([started_at] if started_at else [])
    return max(recorded) / (max(times) - min(times)) if max(times) > min(times) else None


class _FromLog(NamedTuple):
    run: checkpoint.Run | None
    commits: list[checkpoint.Commit]
    started_at: float | None
    problem: str | None
    audit: Audit | None = None


def _read_log(run_dir: Path, etcd: checkpoint.Etcd | None) -> _FromLog:
    """Reads the commit log. If it is damaged, this returns the problem along with whatever is still readable."""
    problem = None
    for skip_damaged in (False, True):
        try:
            log = checkpoint.open_log(run_dir, etcd, skip_damaged=skip_damaged)
            return _FromLog(log.run, log.commits, log.started_at, problem, log.audit)
        except checkpoint.Damaged as damage:
            problem = problem or str(damage)
        except checkpoint.LogUnavailable as error:
            return _FromLog(None, [], None, str(error))
    return _FromLog(None, [], None, problem)


def _of_kind(events: Sequence[Event], kind: str, shape: type) -> list[Any]:
    """Returns the events of one kind as structs of type `shape`, leaving out those that are malformed."""
    found = (_as(event, shape) for event in events if event["event"] == kind)
    return [event for event in found if event is not None]


def _as(value: object, shape: type) -> Any:
    try:
        return msgspec.convert(value, shape)
    except msgspec.ValidationError:
        return None


def _failures(events: Sequence[Event]) -> list[Failure]:
    """Returns one entry for each failure, oldest first.

    The coordinator records a `failure` event with the root cause only once the mesh is whole again. Until then, the
    first `abort` of a generation stands in for it.
    """
    found: list[Failure] = []
    aborted_generation, awaits_verdict = 0, False
    for event in sorted(events, key=lambda event: event["time"]):
        failure, generation = _as(event, Failure) if "reason" in event else None, event.get("generation")
        if failure and event["event"] == "abort" and isinstance(generation, int) and generation > aborted_generation:
            found.append(failure)
            aborted_generation, awaits_verdict = generation, True
        elif failure and event["event"] == "failure":
            if awaits_verdict:
                failure = msgspec.structs.replace(failure, time=found.pop().time)
            found.append(failure)
            awaits_verdict = False
    return found


def _nans(events: Sequence[Event]) -> list[checkpoint.Nan]:
    found: list[checkpoint.Nan] = []
    for event in events:
        if event["event"] == "nan" and (nan := _as(event, checkpoint.Nan)):
            found.append(nan)
        elif found and event["event"] == "step" and (step := _as(event, _Step)):
            found = [nan for nan in found if nan.step < step.step]  # If it recurs, its event follows.
    return found


def _median_step_s(steps: Sequence[_Step]) -> float | None:
    gaps = [new.time - old.time for old, new in itertools.pairwise(steps) if new.step == old.step + 1]
    return statistics.median(gaps) if gaps else None


def _slow_machines(events: Sequence[Event]) -> list[SlowMachine]:
    latest = {report.host: report for report in _of_kind(events, "slow", SlowMachine)}
    working = set({started.rank: started.host for started in _of_kind(events, "worker_started", _Started)}.values())
    once_working = {started.host for started in _of_kind(events, "worker_started", _Started)}
    reports = sorted(latest.values(), key=lambda report: report.time)
    return [msgspec.structs.replace(each, is_replaced=each.host in once_working - working) for each in reports]


def _slowest(events: Sequence[Event]) -> SlowestWorker | None:
    reported = next((event["slowest"] for event in reversed(events) if event.get("slowest")), None)
    slowest = _as(reported, SlowestWorker)
    if slowest is None:
        return None
    hosts = {started.rank: started.host for started in _of_kind(events, "worker_started", _Started)}
    return msgspec.structs.replace(slowest, host=hosts.get(slowest.rank))
