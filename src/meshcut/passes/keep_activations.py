"""Keeps the results of costly forward operations that the backward pass would otherwise recompute.

`jax.checkpoint` saves memory by recomputing everything inside it. Under a memory cap we know how much saving is
needed, so the room that is left can be spent on undoing the costliest of that recomputation.

Recomputations are found by value numbering, which sees through barriers, and through the arrays that one scan stacks
and another unstacks. No operation is recognised by name.
"""

from collections.abc import Container, Hashable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from meshcut.ir import Barrier, Identity, Op, Region, Scan, Value
from meshcut.ir.control_flow import Input, Output
from meshcut.ir.fingerprint import constant_key, signature
from meshcut.passes.base import Pass, chosen_from
from meshcut.passes.copies import mark_equal_operations
from meshcut.passes.dead_code import remove_dead_code
from meshcut.passes.decide_once import decide_once
from meshcut.rules import rule_for
from meshcut.target import Work


class KeepActivations(Pass, frozen=True):
    """Replaces some recomputed operations by the results of the forward operations that they repeat."""

    activity = "keeping costly activations"

    chosen: tuple[int, ...]
    """Positions in the list that `find_recomputations` returns."""

    def apply(self, graph: Region) -> None:
        mark_equal_operations(graph)
        for each in self._chosen_in(graph):
            _keep(each.original, each.repeat)
        decide_once(graph)
        remove_dead_code(graph)

    def describe(self, graph: Region) -> str:
        places = dict.fromkeys(str(each.original.op.source) for each in self._chosen_in(graph))
        return f"keep, and do not recompute, the costliest activations of {', '.join(places)}"

    def _chosen_in(self, graph: Region) -> list["Recomputation"]:
        return chosen_from(find_recomputations(graph), self.chosen, "the recomputed activations that the plan keeps")


class Place(NamedTuple):
    """An operation and where it stands."""

    op: Op
    region: Region
    scan: Scan | None
    """The scan whose body is `region`, if the original and the repeat are in different scans."""


@dataclass(frozen=True)
class Recomputation:
    """A backward operation that computes the same value as a forward one."""

    original: Place
    repeat: Place
    work: Work
    """The work of computing the value once."""
    trips: int
    """The trips of the loops that surround both places."""

    @property
    def copies(self) -> int:
        """How many of the values would be kept at once: one for each trip of the forward scan."""
        return self.original.scan.length if self.original.scan else 1

    @property
    def value_bytes(self) -> int:
        return self.original.op.results[0].type.bytes


def find_recomputations(region: Region, trips: int = 1) -> list[Recomputation]:
    """Lists the recomputed operations that do real work, in program order and outermost first."""
    numbering = _ValueNumbering(trips)
    found = list(numbering.visit(region, None))
    for op in region.ops:
        for inner in op.regions:
            found += find_recomputations(inner, trips * (op.length if isinstance(op, Scan) else 1))
    return found


def keep_forward_values(region: Region, wanted: Container[Value]) -> None:
    """Reads from the forward pass each of the wanted values that the region recomputes, however cheap it is."""
    for each in list(_ValueNumbering(1, wanted).visit(region, None)):
        _keep(each.original, each.repeat)


def _keep(original: Place, repeat: Place) -> None:
    value, again = original.op.results[0], repeat.op.results[0]
    if original.scan and repeat.scan:
        stack = Value(value.type.stacked(original.scan.length))
        original.scan.rewire(outputs=[*original.scan.outputs, Output(value, stack)])
        repeat.scan.rewire(inputs=[*repeat.scan.inputs, Input(stack, again)])
    else:
        # The value goes through the barrier, or XLA would merge the cheap work after it with the forward pass.
        between = repeat.region.ops[repeat.region.ops.index(original.op) : repeat.region.ops.index(repeat.op)]
        barrier = next((op for op in reversed(between) if isinstance(op, Barrier)), None)
        if barrier is None:
            return
        barrier.operands.append(value)
        barrier.results.append(again)
    repeat.op.results = [Value(again.type)]


class _ValueNumbering:
    """Gives equal numbers to equal values. Inside scans, that means equal in the trips that handle the same row."""

    def __init__(self, trips: int, wanted: Container[Value] | None = None) -> None:
        self.trips, self.wanted = trips, wanted
        self.numbers: dict[Hashable, int] = {}
        self.known: dict[Value, int] = {}
        self.firsts: dict[tuple[int, int | None], Place] = {}

    def number(self, key: Hashable) -> int:
        return self.numbers.setdefault(key, len(self.numbers))

    def of(self, value: Value) -> int:
        if value not in self.known:
            self.known[value] = self.number(value if value.constant is None else constant_key(value))
        return self.known[value]

    def visit(self, region: Region, scan: Scan | None) -> Iterator[Recomputation]:
        after_barrier = False
        for op in region.ops:
            if isinstance(op, Identity):
                after_barrier |= isinstance(op, Barrier)
                self.known.update(zip(op.results, map(self.of, op.operands), strict=True))
            elif isinstance(op, Scan) and not scan:
                yield from self.visit_scan(op)
            elif not op.regions:
                key = (signature(op), *map(self.of, op.operands))
                self.known.update((result, self.number((key, index))) for index, result in enumerate(op.results))
                place = Place(op, region, scan)
                first = self.firsts.setdefault((self.of(op.results[0]), scan.length if scan else None), place)
                if self.wanted is not None:
                    if op.results[0] in self.wanted and first.scan and scan and _can_keep(first, place):
                        yield Recomputation(first, place, Work(), self.trips)
                elif after_barrier and (work := _work_repeated(first, place)):
                    yield Recomputation(first, place, work, self.trips)

    def visit_scan(self, scan: Scan) -> Iterator[Recomputation]:
        self.known.update((param, self.of(operand)) for operand, param in scan.consts)
        self.known.update((row, self.number(("row of", self.of(stack)))) for stack, row in scan.inputs)
        yield from self.visit(scan.body, scan)
        for row, stack in scan.outputs:
            self.numbers["row of", self.of(stack)] = self.of(row)


def _can_keep(first: Place, again: Place) -> bool:
    is_recomputed = again.op.source.is_backward and not first.op.source.is_backward
    return is_recomputed and len(again.op.results) == 1 and not (first.scan and first.scan is again.scan)


def _work_repeated(first: Place, again: Place) -> Work | None:
    """Returns the work that keeping the first result would save, if it can be kept."""
    rule = rule_for(again.op) if _can_keep(first, again) else None
    return rule.work if rule and rule.is_heavy else None
