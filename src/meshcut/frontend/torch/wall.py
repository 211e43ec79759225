"""Keeps the host's code and the compiled step from telling each other anything but the batch, all through a run.

In the eager loop, `batch`, the scheduler and the step share Python's variables. Here the step's Python runs only while
it is recorded, and the host's code runs at every step, in any order and in several processes. So whenever that runs:

- it sees the variables as `make` and the step have left them;
- each number that the step computes holds a tripwire, and for the scheduler so does all that `batch` has changed;
- afterwards a sentry (sentry.py) makes sure that nothing which the step reads has changed.
"""

import contextlib
import threading
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Any, TypeVar

import torch

from meshcut.data import Rows
from meshcut.frontend.torch import changes, private
from meshcut.frontend.torch.batch_memory import BatchMemory
from meshcut.frontend.torch.batches import Batches, DerivedRows
from meshcut.frontend.torch.heap import Place, Snapshot
from meshcut.frontend.torch.holders import is_meshcuts
from meshcut.frontend.torch.overlay import Overlay, wired
from meshcut.frontend.torch.recorded_run import RecordedRun
from meshcut.frontend.torch.recorder import SCHEDULED
from meshcut.frontend.torch.refusals import Crossing
from meshcut.frontend.torch.schedule import PROBED_STEPS
from meshcut.frontend.torch.sentry import Sentry, Watch, large_objects, state_of_tensor
from meshcut.frontend.torch.session import LEAST_DATASET
from meshcut.frontend.torch.settings import keeping_settings
from meshcut.frontend.torch.tensors import TracedTensor
from meshcut.frontend.torch.tripwires import Alarm

T = TypeVar("T")

_TELL_THE_STEP = (
    "The step is compiled once, and would never see that. Put what changes in the batch. A step can also read a "
    "number from optimizer.param_groups, if the scheduler sets it when it is made and changes it within "
    f"{PROBED_STEPS} steps."
)


class _Fence:
    """Tripwires for the variables that one side changes, which stand there while another side runs."""

    def __init__(self, owner: str, alarm: Alarm, may_be_set: bool = False) -> None:
        self._owner, self.alarm, self._may_be_set = owner, alarm, may_be_set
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
            if path := self.alarm.path or next(iter(() if self._may_be_set else assigned), None):
                reason = f"The job's `{who}` uses `{path}`, which {self._owner} changes. It would never see that."
                lines = self.alarm.lines or changes.definition_of(source)
                remedy = "Work the value out from the number of the step, or move this code into the step."
                raise Crossing("\n".join([reason, *lines, remedy])) from None


class Wall:
    """Runs the host's code of a job that has been recorded."""

    def __init__(self, recorded_run: RecordedRun) -> None:
        self.recorded_run, self._schedule = recorded_run, recorded_run.recorder.schedule
        self._lock, self._refusal = threading.RLock(), ""
        self._with_flags = {tuple[str, ...](): recorded_run}
        self._of_step = _Fence("the step or an evaluation", Alarm(hears_all_threads=True, tells_shapes=True))
        self._of_batch = _Fence("`batch`", Alarm())
        self._reset_by_step = _Fence("the step", Alarm(), may_be_set=True)
        self._batch_memory: dict[Batches, BatchMemory] = {}
        self._moved = recorded_run.variables.moved_tensors()
        """The real tensors that the step has only moved to its device. The host's code gets those, not the copies."""
        self._states_of_moved = [state_of_tensor(tensor) for *_, tensor in self._moved]
        with self.as_recorded():
            roots = recorded_run.roots()
            reached = Snapshot(roots)
            for place in reached.numbers.values():
                self._of_step.add([place] if place.is_variable else reached.places_of(place.group.owner.thing))
            self._of_step.add(recorded_run.recorder.noted + recorded_run.recorder.varying)
            generators = reached.instances(torch.Generator)
            reseeded = [each for each in generators if recorded_run.is_reseeded.get(private.identity_of(each))]
            sources = recorded_run.start.batches.function, self._schedule and self._schedule.function
            reached = Snapshot({"batch": [*_behind(sources)]} if recorded_run.memory else {}, most_items=LEAST_DATASET)
            self._of_step.add(recorded_run.memory.outdated_in(reached))
            self._changed_array = recorded_run.memory.watch(reached)
            repeats = partial(recorded_run.repeats, self._reset_by_step.add)
            self._sentry = Sentry(roots, repeats, reseeded, recorded_run.recorder.clues)
            reached = self._schedule.snapshot() if self._schedule else Snapshot({})
            self._of_batch.alarm.lengths = reached.lengths()
            self._of_scheduler = Watch(reached, [*large_objects(reached), *reached.instances(TracedTensor)])

    @contextlib.contextmanager
    def as_recorded(self) -> Iterator[None]:
        """Returns a context in which the user's variables are as `make` and the step have left them."""
        with self._lock:
            self.recorded_run.variables.take_in_assignments()
            with self.recorded_run.variables.shown():
                yield

    def with_flags(self, flags: tuple[str, ...]) -> RecordedRun:
        """Returns the recordings for a state that has these flags of unmade.py."""
        with self._lock:
            if flags not in self._with_flags:
                self._with_flags[flags] = self.recorded_run.with_flags(flags)
            return self._with_flags[flags]

    def guarded(self, missing: set[str]) -> set[str]:
        """Returns those of some leaves that the first step may initialise, although `make` creates them."""
        made = set(self.recorded_run.recorder.made.state)
        with self.as_recorded(), self.recorded_run.first_changes(self.recorded_run.steady[0]) as changes:
            return changes.guarded(missing) | (missing & self.recorded_run.special_at_first() & made)

    def probe(self, batches: Batches) -> None:
        """Runs the start of the host's part, so that most jobs which break the rule are refused before they train."""
        for call, count in ((partial(self.batch, batches), 2), (self.scheduled, PROBED_STEPS * bool(self._schedule))):
            try:
                for number in (*range(count), 0):
                    for leaf in call(number).values():
                        if isinstance(leaf, Rows):
                            leaf[:1]
            except Crossing:
                raise
            except Exception:  # The data or the schedule may be short. A run that gets so far will report it.
                continue

    def batch(self, batches: Batches, number: int, steps: int | None = None) -> dict[str, Any]:
        """Makes a batch, as the eager loop would after so many `steps`, which are by default its number."""
        run: Callable[..., Any] = partial(self.as_batch, batches, number if steps is None else steps)

        def guarded(rows: Rows) -> Rows:
            return DerivedRows(rows, lambda span: run(lambda: rows[span]))

        phase = next((each for each in self.recorded_run.steady if each.batches is batches), None)
        if phase and batches not in self._batch_memory:
            inputs = self.recorded_run.recorder.inputs
            self._batch_memory[batches] = BatchMemory(phase, inputs, lambda other: run(partial(batches.raw, other)))
        self._sentry.clues.doubt()
        arrays = run(partial(batches, number))
        if phase:
            self._batch_memory[batches].require_harmless(arrays)
        return {name: guarded(leaf) if isinstance(leaf, Rows) else leaf for name, leaf in arrays.items()}

    def as_batch(self, batches: Batches, steps: int, read: Callable[[], T]) -> T:
        """Calls a function that reads the data, under the rules for a batch that follows so many steps."""
        return self._run(batches.name, steps, partial(self._apart_from_scheduler, read), batches.function)

    def scheduled(self, step: int) -> dict[str, Any]:
        """Returns the leaves that the schedule adds to a batch."""
        if not (schedule := self._schedule):
            return {}
        with self._lock:
            if schedule.has_passed(step):
                with self.as_recorded(), self.recorded_run.after(0).variables.shown():
                    schedule.restart()
            call = partial(self._of_batch.run, "schedule", partial(schedule, step), schedule.function)
            settings = self._run("schedule", step, call, schedule.function)
        return {SCHEDULED + name: value for name, value in settings.items()}

    def require_unchanged(self) -> None:
        """Refuses a step for which the caller of an open run has set a variable."""
        with self.as_recorded():
            self._sentry.clues.doubt()
            self._require_unchanged("Code outside the step")

    def _run(self, who: str, steps: int, function: Callable[[], T], source: Any) -> T:
        with self.as_recorded(), self._refusing_for_good():
            with self.recorded_run.after(steps).variables.shown(), Overlay.of(self._moved).shown():
                fenced = partial(self._reset_by_step.run, who, function, source)
                with keeping_settings(who, source):
                    result = self._of_step.run(who, fenced, source) if steps else function()
                if place := self._changed_array():
                    raise changes.refusal_of_shared(place.path, f"`{who}`", source)
                for (holder, key, _), state in zip(self._moved, self._states_of_moved, strict=True):
                    if not torch.is_tensor(now := holder.read().get(key)) or state_of_tensor(now) != state:
                        reason = f"The job's `{who}` changes `{key}`, which the step reads."
                        raise Crossing("\n".join([reason, *changes.definition_of(source), _TELL_THE_STEP]))
            self._require_unchanged(f"The job's `{who}`, or other code outside the step,", source)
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

    def _require_unchanged(self, who: str, source: Any = None) -> None:
        if stale := self._sentry.find_stale():
            lines = stale.lines or changes.definition_of(source)
            reason = f"{who} changes `{stale.path}`, which the step or an evaluation reads."
            if stale.is_clue:
                lines = changes.definition_of(self.recorded_run.recorder.session.code.step)
                reason = f"The step or an evaluation uses `{stale.path}`, and now computes something else with it."
            raise Crossing("\n".join([reason, *lines, _TELL_THE_STEP]))


def _behind(source: Any, depth: int = 4) -> Iterator[Any]:
    """Yields the user's objects inside one of Meshcut's sources of data, which no snapshot looks into."""
    if depth and (type(source) in (list, tuple, dict) or is_meshcuts(source)):
        parts = vars(source) if is_meshcuts(source) and hasattr(source, "__dict__") else source
        if isinstance(parts, list | tuple | dict) and len(parts) <= LEAST_DATASET:
            for part in parts.values() if isinstance(parts, dict) else parts:
                yield from _behind(part, depth - 1)
    else:
        yield source
