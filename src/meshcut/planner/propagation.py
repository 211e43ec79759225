"""Spreads the user's annotations through the graph, forward and backward, until nothing changes.

This is sharding propagation as in GSPMD and Shardy. A sharding only ever gains sub-axes here, so where two annotations
meet, the first to arrive wins, and a bad outcome is never repaired. So the results only start the solver.
"""

from collections import deque
from collections.abc import Iterable, Sequence

from meshcut.planner.problem import Edge, Node
from meshcut.planner.strategies import is_valid
from meshcut.rules import Strategy
from meshcut.sharding import SubAxes, num_shards


def propagate(nodes: Sequence[Node], edges: Sequence[Edge], waves: Iterable[Sequence[int]]) -> list[Strategy]:
    """Returns a strategy for each node.

    Each wave lists some annotated nodes, and reaches its fixed point before the next wave starts. Earlier waves
    therefore win conflicts, like priorities in Shardy.
    """
    strategies = [tuple(sub_axes or () for sub_axes in node.required) for node in nodes]
    neighbours: list[list[tuple[int, int, int]]] = [[] for _ in nodes]
    for edge in edges:
        neighbours[edge.producer].append((edge.producer_port, edge.consumer, edge.consumer_port))
        neighbours[edge.consumer].append((edge.consumer_port, edge.producer, edge.producer_port))

    for wave in waves:
        waiting = deque(wave)
        while waiting:
            index = waiting.popleft()
            for port, other, other_port in neighbours[index]:
                dims = nodes[index].sharding(port, strategies[index]).dims
                extended = _extended(nodes[other], strategies[other], other_port, dims)
                if extended != strategies[other]:
                    strategies[other] = extended
                    # Cheap nodes go first, so that a matmul has heard from all its neighbours before it passes on.
                    (waiting.append if nodes[other].rule.is_heavy else waiting.appendleft)(other)
    return strategies


def _extended(node: Node, strategy: Strategy, port: int, wanted_dims: Sequence[SubAxes]) -> Strategy:
    """Splits each free dimension of a port further, wherever its sub-axes so far are a prefix of those wanted."""
    factors = node.rule.factors
    for slots, wanted in zip(node.rule.ports[port].dims, wanted_dims, strict=True):
        present = tuple(sub_axis for slot in slots for sub_axis in strategy[slot])
        if not slots or wanted[: len(present)] != present or node.required[slots[0]] is not None:
            continue
        for sub_axis in wanted[len(present) :]:
            slot = next((slot for slot in slots if num_shards(strategy[slot]) < factors[slot].size), slots[-1])
            extended = (*strategy[:slot], (*strategy[slot], sub_axis), *strategy[slot + 1 :])
            if not is_valid(node.rule, extended):
                break
            strategy = extended
    return strategy
