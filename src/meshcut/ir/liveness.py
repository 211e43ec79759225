"""Estimates when each array occupies memory. This is the compiler's only memory estimator.

It analyses both the single-device graph, for the planner, and the per-device program, for bucketing and overlap. The
estimate only steers those choices. The memory that Meshcut promises comes from the built executable.

Time is counted in program points. Each operation has one, and a loop's body lies between the point that enters the
loop and the point that leaves it:

    point   1          2            3          4          5
            a = f(x)   scan(a) {    b = g(a)   }          c = h(x)
    a       |-------------------------------------|
    b                               |--|
"""

import enum
from collections.abc import Callable, Hashable, Sequence
from itertools import chain
from typing import Any, NamedTuple, Protocol

import numpy as np

from meshcut.ir.control_flow import Loop


class LiveRange(NamedTuple):
    """The program points at which an array is in memory, from `first` up to and including `last`."""

    first: int
    last: int


NEVER = LiveRange(0, -1)


class Storage(enum.Enum):
    """Where an operation's results are kept."""

    OWN = "in new buffers"
    OPERAND = "in the buffers of the operands, which pass through unchanged"
    FUSIBLE = "nowhere, if XLA fuses the operation into its users"


class Dialect(Protocol):
    """Tells the analysis how to read one kind of code.

    Code has `params` and `results`. An operation has `operands` and `results`, and each of those arrays has a `type`.
    """

    def operations(self, code: Any) -> Sequence[Any]:
        """Returns the operations of a function or of a nested body, in the order in which they run."""

    def nested(self, op: Any) -> Sequence[Any]:
        """Returns the code inside a loop or a branch."""

    def loop(self, op: Any) -> Loop | None:
        """Returns the loop that tells consts, carries and rows apart, if `op` is one."""

    def storage(self, op: Any) -> Storage:
        """Returns where the operation's results are kept."""


class Liveness:
    """The live range of every array in some code, whose first `donated` results overwrite its first parameters."""

    def __init__(self, code: Any, dialect: Dialect, donated: int = 0):
        self._dialect = dialect
        self._now = 0
        self.operations: dict[Hashable, LiveRange] = {}
        """The points at which each operation runs."""
        self.buffers: dict[Any, LiveRange] = {}
        """The arrays that have memory of their own."""
        self.aliases: dict[Any, LiveRange] = {}
        """The arrays that are another's memory under a new name. They need their own only if they are resharded."""
        self._visit(code)
        self.points = self._now + 1
        self.buffers.update(dict.fromkeys(code.params, LiveRange(0, self._now)))
        for result in code.results[:donated]:
            self.buffers.pop(result, None)

    def profile(self, size: Callable[[Any], float]) -> np.ndarray:
        """Returns the bytes in use at each point, given the size of each array."""
        firsts, lasts = np.fromiter(chain.from_iterable(self.buffers.values()), int).reshape(-1, 2).T
        return memory_profile(np.array([size(array) for array in self.buffers], float), firsts, lasts, self.points)

    def _visit(self, code: Any) -> dict[Any, int]:
        """Numbers the code's operations and places its arrays. Returns the last point at which each is needed."""
        ops = self._dialect.operations(code)
        for op in ops:
            first = self._now = self._now + 1
            nested = self._dialect.nested(op)
            inside = [(inner, self._now, self._visit(inner)) for inner in nested] if nested else ()
            self._now += bool(inside)
            self.operations[op] = LiveRange(first, self._now)
            for inner, start, needed in inside:
                self._place_params(op, inner.params, start, needed)
        needed = dict.fromkeys(code.results, self._now)
        params, read_from_memory = set(code.params), set(code.results)
        for op in reversed(ops):
            storage = self._dialect.storage(op)
            if storage is Storage.OPERAND:
                self._place_passed_through(op, params, needed)
            else:
                self._place_results(op, storage is Storage.FUSIBLE and _is_fused(op, read_from_memory), needed)
            if storage is not Storage.FUSIBLE:
                read_from_memory.update(op.operands)
        return needed

    def _place_params(self, op: Any, params: Sequence[Any], start: int, needed: dict[Any, int]) -> None:
        """A carry lives in the loop's result, a row is sliced into a buffer, and other parameters alias operands."""
        loop = self._dialect.loop(op)
        consts, _, rows = loop.split_operands(params) if loop else (params, [], [])
        self.aliases.update(dict.fromkeys([*consts, *rows], self.operations[op]))
        self.buffers.update((row, LiveRange(start, needed.get(row, start))) for row in rows)

    def _place_passed_through(self, op: Any, params: set[Any], needed: dict[Any, int]) -> None:
        """A result takes over its operand's buffer, or shares it if the operand is still needed."""
        first, last = self.operations[op]
        for operand, result in zip(op.operands, op.results, strict=True):
            is_shared = operand in needed or operand in params
            (self.aliases if is_shared else self.buffers)[result] = LiveRange(first, needed.get(result, last))
            needed.setdefault(operand, first - 1)

    def _place_results(self, op: Any, is_fused: bool, needed: dict[Any, int]) -> None:
        first, last = self.operations[op]
        if is_fused:
            last = needed.get(op.results[0], last)  # The operands are read when the users run.
        for result in () if is_fused else op.results:
            self.buffers[result] = LiveRange(first, needed.get(result, last))
        loop = self._dialect.loop(op)
        carried = set(loop.split_operands(range(len(op.operands)))[1]) if loop else ()
        for position, operand in enumerate(op.operands):
            needed[operand] = max(needed.get(operand, 0), first - 1 if position in carried else last)


def _is_fused(op: Any, read_from_memory: set[Any]) -> bool:
    """XLA fuses a cheap operation that is no reduction into its users, if they are all cheap too."""
    if len(op.results) != 1 or op.results[0] in read_from_memory:
        return False
    made = op.results[0].type
    return all(operand.type.shape == made.shape or operand.type.size <= made.size for operand in op.operands)


def memory_profile(sizes: np.ndarray, firsts: np.ndarray, lasts: np.ndarray, points: int) -> np.ndarray:
    """Returns the total size at each point of buffers that live from `firsts` up to and including `lasts`."""
    return np.cumsum(np.bincount(firsts, sizes, points + 1) - np.bincount(lasts + 1, sizes, points + 1))[:-1]
