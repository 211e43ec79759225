"""Counts the arithmetic that a step needs. Its share of the step is the utilisation, predicted or measured."""

from collections.abc import Hashable
from itertools import takewhile

from meshcut.compiler.planned_function import PlannedFunction
from meshcut.ir import Barrier, Cond, Op, Region
from meshcut.ir.control_flow import trips_of
from meshcut.ir.fingerprint import signature
from meshcut.passes import FuseAttention, MergeRowSlices, Reroll, RouteExperts
from meshcut.passes.remat.keep_activations import find_recomputations
from meshcut.rules import rule_for
from meshcut.spmd.timeline import Lane
from meshcut.target import Target, Work


def arithmetic_s(function: PlannedFunction) -> tuple[float, float]:
    """Returns a device's even share of the time for the arithmetic: done once, and with all that the plan repeats."""
    timeline, target, devices = function.timeline, function.target, function.problem.mesh.size
    # Rerolling changes no arithmetic, and leaves far fewer operations to count. Fusing drops what is masked.
    first = (Reroll, MergeRowSlices, FuseAttention, RouteExperts)
    rerolls = len(list(takewhile(lambda each: isinstance(each, first), function.rewrites)))
    written = (*function.earlier_graphs, function.problem.graph)[rerolls] if rerolls else function.function.graph
    checkpointed = find_recomputations(written) if any(isinstance(op, Barrier) for op in written.walk()) else []
    checkpointed_s = sum(target.seconds(each.work) * each.copies * each.trips for each in checkpointed)
    busy_s = timeline.busy_s(Lane.ARITHMETIC)
    planned_s = min(_arithmetic_s(function.problem.graph, target, {}) / devices, busy_s)
    useful_s = min(max(_arithmetic_s(written, target, {}) - checkpointed_s, 0) / devices, planned_s)
    return useful_s, planned_s


def _arithmetic_s(region: Region, target: Target, known: dict[Hashable, float]) -> float:
    """Returns the time that one device would take for all of it. As on the timeline, the costliest branch counts."""

    def seconds(op: Op) -> float:
        if op.primitive is None:
            inner = [_arithmetic_s(each, target, known) for each in op.regions]
            return max(inner) if isinstance(op, Cond) else trips_of(op) * sum(inner)
        if (key := signature(op)) not in known:
            known[key] = target.seconds(rule.work if (rule := rule_for(op)) else Work())
        return known[key]

    return sum(map(seconds, region.ops))
