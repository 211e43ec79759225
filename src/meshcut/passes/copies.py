"""Finds the operations that compute the same value, by value numbering through barriers, loops and branches.

Inside scans, two values are the same if they are equal in the trips that handle the same row. That is how a backward
scan's recomputation relates to the forward scan, whose carries it reads from a stack.
"""

from collections.abc import Hashable, Sequence

from meshcut.ir import Cond, Identity, Loop, Op, Region, Scan, Value
from meshcut.ir.fingerprint import constant_key, operation_key

Context = tuple[Hashable, ...]
"""What stands for each loop and branch around some code. It is equal for code whose trips correspond."""


def number_values(graph: Region) -> dict[Value, int]:
    """Returns a number for each value that an operation defines or reads. Values with the same number are equal."""
    return _ValueNumbering(graph).known


class _ValueNumbering:
    def __init__(self, graph: Region) -> None:
        self._numbers: dict[Hashable, int] = {}
        self.known: dict[Value, int] = {}
        self.visit(graph, ())

    def _number(self, *key: Hashable) -> int:
        return self._numbers.setdefault(key, len(self._numbers))

    def _of(self, value: Value) -> int:
        if value not in self.known:
            self.known[value] = self._number(value if value.constant is None else constant_key(value))
        return self.known[value]

    def _define(self, values: Sequence[Value], *key: Hashable) -> None:
        self.known.update((value, self._number(*key, index)) for index, value in enumerate(values))

    def visit(self, region: Region, context: Context) -> tuple[int, ...]:
        """Numbers a region whose parameters have their numbers already, and returns the numbers of its results."""
        for op in region.ops:
            if isinstance(op, Identity):
                self.known.update(zip(op.results, map(self._of, op.operands), strict=True))
            elif isinstance(op, Loop):
                self._visit_loop(op, context)
            elif isinstance(op, Cond):
                self._visit_cond(op, context)
            else:
                self._visit_primitive(op, context)
        return tuple(map(self._of, region.results))

    def _visit_primitive(self, op: Op, context: Context) -> None:
        number = self._number(operation_key(op), *map(self._of, op.operands))
        self._define(op.results, number)

    def _visit_loop(self, loop: Loop, context: Context) -> None:
        """Visits the body twice. The first visit, with placeholders for the carries, says how they evolve."""
        inside = (*context, loop.length if isinstance(loop, Scan) else "while")
        consts, initial, stacks = loop.split_operands(loop.operands)

        def visit_with(*carries_key: Hashable) -> tuple[tuple[int, ...], ...]:
            for region in loop.regions:
                const_params, carry_params, rows = loop.split_operands(region.params)
                self.known.update(zip(const_params, map(self._of, consts), strict=True))
                self.known.update(zip(rows, (self._number(inside, self._of(each)) for each in stacks), strict=True))
                self._define(carry_params, *carries_key)
            return tuple(
                self.visit(region, inside if region is loop.body else (*inside, "test")) for region in loop.regions
            )

        *tests, results = visit_with("placeholder", inside, *(each.type for each in initial))
        is_reversed = isinstance(loop, Scan) and loop.reverse
        evolution = self._number(inside, is_reversed, *tests, results[: loop.num_carry], tuple(map(self._of, initial)))
        if not isinstance(loop, Scan):
            inside = (*context, ("while", evolution))
        *_, results = visit_with("carry", evolution)
        finals, outputs = loop.split_results(loop.results)
        self._define(finals, "final", evolution)
        for stack, row in zip(outputs, results[loop.num_carry :], strict=True):
            self.known[stack] = self._number("stack", inside, row)
            self._numbers[inside, self.known[stack]] = row

    def _visit_cond(self, cond: Cond, context: Context) -> None:
        index, operands = self._of(cond.operands[0]), list(map(self._of, cond.operands[1:]))
        branches = [("branch", index, number, len(cond.regions)) for number in range(len(cond.regions))]
        results = []
        for branch, region in zip(branches, cond.regions, strict=True):
            given = (self._numbers.get((branch, operand), operand) for operand in operands)
            self.known.update(zip(region.params, given, strict=True))
            results.append(self.visit(region, (*context, branch)))
        for result, alternatives in zip(cond.results, zip(*results, strict=True), strict=True):
            self.known[result] = self._number("choice", index, alternatives)
            self._numbers.update(zip(((branch, self.known[result]) for branch in branches), alternatives, strict=True))
