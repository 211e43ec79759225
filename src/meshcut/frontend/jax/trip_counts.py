"""Estimates how many trips a `while` loop makes, where its test compares a counter with a number.

The planner multiplies the cost of the loop's body by this count. It never changes what is computed. For

    lax.while_loop(lambda i: i <= 10, lambda i: i + 3, 1)

the counter is the arithmetic progression 1, 4, 7, 10, so there are 4 trips.
"""

from typing import NamedTuple

import numpy as np

from meshcut.ir.control_flow import While
from meshcut.ir.graph import Value

MOST_EXPECTED_TRIPS = 100
"""The most trips assumed of a loop that may also end early. Solvers often set a limit that they never come near."""


class _Progression(NamedTuple):
    """An integer that starts at `first` and grows by `increment` on each trip."""

    first: int
    increment: int


def counted_trips(loop: While) -> int | None:
    """Returns the number of trips, or None if no counter limits it. It is exact if only counters end the loop."""
    analysis = _InductionAnalysis(loop)
    conditions = analysis.conditions(loop.test.results[0])
    limits = [trips for condition in conditions if (trips := analysis.trips_while(condition)) is not None]
    if len(limits) < len(conditions):
        return min(*limits, MOST_EXPECTED_TRIPS) if limits else None
    return min(limits)


class _InductionAnalysis:
    """Finds the integers in one loop that follow an arithmetic progression, known as induction variables."""

    def __init__(self, loop: While):
        self.loop = loop
        self.producers = {result: op for region in loop.regions for op in region.ops for result in op.results}
        self.positions = {param: index for region in loop.regions for index, param in enumerate(region.params)}

    def conditions(self, value: Value) -> list[Value]:
        """Splits a test of the form `a & b & ...` into the conditions that must all hold for the loop to go on."""
        found, seen, waiting = [], set(), [value]
        while waiting:
            if (value := self.without_casts(waiting.pop())) in seen:
                continue
            seen.add(value)
            if (producer := self.producers.get(value)) and producer.name == "and":
                waiting += producer.operands
            else:
                found.append(value)
        return found

    def trips_while(self, condition: Value) -> int | None:
        """Returns for how many trips a condition holds, if it compares two progressions that approach each other."""
        test = self.producers.get(condition)
        if not test or test.name not in ("lt", "le", "gt", "ge"):
            return None
        left, right = map(self.progression, test.operands)
        lower, upper = (left, right) if test.name in ("lt", "le") else (right, left)
        if not lower or not upper or (closed_per_trip := lower.increment - upper.increment) <= 0:
            return None
        gap = upper.first - lower.first + (test.name in ("le", "ge"))
        return max(-(-gap // closed_per_trip), 0)

    def progression(self, value: Value) -> _Progression | None:
        """Returns the progression that a value follows, if it is a constant or a counter among the loop's operands."""
        value = self.without_casts(value)
        if (position := self.positions.get(value)) is None:
            return None if (number := _constant_integer(value)) is None else _Progression(number, 0)
        first, increment = _constant_integer(self.loop.operands[position]), self.increment(position)
        return None if first is None or increment is None else _Progression(first, increment)

    def increment(self, position: int) -> int | None:
        """Returns what the body adds to the loop's operand at this position, if that is a constant."""
        carry, param = position - self.loop.num_consts, self.loop.body.params[position]
        if carry < 0 or (next_value := self.without_casts(self.loop.body.results[carry])) is param:
            return 0
        update = self.producers.get(next_value)
        if not update or update.name not in ("add", "sub") or self.without_casts(update.operands[0]) is not param:
            return None
        amount = _constant_integer(update.operands[1])
        return amount and (amount if update.name == "add" else -amount)

    def without_casts(self, value: Value) -> Value:
        """Looks through casts that keep the dtype, which JAX adds where a Python number meets an array."""
        while (producer := self.producers.get(value)) and producer.name == "convert_element_type":
            if producer.operands[0].dtype != value.dtype:
                break
            value = producer.operands[0]
        return value


def _constant_integer(value: Value) -> int | None:
    is_known = value.constant is not None and value.rank == 0 and not value.type.is_key
    return int(value.constant) if is_known and np.issubdtype(value.dtype, np.integer) else None
