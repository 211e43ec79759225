"""Times a plan's arithmetic: what the model needs, what the kernels make of that, and what is repeated."""

from collections import defaultdict
from collections.abc import Hashable
from itertools import takewhile
from typing import NamedTuple

from meshcut.compiler.model_flops import model_flops
from meshcut.compiler.planned_function import PlannedFunction
from meshcut.hardware.target import Target, Work
from meshcut.ir import Barrier, Cond, Op, Region
from meshcut.ir.control_flow import due_fraction_of, trips_of
from meshcut.ir.fingerprint import signature
from meshcut.passes import (
    FuseAttention,
    MergeRowSlices,
    MultiplyInFloat8,
    Reroll,
    RouteBiases,
    RouteExperts,
    UpdateRows,
)
from meshcut.passes.remat.keep_activations import find_recomputations
from meshcut.rules import rule_for
from meshcut.rules.ops.routed import routed_work
from meshcut.rules.routing.operation import ROUTED
from meshcut.spmd.timeline import Lane


class Arithmetic(NamedTuple):
    """One device's even share of the time for a step's arithmetic. Each figure includes the one before it."""

    useful_s: float
    """The model's flops, at the rate that the target sustains in matmuls."""
    once_s: float
    """All arithmetic done once, at the speed of the kernels that the plan runs."""
    planned_s: float
    """With all that checkpoints and rewrites repeat."""
    slowest_line: str
    """The line of code that adds most to `useful_s` in `once_s`."""


def arithmetic(function: PlannedFunction) -> Arithmetic:
    """Returns the times for one call."""
    timeline, target, devices = function.timeline, function.target, function.problem.mesh.size
    # Rerolling changes no arithmetic, and leaves far fewer operations to count. The other rewrites choose kernels.
    first = (UpdateRows, Reroll, MergeRowSlices, FuseAttention, RouteExperts, RouteBiases, MultiplyInFloat8)
    rerolls = len(list(takewhile(lambda each: isinstance(each, first), function.rewrites)))
    written = (*function.earlier_graphs, function.problem.graph)[rerolls] if rerolls else function.function.graph

    lines = seconds_by_line(written, target, {})
    for each in find_recomputations(written) if any(isinstance(op, Barrier) for op in written.walk()) else []:
        lines[str(each.repeat.op.source)] -= _seconds(each.repeat.op, each.work, target) * each.copies * each.trips
    once_s = sum(lines.values())
    needed = [(source, target.seconds(work)) for source, work in model_flops(function.function.graph).works]
    for source, seconds in needed:
        lines[str(source)] -= seconds

    planned_s = sum(seconds_by_line(function.problem.graph, target, {}).values()) / devices
    planned_s = min(planned_s, timeline.busy_s(Lane.ARITHMETIC))
    useful_s = min(sum(seconds for _, seconds in needed) / devices, planned_s)
    once_s = min(max(once_s / devices, useful_s), planned_s)
    return Arithmetic(useful_s, once_s, planned_s, max(lines, key=lines.__getitem__, default=""))


def _seconds(op: Op, work: Work, target: Target) -> float:
    """Returns an operation's time. A routed matmul will run in tiles, whose spare rows cost time too."""
    return target.seconds(routed_work([op]) if op.name in ROUTED else work)


def seconds_by_line(region: Region, target: Target, known: dict[Hashable, float]) -> defaultdict[str, float]:
    """Returns the time that one device would take for all of it. As on the timeline, the costliest branch counts."""
    lines = defaultdict[str, float](float)
    for op in region.ops:
        if op.primitive is None:
            inner = [seconds_by_line(each, target, known) for each in op.regions]
            counted = [max(inner, key=lambda branch: sum(branch.values()))] if isinstance(op, Cond) else inner
            for line, seconds in (item for each in counted for item in each.items()):
                lines[line] += trips_of(op) * due_fraction_of(op) * seconds
            continue
        if (key := signature(op)) not in known:
            known[key] = _seconds(op, rule.work if (rule := rule_for(op)) else Work(), target)
        if known[key]:
            lines[str(op.source)] += known[key]
    return lines
