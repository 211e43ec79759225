"""Says how each operand of a repeated operation would reach it, if the repeats were the trips of a scan."""

import enum
from collections.abc import Sequence

from meshcut.ir import Op, Value

Series = tuple[Value, ...]
"""The values that one operand or result takes, with one for each trip."""


class Route(enum.Enum):
    """How a series reaches the body of a scan."""

    LOCAL = "it is computed earlier in the same trip"
    CARRIED = "it is computed in the trip before, except that the first trip takes it from outside"
    INVARIANT = "it is one value from outside"
    STACKED = "it is a different value from outside in each trip"


def operand_series(column: Sequence[Op]) -> list[Series]:
    return list(zip(*(op.operands for op in column), strict=True))


def result_series(column: Sequence[Op]) -> list[Series]:
    return list(zip(*(op.results for op in column), strict=True))


class Trips:
    """The values that a scan's columns define. Each column lists its operations in the order of the trips."""

    def __init__(self, columns: Sequence[Sequence[Op]]):
        defined = [series for column in columns for series in result_series(column)]
        self.series_of = {value: series for series in defined for value in series}
        """The series that each value defined inside the scan belongs to."""

    def route(self, series: Series) -> Route | None:
        """Returns how the body can obtain a series, or None if no scan could provide it."""
        if (source := self.series_of.get(series[1])) is not None:
            if source == series:
                return Route.LOCAL
            return Route.CARRIED if source[:-1] == series[1:] and series[0] not in self.series_of else None
        if not self.series_of.keys().isdisjoint(series):
            return None
        distinct = len(set(series))
        if distinct == 1:
            return Route.INVARIANT
        # Stacking an array that several trips share would multiply its memory.
        is_wasteful = distinct < len(series) and series[0].rank and any(value.constant is None for value in series)
        return None if is_wasteful else Route.STACKED
