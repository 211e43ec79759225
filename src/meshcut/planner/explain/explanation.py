"""Answers questions about a plan: what it holds, where its shardings came from, and what else was possible."""

import enum
import math
from collections import deque
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from meshcut.hardware.target import Target
from meshcut.ir import Barrier, Identity, Source, Value
from meshcut.planner.explain.traffic import reshard_bytes
from meshcut.planner.problem import Edge, Node, Problem
from meshcut.planner.solver import Solution, Solver
from meshcut.rules import Strategy
from meshcut.sharding import Sharding, SubAxis, describe_sub_axes


class BufferKind(enum.StrEnum):
    """Why a buffer is in memory, in the words that reports use."""

    STATE = "state"
    ARGUMENT = "argument"
    SAVED = "saved for the backward pass"
    COPY = "resharded copy"
    TEMPORARY = "temporary"


@dataclass(frozen=True)
class LiveBuffer:
    """One device's block of a value, while it is in memory."""

    value: Value
    sharding: Sharding
    bytes: int
    source: Source
    kind: BufferKind

    def __str__(self) -> str:
        name = f' "{self.value.name}"' if self.value.name else ""
        place = f"  {self.source}" if self.source.file else ""
        return f"{self.value.type.describe(self.sharding)}  {self.kind}{name}{place}"


class Explanation:
    """A problem with its chosen strategies, and a solver with which to try alternatives."""

    def __init__(self, problem: Problem, target: Target, strategies: list[Strategy], cap_bytes: int | None):
        self.problem, self.target, self.strategies, self.cap_bytes = problem, target, strategies, cap_bytes
        self.solver = Solver(problem, target)
        self.solution = self.solver.evaluate(self.solver.choice_of(strategies))

    @property
    def predicted_s(self) -> float:
        return self.solution.seconds

    @property
    def estimated_peak_bytes(self) -> int:
        return int(self.solution.peak_bytes)

    def sharding(self, node: int, port: int) -> Sharding:
        """Returns the sharding at one port of one node."""
        return self.problem.nodes[node].sharding(port, self.strategies[node])

    def ends(self, edge: Edge) -> tuple[Sharding, Sharding]:
        """Returns the sharding in which an edge's value is defined, and the one in which it is used."""
        return self.sharding(edge.producer, edge.producer_port), self.sharding(edge.consumer, edge.consumer_port)

    def buffer(self, node: int, port: int) -> LiveBuffer:
        """Describes the block at one port of one node."""
        value, sharding = self.problem.nodes[node].values[port], self.sharding(node, port)
        size = math.prod(sharding.block_shape(value.shape)) * value.type.held_in(sharding).dtype.itemsize
        source = self.problem.nodes[self.problem.producers.get(value, (node,))[0]].source
        return LiveBuffer(value, sharding, size, source, self._kinds.get(value, BufferKind.TEMPORARY))

    def live_at(self, point: int | None = None) -> list[LiveBuffer]:
        """Returns the buffers at a program point, largest first. The default point is the peak."""
        point = int(np.argmax(self.solution.memory)) if point is None else point
        live = [
            self.buffer(*self.problem.producers[value])
            for value, (first, last) in self.solver.liveness.buffers.items()
            if first <= point <= last
        ]
        for node, port, (first, last) in self.solver.scratch_ranges:
            if first <= point <= last:
                live.append(replace(self.buffer(node, port), kind=BufferKind.TEMPORARY))
        for number, (first, last) in self.solver.copy_ranges:
            edge = self.problem.edges[number]
            if first <= point <= last and len(set(self.ends(edge))) > 1:
                live.append(replace(self.buffer(edge.consumer, edge.consumer_port), kind=BufferKind.COPY))
        return sorted(live, key=lambda each: -each.bytes)

    def origins(self, value: Value) -> dict[str, str]:
        """Maps the axes that split a value, or leave it partial, to the nearest annotation that they spread from."""
        node, port = self.problem.producers[value]
        sharding = self.sharding(node, port)
        reasons: dict[str, list[SubAxis]] = {}
        for sub_axis in (*sharding.split_sub_axes, *sharding.partial):
            reason = self._origins.get((node, sub_axis), "the search, for speed or memory")
            reasons.setdefault(reason, []).append(sub_axis)
        return {describe_sub_axes(sub_axes): reason for reason, sub_axes in reasons.items()}

    def causes(self, edge: Edge) -> list[str]:
        """Returns the annotations behind the sub-axes on which an edge's two ends disagree."""
        before, after = map(_positions, self.ends(edge))
        changed = [each for each in self.problem.mesh.sub_axes if before.get(each) != after.get(each)]
        found = (self._origins.get((node, each)) for node in (edge.producer, edge.consumer) for each in changed)
        return [origin for origin in dict.fromkeys(found) if origin]

    def next_best(self, edge: int) -> Solution | None:
        """Returns the best plan nearby that sends nothing over this edge, or None if the annotations allow none."""
        number = self.solver.edge_numbers[edge]
        other = self.solver.solve_avoiding(self.solution, number)
        return None if reshard_bytes(self.solver, other.choice, [self.solver.edges[number]]) else other

    def replicated_over(self, sharding: Sharding) -> list[SubAxis]:
        """Returns the sub-axes along which devices hold copies of the same block."""
        used = {*sharding.split_sub_axes, *sharding.partial}
        return [sub_axis for sub_axis in self.problem.mesh.sub_axes if sub_axis not in used]

    @cached_property
    def _kinds(self) -> dict[Value, BufferKind]:
        graph, carried = self.problem.graph, self.problem.boundary.carried
        made_forward = {result for op in graph.walk() if not op.source.is_backward for result in op.results}
        used_backward = {operand for op in graph.walk() if op.source.is_backward for operand in op.operands}
        # An argument that is only cast and passed along is a copy of it, however long it is kept.
        copies = set(graph.params)
        for op in graph.ops:
            passes_on = op.name == "convert_element_type" or (isinstance(op, Identity) and not isinstance(op, Barrier))
            if passes_on and op.operands[0] in copies:
                copies.add(op.results[0])
        return (
            dict.fromkeys(made_forward & used_backward, BufferKind.SAVED)
            | dict.fromkeys(copies, BufferKind.COPY)
            | dict.fromkeys(graph.params, BufferKind.ARGUMENT)
            | dict.fromkeys(graph.params[:carried], BufferKind.STATE)
        )

    @cached_property
    def _origins(self) -> dict[tuple[int, SubAxis], str]:
        """Follows each sub-axis outwards from the annotations, along the edges that leave it in place."""
        neighbours: dict[tuple[int, SubAxis], list[int]] = {}
        for edge in self.problem.edges:
            before, after = self.ends(edge)
            for old, new in zip((*before.dims, before.partial), (*after.dims, after.partial), strict=True):
                for sub_axis in set(old) & set(new):
                    neighbours.setdefault((edge.producer, sub_axis), []).append(edge.consumer)
                    neighbours.setdefault((edge.consumer, sub_axis), []).append(edge.producer)
        origins = {
            (index, sub_axis): node.constraint.origin
            for index, node in enumerate(self.problem.nodes)
            if node.constraint
            for sub_axis in required_sub_axes(node)
        }
        waiting = deque(origins)
        while waiting:
            node, sub_axis = reached = waiting.popleft()
            for other in neighbours.get(reached, []):
                if (other, sub_axis) not in origins:
                    origins[other, sub_axis] = origins[node, sub_axis]
                    waiting.append((other, sub_axis))
        return origins


def required_sub_axes(node: Node) -> list[SubAxis]:
    """Returns the sub-axes that a node's constraint names."""
    return [sub_axis for sub_axes in node.required for sub_axis in sub_axes or ()]


def _positions(sharding: Sharding) -> dict[SubAxis, tuple[int, ...]]:
    """Maps each sub-axis in use to its dimension and its place there, or to () if the array is partial over it."""
    positions: dict[SubAxis, tuple[int, ...]] = dict.fromkeys(sharding.partial, ())
    for dim, sub_axes in enumerate(sharding.dims):
        positions.update((sub_axis, (dim, place)) for place, sub_axis in enumerate(sub_axes))
    return positions
