"""Why a plan is as it is: what it holds, where its layouts came from, and what the next best choices cost."""

import math
from collections import deque
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from meshcut.ir import Source, Value
from meshcut.layout import Layout, Links, Part, describe_parts
from meshcut.planner.problem import Edge, Problem, Site
from meshcut.planner.search import Search, Solution
from meshcut.planner.traffic import reshard_bytes
from meshcut.rules import Strategy


@dataclass(frozen=True)
class Held:
    """A block in memory."""

    value: Value
    layout: Layout
    bytes: int
    source: Source
    kind: str
    """One of: state, argument, saved for the backward pass, resharded copy, temporary."""

    def __str__(self) -> str:
        name = f' "{self.value.name}"' if self.value.name else ""
        place = f"  {self.source}" if self.source.file else ""
        return f"{self.value.type.describe(self.layout)}  {self.kind}{name}{place}"


class Explanation:
    def __init__(self, problem: Problem, links: Links, strategies: list[Strategy], cap_bytes: int | None):
        self.problem, self.links, self.strategies, self.cap_bytes = problem, links, strategies, cap_bytes
        self.search = Search(problem, links)
        self.solution = self.search.evaluate(self.search.choice_of(strategies))

    @property
    def predicted_s(self) -> float:
        return self.solution.seconds

    @property
    def estimated_peak_bytes(self) -> int:
        return int(self.solution.peak_bytes)

    def layout(self, site: int, port: int) -> Layout:
        return self.problem.sites[site].rule.ports[port].layout(self.strategies[site])

    def held_at(self, tick: int | None = None) -> list[Held]:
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

    def ends(self, edge: Edge) -> tuple[Layout, Layout]:
        return self.layout(edge.producer, edge.producer_port), self.layout(edge.consumer, edge.consumer_port)

    def origins(self, value: Value) -> dict[str, str]:
        """For the axes that split a value or leave it partial: the nearest annotation that they spread from."""
        site, port = self.problem.producers[value]
        layout = self.layout(site, port)
        reasons: dict[str, list[Part]] = {}
        for part in (*layout.split_parts, *layout.partial):
            reasons.setdefault(self._origins.get((site, part), "the search, for speed or memory"), []).append(part)
        return {describe_parts(parts): reason for reason, parts in reasons.items()}

    def causes(self, edge: Edge) -> list[str]:
        """The annotations behind the parts on which an edge's two ends disagree."""
        places = [
            {part: (dim, index) for dim, parts in enumerate(end.dims) for index, part in enumerate(parts)}
            | dict.fromkeys(end.partial)
            for end in self.ends(edge)
        ]
        changed = [part for part in self.problem.mesh.parts if places[0].get(part, ()) != places[1].get(part, ())]
        found = (self._origins.get((site, part)) for site in (edge.producer, edge.consumer) for part in changed)
        return [origin for origin in dict.fromkeys(found) if origin]

    def next_best(self, edge: int) -> Solution | None:
        """The best plan nearby that does without this edge's communication, if its annotations allow one."""
        number = self.search.edge_numbers[edge]
        other = self.search.avoiding(self.solution, number)
        return None if reshard_bytes(self.search, other.choice, [self.search.edges[number]]) else other

    def replicated_over(self, layout: Layout) -> list[Part]:
        return [part for part in self.problem.mesh.parts if part not in (*layout.split_parts, *layout.partial)]

    def held(self, index: int, port: int) -> Held:
        site = self.problem.sites[index]
        value, layout = site.values[port], self.layout(index, port)
        size = math.prod(layout.block_shape(value.shape)) * value.dtype.itemsize
        source = self.problem.sites[self.problem.producers.get(value, (index,))[0]].source
        return Held(value, layout, size, source, self._kinds.get(value, "temporary"))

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
    def _origins(self) -> dict[tuple[int, Part], str]:
        """Follows each part outwards from the annotations, along the edges that keep it."""
        sites = self.problem.sites
        keeping: dict[tuple[int, Part], list[int]] = {}
        for edge in self.problem.edges:
            before, after = self.ends(edge)
            for old, new in zip((*before.dims, before.partial), (*after.dims, after.partial), strict=True):
                for part in set(old) & set(new):
                    keeping.setdefault((edge.producer, part), []).append(edge.consumer)
                    keeping.setdefault((edge.consumer, part), []).append(edge.producer)
        origins = {
            (index, part): site.pin.origin
            for index, site in enumerate(sites)
            if site.pin
            for part in pinned_parts(site)
        }
        waiting = deque(origins)
        while waiting:
            site, part = reached = waiting.popleft()
            for other in keeping.get(reached, []):
                if (other, part) not in origins:
                    origins[other, part] = origins[site, part]
                    waiting.append((other, part))
        return origins


def pinned_parts(site: Site) -> list[Part]:
    return [part for parts in site.pinned for part in parts or ()]
