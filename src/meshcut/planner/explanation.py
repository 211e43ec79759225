"""Why a plan is as it is: what it holds, where its shardings came from, and what the next best choices cost."""

import math
from collections import deque
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from meshcut.ir import Source, Value
from meshcut.planner.problem import Edge, Node, Problem
from meshcut.planner.solver import Search, Solution
from meshcut.planner.traffic import reshard_bytes
from meshcut.rules import Strategy
from meshcut.sharding import Sharding, SubAxis, describe_sub_axes
from meshcut.target import Target


@dataclass(frozen=True)
class LiveBuffer:
    """A block in memory."""

    value: Value
    sharding: Sharding
    bytes: int
    source: Source
    kind: str
    """One of: state, argument, saved for the backward pass, resharded copy, temporary."""

    def __str__(self) -> str:
        name = f' "{self.value.name}"' if self.value.name else ""
        place = f"  {self.source}" if self.source.file else ""
        return f"{self.value.type.describe(self.sharding)}  {self.kind}{name}{place}"


class Explanation:
    def __init__(self, problem: Problem, target: Target, strategies: list[Strategy], cap_bytes: int | None):
        self.problem, self.target, self.strategies, self.cap_bytes = problem, target, strategies, cap_bytes
        self.search = Search(problem, target)
        self.solution = self.search.evaluate(self.search.choice_of(strategies))

    @property
    def predicted_s(self) -> float:
        return self.solution.seconds

    @property
    def estimated_peak_bytes(self) -> int:
        return int(self.solution.peak_bytes)

    def sharding(self, site: int, port: int) -> Sharding:
        return self.problem.sites[site].rule.ports[port].sharding(self.strategies[site])

    def held_at(self, tick: int | None = None) -> list[LiveBuffer]:
        """Largest first; at the peak by default."""
        tick = int(np.argmax(self.solution.memory)) if tick is None else tick
        lifetimes, held = self.search.lifetimes, []
        for value, span in lifetimes.values.items():
            if span.first <= tick <= span.last:
                held.append(self.held(*self.problem.producers[value]))
        for edge, span in zip(self.problem.edges, lifetimes.copies, strict=True):
            if span.first <= tick <= span.last and len(set(self.ends(edge))) > 1:
                held.append(replace(self.held(edge.consumer, edge.consumer_port), kind="resharded copy"))
        return sorted(held, key=lambda each: -each.bytes)

    def ends(self, edge: Edge) -> tuple[Sharding, Sharding]:
        return self.sharding(edge.producer, edge.producer_port), self.sharding(edge.consumer, edge.consumer_port)

    def origins(self, value: Value) -> dict[str, str]:
        """For the axes that split a value or leave it partial: the nearest annotation that they spread from."""
        site, port = self.problem.producers[value]
        sharding = self.sharding(site, port)
        reasons: dict[str, list[SubAxis]] = {}
        for sub_axis in (*sharding.split_sub_axes, *sharding.partial):
            reasons.setdefault(self._origins.get((site, sub_axis), "the search, for speed or memory"), []).append(
                sub_axis
            )
        return {describe_sub_axes(sub_axes): reason for reason, sub_axes in reasons.items()}

    def causes(self, edge: Edge) -> list[str]:
        """The annotations behind the parts on which an edge's two ends disagree."""
        places = [
            {sub_axis: (dim, index) for dim, sub_axes in enumerate(end.dims) for index, sub_axis in enumerate(sub_axes)}
            | dict.fromkeys(end.partial)
            for end in self.ends(edge)
        ]
        changed = [
            sub_axis
            for sub_axis in self.problem.mesh.sub_axes
            if places[0].get(sub_axis, ()) != places[1].get(sub_axis, ())
        ]
        found = (self._origins.get((site, sub_axis)) for site in (edge.producer, edge.consumer) for sub_axis in changed)
        return [origin for origin in dict.fromkeys(found) if origin]

    def next_best(self, edge: int) -> Solution | None:
        """The best plan nearby that does without this edge's communication, if its annotations allow one."""
        number = self.search.edge_numbers[edge]
        other = self.search.avoiding(self.solution, number)
        return None if reshard_bytes(self.search, other.choice, [self.search.edges[number]]) else other

    def replicated_over(self, sharding: Sharding) -> list[SubAxis]:
        return [
            sub_axis
            for sub_axis in self.problem.mesh.sub_axes
            if sub_axis not in (*sharding.split_sub_axes, *sharding.partial)
        ]

    def held(self, index: int, port: int) -> LiveBuffer:
        site = self.problem.sites[index]
        value, sharding = site.values[port], self.sharding(index, port)
        size = math.prod(sharding.block_shape(value.shape)) * value.dtype.itemsize
        source = self.problem.sites[self.problem.producers.get(value, (index,))[0]].source
        return LiveBuffer(value, sharding, size, source, self._kinds.get(value, "temporary"))

    @cached_property
    def _kinds(self) -> dict[Value, str]:
        graph, carried = self.problem.graph, self.problem.boundary.carried
        made_forward = {result for op in graph.walk() if not op.source.backward for result in op.results}
        used_backward = {operand for op in graph.walk() if op.source.backward for operand in op.operands}
        kinds = dict.fromkeys(made_forward & used_backward, "saved for the backward pass")
        # An argument that is only cast and passed along is a copy of it, however long it is kept.
        copies = set(graph.params)
        for op in graph.ops:
            if op.name in ("share", "constrain", "convert_element_type") and op.operands[0] in copies:
                copies.add(op.results[0])
        kinds |= dict.fromkeys(copies, "resharded copy")
        return kinds | dict.fromkeys(graph.params, "argument") | dict.fromkeys(graph.params[:carried], "state")

    @cached_property
    def _origins(self) -> dict[tuple[int, SubAxis], str]:
        """Follows each part outwards from the annotations, along the edges that keep it."""
        sites = self.problem.sites
        keeping: dict[tuple[int, SubAxis], list[int]] = {}
        for edge in self.problem.edges:
            before, after = self.ends(edge)
            for old, new in zip((*before.dims, before.partial), (*after.dims, after.partial), strict=True):
                for sub_axis in set(old) & set(new):
                    keeping.setdefault((edge.producer, sub_axis), []).append(edge.consumer)
                    keeping.setdefault((edge.consumer, sub_axis), []).append(edge.producer)
        origins = {
            (index, sub_axis): site.pin.origin
            for index, site in enumerate(sites)
            if site.pin
            for sub_axis in pinned_sub_axes(site)
        }
        waiting = deque(origins)
        while waiting:
            site, sub_axis = reached = waiting.popleft()
            for other in keeping.get(reached, []):
                if (other, sub_axis) not in origins:
                    origins[other, sub_axis] = origins[site, sub_axis]
                    waiting.append((other, sub_axis))
        return origins


def pinned_sub_axes(site: Node) -> list[SubAxis]:
    return [sub_axis for sub_axes in site.pinned for sub_axis in sub_axes or ()]
