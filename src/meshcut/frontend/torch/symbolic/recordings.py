"""Compares recorded graphs of calls (values.py), and turns them into JAX code as often as it is asked for."""

import math
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping
from typing import Any, TypeVar

import jax
import numpy as np
import xxhash
from jax.extend import source_info_util

from meshcut.frontend.torch.symbolic import values
from meshcut.frontend.torch.symbolic.values import Call, Value, run

Key = TypeVar("Key")
ON_DEMAND = math.inf
"""The serial number of a call that is emitted only just before the first call that needs it."""


def placeholder(shape: Iterable[int], dtype: Any) -> Value:
    """Returns an input of a recording, which `emit` is given an array for."""
    return values.given(jax.ShapeDtypeStruct(tuple(shape), dtype))


def is_input(call: Call) -> bool:
    """Tells whether a call stands for a placeholder."""
    return call.routine is None and isinstance(call.arrays[0], jax.ShapeDtypeStruct)


def calls_behind(results: Iterable[Value], is_done: Callable[[Call], bool] = lambda call: False) -> list[Call]:
    """Returns the calls that some values need, each after its operands and otherwise in the order of recording."""
    needed: dict[Call, None] = {}
    waiting = [each.call for each in results]
    while waiting:
        if (call := waiting.pop()) not in needed and not is_done(call):
            needed[call] = None
            waiting += [operand.call for operand in call.operands]
    ordered = []
    for last in sorted(needed, key=lambda call: call.serial):
        waiting = [last] if last in needed else []
        while waiting:
            if missing := [each.call for each in waiting[-1].operands if each.call in needed]:
                waiting.append(missing[0])
            else:
                del needed[call := waiting.pop()]
                ordered.append(call)
    return ordered


def emit(results: Mapping[Key, Value], inputs: Callable[[Call], Any], merges_scalars: bool = False) -> dict[Key, Any]:
    """Computes some values in JAX. `inputs` gives the array for each placeholder that they need.

    With `merges_scalars`, equal arithmetic on scalars is done once. Arrays are never merged, since each copy may be
    sharded, recomputed or loaded in a way of its own.
    """
    arrays: dict[Call, Any] = {}
    calls, outer = calls_behind(results.values()), source_info_util.current_name_stack()
    for call in calls:
        if call.routine is None:
            arrays[call] = [inputs(call)] if is_input(call) else call.arrays
    scalars: dict[Hashable, Any] = {}
    with jax.enable_x64():
        for call in filter(lambda call: call.routine, calls):
            assert call.routine
            operands = [arrays[each.call][each.index] for each in call.operands]
            if (key := (call.routine, *map(id, operands))) not in scalars:
                with source_info_util.user_context(call.origin.traceback, name_stack=outer + call.origin.names):
                    arrays[call] = run(call, operands)
                if merges_scalars and not any(each.shape for each in (*operands, *arrays[call])):
                    scalars[key] = arrays[call]
            else:
                arrays[call] = scalars[key]
    return {key: arrays[value.call][value.index] for key, value in results.items()}


class Numbering:
    """Gives two values the same number if they are the same function of the same inputs. This is value numbering."""

    def __init__(self, equal_inputs: Mapping[Call, Hashable] | None = None) -> None:
        """Placeholders with the same entry in `equal_inputs` are taken to be equal."""
        self._equal_inputs = equal_inputs or {}
        self._numbers: dict[Call, int] = {}
        self._by_key: dict[Hashable, int] = {}
        self._has_inputs: set[Call] = set()

    def __call__(self, value: Value) -> tuple[int, int]:
        if value.call not in self._numbers:
            self.add([value])
        return self._numbers[value.call], value.index

    def copy(self) -> "Numbering":
        """Returns a numbering that goes on from here by itself."""
        other = Numbering(self._equal_inputs)
        other._numbers, other._by_key, other._has_inputs = dict(self._numbers), dict(self._by_key), {*self._has_inputs}
        return other

    def add(self, results: Iterable[Value]) -> None:
        """Numbers many values at once."""
        for call in calls_behind(results, self._numbers.__contains__):
            key: Hashable = self._equal_inputs.get(call, call)
            if call.routine:
                key = call.routine, *[(self._numbers[each.call], each.index) for each in call.operands]
            elif not is_input(call):
                key = constant_key(call.arrays[0])
            self._numbers[call] = self._by_key.setdefault(key, len(self._by_key))
            if is_input(call) or any(each.call in self._has_inputs for each in call.operands):
                self._has_inputs.add(call)

    def of_call(self, call: Call) -> int:
        """Returns the number of a call that a numbered value needs."""
        return self._numbers[call]

    def is_constant(self, value: Value) -> bool:
        """Tells whether no placeholder feeds a value."""
        self(value)
        return value.call not in self._has_inputs

    def differences(self, one: Iterable[Value], other: Iterable[Value]) -> Iterator[Call]:
        """Yields the calls behind `other` that have no equal behind `one`, the earliest first."""
        self.add([*(one := list(one)), *(other := list(other))])
        known = {self._numbers[call] for call in calls_behind(one)}
        return (call for call in calls_behind(other) if call.routine and self._numbers[call] not in known)


def constant_key(array: Any) -> Hashable:
    """Returns what two arrays have in common only if they are equal."""
    is_key = jax.dtypes.issubdtype(array.dtype, jax.dtypes.prng_key)
    with jax.core.eval_context():
        data = np.asarray(jax.random.key_data(array) if is_key else array)
    return array.dtype, array.shape, xxhash.xxh3_128_digest(data.tobytes())
