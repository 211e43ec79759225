"""Runs the host's part of a job, which is `batch` and the scheduler, and confirms the recording before each step.

In the eager loop, `batch`, the scheduler and the step share Python's variables. Here the step's Python runs with no
data, and the host's code runs in any order and in several processes. So whenever that runs:

- it sees the variables as `make` and the step have left them;
- each number that the step computes holds a tripwire, and for the scheduler so does all that `batch` has changed.

Whatever the host's code tells the step shows on the tape (tape.py).
"""

import contextlib
import functools
import itertools
import threading
from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from functools import partial
from typing import Any, TypeVar

import numpy as np
import torch

from meshcut.data import Rows, forks, placing
from meshcut.data.reading import feed_of
from meshcut.errors import BadInput, BrokenRule, DataFault
from meshcut.frontend.torch.batches.delivery import Batches, DerivedRows, Evaluations, Shapes, leaves_of
from meshcut.frontend.torch.recording import reshaping
from meshcut.frontend.torch.recording.originals import Originals
from meshcut.frontend.torch.recording.recorded import Phase, Recorded
from meshcut.frontend.torch.recording.recorded_run import RecordedRun
from meshcut.frontend.torch.recording.schedule import PROBED_STEPS, Schedule
from meshcut.frontend.torch.recording.scheduled import SCHEDULED, forbidden
from meshcut.frontend.torch.recording.stand_ins import StandIns
from meshcut.frontend.torch.recording.tape import TELL_THE_STEP, Tape
from meshcut.frontend.torch.recording.watch import Watch, state_of_tensor
from meshcut.frontend.torch.state import changes
from meshcut.frontend.torch.state.heap import Place, Snapshot
from meshcut.frontend.torch.state.holders import hash_of_bytes, is_meshcuts
from meshcut.frontend.torch.state.overlay import Overlay, wired
from meshcut.frontend.torch.state.settings import keeping_settings
from meshcut.frontend.torch.symbolic.refusals import Crossing
from meshcut.frontend.torch.symbolic.tripwires import Alarm
from meshcut.frontend.torch.tracing.session import LEAST_DATASET
from meshcut.system.stop_signals import deferring_ctrl_c

T = TypeVar("T")
_PROBED_BATCHES = 3
_MOST_SHAPES = 64
_MANY_CALLS = 10**9


class _Fence:
    """Tripwires for the variables that one side changes, which stand there while another side runs."""

    def __init__(self, owner: str, alarm: Alarm) -> None:
        self._owner, self.alarm = owner, alarm
        self._places: dict[tuple[int, Any], Place] = {}

    def add(self, places: Iterable[Place]) -> None:
        self._places |= {(id(place.group.owner.thing), place.path): place for place in places}

    def run(self, who: str, function: Callable[[], T], source: Any) -> T:
        """Calls a function, and refuses it if it reads or sets one of the variables."""
        assigned: list[str] = []
        try:
            with wired(self._places.values(), self.alarm) as assigned:
                return function()
        finally:
            if path := self.alarm.path or next(iter(assigned), None):
                reason = f"The job's `{who}` uses `{path}`, which {self._owner} changes. It would never see that."
                lines = self.alarm.lines or changes.definition_of(source)
                remedy = "Work the value out from the number of the step, or move this code into the step."
                raise Crossing("\n".join([reason, *lines, remedy])) from None


class Wall:
    """Runs the host's code of a job that has been recorded."""

    def __init__(self, recorded_run: RecordedRun, evaluations: Evaluations, is_pure: bool) -> None:
        """The recordings of a job that `is_pure` are confirmed only for its first batches."""
        self.is_pure = is_pure
        self.recorded_run, self._schedule = recorded_run, recorded_run.recorder.schedule
        self._lock, self._is_in_turn, self._refusal = threading.RLock(), False, ""
        self._with_flags = {tuple[str, ...](): recorded_run}
        self._of_step = _Fence("the step or an evaluation", Alarm(hears_all_threads=True, tells_shapes=True))
        self._of_batch = _Fence("`batch`", Alarm())
        self._latest: tuple[int, Any] = -1, None
        """The number of the latest training batch, and that batch as the user's function has returned it."""
        self._moved = recorded_run.variables.moved_tensors()
        """The real tensors that the step has only moved to its device. The host's code gets those, not the copies."""
        self._states_of_moved = [state_of_tensor(tensor) for *_, tensor in self._moved]
        self._originals, self.stand_ins = Originals(recorded_run), StandIns(recorded_run)
        self._reshaped = functools.lru_cache(_MOST_SHAPES)(self._record_for)
        with self.as_recorded():
            self._tapes = {phase.batches: self._tapes_of(phase, evaluations) for phase in recorded_run.steady}
            reached = Snapshot(recorded_run.roots())
            for place in reached.numbers.values():
                self._of_step.add([place] if place.is_variable else reached.places_of(place.group.owner.thing))
            self._of_step.add(recorded_run.recorder.noted + recorded_run.recorder.varying)
            sources = recorded_run.start.batches.function, self._schedule and self._schedule.function
            reached = Snapshot({"batch": [*_behind(sources)]} if recorded_run.memory else {}, most_items=LEAST_DATASET)
            self._of_step.add(recorded_run.memory.outdated_in(reached))
            self._changed_array = recorded_run.memory.watch(reached)
            reached = self._schedule.snapshot() if self._schedule else Snapshot({})
            self._of_batch.alarm.lengths = reached.lengths()
            self._of_scheduler = Watch(reached)

    def _tapes_of(self, phase: Phase, evaluations: Evaluations) -> dict[Batches, Tape]:
        """Returns the tapes of a phase's step and evaluations, by their batches."""
        tapes = {phase.batches: Tape(self.recorded_run, phase, phase.batches, phase.step)}
        for name, recorded in phase.evaluated.items():
            function, batches = evaluations[name]
            tapes[batches] = Tape(self.recorded_run, phase, batches, recorded, function)
        return tapes

    @contextlib.contextmanager
    def _turn(self) -> Iterator[None]:
        """Returns a context that keeps out other threads, and Ctrl-C, which could leave the variables half swapped."""
        with self._lock, contextlib.nullcontext() if (is_inner := self._is_in_turn) else deferring_ctrl_c():
            try:
                self._is_in_turn = True
                yield
            finally:
                self._is_in_turn = is_inner

    @contextlib.contextmanager
    def as_recorded(self) -> Iterator[None]:
        """Returns a context in which the user's variables are as `make` and the step have left them."""
        with self._turn(), self.stand_ins.lifted():
            self.recorded_run.variables.take_in_assignments()
            with self.recorded_run.variables.shown():
                yield

    def with_flags(self, flags: tuple[str, ...]) -> RecordedRun:
        """Returns the recordings for a state that has these flags of unmade.py."""
        with self._turn():
            if flags not in self._with_flags:
                self._with_flags[flags] = self.recorded_run.with_flags(flags)
            return self._with_flags[flags]

    def with_shapes(
        self, flags: tuple[str, ...], number: int, function: str, shapes: Shapes, may_be_first: bool
    ) -> RecordedRun:
        """Returns the same with the step, or an evaluation, for other shapes than the batch of this number has."""
        with self.as_recorded():
            run, steady = self.with_flags(flags), self._steady(number)
            batches, recorded, _ = self._reshaped(steady, function, shapes)
            if function != "step":
                changed = replace(steady, evaluated=steady.evaluated | {function: recorded})
                return run.with_phase(changed, None, {function: (run.evaluations[function][0], batches)})
            first = reshaping.first_step(run, batches) if may_be_first and steady is run.steady[0] else None
            return run.with_phase(replace(steady, batches=batches, step=recorded), first, {})

    def batches_of(self, number: int, function: str) -> Batches:
        """Returns the batches that the step or an evaluation has been recorded for, at the batch of this number."""
        run = self.recorded_run
        return run.phase_of(number).batches if function == "step" else run.evaluations[function][1]

    def _steady(self, number: int) -> Phase:
        run = self.recorded_run
        return run.steady[run.phases.index(run.phase_of(number))]

    def _tape_for(self, number: int, function: str, batch: Any) -> Tape:
        """Returns the tape for the shapes of a batch, which follows or is the training batch of this number."""
        steady, batches = self._steady(number), self.batches_of(number, function)
        shapes = batches.other_shapes(leaves_of(batch))
        return self._reshaped(steady, function, shapes)[2] if shapes else self._tapes[steady.batches][batches]

    def _record_for(self, steady: Phase, function: str, shapes: Shapes) -> tuple[Batches, Recorded, Tape]:
        run, batches = self.recorded_run, self.batches_of(steady.batches.number, function).reshaped(shapes)
        try:
            if function == "step":
                recorded, evaluate = reshaping.later_step(run, steady, batches), None
            else:
                recorded, evaluate = reshaping.evaluation(run, steady, function, batches), run.evaluations[function][0]
        except BadInput as refusal:  # Another try would go the same way.
            raise DataFault(str(refusal)) from None
        return batches, recorded, Tape(run, steady, batches, recorded, evaluate)

    def guarded(self, missing: set[str]) -> set[str]:
        """Returns those of some leaves that the first step may initialise, although `make` creates them."""
        made = set(self.recorded_run.recorder.made.state)
        with self.as_recorded(), self.recorded_run.first_changes(self.recorded_run.steady[0]) as changes:
            return changes.guarded(missing) | (missing & self.recorded_run.special_at_first() & made)

    def probe(self, batches: Batches) -> None:
        """Runs the start of the loop, so that most jobs which break a rule are refused before they train."""
        if feed := feed_of(batches.function):
            feed.close()  # Its forks are from before there was a wall.
        with _unless_short():
            for number in range(_PROBED_BATCHES):
                after_a_step = self._sample(number)
                again = self._sample(number) if number == 1 else after_a_step
                self.confirm_step(number, records=False)
                if again != after_a_step and self._sample(number) == after_a_step:
                    reason = "The job's `batch` reads a variable that it sets and that the step resets."
                    remedy = "A batch is also made with no step before it, so work the value out from its number."
                    raise Crossing("\n".join([reason, *changes.definition_of(batches.function), remedy]))
        with self.as_recorded():
            for kind, tape in self._tapes[batches].items():
                if kind is not batches:
                    tape.confirm(kind.first, f"{kind.name}({kind.number})")
        if self._schedule:
            last = self._probe_schedule(self._schedule)
            with _unless_short():
                self.confirm(batches.first, 0, f"step {last + 1} of the schedule", scheduled_to=last)
            self.scheduled(0, moves=True)
        with _unless_short():
            self._require_deaf_to_calls(batches)

    def _probe_schedule(self, schedule: Schedule) -> int:
        """Takes the scheduler through its first steps, and returns the last that it gets to."""
        reached = [0]

        def go_through(numbers: Iterable[int]) -> None:
            for number in numbers:
                reached.append(number)
                schedule(number)

        with self._turn(), _unless_short():
            self.scheduled(0)
            for _, group in itertools.groupby(range(1, PROBED_STEPS), self.recorded_run.after):
                numbers = list(group)
                call = partial(self._of_batch.run, "schedule", partial(go_through, numbers), schedule.function)
                self.scheduled(numbers[0])
                self._run("schedule", numbers[0], call, schedule.function)
        return reached[-1]

    def _sample(self, number: int) -> list[int]:
        """Makes a batch, and returns the hashes of its arrays. Of lazy rows it loads one."""
        leaves = self.batch(number).values()
        return [hash_of_bytes(np.asarray(leaf[:1] if isinstance(leaf, Rows) else leaf)) for leaf in leaves]

    def _require_deaf_to_calls(self, batches: Batches) -> None:
        """Refuses a step that would change once `batch` has counted its own calls. A new process would count from 0."""
        snapshots = []
        for _ in range(2):
            self._sample(0)
            with self.as_recorded():
                snapshots.append(Snapshot(self.recorded_run.roots(), most_items=LEAST_DATASET))
        found = snapshots[0].changes_until(snapshots[1])
        counts = [new for old, new in found if new.is_variable and {type(old.was), type(new.was)} <= {int, float}]
        if counts:
            later = Overlay.of((each.group.holder, each.key, each.was + _MANY_CALLS) for each in counts)
            with self.as_recorded(), later.shown():
                self._tapes[batches][batches].confirm(batches.first, "a later call of `batch`, which counts its calls,")

    def batch(self, step: int) -> dict[str, Any]:
        """Makes a training batch, with the schedule's leaves."""
        with self._turn():
            scheduled = self.scheduled(step)
            batch, arrays = self._make(self.recorded_run.phase_of(step).batches, step, step)
            self._latest = step, batch
        return scheduled | arrays

    def evaluation_batch(self, function: str, number: int, steps: int) -> dict[str, Any]:
        """Makes a batch for an evaluation that follows so many `steps`."""
        batches = self.recorded_run.evaluations[function][1]
        if self._schedule and self._schedule.position < steps:  # Going back could take as long as all earlier steps.
            with _unless_short():
                self.move_schedule(steps)
        batch, arrays = self._make(batches, number, steps)
        block = placing.own_block()  # In `for_shapes` no evaluation will follow, so no new shape is recorded.
        is_only_looked_at = block and block.number is None and batches.other_shapes(arrays)
        if not is_only_looked_at and not (self.is_pure and number >= _PROBED_BATCHES):
            with self.as_recorded(), self._refusing_for_good():
                self._tape_for(max(steps - 1, 0), function, batch).confirm(batch, f"{batches.name}({number})")
        return arrays

    def _make(self, batches: Batches, number: int, steps: int) -> tuple[Any, dict[str, Any]]:
        """Makes a batch as the eager loop would after so many `steps`. Returns it, and its arrays."""
        run: Callable[..., Any] = partial(self.as_batch, batches, steps)

        def guarded(rows: Rows) -> Rows:
            return DerivedRows(rows, lambda span: run(lambda: rows[span]))

        batch, arrays = run(partial(batches.make, number))
        return batch, {name: guarded(leaf) if isinstance(leaf, Rows) else leaf for name, leaf in arrays.items()}

    def confirm_step(self, step: int, records: bool = True) -> None:
        """Refuses a step for whose own batch Python would not do what was recorded.

        Unless it `records`, the first batch stands in for one that has other shapes.
        """
        with self._turn():
            if self._latest[0] != step:
                self.batch(step)
            batch, batches = self._latest[1], self.batches_of(step, "step")
            with self._refusing_for_good():
                self.confirm(
                    batch if records or not batches.other_shapes(leaves_of(batch)) else batches.first,
                    step,
                    f"batch({step})",
                )

    def may_leave_notes(self, step: int) -> bool:
        """Tells whether a step may leave a variable otherwise than the recording has."""
        with self.as_recorded():
            tape = self._tapes[batches := self._steady(step).batches][batches]
            return not self.is_pure and tape.may_leave_notes(self._latest[1] if self._latest[0] == step else None)

    def confirm(self, batch: Any, step: int, label: str, scheduled_to: int | None = None) -> None:
        """Does the same for any batch, which errors call `label`."""
        if self.is_pure and step >= _PROBED_BATCHES:
            return
        with self._turn():
            self.stand_ins.require_in_place()
            with self.stand_ins.lifted():
                self._originals.require_unchanged()
            self.move_schedule(step if scheduled_to is None else scheduled_to)
            with self.as_recorded():
                self._tape_for(step, "step", batch).confirm(batch, label)

    def as_batch(self, batches: Batches, steps: int, read: Callable[[], T]) -> T:
        """Calls a function that reads the data, under the rules for a batch that follows so many steps."""

        def without_schedule() -> T:
            own = self._schedule.own_variables if self._schedule else ()
            with forbidden(self._schedule, self.recorded_run.recorder.session, batches.name, own):
                return read()

        # A fork outlasts this call, and makes the batches of later steps too.
        with forks.guarded(lambda read: self._run(batches.name, max(steps, 1), read, batches.function)):
            return self._run(
                batches.name, steps, partial(self._apart_from_scheduler, without_schedule), batches.function
            )

    def scheduled(self, step: int, moves: bool = False) -> dict[str, Any]:
        """Returns the leaves that the schedule adds to a batch. If it `moves`, the scheduler is then at that step."""
        if not (schedule := self._schedule):
            return {}
        with self._turn():
            if schedule.has_passed(step, moves):
                with self.as_recorded(), self.recorded_run.after(0).variables.shown():
                    schedule.restart()
            call = partial(self._of_batch.run, "schedule", partial(schedule, step, moves), schedule.function)
            settings = self._run("schedule", step, call, schedule.function)
        return {SCHEDULED + name: value for name, value in settings.items()}

    def move_schedule(self, steps: int) -> None:
        """Lets the scheduler set the variables that it would have set in the eager loop after so many steps."""
        with self._turn():
            if self._schedule and self._schedule.position != steps:
                self.scheduled(steps, moves=True)

    def _run(self, who: str, steps: int, function: Callable[[], T], source: Any) -> T:
        variables = self.recorded_run.after(steps).variables
        with self.as_recorded(), self._refusing_for_good(), variables.shown(), Overlay.of(self._moved).shown():
            with keeping_settings(who, source):
                result = self._of_step.run(who, function, source) if steps else function()
            if place := self._changed_array():
                raise changes.refusal_of_shared(place.path, f"`{who}`", source)
            for (holder, key, _), state in zip(self._moved, self._states_of_moved, strict=True):
                if not torch.is_tensor(now := holder.read().get(key)) or state_of_tensor(now) != state:
                    reason = f"The job's `{who}` changes `{key}`, which the step reads."
                    raise Crossing("\n".join([reason, *changes.definition_of(source), TELL_THE_STEP]))
        return result

    @contextlib.contextmanager
    def _refusing_for_good(self) -> Iterator[None]:
        """A call that was refused has gone halfway, so a second try might pass over the line at fault."""
        if self._refusal:
            raise Crossing(self._refusal)
        try:
            yield
        except Crossing as refusal:
            self._refusal = str(refusal)
            raise

    def _apart_from_scheduler(self, function: Callable[[], T]) -> T:
        """Calls a batch function, and fences off from the scheduler whatever it changes."""
        self._of_scheduler.restart()
        result = function()
        if not self._of_scheduler.is_unchanged():
            self._of_batch.add(self._of_scheduler.changed_variables())
        return result


@contextlib.contextmanager
def _unless_short() -> Iterator[None]:
    """The data or the schedule may end early. A run that gets so far will report it."""
    try:
        yield
    except BrokenRule:
        raise
    except Exception:
        return


def _behind(source: Any, depth: int = 4) -> Iterator[Any]:
    """Yields the user's objects inside one of Meshcut's sources of data, which no snapshot looks into."""
    if depth and (type(source) in (list, tuple, dict) or is_meshcuts(source)):
        parts = vars(source) if is_meshcuts(source) and hasattr(source, "__dict__") else source
        if isinstance(parts, list | tuple | dict) and len(parts) <= LEAST_DATASET:
            for part in parts.values() if isinstance(parts, dict) else parts:
                yield from _behind(part, depth - 1)
    else:
        yield source
