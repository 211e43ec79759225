"""Constructs the solver's starting points for a graph with pipeline stages.

Propagation from the user's annotations is useless here, because those spread the batch and the weights over the
stages' own sub-axes. Local search cannot repair that: a gradient stays a partial sum for a whole pipeline only if every
node on its way through two nested loops changes at once.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace

from meshcut.hardware.target import Target
from meshcut.planner.exposure import values_beside
from meshcut.planner.problem import Constraint, Edge, Node, Problem
from meshcut.planner.propagation import propagate
from meshcut.planner.strategies import is_valid
from meshcut.rules import Strategy
from meshcut.rules.ops.elementwise import ROUND_TERMS
from meshcut.sharding import SubAxes, num_shards


def stage_seeds(
    nodes: Sequence[Node], edges: Sequence[Edge], problem: Problem, target: Target
) -> Iterator[list[Strategy]]:
    """Yields plans in which a stage's devices split each microbatch: first all of them, and then all but a few.

    The state's annotations spread into the sub-axes that are left over, which usually splits the layers' weights.
    """
    mesh, inside = problem.mesh, target.inside_sub_axes(problem.mesh)
    others = tuple(sub_axis for sub_axis in mesh.sub_axes if sub_axis not in problem.stage_sub_axes)
    left_over = [(), inside, mesh.sub_axes_of(mesh.axes[-1][0])]
    annotated = [index for index, node in enumerate(nodes) if node.is_annotated]
    in_stages = [index for index in annotated if nodes[index].op]
    residents = [index for index in annotated if nodes[index].required[0] == problem.stage_sub_axes]
    waves = [in_stages, residents, annotated]
    for splitting in dict.fromkeys(tuple(each for each in others if each not in kept) for kept in left_over):
        seeded = [_split_examples(node, splitting) for node in nodes]
        strategies = propagate(seeded, edges, waves)
        _gather_weights_once(seeded, propagate(seeded, edges, waves[:1]), problem, strategies)
        _keep_sums_partial(nodes, edges, strategies)
        yield strategies


def _split_examples(node: Node, sub_axes: SubAxes) -> Node:
    """Constrains an array that hops from stage to stage, so that as many of the sub-axes as fit split its examples."""
    if not (node.op and node.constraint and (dim := node.op.params.get("examples_dim"))):
        return node
    while num_shards(sub_axes) > node.values[0].shape[dim]:
        sub_axes = sub_axes[:-1]
    dims = node.constraint.dims
    return replace(node, constraint=Constraint((*dims[:dim], sub_axes, *dims[dim + 1 :])))


def _gather_weights_once(
    nodes: Sequence[Node], by_examples: list[Strategy], problem: Problem, strategies: list[Strategy]
) -> None:
    """Undoes what the state's annotations did, inside the pipelines, with the sub-axes that split the examples.

    Otherwise each layer would gather its weights again for every microbatch.
    """
    hops = (node for node in nodes if node.op and node.op.name == "hop")
    taken = {sub_axis for node in hops for slot in node.required[1:] for sub_axis in slot or ()}
    inside = values_beside(problem.graph, "hop")
    for index, (node, first) in enumerate(zip(nodes, by_examples, strict=True)):
        if not inside.isdisjoint(node.values):
            pairs = zip(strategies[index], first, strict=True)
            whole = tuple(tuple(each for each in slot if each in own or each not in taken) for slot, own in pairs)
            strategies[index] = whole if is_valid(node.rule, whole) else first


def _keep_sums_partial(nodes: Sequence[Node], edges: Sequence[Edge], strategies: list[Strategy]) -> None:
    """Lets partial sums flow into the stages' totals, and leaves those partial until their pipeline has ended."""
    has_changed = True
    while has_changed:
        has_changed = False
        for edge in edges:
            node, old = nodes[edge.consumer], strategies[edge.consumer]
            terms = nodes[edge.producer].sharding(edge.producer_port, strategies[edge.producer]).partial
            slots = node.rule.ports[edge.consumer_port].partial
            passes_on = node.op is None or node.rule.is_in_place or node.op.name == ROUND_TERMS
            if terms and slots and passes_on and not old[slots[0]]:
                # A total that is already split along a sub-axis takes its terms by reduce-scatter instead.
                kept = tuple(sub_axis for sub_axis in terms if not any(sub_axis in slot for slot in old))
                if kept and is_valid(node.rule, new := (*old[: slots[0]], kept, *old[slots[0] + 1 :])):
                    strategies[edge.consumer], has_changed = new, True
