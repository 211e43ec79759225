"""Translates what a caller gives an open run of a PyTorch job. A function takes the model in place of the state.

It is recorded as `evaluate` is: in eval mode, without gradients, and with whatever it changes put back.
"""

from collections import Counter
from collections.abc import Callable, Hashable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import cache, partial
from typing import Any

import jax
import numpy as np
import torch
import xxhash

from meshcut.errors import BadInput
from meshcut.frontend.torch.batches.batch_layout import OTHER_LAYOUT
from meshcut.frontend.torch.batches.delivery import ARRAYS, Batches, dtype_in_step, map_leaves
from meshcut.frontend.torch.recording.program import Program, evaluation_key
from meshcut.frontend.torch.recording.recorded import Phase
from meshcut.frontend.torch.recording.recorded_run import RecordedRun
from meshcut.frontend.torch.recording.tape import Tape
from meshcut.frontend.torch.recording.wall import Wall
from meshcut.frontend.torch.symbolic import wide
from meshcut.frontend.torch.symbolic.dtypes import tensor_of, to_numpy
from meshcut.frontend.torch.symbolic.unsent import hidden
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
            result = function(model, *given[0], **given[1])
            returned.kinds = map_leaves(lambda _, leaf: _kind(leaf), result, private=hidden)
            return result

        self.title = run.__name__ = getattr(function, "__name__", "the function")
        with recorded_run.resumed(phase):
            self.recorded = recorded_run.recorder.evaluate(run, arguments, phase.moment)
        self.function, self.number, self.kinds = function, phase.batches.number, returned.kinds
        self._tape_in = cache(Tape(recorded_run, phase, arguments, self.recorded, run).in_phase)
        self._layout = recorded_run.recorder.layouts[arguments]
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


class _Kinds:
    """Takes the form of a function's results out of its recording. No snapshot looks into Meshcut's own objects."""

    kinds: Any = None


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
        given, phase = Batches(lambda _: (args, kwargs), "arguments"), self._wall().recorded_run.after(step)
        signature = repr(map_leaves(_describe, given.first))
        draw = self._next_draw(title, arrays := given(0), step)
        recording = cache(partial(self._recording, phase, given, arrays, (signature, phase.batches.number)))
        return Arguments((arrays, *draw), signature, lambda function: self._translate(recording(function)), recording)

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

    def _next_draw(self, title: str, arrays: dict[str, Any], step: int) -> tuple[np.uint32, np.uint32]:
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
            recorded = Program(self._wall().recorded_run, recording.number, {"call": recording.recorded})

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


def _restore(kinds: Any, results: tuple[dict[str, np.ndarray], dict[str, np.ndarray]]) -> Any:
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
