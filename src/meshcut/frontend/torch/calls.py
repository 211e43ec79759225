"""Translates what a caller gives an open run of a PyTorch job. A function takes the model in place of the state.

It is recorded as `evaluate` is: in eval mode, without gradients, and with whatever it changes put back.
"""

from collections import Counter
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import cache, partial
from typing import Any

import jax
import numpy as np
import torch
import xxhash

from meshcut.errors import BadInput
from meshcut.frontend.torch import private
from meshcut.frontend.torch.batches.batch_layout import OTHER_LAYOUT
from meshcut.frontend.torch.batches.delivery import ARRAYS, Batches, deliver, dtype_in_step, leaves_of, map_leaves
from meshcut.frontend.torch.recording.program import Program, evaluation_key
from meshcut.frontend.torch.recording.recorded import Phase
from meshcut.frontend.torch.recording.recorded_run import RecordedRun
from meshcut.frontend.torch.recording.tape import Tape
from meshcut.frontend.torch.recording.wall import Wall
from meshcut.frontend.torch.state.heap import Snapshot
from meshcut.frontend.torch.symbolic import values, wide
from meshcut.frontend.torch.symbolic.dtypes import array_of, tensor_of, to_numpy
from meshcut.frontend.torch.symbolic.recordings import calls_behind, emit, is_input
from meshcut.frontend.torch.symbolic.unsent import hidden
from meshcut.frontend.torch.tracing.pauses import Answer, Paused, Pauses
from meshcut.frontend.torch.tracing.prints import PRINTED
from meshcut.frontend.torch.tracing.replay import Replay
from meshcut.frontend.torch.tracing.sampling import trimmed
from meshcut.job.calls import Arguments, Translated
from meshcut.system.garbage import without_garbage_collection

_MOST_RECORDINGS = 16
_STREAMS = 1 << 18
"""Calls are counted in at most this many streams, so that a loop which takes no step does not grow."""


class _Recording:
    """A function, as it is recorded for one kind of arguments and for what its variables hold."""

    def __init__(
        self, recorded_run: RecordedRun, phase: Phase, function: Callable[..., Any], arguments: Batches
    ) -> None:
        returned = self._returned = _Kinds()

        def run(model: Any, given: Any) -> Any:
            args, kwargs, *answers = given
            answers += [map_leaves(partial(_known, recorded_run.replay), each) for each in returned.answers]
            result = Pauses(recorded_run.replay, answers).run(lambda: function(model, *args, **kwargs))
            returned.kinds = map_leaves(lambda _, leaf: _kind(leaf), result, private=hidden)
            return result

        self.title = run.__name__ = getattr(function, "__name__", "the function")
        with recorded_run.resumed(phase):
            self.recorded = recorded_run.recorder.evaluate(run, arguments, phase.moment)
        if isinstance(returned.kinds, Paused):  # The run that gets to the function's end makes all its prints.
            metrics = {name: x for name, x in self.recorded.metrics.items() if not name.startswith(PRINTED)}
            self.shown = replace(self.recorded, metrics=metrics, prints=[])
        else:
            self.shown = self.recorded
        self.function, self.number, self.kinds = function, phase.batches.number, returned.kinds
        self._tape_in = cache(Tape(recorded_run, phase, arguments, self.recorded, run).in_phase)
        self._run, self._layout = recorded_run, recorded_run.recorder.layouts[arguments]
        self.phase = phase
        """The latest phase in which the function has been seen to do this."""

    def suits(self, arrays: Mapping[str, Any]) -> bool:
        """Tells whether some arguments have whatever a library has read from the recorded ones, such as no padding."""
        return self._layout.is_shared_by(arrays, self.recorded.checks.get(OTHER_LAYOUT, []))

    def find_repeated(self, given: Any, phase: Phase, candidates: list["_Recording"]) -> "_Recording | None":
        """Runs the function's Python again, and returns the one among its recordings that it repeats."""
        with suppress(BadInput):  # A new recording will say what is wrong.
            again, kinds = self._tape_in(phase).rerun(given), repr(self._returned.kinds)
            alike = (each for each in candidates if repr(each.kinds) == kinds)
            return next((each for each in alike if each._tape_in(phase).is_repeated_by(again)), None)
        return None

    def finish_on_host(self, given: Any, answer: Answer) -> list[Any]:
        """Goes on from a pause. Returns a list with the function's result, or an empty one if that needs the state."""
        before, self._returned.answers = Snapshot(self._run.roots() | {"function": self.function}), [answer]
        try:
            again, kinds = self._tape_in.__wrapped__(self.phase).rerun(given), self._returned.kinds
        except BadInput:  # A recording will say what is wrong.
            return []
        finally:
            self._returned.answers = []
            before.restore()
        leaves, inputs = leaves_of(deliver(given)), self._run.recorder.inputs.items()
        arguments = {x.call: leaves.get(key[1]) for key, x in inputs if key[0] == "batch"}
        if again.prints or any(is_input(call) and call not in arguments for call in calls_behind(again.values)):
            return []

        def argument(call: values.Call) -> Any:
            return array_of(torch.as_tensor(arguments[call])).astype(call.arrays[0].dtype)

        arrays = emit(dict(enumerate(again.values)), argument)
        found = iter(map(np.array, arrays.values()))
        results = {name: next(found) for name in again.metrics}
        checks = {text: all([next(found) for _ in each]) for text, each in again.checks.items()}
        return [_restore(kinds, (results, checks))]


class _Kinds:
    """Takes the form of a function's results out of its recording. No snapshot looks into Meshcut's own objects."""

    kinds: Any = None
    answers: Sequence[Answer] = ()
    """The answers of `generate` that are given to the function as constants."""


def _known(replay: Replay, _: str, leaf: Any) -> Any:
    with private.without_modes(), private.without_function_modes():
        array = None if leaf is None else array_of(leaf)
    return None if array is None else replay.tensor(values.constant(array))


class TorchDialect:
    """Takes and gives tensors, in any nest of containers."""

    def __init__(self, wall: Callable[[], Wall]) -> None:
        self._wall, self._recordings = wall, list[tuple[Hashable, _Recording]]()
        self._step, self._calls = 0, Counter[int]()

    @contextmanager
    def opened(self) -> Iterator[None]:
        """The caller makes batches too, so it sees the settings that `make` has changed, such as a side for padding."""
        with (wall := self._wall()).as_recorded(), wall.recorded_run.start.variables.shown():
            settings = wall.recorded_run.variables.plain_values()
        with settings.shown(), wall.stand_ins.placed():
            yield

    def batch(self, given: Any, step: int) -> dict[str, Any]:
        wall = self._wall()
        arrays = wall.recorded_run.phase_of(step).batches.flatten(given, "The batch")
        wall.confirm(given, step, "this batch")
        return arrays | wall.scheduled(step)

    def tensor(self, array: Any) -> torch.Tensor:
        return tensor_of(array, copy=False)

    def arguments(self, args: tuple[Any, ...], kwargs: dict[str, Any], title: str, step: int) -> Arguments:
        self._wall().move_schedule(step)
        phase = self._wall().recorded_run.after(step)
        return self._arguments((args, kwargs), phase, partial(self._next_draw, title, step))

    def _arguments(self, tree: tuple[Any, ...], phase: Phase, draw: Callable[[dict[str, Any]], Any]) -> Arguments:
        """`tree` has the positional and the named arguments, and then the answers of `generate` so far."""
        given = Batches(lambda _: tree, "arguments")
        signature, arrays = repr(map_leaves(_describe, tree)), given(0)
        drawn = draw(arrays)
        recording = cache(partial(self._recording, phase, given, arrays, (signature, phase.batches.number)))

        def go_on(function: Callable[..., Any], result: Any) -> Any:
            if not isinstance(result, Paused):
                return result
            answer = trimmed(result)
            with self._wall().as_recorded():
                finished = recording(function).finish_on_host(tree, answer)
            return finished[0] if finished else self._arguments((*tree, answer), phase, lambda _: drawn)

        return Arguments((arrays, *drawn), signature, lambda x: self._translate(recording(x)), recording, go_on)

    def _recording(
        self, phase: Phase, given: Batches, arrays: Mapping[str, Any], signature: Hashable, function: Callable[..., Any]
    ) -> _Recording:
        """Returns a recording that stands for what the function would do now. It is a new one if it has to be."""
        with (wall := self._wall()).as_recorded():
            known = [each for key, each in self._recordings if (key, each.function) == (signature, function)]
            known = [each for each in known if each.suits(arrays)]
            found = known[0] if known else None
            if found and not (wall.is_pure and found.phase is phase):
                found = found.find_repeated(given.first, phase, known)
            found = found or _Recording(wall.recorded_run, phase, function, given)
            found.phase = phase
        others = (entry for entry in self._recordings if entry[1] is not found)
        self._recordings = [(signature, found), *others][:_MOST_RECORDINGS]
        return found

    def _next_draw(self, title: str, step: int, arrays: dict[str, Any]) -> tuple[np.uint32, np.uint32]:
        """Returns a call's stream of random numbers, and its place in that stream since the last step.

        Only like calls share a stream, since a resumed loop does not repeat others, such as an evaluation.
        """
        if step != self._step:
            self._step, self._calls = step, Counter()
        hasher = xxhash.xxh3_64(title.encode())
        for array in arrays.values():
            hasher.update(np.ravel(array).view(np.uint8).data)
        self._calls[stream := hasher.intdigest() % _STREAMS] += 1
        return np.uint32(stream), np.uint32(self._calls[stream])

    def _translate(self, recording: _Recording) -> Translated:
        with jax.core.eval_context(), without_garbage_collection():
            recorded = Program(self._wall().recorded_run, recording.number, {"call": recording.shown})

        def in_jax(state: dict[str, Any], arrays: dict[str, Any], stream: Any, place: Any) -> Any:
            program = recorded.sharing_counters(state)
            if missing := sorted(name for name in program.dtypes if name not in state):
                raise BadInput(f"{recording.title} reads {missing[0]}, which no step keeps. Make it a buffer.")
            key = jax.random.fold_in(evaluation_key(state), stream)
            return program.apply(state, arrays, jax.random.fold_in(key, place))

        return Translated(in_jax, partial(_restore, recording.kinds))


def _describe(_: str, leaf: Any) -> Any:
    """Returns what the recording depends on. Of an object that has no literal, that is its identity."""
    if isinstance(leaf, ARRAYS):
        return type(leaf) in (bool, int, float), tuple(getattr(leaf, "shape", ())), dtype_in_step(leaf)
    if isinstance(leaf, str | bytes | torch.dtype | None):
        return leaf
    raise BadInput(f"An argument holds a {type(leaf).__name__}. Give tensors and numbers, and close over the rest.")


def _kind(leaf: Any) -> Any:
    return leaf.dtype if isinstance(leaf, torch.Tensor) else leaf if leaf is None else type(leaf)


def _restore(kinds: Any, results: tuple[dict[str, Any], dict[str, Any]]) -> Any:
    """Returns the results as eager PyTorch would, or raises the error that it would."""
    arrays, checks = jax.tree.map(np.asarray, results)
    if failed := [message for message, holds in checks.items() if not holds]:
        raise BadInput(f"In eager PyTorch this call would fail: {failed[0]}.")

    def restored(name: str, kind: Any) -> Any:
        if isinstance(kind, torch.dtype) and wide.EXACT + name in arrays:
            return tensor_of(arrays[wide.EXACT + name].reshape(-1).view(to_numpy(kind)).reshape(arrays[name].shape))
        if isinstance(kind, torch.dtype):
            return tensor_of(arrays[name]).to(kind)
        return kind and (arrays[name] if kind is np.ndarray else arrays[name].item())

    return map_leaves(restored, kinds)
