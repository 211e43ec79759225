"""Says where a plan's predicted time goes, from the timeline that the compiler simulated (spmd/timeline.py)."""

import math
from collections import defaultdict
from typing import NamedTuple

import numpy as np

from meshcut.compiler.arithmetic import arithmetic_s
from meshcut.compiler.planned_function import PlannedFunction
from meshcut.ir import Source
from meshcut.passes import Microbatch
from meshcut.spmd import Instruction, Reshard
from meshcut.spmd.timeline import Lane, Timeline
from meshcut.target import Target

FAR = 2
"""A report says why a step takes more than this multiple of its arithmetic."""


class TimeSpent(NamedTuple):
    """One device's step, in parts that add up to it."""

    useful_s: float
    """The arithmetic that the step needs, done once and shared evenly."""
    repeated_s: float
    """The arithmetic that checkpoints and rewrites add."""
    memory_s: float
    waiting_s: float

    @property
    def utilization(self) -> float:
        """The fraction of the step that useful arithmetic takes. It is the MFU, but against the sustained rate."""
        return self.useful_s / sum(self) if any(self) else 0.0

    def describe(self, target: Target) -> str:
        """Returns the sentence that opens every report."""
        devices = f"{target.accelerator.name} devices" if target.accelerator else "CPU cores"
        opening = f"A step should take {describe_seconds(sum(self))} on {devices}"
        if not self.useful_s:
            return f"{opening}. It has no matmuls or other heavy arithmetic."
        return (
            f"{opening}, at {self.utilization:.0%} of the rate that they sustain in matmuls: "
            f"{1 / self.utilization:,.1f} times the floor of {describe_seconds(self.useful_s)} for its arithmetic."
        )

    @property
    def rows(self) -> list[tuple[str, float]]:
        """The parts that take any time, in the words that reports use and longest first."""
        names = (
            "the model's arithmetic",
            "arithmetic that is recomputed, or done in idle stages",
            "reading and writing memory, starting kernels, and uneven splits",
            "communication that arithmetic does not hide",
        )
        parts = [(name, seconds) for name, seconds in zip(names, self, strict=True) if seconds > 1e-6 * sum(self)]
        return sorted(parts, key=lambda part: -part[1])


def time_spent(function: PlannedFunction) -> TimeSpent:
    """Divides the predicted time of one call."""
    timeline, (useful_s, planned_s) = function.timeline, arithmetic_s(function)
    busy_s = timeline.busy_s(Lane.ARITHMETIC)
    return TimeSpent(useful_s, planned_s - useful_s, busy_s - planned_s, max(timeline.seconds - busy_s, 0))


def why_slow(function: PlannedFunction, spent: TimeSpent) -> list[str]:
    """Returns a sentence for each large part of a step that is far above its arithmetic, with what would shrink it."""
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
