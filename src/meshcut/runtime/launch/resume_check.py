"""Makes a resume continue its run bit for bit, or refuses it unless the user has allowed the change.

A resume replays the run's recorded plan and numerics, whatever this machine would choose. Each thing that differs
all the same is a change, named as `--allow-change` names it. Some changes bring others with them, so only the
causes are shown to the user and need to be allowed. A new mesh, for example, also means a new plan:

    This does not match the run in runs/a:
      mesh: was data=4, is now data=8
    Undo that, or use a new --run-dir, or go on from the last commit with --allow-change mesh.
"""

import dataclasses

import msgspec

from meshcut import checkpoint, compiler
from meshcut.backends.executable import Bundle
from meshcut.compiler.plan_file import PlanDoesNotApply, has_other_format
from meshcut.errors import BadInput
from meshcut.frontend import Job
from meshcut.runtime.input.data_sample import DataSample, samples_differ
from meshcut.runtime.launch.request import Training
from meshcut.sharding import Mesh

CONSEQUENCES = {
    "program": {"plan", "state", "data"},
    "mesh": {"plan", "links", "program", "data"},
    "engine": {"plan", "numerics"},
    "numerics": {"plan"},
    "plan": {"links"},
}
"""For each change, the other changes that it can cause, and that are allowed along with it."""

_REPLACED_BY_A_NEW_VERSION = {"program", "plan", "links", "numerics"}

Changes = dict[str, str]
"""By name, a description of each change, such as {"seed": "was 0, is now 1"}."""


class ResumeCheck:
    """Compares a request to train with the run that the commit log has recorded."""

    def __init__(self, training: Training, recorded: checkpoint.Run) -> None:
        self._training = training
        self._recorded = recorded
        self._is_from_other_version = has_other_format(recorded.plan_file)

    def compile(self, job: Job, options: compiler.Options) -> compiler.Compiled:
        """Compiles the job with the run's own plan and numerics, as far as the user has not allowed new ones."""
        training, recorded = self._training, self._recorded
        mesh = Mesh.of(training.mesh)
        # These changes are plain from the flags, so they are refused without waiting for the compiler.
        schema = checkpoint.Schema(mesh, recorded.schema.leaves)
        asked = msgspec.structs.replace(recorded, seed=training.seed, engine=training.engine, schema=schema)
        self._refuse(recorded.differences(asked))
        if self._is_from_other_version:
            self._refuse_other_version()
            return compiler.compile_job(job, options)
        if (accelerator := options.target.accelerator) and accelerator != recorded.target.accelerator:
            before = recorded.target.accelerator.name if recorded.target.accelerator else "cpu"
            self._refuse({"numerics": f"the run is for {before}, and this --target is {accelerator.name}"})
            return compiler.compile_job(job, options)
        # An accelerator's numerics are versions, which cannot be chosen. They are compared afterwards.
        can_be_pinned = recorded.engine == training.engine and not recorded.target.accelerator
        if "numerics" not in training.allow_changes and can_be_pinned:
            options = dataclasses.replace(options, numerics=recorded.numerics)
        if "plan" in training.allow_changes or recorded.schema.mesh != mesh or options.replay:
            return compiler.compile_job(job, options)
        options = dataclasses.replace(options, target=recorded.target)
        try:
            return compiler.compile_job(job, dataclasses.replace(options, replay=recorded.plan_file))
        except PlanDoesNotApply:
            self._refuse({"program": "the step, its shapes or its sharding rules are not those of the run"})
            return compiler.compile_job(job, options)

    def check(self, run: checkpoint.Run, bundle: Bundle, sample: DataSample) -> DataSample:
        """Refuses a compiled job that differs from the run in a way that is not allowed.

        It returns the data sample to record. That is the run's own if the new one equals it but for rounding.
        """
        changes = self._recorded.differences(run)
        if self._is_from_other_version:  # Its hashes and numerics cannot be compared with this version's.
            changes = {name: text for name, text in changes.items() if name not in _REPLACED_BY_A_NEW_VERSION}
            if "state" in changes:
                changes["program"] = "the state has other leaves"
        left_out: set[str] = set()
        if before := self._recorded.invocation:
            left_out = before.settings.keys() - self._training.settings.keys()
            if samples_differ(before.data_sample, sample, bundle.batch):
                settings = "".join(f" --set {key}={value}" for key, value in before.settings.items())
                changes["data"] = "batch(0) has other values" + (f" than it had with{settings}" if settings else "")
            else:
                sample = before.data_sample
        self._refuse(changes)
        if left_out and "data" in changes:
            # A new mesh or program may well change the batch, but a forgotten --set is the likelier cause.
            self._refuse({"data": changes["data"]})
        return sample

    def _refuse_other_version(self) -> None:
        if not self._training.allow_changes & {"plan", "program"}:
            raise BadInput(
                f"The run in {self._training.run_dir} was planned by another version of Meshcut. This one cannot "
                "replay its plan, or tell whether the job is still the same. A new plan may round floats differently.\n"
                "To plan afresh and go on from the last commit, add --allow-change plan."
            )

    def _refuse(self, changes: Changes) -> None:
        """Raises BadInput if any of these changes is neither allowed nor caused by one that is."""
        allowed = set(self._training.allow_changes)
        allowed |= {effect for cause in allowed & changes.keys() for effect in CONSEQUENCES.get(cause, ())}
        if self._training.from_step != 0:
            allowed.discard("state")  # A commit cannot be read into a state with other leaves.
        refused = {name: text for name, text in changes.items() if name not in allowed}
        if not refused:
            return
        causes = [name for name in refused if not any(name in CONSEQUENCES.get(other, ()) for other in refused)]
        shown = causes + (["state"] if "state" in refused and "state" not in causes else [])
        lines = "".join(f"  {name}: {refused[name]}\n" for name in shown)
        advice = "Undo that, or use a new --run-dir"
        if "state" not in refused:
            advice += f", or go on from the last commit with --allow-change {','.join(causes)}"
        raise BadInput(f"This does not match the run in {self._training.run_dir}:\n{lines}{advice}.")
