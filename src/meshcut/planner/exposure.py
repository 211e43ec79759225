"""Says how much of each reshard's time delays the step, on hardware that communicates while it computes.

A reshard can hide behind arithmetic that does not wait for it. In a loop over layers, that is true of

    w' = all_gather(w[i])         it needs no carry and no heavy work, so it can start during the layer before
    g' = reduce_scatter(g)        no carry and no heavy work needs it, so it can finish during the layer after

but not of a reshard of the activations, which sits between two matmuls. Nothing overlaps a whole loop, so the same
gather is not hidden either if it is done for all layers before the loop starts.

On GPUs the platform hides such reshards. Between CPU machines Meshcut does (spmd/overlap/), and can also stream a whole
stack beside its loop, unless the stack is split by layer. Those that it cannot hide still share a bucket's latency.

A reshard can also cost more than its own time. That is so inside the layers of a pipeline on several CPU machines.
"""

from collections.abc import Mapping
from dataclasses import replace
from typing import NamedTuple

from meshcut._solver import Exposure
from meshcut.hardware.target import Target
from meshcut.ir import Identity, Loop, Op, Region, Scan, Value
from meshcut.planner.problem import Problem
from meshcut.sharding import Mesh

FEWEST_TRIPS = 3
"""A shorter scan does not run its reshards a trip apart."""
STRAGGLING = 6
"""How many times its own time a collective inside a stage's layers was measured to cost, on CPUs (journal/stages.md).

The hops keep interrupting one device of a machine or another. Without such collectives, each device makes up for that
in its own slack. With them, all of the machine's devices wait for every interruption.
"""


class Discounts(NamedTuple):
    """A guess at how much of its cost a reshard exposes, if no arithmetic waits for it at once."""

    rounds: float
    """The fraction of its latency that it pays, since a bucket pays only once."""
    hidden_bytes: float
    """The fraction of the time of its bytes between machines that it pays, if it can travel beside arithmetic."""

    def applied_to(self, target: Target) -> tuple[Target, Target]:
        """Returns the target as a bucketed reshard sees it, and as a hidden one does."""
        inside, between = (
            replace(link, latency_s=self.rounds * link.latency_s) for link in (target.inside, target.between)
        )
        fastest = max(inside.bytes_per_s, between.bytes_per_s)
        hidden = replace(between, bytes_per_s=min(between.bytes_per_s / self.hidden_bytes, fastest))
        return replace(target, inside=inside, between=between), replace(target, inside=inside, between=hidden)


DISCOUNTS = Discounts(rounds=0.1, hidden_bytes=0.9)
"""The guess that steers the search. A bucket holds about ten transfers. Hidden bytes are nearly free only until the
link is full, which a sum cannot express, so they get just enough to win ties. At 0.4, one plan was 60% slower."""
OTHER_DISCOUNTS = (Discounts(rounds=1, hidden_bytes=1), Discounts(rounds=0.1, hidden_bytes=0.4))
"""A more and a less careful guess. The best plan is solved again under each, and the timeline chooses among them."""
ON_FULL_LINKS = 0.9
"""The careful guess for a GPU's `exposed_fraction`, for when the timeline shows that its links are the bottleneck."""


def straggling(target: Target, mesh: Mesh) -> float:
    """Returns the factor on the time of a collective inside a stage's layers."""
    return STRAGGLING if target.accelerator is None and target.has_slow_links(mesh) else 1


def exposed_fractions(problem: Problem, target: Target) -> list[float]:
    """Returns, for each of the problem's edges, the fraction of a reshard's time that the step must wait for."""
    values = [problem.nodes[edge.producer].values[edge.producer_port] for edge in problem.edges]
    if target.exposed_fraction == 1:
        in_layers, factor = values_beside(problem.graph, "unless_idle"), straggling(target, problem.mesh)
        return [factor if value in in_layers else 1.0 for value in values]
    work_s = _work_s(problem, target)
    hidden = _hidden_in(problem.graph, None, work_s)
    for op in problem.graph.walk():
        for region in op.regions:
            hidden |= _hidden_in(region, op, work_s)
    return [target.exposed_fraction if value in hidden else 1.0 for value in values]


def is_overlapped_by_meshcut(problem: Problem, target: Target) -> bool:
    """Returns whether the discounts apply. A GPU schedules its own transfers, and a pipeline's are its hops."""
    return target.exposed_fraction == 1 and target.has_slow_links(problem.mesh) and not problem.stage_sub_axes


def exposures(problem: Problem, target: Target) -> list[Exposure]:
    """Returns, for each of the problem's edges, what bucketing and overlap (spmd/) can be expected to do for it."""
    found: dict[Value, Exposure] = {}
    if is_overlapped_by_meshcut(problem, target):
        work_s = _work_s(problem, target)
        nested = [(region, op) for op in problem.graph.walk() for region in op.regions]
        for region, parent in [(problem.graph, None), *nested]:
            if parent is None or any(map(work_s.get, region.walk())):
                free = _off_the_path(region, parent, work_s)
                found |= dict.fromkeys(free, Exposure.BUCKETED)
                found |= dict.fromkeys(_hidden_in(region, parent, work_s), Exposure.HIDDEN)
                found |= dict.fromkeys(free & _stacks_in(region), Exposure.STREAMED)
    values = (problem.nodes[edge.producer].values[edge.producer_port] for edge in problem.edges)
    return [found.get(value, Exposure.FULL) for value in values]


def prefetched_values(problem: Problem, target: Target) -> dict[Value, Scan]:
    """Returns the values whose reshards a GPU runs one trip early (spmd/overlap/loop_pipelining.py), by their scan."""
    found: dict[Value, Scan] = {}
    work_s = _work_s(problem, target) if target.platform == "cuda" else {}
    for scan in (op for op in problem.graph.walk() if work_s and isinstance(op, Scan) and op.length >= FEWEST_TRIPS):
        found |= dict.fromkeys(_hidden_in(scan.body, scan, work_s) - _after_work(scan.body, scan, work_s), scan)
    return found


def _work_s(problem: Problem, target: Target) -> dict[Op, float]:
    heavy = (node for node in problem.nodes if node.rule.is_heavy)
    return {node.op: node.trips * target.seconds(node.rule.work) for node in heavy if node.op}


def values_beside(graph: Region, name: str) -> set[Value]:
    """Returns the values of each region that has an operation of this name, and of the regions nested in those."""
    bodies = [region for region in graph.walk_regions() if any(op.name == name for op in region.ops)]
    inner = [region for body in bodies for region in body.walk_regions()]
    return {value for each in inner for value in (*each.params, *(made for op in each.ops for made in op.results))}


def _hidden_in(region: Region, parent: Op | None, work_s: Mapping[Op, float]) -> set[Value]:
    """Returns the region's own values whose reshards can overlap its own arithmetic."""
    own_s, all_s = (sum(work_s.get(op, 0) for op in ops) for ops in (region.ops, region.walk()))
    if own_s <= all_s / 2:
        return set()  # Most of the arithmetic is in nested loops, if there is any.
    return _off_the_path(region, parent, work_s)


def _off_the_path(region: Region, parent: Op | None, work_s: Mapping[Op, float]) -> set[Value]:
    """Returns the region's own values that are not on a path from one piece of arithmetic, or one trip, to the next."""
    urgent = set(parent.split_results(region.results)[0] if isinstance(parent, Loop) and region is parent.body else ())
    for op in reversed(region.ops):
        if work_s.get(op) or op.regions or not urgent.isdisjoint(op.results):
            urgent.update(op.operands)
    urgent &= _after_work(region, parent, work_s)
    return {*region.params, *(result for op in region.ops for result in op.results)} - urgent


def _after_work(region: Region, parent: Op | None, work_s: Mapping[Op, float]) -> set[Value]:
    """Returns the region's own values that need a carry, or some of the region's arithmetic."""
    late = set(parent.split_operands(region.params)[1] if isinstance(parent, Loop) and region is parent.body else ())
    for op in region.ops:
        if work_s.get(op) or op.regions or not late.isdisjoint(op.operands):
            late.update(op.results)
    return late


def _stacks_in(region: Region) -> set[Value]:
    """Returns the values that the region's scans read or write row by row, under all their names."""
    stacks: set[Value] = set()
    for scan in (op for op in region.ops if isinstance(op, Scan)):
        stacks.update(scan.split_operands(scan.operands)[2], scan.split_results(scan.results)[1])
    for op in (op for op in region.ops if isinstance(op, Identity)):
        for pair in zip(op.operands, op.results, strict=True):
            stacks.update(() if stacks.isdisjoint(pair) else pair)
    return stacks
