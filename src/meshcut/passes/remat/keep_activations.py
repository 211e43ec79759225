"""Keeps the results of costly forward operations that the backward pass would otherwise recompute.

`jax.checkpoint` saves memory by recomputing everything inside it. Under a memory cap we know how much saving is
needed, so the room that is left can be spent on undoing the costliest of that recomputation.

Recomputations are found by value numbering (copies.py), which sees through barriers, and through the arrays that
one scan stacks and another unstacks.
"""

from collections.abc import Container, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from meshcut.hardware.target import Work, WorkKind
from meshcut.ir import Barrier, Op, Region, Scan, Value
from meshcut.ir.control_flow import Input, Output
from meshcut.passes.base import Pass, chosen_from
from meshcut.passes.dead_code import remove_dead_code
from meshcut.passes.decide_once import decide_once
from meshcut.passes.floats.copies import mark_equal_operations, number_values
from meshcut.rules import rule_for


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
        return sum(result.type.bytes for result in self.original.op.results)


def find_recomputations(graph: Region) -> list[Recomputation]:
    """Lists the recomputed operations that do real work, in program order and outermost first.

    Those with no barrier before them come last. A checkpoint in a scan needs none, and `prevent_cse=False` omits it.
    """
    numbers = number_values(graph)

    def search(region: Region, trips: int) -> Iterator[tuple[bool, Recomputation]]:
        for first, again, is_behind_barrier in _repeats(region, numbers):
            is_apart = is_behind_barrier or (first.scan and again.scan and again.op.source.is_recomputed)
            if is_apart and (rule := rule_for(again.op)) and _may_be_kept(again.op, rule.work):
                yield is_behind_barrier, Recomputation(first, again, rule.work, trips)
        for op in region.ops:
            for inner in op.regions:
                yield from search(inner, trips * (op.length if isinstance(op, Scan) else 1))

    return [each for _, each in sorted(search(graph, 1), key=lambda found: not found[0])]


def _may_be_kept(op: Op, work: Work) -> bool:
    """Of the heavy operations with several results, only attention is kept, together with its rows' statistics."""
    return work.amount > 0 and (len(op.results) == 1 or work.kind is WorkKind.ATTENTION)


def keep_forward_values(region: Region, wanted: Container[Value]) -> None:
    """Reads from the forward pass each of the wanted values that the region's scans recompute, however cheap it is."""
    for first, again, _ in list(_repeats(region, number_values(region))):
        if len(again.op.results) == 1 and again.op.results[0] in wanted and first.scan and again.scan:
            _keep(first, again)


def _repeats(region: Region, numbers: dict[Value, int]) -> Iterator[tuple[Place, Place, bool]]:
    """Yields each forward operation that a backward one repeats, that repeat, and whether a barrier precedes it.

    The two are either both in the region itself, or in the bodies of two of its scans.
    """
    firsts: dict[tuple[int, int | None], Place] = {}

    def visit(code: Region, scan: Scan | None) -> Iterator[tuple[Place, Place, bool]]:
        is_behind_barrier = False
        for op in code.ops:
            is_behind_barrier |= isinstance(op, Barrier)
            if isinstance(op, Scan) and not scan:
                yield from visit(op.body, op)
            elif op.primitive and op.results:
                place = Place(op, code, scan)
                first = firsts.setdefault((numbers[op.results[0]], scan.length if scan else None), place)
                if op.source.is_backward and not first.op.source.is_backward and not (scan and first.scan is scan):
                    yield first, place, is_behind_barrier

    return visit(region, None)


def _keep(original: Place, repeat: Place) -> None:
    values, again = original.op.results, repeat.op.results
    if original.scan and repeat.scan:
        stacks = [Value(value.type.stacked(original.scan.length)) for value in values]
        original.scan.rewire(outputs=[*original.scan.outputs, *map(Output, values, stacks)])
        repeat.scan.rewire(inputs=[*repeat.scan.inputs, *map(Input, stacks, again)])
    else:
        # The value goes through the barrier, or XLA would merge the cheap work after it with the forward pass.
        between = repeat.region.ops[repeat.region.ops.index(original.op) : repeat.region.ops.index(repeat.op)]
        barrier = next((op for op in reversed(between) if isinstance(op, Barrier)), None)
        if barrier is None:
            return
        barrier.operands += values
        barrier.results += again
    repeat.op.results = [Value(each.type) for each in again]
