"""Finds sites that repeat, such as those of layers unrolled in Python, so that each is solved once.

Two sites are alike if they have the same rule and the graph looks the same for several edges around them.
"""

from collections.abc import Hashable, Iterable

from meshcut.planner.problem import Node, Problem

SOLVED_SEPARATELY_UP_TO = 3000
"""Sites. Tying them removes choices, which a graph this small has no need to give up."""

RADIUS = 8


def representatives(problem: Problem) -> list[int]:
    """For each site, the first that is like it."""
    if len(problem.sites) <= SOLVED_SEPARATELY_UP_TO:
        return list(range(len(problem.sites)))
    neighbours: list[list[tuple[int, int, int]]] = [[] for _ in problem.sites]
    for edge in problem.edges:
        # Scalars, such as a gradient's norm, touch every layer and say nothing about shardings.
        if problem.sites[edge.producer].values[edge.producer_port].rank:
            neighbours[edge.producer].append((edge.producer_port, edge.consumer_port, edge.consumer))
            neighbours[edge.consumer].append((edge.consumer_port, edge.producer_port, edge.producer))
    first = _first_with_same(map(_signature, problem.sites))
    for _ in range(RADIUS):
        first = _first_with_same(
            (own, frozenset((port, other_port, first[other]) for port, other_port, other in around))
            for own, around in zip(first, neighbours, strict=True)
        )
    return first


def _signature(site: Node) -> Hashable:
    return (site.rule, tuple(value.type for value in site.values), site.trips, site.pin and site.pin.dims)


def _first_with_same(keys: Iterable[Hashable]) -> list[int]:
    seen: dict[Hashable, int] = {}
    return [seen.setdefault(key, index) for index, key in enumerate(keys)]
