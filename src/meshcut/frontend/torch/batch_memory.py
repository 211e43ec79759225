"""Refuses a step that depends on sharing memory with `batch`. In the eager loop it does, but in a run it gets copies.

A step may write to a tensor that `batch` makes or refills each time. If `batch` hands out the same memory again, as
with a slice of a dataset, a second pass would see the write. That is allowed only where it would not matter, as with
`labels[labels == pad] = -100`: the step uses only the written tensor, no position matters, and
writing once more changes nothing.
"""

from collections.abc import Callable, Mapping
from itertools import permutations
from typing import Any

import jax
import numpy as np
import torch

from meshcut.frontend.torch import private, wide
from meshcut.frontend.torch.batches import leaves_of
from meshcut.frontend.torch.changes import definition_of
from meshcut.frontend.torch.holders import bytes_of, hash_of_bytes
from meshcut.frontend.torch.recorded import Inputs, Phase
from meshcut.frontend.torch.recordings import calls_behind, emit, is_input
from meshcut.frontend.torch.refusals import Crossing, Untraceable

_REMEDY = "Have `batch` return a clone(), or take one in the step."


class BatchMemory:
    """Judges one phase's step. `raw` returns a batch as the user's function does."""

    def __init__(self, phase: Phase, inputs: Inputs, raw: Callable[[int], Any]) -> None:
        self._step = phase.step
        self._leaves = {x.call: key[1] for key, x in inputs.items() if key[0] == "batch"}
        self._reused: list[str] = []
        self._lasting: set[str] = set()
        """The leaves that are slices of the data."""
        if self._step.writes or self._step.keeps:
            self._reused = self._find_reused(phase, raw)
        written = {name: self._step.writes[name] for name in self._reused}
        ends = {value.call for value in written.values()}
        read = {self._leaves.get(call) for call in calls_behind(self._step.values * bool(ends), ends.__contains__)}
        for name, value in written.items():
            sources = {self._leaves.get(call) for call in calls_behind([value]) if is_input(call)}
            if name in read or not sources <= self._lasting:
                raise self._refusal(name, "which `batch` returns again later")
        self._write = jax.jit(lambda arrays: emit(written, lambda call: arrays[self._leaves[call]]))
        self._sources = {self._leaves[x]: x.arrays[0].dtype for x in calls_behind(written.values()) if is_input(x)}

    def _find_reused(self, phase: Phase, raw: Callable[[int], Any]) -> list[str]:
        def state(tensor: torch.Tensor) -> Any:
            return private.version_of(tensor), hash_of_bytes(bytes_of(tensor))

        number = phase.batches.number
        first = {name: x for name, x in leaves_of(raw(number)).items() if torch.is_tensor(x)}
        read = {self._leaves.get(call) for call in calls_behind(self._step.values)}
        for name, other in permutations(first, 2):
            if name in self._step.writes and other in read and _share(first[name], first[other]):
                raise self._refusal(name, f'which shares its memory with "{other}"')
        states, again = {name: state(x) for name, x in first.items()}, leaves_of(raw(number))
        same = [name for name in first if _share(first[name], again[name])]
        if {*self._step.writes, *self._step.keeps}.isdisjoint(same):
            return []
        raw(number + 1)
        refilled = {name for name in same if state(first[name]) != states[name]}
        self._lasting = set(same) - refilled
        for name in refilled & self._step.writes.keys():
            if not _is_filled_whole(bytes_of(first[name]), lambda: raw(number)):
                raise self._refusal(name, "of which `batch` fills only a part anew")
        if kept := sorted(refilled & self._step.keeps):
            reason = f'The step keeps the batch\'s tensor "{kept[0]}", which `batch` then overwrites.'
            raise Crossing("\n".join([reason, *definition_of(phase.batches.function), _REMEDY]))
        return [name for name in self._step.writes if name in same and name not in refilled]

    def require_harmless(self, arrays: Mapping[str, Any]) -> None:
        """Refuses a batch that the step would change again in a second pass, or where it overlaps another."""
        if self._reused:
            with jax.core.eval_context(), jax.default_device("cpu"), jax.enable_x64():
                given = {name: wide.converted(wide.join(name, x, arrays), x) for name, x in self._sources.items()}
                twice = self._write(given | (once := self._write(given)))
                shifted = self._write({name: np.roll(np.asarray(x), 1) for name, x in given.items()})
            for name in self._reused:
                results = once[name], twice[name], np.roll(np.asarray(shifted[name]), -1)
                if len({np.asarray(each).tobytes() for each in results}) > 1:
                    raise self._refusal(name, "which `batch` returns again later")

    def _refusal(self, name: str, why: str) -> Crossing:
        what = f'the batch\'s tensor "{name}"' if name else "the batch's tensor"
        reason = f"The step writes to {what}, {why}. In a run it has only a copy."
        return Crossing(str(Untraceable(reason, _REMEDY).at(self._step.writes[name].call.origin.traceback)))


def _is_filled_whole(memory: np.ndarray, fill: Callable[[], object]) -> bool:
    fill()
    filled = memory.copy()
    try:
        memory ^= 1
        fill()
        return np.array_equal(memory, filled)
    finally:
        memory[...] = filled


def _share(one: torch.Tensor, other: torch.Tensor) -> bool:
    return np.shares_memory(bytes_of(one), bytes_of(other))
