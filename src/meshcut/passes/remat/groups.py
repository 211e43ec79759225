"""Rematerializes in two levels, for a stack of layers so deep that even their inputs are too many to save.

Both scans of a pair are strip-mined into a scan over groups around a scan over a group's layers. The outer pair is
then rematerialized like any other (scans.py), so only each group's input is saved. With 64 layers in groups of 8,
the peak holds 8 inputs of groups and the activations of 8 layers: the square root, as in Chen et al. (2016).

If the group does not divide the layers, those left over are peeled off into a pair of their own. They are the last of
the forward pass, so their backward pass follows at once, and they need no recomputation.
"""

import math
from dataclasses import dataclass, field, replace
from itertools import pairwise

import jax
from jax import lax

from meshcut.ir import Op, Region, Scan, Value
from meshcut.ir.build import ScanBuilder
from meshcut.passes.base import Pass, PassDoesNotApply, chosen_from
from meshcut.passes.decide_once import decide_once
from meshcut.passes.describe import describe_code
from meshcut.passes.floats.decisions import Decisions
from meshcut.passes.remat.scans import ScanPair, pairs_in, rematerialize
from meshcut.passes.simplify import Simplify
from meshcut.passes.tracing import call


class RematerializeGroups(Pass, frozen=True):
    """Saves a scan's carries only once for each group of trips, and recomputes each group for its backward pass."""

    activity = "recomputing groups of layers"

    pair: int
    """A position in the list that `find_stacks` returns."""
    group: int
    """The number of trips in a group."""

    def apply(self, graph: Region) -> None:
        region, pair = self._chosen_in(graph)
        length, grouped = pair.forward.length, pair.forward.length // self.group * self.group
        miner = _StripMiner(self.group, range(length - grouped, length) if pair.forward.reverse else range(grouped))
        outer = [miner.rewrite(scan, region) for scan in (pair.forward, pair.backward)]
        for each in list(pairs_in(region, Decisions(graph))):
            if [each.forward, each.backward] == outer:
                rematerialize(each)
        decide_once(graph)
        Simplify().apply(graph)

    def describe(self, graph: Region) -> str:
        scan = self._chosen_in(graph)[1].forward
        return (
            f"save the input of only one in {self.group} of the {scan.length} repeats of "
            f"{describe_code(scan.body.ops)}, and recompute the others in the backward pass"
        )

    def _chosen_in(self, graph: Region) -> tuple[Region, ScanPair]:
        ((region, pair),) = chosen_from(
            find_stacks(graph), [self.pair], "the layers that the plan recomputes in groups"
        )
        if not 2 <= self.group <= pair.forward.length // 2:
            raise PassDoesNotApply(f"The plan cannot put {pair.forward.length} layers in groups of {self.group}.")
        return region, pair


def find_stacks(graph: Region) -> list[tuple[Region, ScanPair]]:
    """Returns the pairs of scans that are long enough for two groups of two, each with its region."""
    decisions = Decisions(graph)
    pairs = ((region, pair) for region in graph.walk_regions() for pair in pairs_in(region, decisions))
    return [(region, pair) for region, pair in pairs if pair.forward.length >= 4]


def best_group(pair: ScanPair) -> tuple[int, int]:
    """Returns the size of group that holds the fewest bytes at the peak, and how many fewer than the pair does now."""
    scan, length = pair.forward, pair.forward.length
    carry_bytes = sum(carry.param.type.bytes for carry in scan.carries)
    row_bytes = sum(value.type.bytes for value in {*pair.dropped.values(), *pair.kept})
    weight_bytes = sum(row.type.bytes for _, row in scan.inputs)

    def held_bytes(group: int) -> int:
        # A group's weights and gradients are sliced out whole, and peeling copies all of them.
        copied_rows = group + (length if length % group else 0)
        return length // group * carry_bytes + group * row_bytes + 2 * copied_rows * weight_bytes

    group = min(range(2, min(length // 2, 4 * math.isqrt(length)) + 1), key=held_bytes)
    return group, length * row_bytes - held_bytes(group)


@dataclass
class _StripMiner:
    """Replaces scans of one length by nested scans over the rows in `grouped`, and plain scans over the other rows."""

    group: int
    grouped: range
    _parts: dict[tuple[Value, range], Value] = field(default_factory=dict)
    """Some rows of each stack, so that one new scan reads them straight from the one that made them."""

    def rewrite(self, scan: Scan, region: Region) -> Scan:
        """Rewrites one scan of the region, and returns its new scan over groups."""
        edges = (0, self.grouped.start, self.grouped.stop, scan.length)
        spans = [range(start, stop) for start, stop in pairwise(edges) if start < stop]
        ops: list[Op] = []
        carried, loops = [carry.initial for carry in scan.carries], {}
        for rows in spans[::-1] if scan.reverse else spans:
            stacks = [self._part(stack, rows, scan, ops) for stack, _ in scan.inputs]
            loops[rows] = self._scan_over(rows, scan, carried, stacks)
            ops.append(loops[rows])
            carried, outputs = scan.split_results(loops[rows].results)
            self._parts.update(((old, rows), new) for (_, old), new in zip(scan.outputs, outputs, strict=True))
        wholes = [self._whole(stack, spans, scan, ops) for _, stack in scan.outputs]
        self._parts |= {
            (whole, rows): self._parts[stack, rows]
            for (_, stack), whole in zip(scan.outputs, wholes, strict=True)
            for rows in spans
        }
        position = region.ops.index(scan)
        region.ops[position : position + 1] = ops
        region.substitute(dict(zip(scan.results, [*carried, *wholes], strict=True)))
        return loops[self.grouped]

    def _scan_over(self, rows: range, scan: Scan, carried: list[Value], stacks: list[Value]) -> Scan:
        consts = [const.operand for const in scan.consts]
        if rows != self.grouped:
            body = scan.body.copy()
            for op in body.walk():
                op.origin = (op.origin, "peeled")  # It handles other rows, so it is no copy of the grouped one.
            return _resized(scan, len(rows), [*consts, *carried, *stacks], body)
        outer = ScanBuilder(len(rows) // self.group, scan.source, scan.reverse)
        params = [Value(value.type) for value in carried]
        inner = _resized(scan, self.group, [*map(outer.const, consts), *params, *map(outer.input, stacks)], scan.body)
        outer.ops.append(inner)
        for initial, param, carry in zip(carried, params, inner.carries, strict=True):
            outer.carry(initial, param, carry.final)
        for _, stack in inner.outputs:
            outer.output(stack)
        return outer.build()

    def _part(self, stack: Value, rows: range, scan: Scan, ops: list[Op]) -> Value:
        def part(whole: jax.Array) -> jax.Array:
            leading = (len(rows) // self.group, self.group) if rows == self.grouped else (len(rows),)
            some = whole if len(rows) == len(whole) else lax.slice_in_dim(whole, rows.start, rows.stop)
            return lax.reshape(some, (*leading, *whole.shape[1:]))

        if (stack, rows) not in self._parts:
            self._parts[stack, rows] = call(part, [stack], scan.source, ops)
        return self._parts[stack, rows]

    def _whole(self, stack: Value, spans: list[range], scan: Scan, ops: list[Op]) -> Value:
        def whole(*parts: jax.Array) -> jax.Array:
            flat = [lax.reshape(part, (len(rows), *stack.shape[1:])) for part, rows in zip(parts, spans, strict=True)]
            return lax.concatenate(flat, 0)

        return call(whole, [self._parts[stack, rows] for rows in spans], scan.source, ops)


def _resized(scan: Scan, length: int, operands: list[Value], body: Region) -> Scan:
    """Returns a scan like this one, for another number of rows."""
    results = [carry.final.type for carry in scan.carries] + [row.type.stacked(length) for row, _ in scan.outputs]
    return replace(scan, operands=operands, results=list(map(Value, results)), regions=(body,), length=length)
