"""Records a whole run in brief: one `make`, the first step, and for each shape a later step and the evaluations.

Afterwards the user's variables are as they were. What the job had made of them is kept as an overlay, so that the
host's code can run among them (wall.py), and so that more can be recorded.
"""

import contextlib
import copy
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from typing import Any

import jax
import numpy as np
import torch
from torch.utils.hooks import RemovableHandle

from meshcut.data.sources import unrecorded
from meshcut.errors import BadInput, MeshcutError, Refusals
from meshcut.frontend.torch.batches.delivery import Batches, Evaluations, leaves_of
from meshcut.frontend.torch.recording.branches import GUARD
from meshcut.frontend.torch.recording.changing import Changing
from meshcut.frontend.torch.recording.joining import results, selected
from meshcut.frontend.torch.recording.recorded import Moment, Phase, Recorded
from meshcut.frontend.torch.recording.recorder import Recorder
from meshcut.frontend.torch.recording.rewinding import Rewinding
from meshcut.frontend.torch.recording.skipped_steps import MoreState, SkippedSteps
from meshcut.frontend.torch.recording.unmade import FirstChanges, unmade_by
from meshcut.frontend.torch.state.heap import Snapshot
from meshcut.frontend.torch.state.overlay import Overlay, wired
from meshcut.frontend.torch.state.placement import note_names_of_the_host
from meshcut.frontend.torch.state.seeds import Seeds
from meshcut.frontend.torch.symbolic.recordings import Numbering, calls_behind
from meshcut.frontend.torch.symbolic.refusals import Undecided, Untraceable
from meshcut.frontend.torch.symbolic.tripwires import Alarm
from meshcut.frontend.torch.symbolic.values import constant
from meshcut.frontend.torch.tracing.replay import Replay
from meshcut.frontend.torch.tracing.session import Code, generators
from meshcut.project.own_code import is_users_file, loaded_namespaces
from meshcut.system.garbage import without_garbage_collection

DataCheck = Callable[[Callable[[int], Any], Refusals], None]
"""Takes a function that returns the arrays of a training batch."""


class RecordedRun:
    """The recordings of a job. `shapes` has its batch function once for each shape, in the run's order."""

    recorder: Recorder
    seeds: Seeds
    """Those that the job has set by the end of `make`."""
    first_step: Recorded
    """The first step, as it goes if `GradScaler` skips nothing."""
    lacks_first_step = False
    """Whether a later step stands in for the first, since these recordings are for shapes that come only later."""
    _replay: Replay
    _flags: Sequence[str] = ()

    def __init__(
        self,
        code: Code,
        shapes: Sequence[Batches],
        evaluations: Evaluations,
        seeds: Seeds = (),
        check: DataCheck | None = None,
    ) -> None:
        """The `seeds` were set before `make`. `check` is called between that and the first step."""
        self.evaluations, self._changing, is_done = dict(evaluations), Changing(), False
        key, first_hook, made = jax.eval_shape(jax.random.key, 0), RemovableHandle.next_id, None
        namespaces = [x for x in loaded_namespaces().values() if is_users_file(x.get("__file__"))] + code.namespaces
        while not is_done:
            RemovableHandle.next_id = first_hook  # A hook's number is part of the path to its variables.
            rewinding, drawn, of_callbacks = Rewinding(code), Snapshot(generators()), []
            note_names_of_the_host(rewinding.before)
            try:
                with jax.core.eval_context(), torch.enable_grad():
                    with Replay(key, namespaces) as self._replay:
                        self.recorder = Recorder(code, self._replay, self._changing)
                        self.seeds = self._replay.seeds_of_run(seeds)
                    if not made:
                        with rewinding.lasting():
                            self._prepare_batches(shapes, check)
                    with self._adapting(), self._replay:
                        of_callbacks = self.recorder.before_callbacks
                        self._note_passed(shapes)
                        self.recorder.begin()
                        rewinding.require_same(made := made or self.recorder.made, self.recorder.made)
                        is_done = self._record(shapes)
            finally:
                drawn.restore()
                self.variables = Overlay.back_to(*reversed(of_callbacks), rewinding.before).apply()
                """What `make` and the steps have made of the user's variables."""
                rewinding.restore()
            if not (is_done := is_done and self._follow_skipped_steps()):
                rewinding.rewind()
        self.memory = self._replay.memory
        with self.variables.shown():
            self._name_results()
            self._require_deaf_to_evaluations()
            self._evaluate_at_start()

    @contextlib.contextmanager
    def _adapting(self) -> Iterator[None]:
        """Returns a context that drops a refusal if the next attempt can adopt its tensor, or select at its test."""
        try:
            yield
        except Undecided as refusal:
            if not self._changing.selections.add(refusal):
                raise
        except BadInput:
            if not (self._replay.memory.real_writes and self.recorder.needs_adoption(self.start.moment)):
                raise

    def _prepare_batches(self, shapes: Sequence[Batches], check: DataCheck | None) -> None:
        """Makes the batches whose shapes are recorded."""
        with Refusals() as refusals:
            if others := [*shapes[1:], *(each for _, each in self.evaluations.values())]:
                with self._unseen_by_the_first_step():
                    for batches in others:
                        with refusals.part(), unrecorded() if batches.is_numbered else contextlib.nullcontext():
                            batches.prepare()
            with refusals.part():
                shapes[0].prepare()
                if check:
                    with self._unseen_by_the_first_step(), unrecorded():
                        check(shapes[0], refusals)

    @contextlib.contextmanager
    def _unseen_by_the_first_step(self) -> Iterator[None]:
        snapshots = [self.recorder.session.code.snapshot(), self.recorder.session.snapshot()]
        yield
        for snapshot in snapshots:
            snapshot.restore()

    def _note_passed(self, shapes: Sequence[Batches]) -> None:
        for batches in (*shapes, *(each for _, each in self.evaluations.values())):
            leaves = leaves_of(batches.first).items()
            self.recorder.session.passed += [leaf for name, leaf in leaves if name not in batches.arrays]

    def _record(self, shapes: Sequence[Batches]) -> bool:
        """Returns False if it has found that more has to be in the state."""
        recorder, self.phases = self.recorder, list[Phase]()
        snapshots = [Snapshot(self.roots())]
        self.start = Phase(shapes[0], recorder.made, recorder.moment(), {})
        """The run before its first step."""
        self.first_step = recorder.step(shapes[0])
        for batches in shapes:
            try:
                if not (step := self._with_new_shapes(batches) if batches.number else self._after_first(batches)):
                    return False
                moment = recorder.moment()
                evaluated = self._evaluated_at(moment)
            except MeshcutError as error:
                error.args = (f"With the shapes of batch({batches.number}): {error}",) if batches.number else error.args
                raise
            self.phases.append(Phase(batches, step, moment, evaluated))
            snapshots += [Snapshot(self.roots())] if batches is not shapes[-1] else []
        self.start.variables = Overlay.back_to(snapshots[0])
        for phase, snapshot in zip(self.phases, snapshots[1:], strict=False):
            phase.variables = Overlay.back_to(snapshot)
        self.steady = [replace(phase, evaluated=phase.evaluated.copy()) for phase in self.phases]
        """The phases as they were recorded, before those of other moments were merged into them."""
        return True

    def _evaluated_at(self, moment: Moment) -> dict[str, Recorded]:
        evaluated = {}
        with Refusals() as refusals:
            for name, each in self.evaluations.items():
                try:
                    with self._replay.raising_caught_refusals():
                        evaluated[name] = self.recorder.evaluate(*each, moment)
                except BadInput as refusal:
                    if isinstance(refusal, Undecided) and self._changing.selections.is_new(refusal):
                        raise  # The next attempt may get past it.
                    with refusals.part():
                        raise
        return evaluated

    def _follow_skipped_steps(self, flags: Sequence[str] = ()) -> bool:
        """Returns False if it has found that more has to be in the state."""
        self._first = self.first_step
        if not flags and not any(each.forks for each in (self._first, *(phase.step for phase in self.steady))):
            return True
        skipped = SkippedSteps(self.recorder, self._replay, self.resumed)
        made = {flag: constant(np.ones((), np.int32)) for flag in flags}
        try:
            with self.variables.shown():
                self._first = skipped.first_step(self.start, self.steady[0], self._first)
                self._first.state.update(made)
                for phase, steady in zip(self.phases, self.steady, strict=True):
                    entries = {flag: self._before_making(leaves, steady) for flag, leaves in unmade_by(flags)}
                    phase.step = skipped.later_step(steady, entries)
                    phase.step.state.update(made)
                    phase.evaluated = phase.evaluated | dict(skipped.evaluations(steady, entries, self.evaluations))
        except MoreState:
            return False
        return True

    def with_flags(self, flags: Sequence[str]) -> "RecordedRun":
        """Returns the recordings for a run that has had to make some leaves after its first step (unmade.py)."""
        other = copy.copy(self)
        other._flags, other.phases = flags, [replace(phase, evaluated=dict(phase.evaluated)) for phase in self.steady]
        if not other._complete():
            raise _refusal_of_unmade(next(unmade_by(flags)).leaves)
        return other

    def with_phase(self, changed: Phase, first: Recorded | None, evaluations: Evaluations) -> "RecordedRun":
        """Returns the recordings with a steady phase whose step, or whose `evaluations`, are for other shapes."""
        other, place = copy.copy(self), self.phases.index(self.phase_of(changed.batches.number))
        other.steady = [changed if at == place else each for at, each in enumerate(self.steady)]
        other.phases = [replace(each, evaluated=dict(each.evaluated)) for each in other.steady]
        other.evaluations = dict(evaluations)
        if changed.batches is not self.steady[place].batches and not place:
            other.first_step, other.lacks_first_step = first or changed.step, not first
            other.start = self.start if first else changed
        if not other._complete():
            raise BadInput("A skipped step changes other variables than it does with the first shapes. Pad all alike.")
        return other

    def _complete(self) -> bool:
        """Merges into the phases what they need for other moments than their own, unless the state lacks something."""
        if not self._follow_skipped_steps(self._flags):
            return False
        with self.variables.shown():
            self._name_results()
            self._evaluate_at_start()
        return True

    @contextlib.contextmanager
    def first_changes(self, phase: Phase) -> Iterator[FirstChanges]:
        """Yields how a phase's variables differ from those that `make` has left. `variables` must be shown."""
        with self.resumed(phase), self.recorder.at(phase.moment) as now:
            yield FirstChanges(self.start.moment, phase.moment, now)

    def special_at_first(self) -> set[str]:
        """Returns the leaves that the first step overwrites unread, and the counters that Python branches on."""
        guards = Recorded({}, checks={GUARD: self.steady[0].step.checks.get(GUARD, [])})
        overwritten = self.leaves_read(self.steady[0].step) - self.leaves_read(self.first_step)
        return overwritten | self.leaves_read(guards)

    def leaves_read(self, recorded: Recorded) -> set[str]:
        """Returns the leaves of the state that a recording's results depend on."""
        calls = set(calls_behind(recorded.values))
        return {key[1] for key, x in self.recorder.inputs.items() if key[0] == "state" and x.call in calls}

    def _unaffected_by(self, leaves: frozenset[str], recorded: Recorded) -> list[str]:
        affected = {x.call for key, x in self.recorder.inputs.items() if key[0] == "state" and key[1] in leaves}
        for call in calls_behind(recorded.state.values()):
            if any(each.call in affected for each in call.operands):
                affected.add(call)
        return [name for name, value in recorded.state.items() if value.call not in affected]

    def _before_making(self, missing: frozenset[str], steady: Phase) -> Phase:
        """Returns a state from which a step makes the missing leaves, and goes on with all the others."""
        lazy, saved = missing - self.recorder.made.state.keys(), self.leaves_read(steady.step) - missing
        fresh = {name: value for name, value in self.recorder.made.state.items() if name in missing}
        moment = steady.moment._replace(latest=Recorded(steady.moment.latest.state | fresh))
        unaffected = self._unaffected_by(missing, steady.step)
        for flags in ("all", "beside", "none"):  # Any flag may guard the making, or something that must not recur.
            with self.first_changes(steady) as changes:
                state = replace(steady, moment=moment, variables=steady.variables | changes.without(missing, flags))
            with contextlib.suppress(BadInput):
                with self.resumed(state), self.recorder.at(state.moment):
                    recorded = self.recorder.step(steady.batches)
                read, number = self.leaves_read(recorded), Numbering()
                is_whole = recorded.state.keys() == steady.step.state.keys() and read >= saved and read.isdisjoint(lazy)
                if is_whole and all(number(recorded.state[x]) == number(steady.step.state[x]) for x in unaffected):
                    return state
        raise _refusal_of_unmade(missing)

    def _name_results(self) -> None:
        steps = [self._first, *(phase.step for phase in self.phases)]
        checks = [*dict.fromkeys(text for each in steps for text in each.checks)]
        with self.resumed(self.phases[-1]):
            self.first_results, self.phases[0].results = results(self._replay, steps[0], steps[1], checks)
            for phase in self.phases[1:]:
                phase.results = results(self._replay, phase.step, phase.step, checks)[1]

    def _require_deaf_to_evaluations(self) -> None:
        """Refuses a step that reads a variable in which an evaluation leaves a result, since that is discarded."""
        alarm, phase = Alarm(), self.phases[-1]
        if noted := self.recorder.noted:
            try:
                with self.resumed(phase), self.recorder.at(phase.moment), wired(noted, alarm):
                    self.recorder.step(phase.batches)
            except BadInput:
                if alarm.path:
                    reason = f"The step reads `{alarm.path}`, which an evaluation sets, but that is always discarded."
                    raise BadInput("\n".join([reason, *alarm.lines, "Compute the value in the step."])) from None

    def _evaluate_at_start(self) -> None:
        """Records the evaluations as they would go before the first step, which may create what they use."""
        noted = self.recorder.noted.copy()
        for name, each in self.evaluations.items():
            later = self.phases[0].evaluated[name]
            try:
                with self.resumed(self.start):
                    first = self.recorder.evaluate(*each, self.start.moment, is_known=True)
                    self.phases[0].evaluated[name] = selected(self._replay, self.recorder.is_first, first, later)
            except BadInput:
                with self.resumed(self.start):
                    checks = later.checks | {"it cannot be made before the first step": [self.recorder.is_later()]}
                    self.phases[0].evaluated[name] = replace(later, checks=checks)
        self.recorder.noted[:] = noted

    def _after_first(self, batches: Batches) -> Recorded | None:
        """Records the second step. If that comes upon more variables, a third shows whether steps change those.

        A state that escapes every snapshot is left to the tape.
        """
        noticed = self.recorder.noticed()
        second = self.recorder.later_step(batches)
        if not (second and self.recorder.may_have_changed(noticed)):
            return second
        if not (third := self.recorder.later_step(batches)):
            return None
        if not second.is_like(third):
            reason = "The step computes something else each time, from a value that Python keeps out of sight."
            raise _refusal(reason, second, third)
        return second

    def _with_new_shapes(self, batches: Batches) -> Recorded | None:
        """Records the first two steps after a change of shapes. One program has to serve for both."""
        before = self.recorder.session.snapshot()
        opening = self.recorder.step(batches)
        if not (later := self.recorder.later_step(batches)):
            return None
        old, new = (
            {(name, x.shape, x.dtype.name) for name, x in y.state.items()} for y in (self.phases[0].step, later)
        )
        if old == new and opening.is_like(later):
            return later
        if self._changing.add_numbers(before.changes_until(self.recorder.session.snapshot())):
            return None
        if (names := {name for name, _, _ in old ^ new}) - self._changing.tensors:
            self._changing.tensors |= names
            return None
        if names:
            raise BadInput(f'the state\'s leaf "{min(names)}" would change. The state must not depend on the shapes.')
        raise _refusal("the first such step computes something else than the next.", opening, later)

    @property
    def replay(self) -> Replay:
        """What records the operators inside `resumed`."""
        return self._replay

    def roots(self) -> dict[str, Any]:
        """Returns all that the step and the evaluations start from."""
        functions = {name: function for name, (function, _) in self.evaluations.items()}
        return self.recorder.session.roots() | functions

    def phase_of(self, number: int) -> Phase:
        """Returns the recordings for the shapes of a batch."""
        return next((each for each in reversed(self.phases) if each.batches.number <= number), self.phases[0])

    def after(self, steps: int) -> Phase:
        """Returns the phase whose variables and moment are those after so many steps."""
        return self.phase_of(steps - 1) if steps else self.start

    @contextlib.contextmanager
    def resumed(self, phase: Phase) -> Iterator[None]:
        """Returns a context in which the recorder can go on from a phase's moment. `variables` must be shown."""
        with jax.core.eval_context(), without_garbage_collection(), phase.variables.shown(), self._replay:
            yield


def _refusal(reason: str, one: Recorded, other: Recorded) -> BadInput:
    """Returns the error for two steps that should be the same, at the first line where they part."""
    call = next(Numbering().differences(one.values, other.values), None)
    remedy = "It is compiled once, so put what changes in the batch, or draw it with torch's functions."
    return Untraceable(reason, remedy).at(call and call.origin.traceback)


def _refusal_of_unmade(missing: frozenset[str]) -> BadInput:
    return BadInput(
        f"The saved state lacks {min(missing)}, and the step makes that only together with leaves that are saved. "
        "Create it in make(). Or export the run with --only ^params/, and start a new run from that with --init-from."
    )
