"""Adds `share` operations, at which the planner may reshard a value once for several users.

A value with distant users gets one `share` for its whole life and one for each cluster of nearby uses.
Gathering at the first keeps the copy; gathering at the others gathers again. That choice, like every
other, is then just a choice of sharding.
"""

from collections import defaultdict

from meshcut.ir import Op, Region, Value

NEARBY_OPS = 48

_Use = tuple[int, list[Value], int]
"""When the use happens, and the list and position that hold it."""


def add_reshard_points(region: Region) -> None:
    uses: dict[Value, list[_Use]] = defaultdict(list)
    for time, values in enumerate([*(op.operands for op in region.ops), region.results]):
        for position, value in enumerate(values):
            if value.constant is None:
                uses[value].append((time, values, position))
    made = {result: time for time, op in enumerate(region.ops) for result in op.results}
    before: dict[int, list[Op]] = defaultdict(list)

    def share(value: Value, time: int, served: list[_Use]) -> Value:
        shared = Value(value.type, value.name)
        source = region.ops[min(made.get(value, served[0][0]), len(region.ops) - 1)].source
        before[time].append(Op("share", [value], [shared], source=source))
        for _, values, position in served:
            values[position] = shared
        return shared

    for value, served in uses.items() if region.ops else ():
        # A result is shared at once, so that a large partial sum can shrink early; a parameter, as late as possible.
        start = made[value] + 1 if value in made else served[0][0]
        clusters = _clusters(served)
        is_distant = served[0][0] - start > NEARBY_OPS
        if len(served) > 1 or is_distant:
            value = share(value, start, served)
        for cluster in clusters if value.rank and (len(clusters) > 1 or is_distant) else ():
            if len(cluster) > 1:
                share(value, cluster[0][0], cluster)

    for op in region.ops:
        for inner in op.regions:
            add_reshard_points(inner)
    last = len(region.ops)
    region.ops = [*(added for time, op in enumerate(region.ops) for added in (*before[time], op)), *before[last]]


def _clusters(uses: list[_Use]) -> list[list[_Use]]:
    clusters = [[uses[0]]]
    for use in uses[1:]:
        if use[0] - clusters[-1][-1][0] > NEARBY_OPS:
            clusters.append([])
        clusters[-1].append(use)
    return clusters
