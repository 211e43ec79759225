"""Runs a step's or an evaluation's Python again for each batch, and compares what it computes with the recording.

The workers repeat one recording for the whole run. That is right only while Python would do the same, and anything
could change that: a variable that `batch` or the scheduler sets, a text in the batch, a compiled library's own state.
None of those is watched. A *rerun* takes the state's placeholders and this batch, and must give the same graph. What
no result depends on does not count, so a step may log whatever it likes (journal/pytorch-tape.md).
"""

import contextlib
import copy
import enum
import logging
import sys
import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import cached_property
from numbers import Real
from types import FunctionType
from typing import Any, NoReturn
from unittest import mock

import torch

from meshcut.errors import BadInput
from meshcut.frontend.torch import private
from meshcut.frontend.torch.batches.delivery import Batches, is_array, leaves_of, map_leaves
from meshcut.frontend.torch.recording.recorded import Phase, Recorded
from meshcut.frontend.torch.recording.recorded_run import RecordedRun
from meshcut.frontend.torch.recording.schedule import PROBED_STEPS
from meshcut.frontend.torch.recording.watch import MOST_ITEMS, Watch
from meshcut.frontend.torch.state import changes
from meshcut.frontend.torch.state.heap import Place, Snapshot, is_same
from meshcut.frontend.torch.state.holders import state_of_generator
from meshcut.frontend.torch.state.overlay import ABSENT, Overlay, wired
from meshcut.frontend.torch.state.scalars import PythonMath, as_number
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.symbolic.recordings import Numbering
from meshcut.frontend.torch.symbolic.refusals import Crossing, lines_of_first
from meshcut.frontend.torch.symbolic.tensors import TracedTensor
from meshcut.frontend.torch.symbolic.tripwires import Alarm, Tripwire
from meshcut.frontend.torch.symbolic.values import Value
from meshcut.frontend.torch.tracing.memo import Memo
from meshcut.frontend.torch.tracing.session import changes_between
from meshcut.project.own_code import installed_path

TELL_THE_STEP = (
    "It is compiled once, so put what changes in the batch, as an array or a number in a dict, a list, a tuple or a "
    "dataclass. A step can also read a number from optimizer.param_groups, if the scheduler sets it when it is made "
    f"and changes it within {PROBED_STEPS} steps."
)
_TRIAL = tuple(each == "1" for each in "0100111010001101")
"""Which reruns of a trial are on the batch in question. No other thread keeps to this pattern."""
_KEEP_IT = "Keep it in a tensor or a number that every step assigns, or work it out in `batch`."


class Tape:
    """A phase's later step, or else the recording of `function`. It is made and used among the recorded variables."""

    def __init__(
        self,
        run: RecordedRun,
        phase: Phase,
        batches: Batches,
        recorded: Recorded,
        function: Callable[[Any, Any], Any] | None = None,
    ) -> None:
        assert recorded.footprint
        self._run, self._phase, self._batches, self._recorded, self._function = run, phase, batches, recorded, function
        self._reached, self._assigned = recorded.footprint
        self._memo, self._tried = Memo(), set[tuple[int, Any]]()
        self._has_left_notes = False
        self._repeating: Recorded | None = None
        """The latest rerun that was found to repeat the recording."""
        self._title = f"`{getattr(function, '__name__', 'evaluate')}`" if function else "The step"
        with phase.variables.shown():
            own = (each for each in self._reached.instances(torch.Generator) if each is not torch.default_generator)
            self._generators = {each: state_of_generator(each) for each in own}
            self._kept = None if function else self._look_at_assigned()
            """The tensors and numbers of the state whose variables each step assigns to."""

    def in_phase(self, phase: Phase) -> "Tape":
        """Returns an unused tape of a function as one that reruns it among the variables of another phase."""
        other = copy.copy(self)
        other._phase, other._memo = phase, Memo()
        return other

    def confirm(self, batch: Any, label: str) -> None:
        """Refuses a batch with which Python now computes something else than was recorded. `label` names the batch.

        A step that sets a variable is run again. If only a later step were refused, a resume would forget the cause.
        """
        if self._function:
            return self._confirm_once(batch, label)
        self._watch.restart()
        self._confirm_once(batch, label)
        if not self._watch.is_unchanged():
            self._has_left_notes |= self._has_changed_users_variable()
            assignments, now = self._watch.assignments(), self._snapshot()
            self._require_leaves_in_place(now, label)
            self._require_changes_unread(now, batch, label)
            self._require_no_history(assignments, batch, label)
            self._confirm_once(batch, f"the step after {label}")

    def may_leave_notes(self, batch: Any) -> bool:
        """Tells whether a step may leave one of the user's variables changed. With no batch, any other text counts."""
        alarm, before = Alarm(), self._snapshot()

        def hidden(name: str, leaf: Any) -> Any:
            alarm.path = name if isinstance(leaf, enum.Enum) else alarm.path  # No tripwire notices `is`.
            return leaf if leaf is None or is_array(leaf) else Tripwire(alarm, name, leaf)

        self._watch.restart()
        try:
            with alarm.armed():
                self.rerun(map_leaves(hidden, self._batches.first) if batch is None else batch)
            return bool(alarm.path) or self._has_left_notes or self._has_changed_users_variable()
        except BadInput:
            return True
        finally:
            before.restore()

    def _has_changed_users_variable(self) -> bool:
        return not all(map(_is_a_packages, self._watch.changed_variables()))

    def _require_leaves_in_place(self, now: Snapshot, label: str) -> None:
        """A rerun compares the values of the state's tensors, so their variables must still hold them."""
        numbers = {id(place.was.tensor) for place in now.numbers.values()}
        for name, tensor in self._phase.moment.slots.items():
            is_there = now.tensors.get(name) is tensor if name.startswith(("params/", "buffers/")) else now.has(tensor)
            if not is_there and id(tensor) not in numbers:
                self._refuse(f"The step computes something else for {label} than was compiled. It replaces {name}.")

    def _require_no_history(self, assignments: list[tuple[Place, Any]], batch: Any, label: str) -> None:
        """Refuses a step that sets a variable for this batch, and leaves it alone for the first. Any step may read it.

        A variable that each step sets is a note, and one that changes at other times belongs to another thread.
        """
        for place, old in assignments:
            if (key := (id(place.group.owner.thing), place.key)) not in self._tried and not _is_a_packages_own(place):
                self._tried.add(key)
                if all(self._sets(place, old, batch if is_own else self._batches.first) == is_own for is_own in _TRIAL):
                    self._refuse(
                        f"The step changes `{place.path}` for {label}. A resume would lose the change.", _KEEP_IT
                    )

    def _sets(self, place: Place, old: Any, batch: Any) -> bool:
        """Tells whether a rerun changes a variable from what it held before, or from what it holds now."""
        holder, key = place.group.holder, place.key
        for value in (holder.read().get(key, ABSENT), old):
            undoing = Overlay.of([(holder, key, value)]).apply()
            with contextlib.suppress(BadInput):
                self.rerun(batch)
            if not is_same(holder.read().get(key, ABSENT), value):
                return True
            undoing.apply()
        return False

    def _refuse(self, reason: str, remedy: str = TELL_THE_STEP, lines: Sequence[str] = ()) -> NoReturn:
        definition = changes.definition_of(self._function or self._run.recorder.session.code.step)
        raise Crossing("\n".join([reason, *(lines or definition), remedy]))

    def _require_changes_unread(self, now: Snapshot, batch: Any, label: str) -> None:
        """Refuses the latest step if it has changed a variable that the step reads, for this batch or the first.

        The change alone is not enough, since it may be a note for a log, or the work of another thread.
        """
        changed = [each for each in self._changed_variables(now, self._watch.has_changed()) if not _is_a_packages(each)]
        for each in (self._batches.first, batch):
            if (reading := self._find_reading(changed, each)).path:
                reason = f"The step changes `{reading.path}` for {label}, and reads it. A resume would lose the change."
                self._refuse(reason, _KEEP_IT, reading.lines)

    @cached_property
    def _watch(self) -> Watch:
        return Watch(Snapshot(self._run.roots(), most_items=MOST_ITEMS))

    def _confirm_once(self, batch: Any, label: str) -> None:
        try:
            again = self.rerun(batch)
            if self.is_repeated_by(again):
                return
            details = lines_of_first(Numbering().differences(self._recorded.values, again.values))
        except BadInput as error:
            details = str(error).splitlines()
        reason = f"{self._title} computes something else for {label} than was compiled."
        reading = self._find_reading(self._changed_variables(self._snapshot()), batch)
        if reading.path:
            reason, details = f"{reason} It reads `{reading.path}`, which has changed.", reading.lines
        elif name := self._changed_text(batch):
            reason = f'{reason} It has another "{name}" than {self._batches.name}({self._batches.number}).'
        self._refuse(reason, lines=details)

    def rerun(self, batch: Any) -> Recorded:
        """Returns what the code computes now. A step's variables go on as in the eager loop, and no others do."""
        rerunning = self._run.recorder.rerunning(self._phase.moment, self._function, self._batches, batch, self._memo)
        with self._run.resumed(self._phase), _muted(), self._generators_restarted(), self._math.shown():
            with contextlib.ExitStack() as undoing:
                undoing.callback(self._look_at_assigned().restore if self._kept else self._assigned.as_now().apply)
                with rerunning as again:
                    if self._kept:
                        again.state = self._take_state(self._kept)
                        undoing.pop_all()
            return again

    def is_repeated_by(self, again: Recorded) -> bool:
        """Tells whether a rerun has the recording's results, and would raise no error that the workers miss."""
        if again != self._repeating and not self._has_results_of(again):  # The memo makes equal values identical.
            return False
        self._repeating = again
        return True

    def _has_results_of(self, again: Recorded) -> bool:
        number, recorded = self._numbering.copy(), self._recorded
        number.add(again.values)

        def are_same(old: Mapping[str, Value], new: Mapping[str, Value]) -> bool:
            return old.keys() == new.keys() and all(number(old[name]) == number(new[name]) for name in old)

        checked = {number(holds) for each in recorded.checks.values() for holds in each}
        return (
            are_same(recorded.metrics, again.metrics)
            and are_same(self._expected_state, again.state)
            and all(number(holds) in checked for each in again.checks.values() for holds in each)
            and repr(recorded.prints) == repr(again.prints)
        )

    def _find_reading(self, places: list[Place], batch: Any) -> Alarm:
        """Returns an alarm with the first of some variables that the code reads, if it reads any."""
        alarm = Alarm()
        if places:
            with wired(places, alarm), contextlib.suppress(BadInput):
                self.rerun(batch)
        return alarm

    def _snapshot(self) -> Snapshot:
        with self._phase.variables.shown():
            return self._run.recorder.session.snapshot({"function": self._function} if self._function else {})

    def _changed_variables(self, now: Snapshot, counts: Callable[[Place], bool] = lambda _: True) -> list[Place]:
        places = []
        for old, new in (each for each in changes_between(self._reached, now) if counts(each.after)):
            if new.is_variable and len(old.group.contents) == len(new.group.contents):
                places += [] if isinstance(new.was, Number | TracedTensor) else [new]
            elif not new.group.is_in_cache:
                is_added = new.is_variable and not new.group.holder.is_sequence and new.key in new.group.contents
                places += [new] if is_added else now.places_of(new.group.owner.thing)
        return [each for each in places if not isinstance(each.group.owner.thing, torch.Tensor)]  # C++ reads those.

    def _changed_text(self, batch: Any) -> str | None:
        first = leaves_of(self._batches.first)
        texts = {name: leaf for name, leaf in leaves_of(batch).items() if isinstance(leaf, str | enum.Enum)}
        return next((name for name, text in texts.items() if text != first.get(name)), None)

    @cached_property
    def _math(self) -> PythonMath:
        return PythonMath(self._reached)

    @cached_property
    def _expected_state(self) -> dict[str, Value]:
        """The constants count too, since a late step might write to one."""
        return self._recorded.state | self._phase.moment.constants if self._kept else {}

    @cached_property
    def _numbering(self) -> Numbering:
        (numbering := Numbering()).add([*self._recorded.values, *self._expected_state.values()])
        return numbering

    @contextlib.contextmanager
    def _generators_restarted(self) -> Iterator[None]:
        """One that other code has seeded or drawn from is left as it is, so a draw from that one shows."""
        with private.without_modes(), private.without_function_modes():
            states = {each: each.get_state() for each in self._generators}
        unchanged = [each for each, state in self._generators.items() if state_of_generator(each) == state]
        self._run.recorder.session.restart_generators(unchanged)
        try:
            yield
        finally:
            with private.without_modes(), private.without_function_modes():
                for generator, state in states.items():
                    generator.set_state(state)

    def _look_at_assigned(self) -> Snapshot:
        return Snapshot({"state": self._assigned.holders()})

    def _take_state(self, kept: Snapshot) -> dict[str, Value]:
        """Returns the state after a step, and gives the variables the tensors and numbers that were `kept` again."""
        after = self._look_at_assigned()
        traced = {path: each for path, each in kept.tensors.items() if isinstance(each, TracedTensor)}
        tensors: list[Any] = [(old, after.tensors.get(path)) for path, old in traced.items()]
        numbers: list[Any] = [(place.was, after.counterpart(place)) for place in kept.numbers.values()]
        are_there = all(new is not None for _, new in tensors)
        if not (are_there and all(new and isinstance(new.was, Number | Real) for _, new in numbers)):
            raise BadInput("It leaves something else in a variable that has held a tensor or a number.")
        successors = {id(old): new for old, new in tensors}
        for old, place in numbers:
            number = place.was if isinstance(place.was, Number) else as_number(place.was, old.kind)
            successors[id(old.tensor)] = Number(number.tensor).tensor  # A recording makes this copy too.
        leaves = self._phase.moment.leaves
        state = {name: self._run.replay.value(successors.get(id(x), x)) for name, x in leaves.items()}
        after.replace({id(new): old for old, new in tensors if new is not old})
        for old, place in numbers:
            place.put(old)
        return state


def _is_a_packages(place: Place) -> bool:
    """Tells whether a variable lies in an installed package's object other than a model, such as a progress bar."""
    thing, above = place.group.owner.thing, place.group.owner.place
    if isinstance(thing, torch.nn.Module):
        return False
    defined = thing if isinstance(thing, FunctionType) else type(thing)
    file = getattr(sys.modules.get(defined.__module__), "__file__", None)
    return bool(file and installed_path(file)) or bool(above and _is_a_packages(above))


def _is_a_packages_own(place: Place) -> bool:
    """Tells whether it is none of a package's settings, as a cache's entry or a private attribute, or is only shown."""
    is_public = place.path.endswith(f".{place.key}") and not str(place.key).startswith("_")
    is_shown = any("tqdm" in each.__module__ for each in type(place.group.owner.thing).__mro__)
    return _is_a_packages(place) and (is_shown or not (is_public or place.path.startswith("optimizer")))


class _MutedStream:
    """Drops what one thread writes."""

    def __init__(self, stream: Any) -> None:
        self._stream, self._thread = stream, threading.get_ident()

    def write(self, text: str) -> int:
        return len(text) if threading.get_ident() == self._thread else int(self._stream.write(text))

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)


@contextlib.contextmanager
def _muted() -> Iterator[None]:
    """A rerun has no values to show, and every machine makes one."""
    thread, handle = threading.get_ident(), logging.Logger.handle

    def handle_for_others(logger: logging.Logger, record: logging.LogRecord) -> None:
        if threading.get_ident() != thread:
            handle(logger, record)

    with (
        mock.patch.object(sys, "stdout", _MutedStream(sys.stdout)),
        mock.patch.object(sys, "stderr", _MutedStream(sys.stderr)),
        mock.patch.object(logging.Logger, "handle", handle_for_others),
    ):
        yield
