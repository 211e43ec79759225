"""Finds the stretches of a program in which the same sequence of operations repeats."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from meshcut.ir import Op

LEAST_REPEATS = 4
LEAST_FRACTION = 0.02
"""A run that covers less of its region than this is not worth following."""


class Run(NamedTuple):
    """The positions from `start` to `stop`, where each operation is like the one that is `period` places later."""

    start: int
    stop: int
    period: int

    @property
    def repeats(self) -> int:
        return (self.stop - self.start) // self.period


def find_runs(ops: Sequence[Op], labels: Sequence[int], least_repeats: int = LEAST_REPEATS) -> list[Run]:
    """Returns the runs of equal labels that do not overlap, with the most trustworthy first.

    A run in which each repeat feeds the next has the layers in their true order, so those come first. An optimizer
    may visit the same layers in another order, such as 0, 1, 10, 11, 2.
    """
    text = np.array(labels, int)
    positions = np.argsort(text, kind="stable")
    gaps = np.diff(positions)[np.diff(text[positions]) == 0]
    found = []
    for period in np.flatnonzero(np.bincount(gaps) >= least_repeats - 1).tolist():
        matches = np.concatenate([[False], text[period:] == text[:-period], [False]])
        stretches = np.flatnonzero(np.diff(matches)).reshape(-1, 2) + np.array([0, period])
        is_long = stretches[:, 1] - stretches[:, 0] >= max(least_repeats * period, LEAST_FRACTION * len(ops))
        found += [Run(start, stop, period) for start, stop in stretches[is_long].tolist()]
    chosen: list[Run] = []
    for run in sorted(found, key=lambda run: (run.start - run.stop, run.period)):
        if not any(other.start <= run.start and run.stop <= other.stop for other in chosen):
            chosen.append(run)
    return sorted(chosen, key=lambda run: not _is_sequential(ops, run))


def _is_sequential(ops: Sequence[Op], run: Run) -> bool:
    """Returns whether arrays flow from the first repeat to the fourth, or the last. Sums of scalars do not count."""
    repeats = min(run.repeats, LEAST_REPEATS)
    reached = {result for op in ops[run.start : run.start + run.period] for result in op.results}
    for position in range(run.start + run.period, run.start + repeats * run.period):
        if any(operand.rank and operand in reached for operand in ops[position].operands):
            if position >= run.start + (repeats - 1) * run.period:
                return True
            reached.update(ops[position].results)
    return False
