"""Finds a graph's decisions, and checks that no last bit can make two parts of the graph disagree about one.

rules/rounding.py says which operations round and which decide. A pass that repeats an operation makes a *copy*, which
has the same `Op.origin`. Copies of a rounded value may differ in their last bits, so after every pass:

1. No decision reads two copies of one value. The gradient of a maximum looks for the element that equals it, and
   `h_again == max(h)` may find none.
2. Two copies of a decision read the same bits. Otherwise a router may choose one expert in the forward pass, and
   another in the backward pass, which then applies its choice to rows that were arranged by the first.

A decision that only the backward pass needs, such as the mask of a ReLU, may thus be made from recomputed values alone.
It is made once, and differs from one device's no more than it would after any change in the order of a sum.

decide_once.py repairs a graph that breaks these rules.
"""

import math
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator
from functools import cached_property
from itertools import combinations
from typing import NamedTuple

import numpy as np

from meshcut.ir import Cond, Identity, Loop, Op, Region, Value
from meshcut.ir.verify import InvalidGraph
from meshcut.rules.rounding import (
    Arithmetic,
    arithmetic_of,
    examined_by,
    gives_whole_numbers,
    is_elementwise,
    is_float,
    name_of,
    only_moves,
    outcomes_of,
    wraps_code,
    zeros_kept_from,
)

MOST_ROUNDINGS = 5
"""How many roundings a tie is followed through. `floor((x - min) / (max - min) * bins)` has three."""
_LARGEST_INSPECTED_CONSTANT = 4096
_NEUTRAL = {"add": 0.0, "sub": 0.0, "mul": 1.0}
"""The basic operations, each with the operand that makes it exact."""

Nest = tuple[tuple[Op, Region], ...]
"""The loops and branches around an operation, outermost first, each with the region that leads to it."""


class Conflict(NamedTuple):
    """Two copies of a value that must have the same bits for the sake of a decision, but need not."""

    decision: Op
    first: Value
    second: Value


def mark_originals(graph: Region) -> None:
    """Gives every operation an origin of its own, so that the copies which the next pass makes can be recognised."""
    for number, op in enumerate(graph.walk()):
        op.origin = number


def verify_decisions(graph: Region, made_by: str) -> None:
    """Raises InvalidGraph if a pass has broken one of the two rules, or has hidden where a decision came from."""
    ops = list(graph.walk())
    unmarked = (op for op in ops if op.origin is None and op.primitive and examined_by(op))
    if op := next(unmarked, None):
        problem = "it has no origin. Copy it with `Op.clone`"
    elif has_copies(ops) and (conflict := next(Decisions(graph).conflicts(), None)):
        op = conflict.decision
        problem = f"it depends on two copies of one {conflict.first.type}, which may differ. Call `decide_once`"
    else:
        return
    raise InvalidGraph(
        f'After {made_by}, rounding could flip the "{name_of(op)}" at {op.source}: {problem}.\n'
        "This is a fault in Meshcut; please report it."
    )


def has_copies(ops: Iterable[Op]) -> bool:
    """Returns whether two of the operations have the same origin, apart from those that only rearrange data."""
    origins = [op.origin for op in ops if op.origin is not None and op.name not in ("broadcast_in_dim", "iota")]
    return len(set(origins)) < len(origins)


class Decisions:
    """The decisions of a whole graph, and the flow of floats into them through loops, branches and barriers."""

    def __init__(self, graph: Region):
        self.graph = graph
        self.nests: dict[Op, Nest] = {}
        """The place of each operation that applies a primitive, in program order."""
        self.producers: dict[Value, Op] = {}
        self._links: dict[Value, list[Value]] = {}
        """For each value that no primitive defines, the values that it is another name for."""
        self._updates: dict[Value, Value] = {}
        """What each carry holds after the first trip."""
        self._add_region(graph, ())
        found = ((op, examined_by(op)) for op in self.nests)
        self.examined = {op: values for op, values in found if values and not self._whole.issuperset(values)}
        """For each decision, the operands whose last bits could flip it."""

    def _add_region(self, region: Region, nest: Nest) -> None:
        for op in region.ops:
            if isinstance(op, Identity):
                self._link(op.results, op.operands)
            elif isinstance(op, Loop):
                for inner in op.regions:
                    self._link(inner.params, op.operands)
                    self._add_region(inner, (*nest, (op, inner)))
                    self._updates.update(zip(op.split_operands(inner.params)[1], op.body.results, strict=False))
                self._link(op.results, op.body.results)
            elif isinstance(op, Cond):
                for inner in op.regions:
                    self._link(inner.params, op.operands[1:])
                    self._add_region(inner, (*nest, (op, inner)))
                    self._link(op.results, inner.results)
            else:
                self.nests[op] = nest
                self.producers.update(dict.fromkeys(op.results, op))

    def _link(self, values: list[Value], sources: list[Value]) -> None:
        for value, source in zip(values, sources, strict=True):
            self._links.setdefault(value, []).append(source)

    def conflicts(self) -> Iterator[Conflict]:
        """Yields what breaks the first rule, or else the second. Repairing the first often repairs the second too."""
        mixed = [conflict for decision in self.examined if (conflict := self._mixed_copies(decision))]
        yield from mixed or self._repeated_decisions()

    def _mixed_copies(self, decision: Op) -> Conflict | None:
        """Returns the two copies that are nearest to the decision. Merging them may cut off all the others."""
        copies: dict[Hashable, list[Value]] = defaultdict(list)
        for value in filter(self.is_rounded, self.cone(decision)):
            if (op := self.producers[value]).origin is not None:
                copies[op.origin, op.results.index(value)].append(value)
        pairs = [
            (first, second)
            for values in copies.values()
            for first, second in combinations(sorted(values, key=self._position), 2)
            if self._both_run(first, second)
        ]
        return Conflict(decision, *max(pairs, key=lambda pair: self._position(pair[1]))) if pairs else None

    def _repeated_decisions(self) -> Iterator[Conflict]:
        earlier: dict[Hashable, list[Value]] = defaultdict(list)
        for decision in (op for op in self.examined if op.origin is not None):
            for outcome in filter(self._used.__contains__, outcomes_of(decision)):
                copies = earlier[decision.origin, decision.results.index(outcome)]
                first = next((each for each in copies if self._both_run(each, outcome)), None)
                if first is None:
                    copies.append(outcome)
                elif self._rounded_sources(self.producers[first]) != self._rounded_sources(decision):
                    yield Conflict(decision, first, outcome)

    def cone(self, decision: Op) -> dict[Value, set[Op | Value]]:
        """Returns the values of which single elements reach a decision, each with its users on the way there.

        Two paths from one element can meet in an exact tie, as in `h == max(h)`, `x >= top_k(x)[-1]` and
        `x[:, None] > x`. A sum of many elements ends a path, and so does a long series of roundings. A carry is not
        followed into the previous trip, whose values are other values and not copies. But nothing rounds a zero, so a
        difference of two views of one array is in the cone however far away it is (see `_cancellations`).
        """
        users: dict[Value, set[Op | Value]] = {}
        least_roundings: dict[Value, int] = {}
        waiting: list[tuple[Value, Op | Value, int]] = [(value, decision, 0) for value in self.examined[decision]]
        while waiting:
            value, user, roundings = waiting.pop()
            if value.constant is not None or value in self._whole or not is_float(value):
                continue
            users.setdefault(value, set()).add(user)
            if least_roundings.get(value, MOST_ROUNDINGS + 1) <= roundings:
                continue
            least_roundings[value] = roundings
            for difference in self._cancellations.get(value, ()):
                waiting += [(operand, difference, MOST_ROUNDINGS) for operand in difference.operands]
            if (op := self.producers.get(value)) is None:
                waiting += [(source, value, roundings) for source in self._links.get(value, ())]
            elif self._passes_elements(op) and (roundings := roundings + self.is_rounded(value)) <= MOST_ROUNDINGS:
                waiting += [(operand, op, roundings) for operand in op.operands]
        return users

    @cached_property
    def in_cones(self) -> set[Value]:
        """The values that are in the cone of any decision."""
        return {value for decision in self.examined for value in self.cone(decision)}

    def _passes_elements(self, op: Op) -> bool:
        """A sum passes one element on if a mask hides the others, as in `sum(logits * one_hot(label))`."""
        if is_elementwise(op) or wraps_code(op) or arithmetic_of(op) is Arithmetic.EXACT:
            return True
        if name_of(op) == "dot_general":
            return not self._whole.isdisjoint(op.operands)
        if name_of(op) == "reduce_sum":
            terms = self.producers.get(op.operands[0])
            is_masked = terms is not None and name_of(terms) in ("mul", "select_n") and len(set(terms.operands)) > 1
            return is_masked or op.operands[0].type.size == op.results[0].type.size
        return name_of(op).startswith(("scatter-add", "scatter-sub", "update_row"))

    @cached_property
    def _cancellations(self) -> dict[Value, set[Op]]:
        """For each value that is exactly zero where a row was subtracted from itself, those subtractions.

        The usual case is `((x[:, None] - x) ** 2).sum(-1) > 0`, which must be false all along the diagonal.
        """
        found: dict[Value, set[Op]] = {}

        def behind(value: Value) -> set[Op]:
            return found.get(value) or set().union(*map(behind, self._links.get(value, ())))

        for op in self.nests:
            differences = set[Op]()
            if name_of(op) == "sub" and not self._views_of(op.operands[0]).isdisjoint(self._views_of(op.operands[1])):
                differences = {op}
            elif found and name_of(op) in ("add", "add_any", "max", "sub"):
                differences = set().union(*terms) if all(terms := list(map(behind, op.operands))) else set()
            elif found:
                differences = set().union(*map(behind, zeros_kept_from(op)))
            found.update((result, differences) for result in op.results if differences and is_float(result))
        return found

    def _views_of(self, value: Value) -> set[Hashable]:
        """Returns the arrays whose elements a value merely rearranges. Copies of one array count as the same."""
        found, waiting = set[Value](), [value]
        while waiting:
            if (value := waiting.pop()) not in found and value.constant is None and is_float(value):
                found.add(value)
                op = self.producers.get(value)
                waiting += self._links.get(value, ()) if op is None else op.operands if self._picks(op) else ()
        producers = (self.producers.get(value) for value in found)
        return {*found, *(op.origin for op in producers if op and op.origin is not None)}

    def _picks(self, op: Op) -> bool:
        """Returns whether an operation moves elements, perhaps by way of a mask, as `one_hot(index) @ x` does."""
        if name_of(op) in ("dot_general", "mul"):
            return any(value.rank and value in self._whole for value in op.operands)
        return self._passes_elements(op) if name_of(op) == "reduce_sum" else only_moves(op)

    def is_rounded(self, value: Value) -> bool:
        """Returns whether the operation that defines a value may round it."""
        op = self.producers.get(value)
        is_computed = op is not None and arithmetic_of(op) is not Arithmetic.EXACT
        return is_computed and is_float(value) and value not in self._whole

    def sources_of(self, values: Iterable[Value], known: Iterable[Value] = ()) -> Iterator[Value]:
        """Yields the values and the floats that they are made from without rounding or deciding, up to `known`."""
        waiting, seen = list(values), set(known)
        while waiting:
            value = waiting.pop()
            if value in seen or value.constant is not None or value in self._whole or not is_float(value):
                continue
            seen.add(value)
            yield value
            if (op := self.producers.get(value)) is None:
                waiting += [*self._links.get(value, ()), *([self._updates[value]] if value in self._updates else [])]
            elif value not in outcomes_of(op) and not self.may_vary_itself(value):
                waiting += op.operands

    def may_vary(self, values: Iterable[Value]) -> bool:
        """Returns whether computing some values again might give other bits."""
        return any(map(self.may_vary_itself, self.sources_of(values)))

    def is_computed(self, value: Value) -> bool:
        """Returns whether any rounding leads to a value, so that it may be a partial sum or be fused into its users."""
        return any(map(self.is_rounded, self.sources_of([value])))

    def _rounded_sources(self, decision: Op) -> set[Value]:
        """Returns the results that fix the bits which a decision reads. Earlier outcomes have been settled already."""
        return set(filter(self.may_vary_itself, self.sources_of(self.examined[decision])))

    def may_vary_itself(self, value: Value) -> bool:
        """Returns whether two copies of a value's operation might give other bits, even from the same operands."""
        return self.is_rounded(value) and value not in self._reproducible

    @cached_property
    def _reproducible(self) -> set[Value]:
        """The rounded values that are the same in every copy, such as the uniform numbers behind a dropout mask.

        IEEE 754 fixes the result of one addition or multiplication. Compilers differ only in how they combine several,
        and in whether they round narrow floats at all.
        """
        found, inexact = set[Value](), set[Value]()
        for op in self.nests:
            operands = [value for value in op.operands if self._scalar(value) != _NEUTRAL.get(name_of(op), np.nan)]
            reads_inexact = any(self._is_linked_to(value, inexact) for value in op.operands)
            for result in filter(is_float, op.results):
                is_basic = name_of(op) in _NEUTRAL and result.dtype in (np.float32, np.float64)
                if is_basic and (len(operands) < 2 or not reads_inexact):
                    found.add(result)
                if self.is_rounded(result) or (reads_inexact and result not in self._whole):
                    inexact.add(result)
        return found

    def _is_linked_to(self, value: Value, others: set[Value]) -> bool:
        sources = self._links.get(value, ())
        return value in others or value in self._updates or any(self._is_linked_to(each, others) for each in sources)

    def _scalar(self, value: Value) -> float | None:
        """Returns the one number that fills an array, if the program plainly says so."""
        if value not in self._whole:
            return None
        if value.constant is not None:
            return None if value.rank else float(value.constant)
        if (op := self.producers.get(value)) is None:
            return self._scalar(sources[0]) if len(sources := self._links[value]) == 1 else None
        is_same = name_of(op) in ("broadcast_in_dim", "convert_element_type", "reshape")
        return self._scalar(op.operands[0]) if is_same or (name_of(op) == "sub" and self._is_zero(op)) else None

    def _is_zero(self, subtraction: Op) -> bool:
        return self._scalar(subtraction.operands[1]) == 0

    @cached_property
    def _whole(self) -> set[Value]:
        """The floats that hold whole numbers, such as masks and counts. Their sums are the same in any order."""
        found = set[Value]()

        def is_whole(value: Value) -> bool:
            if value in found or not is_float(value):
                return True
            if value.constant is not None:
                holds = value.type.size <= _LARGEST_INSPECTED_CONSTANT and _holds_whole_numbers(value.constant)
            else:
                holds = value in self._links and value not in self._updates and all(map(is_whole, self._links[value]))
            found.update([value] if holds else [])
            return holds

        for op in self.nests:
            reads_whole = all([is_whole(value) for value in op.operands])
            keeps_whole = arithmetic_of(op) is not Arithmetic.ROUNDED and name_of(op) != "bitcast_convert_type"
            if (reads_whole and keeps_whole) or gives_whole_numbers(op):
                found.update(filter(is_float, op.results))
        return found

    @cached_property
    def _used(self) -> set[Value]:
        return {value for region in self.graph.walk_regions() for value in region.users()}

    @cached_property
    def _positions(self) -> dict[Op, int]:
        return {op: position for position, op in enumerate(self.nests)}

    def _position(self, value: Value) -> int:
        return self._positions[self.producers[value]]

    def _both_run(self, first: Value, second: Value) -> bool:
        """Returns False for copies in two branches of one conditional."""
        nests = zip(self.nests[self.producers[first]], self.nests[self.producers[second]], strict=False)
        return not any(isinstance(op, Cond) and op is other and one is not two for (op, one), (other, two) in nests)


def _holds_whole_numbers(constant: np.ndarray) -> bool:
    numbers = np.asarray(constant)
    if numbers.dtype.kind != "c" and not numbers.ndim:  # Nearly all are scalars, and NumPy is slow with those.
        return (number := float(numbers)).is_integer() or math.isinf(number)
    return numbers.dtype.kind != "c" and bool(np.all(np.floor(wide := numbers.astype(np.float64)) == wide))
