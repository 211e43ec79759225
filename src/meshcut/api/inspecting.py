"""Defines `meshcut.evaluate` and `meshcut.replay`, which look into a run and change nothing of it."""

import contextlib
import dataclasses
import re
import sys
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any, TypeVar, Unpack

from meshcut.api.exporting import export
from meshcut.api.in_child import JobFile, Vetting, axis_sizes, is_file
from meshcut.api.plan_options import PlanOptions, engine_of, option_fields
from meshcut.backends.executable import SAVED_PREFIX
from meshcut.errors import BadInput
from meshcut.job.child import Signalled, ask_caller
from meshcut.job.weights import Sources
from meshcut.project.command import copy_for_good
from meshcut.report.progress import notice_for
from meshcut.report.run_metrics import RunMetrics
from meshcut.runtime import Cluster
from meshcut.runtime.history.events import Event, Observer
from meshcut.runtime.launch.inspecting import evaluating
from meshcut.runtime.launch.inspecting.evaluating import EvalResult
from meshcut.runtime.launch.inspecting.replaying import Replay, ReplayResult
from meshcut.runtime.launch.inspecting.scratch import Subject
from meshcut.runtime.launch.train import Stopped
from meshcut.storage.kinds import bucket_url
from meshcut.support.plain_numbers import as_annotated
from meshcut.weights.export import export_destination

T = TypeVar("T")

_SHOWN = ("note", "waiting", "slow", "failure", "print")


def evaluate(
    job: Any,
    run_dir: str | Path | None = None,
    step: int | None = None,
    *,
    mesh: Mapping[str, int] | None = None,
    init_from: Sources = (),
    settings: Mapping[str, str] | None = None,
    cluster: Cluster | None = None,
    scratch_dir: str | Path | None = None,
    **options: Unpack[PlanOptions],
) -> EvalResult:
    """Runs a job's evaluations on a commit, by default the run's latest, or on the state that `init_from` gives it.

    The mesh, the settings and the plan's options are the run's own unless they are given. With no run, give `mesh`.
    On several machines, `cluster` is as for `train`, and `scratch_dir` is a new run directory that they all can reach.
    """
    step = as_annotated("step", step, int | None)
    choices = choices_for(option_fields(options), engine_of(options), mesh and axis_sizes(mesh), init_from)
    subject = Subject(job, run_dir, settings or {}, cluster or Cluster(), scratch_dir, choices)
    return _isolated(subject, partial(evaluating.evaluate, step=step))


def replay(
    job: Any,
    run_dir: str | Path,
    step: int | None = None,
    *,
    save: str | Sequence[str] = (),
    out: str | Path | None = None,
    memory: int | str | None = "job",
    settings: Mapping[str, str] | None = None,
    cluster: Cluster | None = None,
    scratch_dir: str | Path | None = None,
) -> ReplayResult:
    """Runs again from the commit before a step up to that step, compares the bits, and traces a NaN to its line.

    By default the step is that of the run's NaN, or else of its latest commit. `save` names values of that step, by
    `checkpoint_name` or as in "model.py:57", which are written to the safetensors file `out`. `memory` replaces the
    run's cap. The other arguments are as for `evaluate`.
    """
    step = as_annotated("step", step, int | None)
    choices = choices_for(option_fields({"memory": memory}))
    subject = Subject(job, run_dir, settings or {}, cluster or Cluster(), scratch_dir, choices)
    return _isolated(subject, partial(replay_here, step=step, save=[save] if isinstance(save, str) else save, out=out))


def replay_here(
    subject: Subject, step: int | None, save: Sequence[str], out: str | Path | None, observe: Observer
) -> ReplayResult:
    """Is `replay` in this process."""
    if bool(save) != bool(out):
        raise BadInput("Give --save and --out together, as in --save hidden --out hidden.safetensors.")
    if out is None:
        return Replay(subject, observe).run(step)
    if not bucket_url(out):
        export_destination(Path(out))  # It refuses a bad path before the work is done.
    pattern = "^" + re.escape(SAVED_PREFIX)
    return Replay(subject, observe, save, partial(export, out=out, only=[pattern], rename={pattern: ""})).run(step)


def choices_for(
    options: Mapping[str, Any], engine: str = "native", mesh: Mapping[str, int] | None = None, init_from: Sources = ()
) -> dict[str, Any]:
    """Returns the `Subject.choices` for those of the arguments that are not the defaults."""
    defaults = option_fields({})
    given = {name: value for name, value in options.items() if value != defaults.get(name)}
    choices = {"compiler_options": given, "engine": engine != "native" and engine, "mesh": mesh, "init_from": init_from}
    return {name: value for name, value in choices.items() if value}


def show(event: Event) -> None:
    """Prints those of a scratch run's events that concern the user."""
    if event["event"] in _SHOWN and (text := notice_for(event, RunMetrics(0))):
        print(text, file=sys.stderr, flush=True)


def _isolated(subject: Subject, action: Callable[..., T]) -> T:
    """Runs an action. A job's file is built in a new process, as `train` builds it."""
    if not is_file(subject.job):
        return action(subject, observe=show)
    file = JobFile.named(subject.job)
    with contextlib.closing(file.start()) as child, child.taking_signals():
        try:
            call = partial(_in_child, dataclasses.replace(subject, job=file.path), action)
            return file.call(child, call, {"observe": show})
        except Signalled as interruption:
            raise Stopped(interruption.args[0]) from None


def _in_child(subject: Subject, action: Callable[..., T], vet: Vetting) -> T:
    copy_for_good(subject.job)
    subject = dataclasses.replace(subject, choices={**subject.choices, "vet_code": vet})
    return action(subject, observe=partial(ask_caller, "observe"))
