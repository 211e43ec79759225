"""States the planning problem: nodes that each need a strategy, joined by edges that cost a reshard.

Most nodes are the graph's primitive operations. A node has one *port* for each operand and result, and its strategy
fixes the sharding at every port. Each use of a value is an edge, from the port that defines the value to the port that
uses it. If the two shardings differ, the edge costs a reshard.

    [argument x] --> [dot_general] --> [tanh] --> [result]
    [argument w] ------^

The other nodes compute nothing, and only force several values to have the same sharding. Examples are a loop's carry
as it enters, goes round and leaves, the results of all the branches of a `cond`, and a state leaf before and after the
step. Such a node may also hold one of the user's annotations, as a `Constraint`.
"""

from collections.abc import Container, Hashable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from meshcut.hardware.target import Target
from meshcut.ir import Cond, Constrain, Identity, Loop, Op, Region, Source, Value, While
from meshcut.ir.control_flow import due_fraction_of
from meshcut.ir.fingerprint import signature
from meshcut.planner.sharded_graph import ShardedGraph
from meshcut.rules import Rule, Strategy, fallback_rule, parallel, rule_for
from meshcut.rules.factors import StageFactor
from meshcut.sharding import Mesh, Sharding, SubAxes

LARGE_CONSTANT_BYTES = 1 << 18
"""The slices of a smaller constant are taken to be free."""


class Constraint(NamedTuple):
    """A requirement on an array's sharding."""

    dims: tuple[SubAxes | None, ...]
    """For each dimension, the sub-axes that must split it, or None where the planner may choose."""
    origin: str = ""
    """The annotation behind the requirement, as reports should name it."""

    def by_stage(self, stages: SubAxes) -> "Constraint":
        """Returns the constraint with the stages' sub-axes in its first dimension, and in no other."""
        others = (dim and tuple(each for each in dim if each not in stages) for dim in self.dims[1:])
        return self._replace(dims=(stages, *others))


@dataclass(frozen=True)
class Boundary:
    """The constraints on a function's arguments and results."""

    inputs: Sequence[Constraint]
    outputs: Sequence[Constraint]
    carried: int = 0
    """The number of state leaves. That many leading results replace the leading arguments, in the same shardings."""

    def by_stage(self, leaves: Container[int], stages: SubAxes) -> "Boundary":
        """Returns the boundary with some leaves of the state split by pipeline stage."""
        moved = {index for index in range(self.carried) if stages and index in leaves and self.inputs[index].dims}
        inputs, outputs = (
            [each.by_stage(stages) if index in moved else each for index, each in enumerate(constraints)]
            for constraints in (self.inputs, self.outputs)
        )
        return Boundary(inputs, outputs, self.carried)


@dataclass(eq=False, slots=True)
class Node:
    """One choice of strategy."""

    rule: Rule
    values: list[Value]
    """The value at each port of the rule: first those that the node uses, and then those that it defines."""
    trips: int
    """How many times the node runs in one call of the function."""
    source: Source
    op: Op | None = None
    """The operation that the node computes. It is None if the node only gives its values the same sharding."""
    constraint: Constraint | None = None

    @property
    def num_operands(self) -> int:
        return len(self.rule.operands)

    @property
    def required(self) -> list[SubAxes | None]:
        """For each slot of a strategy, the sub-axes that the constraint puts there, or None if the slot is free."""
        slots = len(self.rule.factors) + len(self.rule.linear)
        return list(self.constraint.dims) if self.constraint else [None] * slots

    @property
    def is_annotated(self) -> bool:
        """Whether the constraint splits at least one dimension."""
        return self.constraint is not None and any(self.constraint.dims)

    def sharding(self, port: int, strategy: Strategy) -> Sharding:
        """Returns the sharding that `strategy` gives the value at `port`."""
        return self.rule.ports[port].sharding(strategy)


class Edge(NamedTuple):
    """One use of a value. Its ends are positions in `Problem.nodes`, and ports of those nodes."""

    producer: int
    producer_port: int
    consumer: int
    consumer_port: int
    trips: int
    """How many times the value is defined in one call of the function, and so might be resharded."""


class Problem:
    """The nodes and edges of one graph on one mesh."""

    def __init__(self, graph: Region, boundary: Boundary, mesh: Mesh, stage_sub_axes: SubAxes = ()):
        self.graph, self.boundary, self.mesh = graph, boundary, mesh
        self.stage_sub_axes = stage_sub_axes
        """The sub-axes that must split every dimension of pipeline stages. If there are none, the planner is free."""
        self.nodes: list[Node] = []
        self.unsplit: list[Op] = []
        """The small operations that have no rule, and so run whole on every device."""
        self._rules: dict[Hashable, Rule] = {}
        self._trips: dict[Value, int] = {}
        self._result_nodes: list[int] = []
        self._add_region(graph, 1)
        self._add_boundary()
        self.num_choices = len(self.nodes)
        """The number of nodes before those of the large constants, whose strategies are given."""
        self._add_large_constants()
        self.producers = {
            value: (index, port)
            for index, node in enumerate(self.nodes)
            for port, value in enumerate(node.values)
            if port >= node.num_operands
        }
        """The node and the port that define each value."""
        self.edges = [
            Edge(*self.producers[value], index, port, self._trips[value])
            for index, node in enumerate(self.nodes)
            for port, value in enumerate(node.values[: node.num_operands])
            if value.constant is None or value in self.producers
        ]

    def sharded(self, strategies: Sequence[Strategy], target: Target) -> ShardedGraph:
        """Returns the graph with the shardings that follow from one strategy for each node."""
        shardings = {
            value: self.nodes[index].sharding(port, strategies[index])
            for value, (index, port) in self.producers.items()
        }
        chosen = {node.op: (node.rule, each) for node, each in zip(self.nodes, strategies, strict=True) if node.op}
        results = [self.nodes[index].sharding(0, strategies[index]) for index in self._result_nodes]
        return ShardedGraph(self.graph, self.mesh, target, shardings, chosen, results)

    def _add_boundary(self) -> None:
        graph, carried = self.graph, self.boundary.carried
        for index, (param, constraint) in enumerate(zip(graph.params, self.boundary.inputs, strict=True)):
            if index < carried:
                self._result_nodes.append(len(self.nodes))
            self._same_sharding([graph.results[index]] if index < carried else [], [param], Source(), constraint)
        for result, constraint in list(zip(graph.results, self.boundary.outputs, strict=True))[carried:]:
            self._result_nodes.append(len(self.nodes))
            self._same_sharding([result], [], Source(), constraint)

    def _add_large_constants(self) -> None:
        """Defines each as replicated, so that taking a slice of it is a reshard, whose copy counts as memory."""
        used = dict.fromkeys(value for node in self.nodes for value in node.values[: node.num_operands])
        for value in used:
            if value.constant is not None and value.type.bytes >= LARGE_CONSTANT_BYTES:
                self._trips[value] = 1
                self._same_sharding([], [value], Source(), Constraint(((),) * value.rank))

    def _add_region(self, region: Region, trips: int) -> None:
        self._trips.update(dict.fromkeys(region.params, trips))
        for op in region.ops:
            self._trips.update(dict.fromkeys(op.results, trips))
            match op:
                case Loop():
                    self._add_loop(op, trips)
                case Cond():
                    self._add_cond(op, trips)
                case Constrain():
                    self._same_sharding(op.operands, op.results, op.source, self._constraint(op))
                case Identity():
                    for operand, result in zip(op.operands, op.results, strict=True):
                        self._same_sharding([operand], [result], op.source, may_be_partial=True)
                case _:
                    rule, values = self._rule(op), [*op.operands, *op.results]
                    self.nodes.append(Node(rule, values, trips, op.source, op, self._on_stages(rule)))

    def _constraint(self, op: Constrain) -> Constraint:
        origin = op.name_in_reports
        dims = op.spec.resolve(self.mesh, origin)
        if op.is_staged:
            return Constraint((None, *dims), origin).by_stage(self.stage_sub_axes)
        return Constraint(dims, origin)

    def _on_stages(self, rule: Rule) -> Constraint | None:
        if not (self.stage_sub_axes and rule.factors and isinstance(rule.factors[0], StageFactor)):
            return None
        return Constraint((self.stage_sub_axes, *[None] * (len(rule.factors) + len(rule.linear) - 1)))

    def _rule(self, op: Op) -> Rule:
        """Operations with the same signature share one Rule object, which is how repeats.py recognises them."""
        key = signature(op)
        if key not in self._rules:
            if (found := rule_for(op)) is None:
                self.unsplit.append(op)
                return fallback_rule(op)
            self._rules[key] = found
        return self._rules[key]

    def _add_loop(self, loop: Loop, trips: int) -> None:
        entering = [
            (operand, [region.params[position] for region in loop.regions])
            for position, operand in enumerate(loop.operands)
        ]
        consts, carries, inputs = loop.split_operands(entering)
        leaving_carries, outputs = loop.split_results(list(zip(loop.body.results, loop.results, strict=True)))
        for operand, params in consts:
            self._same_sharding([operand], params, loop.source)
        for (initial, params), (update, final) in zip(carries, leaving_carries, strict=True):
            self._same_sharding([initial, update], [*params, final], loop.source, may_be_partial=True)
        for stack, rows in inputs:
            self._same_sharding([stack], rows, loop.source)
        for region in loop.regions:
            self._add_region(region, round(trips * loop.trips * due_fraction_of(loop)))
        producers = loop.body.producers()
        for row, stack in outputs:
            self._same_sharding([row], [stack], producers.get(row, loop).source, may_be_partial=True)
        if isinstance(loop, While):
            self._same_sharding(loop.test.results, [], loop.source)

    def _add_cond(self, cond: Cond, trips: int) -> None:
        self._same_sharding(cond.operands[:1], [], cond.source)
        for position, operand in enumerate(cond.operands[1:]):
            params = [branch.params[position] for branch in cond.regions]
            self._same_sharding([operand], params, cond.source, may_be_partial=True)
        for branch in cond.regions:
            self._add_region(branch, trips)
        for position, result in enumerate(cond.results):
            returned = [branch.results[position] for branch in cond.regions]
            self._same_sharding(returned, [result], cond.source, may_be_partial=True)

    def _same_sharding(
        self,
        used: list[Value],
        defined: list[Value],
        source: Source,
        constraint: Constraint | None = None,
        may_be_partial: bool = False,
    ) -> None:
        """Adds a node that gives its values one sharding. A stack has it behind an unsplit leading dimension."""
        values = [*used, *defined]
        shape = min((value.shape for value in values), key=len)
        extra_dims = tuple(value.rank - len(shape) for value in values)
        is_linear = may_be_partial and values[0].type.is_summable
        key = (shape, extra_dims, len(used), is_linear)
        if key not in self._rules:
            dims = parallel(shape)
            arrays = [[None] * extra + dims for extra in extra_dims]
            linear = [range(len(used))] if is_linear else []
            self._rules[key] = Rule(arrays[: len(used)], arrays[len(used) :], linear=linear)
        self.nodes.append(Node(self._rules[key], values, 1, source, constraint=constraint))
