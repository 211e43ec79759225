"""Finds nodes that repeat, such as those of layers unrolled in Python, so that the solver decides each kind once.

Two nodes count as the same if they have the same rule, and the graph looks the same for several edges around them.
This is colour refinement, as in the Weisfeiler-Leman test. It serves the large programs that were not rerolled into
scans (passes/rerolling/). In those that were, only the leaves of each stack are left to merge.
"""

from collections.abc import Hashable, Iterable

from meshcut.planner.problem import Node, Problem

SOLVED_SEPARATELY_UP_TO = 3000
"""A problem with at most this many nodes is left alone. It is quick to solve anyway, and giving all nodes of
a kind the same strategy removes choices."""

RADIUS = 8
"""How many edges away two nodes' surroundings must agree."""


def representatives(problem: Problem) -> list[int]:
    """Returns, for each node, the first node of its kind."""
    if len(problem.nodes) <= SOLVED_SEPARATELY_UP_TO:
        return _with_stacked_leaves_merged(problem)
    # Each entry is (the node's own port, the neighbour's port, the neighbour).
    neighbours: list[list[tuple[int, int, int]]] = [[] for _ in problem.nodes]
    for edge in problem.edges:
        # Scalars, such as a gradient's norm, touch every layer and say nothing about shardings.
        if problem.nodes[edge.producer].values[edge.producer_port].rank:
            defined = _role(problem.nodes[edge.producer], edge.producer_port)
            used = _role(problem.nodes[edge.consumer], edge.consumer_port)
            neighbours[edge.producer].append((defined, used, edge.consumer))
            neighbours[edge.consumer].append((used, defined, edge.producer))
    first = _first_with_same(map(_signature, problem.nodes))
    for _ in range(RADIUS):
        first = _first_with_same(
            (own, frozenset((port, other_port, first[other]) for port, other_port, other in around))
            for own, around in zip(first, neighbours, strict=True)
        )
    return first


def _with_stacked_leaves_merged(problem: Problem) -> list[int]:
    """Merges only the arguments and results that are rows of the same stacks, and are used for nothing else."""
    neighbours: list[set[tuple[int, bool]]] = [set() for _ in problem.nodes]
    for edge in problem.edges:
        neighbours[edge.producer].add((edge.consumer, True))
        neighbours[edge.consumer].add((edge.producer, False))
    stacks = {index for index, node in enumerate(problem.nodes) if _is_stack(node)}
    return _first_with_same(
        (_signature(node), frozenset(around))
        if not node.op and around and all(other in stacks for other, _ in around)
        else index
        for index, (node, around) in enumerate(zip(problem.nodes, neighbours, strict=True))
    )


def _is_stack(node: Node) -> bool:
    return node.op is not None and node.op.name in ("stack", "unstack")


def _role(node: Node, port: int) -> int:
    """Returns a port's number, but one number for all the rows of a stack, or no two layers would look the same."""
    return int(port >= node.num_operands) if _is_stack(node) else port


def _signature(node: Node) -> Hashable:
    types = tuple(value.type for value in node.values)
    return node.rule, types, node.trips, node.constraint and node.constraint.dims


def _first_with_same(keys: Iterable[Hashable]) -> list[int]:
    seen: dict[Hashable, int] = {}
    return [seen.setdefault(key, index) for index, key in enumerate(keys)]
