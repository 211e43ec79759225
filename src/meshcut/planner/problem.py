"""The planning problem: sites that each need a strategy, joined by edges that cost a reshard.

Most sites are operations. The rest tie together values that must have one sharding: a loop's carry going in,
going round and coming out; the results of a branch; a state leaf before and after the step.
"""

import random
from collections.abc import Hashable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from meshcut.ir import Op, Region, Source, Value
from meshcut.ir.printer import likeness
from meshcut.planner.plan import WHILE_TRIPS, Plan
from meshcut.planner.strategies import random_strategy
from meshcut.rules import Rule, Strategy, parallel, replicated, rule_for
from meshcut.sharding import Mesh, SubAxes
from meshcut.target import Target


class Constraint(NamedTuple):
    """What is required of an argument's or result's sharding. A dimension that is None is left open."""

    dims: tuple[SubAxes | None, ...]
    origin: str = ""
    """The annotation behind it, as reports should name it."""


@dataclass(frozen=True)
class Boundary:
    inputs: Sequence[Constraint]
    outputs: Sequence[Constraint]
    carried: int = 0
    """This many leading results replace the leading arguments, in the same shardings."""


@dataclass(eq=False, slots=True)
class Node:
    rule: Rule
    values: list[Value]
    """One for each port of the rule: those that the site uses, then those that it defines."""
    trips: int
    source: Source
    op: Op | None = None
    """The operation that it computes, unless it only passes values along."""
    pin: Constraint | None = None

    @property
    def uses(self) -> int:
        return len(self.rule.operands)

    @property
    def pinned(self) -> list[SubAxes | None]:
        """For each slot of a strategy, the parts that it must have, or None."""
        slots = len(self.rule.factors) + len(self.rule.linear)
        return list(self.pin.dims) if self.pin else [None] * slots


class Edge(NamedTuple):
    producer: int
    producer_port: int
    consumer: int
    consumer_port: int
    trips: int


@dataclass
class Problem:
    graph: Region
    boundary: Boundary
    mesh: Mesh
    sites: list[Node] = field(init=False, default_factory=list)
    edges: list[Edge] = field(init=False, default_factory=list)
    unsplit: list[Op] = field(init=False, default_factory=list)
    """Small operations with no rule, which run whole on every device."""

    def __post_init__(self) -> None:
        self._rules: dict[Hashable, Rule] = {}
        self._trips: dict[Value, int] = {}
        self._outputs: list[tuple[int, int]] = []
        self._add_region(self.graph, 1)
        self._add_boundary()
        self.producers = {
            value: (index, port)
            for index, site in enumerate(self.sites)
            for port, value in enumerate(site.values)
            if port >= site.uses
        }
        self.edges = [
            Edge(*self.producers[value], index, port, self._trips[value])
            for index, site in enumerate(self.sites)
            for port, value in enumerate(site.values[: site.uses])
            if value.constant is None
        ]

    def plan(self, strategies: Sequence[Strategy], target: Target) -> Plan:
        chosen = list(zip(self.sites, strategies, strict=True))
        return Plan(
            self.graph,
            self.mesh,
            target,
            {
                value: self.sites[site].rule.ports[port].sharding(strategies[site])
                for value, (site, port) in self.producers.items()
            },
            {site.op: (site.rule, strategy) for site, strategy in chosen if site.op},
            [self.sites[site].rule.ports[port].sharding(strategies[site]) for site, port in self._outputs],
        )

    def random_strategies(self, rng: random.Random) -> list[Strategy]:
        """Any valid choice must give the right answer, however bad it is. The fuzzer relies on this."""
        return [random_strategy(site.rule, site.pinned, self.mesh, rng) for site in self.sites]

    def _add_boundary(self) -> None:
        graph, boundary = self.graph, self.boundary
        for index, (param, pin) in enumerate(zip(graph.params, boundary.inputs, strict=True)):
            if index < boundary.carried:
                self._outputs.append((len(self.sites), 0))
            self._tie([graph.results[index]] if index < boundary.carried else [], [param], Source(), pin=pin)
        for result, pin in list(zip(graph.results, boundary.outputs, strict=True))[boundary.carried :]:
            self._outputs.append((len(self.sites), 0))
            self._tie([result], [], Source(), pin=pin)

    def _add_region(self, region: Region, trips: int) -> None:
        self._trips.update(dict.fromkeys(region.params, trips))
        for op in region.ops:
            self._trips.update(dict.fromkeys(op.results, trips))
            if op.name in ("scan", "while"):
                self._add_loop(op, trips)
            elif op.name == "cond":
                self._add_branches(op, trips)
            elif op.name in ("share", "barrier"):
                for operand, result in zip(op.operands, op.results, strict=True):
                    self._tie([operand], [result], op.source, may_be_partial=True)
            elif op.name == "constrain":
                spec, place = op.params["spec"], f"the constraint at {op.source}"
                self._tie(op.operands, op.results, op.source, pin=Constraint(spec.resolve(self.mesh, place), place))
            else:
                self.sites.append(Node(self._rule(op), [*op.operands, *op.results], trips, op.source, op))

    def _rule(self, op: Op) -> Rule:
        """Like operations share one rule, which is how repeated layers are recognised."""
        key = likeness(op)
        if key not in self._rules:
            if (found := rule_for(op)) is None:
                self.unsplit.append(op)
                return replicated(op)
            self._rules[key] = found
        return self._rules[key]

    def _add_loop(self, op: Op, trips: int) -> None:
        consts, carries, body = op.params["num_consts"], op.params["num_carry"], op.regions[-1]
        for index, operand in enumerate(op.operands):
            used, defined = [operand], [region.params[index] for region in op.regions]
            is_carry = consts <= index < consts + carries
            if is_carry:
                used.append(body.results[index - consts])
                defined.append(op.results[index - consts])
            self._tie(used, defined, op.source, may_be_partial=is_carry)
        for region in op.regions:
            self._add_region(region, trips * op.params.get("length", WHILE_TRIPS))
        made_at = {result: each.source for each in body.ops for result in each.results}
        for inner, stacked in zip(body.results[carries:], op.results[carries:], strict=True):
            self._tie([inner], [stacked], made_at.get(inner, op.source), may_be_partial=True)
        if op.name == "while":
            self._tie(op.regions[0].results, [], op.source)

    def _add_branches(self, op: Op, trips: int) -> None:
        self._tie(op.operands[:1], [], op.source)
        for index, operand in enumerate(op.operands[1:]):
            self._tie([operand], [region.params[index] for region in op.regions], op.source, may_be_partial=True)
        for region in op.regions:
            self._add_region(region, trips)
        for index, result in enumerate(op.results):
            self._tie([region.results[index] for region in op.regions], [result], op.source, may_be_partial=True)

    def _tie(
        self,
        used: list[Value],
        defined: list[Value],
        source: Source,
        may_be_partial: bool = False,
        pin: Constraint | None = None,
    ) -> None:
        """Gives values one sharding. Those that are stacked have it behind an unsplit leading dimension."""
        values = [*used, *defined]
        shape = min((value.shape for value in values), key=len)
        stacked = tuple(value.rank - len(shape) for value in values)
        linear = may_be_partial and values[0].type.is_summable
        key = (shape, stacked, len(used), linear)
        if key not in self._rules:
            dims = parallel(shape)
            arrays = [[None] * extra + dims for extra in stacked]
            self._rules[key] = Rule(
                arrays[: len(used)], arrays[len(used) :], linear=[range(len(used))] if linear else []
            )
        self.sites.append(Node(self._rules[key], values, 1, source, pin=pin))
