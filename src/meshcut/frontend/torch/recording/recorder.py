"""Records `make`, steps, evaluations and called functions, each as a graph over placeholders.

The state is whatever a snapshot (heap.py) finds: every traced tensor, wherever Python keeps it, and every number that a
step changes. A tensor that is a constant is left out, so that Python may still branch on it. Which numbers and
constants change shows only in the second step, and the recording then starts again with those in the state.
"""

import contextlib
import logging
from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import replace
from functools import partial
from numbers import Real
from types import FunctionType
from typing import Any
from unittest import mock

import numpy as np
import torch
from torch.utils.hooks import RemovableHandle

from meshcut.errors import BadInput
from meshcut.frontend.torch import private
from meshcut.frontend.torch.batches.batch_layout import BatchLayout
from meshcut.frontend.torch.batches.delivery import Batches, assemble, dtype_in_step, with_gradient_of
from meshcut.frontend.torch.recording import scheduled
from meshcut.frontend.torch.recording.branches import GUARD, Counters, Guard
from meshcut.frontend.torch.recording.changing import Changing, is_numeric, kind_of, notes_a_result, twins_of
from meshcut.frontend.torch.recording.recorded import Footprint, Inputs, Moment, Recorded, metrics_of
from meshcut.frontend.torch.recording.schedule import Schedule, apply_settings, settings_of
from meshcut.frontend.torch.state import changes
from meshcut.frontend.torch.state.callbacks import noticing_callbacks
from meshcut.frontend.torch.state.heap import Place, Snapshot
from meshcut.frontend.torch.state.overlay import Overlay, TensorStates, wired
from meshcut.frontend.torch.state.scalars import PythonMath, as_number
from meshcut.frontend.torch.state.shared_memory import has_bytes, local_variables
from meshcut.frontend.torch.symbolic import identity, refusals, tensors, values
from meshcut.frontend.torch.symbolic.dtypes import to_numpy
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.symbolic.recordings import Numbering, calls_behind
from meshcut.frontend.torch.symbolic.tensors import TracedTensor
from meshcut.frontend.torch.symbolic.tripwires import Alarm
from meshcut.frontend.torch.symbolic.values import Call, Value
from meshcut.frontend.torch.symbolic.views import Geometry
from meshcut.frontend.torch.tracing import losers
from meshcut.frontend.torch.tracing.adoption import adopt
from meshcut.frontend.torch.tracing.loading import loading_lazily
from meshcut.frontend.torch.tracing.loss_scaling import Scaling
from meshcut.frontend.torch.tracing.memo import Memo
from meshcut.frontend.torch.tracing.prints import recording_prints
from meshcut.frontend.torch.tracing.replay import Replay, without_lines
from meshcut.frontend.torch.tracing.seal import Seal
from meshcut.frontend.torch.tracing.session import Code, Session, changes_between, leaf_name, storage_id
from meshcut.frontend.torch.tracing.updates import update_by_copying, updating_by
from meshcut.project.own_code import is_users_file
from meshcut.support.watchers import announce_state

logger = logging.getLogger(__name__)

_MOST_RENAMINGS = 4
"""A counter whose path is another after each `make` would have the recording start again for ever."""
_MODES = ("training", "_kernels_mode")
"""The attributes that `eval()` sets, the second in Transformers."""


class Recorder:
    """Runs the user's functions on traced tensors, in the order of a run. It must be used inside its `replay`."""

    def __init__(self, code: Code, replay: Replay, changing: Changing) -> None:
        self._replay, self._changing, self._numbering = replay, changing, Numbering()
        self.inputs, self.layouts, self.seal = Inputs(), dict[Batches, BatchLayout](), Seal(replay)
        assert replay.key
        self._key = replay.key = self.inputs["key", "", (), replay.key.dtype]
        with loading_lazily(replay, code.namespaces) as self.stored:
            self.session = Session(code)
        self.adopted = adopt(self.session, changing.real, replay.memory)
        """The real tensors that the state begins as copies of, by their paths."""
        self._prepare_optimizers()
        self.schedule = self._start_schedule()
        self.before_callbacks: list[Snapshot] = []
        """For each of the session's callbacks, what it reached before it first ran."""
        self.noted: list[Place] = []
        """The variables in which an evaluation would leave one of its results."""
        self.varying: list[Place] = []
        """The flags and texts that depend on whether a step was skipped."""
        self._constants: dict[str, Value] = {}
        self._slots: dict[str, torch.Tensor] = {}
        self._fixed: dict[str, torch.Tensor] = {}
        self._counters, self._guards, self._has_zeroed = Counters(), list[Guard](), False

    def begin(self) -> None:
        """Takes things as they are now for the start of the run."""
        self._snapshot = self.session.snapshot()
        self._changing.selections.find_functions()
        self.made = self._latest = Recorded(self._read_state())
        self._announce_state()
        self._replay.foresee = self._foresee
        self.always_kept = {name for name, each in self._slots.items() if isinstance(each, torch.nn.Parameter)}

    def _announce_state(self) -> None:
        """Lets a state that cannot fit be refused before any more is recorded."""
        kept = [x.nbytes for name, x in self._slots.items() if name.startswith(("params/", "optimizer/"))]
        announce_state(sum(kept), "its weights" + " and its optimizer's state" * (self._latest is not self.made))

    def needs_adoption(self, start: Moment) -> bool:
        """Notes the real tensors that a step was refused for writing to, and tells whether any is new."""
        with private.without_function_modes():
            written = set(map(storage_id, self._replay.memory.real_writes))
            real = {path: x for path, x in start.snapshot.tensors.items() if has_bytes(x) and not x.requires_grad}
            new = {path for path, tensor in real.items() if storage_id(tensor) in written} - self._changing.real
        self._changing.real |= new
        return bool(new)

    def _start_schedule(self) -> Schedule | None:
        if not self.session.code.schedule:
            return None
        if not self.session.optimizers:
            raise BadInput("A schedule needs make() to return an optimizer, or several in a tuple or a dict.")
        settings = settings_of(self.session.optimizer).items()
        apply_settings(self.session.optimizer, {name: x.item() for name, x in settings if isinstance(x, torch.Tensor)})
        with private.without_modes(), private.without_function_modes():
            return Schedule(self.session.code.schedule, self.session.optimizer)

    def _prepare_optimizers(self) -> None:
        """Chooses the plain one among the implementations of each optimizer. The compiler does the fusing."""
        for optimizer in self.session.optimizers:
            for group in optimizer.param_groups:
                group.update({name: False for name in ("foreach", "capturable") if name in group})
                if isinstance(optimizer, torch.optim.RAdam | torch.optim.ASGD):
                    group["capturable"] = True  # Otherwise Python branches on the number of the step.

    def _read_state(self) -> dict[str, Value]:
        """Finds the tensors of the latest snapshot that belong in the state, and returns their values."""
        traced = ((path, x) for path, x in self._snapshot.tensors.items() if isinstance(x, TracedTensor))
        found: dict[str, torch.Tensor] = {leaf_name(path): x for path, x in traced}
        for path, place in self._snapshot.numbers.items():
            place.put(number := Number(place.was.tensor).like(place.was))  # Two places that share it may differ later.
            found[leaf_name(path)] = number.tensor
        found = dict(sorted(found.items(), key=lambda item: not item[0].startswith(("params/", "buffers/"))))
        saved = set(map(id, self.session.model.state_dict(keep_vars=True).values()))
        state, filled, wanted = {}, set(), set()
        for name, tensor in found.items():
            is_own = id(tensor) in saved or isinstance(tensor, torch.nn.Parameter)
            if is_own or storage_id(tensor) not in filled:  # Otherwise it is a view of another leaf.
                state[name] = self._replay.value(tensor)
                if Geometry.of(tensor).fills(tensor.untyped_storage().nbytes()):
                    filled.add(storage_id(tensor))
                may_change = is_own or name.startswith("optimizer/") or name in self._changing.tensors
                if may_change or not state[name].is_known or not self._numbering.is_constant(state[name]):
                    wanted.add(storage_id(tensor))
        self._slots = {name: found[name] for name in state if storage_id(found[name]) in wanted}
        self._constants = {name: value for name, value in state.items() if name not in self._slots}
        self._fixed = {name: found[name] for name in self._constants}
        return {name: state[name] for name in self._slots}

    def _by_placeholder(self, state: Mapping[str, Value]) -> dict[Call, Value]:
        return {self.inputs["state", name, value.shape, value.dtype].call: value for name, value in state.items()}

    def _foresee(self, tensor: torch.Tensor) -> Any:
        """Returns a scalar's value if counters decide it, and has the step make sure of it."""
        if (array := self._counters.foresee(self._replay.value(tensor))) is None:
            return None
        holds = self._replay.value((tensor.detach() == array.item()).reshape(()))
        self._guards.append(Guard(holds, self._replay.origin.traceback))
        return array.item()

    def _bind_state(self) -> None:
        """Where leaves share a storage, the parameters are written last, so that loaded ones keep their values."""
        with private.without_function_modes():
            for tensor in self._slots.values():
                tensors.attach(tensor, None)
            for name, tensor in reversed(self._slots.items()):
                self._replay.bind(tensor, self.inputs["state", name, tuple(tensor.shape), to_numpy(tensor.dtype)])

    def _input(self, name: str, shape: Any, dtype: torch.dtype) -> torch.Tensor:
        value = self.inputs["batch", name, tuple(shape), to_numpy(dtype)]
        return self._replay.bind(tensors.empty(Geometry.contiguous(shape, dtype)), value)

    def _begin(self, batches: Batches, given: Any) -> Any:
        """Starts a recording from the state's placeholders, and returns the `given` batch as `deliver` would."""

        def convert(name: str, _: Any) -> Any:
            leaf = batches.arrays[name]
            tensor = self._input(name, np.shape(leaf) if np.isscalar(leaf) else leaf.shape, dtype_in_step(leaf))
            return Number(tensor) if type(leaf) in (bool, int, float) else with_gradient_of(leaf, tensor)

        self._replay.begin_step(self._key.call.arrays[0], values.next_serial() + 1)
        self._replay.key, self._start, self._guards = self._key, values.next_serial(), []
        self._bind_state()
        self._counters.begin_step(self._by_placeholder(self._latest.state))
        batch = assemble(given, convert)
        if batches not in self.layouts:
            leaves = {
                x.call: key[1] for key, x in self.inputs.items() if key[0] == "batch" and key[1] in batches.arrays
            }
            self.layouts[batches] = BatchLayout(batches, leaves)
        self._replay.layout = self.layouts[batches]
        return batch

    def _record(self, call: Callable[[Any], Any], title: str, batches: Batches, reached: Snapshot) -> Recorded:
        """Records one call of the user's code on a batch. Steps, evaluations and called functions all come here."""
        self.session.restart_generators(reached.instances(torch.Generator))
        batch, memory = self._begin(batches, batches.first), self._replay.memory
        functions = [each for each in reached.instances(FunctionType) if is_users_file(each.__code__.co_filename)]
        namespaces = list({id(each.__globals__): each.__globals__ for each in functions}.values())
        changed_array = memory.watch(reached)
        with recording_prints(self._replay.value) as (prints, printed), PythonMath(reached).shown(may_import=True):
            with self._without_unknowns(reached), self.seal.closed(namespaces), self._selecting():
                tracer = partial(identity.tracer_for, refuse=self._refuse_identity)
                with noticing_callbacks(reached, self._add_callback, self._add_data, self.seal.follow, tracer):
                    returned = call(batch)
            if place := changed_array():
                raise changes.refusal_of_shared(place.path, f"`{title}`", self.session.code.step)
            return Recorded({}, metrics_of(self._replay, returned, title) | printed, self._checks(), prints)

    @contextlib.contextmanager
    def rerunning(
        self, moment: Moment, function: Callable[[Any, Any], Any] | None, batches: Batches, given: Any, memo: Memo
    ) -> Iterator[Recorded]:
        """Runs a later step, or else evaluates `function`, on the `given` batch. It takes no snapshot (tape.py).

        It yields all but the state, which the block reads. The user's variables stay as the call has left them.
        """
        own, replay = vars(self).copy(), self._replay
        self._slots, self._latest, self._counters = moment.slots, moment.latest, moment.counters.copy()
        replay.scaling = Scaling(is_state_read=self._changing.is_state_read)
        try:
            with contextlib.ExitStack() as stack:
                stack.enter_context(torch.set_grad_enabled(moment.has_gradients))
                stack.enter_context(replay.memory.forgetting())
                if function:
                    stack.enter_context(moment.tensors.shown())
                else:
                    moment.tensors.restore_elements()
                replay.memo = memo
                memo.begin()
                stack.enter_context(self._copying_updates())
                stack.enter_context(memo.for_optimizers(self.session.optimizers, replay.add_condition))
                batch = self._begin(batches, given)
                with recording_prints(replay.value) as (prints, printed), self._selecting():
                    returned = self._evaluate(function, batch) if function else self._take_step(batch)
                yield Recorded({}, metrics_of(self._replay, returned, "it") | printed, self._checks(), prints)
        finally:
            replay.memo = None
            vars(self).update(own)

    @contextlib.contextmanager
    def _selecting(self) -> Iterator[None]:
        given = self.session, self._replay
        with self._changing.selections.rewritten(*given), losers.selecting(*given):
            yield

    def _refuse_identity(self) -> None:
        self._replay.origin = values.Origin()
        raise self._replay.refuse(refusals.tests_identity())

    def _add_callback(self, function: Callable[..., Any], untouched: Snapshot) -> None:
        self.session.callbacks.append(function)
        self.before_callbacks.append(untouched)

    def _add_data(self, path: str, thing: Any) -> None:
        if path not in self.session.registries:
            self.session.registries[path] = thing
            self.before_callbacks.append(Snapshot({path: thing}))

    @contextlib.contextmanager
    def _without_unknowns(self, reached: Snapshot) -> Iterator[None]:
        """Returns a context that refuses the use of a variable whose object may not be as it seems."""
        memory, alarms = self._replay.memory, list[Alarm]()

        def forbid(places: list[Place]) -> None:
            alarms.append(Alarm(tells_shapes=True))
            stack.enter_context(wired(places, alarms[-1]))

        def forbid_outdated() -> None:
            forbid(memory.outdated_in(Snapshot({"locals": [*local_variables()]} | self.session.roots())))

        try:
            with contextlib.ExitStack() as stack, mock.patch.object(memory, "on_outdated", forbid_outdated):
                forbid(reached.unknown() + memory.outdated_in(reached))
                yield
        finally:
            for alarm in alarms:
                if alarm.path:
                    raise changes.refusal_of_unknown(alarm.path, alarm.lines) from None

    def _copying_updates(self) -> contextlib.AbstractContextManager[None]:
        def effects() -> object:
            return len(self._guards), sum(map(len, self._replay.conditions.values()))

        return updating_by(self.session.optimizers, ("_single_tensor_",), partial(update_by_copying, effects))

    def _take_step(self, batch: Any) -> Any:
        drawing = self._replay.random.moving_on(self.session.streams, changes.definition_of(self.session.code.step))
        with scheduled.as_inputs(self.schedule, self.session, self._input), drawing:
            return self.session.step(batch)

    def _evaluate(self, function: Callable[[Any, Any], Any], batch: Any) -> Any:
        with scheduled.forbidden(self.schedule, self.session, getattr(function, "__name__", "evaluate")):
            return self.session.evaluate(function, batch)

    def _run_step(self, batches: Batches) -> Recorded:
        with self._copying_updates():
            return self._record(self._take_step, "step", batches, self._snapshot)

    def moment(self) -> Moment:
        """Returns the end of the latest step."""
        found = self._snapshot, TensorStates(self._snapshot), self._slots, self._constants
        settings = torch.is_grad_enabled(), RemovableHandle.next_id
        return Moment(*found, self._latest, self._counters.copy(), self._fixed, *settings)

    @contextlib.contextmanager
    def at(self, moment: Moment, more: Mapping[str, Any] = {}) -> Iterator[Snapshot]:
        """Returns a context that goes on from a moment. All that it changes is undone, also in `more` roots."""
        own, before = vars(self).copy(), self.session.snapshot(more)
        self._snapshot, _, self._slots, self._constants, self._latest = moment[:5]
        self._counters, self.before_callbacks = moment.counters.copy(), []
        try:
            with moment.tensors.shown(), torch.set_grad_enabled(moment.has_gradients):
                yield before
        finally:
            for snapshot in (*reversed(self.before_callbacks), before):
                snapshot.restore()
            vars(self).update(own)

    def step(self, batches: Batches, skipped: Collection[int] = ()) -> Recorded:
        """Records the next step, as it goes if `GradScaler` skips at these forks and at no others."""
        logger.info("Recording %s step", "the first" if self._latest is self.made else "a later")
        self._replay.scaling = scaling = Scaling(skipped, self._changing.is_state_read)
        with scaling.noticing_reads():
            recorded = self._run_step(batches)
        self._changing.is_state_read, self._has_zeroed = scaling.is_state_read, self._has_zeroed or scaling.has_zeroed
        recorded.forks = {call: self._replay.value(each) for call, each in scaling.forks.items()}
        self._snapshot = self.session.snapshot()
        if self._changing.apart and self._latest is self.made:
            self._set_apart()
        for place, kind in self._changing.numbers.values():
            if (now := self._snapshot.counterpart(place)) and isinstance(now.was, Real):
                now.put(as_number(now.was, kind))
        if self._changing.numbers:
            self._snapshot = self.session.snapshot()
        self._changing.tensors.update(map(leaf_name, self._snapshot.numbers))
        self._latest = self._finished(replace(recorded, state=self._read_state()))
        self._announce_state()
        return self._latest

    def _set_apart(self) -> None:
        """Gives tensors the memory of their own that they have after later steps, so that each can be a leaf."""
        for path in sorted(self._changing.apart):
            if twins := twins_of(self._snapshot, path):
                tensor = self._snapshot.tensors[path]
                tensor.data = tensor.detach().clone()
                for twin in twins:
                    tensors.entangle(tensor, twin, refusals.shares_memory_at_first())
        self._snapshot = self.session.snapshot()

    def later_step(self, batches: Batches) -> Recorded | None:
        """Records a step that must leave Python's state as it is. Returns None if more has to be in the state."""
        before = self.moment()
        recorded = self.step(batches)
        was_wrong = self._has_zeroed and self._changing.is_state_read
        if self.needs_more_state(before, batches) or was_wrong:
            return None
        self._counters.require_steady(self._guards, self._by_placeholder(recorded.state))
        if self.seal.file_read:
            raise self.seal.file_read
        if found := changes_between(before.snapshot, self._snapshot):
            changed = {id(each.before.was) for each in found}
            paths = {path for path, x in before.snapshot.tensors.items() if id(x) in changed} - self._changing.apart
            shared = {path for path in paths if twins_of(before.snapshot, path)}
            if parted := {path for path in shared if not twins_of(self._snapshot, path)}:
                self._changing.apart |= parted
                return None
            raise changes.refusal_of(found[0], lambda: self._run_step(batches))
        if odd := before.slots.keys() ^ self._slots.keys():
            raise BadInput(f"The step keeps {min(odd)} in a way that changes from step to step. Make it a buffer.")
        recorded.footprint = Footprint(self._snapshot, Overlay.renewed(before.snapshot, self._snapshot))
        return recorded

    def steady_step(self, batches: Batches) -> Recorded:
        """Records a later step, and leaves it to the caller to compare the variables that the step leaves."""
        recorded = self.step(batches)
        self._counters.require_steady(self._guards, self._by_placeholder(recorded.state))
        if self.seal.file_read:
            raise self.seal.file_read
        return recorded

    def needs_more_state(self, before: Moment, batches: Batches) -> bool:
        """Notes the numbers and the constants that the latest step has changed, and tells whether any is new."""
        found = changes_between(before.snapshot, self._snapshot)
        known = len(self._changing.numbers), len(self._changing.tensors)
        lost = sum(not self._snapshot.counterpart(place) for place, _ in self._changing.numbers.values())
        if self._changing.add_numbers(found):
            self._changing.lost.add(lost)
            if len(self._changing.lost) > _MOST_RENAMINGS:
                raise changes.refusal_of(next(filter(is_numeric, found)), lambda: self._run_step(batches))
        now = {name: self._numbering(value) for name, value in self._constants.items()}
        self._changing.tensors |= {name for name, x in before.constants.items() if now.get(name) != self._numbering(x)}
        self._changing.tensors |= before.slots.keys() & self._constants.keys()
        return known != (len(self._changing.numbers), len(self._changing.tensors))

    def evaluate(
        self, function: Callable[[Any, Any], Any], batches: Batches, moment: Moment, is_known: bool = False
    ) -> Recorded:
        """Records an evaluation or a called function, and undoes whatever it changes.

        If it `is_known`, a recording from another moment has shown that its calls do not affect each other.
        """
        title, roots = getattr(function, "__name__", "evaluate"), {"function": function}

        def run(reached: Snapshot) -> Recorded:
            self._counters = moment.counters.copy()
            return self._record(partial(self._evaluate, function), title, batches, reached)

        with self.at(moment, roots) as between_steps:
            noticed = self.noticed()
            recorded = self._finished(run(before := self.session.snapshot(roots)))
            recorded.footprint = Footprint(between_steps, Overlay.back_to(between_steps))
            self._counters.require_steady(self._guards, self._by_placeholder(self._latest.state))
            found = changes_between(before, after := self.session.snapshot(roots))
            self.noted.extend(each.before for each in found if notes_a_result(each))
            has_changed = any(each.after.key not in _MODES for each in found) or self.may_have_changed(noticed)
            if self.seal.file_read or (has_changed and not is_known):
                self._require_repeatable(run, after, partial(self.session.snapshot, roots), title)
        return recorded

    def noticed(self) -> tuple[int, int, int]:
        """Returns how many callbacks and registries the recordings have come upon, and how many snapshots of those."""
        return len(self.session.callbacks), len(self.session.registries), len(self.before_callbacks)

    def may_have_changed(self, noticed: tuple[int, int, int]) -> bool:
        """Tells whether a recording may have changed what it has come upon since `noticed`."""
        callbacks, registries, snapshots = noticed
        pairs = zip(self.before_callbacks[snapshots:], list(self.session.registries.items())[registries:], strict=True)
        return len(self.session.callbacks) > callbacks or any(
            any(untouched.changes_until(Snapshot({path: thing}))) for untouched, (path, thing) in pairs
        )

    def _require_repeatable(
        self, run: Callable[[Snapshot], Recorded], before: Snapshot, look: Callable[[], Snapshot], title: str
    ) -> None:
        """Refuses a function whose results depend on what its earlier calls have changed. It may keep a log."""
        second = run(before)
        if self.seal.file_read:
            raise self.seal.file_read
        if not (found := list(before.changes_until(after := look()))):
            return
        if not (hidden := [each for each in found if not each.after.is_variable and not is_numeric(each)]):
            for each in filter(is_numeric, found):  # As unknown numbers, they cannot be branched on.
                dtype = torch.int64 if kind_of(each) is int else torch.float64
                each.after.put(Number(self._input(each.after.path, (), dtype)))
            if run(after).is_like(second):
                return
        raise changes.refusal_of((hidden or found)[0], lambda: run(after), f"`{title}`")

    @property
    def is_first(self) -> Value:
        """Whether no step has been taken yet."""
        return self.inputs["is_first", "", (), np.dtype(bool)]

    def is_later(self) -> Value:
        """Returns whether a step has been taken."""
        return self._replay.value(~self._replay.tensor(self.is_first))

    def _checks(self) -> dict[str, list[Value]]:
        """Returns the conditions by their messages without the lines, which must not be part of a leaf's name."""
        found = {GUARD: [guard.holds for guard in self._guards]} if self._guards else {}
        return found | without_lines(self._replay.conditions)

    def _finished(self, recorded: Recorded) -> Recorded:
        """Refuses a recording that uses a tensor which an earlier one left where no snapshot looks."""

        def is_old(call: Call) -> bool:
            return call.serial < self._start and (call.routine is not None or call in self.stored)

        for call in calls_behind(recorded.values, is_old):
            if any(is_old(each.call) and not self._numbering.is_constant(each) for each in call.operands):
                raise refusals.outlives_its_step().at(call.origin.traceback)
        return recorded
