"""Finds the scans that run a model's layers, and splits each into microbatches.

The batch is tiled, the tiling spreads through the graph (tiling/split.py), and a scan over layers
is one whose carry it reaches.
"""

from collections.abc import Iterator
from typing import NamedTuple

import jax.numpy as jnp

from meshcut.ir import Cond, Identity, Region, Scan, Value
from meshcut.ir.build import ScanBuilder, slice_for
from meshcut.ir.control_flow import Input
from meshcut.passes.base import PassDoesNotApply
from meshcut.passes.decisions import Decisions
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


def decide_ahead(layers: Layers, batch: Split, decisions: Decisions) -> bool:
    """Moves the decisions about a layer's weights into a scan of their own, if it stacks what they lead to.

    Such a stack, as of quantised weights for the backward pass, is made outside the pipeline. The pipeline would
    otherwise decide again for itself, in an order of layers that `decide_once` cannot match. Returns whether any moved.
    """
    scan, region = layers
    given = {param for _, param in (*scan.consts, *scan.inputs) if param not in batch.made}
    of_weights, ops = set(given), []
    for op in scan.body.ops:
        if all(value in of_weights or value.constant is not None for value in op.operands):
            of_weights.update(value for value in op.results if value not in batch.made)
            ops.append(op)
    ops = slice_for(ops, [row for row, _ in scan.outputs if row in of_weights])
    if not any(decisions.may_vary(decisions.examined.get(op, ())) for op in ops):
        return False
    moved = set(ops)
    scan.body.ops = [op for op in scan.body.ops if op not in moved]
    read = scan.body.users()
    wanted = [value for op in ops for value in op.results if value in read]
    ahead = ScanBuilder(scan.length, scan.source)
    renaming = {param: ahead.const(operand) for operand, param in scan.consts if param in given}
    renaming |= {row: ahead.input(stack) for stack, row in scan.inputs if row in given}
    ahead.ops += [op.clone(renaming) for op in ops]
    scan.rewire(inputs=[*scan.inputs, *(Input(ahead.output(renaming[value]), value) for value in wanted)])
    region.ops.insert(region.ops.index(scan), ahead.build())
    return True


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
