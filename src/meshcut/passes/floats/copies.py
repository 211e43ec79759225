"""Finds the operations that compute the same value, by value numbering through barriers, loops and branches.

Inside scans, two values are the same if they are equal in the trips that handle the same row. That is how a backward
scan's recomputation relates to the forward scan, whose carries it reads from a stack.
"""

from collections import defaultdict
from collections.abc import Callable, Hashable, Sequence
from functools import partial
from typing import Any

from jax.lax import optimization_barrier_p

from meshcut.ir import Cond, Identity, Loop, Op, Region, Scan, Value
from meshcut.ir.fingerprint import constant_key, operation_key
from meshcut.passes.floats.bit_masks import PACKING_STEPS, is_packing, pack, unpack
from meshcut.passes.tracing import trace
from meshcut.rules.ops.elementwise import MATERIALIZE
from meshcut.rules.rounding import Arithmetic, arithmetic_of

Context = tuple[Hashable, ...]
"""What stands for each loop and branch around some code. It is equal for code whose trips correspond."""


def number_values(graph: Region) -> dict[Value, int]:
    """Returns a number for each value that an operation defines or reads. Values with the same number are equal."""
    return _ValueNumbering(graph).known


def mark_equal_operations(graph: Region) -> None:
    """Gives the same `origin` to operations that compute the same value."""
    for op, origin in _ValueNumbering(graph).origins.items():
        op.origin = origin


def store_beside_barriers(graph: Region) -> None:
    """Makes work that is done both with and without a user's barrier the same work, by storing its operand for both.

        f(h) - f(barrier(h))    ->    f(materialize(h)) - f(barrier(h))

    Either may then stand in for the other. Otherwise `(x + m) - m` could undo the rounding that a barrier forces.
    """
    while any(op.name == MATERIALIZE for op in graph.walk()) and (bypassed := _bypassed_barriers(graph)):
        for region in graph.walk_regions():
            ops: list[Op] = []
            for op in region.ops:
                for position in bypassed.get(op, ()):
                    value = op.operands[position]
                    op.operands[position] = stored = Value(value.type)
                    ops.append(Op(MATERIALIZE, [value], [stored], {}, op.source, optimization_barrier_p))
                ops.append(op)
            region.ops = ops


def _bypassed_barriers(graph: Region) -> dict[Op, list[int]]:
    """Returns the positions at which each operation reads directly what a twin of it may read through a barrier.

    Twins would be equal but for barriers. There is nothing to return unless some of them round.
    """
    strict, loose = _ValueNumbering(graph), _ValueNumbering(graph, ignores_barriers=True)
    stores = {op.results[0]: op.operands[0] for op in graph.walk() if op.name == MATERIALIZE}
    barred = {loose.known[each] for each, operand in stores.items() if strict.known[each] != strict.known[operand]}
    versions: dict[tuple[int, int], set[int]] = defaultdict(set)
    ops = [op for op in graph.walk() if op.primitive and op.name != MATERIALIZE]
    for op in ops:
        for position, operand in enumerate(op.operands):
            versions[loose.origins[op][0], position].add(strict.known[operand])

    def differing(op: Op) -> list[int]:
        return [at for at in range(len(op.operands)) if op.regions or len(versions[loose.origins[op][0], at]) > 1]

    if not any(differing(op) and arithmetic_of(op) is not Arithmetic.EXACT for op in ops):
        return {}
    found: dict[Op, list[int]] = defaultdict(list)
    for op in (*ops, *(op for op in graph.walk() if op.regions)):
        for position in differing(op):
            if loose.known.get(operand := op.operands[position]) in barred and operand not in stores:
                found[op].append(position)
    return found


class _ValueNumbering:
    def __init__(self, graph: Region, ignores_barriers: bool = False) -> None:
        self._ignores_barriers = ignores_barriers
        self._numbers: dict[Hashable, int] = {}
        self.known: dict[Value, int] = {}
        self.origins: dict[Op, tuple[int, Context]] = {}
        self._producers: dict[Value, Op] = {}
        self._unpacked: dict[int, int] = {}
        """The number that unpacking each packed mask would get, and the number of that mask."""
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
        read_forward = {value for op in region.ops if not op.source.is_backward for value in op.operands}
        for op in region.ops:
            if isinstance(op, Identity):
                self.known.update(zip(op.results, map(self._of, op.operands), strict=True))
            elif isinstance(op, Loop):
                self._visit_loop(op, context)
            elif isinstance(op, Cond):
                self._visit_cond(op, context)
            else:
                if op.name == MATERIALIZE and (self._ignores_barriers or op.results[0] not in read_forward):
                    self._see_through_barrier(op, op.operands[0])
                self._visit_primitive(op, context)
                if op.name == MATERIALIZE:  # Storing it once more would change nothing.
                    self._see_through_barrier(op, op.results[0])
        return tuple(map(self._of, region.results))

    def _visit_primitive(self, op: Op, context: Context) -> None:
        number = self._number(operation_key(op), *map(self._of, op.operands))
        self._define(op.results, number)
        self.origins[op] = (number, context)
        for result in op.results:
            self._producers[result] = op
            self.known[result] = self._unpacked.get(self.known[result], self.known[result])
        if is_packing(op):
            self._see_through_packing(op)

    def _see_through_barrier(self, store: Op, value: Value) -> None:
        """Gives a value's number to what a user's barrier hands to the backward pass, which recomputes from it.

        A barrier in the forward pass may be there to force a rounding, so it makes a new value, as do its repeats.
        """
        number = self._of(value)
        self._numbers.setdefault((self._number(operation_key(store), number), 0), number)

    def _see_through_packing(self, last: Op) -> None:
        """Gives a mask's number to what unpacks it, so that the work after that is still known to be a repeat."""
        packed, mask, dim = last.results[0], last.results[0], last.params["axes"][0] - 1
        for _ in range(PACKING_STEPS):
            mask = next(iter(self._producers[mask].operands), mask) if mask in self._producers else mask
        is_packable = mask.dtype == bool and 0 <= dim < mask.rank and mask.shape[dim] % 8 == 0
        if is_packable and self._applied(partial(pack, dim), mask) == self.known[packed]:
            self._unpacked[self._applied(partial(unpack, dim), packed)] = self._of(mask)

    def _applied(self, function: Callable[..., Any], operand: Value) -> int:
        """Returns the number that the result of some straight-line JAX code would have."""
        code = trace(function, [operand.type])
        self.known[code.params[0]] = self._of(operand)
        for op in code.ops:
            self._define(op.results, self._number(operation_key(op), *map(self._of, op.operands)))
        return self._of(code.results[0])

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
            self.origins[loop] = (evolution, context)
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
