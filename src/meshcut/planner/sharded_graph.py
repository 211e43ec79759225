"""The planner's result, which the partitioner turns into a per-device program."""

from dataclasses import dataclass

from meshcut.hardware.target import Target
from meshcut.ir import Op, Region, Value
from meshcut.rules import Rule, Strategy
from meshcut.sharding import Mesh, Sharding


@dataclass(frozen=True)
class ShardedGraph:
    """A single-device graph with a sharding for every value and a strategy for every primitive operation."""

    graph: Region
    mesh: Mesh
    target: Target
    shardings: dict[Value, Sharding]
    """The sharding in which each value is defined. A user that wants another one has to reshard it."""
    strategies: dict[Op, tuple[Rule, Strategy]]
    result_shardings: list[Sharding]
    """The shardings in which the graph's results are returned."""
