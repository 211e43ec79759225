"""Tells the user which attention runs more slowly than it could, why, and about what that costs."""

from meshcut.compiler.model_flops import model_flops
from meshcut.compiler.model_flops.visible_keys import PlainAttention
from meshcut.compiler.planned_function import PlannedFunction
from meshcut.ir import Source
from meshcut.ir.settings import own_settings
from meshcut.passes import FuseAttention
from meshcut.passes.attention import LeftAlone, left_alone
from meshcut.rules.attention.operation import attention_p
from meshcut.support.units import describe_bytes

PASSES_OVER_SCORES = 12
"""About how often plain attention and its gradient read or write an array of all the scores."""


def attention_warnings(plan: PlannedFunction) -> list[str]:
    """Returns a sentence for each attention that is not fused, whether or not fusing was tried on it."""
    graphs = dict(zip(plan.rewrites, plan.earlier_graphs, strict=True))
    with own_settings(plan.function.settings):
        refused = left_alone(graphs.get(FuseAttention(), plan.function.graph)) if plan.may_rewrite else []
    fused = (op.source for op in plan.problem.graph.walk() if op.primitive is attention_p)
    accounted_for = {*fused, *(each.source for each in refused)}
    others: dict[Source, LeftAlone] = {}
    for each in model_flops(plan.function.graph).attentions:
        if (source := each.scores.source) not in accounted_for:
            known = others.get(source, LeftAlone(source, _reason(each, plan), each.scores.results[0].type, 0))
            others[source] = known._replace(trips=known.trips + each.trips)
    return list(dict.fromkeys(_not_fused(each, plan) for each in (*refused, *others.values())))


def _reason(attention: PlainAttention, plan: PlannedFunction) -> str:
    """Says why an attention that the pass has not refused is not fused either."""
    if not plan.may_rewrite:
        return "--as-written forbids that"
    if op := attention.resizing:
        return f'the "{op.name}" at {op.source} changes the number of its scores, as a sink does'
    return "it was not recognised, or only its plain form fits the memory cap"


def _not_fused(found: LeftAlone, plan: PlannedFunction) -> str:
    moved_bytes = PASSES_OVER_SCORES * found.trips * found.scores.bytes / plan.problem.mesh.size
    share = min(moved_bytes / plan.target.memory_bytes_per_s / plan.timeline.seconds, 1)
    return (
        f"The attention at {found.source} is not fused, because {found.reason}. Its scores, {found.scores}, take about "
        f"{describe_bytes(moved_bytes)} through each device's memory, which is {share:.0%} of the step's time."
    )
