"""Adds reshard points, at which the planner may reshard a value once for several users.

Without them, each user would reshard the value for itself. A value gets one point for its whole life, and one more for
each cluster of nearby uses. Take a weight that the forward pass uses twice, and the backward pass twice much later:

    w --> point --+--> point --> two forward users
                  +--> point --> two backward users

Gathering `w` at the first point keeps the gathered copy until the backward pass. Gathering it at the other two frees
it in between, as FSDP does. So keeping or gathering again is just a choice of sharding, like every other.
"""

from collections import defaultdict
from typing import NamedTuple

from meshcut.ir import Op, Region, ReshardPoint, Value
from meshcut.passes.base import Pass
from meshcut.passes.floats.conflicts import verify_decisions
from meshcut.passes.floats.decisions import mark_originals
from meshcut.passes.floats.materialize import materialize_decided_values
from meshcut.passes.routing.blocks import has_routed_matmuls, join_expert_blocks

NEARBY_OPS = 48
"""Uses that are at most this many operations apart belong to one cluster."""


class AddReshardPoints(Pass, frozen=True):
    """Adds reshard points to every region. It is always the last pass, so it also joins expert blocks."""

    def apply(self, graph: Region) -> None:
        materialize_decided_values(graph)
        if has_routed_matmuls(graph):
            verify_decisions(graph, f"the pass {self.name}")  # It cannot see into a block.
            join_expert_blocks(graph)
            mark_originals(graph)
        _add_reshard_points(graph)


class _Use(NamedTuple):
    """One use of a value, as `values[position]`, by the operation at index `time` or by the region's results."""

    time: int
    values: list[Value]
    position: int


def _add_reshard_points(region: Region) -> None:
    defined_at = {result: time for time, op in enumerate(region.ops) for result in op.results}
    before: dict[int, list[Op]] = defaultdict(list)

    def add_point(value: Value, time: int, served: list[_Use]) -> Value:
        shared = Value(value.type, value.name)
        source = region.ops[min(defined_at.get(value, served[0].time), len(region.ops) - 1)].source
        before[time].append(ReshardPoint([value], [shared], source=source))
        for use in served:
            use.values[use.position] = shared
        return shared

    for value, uses in _uses(region).items() if region.ops else ():
        # A result gets its point at once, so that a large partial sum can shrink early. A parameter gets it late.
        start = defined_at[value] + 1 if value in defined_at else uses[0].time
        clusters = _clusters(uses)
        is_distant = uses[0].time - start > NEARBY_OPS
        if len(uses) > 1 or is_distant:
            value = add_point(value, start, uses)
        for cluster in clusters if value.rank and (len(clusters) > 1 or is_distant) else ():
            if len(cluster) > 1:
                add_point(value, cluster[0].time, cluster)

    for op in region.ops:
        for inner in op.regions:
            _add_reshard_points(inner)
    last = len(region.ops)
    region.ops = [*(added for time, op in enumerate(region.ops) for added in (*before[time], op)), *before[last]]


def _uses(region: Region) -> dict[Value, list[_Use]]:
    uses: dict[Value, list[_Use]] = defaultdict(list)
    for time, values in enumerate([*(op.operands for op in region.ops), region.results]):
        for position, value in enumerate(values):
            if value.constant is None:
                uses[value].append(_Use(time, values, position))
    return uses


def _clusters(uses: list[_Use]) -> list[list[_Use]]:
    clusters = [[uses[0]]]
    for use in uses[1:]:
        if use.time - clusters[-1][-1].time > NEARBY_OPS:
            clusters.append([])
        clusters[-1].append(use)
    return clusters
