"""Merges the recordings of the first step and of a later one into one program.

A first step is special in PyTorch, because state is made lazily. With momentum, SGD computes

    first:  buffer = gradient                     later:  buffer = 0.9 * buffer + gradient

The two graphs are walked together from their results, and wherever they part, a select chooses between them. This is
anti-unification. All that they share, such as the forward and the backward pass, is computed once. Adam needs no select
at all: where its first step has zeros, a later one has a leaf of the state, and so that leaf starts as zeros.
"""

from collections.abc import Collection, Hashable, Mapping
from functools import cache
from typing import Any

import jax

from meshcut.frontend.torch.symbolic.recordings import ON_DEMAND, Numbering, calls_behind
from meshcut.frontend.torch.symbolic.values import Call, Origin, Routine, Value


class Merge:
    """Values that equal `first` if `is_first` holds, and otherwise `later`. `lazy` are inputs that only `later` has."""

    def __init__(
        self, first: Mapping[str, Value], later: Mapping[str, Value], lazy: Collection[Call], is_first: Value
    ) -> None:
        self.initial: dict[Call, Value] = {}
        """The constants with which some of the lazy inputs must start."""
        self.selects = 0
        self._lazy, self._is_first, self._number = lazy, is_first, Numbering()
        self._number.add([*first.values(), *later.values()])
        self._in_first = {self._number.of_call(call) for call in calls_behind(first.values())}
        self._in_later = {self._number.of_call(call): call for call in reversed(calls_behind(later.values()))}
        self._only_first: dict[Call, Call] = {}
        self._merged: dict[tuple[int, Call], Call] = {}
        self._selected: dict[Hashable, Value] = {}
        for one, other in self._aligned_calls([(first[name], value) for name, value in later.items()]):
            operands = [self._merge(*pair) for pair in zip(one.operands, other.operands, strict=True)]
            is_same = all(new is old for new, old in zip(operands, other.operands, strict=True))
            self._merged[self._number.of_call(one), other] = other if is_same else _like(other, operands, other.serial)
        self.results = {name: self._merge(first[name], value) for name, value in later.items()}

    def _aligned_calls(self, waiting: list[tuple[Value, Value]]) -> list[tuple[Call, Call]]:
        """Returns the pairs of calls that do the same to other operands, in the order of the later step."""
        found: dict[tuple[int, Call], tuple[Call, Call]] = {}
        while waiting:
            one, other = waiting.pop()
            if (key := (self._number.of_call(one.call), other.call)) not in found and self._are_aligned(one, other):
                found[key] = one.call, other.call
                waiting += zip(one.call.operands, other.call.operands, strict=True)
        return sorted(found.values(), key=lambda pair: pair[1].serial)

    def _are_aligned(self, one: Value, other: Value) -> bool:
        """If both steps compute one of the two, it is the same routine only by chance, and the walk would go astray."""
        is_shared = self._number(one)[0] in self._in_later or self._number(other)[0] in self._in_first
        is_alike = one.call.routine is other.call.routine is not None and one.index == other.index
        return is_alike and not is_shared

    def _merge(self, one: Value, other: Value) -> Value:
        number = self._number(one)
        if number == self._number(other):
            return other
        if one.index == other.index and (merged := self._merged.get((number[0], other.call))):
            return other if merged is other.call else _result(merged, other)
        may_start_so = other.call in self._lazy and self._number.is_constant(one)
        if may_start_so and self._number(self.initial.setdefault(other.call, one)) == number:
            return other
        if (key := (number, other.call, other.index)) not in self._selected:
            operands = [self._is_first, self._rebuilt(one), other]
            origin = other.call.origin if other.call.routine else Origin()
            call = Call(_select(other.shape, other.dtype), operands, origin, ON_DEMAND, False, None)  # type: ignore[arg-type]
            self._selected[key] = Value(call, 0, other.shape, other.dtype)
            self.selects += 1
        return self._selected[key]

    def _rebuilt(self, value: Value) -> Value:
        """Returns a value of the first step, computed from the later step's values wherever that has them too."""

        def counterpart(call: Call) -> Call | None:
            return self._in_later.get(self._number.of_call(call)) or self._only_first.get(call)

        def moved(each: Value) -> Value:
            return _result(counterpart(each.call) or each.call, each)

        for call in calls_behind([value], lambda call: call.routine is None or counterpart(call) is not None):
            self._only_first[call] = _like(call, [moved(each) for each in call.operands], ON_DEMAND)
        return moved(value)


def _like(call: Call, operands: list[Value], serial: Any) -> Call:
    return Call(call.routine, operands, call.origin, serial, False, None)


def _result(call: Call, like: Value) -> Value:
    return Value(call, like.index, like.shape, like.dtype)


@cache
def _select(shape: tuple[int, ...], dtype: Any) -> Routine:
    types = [jax.ShapeDtypeStruct((), bool), *[jax.ShapeDtypeStruct(shape, dtype)] * 2]
    return Routine(lambda *operands: [jax.lax.select(*operands)], types)
