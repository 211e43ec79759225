"""Slides the columns against each other, which decides where one layer ends and the next begins.

A column only says which operations correspond. A layer could start at its first norm, or in the middle of attention:

    row 0    norm0  attention0  mlp0                row 0    attention0  mlp0  norm1
    row 1    norm1  attention1  mlp1       or       row 1    attention1  mlp1  norm2

A value that is touched in two rows has to be carried from trip to trip, or restacked between the forward and backward
scans. So the best alignment is the one in which the fewest bytes span rows, and it cuts both passes at the same place.
This is minimum-register retiming (Leiserson and Saxe, 1991): a linear program whose vertices are all integers.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from itertools import pairwise

import numpy as np

from meshcut.ir import Op, Value

ROW_REWARD = 0.1
"""What one more complete row is worth, as a fraction of the average value. It settles ties between equal cuts."""
COST_RANGE = 1e6
"""The largest ratio between two costs, which keeps the smallest above the solver's tolerance."""


def first_rows(
    ops: Sequence[Op], columns: Sequence[list[int]], value_chains: Iterable[list[Value]], anchors: Collection[int]
) -> list[int]:
    """Returns the row in which each column starts. The columns numbered in `anchors` overlap as far as they can."""
    places = {value: (chain[0], index) for chain in value_chains for index, value in enumerate(chain)}
    directions = list(map(_direction, columns))
    # A touch (column, shift) says that the column touches a chain's first value in its own first row plus `shift`.
    touches: dict[Value, list[tuple[int, int]]] = defaultdict(list)
    producers: dict[Value, tuple[int, int]] = {}
    for number, column in enumerate(columns):
        middle = len(column) // 2
        op = ops[column[middle]]
        for value in filter(places.__contains__, (*op.operands, *op.results)):
            chain, index = places[value]
            touches[chain].append((number, middle - index))
            if value in op.results:
                producers[chain] = (number, middle - index)

    program = _DifferenceProgram(len(columns))
    largest_bytes = max((chain.type.bytes for chain in touches), default=0) or 1
    costs = {chain: max(COST_RANGE * chain.type.bytes / largest_bytes, 1) for chain in touches}
    for chain, touching in touches.items():
        program.minimise_span(touching, touching, costs[chain])
    for chain, (producer, produced) in producers.items():
        for user, used in touches[chain]:
            # Within one pass, a value cannot be used in an earlier trip than the one that produces it.
            if directions[producer] == directions[user] == 1:
                program.require((producer, produced), (user, used))
            elif directions[producer] == directions[user] == -1:
                program.require((user, used), (producer, produced))
    starts, ends = [(number, 0) for number in anchors], [(number, len(columns[number])) for number in anchors]
    program.minimise_span(ends, starts, ROW_REWARD * sum(costs.values()) / len(costs) if costs else 1)
    return program.solve()[: len(columns)]


def _direction(column: list[int]) -> int:
    """Returns 1 if the program runs the column from top to bottom, -1 if from bottom to top, and otherwise 0."""
    steps = {1 if later > earlier else -1 for earlier, later in pairwise(column)}
    return steps.pop() if len(steps) == 1 else 0


_Term = tuple[int, int]
"""A variable's number and a constant to add to it."""


class _DifferenceProgram:
    """A linear program in which each constraint bounds the difference between two variables."""

    def __init__(self, variables: int):
        self._costs = [0.0] * variables
        self._pairs: list[tuple[int, int]] = []
        self._bounds: list[int] = []

    def require(self, low: _Term, high: _Term) -> None:
        """Requires that `low` is at most `high`."""
        if low[0] != high[0]:
            self._pairs.append((low[0], high[0]))
            self._bounds.append(high[1] - low[1])

    def minimise_span(self, lows: Iterable[_Term], highs: Iterable[_Term], cost: float) -> None:
        """Adds `cost * (max(highs) - min(lows))` to the objective."""
        least, most = (len(self._costs), 0), (len(self._costs) + 1, 0)
        self._costs += [-cost, cost]
        for term in lows:
            self.require(least, term)
        for term in highs:
            self.require(term, most)

    def solve(self) -> list[int]:
        """Returns the best values of the variables, or zeros if the constraints contradict each other."""
        # Importing these takes a third of a second, which programs with nothing to reroll should not pay.
        from scipy.optimize import linprog
        from scipy.sparse import coo_array

        count = len(self._pairs)
        entries = np.tile([1, -1], count), (np.repeat(np.arange(count), 2), np.ravel(self._pairs))
        matrix = coo_array(entries, shape=(count, len(self._costs)))
        # Only differences matter, so the first variable is fixed.
        limits = [(0, 0), *[(None, None)] * (len(self._costs) - 1)]
        # Whole costs cancel exactly, so that rounding cannot make the program look unbounded.
        result = linprog(np.round(self._costs), matrix, self._bounds, bounds=limits, method="highs-ds")
        return np.rint(result.x).astype(int).tolist() if result.success else [0] * len(self._costs)
