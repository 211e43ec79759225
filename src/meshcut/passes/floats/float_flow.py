"""Follows floats through a graph's loops, branches and barriers, and finds those that are exact on one device.

Whole numbers are exact. So is a *cancellation*, in which an element meets itself: `e - min(e)` is 0 for one example,
`e / max(e)` is 1, and `((x[:, None] - x) ** 2).sum(-1)` is 0 all along the diagonal. decisions.py builds on this.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable
from functools import cached_property
from typing import NamedTuple

import jax
import numpy as np

from meshcut.ir import Cond, Identity, Loop, Op, Region, Value
from meshcut.rules.rounding import (
    Arithmetic,
    arithmetic_of,
    gives_whole_numbers,
    is_elementwise,
    is_float,
    is_inner_product,
    name_of,
    only_moves,
    wraps_code,
    zeros_kept_from,
)

_LARGEST_INSPECTED_CONSTANT = 4096
_KEEP_SCALARS = ("broadcast_in_dim", "convert_element_type", "reshape")

Nest = tuple[tuple[Op, Region], ...]
"""The loops and branches around an operation, outermost first, each with the region that leads to it."""


class Cancellation(NamedTuple):
    """Says why some elements of a value are exactly a known number."""

    meetings: frozenset[Op]
    """The subtractions and divisions in which an element met itself."""
    is_zero: bool
    """Whether the number may be zero or nearly so, which a product with anything else keeps."""
    fills_rows: bool
    """Whether whole rows may have cancelled, so that their sums are exact too."""


class FloatFlow:
    """The operations of a whole graph that apply primitives, and the flow of values between them."""

    def __init__(self, graph: Region):
        self.graph = graph
        self.nests: dict[Op, Nest] = {}
        """The place of each operation that applies a primitive, in program order."""
        self.producers: dict[Value, Op] = {}
        self.links: dict[Value, list[Value]] = {}
        """A value that no primitive defines is another name for these values."""
        self.updates: dict[Value, Value] = {}
        """What each carry holds after the first trip."""
        self.indices: dict[Value, Value] = {}
        """The index that chooses the branch for each parameter and result of a conditional."""
        self.steps: list[Op | Value] = []
        """The keys of `nests` and `links`, each after all that it reads, so that no analysis needs recursion."""
        self._add_region(graph, ())
        self.arithmetic = {op: arithmetic_of(op) for op in self.nests}
        read = (value for region in graph.walk_regions() for value in region.used())
        constants = {value for value in read if value.constant is not None and is_float(value)}
        self.floats = set(filter(is_float, [*graph.params, *self.producers, *self.links]))
        """The floats that are no constants."""
        self.inexact = self._find_inexact(constants)
        """The floats, be they constants or not, that may hold other than whole numbers."""
        self.whole = (self.floats | constants) - self.inexact
        """The floats that hold whole numbers, such as masks and counts. Their sums are the same in any order."""
        self.fractional = self.floats - self.whole
        """The floats that are neither constant nor whole, and so have last bits to follow."""
        computing = (op for op, arithmetic in self.arithmetic.items() if arithmetic is not Arithmetic.EXACT)
        self.rounded = self.fractional.intersection(value for op in computing for value in op.results)
        """The values that the operation which defines them may round."""
        self._cancellations: dict[Value, Cancellation] = {}
        for step in self.steps:
            if isinstance(step, Value):
                found, values = _merged(map(self._cancellations.get, self.links[step])), [step]
            else:
                found, values = self._cancellation_by(step), step.results
            if found:
                self._cancellations.update(dict.fromkeys(filter(is_float, values), found))

    def _add_region(self, region: Region, nest: Nest) -> None:
        for op in region.ops:
            if isinstance(op, Identity):
                self._link(op.results, op.operands)
            elif isinstance(op, Loop):
                for inner in op.regions:
                    self._link(inner.params, op.operands)
                    self._add_region(inner, (*nest, (op, inner)))
                    self.updates.update(zip(op.split_operands(inner.params)[1], op.body.results, strict=False))
                self._link(op.results, op.body.results)
            elif isinstance(op, Cond):
                for inner in op.regions:
                    self._link(inner.params, op.operands[1:])
                    self._add_region(inner, (*nest, (op, inner)))
                    self.indices.update(dict.fromkeys([*inner.params, *op.results], op.operands[0]))
                self._link(op.results, *(inner.results for inner in op.regions))
            else:
                self.nests[op] = nest
                self.steps.append(op)
                self.producers.update(dict.fromkeys(op.results, op))

    def _link(self, values: list[Value], *alternatives: list[Value]) -> None:
        self.links.update((value, sources) for value, *sources in zip(values, *alternatives, strict=True))
        self.steps += values

    def is_rounded(self, value: Value) -> bool:
        return value in self.rounded

    def passes_elements(self, op: Op) -> bool:
        """Returns whether an element of an operation's result may be made from a single element of each operand."""
        return is_elementwise(op) or wraps_code(op) or _accumulates(op) or self._selects(op)

    def _selects(self, op: Op) -> bool:
        return self.arithmetic[op] is Arithmetic.EXACT or self.masks(op)

    def _moves(self, op: Op) -> bool:
        return only_moves(op) or self.masks(op)

    def masks(self, op: Op) -> bool:
        """A sum passes one element on if a mask hides the others, as in `sum(logits * one_hot(label))`."""
        match name_of(op):
            case "mul":
                return any(value.rank and value in self.whole for value in op.operands)
            case "dot_general":  # Labels that arrive as floats are not known to be whole.
                return is_inner_product(op) or not self.whole.isdisjoint(op.operands)
            case "reduce_sum":
                parts = self.made_from(op.operands[0], lambda op: only_moves(op) or name_of(op) == "reduce_sum")
                terms = filter(None, map(self.producers.get, parts))
                is_masked = any(name_of(each) in ("mul", "select_n") and len(set(each.operands)) > 1 for each in terms)
                return is_masked or op.operands[0].type.size == op.results[0].type.size
        return False

    def made_from(self, value: Value, passes: Callable[[Op], bool], *more: Value) -> set[Value]:
        """Returns some values, and the floats that lead to them through operations of one kind."""
        found, waiting = set[Value](), [value, *more]
        while waiting:
            value = waiting.pop()
            if value in found or value not in self.fractional:
                continue
            found.add(value)
            op = self.producers.get(value)
            waiting += self.links.get(value, ()) if op is None else op.operands if passes(op) else ()
        return found

    def views_of(self, value: Value, passes: Callable[[Op], bool] = only_moves) -> set[Hashable]:
        """Returns the arrays whose elements a value merely rearranges. Copies of one array count as the same."""
        found = self.made_from(value, passes)
        producers = filter(None, map(self.producers.get, found))
        return {*found, *(op.origin for op in producers if op.origin is not None)}

    def cancellation_in(self, value: Value) -> Cancellation | None:
        """Returns the cancellation that makes some of a value's elements exact, if there may be one."""
        return self._cancellations.get(value)

    def _cancellation_by(self, op: Op) -> Cancellation | None:
        name = name_of(op)
        if name in ("sub", "div") and self._meet(op, self._selects):
            met = Cancellation(frozenset([op]), is_zero=name == "sub", fills_rows=self._meet(op, self._moves))
            return _merged([met, *map(self.cancellation_in, op.operands)])
        if self._cancellations.keys().isdisjoint(op.operands):
            return None
        known = _merged(map(self._cancellations.get, op.operands))
        assert known
        kept = _merged(map(self._cancellations.get, zeros_kept_from(op)))
        if kept and kept.is_zero and (kept.fills_rows or self.passes_elements(op)):
            return kept
        others = [value for value in op.operands if is_float(value) and not self.cancellation_in(value)]
        if name == "add":  # The other term may be an epsilon for each row.
            others = [value for value in others if value.type.size == op.results[0].type.size]
        are_fixed = all(not value.rank or value.constant is not None or value in self.whole for value in others)
        if only_moves(op) or (is_elementwise(op) and are_fixed):
            is_shifted = name in ("add", "add_any", "log", "sub")
            return known._replace(is_zero=is_shifted or (known.is_zero and self.arithmetic[op] is Arithmetic.EXACT))
        return None

    def _meet(self, op: Op, passes: Callable[[Op], bool]) -> bool:
        """Returns whether both operands may hold the same element."""
        first, second = op.operands
        return bool(views := self.views_of(second, passes)) and not views.isdisjoint(self.views_of(first, passes))

    def twin_operations(self, op: Op) -> set[Op]:
        """Returns the operations that apply one function to both operands, as in `gelu(h) == gelu(max(h))`.

        There are none unless the function's two arguments may hold the same element.
        """
        found, seen, waiting = set[Op](), set[tuple[Value, ...]](), [tuple(op.operands)]
        while waiting:
            first, second = pair = tuple(map(self._unbroadcast, waiting.pop()))
            if (
                first is second
                or pair in seen
                or not is_float(first)
                or (first.constant is not None and not first.rank)
            ):
                continue
            seen.add(pair)
            if not self.views_of(first, self._selects).isdisjoint(self.views_of(second, self._selects)):
                continue
            one, other = map(self.producers.get, pair)
            if not (one and other and is_elementwise(one) and name_of(one) == name_of(other)):
                return set()
            found |= {one, other}
            waiting += zip(one.operands, other.operands, strict=False)
        return found

    def _unbroadcast(self, value: Value) -> Value:
        while (op := self.producers.get(value)) and name_of(op) in ("broadcast_in_dim", "reshape", "squeeze"):
            value = op.operands[0]
        return value

    def scalar(self, value: Value) -> float | None:
        """Returns the one number that fills an array, if the program plainly says so."""
        if value.constant is None:
            return self._scalars.get(value)
        is_number = not value.rank and (value in self.whole or jax.dtypes.issubdtype(value.dtype, np.integer))
        return float(value.constant) if is_number else None

    @cached_property
    def _scalars(self) -> dict[Value, float | None]:
        found = self._scalars = dict[Value, float | None]()
        for step in self.steps:
            if isinstance(step, Value):
                value, sources = step, self.links[step]
            elif name_of(step) in _KEEP_SCALARS or (name_of(step) == "sub" and self.scalar(step.operands[1]) == 0):
                value, sources = step.results[0], step.operands[:1]
            else:
                continue
            if value in self.whole and len(sources) == 1:
                found[value] = self.scalar(sources[0])
        return found

    @cached_property
    def users(self) -> dict[Value, list[Op | Value]]:
        """The operations that read each value, and its other names."""
        users: dict[Value, list[Op | Value]] = defaultdict(list)
        for op in self.nests:
            for operand in op.operands:
                users[operand].append(op)
        for name, sources in self.links.items():
            for source in sources:
                users[source].append(name)
        for param, update in self.updates.items():
            users[update].append(param)
        return users

    def _find_inexact(self, constants: set[Value]) -> set[Value]:
        inspected = (value for value in constants if value.type.size <= _LARGEST_INSPECTED_CONSTANT)
        # All floats are taken to have fractions, until the operation that defines them shows otherwise.
        others = self.floats | constants.difference(each for each in inspected if _holds_whole_numbers(each.constant))
        for step in self.steps:
            if isinstance(step, Value):
                if step not in self.updates and others.isdisjoint(self.links[step]):
                    others.discard(step)
            elif gives_whole_numbers(step) or (others.isdisjoint(step.operands) and self._keeps_whole(step)):
                others.difference_update(step.results)
        return others

    def _keeps_whole(self, op: Op) -> bool:
        return self.arithmetic[op] is not Arithmetic.ROUNDED and name_of(op) != "bitcast_convert_type"


def _accumulates(op: Op) -> bool:
    return name_of(op).startswith(("scatter-add", "scatter-sub", "update_row"))


def _merged(cancellations: Iterable[Cancellation | None]) -> Cancellation | None:
    if len(found := list(filter(None, cancellations))) < 2:
        return found[0] if found else None
    meetings, is_zero, fills_rows = zip(*found, strict=True)
    return Cancellation(frozenset().union(*meetings), any(is_zero), any(fills_rows))


def _holds_whole_numbers(constant: np.ndarray) -> bool:
    numbers = np.asarray(constant)
    if numbers.dtype.kind != "c" and not numbers.ndim:  # Nearly all are scalars, and NumPy is slow with those.
        return (number := float(numbers)).is_integer() or math.isinf(number)
    return numbers.dtype.kind != "c" and bool(np.all(np.floor(wide := numbers.astype(np.float64)) == wide))
