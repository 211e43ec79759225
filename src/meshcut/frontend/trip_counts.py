"""How often a `while` loop goes round, where its test compares a counter with a number."""

import numpy as np

from meshcut.ir.control_flow import While
from meshcut.ir.graph import Value

MOST_EXPECTED_TRIPS = 100
"""For a loop that may also end early. Solvers often set a limit that they never come near."""


def counted_trips(loop: While) -> int | None:
    """Exact if only the counter ends the loop. It weighs the body in the plan, and never changes what is computed."""
    view = _Loop(loop)
    conditions = view.conditions(loop.test.results[0])
    limits = [trips for condition in conditions if (trips := view.trips_until(condition)) is not None]
    if len(limits) < len(conditions):
        return min(*limits, MOST_EXPECTED_TRIPS) if limits else None
    return min(limits)


class _Loop:
    def __init__(self, loop: While):
        self.loop, self.body = loop, loop.body
        self.makers = {result: op for region in loop.regions for op in region.ops for result in op.results}
        self.positions = {param: index for region in loop.regions for index, param in enumerate(region.params)}

    def conditions(self, value: Value) -> list[Value]:
        """Those that must all hold for the loop to go on."""
        value = self.uncast(value)
        maker = self.makers.get(value)
        if maker and maker.name == "and":
            return [condition for operand in maker.operands for condition in self.conditions(operand)]
        return [value]

    def trips_until(self, condition: Value) -> int | None:
        test = self.makers.get(condition)
        if not test or test.name not in ("lt", "le", "gt", "ge"):
            return None
        lower, upper = (self.progression(operand) for operand in test.operands[:: 1 if test.name[0] == "l" else -1])
        if not lower or not upper or (closing := lower[1] - upper[1]) <= 0:
            return None
        gap = upper[0] - lower[0] + (test.name in ("le", "ge"))
        return max(-(-gap // closing), 0)

    def progression(self, value: Value) -> tuple[int, int] | None:
        """An integer's first value, and what each trip adds to it."""
        value = self.uncast(value)
        if (position := self.positions.get(value)) is None:
            return None if (number := _integer(value)) is None else (number, 0)
        first, increment = _integer(self.loop.operands[position]), self.increment(position)
        return None if first is None or increment is None else (first, increment)

    def increment(self, position: int) -> int | None:
        carry, param = position - self.loop.num_consts, self.body.params[position]
        if carry < 0 or (following := self.uncast(self.body.results[carry])) is param:
            return 0
        update = self.makers.get(following)
        if not update or update.name not in ("add", "sub") or self.uncast(update.operands[0]) is not param:
            return None
        amount = _integer(update.operands[1])
        return amount and (amount if update.name == "add" else -amount)

    def uncast(self, value: Value) -> Value:
        """JAX converts a Python number that meets an array, even to the type that it has."""
        while (maker := self.makers.get(value)) and maker.name == "convert_element_type":
            if maker.operands[0].dtype != value.dtype:
                break
            value = maker.operands[0]
        return value


def _integer(value: Value) -> int | None:
    is_known = value.constant is not None and value.rank == 0 and not value.type.is_key
    return int(value.constant) if is_known and np.issubdtype(value.dtype, np.integer) else None
