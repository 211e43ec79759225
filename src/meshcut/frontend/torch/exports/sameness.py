"""Says whether two recorded values are equal, though different calls have made them.

A loader cuts, joins and casts the arrays that it reads, as when it stacks experts. So every source gets a range of
addresses, one for each element, and an array is known by the addresses that it holds. With a leaf of 4 by 3 at
address 0, both the leaf and the stack of its four rows are the single run [0, 12).
"""

import itertools
import math
from bisect import bisect_right
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from functools import cache
from typing import Any, NamedTuple

import jax.numpy as jnp
import numpy as np
from jax.extend.core import Literal

from meshcut.frontend.torch.symbolic.recordings import calls_behind, constant_key, is_input
from meshcut.frontend.torch.symbolic.values import Call, Routine, Value

Box = Sequence[tuple[int, int]]
Run = tuple[int, int]
"""The start and the stop of some consecutive addresses."""
Bits = tuple[int, int]
"""How many bits a float has for its exponent, and how many for its mantissa."""

_MOST_RUNS = 1 << 16
"""An array that is cut more finely counts as computed, so it is equal only to one that the same calls have made."""
_RESHAPES = ("reshape", "squeeze", "broadcast_in_dim", "copy")


class _Computed(Exception):
    """A call does more than cut, join and cast."""


class Elements(NamedTuple):
    """Says where each element of an array comes from, in row-major order."""

    runs: tuple[Run, ...]
    bits: Bits | None
    """The precision that can hold all the elements, if they are floats."""
    roundings: tuple[Bits, ...] = ()
    """The casts that have lost digits."""

    def cast(self, dtype: Any) -> "Elements":
        """Returns the elements as a float of another precision holds them. Others stay as they are."""
        return self.rounded(_bits(dtype))

    def rounded(self, bits: Bits | None) -> "Elements":
        if not (bits and self.bits):
            return self
        kept = min(bits[0], self.bits[0]), min(bits[1], self.bits[1])
        return self if kept == self.bits else Elements(self.runs, kept, (*self.roundings, bits))

    def box(self, shape: Sequence[int], box: Box) -> "Elements":
        """Returns a box of an array of this shape."""
        return self.at(_positions(shape, box))

    def at(self, positions: Iterable[Run]) -> "Elements":
        """Returns the elements at some runs of positions."""
        offsets = [0, *itertools.accumulate(stop - start for start, stop in self.runs)]
        found = []
        for start, stop in positions:
            while start < stop:
                index = bisect_right(offsets, start) - 1
                end, shift = min(stop, offsets[index + 1]), self.runs[index][0] - offsets[index]
                found.append((start + shift, end + shift))
                start = end
        return self._replace(runs=_merged(found))


class Sameness:
    """Gives equal `Elements` to equal values. `inputs` returns those of a placeholder, or None if it stands alone."""

    def __init__(self, inputs: Callable[[Call], Elements | None] = lambda _: None, sees_through: bool = True) -> None:
        """Without `sees_through`, every call counts as computed, which is quicker for a whole forward pass."""
        self._inputs, self._sees_through = inputs, sees_through
        self._results: dict[Call, list[Elements]] = {}
        self._sources: dict[Hashable, Elements] = {}
        self._free = 0

    def source(self, name: Hashable, like: Any) -> Elements:
        """Returns the elements of an array that nothing is known of, but for its name, shape and dtype."""
        if name not in self._sources:
            start, self._free = self._free, self._free + math.prod(like.shape) + 1
            self._sources[name] = Elements(_merged([(start, self._free - 1)]), _bits(like.dtype))
        return self._sources[name]

    def __call__(self, value: Value) -> Elements:
        for call in calls_behind([value], self._results.__contains__):
            self._results[call] = self._of_call(call)
        return self._results[value.call][value.index]

    def first_difference(self, one: Sequence[Value], other: Sequence[Value]) -> Call | None:
        """Returns the earliest call behind `other` that has no equal behind `one`. Both must have been compared."""
        known = {each for call in calls_behind(one) for each in self._results[call]}
        calls = (call for call in calls_behind(other) if call.routine)
        return next((call for call in calls if known.isdisjoint(self._results[call])), None)

    def _of_call(self, call: Call) -> list[Elements]:
        if not call.routine:
            name = call if is_input(call) else constant_key(call.arrays[0])
            return [self._inputs(call) or self.source(name, call.arrays[0])]
        operands = tuple(self._results[each.call][each.index] for each in call.operands)
        if self._sees_through or _only_copies(call.routine):
            try:
                return _arranged(call.routine.jaxpr.jaxpr, operands)
            except _Computed:
                pass
        code = _code_of(call.routine)
        return [self.source((code, operands, index), like) for index, like in enumerate(call.routine.results)]


def is_copy(value: Value, original: Value) -> bool:
    """Tells whether a value was only copied from another, without looking at what made that one."""
    while value is not original and value.call.routine and _only_copies(value.call.routine):
        if len(value.call.operands) != 1 or value.call.operands[0].shape != value.shape:
            break
        value = value.call.operands[0]
    return value is original


def _arranged(jaxpr: Any, operands: Sequence[Elements]) -> list[Elements]:
    known = dict(zip(jaxpr.invars, operands, strict=True))

    def read(atoms: Sequence[Any]) -> list[Elements]:
        if any(isinstance(atom, Literal) or atom not in known for atom in atoms):
            raise _Computed
        return [known[atom] for atom in atoms]

    for equation in jaxpr.eqns:
        if equation.primitive.name == "pad" and not np.any(equation.params["padding_config"]):
            known[equation.outvars[0]] = read(equation.invars[:1])[0]  # Transformers fits a bias to its weight so.
        elif equation.invars and all(type(atom) is Literal for atom in equation.invars):
            continue  # Its result is unknown, which matters only if that is read.
        else:
            known.update(zip(equation.outvars, _of_equation(equation, read(equation.invars)), strict=True))
    return read(jaxpr.outvars)


def _of_equation(equation: Any, operands: Sequence[Elements]) -> list[Elements]:
    if not operands:
        raise _Computed
    name, params, first = equation.primitive.name, equation.params, operands[0]
    given, result = equation.invars[0].aval, equation.outvars[0].aval
    if name in _RESHAPES and given.size == result.size and not (name == "reshape" and params["dimensions"]):
        return [first]
    if name == "convert_element_type" and (given.dtype == result.dtype or (first.bits and _bits(result.dtype))):
        return [first.cast(result.dtype)]
    if name == "slice" and set(params["strides"] or ()) <= {1}:
        return [first.box(given.shape, list(zip(params["start_indices"], params["limit_indices"], strict=True)))]
    if name in ("concatenate", "stack"):
        rows = math.prod(result.shape[: params["dimension" if name == "concatenate" else "axis"]])
        return [_joined(operands, [each.aval.size for each in equation.invars], rows)]
    raise _Computed


def _joined(parts: Sequence[Elements], sizes: Sequence[int], rows: int) -> Elements:
    """Returns the array that has the first row of each part, then the second of each, and so on."""
    if len({part[1:] for part in parts}) > 1 or not 0 < rows * len(parts) <= _MOST_RUNS:
        raise _Computed
    whole = parts[0]._replace(runs=tuple(run for part in parts for run in part.runs))
    spans = [(start, size // rows) for start, size in zip(itertools.accumulate(sizes, initial=0), sizes, strict=False)]
    return whole.at((start + row * width, start + (row + 1) * width) for row in range(rows) for start, width in spans)


def _positions(shape: Sequence[int], box: Box) -> Iterator[Run]:
    """Yields the positions of a box's elements in a flattened array."""
    last = max((axis for axis, size in enumerate(shape) if tuple(box[axis]) != (0, size)), default=None)
    if last is None:
        yield 0, math.prod(shape)
        return
    strides = [math.prod(shape[axis + 1 :]) for axis in range(last + 1)]
    for outer in itertools.product(*(range(*span) for span in box[:last])):
        offset = sum(index * stride for index, stride in zip(outer, strides, strict=False))
        yield offset + box[last][0] * strides[last], offset + box[last][1] * strides[last]


def _merged(runs: Iterable[Run]) -> tuple[Run, ...]:
    merged: list[Run] = []
    for start, stop in runs:
        if merged and merged[-1][1] == start:
            merged[-1] = merged[-1][0], stop
        elif start < stop:
            merged.append((start, stop))
    return tuple(merged)


@cache
def _bits(dtype: Any) -> Bits | None:
    return (jnp.finfo(dtype).nexp, jnp.finfo(dtype).nmant) if jnp.issubdtype(dtype, jnp.floating) else None


@cache
def _only_copies(routine: Routine) -> bool:
    return all(each.primitive.name in _RESHAPES for each in routine.jaxpr.eqns)


@cache
def _code_of(routine: Routine) -> int:
    """Returns one number for all routines with the same code. An embedding's does not depend on its padding index."""
    return _CODES.setdefault(structure_of(routine.jaxpr), len(_CODES))


_CODES: dict[Hashable, int] = {}


def structure_of(thing: Any) -> Hashable:
    """Returns all that matters of a jaxpr, or of a parameter of one of its equations."""
    if isinstance(thing, list | tuple):
        return tuple(map(structure_of, thing))
    if not hasattr(thing, "eqns"):
        return constant_key(thing) if isinstance(thing, np.ndarray) else repr(thing)
    jaxpr = getattr(thing, "jaxpr", thing)
    variables = [*jaxpr.constvars, *jaxpr.invars, *(each for equation in jaxpr.eqns for each in equation.outvars)]
    numbers = {each: (number, str(each.aval)) for number, each in enumerate(variables)}

    def atoms(given: Sequence[Any]) -> Hashable:
        return tuple(
            numbers[x] if type(x) is not Literal else (str(x.aval), np.asarray(x.val).tobytes()) for x in given
        )

    equations = tuple((x.primitive, structure_of(list(x.params.items())), atoms(x.invars)) for x in jaxpr.eqns)
    return equations, atoms(jaxpr.outvars), tuple(map(constant_key, getattr(thing, "consts", ())))
