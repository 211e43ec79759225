"""Finds a graph's decisions, and checks that no last bit can make two parts of the graph disagree about one.

rules/rounding.py says which operations round and which decide. A pass that repeats an operation makes a *copy*, which
has the same `Op.origin`. Copies of a rounded value may differ in their last bits, so after every pass:

1. No decision reads two copies of one value. The gradient of a maximum looks for the element that equals it, and
   `h_again == max(h)` may find none.
2. Two copies of a decision read the same bits. Otherwise a router may choose one expert in the forward pass, and
   another in the backward pass, which then applies its choice to rows that were arranged by the first.
3. No other operation combines two copies of one value either, unless that is known to be harmless (meetings.py).

A decision that only the backward pass needs, such as the mask of a ReLU, may thus be made from recomputed values alone.
It is made once, and differs from one device's no more than it would after any change in the order of a sum.

The first rule also holds where a cancellation is magnified, as in `1 / (x[:, None] - x + 1e-9)`. Such an operation
counts as a decision that has no outcome.

decide_once.py repairs a graph that breaks these rules.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator
from functools import cached_property
from itertools import combinations
from typing import NamedTuple

import numpy as np

from meshcut.ir import Cond, Op, Region, Value
from meshcut.passes.floats.float_flow import FloatFlow
from meshcut.rules.rounding import (
    constant_gain,
    examined_by,
    name_of,
    outcomes_of,
    singular_operands,
    zeros_kept_from,
)

MOST_ROUNDINGS = 5
"""How many roundings a tie is followed through. `floor((x - min) / (max - min) * bins)` has three."""
HARMLESS_FACTOR = 16
"""The most by which a cancellation may be multiplied before its last bits count as a decision."""
_NEUTRAL = {"add": 0.0, "sub": 0.0, "mul": 1.0}
"""The basic operations, each with the operand that makes it exact."""
_IEEE = np.dtype(np.float32), np.dtype(np.float64)


class Conflict(NamedTuple):
    """Two copies of a value that must have the same bits for the sake of an operation, but need not."""

    decision: Op
    first: Value
    second: Value


def mark_originals(graph: Region) -> None:
    """Gives every operation an origin of its own, so that the copies which the next pass makes can be recognised."""
    for number, op in enumerate(graph.walk()):
        op.origin = number


class Decisions(FloatFlow):
    """The decisions of a whole graph, and the values that can tie in each."""

    def __init__(self, graph: Region):
        super().__init__(graph)
        reading = (op for op in self.nests if not self.fractional.isdisjoint(op.operands))
        found = ((op, examined_by(op) or self._magnified_ties(op)) for op in reading)
        self.examined = {op: values for op, values in found if values and not self.whole.issuperset(values)}
        """The operands whose last bits could flip each decision."""
        self._cones: dict[Op, dict[Value, set[Op | Value]]] = {}

    def _magnified_ties(self, op: Op) -> list[Value]:
        """`sqrt(e - min(e))` has no outcome, but one last bit turns its zero into a NaN, so the first rule applies."""
        if self._cancellations.keys().isdisjoint(op.operands):
            return []
        found = {value: known for value in op.operands if (known := self.cancellation_in(value))}
        if singular := [value for value in singular_operands(op) if value in found]:
            return singular
        zeros = [value for value, known in found.items() if known.is_zero]
        return [value for value in zeros if self._may_scale_up(op, value)]

    def _may_scale_up(self, op: Op, value: Value) -> bool:
        """Returns whether an operation multiplies a value by what may be huge, as a low temperature does."""
        if name_of(op) not in ("div", "mul") or value not in zeros_kept_from(op):
            return False
        if (gain := constant_gain(op)) is not None:
            return gain > HARMLESS_FACTOR
        factor = op.operands[1] if op.operands[0] is value else op.operands[0]
        if name_of(op) == "div":
            return factor not in self.whole
        return not factor.rank or (factor.type.size < value.type.size and factor not in self.whole)

    def conflicts(self) -> list[Conflict]:
        """Returns what breaks the first rule, or else what breaks the second."""
        mixed = [conflict for decision in self.examined if (conflict := self._mixed_copies(decision))]
        return mixed or list(self._repeated_decisions())

    def _mixed_copies(self, decision: Op) -> Conflict | None:
        """Returns the two copies that are nearest to the decision. Merging them may cut off all the others."""
        copies: dict[Hashable, list[Value]] = defaultdict(list)
        for value in filter(self.rounded.__contains__, self.cone(decision)):
            if (op := self.producers[value]).origin is not None:
                copies[op.origin, op.results.index(value)].append(value)
        pairs = [
            (first, second)
            for values in copies.values()
            for first, second in combinations(sorted(values, key=self.position), 2)
            if self.both_run(first, second)
        ]
        return Conflict(decision, *max(pairs, key=lambda pair: self.position(pair[1]))) if pairs else None

    def _repeated_decisions(self) -> Iterator[Conflict]:
        earlier: dict[Hashable, list[Value]] = defaultdict(list)
        for decision in (op for op in self.examined if op.origin is not None):
            for outcome in filter(self._used.__contains__, outcomes_of(decision)):
                copies = earlier[decision.origin, decision.results.index(outcome)]
                first = next((each for each in copies if self.both_run(each, outcome)), None)
                if first is None:
                    copies.append(outcome)
                elif self._rounded_sources(self.producers[first]) != self._rounded_sources(decision):
                    yield Conflict(decision, first, outcome)

    def cone(self, decision: Op) -> dict[Value, set[Op | Value]]:
        """Returns the values of which single elements reach a decision, each with its users on the way there.

        Two paths from one element can meet in an exact tie, as in `h == max(h)`, `x >= top_k(x)[-1]` and
        `x[:, None] > x`. A sum of many elements ends a path, and so does a long series of roundings. A carry is not
        followed into the previous trip, whose values are other values and not copies. But an exact cancellation is in
        the cone however far away it is, and so is the array in which a threshold was searched for.
        """
        if decision in self._cones:
            return self._cones[decision]
        users = self._cones[decision] = {}
        least_roundings: dict[Value, int] = {}
        waiting: list[tuple[Value, Op | Value, int]] = [(value, decision, 0) for value in self.examined[decision]]
        waiting += [(value, op, MOST_ROUNDINGS) for op in self._searches_for(decision) for value in self.examined[op]]
        while waiting:
            value, user, roundings = waiting.pop()
            if value not in self.fractional:
                continue
            users.setdefault(value, set()).add(user)
            if least_roundings.get(value, MOST_ROUNDINGS + 1) <= roundings:
                continue
            least_roundings[value] = roundings
            if cancellation := self.cancellation_in(value):
                waiting += [(operand, op, 0) for op in cancellation.meetings for operand in op.operands]
            if (op := self.producers.get(value)) is None:
                waiting += [(source, value, roundings) for source in self.links.get(value, ())]
            elif self.passes_elements(op) and (roundings := roundings + (value in self.rounded)) <= MOST_ROUNDINGS:
                waiting += [(operand, op, roundings) for operand in op.operands]
        return users

    def _searches_for(self, decision: Op) -> Iterator[Op]:
        """Yields the earlier decisions from whose outcomes a threshold for the same array may be made.

        Bisection finds the k-th largest element to the last bit by counting alone, and `h >= found` then ties.
        """
        if len(self.examined[decision]) < 2:
            return
        seen = max(map(self.views_of, self.examined[decision]), key=_least_size)
        others = {op for view in seen for op in self._examiners.get(view, ())} - {decision}
        own_params = {param for _, region in self.nests[decision] for param in region.params}
        waiting = list(self.examined[decision]) if others else []
        while waiting:
            if (value := waiting.pop()) in seen:
                continue
            seen.add(value)
            if (op := self.producers.get(value)) is None:
                waiting += self.links.get(value, ())
                waiting += [self.updates[value]] if value in self.updates and value not in own_params else []
            elif name_of(op) != "dot_general":
                waiting += op.operands
                yield from others & {op}

    @cached_property
    def _examiners(self) -> dict[Hashable, list[Op]]:
        """The decisions that examine a view of each array."""
        found = defaultdict(list)
        for op, values in self.examined.items():
            for view in set().union(*map(self.views_of, values)):
                found[view].append(op)
        return found

    @cached_property
    def in_cones(self) -> set[Value]:
        """The values that are in the cone of any decision."""
        return {value for decision in self.examined for value in self.cone(decision)}

    def sources_of(self, values: Iterable[Value], known: Iterable[Value] = ()) -> Iterator[Value]:
        """Yields the values and the floats that they are made from without rounding or deciding, up to `known`."""
        waiting, seen = list(values), set(known)
        while waiting:
            value = waiting.pop()
            if value in seen or value not in self.fractional:
                continue
            seen.add(value)
            yield value
            if (op := self.producers.get(value)) is None:
                waiting += [*self.links.get(value, ()), *([self.updates[value]] if value in self.updates else [])]
            elif value not in outcomes_of(op) and not self.may_vary_itself(value):
                waiting += op.operands

    def may_vary(self, values: Iterable[Value]) -> bool:
        """Returns whether computing some values again might give other bits."""
        return any(map(self.may_vary_itself, self.sources_of(values)))

    def is_computed(self, value: Value) -> bool:
        """Returns whether any rounding leads to a value, so that it may be a partial sum or be fused into its users."""
        return not self.rounded.isdisjoint(self.sources_of([value]))

    def _rounded_sources(self, decision: Op) -> set[Value]:
        """Returns the results that fix the bits which a decision reads. Earlier outcomes have been settled already."""
        return set(filter(self.may_vary_itself, self.sources_of(self.examined[decision])))

    def may_vary_itself(self, value: Value) -> bool:
        """Returns whether two copies of a value's operation might give other bits, even from the same operands."""
        return value in self.rounded and value not in self._reproducible

    @cached_property
    def _reproducible(self) -> set[Value]:
        """The rounded values that are the same in every copy, such as the uniform numbers behind a dropout mask.

        IEEE 754 fixes the result of one addition or multiplication. Compilers differ only in how they combine several,
        and in whether they round narrow floats at all.
        """
        found, inexact = set[Value](), set(self.updates)
        for op in self.steps:
            if isinstance(op, Value):
                inexact.update([] if inexact.isdisjoint(self.links[op]) else [op])
                continue
            neutral, reads_inexact = _NEUTRAL.get(name_of(op)), not inexact.isdisjoint(op.operands)
            for result in filter(self.floats.__contains__, op.results):
                is_basic = neutral is not None and result.dtype in _IEEE
                if is_basic and (not reads_inexact or sum(self.scalar(each) != neutral for each in op.operands) < 2):
                    found.add(result)
                if result in self.rounded or (reads_inexact and result not in self.whole):
                    inexact.add(result)
        return found

    @cached_property
    def _used(self) -> set[Value]:
        return {value for region in self.graph.walk_regions() for value in region.used()}

    @cached_property
    def _positions(self) -> dict[Op, int]:
        return {op: position for position, op in enumerate(self.nests)}

    def position(self, value: Value) -> int:
        return self._positions[self.producers[value]]

    def both_run(self, first: Value, second: Value) -> bool:
        """Returns False for copies in two branches of one conditional."""
        nests = zip(self.nests[self.producers[first]], self.nests[self.producers[second]], strict=False)
        return not any(isinstance(op, Cond) and op is other and one is not two for (op, one), (other, two) in nests)


def _least_size(views: set[Hashable]) -> int:
    """Tells an array from a threshold that is broadcast to its shape."""
    return min((view.type.size for view in views if isinstance(view, Value)), default=0)
