"""Works out what `meshcut status` reports, from a run's commit log and events. It only reads, so a run can go on."""

import contextlib
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from meshcut.commits import (
    Commit,
    CommitLog,
    Damaged,
    Etcd,
    LogUnavailable,
    Nan,
    Run,
    find_storage,
    open_log,
    remembered_etcd,
    storage_of,
)
from meshcut.commits.course import Resize
from meshcut.commits.latest import find_latest
from meshcut.commits.records import Bar, Recheck
from meshcut.deploy.slurm import commands as slurm
from meshcut.errors import BadInput, MeshcutError
from meshcut.rpc import Address, Secret
from meshcut.runtime.history.location import history_of
from meshcut.runtime.history.summary import Failure, SlowestWorker, SlowMachine, Summary
from meshcut.runtime.history.usage import Usage
from meshcut.storage.kinds import script_names_etcd

RECENT_FAILURES = 5


class RunStatus(msgspec.Struct, frozen=True):
    """The state of a run. `meshcut status --json` prints these fields, and None means that a figure is unknown."""

    live: bool | None
    """Whether a command is training. It is unknown to a user who may only read the run directory, and on local disks
    to a machine that has no coordinator."""
    slurm_jobs: list[str]
    mesh: dict[str, int] | None
    resizes: list[Resize]
    """The steps after which the run went on with another mesh, each with that mesh."""
    committed_step: int | None
    state_digest: str | None
    kept_steps: list[int]
    """The committed steps that the run's policy keeps, and whose log entries are intact."""
    held_steps: list[int]
    """The commits that are held until a recheck has passed. The steps after the first may have had other data."""
    log_problem: str | None
    step: int | None
    step_time: float | None
    metrics: dict[str, Any] | None
    median_step_s: float | None
    usage: Usage
    """The latest `usage` event: the step's size, the workers' memory and the machines."""
    tokens_per_s: float | None
    tokens_per_device_s: float | None
    utilization: float | None
    machines: dict[str, list[int]]
    """The ranks that were last started on each machine."""
    steps_per_hour: float | None
    """The goodput: committed steps, divided by the time from the run's start to its last event."""
    goodput_kept: float | None
    """The fraction of that time which those steps would have taken at the median speed."""
    steps_missing_from_history: int
    """The number of committed steps that have no event. If there are any, failures may be missing too."""
    nans: list[Nan]
    """The steps at which the state gained a NaN, oldest first, leaving out steps that were later run again."""
    barred: list[Bar]
    """The machines that get no ranks because they have computed wrongly."""
    failures: int
    recent_failures: list[Failure]
    slowest: SlowestWorker | None
    slow_machines: list[SlowMachine]
    waiting: str | None
    """What the run is waiting for, if it is live and waiting."""


def run_status(
    run_dir: str | Path,
    etcd: Etcd | None = None,
    secret: Secret | None = None,
    servers: Sequence[Address] = (),
) -> RunStatus:
    """Returns the status of the run in a directory, or raises BadInput if there is none.

    `servers` offer the machines' copies of a log in etcd, which are read if etcd does not have the latest.
    """
    with (storage := storage_of(run_dir, etcd)).reading():
        live, history = storage.is_live(), history_of(run_dir).summary()
        run, commits, started_at, problem, recheck, bars, has_gone_back = _read_log(run_dir, etcd, secret, servers)
    was_submitted = (slurm.folder_of(run_dir) / slurm.SCRIPT_NAME).exists()
    if not (history.first_time <= history.last_time or run or started_at or problem or live or was_submitted):
        raise BadInput(f"There is no run in {run_dir}. Name the --run-dir of `meshcut train` or `meshcut submit`.")
    jobs, is_in_etcd = _slurm_jobs(run_dir) if was_submitted else None, _has_etcd(run_dir, etcd)
    if was_submitted and not (run or problem or is_in_etcd) and script_names_etcd(run_dir):
        is_in_etcd, problem = True, f"The commit log is in etcd. Give the --etcd flags that {slurm.SCRIPT_NAME} has."
    if is_in_etcd and not live and jobs != [] and (jobs or not history.recent_steps):
        live = None
    first = run.parent.save.step if run and run.parent else 0
    committed = commits[-1].step if commits else None
    failures, step_s, slowest = history.failures(), history.median_step_s, history.slowest
    recorded = [
        own for each in history.recorded_steps(committed or 0) if (own := each[max(first + 1 - each.start, 0) :])
    ]
    steps_per_s = _committed_steps_per_s(history, recorded, started_at, first)
    if has_gone_back and history.has_just_resumed:
        history.forget_after(committed or 0)
    step, step_time = history.recent_steps[-1] if history.recent_steps else (None, None)
    return RunStatus(
        live=live,
        slurm_jobs=jobs or [],
        mesh=run.schema.mesh.sizes if run else None,
        resizes=list(run.course.resizes) if run else [],
        committed_step=committed,
        state_digest=commits[-1].digest if commits else None,
        kept_steps=[commit.step for commit in commits],
        held_steps=recheck.steps_held if recheck else [],
        log_problem=problem,
        step=step,
        step_time=step_time,
        metrics=history.metrics,
        median_step_s=step_s,
        usage=history.usage,
        tokens_per_s=history.usage.tokens_per_s(step_s),
        tokens_per_device_s=history.usage.tokens_per_device_s(step_s),
        utilization=history.usage.utilization(step_s),
        machines=history.ranks_by_host(),
        steps_per_hour=steps_per_s * 3600 if steps_per_s else None,
        goodput_kept=min(steps_per_s * step_s, 1.0) if steps_per_s and step_s else None,
        steps_missing_from_history=max((committed or 0) - first, 0) - sum(map(len, recorded)),
        nans=history.nans,
        barred=list(bars),
        failures=len(failures),
        recent_failures=failures[-RECENT_FAILURES:],
        slowest=slowest and msgspec.structs.replace(slowest, host=history.hosts.get(slowest.rank)),
        slow_machines=history.slow_machines()[-RECENT_FAILURES:],
        waiting=history.waiting if live is not False else None,
    )


def _has_etcd(run_dir: str | Path, etcd: Etcd | None) -> bool:
    try:
        return bool(etcd or remembered_etcd(run_dir))
    except MeshcutError:  # Reading the log has reported it.
        return False


def _slurm_jobs(run_dir: str | Path) -> list[str] | None:
    try:
        return slurm.queued_jobs(run_dir, timeout_s=5)
    except MeshcutError:
        return None


def _committed_steps_per_s(
    history: Summary, recorded: list[range], started_at: float | None, first: int
) -> float | None:
    """Returns the goodput, or None if it cannot be known. `recorded` are the committed steps that have an event,
    after the step `first` at which a fork began.

    The history may have lost its beginning or its end. So the start comes from the commit log, and steps count only as
    far as the history goes: otherwise steps would be counted without the time that they took.
    """
    if not recorded or (started_at is None and first + 1 not in recorded[0]):
        return None
    times = [history.first_time, history.last_time] + ([started_at] if started_at else [])
    return (recorded[-1][-1] - first) / (max(times) - min(times)) if max(times) > min(times) else None


class _FromLog(NamedTuple):
    run: Run | None
    commits: list[Commit]
    started_at: float | None
    problem: str | None
    recheck: Recheck | None = None
    bars: tuple[Bar, ...] = ()
    has_gone_back: bool = False
    """Whether the run has gone back to a step, and has committed none since."""


def _read_log(run_dir: str | Path, etcd: Etcd | None, secret: Secret | None, servers: Sequence[Address]) -> _FromLog:
    """Reads the commit log. If it is damaged or away, this returns the problem and whatever is still readable."""

    def summary(log: CommitLog, problem: str | None) -> _FromLog:
        commits, has_gone_back = log.as_rechecked().commits, log.extent.committed > (log.latest_at or 0) + 1
        return _FromLog(log.run, commits, log.started_at, problem, log.recheck, log.bars, has_gone_back)

    try:
        with find_latest(find_storage(run_dir, etcd), secret, servers) as (log, loss, doubt, survivors):
            if log and not loss:
                return summary(log, None)
            if log and survivors:
                lost = ", ".join(map(str, log.damaged_steps()))
                notes = [doubt, f"The entries of these kept steps are damaged: {lost}." * bool(lost)]
                if not servers:
                    notes[:0] = str(loss), "The commits that are shown come from copies of the log."
                return summary(survivors.open_log(skip_damaged=True), "\n".join(filter(None, notes)) or None)
            problem, is_damaged = f"{loss}\n{doubt if servers else ''}".strip(), isinstance(loss, Damaged)
    except (Damaged, LogUnavailable) as error:
        problem, is_damaged = str(error), isinstance(error, Damaged)
    with contextlib.suppress(Damaged, LogUnavailable):
        if is_damaged:
            return summary(open_log(run_dir, etcd, skip_damaged=True), problem)
    return _FromLog(None, [], None, problem)
