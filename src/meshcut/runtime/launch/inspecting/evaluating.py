"""Evaluates a commit, or a job's first state with its loaded weights, without taking a step or saving anything."""

from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

from meshcut.errors import BadInput
from meshcut.runtime.history.events import Observer
from meshcut.runtime.launch.inspecting.scratch import Subject
from meshcut.runtime.launch.request import Origin
from meshcut.runtime.protocol.findings import Inspection

if TYPE_CHECKING:
    from meshcut.compiler import Compiled


@dataclass(frozen=True)
class EvalResult:
    """What `meshcut eval --json` prints."""

    step: int
    """The step whose state was evaluated. It is 0 for loaded weights."""
    metrics: dict[str, Any]
    """As in an `eval` event. Those of a data set start with its name, as in "valid/loss"."""
    mesh: dict[str, int]
    plan_hash: str
    peak_bytes: int


def evaluate(subject: Subject, step: int | None, observe: Observer) -> EvalResult:
    """Runs all the job's evaluations on the commit of a step, by default the latest, or on the weights it is given."""
    if subject.run_dir is None or subject.choices.get("init_from"):
        if step:
            raise BadInput(f"--step {step} names a commit. Give --run-dir with it, and no --init-from.")
        if subject.run_dir is None and "mesh" not in subject.choices:
            raise BadInput("Say what to evaluate: a commit with --run-dir, or the job's first state with --mesh.")
    elif step != 0 or _has_step_0(subject):
        with subject.holding(step) as origin:
            return _evaluate_at(subject, origin, observe)
    elif parent := subject.run_of(0).parent:
        raise BadInput(f"This run is a fork of {parent.run_dir}@{parent.save.step}. Evaluate step 0 there.")
    return _evaluate_at(subject, None, observe)


def _evaluate_at(subject: Subject, origin: Origin | None, observe: Observer) -> EvalResult:
    step = origin.step or 0 if origin else 0
    fields: dict[str, Any] = {"settings": subject.settings}
    if subject.run_dir:
        run = subject.log.run_of_commit(origin.held.commit.save) if origin and origin.held else subject.run_of(0)
        fields = subject.as_it_ran(run, origin)
    if subject.run_dir and subject.choices.get("compiler_options"):
        fields["allow_changes"] |= {"plan"}
    with subject.scratch_run(observe, **fields, steps=step + 1, inspect=_only_evaluate) as scratch:
        result = scratch.result
        return EvalResult(step, result.evaluation or {}, result.mesh, result.plan_hash, result.peak_bytes)


def _has_step_0(subject: Subject) -> bool:
    return any(commit.step == 0 for commit in subject.log.commits)


def _only_evaluate(compiled: "Compiled") -> tuple["Compiled", Inspection]:
    if not compiled.bundle.evaluations:
        raise BadInput("The job has nothing to evaluate. Give it `evaluations`, or `evaluate` and `eval_batch`.")
    return compiled, Inspection()
