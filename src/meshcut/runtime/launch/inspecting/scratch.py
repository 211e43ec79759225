"""Runs a job in a scratch directory, from a commit of another run and as that run was started."""

import contextlib
import dataclasses
import tempfile
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any

from meshcut import commits, rpc
from meshcut.backends.registry import numerics_differences
from meshcut.errors import BadInput, MeshcutError
from meshcut.runtime.history.events import Event, Observer
from meshcut.runtime.launch.request import Cluster, Origin, Training
from meshcut.runtime.launch.result import TrainResult
from meshcut.runtime.launch.train import Stopped, train
from meshcut.runtime.protocol.policy import Policy
from meshcut.storage.kinds import locate

NEVER = 1 << 62
"""A commit interval with which only the last step is saved."""


class CheckFailed(MeshcutError):
    """One of the job's checks has ended a scratch run, which had these events."""

    events: list[Event]


@dataclass(frozen=True)
class Subject:
    """A job, the run to look into, and where the work is done."""

    job: Any
    run_dir: str | Path | None
    settings: Mapping[str, str] = field(default_factory=dict)
    """These are added to the run's own."""
    cluster: Cluster = field(default_factory=Cluster)
    scratch_dir: str | Path | None = None
    """The scratch run's directory, which the agents of other machines name too. By default it is a temporary one."""
    choices: Mapping[str, Any] = field(default_factory=dict)
    """Fields of `Training` that replace the run's."""

    @cached_property
    def log(self) -> commits.CommitLog:
        """The commit log of the run, which is known to have a record of it."""
        assert self.run_dir
        if (log := commits.open_log(locate(self.run_dir), skip_damaged=True)).run is None:
            raise BadInput(f"There is no run in {self.run_dir}. Name the --run-dir of `meshcut train`.")
        return log

    def run_of(self, step: int) -> commits.Run:
        """Returns the run's settings, mesh and plan as they were at a step. Those of step 0 are the first step's."""
        return self.log.runs_between(max(step, 1) - 1, max(step, 1))[0]

    def cap_bytes(self, run: commits.Run) -> int | None:
        """The memory cap: the one that was chosen, or else the run's."""
        cap_bytes: int | None = self.choices.get("compiler_options", {}).get("memory", run.invocation.cap_bytes)
        return cap_bytes

    def reading(self, step: int | None) -> contextlib.AbstractContextManager[commits.Reader]:
        """Opens one of the run's commits, by default the latest."""
        assert self.run_dir
        secret = rpc.Secret.read(self.cluster.secret_file) if self.cluster.secret_file else None
        return commits.read_saved(locate(self.run_dir), step, secret=secret)

    @contextlib.contextmanager
    def holding(self, step: int | None) -> Iterator[Origin]:
        """Yields a commit to begin at, by default the latest. It is not collected until the block ends."""
        with self.reading(step) as reader:
            self.log.refresh()  # The commit may be newer than this command.
            yield Origin(str(self.run_dir), reader.commit.step, is_fork=False, held=reader.checkpoint)

    def as_it_ran(self, run: commits.Run, origin: Origin | None) -> dict[str, Any]:
        """Returns the fields of a `Training` that repeats the run from a commit, or else from its first state."""
        policy, weights = Policy.of(run), run.invocation.weights
        changes = {"program", "data", "mesh", "engine", *["numerics"] * bool(numerics_differences(run.numerics))}
        if origin and origin.held and origin.held.schema.by_name.keys() != run.schema.by_name.keys():
            changes.add("state")  # The run was resumed there with other leaves.
        return {
            "origin": origin,
            "like": run,
            "mesh": run.schema.mesh.sizes,
            "settings": {**run.invocation.settings, **self.settings},
            "seed": run.seed,
            "engine": run.engine,
            "stand_in": bool(run.target.accelerator) and run.numerics.get("device") == "cpu",
            "compiler_options": {"memory": run.invocation.cap_bytes, "target": run.target, **run.plan_flags},
            "init_from": weights.sources if weights and (not origin or "state" in changes) else (),
            "allow_changes": frozenset(changes),
            "step_deadline_s": policy.step_deadline_s,
            "stall_limit_s": policy.stall_limit_s,
            "longest_operation_s": policy.longest_operation_s,
        }

    @contextlib.contextmanager
    def scratch_run(self, observe: Observer, **fields: Any) -> Iterator["ScratchRun"]:
        """Trains with these fields of `Training`, and yields the finished run. A temporary one is then deleted."""
        options = {**fields.get("compiler_options", {}), **self.choices.get("compiler_options", {})}
        fields |= {**self.choices, "compiler_options": options, "commits_on_signal": bool(self.scratch_dir)}
        events: list[Event] = []
        with contextlib.ExitStack() as stack:
            if not (run_dir := self.scratch_dir):
                run_dir = stack.enter_context(
                    tempfile.TemporaryDirectory(prefix="meshcut-", ignore_cleanup_errors=True)
                )
            training = Training(self.job, run_dir=run_dir, on_nan="continue", commit_every=NEVER, audit=0, **fields)
            self._check_scratch_dir(training)
            try:
                result = train(training, dataclasses.replace(self.cluster, rehearsal=True), [events.append, observe])
                if result.stopped_by and not any(event["event"] == "inspected" for event in events):
                    raise Stopped(result.stopped_by)
            except Stopped as stopped:
                stopped.args = ("Stopped. The run is as it was.",)
                raise
            except MeshcutError:
                if not (failed := first(events, "check_failed")):
                    raise
                error = CheckFailed(f"A check failed: {failed['text']}")
                error.events = events
                raise error from None
            yield ScratchRun(locate(run_dir), result, events)

    def _check_scratch_dir(self, training: Training) -> None:
        if self.scratch_dir is None and self.cluster.needs_other_machines(training):
            raise BadInput(
                "For other machines to join, give --scratch-dir: a new directory or URL that they all can reach. "
                "Their agents take it as their --run-dir."
            )
        if self.scratch_dir and commits.open_log(locate(self.scratch_dir)).run:
            raise BadInput(f"--scratch-dir {self.scratch_dir} holds a run already. Name a new directory.")


@dataclass(frozen=True)
class ScratchRun:
    """A scratch run that has ended."""

    run_dir: str
    result: TrainResult
    events: list[Event]

    def first(self, kind: str) -> Event | None:
        """Returns its first event of a kind."""
        return first(self.events, kind)


def first(events: list[Event], kind: str) -> Event | None:
    """Returns the first of these events that is of a kind."""
    return next((event for event in events if event["event"] == kind), None)
