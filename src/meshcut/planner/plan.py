"""What the planner hands to the partitioner."""

from dataclasses import dataclass

from meshcut.ir import Op, Region, Value
from meshcut.rules import Rule, Strategy
from meshcut.sharding import Mesh, Sharding
from meshcut.target import Target

WHILE_TRIPS = 8
"""How often a `while` loop is assumed to go round, in costs and in reported traffic."""


@dataclass(frozen=True)
class Plan:
    graph: Region
    mesh: Mesh
    target: Target
    shardings: dict[Value, Sharding]
    """The sharding in which each value is made."""
    strategies: dict[Op, tuple[Rule, Strategy]]
    result_shardings: list[Sharding]
