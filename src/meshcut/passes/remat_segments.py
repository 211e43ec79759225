"""Rematerializes the activations of straight-line code, such as layers that are unrolled in Python.

The forward pass is cut into segments, as in Chen et al., "Training Deep Nets with Sublinear Memory Cost". Only the
values that cross a cut are saved. Each segment is repeated just before the backward pass first needs something from it:

    forward 1 | forward 2 | forward 3, backward 3 | forward 2 again, backward 2 | forward 1 again, backward 1

segment_cuts.py chooses where to cut.
"""

from collections import defaultdict
from itertools import pairwise

from meshcut.ir import Barrier, Op, Region, Value
from meshcut.ir.graph import Renaming, renamed
from meshcut.passes.base import Pass, PassDoesNotApply
from meshcut.passes.decide_once import decide_once
from meshcut.passes.describe import describe_code
from meshcut.passes.recompute import recomputed, slice_for
from meshcut.passes.simplify import Simplify


class RematerializeSegments(Pass, frozen=True):
    """Recomputes the activations of some segments of one region."""

    activity = "recomputing segments"

    region: int
    """A position in `graph.walk_regions()`."""
    segments: tuple[tuple[int, int], ...]
    """The start and stop of each segment in the region's operations, in increasing order."""

    def apply(self, graph: Region) -> None:
        region = self._region_in(graph)
        users = region.users()
        position = {op: index for index, op in enumerate(region.ops)}
        due: dict[int, list[tuple[list[Op], list[Value]]]] = defaultdict(list)
        for start, stop in self.segments:
            if dropped := _saved_only_for_backward(region.ops[start:stop], users):
                later = (user for value in dropped for user in users[value] if user and user.source.is_backward)
                first_use = min(position[user] for user in later)
                due[first_use].append((region.ops[start:stop], dropped))
        _insert_recomputations(region, due)
        decide_once(graph)
        Simplify().apply(graph)

    def describe(self, graph: Region) -> str:
        region = self._region_in(graph)
        lines = describe_code(op for start, stop in self.segments for op in region.ops[start:stop])
        return f"recompute in the backward pass the activations of {lines}, in {len(self.segments)} segments"

    def _region_in(self, graph: Region) -> Region:
        region = dict(enumerate(graph.walk_regions())).get(self.region)
        edges = [0, *(edge for segment in self.segments for edge in segment)]
        if region is None or any(a > b for a, b in pairwise([*edges, len(region.ops)])):
            raise PassDoesNotApply("The program does not have the segments whose activations the plan recomputes.")
        if any(op.source.is_backward for start, stop in self.segments for op in region.ops[start:stop]):
            raise PassDoesNotApply("The plan recomputes a segment that is not part of the forward pass.")
        return region


def _saved_only_for_backward(segment: list[Op], users: dict[Value, list[Op | None]]) -> list[Value]:
    """Returns the segment's values that the backward pass uses, apart from those that cross its end anyway."""
    inside = set(segment)
    dropped = []
    for value in (result for op in segment for result in op.results):
        outside = [user for user in users.get(value, ()) if user not in inside]
        if outside and all(user and user.source.is_backward for user in outside):
            dropped.append(value)
    return dropped


def _insert_recomputations(region: Region, due: dict[int, list[tuple[list[Op], list[Value]]]]) -> None:
    """Repeats each segment before the position at which it is due, and points the backward pass at the new values."""
    ops: list[Op] = []
    replaced: Renaming = {}
    gradients: set[Value] = set()
    for position, op in enumerate(region.ops):
        tied: Renaming = {}
        for segment, dropped in due.get(position, ()):
            needed = slice_for(segment, dropped)
            computed = {result for each in needed for result in each.results}
            read = (operand for each in needed for operand in each.operands)
            inputs = list(dict.fromkeys(value for value in read if value not in computed and value.constant is None))
            # The incoming gradients go through the barrier too, so XLA cannot start the recomputation any earlier.
            incoming = list(dict.fromkeys(value for value in op.operands if value in gradients))
            barrier = Barrier.over([*inputs, *renamed(incoming, tied)], op.source)
            renaming = dict(zip(inputs, barrier.results, strict=False))
            tied = dict(zip(incoming, barrier.results[len(inputs) :], strict=True))
            ops += [barrier, *recomputed(needed, renaming)]
            replaced.update((value, renaming[value]) for value in (*inputs, *dropped))
        if op.source.is_backward:
            op.operands = renamed(renamed(op.operands, tied), replaced)
            gradients.update(op.results)
        ops.append(op)
    region.ops = ops
