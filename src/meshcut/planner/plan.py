"""What the planner hands to the partitioner."""

from dataclasses import dataclass

from meshcut.ir import Op, Region, Value
from meshcut.layout import Layout, Links, Mesh
from meshcut.rules import Rule, Strategy

WHILE_TRIPS = 8
"""How often a `while` loop is assumed to go round, in costs and in reported traffic."""


@dataclass(frozen=True)
class Plan:
    graph: Region
    mesh: Mesh
    links: Links
    layouts: dict[Value, Layout]
    """The layout in which each value is made."""
    strategies: dict[Op, tuple[Rule, Strategy]]
    result_layouts: list[Layout]
