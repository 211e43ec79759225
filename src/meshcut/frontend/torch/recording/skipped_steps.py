"""Follows Python into the states that it reaches only if `GradScaler` skips a step.

loss_scaling.py selects between the old and the new tensors and numbers. It cannot do that for anything else, such as an
attribute that a hook creates, a flag that it sets, or the lazy state of an optimizer. A step that changes one has a
*fork*. It is recorded again with that change undone, and so is a further step from each new state that this leads to:

    start --stepped--> steady <--stepped-- no average yet <--+
      +-----------------skipped---------------^    +-skipped-+

The program has a leaf for the number of the present state, and selects among the recordings as for the first step
(first_step.py). Where nothing reads what differs, the recordings are equal, and the program gains nothing.
"""

import contextlib
from collections.abc import Callable, Iterator, Mapping
from dataclasses import replace
from typing import Any

import numpy as np

from meshcut.errors import BadInput
from meshcut.frontend.torch.batches.delivery import Batches, Evaluations
from meshcut.frontend.torch.recording.joining import selected
from meshcut.frontend.torch.recording.recorded import Moment, Phase, Recorded
from meshcut.frontend.torch.recording.recorder import Recorder
from meshcut.frontend.torch.state.heap import Change
from meshcut.frontend.torch.state.overlay import Overlay
from meshcut.frontend.torch.symbolic.recordings import Numbering
from meshcut.frontend.torch.symbolic.values import Value, constant
from meshcut.frontend.torch.tracing.replay import Replay
from meshcut.frontend.torch.tracing.session import changes_between

STATE_OF_PYTHON = "kept/after_skipped_steps"
_MOST_STATES = 8
_MOST_RECORDINGS = 48
"""These are enough for three optimizers with lazy state. Beyond them, a run ends if it has to skip."""
_LOST = "GradScaler cannot skip this step of this optimizer, so lower its scale"


class MoreState(Exception):
    """A skipped step changes a number or a constant, so the job has to be recorded again with that in the state."""


class SkippedSteps:
    """Completes a job's recordings, one phase after another. A state is kept as a `Phase`, and the steady one is 0."""

    def __init__(self, recorder: Recorder, replay: Replay, resumed: Callable[[Phase], Any]) -> None:
        self._recorder, self._replay, self._resumed = recorder, replay, resumed
        self._states: dict[int, Phase] = {}
        """The states that a step of the present shapes can lead to."""
        self._count = self._recordings = 0

    def first_step(self, start: Phase, steady: Phase, recorded: Recorded) -> Recorded:
        """Returns the first step, whichever way it goes."""
        self._begin(steady)
        return self._either_way(start, steady.batches, recorded, is_first=True)

    def later_step(self, steady: Phase, entries: Mapping[str, Phase]) -> Recorded:
        """Returns a later step, from any state that it can meet. Each of `entries` holds while its flag is false."""
        waiting = {number: state for number, state in self._states.items() if number}
        if self._states[0].batches is not steady.batches:
            self._begin(steady)
        merged, done = self._either_way(steady, steady.batches, steady.step), {0}
        entered = {flag: self._either_way(state, steady.batches, is_first=True) for flag, state in entries.items()}
        while left := sorted((waiting := waiting | self._states).keys() - done):
            done.add(number := left[0])
            own = self._either_way(waiting[number], steady.batches)
            merged = self._selected(self._is_in(number), own, merged)
        for flag, own in entered.items():
            merged = self._selected(self._is_in(0, flag), own, merged)
        return merged

    def evaluations(
        self, steady: Phase, entries: Mapping[str, Phase], evaluations: Evaluations
    ) -> Iterator[tuple[str, Recorded]]:
        """Yields each evaluation, in any state that a step can leave."""
        states = [(self._is_in(number), state) for number, state in self._states.items() if number]
        states += [(self._is_in(0, flag), state) for flag, state in entries.items()]
        for name, each in evaluations.items():
            merged = steady.evaluated[name]
            for condition, state in states:
                own = _failing(merged)
                with contextlib.suppress(BadInput):
                    with self._resumed(state):
                        recorded = self._recorder.evaluate(*each, state.moment)
                    own = recorded
                merged = self._selected(condition, own, merged)
            yield name, merged

    def _begin(self, steady: Phase) -> None:
        with self._resumed(steady), self._recorder.at(steady.moment):
            moment = steady.moment._replace(snapshot=self._recorder.session.snapshot())
        self._states, self._recordings = {0: replace(steady, moment=moment)}, 0

    def _either_way(
        self,
        state: Phase,
        batches: Batches,
        recorded: Recorded | None = None,
        skipped: tuple[int, ...] = (),
        is_first: bool = False,
    ) -> Recorded:
        """Returns a step that has skipped at some forks, and may skip at any later one."""
        merged = _leading_to(0, recorded) if recorded else self._record(state, batches, skipped, is_first)
        for fork, is_skipped in sorted(merged.forks.items(), reverse=True):
            if fork > max(skipped, default=-1):
                other = self._either_way(state, batches, None, (*skipped, fork), is_first)
                merged = self._selected(is_skipped, other, merged)
        return merged

    def _record(self, state: Phase, batches: Batches, skipped: tuple[int, ...], is_first: bool) -> Recorded:
        """What cannot be recorded ends only a run that comes to it. In eager PyTorch, it may raise an error too."""
        recorder, steady = self._recorder, self._states[0]
        self._recordings += not is_first
        if self._recordings > _MOST_RECORDINGS or len(skipped) > _MOST_STATES:
            return _failing(_leading_to(0, steady.step))
        try:
            with self._resumed(state), recorder.at(state.moment):
                recorded, moment = recorder.step(batches, skipped), recorder.moment()
                if not is_first and recorder.needs_more_state(state.moment, batches):
                    raise MoreState
                reached = recorder.session.snapshot()
        except BadInput:
            return _failing(_leading_to(0, steady.step))
        for number, known in self._states.items():
            if not differences(known.moment, moment):
                return _leading_to(number, recorded)
        types = [{(name, x.shape, x.dtype) for name, x in each.state.items()} for each in (recorded, steady.step)]
        if len(self._states) >= _MOST_STATES or not types[0] <= types[1]:
            return _failing(_leading_to(0, steady.step))
        self._count += 1
        self._states[self._count] = Phase(batches, recorded, moment, {}, variables=Overlay.back_to(reached))
        recorder.varying.extend(old for old, _ in _changes(steady.moment, moment) if type(old.was) in (bool, str))
        return _leading_to(self._count, recorded)

    def _is_in(self, number: int, name: str = STATE_OF_PYTHON) -> Value:
        with self._resumed(self._states[0]):
            leaf = self._recorder.inputs["state", name, (), np.dtype(np.int32)]
            return self._replay.value(self._replay.tensor(leaf) == number)

    def _selected(self, condition: Value, one: Recorded, other: Recorded) -> Recorded:
        """Returns `one` if a condition holds, and else `other`. A leaf or a metric that `one` lacks is zero."""

        def completed(own: dict[str, Value], like: dict[str, Value]) -> dict[str, Value]:
            def zeros(value: Value) -> Value:
                return self._replay.value(self._replay.tensor(value).new_zeros(value.shape))

            return {name: own.get(name) or zeros(value) for name, value in like.items()}

        with self._resumed(self._states[0]):
            state, metrics = other.state | one.state, other.metrics
            one = replace(one, state=completed(one.state, state), metrics=completed(one.metrics, metrics))
            other = replace(other, state=completed(other.state, state))
            try:
                return selected(self._replay, condition, one, other)
            except BadInput:
                return selected(self._replay, condition, _failing(other), other)


def _leading_to(number: int, recorded: Recorded) -> Recorded:
    return replace(recorded, state=recorded.state | {STATE_OF_PYTHON: constant(np.array(number, np.int32))})


def _failing(recorded: Recorded) -> Recorded:
    return replace(recorded, checks={_LOST: [constant(np.array(False))]}, forks={})


def _changes(one: Moment, other: Moment) -> list[Change]:
    return [each for each in changes_between(one.snapshot, other.snapshot) if not each.after.group.is_in_cache]


def differences(one: Moment, other: Moment, ignored: tuple[str, ...] = ()) -> list[str]:
    """Returns the variables and constants that differ between two moments, but for paths with some prefixes."""
    number = Numbering()
    constants = [{(name, number(value)) for name, value in each.constants.items()} for each in (one, other)]
    paths = [each.after.path for each in _changes(one, other) if not each.after.path.startswith(ignored)]
    return [*paths, *sorted({name for name, _ in constants[0] ^ constants[1]} | one.slots.keys() ^ other.slots.keys())]
