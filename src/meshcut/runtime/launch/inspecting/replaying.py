"""Runs steps of a run again, compares them with its record, and has workers trace a NaN to its line."""

import contextlib
import dataclasses
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import msgspec

from meshcut import commits
from meshcut.backends.registry import numerics_differences
from meshcut.errors import BadInput
from meshcut.runtime.history.events import Event, Observer
from meshcut.runtime.history.location import read_events
from meshcut.runtime.launch.inspecting.record import Record, differing_leaves
from meshcut.runtime.launch.inspecting.scratch import CheckFailed, ScratchRun, Subject, first
from meshcut.runtime.launch.inspecting.search import NeedsRoom, Search
from meshcut.runtime.launch.request import Origin
from meshcut.runtime.protocol.findings import FirstNan
from meshcut.storage.kinds import locate
from meshcut.support.units import describe_bytes

if TYPE_CHECKING:
    from meshcut.runtime.launch.inspecting.diagnosis import Diagnosis

MOST_EXPERIMENTS = 200
"""A search takes no longer than this many steps."""
LEAVES_LISTED = 5


@dataclass(frozen=True)
class ReplayResult:
    """What `meshcut replay --json` prints."""

    passed: bool
    """Whether the bits agree with the record, and no NaN has appeared."""
    from_step: int
    step: int
    message: str
    nan: "Diagnosis | None"
    differing_leaves: tuple[str, ...]
    state_digest: str | None
    mesh: dict[str, int]
    plan_hash: str
    peak_bytes: int


class Replay:
    """One `meshcut replay`. If values are `saved`, `keep` gets the scratch run whose last commit holds them."""

    def __init__(
        self, subject: Subject, observe: Observer, saved: Sequence[str] = (), keep: Callable[[str], object] = bool
    ) -> None:
        self._subject, self._observe, self._saved, self._keep = subject, observe, tuple(saved), keep
        self._is_replanned = bool(saved)
        self._search: Search | None = None
        log = subject.log
        self._record = self._read_record()
        log.refresh()  # A run that is training has gone on while its events were read.
        self._commits = {commit.step: commit for commit in log.commits}

    def _read_record(self) -> Record:
        assert self._subject.run_dir
        return Record(read_events(locate(self._subject.run_dir)))

    def run(self, step: int | None = None, searches: bool = False) -> ReplayResult:
        """Replays up to a step. Compiling the search takes time, so it is left out unless a NaN is expected."""
        step = self._record.step_to_replay(self._commits.values()) if step is None else step
        if step < 1:
            raise BadInput(f"--step is {step}. The first step is step 1.")
        with contextlib.ExitStack() as stack:
            origin = self._origin_before(step, stack)
            start = origin.step or 0 if origin else 0
            if step not in self._record.metrics:
                self._record = self._read_record()
            self._record.digests |= {at: commit.digest for at, commit in self._commits.items()}
            if not self._saved:
                step = min([step, *(at for at in self._record.nans if at > start)])
            self._run, *self._earlier_runs = self._subject.log.runs_between(start, step)
            self._refuse_if_changed(start, step)
            self._note(
                f"Replaying {_steps(start, step)}, from {f'the commit of step {start}' if origin else '`init`'}."
            )
            try:
                scratch = self._launch(self._fields(origin, step, searches), stack)
            except CheckFailed as error:
                if self._saved:
                    raise
                return _failed_check(error.events, start)
            if self._saved:
                self._keep(scratch.run_dir)
            nan = scratch.first("nan")
            # Other machines' agents have left with the scratch run, and a given directory serves only once.
            if not nan or searches or self._subject.scratch_dir or (nan["step"] == step and self._search):
                result = self._judge(scratch, start, step)
                self._record.metrics |= Record(scratch.events).metrics
                return self._trace_metrics(result, searches) if result.passed else result
        return Replay(self._subject, self._observe).run(nan["step"], searches=True)

    def _trace_metrics(self, result: ReplayResult, has_searched: bool) -> ReplayResult:
        """Fails a replay in which only a metric turned NaN. That comes last, so that it never hides a later fault."""
        for at in range(result.from_step + 1, result.step + 1):
            for name in self._record.metrics_that_turned_nan(at):
                if not (has_searched or self._saved or self._subject.scratch_dir):
                    return self.run(at, searches=True)
                advice = f" To find its line, give --step {at}." * (at < result.step)
                message = f'{result.message}\nThe metric "{name}" is NaN at step {at}.{advice}'
                return dataclasses.replace(result, passed=False, message=message)
        return result

    def _launch(self, fields: dict[str, Any], stack: contextlib.ExitStack) -> ScratchRun:
        """Runs the steps. If the search is over the cap by the run's own plan, the step is planned to leave it room."""
        subject = self._subject
        while True:
            try:
                return stack.enter_context(subject.scratch_run(self._observe, **fields))
            except NeedsRoom as error:
                self._note(f"{error} So the step is planned again, for {describe_bytes(error.step_bytes)}.")
                choices = {**subject.choices, "compiler_options": {"memory": error.step_bytes}}
                subject, self._is_replanned = dataclasses.replace(subject, choices=choices), True
                fields["allow_changes"] |= {"plan"}

    def _origin_before(self, step: int, stack: contextlib.ExitStack) -> Origin | None:
        """Returns the latest commit before a step, and holds it. For a fork it may be its parent's."""
        start, parent = max((at for at in self._commits if at < step), default=None), self._subject.run_of(step).parent
        for commit in self._commits.values():
            given = commit.data.chain.last_given(step) if commit.data else 0
            if (start or 0) < given and self._follows(commit.step, step):
                raise BadInput(
                    f"The batch of step {given} was given to `meshcut.open`'s run by its caller, and is not "
                    "kept. Only steps on the job's own batches can be replayed."
                )
        if start is not None:
            try:
                return stack.enter_context(self._subject.holding(start))
            except BadInput:
                (log := self._subject.log).refresh()
                if self._commits.pop(start) in log.commits:
                    raise
                return self._origin_before(step, stack)  # The run has just retired it.
        if parent and step <= parent.save.step:
            raise BadInput(f"This run is a fork of {parent.run_dir}@{parent.save.step}. Replay step {step} there.")
        return parent and Origin(parent.run_dir, parent.save.step, is_fork=False)

    def _refuse_if_changed(self, start: int, step: int) -> None:
        """Refuses steps that no one job has taken, since a replay of them would compute what the run never did."""
        run, chains = self._run, (each.data.chain for each in self._commits.values() if each.data)
        if not all(each.has_program_of(run) for each in self._earlier_runs):
            change = "another program"
        elif not start and any(_first_state(each) != _first_state(run) for each in self._earlier_runs):
            change = "another seed or other weights"
        elif self._saved and any(start + 1 < chain.first <= step for chain in chains):
            change = "other data"  # It need not have differed, and any other replay finds out by comparing bits.
        else:
            return
        later = min((at for at in self._commits if at >= step), default=None)
        raise BadInput(
            f"The run was resumed with {change} within {_steps(start, step)}, at a commit that it has not kept. "
            f"So step {step} cannot be computed again. Replay a step that follows a kept commit"
            + ("." if later is None else f", such as step {later + 1}.")
        )

    def _follows(self, commit: int, step: int) -> bool:
        """Returns whether a commit is the first that holds a step."""
        return commit == min((at for at in self._commits if at >= step), default=None)

    def _fields(self, origin: Origin | None, step: int, searches: bool) -> dict[str, Any]:
        subject, metrics = self._subject, self._record.metrics_that_turned_nan(step)
        fields: dict[str, Any] = subject.as_it_ran(self._run, origin) | {"steps": step}
        start = origin.step or 0 if origin else 0
        later = (commit.data for at, commit in sorted(self._commits.items()) if at > start and commit.data)
        fields["replayed_data"] = next(later, None)
        if searches or step in self._record.nans or metrics or subject.scratch_dir:
            self._note(f"The search for a NaN compiles step {step} again, and runs it up to 60 times or so.")
            self._search = Search(subject.cap_bytes(self._run), metrics, always_commits=bool(self._saved))
            fields["inspect"] = self._search
            fields["step_deadline_s"] *= MOST_EXPERIMENTS
        if self._saved:
            fields["compiler_options"] |= {"saved": self._saved}
            fields["allow_changes"] |= {"state", "plan"}
        return fields

    def _judge(self, scratch: ScratchRun, start: int, step: int) -> ReplayResult:
        result, replayed = scratch.result, Record(scratch.events)
        diagnosis, faults = self._find_nan(scratch, replayed, step)
        leaves, differences = self._compare(scratch, replayed, step)
        if differences and (versions := "; ".join(numerics_differences(self._run.numerics))):
            differences.append(f"The run's last bits cannot be reproduced here: {versions}.")
        elif differences and result.plan_hash != self._run.plan_hash:
            differences.append("This job is not the one that the run had then: its code or its settings differ.")
        if differences and any(each.key != self._run.key for each in self._earlier_runs):
            differences.append("The run was resumed with changes within these steps, at a commit that it has not kept.")
        if differences and any(each.data and each.data.chain.last_given(step) for each in self._commits.values()):
            differences.append("A caller of `meshcut.open` has given this run batches. The replay used the job's own.")
        all_is_well = f"The state gains no NaN in {_steps(start, step)}. {self._agreement(step, replayed)}"
        message = "\n".join(faults + differences) or all_is_well
        figures = result.state_digest, result.mesh, result.plan_hash, result.peak_bytes
        return ReplayResult(not (faults or differences), start, step, message, diagnosis, tuple(leaves), *figures)

    def _find_nan(self, scratch: ScratchRun, replayed: Record, step: int) -> tuple["Diagnosis | None", list[str]]:
        """Returns what the search has found, and the sentences about NaNs."""
        if (event := scratch.first("first_nans")) and self._search:
            found, leaf = msgspec.convert(event["found"], list[FirstNan]), (self._record.nans | replayed.nans).get(step)
            return self._search.explain(found, step, leaf)
        for at, leaf in replayed.nans.items():
            advice = f"To find its line, add --step {at}." if at < step else "It did not come back in the search."
            if at == step and scratch.first("shapes_compiled"):
                advice = "The search did not find its line. It covers only a batch with the shapes of the first."
            return None, [f'At step {at}, the leaf "{leaf}" gains a NaN. {advice}']
        if (leaf := self._record.nans.get(step)) is not None:  # A state of one array has the empty name.
            return None, [f'In the run, the leaf "{leaf}" gained a NaN at step {step}. In the replay it does not.']
        if (failed := self._record.failed_check) and failed[0] == step:
            outcome = "In the replay, which leaves out the evaluations, it does not."
            return None, [f"In the run, a check failed at step {step}: {failed[1]}\n{outcome}"]
        return None, []

    def _compare(self, scratch: ScratchRun, replayed: Record, step: int) -> tuple[list[str], list[str]]:
        """Returns the leaves that differ from the record, and a sentence for each kind of difference."""
        leaves, sentences = [], []
        digest, recorded = scratch.result.state_digest, self._record.digests.get(step)
        if digest and recorded and digest != recorded and not self._is_replanned:
            where = "That commit is no longer kept, so its leaves cannot be compared."
            with contextlib.suppress(BadInput):
                with self._subject.reading(step) as theirs, commits.read_saved(scratch.run_dir) as ours:
                    leaves = differing_leaves(theirs, ours)
                more = f" and {len(leaves) - LEAVES_LISTED} more" * (len(leaves) > LEAVES_LISTED)
                where = "These leaves differ: " + ", ".join(f'"{leaf}"' for leaf in leaves[:LEAVES_LISTED]) + f"{more}."
            sentences.append(f"The state of step {step} has the digest {digest}, and the run's has {recorded}. {where}")
        if other := self._record.other_metric_in(replayed, is_exact=not self._is_replanned):
            now, was = (each.metrics[other[0]][other[1]] for each in (replayed, self._record))
            sentences.append(
                f'The first metric to differ is "{other[1]}" at step {other[0]}: {now!s:.60}, not {was!s:.60}.'
            )
        return leaves, sentences

    def _agreement(self, step: int, replayed: Record) -> str:
        if self._is_replanned:
            return "The replay had another plan, so the bits were not compared with the record."
        if step not in replayed.metrics:
            return f"The cap left no room to save step {step} as well, so its bits were not compared with the record."
        if self._record.digests.get(step):
            return "The state and the metrics agree with the record, bit for bit."
        if step in self._record.metrics:
            return (
                f"The metrics agree with the record, bit for bit. Step {step} has no commit to compare the state with."
            )
        return f"The run has no record of step {step} to compare with."

    def _note(self, text: str) -> None:
        self._observe({"time": time.time(), "event": "note", "text": text})


def _failed_check(events: list[Event], start: int) -> ReplayResult:
    failed, plan = first(events, "check_failed"), first(events, "compiled")
    assert failed and plan
    message = f"A check fails at step {failed['step']}: {failed['text']}"
    figures = plan["about"]["mesh"], plan["plan_hash"], plan["peak_bytes"]
    return ReplayResult(False, start, failed["step"], message, None, (), None, *figures)


def _first_state(run: commits.Run) -> object:
    return run.seed, run.invocation.weights and run.invocation.weights.arrays


def _steps(start: int, last: int) -> str:
    return f"step {last}" if start + 1 == last else f"steps {start + 1} to {last}"
