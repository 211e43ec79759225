"""Says where a plan's predicted time goes, from the timeline that the compiler simulated (spmd/timeline.py)."""

import math
from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from meshcut.backends.executable import WAITING
from meshcut.compiler.arithmetic import arithmetic
from meshcut.compiler.model_flops import model_flops
from meshcut.compiler.planned_function import PlannedFunction
from meshcut.hardware.target import Target
from meshcut.ir import Source
from meshcut.passes import Microbatch
from meshcut.report.progress import describe_rate, describe_share
from meshcut.spmd import Instruction, Reshard
from meshcut.spmd.timeline import Lane, Timeline

FAR = 2
"""A report says why a step takes more than this multiple of its floor."""


class TimeSpent(NamedTuple):
    """One device's step, in parts that add up to it."""

    useful_s: float
    """The floor: the model's own flops, shared evenly, at the rate that the target sustains in matmuls."""
    repeated_s: float
    """The arithmetic that checkpoints and rewrites add."""
    memory_s: float
    waiting_s: float
    overhead_s: float
    """What slow kernels add to the model's flops, and other arithmetic, such as masked scores and sorts."""

    @property
    def utilization(self) -> float:
        """The floor's share of the step. A plan's `predicted_mfu` is lower, since it is against the vendor's peak."""
        return self.useful_s / sum(self) if any(self) else 0.0

    def as_compiled(self, replayed: Mapping[str, float]) -> "TimeSpent":
        """Returns the same parts, with whatever the replay of XLA's own schedule takes beyond them."""
        excess_s = max(sum(replayed.values()) - sum(self), 0)
        waiting_s = sum(seconds for name, seconds in replayed.items() if name.startswith(WAITING))
        waits_s = min(max(waiting_s - self.waiting_s, 0), excess_s)
        return self._replace(waiting_s=self.waiting_s + waits_s, memory_s=self.memory_s + excess_s - waits_s)

    def describe(self, target: Target, mfu: float | None, tokens_per_device: float | None = None) -> str:
        """Returns the sentences that open every report."""
        devices = f"{target.accelerator.name} devices" if target.accelerator else "CPU cores"
        opening = f"A step should take {describe_seconds(sum(self))} on {devices}"
        if not self.useful_s:
            return f"{opening}. It has no matmuls or convolutions."
        if mfu:
            peak = "peak" if target.accelerator else "assumed rate"
            opening += f", at {describe_share(mfu)} of their {peak} (MFU)"
        if tokens_per_device:
            opening += f", which is {describe_rate(tokens_per_device / sum(self))} tokens/s for each"
        floor = f"the floor of {describe_seconds(self.useful_s)} for the model's flops"
        return f"{opening}. That is {1 / self.utilization:,.1f} times {floor}."

    @property
    def rows(self) -> list[tuple[str, float]]:
        """The parts that take any time, in the words that reports use and longest first."""
        names = (
            "the model's flops",
            "arithmetic that is recomputed, or done in idle stages",
            "reading and writing memory, starting kernels, and uneven splits",
            "communication that arithmetic does not hide",
            "slow kernels, and arithmetic beyond the model's flops",
        )
        parts = [(name, seconds) for name, seconds in zip(names, self, strict=True) if seconds > 1e-6 * sum(self)]
        return sorted(parts, key=lambda part: -part[1])


def time_spent(function: PlannedFunction) -> TimeSpent:
    """Divides the predicted time of one call."""
    timeline, (useful_s, once_s, planned_s, _) = function.timeline, arithmetic(function)
    busy_s = timeline.busy_s(Lane.ARITHMETIC)
    waiting_s = max(timeline.seconds - busy_s, 0)
    return TimeSpent(useful_s, planned_s - once_s, busy_s - planned_s, waiting_s, once_s - useful_s)


def predicted_mfu(function: PlannedFunction) -> float | None:
    """Returns the utilisation of a function that has not been built yet, or None if the peak is not known."""
    peak, devices = function.target.peak_flops_per_s, function.problem.mesh.size
    flops = model_flops(function.function.graph).total
    return flops / (peak * devices * function.timeline.seconds) if peak and flops else None


def why_slow(function: PlannedFunction, spent: TimeSpent) -> list[str]:
    """Returns a sentence for each large part of a step that is far above its floor, with what would shrink it."""
    if not 0 < FAR * spent.useful_s < sum(spent):
        return []
    target, intervals = function.target, function.timeline.intervals
    touching, sending = defaultdict[str, float](float), defaultdict[str, float](float)
    for each in intervals:
        lines = touching if each.lane is Lane.ARITHMETIC else sending
        lines[str(_source_of(each.instruction))] += each.stop_s - each.start_s
    for node in function.problem.nodes:
        touching[str(node.source)] -= node.trips * target.seconds(node.rule.work) / function.problem.mesh.size
    busiest = [max(lines, key=lines.__getitem__, default="") for lines in (touching, sending)]
    remedy = "More work for each device, or faster links, would hide more of it."
    if (count := math.prod(each.count for each in function.rewrites if isinstance(each, Microbatch))) > 1:
        remedy = f"It is repeated for each of {count} microbatches, and more memory would allow fewer."
    reasons = (
        "arithmetic that is recomputed, or done in idle stages. More memory would leave less of it.",
        f"reading and writing memory, and uneven splits, most of all at {busiest[0]}.",
        f"waiting for communication, most of all at {busiest[1]}. {remedy}",
        f"slow kernels, and arithmetic beyond the model's flops, most of all at {arithmetic(function).slowest_line}.",
    )
    parts = sorted(zip(spent[1:], reasons, strict=True), reverse=True)
    return [f"Of the rest, {describe_seconds(seconds)} is {why}" for seconds, why in parts if 2 * seconds > parts[0][0]]


def describe_seconds(seconds: float) -> str:
    """Writes a duration in seconds or milliseconds."""
    if seconds >= 100:
        return f"{seconds:,.0f} s"
    return f"{seconds:.2f} s" if seconds >= 0.099 else f"{seconds * 1e3:.2g} ms"


def lane_profile(timeline: Timeline, lane: Lane, slices: int) -> list[tuple[float, Source | None]]:
    """Returns, for each of some equal slices of the step, the fraction that a lane is busy, and its busiest line."""
    edges = np.linspace(0, timeline.seconds, slices + 1)
    busy = [defaultdict[Source, float](float) for _ in range(slices)]
    for each in (each for each in timeline.intervals if each.lane is lane):
        first, stop = np.searchsorted(edges, each.start_s, side="right") - 1, np.searchsorted(edges, each.stop_s)
        for index in range(int(first), min(int(stop), slices)):
            overlap_s = min(each.stop_s, edges[index + 1]) - max(each.start_s, edges[index])
            busy[index][_source_of(each.instruction)] += overlap_s / edges[1]
    return [(min(float(sum(lines.values())), 1), max(lines, key=lines.__getitem__, default=None)) for lines in busy]


def _source_of(instruction: Instruction) -> Source:
    return instruction.sources[0] if isinstance(instruction, Reshard) else instruction.source
