"""Rematerializes the activations that a forward scan saves for a backward one.

Differentiating a scan over layers gives two scans. The first stacks every activation that the second will need, for
all layers at once. This pass makes it stack only its carries, and lets the second start each trip by repeating the
first one's body:

    x, acts = scan(x, w) { y, a = layer(x, w) }             x, xs = scan(x, w) { y, _ = layer(x, w) }
    dx, dw = scan(dx, w, acts) { grad(dx, w, a) }     ->    dx, dw = scan(dx, w, xs) { _, a = layer(barrier(x, w))
                                                                                       grad(dx, w, a) }

That is the graph which `jax.checkpoint` around the layer would have given, so `KeepActivations` can afterwards undo as
much of it as memory allows. It is correct for any two scans, because a row depends only on what its own trip was given.

If layers are scanned in groups, the two scans over a group's layers are in different regions: one in the body of each
scan over groups. They are a pair all the same, and recomputing only there repeats each layer once and not twice.
"""

from collections.abc import Iterator
from dataclasses import dataclass

from meshcut.ir import Barrier, Region, Scan, Value
from meshcut.ir.build import recomputed, slice_for
from meshcut.ir.control_flow import Const, Input, Output
from meshcut.ir.graph import Renaming, renamed
from meshcut.passes.base import Pass, chosen_from
from meshcut.passes.decide_once import decide_once, is_settled
from meshcut.passes.describe import describe_code
from meshcut.passes.floats.decisions import Decisions
from meshcut.passes.simplify import Simplify
from meshcut.rules.rounding import is_float

SMALL_FRACTION = 1 / 64
"""An activation stays saved if it is at most this fraction of the carries, as routing decisions are."""


class RematerializeScans(Pass, frozen=True):
    """Recomputes, in the second scan of each chosen pair, the activations that the first one stacks for it."""

    activity = "recomputing layers"

    chosen: tuple[int, ...]
    """Positions in the list that `find_scan_pairs` returns."""

    def apply(self, graph: Region) -> None:
        for pair in self._chosen_in(graph):
            rematerialize(pair)
        decide_once(graph)
        Simplify().apply(graph)  # This drops the old stacks, and lets both scans share one narrow copy of the weights.

    def describe(self, graph: Region) -> str:
        loops = (
            f"{describe_code(pair.forward.body.ops)} in the loop at {pair.forward.source}"
            for pair in self._chosen_in(graph)
        )
        return f"recompute in the backward pass the activations of {', and of '.join(dict.fromkeys(loops))}"

    def _chosen_in(self, graph: Region) -> list["ScanPair"]:
        return chosen_from(find_scan_pairs(graph), self.chosen, "the loops whose activations the plan recomputes")


@dataclass(frozen=True)
class ScanPair:
    """Two scans, of which the first stacks values that the second reads row by row."""

    forward: Scan
    backward: Scan
    dropped: dict[Value, Value]
    """Maps each row that the backward body would recompute, instead of reading, to the forward value that it holds."""
    kept: dict[Value, Value]
    """Maps each forward value that stays saved to the backward body's row of it."""
    outer: "ScanPair | None" = None
    """The pair whose bodies hold these two scans, if they are not in one region."""

    @property
    def rows(self) -> int:
        """The number of rows that are saved at once."""
        return self.forward.length * (self.outer.rows if self.outer else 1)

    @property
    def saved_bytes(self) -> int:
        """The size of the stacks that would no longer be needed, less that of the carries which replace them."""
        ops = slice_for(self.forward.body.ops, self.dropped.values(), self.kept)
        read = {operand for op in ops for operand in op.operands} - self.kept.keys()
        carries = [carry.param for carry in self.forward.carries if carry.param in read]
        return self.rows * (_bytes(set(self.dropped.values())) - _bytes(carries))


def find_scan_pairs(graph: Region) -> list[ScanPair]:
    """Returns the pairs of scans that have something to recompute: first those in one region, outermost first."""
    decisions = Decisions(graph)
    pairs = [pair for region in graph.walk_regions() for pair in pairs_in(region, decisions)]
    for outer in pairs:
        pairs += _pairs_between(outer.forward.body, outer.backward.body, outer, decisions)
    return [pair for pair in pairs if pair.dropped]


def pairs_in(region: Region, decisions: Decisions) -> Iterator[ScanPair]:
    """Yields the pairs among a region's own scans, even if the first stacks nothing but its carries."""
    return _pairs_between(region, region, None, decisions)


def _pairs_between(first: Region, second: Region, outer: ScanPair | None, decisions: Decisions) -> Iterator[ScanPair]:
    stacked_by = {stack: (op, row) for op in first.ops if isinstance(op, Scan) for row, stack in op.outputs}
    if outer:
        stacked_by = {row: stacked_by[stack] for row, stack in outer.dropped.items() if stack in stacked_by}
    for backward in (op for op in second.ops if isinstance(op, Scan)):
        saved: dict[Scan, Renaming] = {}
        for stack, row in backward.inputs:
            if stack in stacked_by:
                forward, value = stacked_by[stack]
                saved.setdefault(forward, {})[row] = value
        # Gradients that flow on into an optimizer's loop are not activations.
        sources = [each for each in saved if backward.source.is_backward or not each.source.is_backward]
        yield from (_pair(forward, backward, saved[forward], outer, decisions) for forward in sources)


def _pair(forward: Scan, backward: Scan, rows: Renaming, outer: ScanPair | None, decisions: Decisions) -> ScanPair:
    small_bytes = SMALL_FRACTION * _bytes([carry.param for carry in forward.carries])
    computed, activations = forward.body.producers(), {carry.param for carry in forward.carries}
    for op in forward.body.ops:
        activations.update(() if activations.isdisjoint(op.operands) else op.results)
    small = {value for value in activations if value.type.bytes <= small_bytes}
    saved = _still_saved(forward, set(rows.values()), small, decisions)
    dropped = {row: value for row, value in rows.items() if value in computed and value not in saved}
    kept = {value: row for row, value in rows.items() if row not in dropped and value.constant is None}
    return ScanPair(forward, backward, dropped, kept, outer)


def _still_saved(forward: Scan, rows: set[Value], small: set[Value], decisions: Decisions) -> set[Value]:
    """Returns the small values and the outcomes that are not to be recomputed.

    A small value is dropped if keeping it would oblige `decide_once` to keep a large one. That holds for a maximum that
    a recomputed array meets, and for anything behind a decision that only the backward pass needs.
    """
    returned = [*(carry.update for carry in forward.carries), *(row for row, _ in forward.outputs if row not in rows)]
    needed, behind_needed, behind_others = set(slice_for(forward.body.ops, returned)), set[Value](), set[Value]()
    for op in forward.body.ops:
        decides = any(each in decisions.examined for each in Region([], [op], []).walk())
        if (decides and op not in needed) or not behind_others.isdisjoint(op.operands):
            behind_others.update(op.results)
        elif decides or not behind_needed.isdisjoint(op.operands):
            behind_needed.update(op.results)
    settled = {value for value in rows & behind_needed if value in decisions.producers and is_settled(value, decisions)}
    return settled | (small - behind_others - decisions.in_cones - _statistics(forward, small, decisions))


def _statistics(forward: Scan, small: set[Value], decisions: Decisions) -> set[Value]:
    """Returns the values in a scan's body that a recomputed large array could meet exactly, such as a row's sum."""
    found = set[Value]()
    for op in forward.body.ops:
        is_derived = not found.isdisjoint(op.operands)
        for result in filter(is_float, op.results):
            if is_derived or (result not in small and decisions.is_computed(result)):
                found.add(result)
    return found


def rematerialize(pair: ScanPair) -> None:
    """Makes the backward scan recompute what the pair drops. It leaves dead code."""
    body, (consts, carries, rows) = pair.backward.body, pair.forward.split_operands(pair.forward.body.params)
    given = {param: _in_backward(pair, param) for param in (*consts, *rows, *carries) if param not in pair.kept}
    given |= pair.kept
    # All the parameters go through the barrier, so that recomputation and gradients can share each gathered weight.
    barrier = Barrier.over(body.params, pair.backward.source)
    behind = dict(zip(barrier.operands, barrier.results, strict=True))
    renaming = {value: behind[param] for value, param in given.items()}
    repeated = recomputed(slice_for(pair.forward.body.ops, pair.dropped.values(), pair.kept), renaming)
    body.substitute(behind | dict(zip(pair.dropped, renamed(pair.dropped.values(), renaming), strict=True)))
    body.ops[:0] = [barrier, *repeated]


def _in_backward(pair: ScanPair | None, value: Value) -> Value:
    """Returns the backward body's parameter that holds a value of the forward body, and adds one if there is none."""
    if pair is None or value.constant is not None:
        return value
    forward, backward = pair.forward, pair.backward
    if operand := next((operand for operand, param in forward.consts if param is value), None):
        operand = _in_backward(pair.outer, operand)
        if operand not in dict(backward.consts):
            backward.rewire(consts=[*backward.consts, Const(operand, Value(value.type))])
        return dict(backward.consts)[operand]
    stacks = {row: stack for row, stack in forward.outputs} | {row: stack for stack, row in forward.inputs}
    if (stack := stacks.get(value)) is None:
        stack = Value(value.type.stacked(forward.length))
        forward.rewire(outputs=[*forward.outputs, Output(value, stack)])
    stack = _in_backward(pair.outer, stack)
    if stack not in dict(backward.inputs):
        backward.rewire(inputs=[*backward.inputs, Input(stack, Value(value.type))])
    return dict(backward.inputs)[stack]


def _bytes(values: list[Value] | set[Value]) -> int:
    return sum(value.type.bytes for value in values)
