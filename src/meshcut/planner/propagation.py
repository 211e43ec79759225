"""Spreads annotations through the graph, forward and backward, until nothing changes.

Shardings only grow here, so propagation never repairs a mistake. Its results are starting points for the search.
"""

from collections import deque
from collections.abc import Iterable, Sequence

from meshcut.planner.problem import Edge, Node
from meshcut.planner.strategies import is_valid
from meshcut.rules import Strategy
from meshcut.sharding import num_shards


def propagate(sites: Sequence[Node], edges: Sequence[Edge], waves: Iterable[Sequence[int]]) -> list[Strategy]:
    """Each wave is some annotated sites. It reaches its fixed point before the next sets out."""
    strategies = [tuple(sub_axes or () for sub_axes in site.pinned) for site in sites]
    neighbours: list[list[tuple[int, int, int]]] = [[] for _ in sites]
    for edge in edges:
        neighbours[edge.producer].append((edge.producer_port, edge.consumer, edge.consumer_port))
        neighbours[edge.consumer].append((edge.consumer_port, edge.producer, edge.producer_port))

    for wave in waves:
        waiting = deque(wave)
        while waiting:
            index = waiting.popleft()
            for port, other, other_port in neighbours[index]:
                dims = sites[index].rule.ports[port].sharding(strategies[index]).dims
                grown = _grown(sites[other], strategies[other], other_port, dims)
                if grown != strategies[other]:
                    strategies[other] = grown
                    # What merely passes values along goes first, so that arithmetic hears from all of its sides.
                    (waiting.append if sites[other].rule.flops else waiting.appendleft)(other)
    return strategies


def _grown(site: Node, strategy: Strategy, port: int, wanted_dims: Sequence[tuple]) -> Strategy:
    """Extends each open dimension of a port whose parts so far are a prefix of those wanted."""
    for slots, wanted in zip(site.rule.ports[port].dims, wanted_dims, strict=True):
        held = tuple(sub_axis for slot in slots for sub_axis in strategy[slot])
        if not slots or wanted[: len(held)] != held or site.pinned[slots[0]] is not None:
            continue
        for sub_axis in wanted[len(held) :]:
            slot = next(
                (slot for slot in slots if num_shards(strategy[slot]) < site.rule.factors[slot].size), slots[-1]
            )
            extended = (*strategy[:slot], (*strategy[slot], sub_axis), *strategy[slot + 1 :])
            if not is_valid(site.rule, extended):
                break
            strategy = extended
    return strategy
