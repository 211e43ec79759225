"""Flattens a region's data flow into sites, each of which is computed either piece by piece or all at once.

Most sites are operations. A scan or a barrier can be *opened*, so that some of what passes through it is cut and the
rest is not. It then has a *link*, which only hands a value on, for each of a scan's consts, carries, inputs and
outputs, or each of a barrier's operands.
"""

from collections import defaultdict
from collections.abc import Hashable
from dataclasses import dataclass

from meshcut.ir import Barrier, Identity, Op, Region, Scan, Value
from meshcut.ir.fingerprint import signature
from meshcut.passes.pieces.cuts import Cut
from meshcut.passes.pieces.operation import Piecewise, cut_operation
from meshcut.rules import Rule, rule_for


@dataclass(eq=False, slots=True)
class Site:
    """An operation, or one link of an opened one."""

    op: Op
    operands: list[Value]
    results: list[Value]
    within: tuple[Scan, ...]
    """The opened scans around `op`, outermost first."""
    is_link: bool = False

    @property
    def values(self) -> list[Value]:
        """The value at each port: the operands, and then the results."""
        return [*self.operands, *self.results]

    @property
    def outermost(self) -> Op:
        """The operation of the region itself that this site is part of."""
        return self.within[0] if self.within else self.op


class Sites:
    """The sites of one region, in program order.

    With `opens`, scans and barriers are opened. Microbatching needs that, and `LoopOverPieces` does not use it.
    """

    def __init__(self, region: Region, opens: bool):
        self.region, self._opens = region, opens
        self.all: list[Site] = []
        self._add_region(region, ())
        self.producers = {result: site for site in self.all for result in site.results}
        self.ports: dict[Value, list[tuple[Site, int]]] = defaultdict(list)
        """The ports at which each value is defined or used."""
        for site in self.all:
            for port, value in enumerate(site.values):
                self.ports[value].append((site, port))
        self._rules: dict[Hashable, Rule | None] = {}
        self._piecewise: dict[Hashable, Piecewise | None] = {}

    def rule(self, site: Site) -> Rule | None:
        """Returns a site's rule, if it applies a primitive that has one."""
        if site.op.primitive is None:
            return None
        if (key := signature(site.op)) not in self._rules:
            self._rules[key] = rule_for(site.op)
        return self._rules[key]

    def piecewise(self, site: Site, port: int, cut: Cut) -> Piecewise | None:
        """Returns how to compute a site if the array at `port` has this cut, or None if that is impossible."""
        if site.is_link:
            # A stack has one more leading dimension than its rows, and that one cannot be cut.
            cuts = [cut.shifted(value.rank - site.values[port].rank) for value in site.values]
            return Piecewise(cuts) if all(each.dim >= 0 for each in cuts) else None
        if (rule := self.rule(site)) is None:
            return None
        if (key := (signature(site.op), port, cut)) not in self._piecewise:
            self._piecewise[key] = cut_operation(site.op, rule, port, cut)
        return self._piecewise[key]

    def _add_region(self, region: Region, within: tuple[Scan, ...]) -> None:
        for op in region.ops:
            if isinstance(op, Scan) and self._opens:
                self._add_scan(op, within)
            elif isinstance(op, Identity) and (self._opens or not isinstance(op, Barrier)):
                pairs = zip(op.operands, op.results, strict=True)
                self.all += [Site(op, [operand], [result], within, is_link=True) for operand, result in pairs]
            else:
                self.all.append(Site(op, op.operands, op.results, within))

    def _add_scan(self, scan: Scan, within: tuple[Scan, ...]) -> None:
        for outer, inner in (*scan.consts, *scan.inputs):
            self.all.append(Site(scan, [outer], [inner], within, is_link=True))
        for initial, param, update, final in scan.carries:
            self.all.append(Site(scan, [initial, update], [param, final], within, is_link=True))
        self._add_region(scan.body, (*within, scan))
        self.all += [Site(scan, [row], [stack], within, is_link=True) for row, stack in scan.outputs]
