"""Tells the user which attention runs more slowly than it could, why, and about what that costs."""

from meshcut.compiler.planned_function import PlannedFunction
from meshcut.ir.settings import own_settings
from meshcut.passes import FuseAttention
from meshcut.passes.attention import LeftAlone, left_alone
from meshcut.units import describe_bytes

PASSES_OVER_SCORES = 12
"""About how often plain attention and its gradient read or write an array of all the scores."""


def attention_warnings(plan: PlannedFunction) -> list[str]:
    """Returns a sentence for each attention that is not fused."""
    if not plan.may_rewrite:
        return []
    graphs = dict(zip(plan.rewrites, plan.earlier_graphs, strict=True))
    with own_settings(plan.function.settings):
        sentences = [_not_fused(each, plan) for each in left_alone(graphs.get(FuseAttention(), plan.function.graph))]
    return list(dict.fromkeys(sentences))


def _not_fused(found: LeftAlone, plan: PlannedFunction) -> str:
    moved_bytes = PASSES_OVER_SCORES * found.trips * found.scores.bytes / plan.problem.mesh.size
    share = min(moved_bytes / plan.target.memory_bytes_per_s / plan.timeline.seconds, 1)
    return (
        f"The attention at {found.source} is not fused, because {found.reason}. Its scores, {found.scores}, take about "
        f"{describe_bytes(moved_bytes)} through each device's memory, which is {share:.0%} of the step's time."
    )
