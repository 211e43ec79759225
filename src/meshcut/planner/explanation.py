"""Why the plan is as it is, and what would make it better. Answers are found by planning again."""

from collections import deque
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from meshcut.ir import Source, Value
from meshcut.layout import Layout, Links, Part, describe_parts, ways
from meshcut.layout.units import describe_bytes
from meshcut.planner.fitting import QUICK, Fitter
from meshcut.planner.problem import Edge, Pin, Problem
from meshcut.planner.search import Search, Solution
from meshcut.planner.traffic import reshard_bytes
from meshcut.rules import Strategy

LARGE_BYTES = 1 << 20
NOTABLE_SHARE = 0.1
"""A warning must be about at least this share of the step's traffic or memory."""
MOST_ANNOTATIONS_TRIED = 6


@dataclass(frozen=True)
class Held:
    """A block in memory."""

    value: Value
    layout: Layout
    bytes: int
    source: Source
    kind: str
    """One of: state, argument, saved for the backward pass, gathered copy, temporary."""

    def __str__(self) -> str:
        name = f' "{self.value.name}"' if self.value.name else ""
        place = f"  {self.source}" if self.source.file else ""
        return f"{self.value.type.dtype_name}{self.layout.describe(self.value.shape)}  {self.kind}{name}{place}"


@dataclass(frozen=True)
class Saving:
    """What the best plan found would be like without one annotation."""

    annotation: str
    sent_bytes: int
    peak_bytes: int
    """The planner's estimate, to be compared with `Explanation.estimated_peak_bytes`."""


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
                held.append(self._held(*self.problem.producers[value]))
        for edge, span in zip(self.problem.edges, lifetimes.copies, strict=True):
            if span.first <= tick <= span.last and len(set(self.ends(edge))) > 1:
                held.append(replace(self._held(edge.consumer, edge.consumer_port), kind="resharded copy"))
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
        other = self.search.avoiding(self.solution, self.search.edge_numbers[edge])
        moved = reshard_bytes(
            self.problem, self.search.strategies(other.choice), self.links, [self.problem.edges[edge]]
        )
        return None if moved else other

    def without(self, annotation: str, budget_bytes: float | None) -> Saving:
        problem = self.problem.without(annotation)
        search = Search(problem, self.links)
        solution = Fitter(search, QUICK, [search.choice_of(self.strategies)]).within(budget_bytes)
        return Saving(
            annotation, reshard_bytes(problem, search.strategies(solution.choice), self.links), int(solution.peak_bytes)
        )

    def suspects(self) -> list[str]:
        """Annotations on the largest arrays, constraints first: those most likely to be costing something."""
        pinned = [site for site in self.problem.sites if site.pin and site.pin.origin]
        pinned.sort(
            key=lambda site: (not site.source.file, -site.values[0].type.bytes // ways(_pinned_parts(site.pin)))
        )
        return list(dict.fromkeys(site.pin.origin for site in pinned if site.pin))[:MOST_ANNOTATIONS_TRIED]

    @cached_property
    def warnings(self) -> list[str]:
        unsplit = [
            f'"{op.name}" at {op.source} has no rule, so every device does all of it.' for op in self.problem.unsplit
        ]
        return [*self._costly_annotations(), *self._replicated_arrays(), *dict.fromkeys(unsplit)]

    def _costly_annotations(self) -> list[str]:
        sent_bytes, warnings = reshard_bytes(self.problem, self.strategies, self.links), []
        if sent_bytes < LARGE_BYTES:
            return []
        # The same room as this plan has, or the saving would be that of a larger cap.
        budget_bytes = self.cap_bytes and self.solution.peak_bytes
        for annotation in self.suspects():
            saving = self.without(annotation, budget_bytes)
            if saving.sent_bytes < sent_bytes * (1 - NOTABLE_SHARE):
                warnings.append(
                    f"Without {annotation}, each device would send {describe_bytes(saving.sent_bytes)} a step in place of "
                    f"{describe_bytes(sent_bytes)}, which saves {describe_bytes(sent_bytes - saving.sent_bytes)}."
                )
        return warnings

    def _replicated_arrays(self) -> list[str]:
        """Those that annotations force. What the search replicates by choice is the cheaper way, within the cap."""
        warnings = {}
        for index, site in enumerate(self.problem.sites):
            if not site.pin:
                continue
            held = self._held(index, len(site.values) - 1)
            copies = self.replicated_over(held.layout)
            is_forced = None not in site.pin.dims and ways(copies) > 1
            if is_forced and held.bytes >= max(LARGE_BYTES, NOTABLE_SHARE * self.solution.peak_bytes):
                cause = site.pin.origin or "being a metric"
                warnings[cause] = (
                    f'{held} is replicated {ways(copies)} times over "{describe_parts(copies)}" because of {cause}. '
                    f"Splitting it further would save {describe_bytes(held.bytes - held.bytes // ways(copies))} a device."
                )
        return list(warnings.values())

    def replicated_over(self, layout: Layout) -> list[Part]:
        return [part for part in self.problem.mesh.parts if part not in (*layout.split_parts, *layout.partial)]

    def _held(self, index: int, port: int) -> Held:
        site = self.problem.sites[index]
        value, layout = site.values[port], self.layout(index, port)
        size = int(np.prod(layout.block_shape(value.shape), dtype=object)) * value.dtype.itemsize
        source = self.problem.sites[self.problem.producers.get(value, (index,))[0]].source
        return Held(value, layout, size, source, self._kinds.get(value, "temporary"))

    @cached_property
    def _kinds(self) -> dict[Value, str]:
        graph, carried = self.problem.graph, self.problem.boundary.carried
        made_forward = {result for op in graph.walk() if not op.source.backward for result in op.results}
        used_backward = {operand for op in graph.walk() if op.source.backward for operand in op.operands}
        kinds = dict.fromkeys(made_forward & used_backward, "saved for the backward pass")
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
            for part in _pinned_parts(site.pin)
        }
        waiting = deque(origins)
        while waiting:
            site, part = reached = waiting.popleft()
            for other in keeping.get(reached, []):
                if (other, part) not in origins:
                    origins[other, part] = origins[site, part]
                    waiting.append((other, part))
        return origins


def _pinned_parts(pin: Pin | None) -> list[Part]:
    return [part for parts in pin.dims for part in parts or ()] if pin else []
