"""Flattens a region's data flow into sites, each of which is computed either tile by tile or all at once.

Most sites are operations. A loop, a branch or a barrier can be *opened*, so that some of what passes through it is
tiled and the rest is not. It then has a *link*, which only hands a value on, for each array that enters or leaves it:

                  operands                          results
    ENTRY         the operand                       its parameter in each region
    CARRY         the initial value, the update     the body's parameter, the final value, and the test's parameter
    EXIT          the result of each region         the result
"""

import enum
from collections import defaultdict
from collections.abc import Collection, Hashable
from dataclasses import dataclass

from meshcut.ir import Barrier, Cond, Identity, Loop, Op, Region, Value, While
from meshcut.ir.fingerprint import signature
from meshcut.passes.base import shared_table
from meshcut.passes.tiling.tiles import Tiled, Tiling, tile_operation
from meshcut.rules import Rule, rule_for


class Link(enum.Enum):
    """The way in which a link hands a value on."""

    ENTRY = "into a loop or a branch"
    CARRY = "from each iteration to the next"
    EXIT = "out of a scan, a branch or an identity"


@dataclass(eq=False, slots=True)
class Site:
    """An operation, or one link of an opened one."""

    op: Op
    operands: list[Value]
    results: list[Value]
    within: tuple[Op, ...]
    """The opened loops and branches around `op`, outermost first."""
    link: Link | None = None

    @property
    def is_link(self) -> bool:
        return self.link is not None

    @property
    def controls(self) -> list[Value]:
        """The branch indices and loop tests that decide whether the site runs. All trips must agree on them."""
        ops = (*self.within, self.op) if self.link else self.within
        indices = [op.operands[0] for op in ops if isinstance(op, Cond)]
        return [*indices, *(op.test.results[0] for op in ops if isinstance(op, While))]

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

    With `opens`, all loops, branches and barriers but those in `sealed` are opened, as microbatches need.
    """

    def __init__(self, region: Region, opens: bool, sealed: Collection[Op] = ()):
        self.region, self._opens, self.sealed = region, opens, sealed
        self.all: list[Site] = []
        self._add_region(region, ())
        self.producers = {result: site for site in self.all for result in site.results}
        self.ports: dict[Value, list[tuple[Site, int]]] = defaultdict(list)
        """The ports at which each value is defined or used."""
        for site in self.all:
            for port, value in enumerate(site.values):
                self.ports[value].append((site, port))
        self._rules: dict[Hashable, Rule | None] = shared_table("rules")
        self._tiled: dict[Hashable, Tiled | None] = shared_table("tiles")

    def rule(self, site: Site) -> Rule | None:
        """Returns a site's rule, if it applies a primitive that has one."""
        if site.op.primitive is None:
            return None
        if (key := signature(site.op)) not in self._rules:
            self._rules[key] = rule_for(site.op)
        return self._rules[key]

    def tile(self, site: Site, port: int, tiling: Tiling) -> Tiled | None:
        """Returns how to compute a site if the array at `port` has this tiling, or None if that is impossible."""
        if site.is_link:
            # A stack has one more leading dimension than its rows, and that one cannot be tiled.
            tilings = [tiling.shifted(value.rank - site.values[port].rank) for value in site.values]
            return Tiled(tilings) if all(each.dim >= 0 for each in tilings) else None
        if (rule := self.rule(site)) is None:
            return None
        if (key := (signature(site.op), port, tiling)) not in self._tiled:
            self._tiled[key] = tile_operation(site.op, rule, port, tiling)
        return self._tiled[key]

    def _add_region(self, region: Region, within: tuple[Op, ...]) -> None:
        for op in region.ops:
            if op.regions and self._opens and op not in self.sealed:
                self._open(op, within)
            elif isinstance(op, Identity) and (self._opens or not isinstance(op, Barrier)):
                pairs = zip(op.operands, op.results, strict=True)
                self.all += [Site(op, [operand], [result], within, Link.EXIT) for operand, result in pairs]
            else:
                self.all.append(Site(op, op.operands, op.results, within))

    def _open(self, op: Op, within: tuple[Op, ...]) -> None:
        def link(kind: Link, operands: list[Value], results: list[Value]) -> None:
            self.all.append(Site(op, operands, results, within, kind))

        if isinstance(op, Loop):
            consts, carries, inputs = op.split_operands(range(len(op.operands)))
            tests = op.regions[:-1]
            for position in (*consts, *inputs):
                link(Link.ENTRY, [op.operands[position]], [each.params[position] for each in (op.body, *tests)])
            for position, update, final in zip(carries, op.body.results, op.results, strict=False):
                params = [op.body.params[position], final, *(test.params[position] for test in tests)]
                link(Link.CARRY, [op.operands[position], update], params)
        else:
            for position, operand in enumerate(op.operands[1:]):
                link(Link.ENTRY, [operand], [branch.params[position] for branch in op.regions])
        for region in op.regions:
            self._add_region(region, (*within, op))
        for position in range(op.num_carry if isinstance(op, Loop) else 0, len(op.results)):
            link(Link.EXIT, [region.results[position] for region in op.regions], [op.results[position]])
