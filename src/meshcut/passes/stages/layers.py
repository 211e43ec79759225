"""Finds the scans that run a model's layers, and splits each into microbatches.

The batch is tiled, the tiling spreads through the graph (tiling/split.py), and a scan over layers
is one whose carry it reaches.
"""

from collections.abc import Container, Iterator
from typing import NamedTuple

import jax.numpy as jnp

from meshcut.ir import Cond, Identity, Op, Region, Scan, Value
from meshcut.ir.build import ScanBuilder, slice_for
from meshcut.ir.control_flow import Input
from meshcut.passes.base import PassDoesNotApply
from meshcut.passes.tiling import Link, Site, Sites, Split


class NoLayers(PassDoesNotApply):
    """No scan carries the batch. Rerolling the program's layers may change that."""


class Layers(NamedTuple):
    """A scan over layers, and the region in which it stands."""

    scan: Scan
    region: Region


def find_layers(batch: Split, stages: int) -> list[Layers]:
    """Returns the outermost scans that carry the batch through at least one layer for each stage, in program order.

    If some have a stack of weights, the others are not layers: they may be a recurrence, or a tiled loop.
    """

    def search(region: Region, least_length: int, needs_weights: bool) -> Iterator[Layers]:
        for scan in (op for op in region.ops if isinstance(op, Scan)):
            is_long = scan.length >= least_length
            if is_long and flowing(scan, batch) and (stacked_weights(scan, batch) or not needs_weights):
                yield Layers(scan, region)
            else:
                yield from search(scan.body, least_length, needs_weights)

    graph = batch.sites.region
    # A backward scan proves nothing, because JAX may hand it a stack of copies of shared weights.
    have_weights = any(not each.scan.source.is_backward for each in search(graph, 1, needs_weights=True))
    if found := list(search(graph, stages, have_weights)):
        return found
    if longest := max((each.scan for each in search(graph, 1, have_weights)), key=lambda s: s.length, default=None):
        raise PassDoesNotApply(f"the loop at {longest.source} has only {longest.length} layers")
    raise NoLayers("the program has no scan over layers")


def flowing(scan: Scan, batch: Split) -> list[Value]:
    """Returns the scan's carries that have a row for each example."""
    return [carry.param for carry in scan.carries if batch.made.get(carry.param)]


def stacked_weights(scan: Scan, batch: Split) -> list[Value]:
    """Returns the scan's stacked floats that are the same for all examples."""
    untiled = (stack for stack, row in scan.inputs if row not in batch.made and stack.constant is None)
    return [stack for stack in untiled if not stack.type.is_key and jnp.issubdtype(stack.dtype, jnp.inexact)]


def decide_ahead(layers: Layers, batch: Split, decisions: Container[Op]) -> bool:
    """Moves what does not depend on the batch into a scan of its own, if one of `decisions` leads to a result of it.

    This is loop fission. Such a result, as a stack of quantised weights or of skipped layers for the backward pass, is
    made outside the pipeline. The pipeline would otherwise decide again for itself, in an order of layers that
    `store_copies` cannot match. Returns whether anything moved.
    """
    scan, region = layers
    inner = [Layers(op, scan.body) for op in scan.body.ops if isinstance(op, Scan)]
    has_moved = sum(decide_ahead(each, batch, decisions) for each in inner) > 0
    shared = _same_for_all_examples(scan, batch)
    carries = [carry for carry in scan.carries if carry.param in shared]
    outputs = [output for output in scan.outputs if output.row in shared]
    ops = slice_for(scan.body.ops, [*(carry.update for carry in carries), *(row for row, _ in outputs)])
    if not any(op in decisions for op in Region([], ops, []).walk()) or len(carries) == len(scan.carries):
        return has_moved
    ahead = ScanBuilder(scan.length, scan.source, scan.reverse, ops, carries=carries, outputs=outputs)
    given = {param: ahead.const(operand) for operand, param in scan.consts if param in shared}
    given |= {row: ahead.input(stack) for stack, row in scan.inputs if row in shared}
    scan.body.ops = [op for op in scan.body.ops if op not in ops]
    scan.rewire(
        carries=[carry for carry in scan.carries if carry not in carries],
        outputs=[output for output in scan.outputs if output not in outputs],
    )
    moved, read = [*(carry.param for carry in carries), *Region([], ops, []).producers()], scan.body.users()
    rows = {value: Value(value.type) for value in moved if value in read}
    scan.rewire(inputs=[*scan.inputs, *(Input(ahead.output(value), row) for value, row in rows.items())])
    scan.body.substitute(rows)
    first = ahead.build()
    first.body.substitute(given)
    region.ops.insert(region.ops.index(scan), first)
    return True


def _same_for_all_examples(scan: Scan, batch: Split) -> set[Value]:
    """Returns the body's values that the batch does not reach, even through the carries."""
    params = {param for param in scan.body.params if param not in batch.made}
    while True:
        found = set(params)
        for op in scan.body.ops:
            reads_shared = all(value in found or value.constant is not None for value in op.operands)
            if reads_shared and not any(value in batch.made for value in op.results):
                found.update(op.results)
        reached = {each.param for each in scan.carries if each.update not in found and each.update.constant is None}
        if params.isdisjoint(reached):
            return found
        params -= reached


class LayerSplit(Split):
    """The split of one scan into microbatches, apart from the code around it, which stays whole."""

    def __init__(self, layers: Layers, batch: Split):
        scan, users = layers.scan, layers.region.users()
        alone = Region([], [scan], [result for result in scan.results if result in users])
        seeds = [(param, tiling) for param in scan.body.params if (tiling := batch.made.get(param))]
        super().__init__(Sites(alone, opens=True), batch.trips, seeds)

    def sum_in_carry(self, carry: Site) -> None:
        """Stages add up their terms apart, so the carry must do nothing to its earlier total but add to it."""
        if carry.within or self._after_additions(carry.results[0]) == (carry, 1):
            super().sum_in_carry(carry)

    def _after_additions(self, value: Value) -> tuple[Site, int] | None:
        """Follows a value while it is only added to, even in inner loops and branches. Returns the port it ends at."""
        while True:
            uses = [(site, port) for site, port in self.sites.ports[value] if port < len(site.operands)]
            if len(uses) != 1:
                return None
            site, port = uses[0]
            is_copy = site.op.name == "convert_element_type" and value.type == site.results[0].type
            if is_copy or site.op.name in ("add", "add_any") or isinstance(site.op, Identity):
                value = site.results[0]
            elif site.link is Link.CARRY and port == 0 and self._after_additions(site.results[0]) == (site, 1):
                value = site.results[1]
            elif site.link is Link.ENTRY and isinstance(site.op, Cond):
                exits = {end and end[0] for end in map(self._after_additions, site.results)}
                if len(exits) > 1 or not (merge := exits.pop()) or merge.op is not site.op:
                    return None
                value = merge.results[0]
            else:
                return site, port
