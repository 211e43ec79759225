"""Matches each operation with its counterpart in the next layer, and so sorts the operations into columns.

A *run* is a stretch of the program in which one sequence of operations repeats. It gives the first matches.
The rest follow from the data flow: if two operations match, so do their operands and
their results, and if two values match, so do their producers and their users. This reaches the backward pass and the
optimizer whatever the order of their code, and never mixes two weights that merely have the same shape.
"""

from collections import defaultdict, deque
from collections.abc import Hashable, Iterator, Mapping, Sequence
from typing import Generic, NamedTuple, TypeVar

import numpy as np

from meshcut.ir import Op, Region, Value
from meshcut.ir.fingerprint import operation_key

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


T = TypeVar("T")


class IndexedRegion:
    """A region with the lookup tables that the search needs. Operations are known by their positions."""

    def __init__(self, region: Region, annotations: Mapping[Value, Hashable]):
        self.ops = region.ops
        self.producers = {result: position for position, op in enumerate(self.ops) for result in op.results}
        numbers: dict[Hashable, int] = {}
        self.labels: list[int] = []
        """Operations may match only if they have the same label. Leaves with unlike annotations are never stacked."""
        self.users: dict[Value, dict[tuple[int, int], list[int]]] = defaultdict(dict)
        """The users of each value, by their label and by which operand it is."""
        for position, op in enumerate(self.ops):
            key = (operation_key(op), op.source.is_backward, *map(annotations.get, (*op.operands, *op.results)))
            label = numbers.setdefault(key, len(numbers))
            self.labels.append(label)
            for port, operand in enumerate(op.operands):
                self.users[operand].setdefault((label, port), []).append(position)


class Chains(Generic[T]):
    """Items linked into chains, in which each has at most one successor and one predecessor."""

    def __init__(self) -> None:
        self.successors: dict[T, T] = {}
        self._followers: set[T] = set()

    def link(self, item: T, successor: T) -> bool:
        """Links two items unless an earlier link is in the way, and returns whether it did."""
        if item == successor or item in self.successors or successor in self._followers:
            return False
        self.successors[item] = successor
        self._followers.add(successor)
        return True

    def __iter__(self) -> Iterator[list[T]]:
        for first in self.successors:
            if first not in self._followers:
                chain = [first]
                while chain[-1] in self.successors:
                    chain.append(self.successors[chain[-1]])
                yield chain


class Matching:
    """The chains of corresponding operations, and of corresponding values, that follow from one run."""

    def __init__(self, region: IndexedRegion, run: Run):
        self._region = region
        self.ops, self.values = Chains[int](), Chains[Value]()
        self._pending: deque[tuple[Value, Value]] = deque()
        for position in range(run.start, run.stop - run.period):
            self._match_ops(position, position + run.period)
        while self._pending:
            self._follow(*self._pending.popleft())

    def _match_ops(self, position: int, other: int) -> None:
        if self.ops.link(position, other):
            op, successor = self._region.ops[position], self._region.ops[other]
            for pair in zip((*op.results, *op.operands), (*successor.results, *successor.operands), strict=True):
                if pair[0].constant is None and pair[1].constant is None and self.values.link(*pair):
                    self._pending.append(pair)

    def _follow(self, value: Value, successor: Value) -> None:
        region = self._region
        producer, other = region.producers.get(value), region.producers.get(successor)
        if producer is not None and other is not None and region.labels[producer] == region.labels[other]:
            self._match_ops(producer, other)
        for use, users in region.users[value].items():
            others = region.users[successor].get(use, ())
            for user, other in zip(users, others, strict=True) if len(users) == len(others) else ():
                if user not in self.ops.successors and self._scalars_agree(user, other):
                    self._match_ops(user, other)

    def _scalars_agree(self, position: int, other: int) -> bool:
        """Stops the matching at a running total, such as a gradient's norm, which has its own order of layers."""
        pairs = zip(self._region.ops[position].operands, self._region.ops[other].operands, strict=True)
        return all(
            value.rank
            or successor in (value, self.values.successors.get(value))
            or (value.constant is not None and successor.constant is not None)
            for value, successor in pairs
        )
