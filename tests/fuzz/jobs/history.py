"""Takes a case through its commands, and after each decides what the documents allow it to have done."""

import re
import shutil
from random import Random

from tests.fuzz.jobs.case import IDENTITY, Case, Flags, Resume
from tests.fuzz.jobs.commands import Outcome, Workspace
from tests.fuzz.jobs.inputs import change_inputs
from tests.fuzz.jobs.judge import Finding, expect, judge_export, judge_memory, judge_metrics, require
from tests.fuzz.jobs.mistakes import TRAIN, Mistake, draw_mistakes

DEFAULT_KEEP = 2
PLAN_FLAGS = ("--mesh", "--engine", "--set", "--memory", "--workers-per-machine")


class History:
    """One run of a fuzzed job, from `plan` to the last export. Any broken promise raises a `Finding`."""

    def __init__(self, case: Case, workspace: Workspace) -> None:
        self._case, self._workspace = case, workspace
        self._reference = workspace.reference()
        self._nan_step = self._reference.first_nan_step()
        self._flags: Flags = {"--mesh": _mesh_flag(case.mesh), **case.flags}
        self._commits: list[int] = []
        self._plan_hash: str | None = None
        self.notes: set[str] = set()
        """What happened on the way, so that a campaign can show that its cases were not all refused."""

    def run(self) -> None:
        if self._case.cap_share and not self._plan_under_cap():
            return
        goes_on = self._judge_train(self._train(self._case.steps, self._flags), self._case.steps, self._flags)
        if goes_on:
            self._make_mistakes()
        for resume in self._case.resumes:
            goes_on = goes_on and self._resume(resume)
        self._judge_exports()
        if self._case.runs_check and goes_on and self._case.changes_program_at is None:
            flags = {flag: value for flag, value in self._flags.items() if flag in (*PLAN_FLAGS, "--seed")}
            expect(self._workspace.meshcut("check", "job.py", "--steps", 2, flags=flags), 0, "check fails a right job")
            self.notes.add("checked")
        if self._case.changes_inputs and goes_on and self._case.changes_program_at is None:
            change_inputs(self._case, self._workspace.beside("inputs"))
            self.notes.add("changed the inputs")

    def _plan_under_cap(self) -> bool:
        """Sets `--memory` from what the plan needs without a cap. Returns whether there is a job to train."""
        uncapped = self._plan()
        if uncapped.exit_code == 2 and self._case.changes_program_at == 1:
            self.notes.add("refused: the program changes")
            return False
        expect(uncapped, 0, "plan failed")
        self._flags["--memory"] = int(uncapped.summary["peak_bytes"] * self._case.cap_share)
        capped = self._plan()
        if capped.exit_code == 3 and self._case.cap_share < 1:
            refused = self._train(self._case.steps, self._flags)
            expect(refused, 3, "train runs what plan refuses")
            require(not refused.named("worker_started"), "train runs what plan refuses", "it started workers")
            self.notes.add("refused: over the cap")
            return False
        expect(capped, 0, "refused a job that fits")
        self._plan_hash = capped.summary["plan_hash"]
        self.notes.add("capped")
        return True

    def _plan(self) -> Outcome:
        flags = {flag: value for flag, value in self._flags.items() if flag in PLAN_FLAGS}
        return self._workspace.meshcut("plan", "job.py", "--json", flags=flags)

    def _train(self, steps: int, flags: Flags) -> Outcome:
        return self._workspace.meshcut("train", "job.py", "--run-dir", "run", "--json", "--steps", steps, flags=flags)

    def _make_mistakes(self) -> None:
        """Runs commands that must be refused. `expect` requires that they change nothing."""
        workspace = self._workspace
        rng = Random(f"{self._case.seed}-mistakes")
        for mistake in draw_mistakes(rng, self._flags, workspace.directory, workspace.other_jax):
            flags = self._flags | mistake.flags if mistake.command[0] == "train" else {}
            outcome = workspace.meshcut(*mistake.command, flags=flags, packages=mistake.packages)
            is_over_cap = outcome.exit_code == 3 and "--memory" in flags  # Another mesh or engine may need more.
            expect(outcome, 3 if is_over_cap else mistake.exit_code, "a mistake was not refused")
            self.notes.add(f"refused: {mistake.name}")
            if mistake.packages and not is_over_cap:
                require(re.search("jaxlib|scipy", outcome.errors), "unclear refusal", outcome.errors)
                self._judge_cache()
            if (advice := re.search(r"--allow-change ([a-z,]+)", outcome.errors)) and rng.random() < 0.5:
                self._follow(advice[1], mistake, flags)

    def _follow(self, changes: str, mistake: Mistake, flags: Flags) -> None:
        """Follows a refusal's advice, on a copy of the run. That must work, and must leave the original alone."""
        fork = self._workspace.fork_run()
        flags = flags | {"--run-dir": fork, "--allow-change": changes, "--steps": self._case.steps}
        outcome = self._workspace.meshcut(*TRAIN[:2], flags=flags, packages=mistake.packages)
        expect(outcome, 0, "advice does not work")
        require(not outcome.changed, "a fork changed the run", str(outcome.changed))
        self.notes.add("followed advice")

    def _judge_cache(self) -> None:
        """Requires that a copy of the run ends its next step in the same way with the cache as with an empty one."""
        results = []
        for cache in ("cache", "empty-cache"):
            flags = self._flags | {"--run-dir": self._workspace.fork_run(), "--steps": self._case.steps + 1}
            outcome = self._workspace.meshcut(*TRAIN[:2], "--json", flags=flags, cache=cache)
            results.append(outcome.exit_code or outcome.summary["state_digest"])
        require(results[0] == results[1], "a refusal spoiled the cache", f"{results[0]} against {results[1]}")
        self.notes.add("compared with an empty cache")

    def _resume(self, resume: Resume) -> bool:
        """Returns whether the run can go on."""
        if resume.clears_cache:
            shutil.rmtree(self._workspace.cache, ignore_errors=True)
        allowances = {}
        if resume.new_mesh and "--memory" not in self._flags:
            self._flags["--mesh"], self._plan_hash = _mesh_flag(resume.new_mesh), None
            allowances = {"--allow-change": "mesh"}
            self.notes.add("resumed on another mesh")
        flags = {flag: value for flag, value in self._flags.items() if flag not in resume.left_out} | allowances
        outcome = self._train(resume.steps, flags)
        if outcome.exit_code == 2 and not outcome.events and resume.left_out.intersection(IDENTITY):
            expect(outcome, 2, "unclear refusal")
            self.notes.add("refused: a resume differs")
            flags |= {flag: self._flags[flag] for flag in IDENTITY if flag in self._flags}
            outcome = self._train(resume.steps, flags)
        self.notes.add("resumed")
        return self._judge_train(outcome, resume.steps, flags)

    def _judge_train(self, outcome: Outcome, steps: int, flags: Flags) -> bool:
        """Returns whether the command reached its last step, as it must unless the job gives it a reason not to."""
        start = max(self._commits, default=0)
        self._commits += [event["step"] for event in outcome.named("commit")]
        self._judge_events(outcome)
        changes_at = self._case.changes_program_at
        meets_nan = self._nan_step is not None and start < self._nan_step <= steps
        if changes_at and changes_at <= steps and outcome.exit_code in (1, 2) and not outcome.named("nan"):
            expect(outcome, outcome.exit_code, "unclear refusal")
            done = max(self._commits, default=0)
            require(done == changes_at - 1 or not outcome.named("step"), "lost steps", f"it committed step {done}")
            self.notes.add("refused: the program changes")
            return False
        if meets_nan:
            self._judge_nan_event(outcome)
        if outcome.named("nan") and outcome.exit_code == 1 and (flags.get("--on-nan") != "continue" or changes_at):
            expect(outcome, 1, "unclear refusal")
            self.notes.add("stopped by a NaN")
            return False
        require(not meets_nan or "--on-nan" in self._flags, "a NaN did not stop the run", f"at step {self._nan_step}")
        expect(outcome, 0, "train failed")
        self._judge_finished(outcome, range(start + 1, steps + 1), flags)
        return True

    def _judge_events(self, outcome: Outcome) -> None:
        reference = self._reference
        for name, wanted in (("step", reference.metrics), ("eval", reference.evaluations)):
            for event in outcome.named(name):
                judge_metrics(event, wanted[event["step"]], reference.rounded_metrics)
        for event in outcome.named("nan"):
            require(event["leaf"] in reference.leaves_with_nans(event["step"]), "false NaN", str(event))

    def _judge_nan_event(self, outcome: Outcome) -> None:
        steps = [event["step"] for event in outcome.named("nan")]
        if self._nan_step not in steps:
            expect(outcome, 0, "train failed")
            raise Finding("unreported NaN", f"the state gains one at step {self._nan_step}, and events name {steps}")
        self.notes.add("met a NaN")

    def _judge_finished(self, outcome: Outcome, steps: range, flags: Flags) -> None:
        summary = outcome.summary
        require(not outcome.named("abort"), "abort without a fault", str(outcome.named("abort")[:1]))
        require(summary["committed_step"] == steps[-1], "last step not committed", str(summary["committed_step"]))
        for name, every in (("step", 1), ("eval", flags.get("--eval-every")), ("commit", flags.get("--commit-every"))):
            missing = {step for step in steps if every and step % every == 0}
            missing -= {event["step"] for event in outcome.named(name)}
            require(not missing, "missing events", f"there is no `{name}` for the steps {missing}")
        self._plan_hash = self._plan_hash or summary["plan_hash"]
        require(summary["plan_hash"] == self._plan_hash, "the plan changed", f"it was {self._plan_hash}")
        leaves = len(self._reference.states[0]) + len(self._reference.metrics[1])
        judge_memory(outcome, self._flags.get("--engine", "native"), leaves, flags.get("--memory"))
        self.notes.add("trained")

    def _judge_exports(self) -> None:
        """Exports the latest commit, the last one before a NaN, and one more of those that the run must have kept."""
        if not self._commits:
            return
        keep = self._flags.get("--keep", DEFAULT_KEEP)
        steps = {self._commits[-1], Random(self._case.seed).choice(self._commits[-keep:])}
        if self._nan_step is not None:
            steps.update([step for step in self._commits if step < self._nan_step][-1:])
        path = self._workspace.directory / "export.safetensors"
        for step in sorted(steps):
            wanted = self._reference.states[step]
            flags = {} if step == self._commits[-1] else {"--step": step}
            outcome = self._workspace.meshcut("export", "run", path.name, flags=flags)
            if outcome.exit_code == 2 and "__metadata__" in wanted and "__metadata__" in outcome.errors:
                self.notes.add("refused: safetensors reserves a leaf's name")
                return
            expect(outcome, 0, "lost commit")
            judge_export(path, wanted, self._reference.rounded_state, step)
            self.notes.add("exported")


def _mesh_flag(mesh: dict[str, int]) -> str:
    return ",".join(f"{axis}={size}" for axis, size in mesh.items())
