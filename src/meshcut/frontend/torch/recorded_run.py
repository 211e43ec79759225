"""Records a whole run in brief: one `make`, the first step, and for each shape a later step and the evaluations.

Afterwards the user's variables are as they were. What the job had made of them is kept as an overlay, so that the
host's code can run among them (wall.py), and so that more can be recorded.
"""

import contextlib
import copy
import warnings
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

import jax
import torch
from torch.utils.hooks import RemovableHandle

from meshcut.errors import BadInput, MeshcutError
from meshcut.frontend.torch.batches import Batches, Evaluations, leaves_of
from meshcut.frontend.torch.changes import definition_of
from meshcut.frontend.torch.heap import Place, Snapshot
from meshcut.frontend.torch.overlay import Overlay, wired
from meshcut.frontend.torch.recorder import Changing, Moment, Recorded, Recorder
from meshcut.frontend.torch.recordings import Numbering
from meshcut.frontend.torch.refusals import Untraceable
from meshcut.frontend.torch.replay import Replay
from meshcut.frontend.torch.session import Code, generators
from meshcut.frontend.torch.tripwires import Alarm
from meshcut.frontend.torch.values import Value
from meshcut.garbage import without_garbage_collection


@dataclass(eq=False)
class Phase:
    """The recordings for one shape of the batches."""

    batches: Batches
    step: Recorded
    moment: Moment
    evaluated: dict[str, Recorded]
    results: dict[str, Value] = field(default_factory=dict)
    """All that the step computes, by the names that the first step has for it."""
    variables: Overlay = field(default_factory=Overlay)
    """How Python's variables differ from those after the last shape."""


class RecordedRun:
    """The recordings of a job. `shapes` has its batch function once for each shape, in the run's order."""

    def __init__(self, code: Code, shapes: Sequence[Batches], evaluations: Evaluations) -> None:
        self._evaluations, self._changing, is_done = evaluations, Changing(), False
        before = code.snapshot()
        for batches in (*shapes[1:], *(each for _, each in evaluations.values())):
            batches.prepare()
        before.restore()  # The first step must not see what a later batch has set.
        shapes[0].prepare()
        key, first_hook = jax.eval_shape(jax.random.key, 0), RemovableHandle.next_id
        while not is_done:
            RemovableHandle.next_id = first_hook  # A hook's number is part of the path to its variables.
            before, drawn = code.snapshot(), Snapshot(generators())
            unused, of_callbacks = _copies_of_iterators(before), []
            try:
                with jax.core.eval_context(), torch.enable_grad(), Replay(key) as self._replay:
                    self.recorder = Recorder(code, self._replay, self._changing)
                    of_callbacks = self.recorder.before_callbacks
                    is_done = self._record(shapes)
            finally:
                drawn.restore()
                self.variables = Overlay.back_to(*reversed(of_callbacks), before).apply()
                """What `make` and the steps have made of the user's variables."""
                before.restore()
            if not is_done:
                _rewind(code, before, unused)
        with self.variables.shown():
            self._require_deaf_to_evaluations()
            self._evaluate_at_start()

    def _record(self, shapes: Sequence[Batches]) -> bool:
        """Returns False if it has found that more has to be in the state."""
        recorder, self.phases = self.recorder, list[Phase]()
        for batches in (*shapes, *(each for _, each in self._evaluations.values())):
            recorder.session.passed += [x for name, x in leaves_of(batches.first).items() if name not in batches.arrays]
        snapshots = [Snapshot(self.roots())]
        self.start = Phase(shapes[0], recorder.made, recorder.moment(), {})
        """The run before its first step."""
        first = recorder.step(shapes[0])
        for batches in shapes:
            try:
                if not (step := self._with_new_shapes(batches) if batches.number else self._after_first(batches)):
                    return False
                moment = recorder.moment()
                evaluated = {name: recorder.evaluate(*each, moment) for name, each in self._evaluations.items()}
            except MeshcutError as error:
                error.args = (f"With the shapes of batch({batches.number}): {error}",) if batches.number else error.args
                raise
            self.phases.append(Phase(batches, step, moment, evaluated))
            snapshots += [Snapshot(self.roots())] if batches is not shapes[-1] else []
        checks = [*dict.fromkeys(text for each in (first, *(x.step for x in self.phases)) for text in each.checks)]
        self.first_results, self.phases[0].results = recorder.results(first, self.phases[0].step, checks)
        for phase in self.phases[1:]:
            phase.results = recorder.results(phase.step, phase.step, checks)[1]
        self.start.variables = Overlay.back_to(snapshots[0])
        for phase, snapshot in zip(self.phases, snapshots[1:], strict=False):
            phase.variables = Overlay.back_to(snapshot)
        return True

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
        for name, each in self._evaluations.items():
            later = self.phases[0].evaluated[name]
            try:
                with self.resumed(self.start):
                    first = self.recorder.evaluate(*each, self.start.moment)
                    self.phases[0].evaluated[name] = self.recorder.by_turns(first, later)
            except BadInput:
                with self.resumed(self.start):
                    later.checks["it cannot be made before the first step"] = [self.recorder.is_later()]
        self.recorder.noted[:] = noted

    def _after_first(self, batches: Batches) -> Recorded | None:
        """Records the second step, and a third to see that no state has escaped the snapshots."""
        if not (second := self.recorder.later_step(batches)) or not (third := self.recorder.later_step(batches)):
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

    def roots(self) -> dict[str, Any]:
        """Returns all that the step and the evaluations start from."""
        functions = {name: function for name, (function, _) in self._evaluations.items()}
        return self.recorder.session.roots() | functions | {"os.environ": self.recorder.seal.environment}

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

    def repeats(self) -> bool:
        """Records each later step and each evaluation again, and tells whether all are as they were."""
        for phase in self.phases:
            with self.resumed(phase):
                with self.recorder.at(phase.moment):
                    if not self.recorder.step(phase.batches).is_like(phase.step):
                        return False
                for name, each in self._evaluations.items():
                    if not self.recorder.evaluate(*each, phase.moment).is_like(phase.evaluated[name]):
                        return False
        return True


def _copies_of_iterators(snapshot: Snapshot) -> dict[int, Any]:
    copies = {}
    for iterator in snapshot.instances(Iterator):
        with contextlib.suppress(TypeError), warnings.catch_warnings(action="ignore"):
            if type(iterator).__module__ in ("builtins", "itertools"):
                copies[id(iterator)] = copy.copy(iterator)
    return copies


def _rewind(code: Code, before: Snapshot, unused: dict[int, Any]) -> None:
    """Makes sure that `make` can be called again as if for the first time. A used iterator gives way to its copy."""

    def still_changed() -> list[Place]:
        return [old.outermost_copy or old for old, _ in before.changes_until(code.snapshot()) if not old.is_writable]

    used = {id(place.group.owner.thing) for place in still_changed()}
    before.replace({key: iterator for key, iterator in unused.items() if key in used})
    if used and (left := [place for place in still_changed() if not place.group.is_in_cache]):
        reason = f"`make` or the step uses up `{left[0].group.owner.path}`, but they have to be run more than once."
        raise BadInput("\n".join([reason, *definition_of(code.make), "Create it inside make()."]))


def _refusal(reason: str, one: Recorded, other: Recorded) -> BadInput:
    """Returns the error for two steps that should be the same, at the first line where they part."""
    call = next(Numbering().differences(one.values, other.values), None)
    remedy = "It is compiled once, so put what changes in the batch, or draw it with torch's functions."
    return Untraceable(reason, remedy).at(call and call.origin.traceback)
