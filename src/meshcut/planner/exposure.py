"""Says how much of each reshard's time delays the step, on hardware that communicates while it computes.

A reshard can hide behind arithmetic that does not wait for it. In a loop over layers, that is true of

    w' = all_gather(w[i])         it needs no carry and no heavy work, so it can start during the layer before
    g' = reduce_scatter(g)        no carry and no heavy work needs it, so it can finish during the layer after

but not of a reshard of the activations, which sits between two matmuls. Nothing overlaps a whole loop, so the same
gather is not hidden either if it is done for all layers before the loop starts.

A reshard can also cost more than its own time. That is so inside the layers of a pipeline on several CPU machines.
"""

from collections.abc import Mapping

from meshcut.ir import Loop, Op, Region, Value
from meshcut.planner.problem import Problem
from meshcut.sharding import Mesh
from meshcut.target import Target

STRAGGLING = 6
"""How many times its own time a collective inside a stage's layers was measured to cost, on CPUs (journal/stages.md).

The hops keep interrupting one device of a machine or another. Without such collectives, each device makes up for that
in its own slack. With them, all of the machine's devices wait for every interruption.
"""


def straggling(target: Target, mesh: Mesh) -> float:
    """Returns the factor on the time of a collective inside a stage's layers."""
    return STRAGGLING if target.accelerator is None and target.has_slow_links(mesh) else 1


def exposed_fractions(problem: Problem, target: Target) -> list[float]:
    """Returns, for each of the problem's edges, the fraction of a reshard's time that the step must wait for."""
    values = [problem.nodes[edge.producer].values[edge.producer_port] for edge in problem.edges]
    if target.exposed_fraction == 1:
        in_layers, factor = _in_stages_layers(problem.graph), straggling(target, problem.mesh)
        return [factor if value in in_layers else 1.0 for value in values]
    work_s = {node.op: node.trips * target.seconds(node.rule.work) for node in problem.nodes if node.op}
    hidden = _hidden_in(problem.graph, None, work_s)
    for op in problem.graph.walk():
        for region in op.regions:
            hidden |= _hidden_in(region, op, work_s)
    return [target.exposed_fraction if value in hidden else 1.0 for value in values]


def _in_stages_layers(graph: Region) -> set[Value]:
    bodies = [region for region in graph.walk_regions() if any(op.name == "unless_idle" for op in region.ops)]
    inner = [region for body in bodies for region in body.walk_regions()]
    return {value for each in inner for value in (*each.params, *(made for op in each.ops for made in op.results))}


def _hidden_in(region: Region, parent: Op | None, work_s: Mapping[Op, float]) -> set[Value]:
    """Returns the region's own values whose reshards can overlap its own arithmetic."""
    own_s, all_s = (sum(work_s.get(op, 0) for op in ops) for ops in (region.ops, region.walk()))
    if own_s <= all_s / 2:
        return set()  # Most of the arithmetic is in nested loops, if there is any.
    late, urgent = set(), set()
    if isinstance(parent, Loop) and region is parent.body:
        late.update(parent.split_operands(region.params)[1])
        urgent.update(parent.split_results(region.results)[0])
    for op in region.ops:
        if work_s.get(op) or op.regions or not late.isdisjoint(op.operands):
            late.update(op.results)
    for op in reversed(region.ops):
        if work_s.get(op) or op.regions or not urgent.isdisjoint(op.results):
            urgent.update(op.operands)
    return {*region.params, *(result for op in region.ops for result in op.results)} - (late & urgent)
