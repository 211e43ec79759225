"""Tells the user which kernel computes each attention, which one is slower than it could be, and why."""

from collections.abc import Iterator
from itertools import takewhile

from meshcut.compiler.model_flops import model_flops
from meshcut.compiler.model_flops.visible_keys import PlainAttention
from meshcut.compiler.planned_function import PlannedFunction
from meshcut.hardware.target import Target
from meshcut.ir import Source
from meshcut.ir.settings import own_settings
from meshcut.passes import FuseAttention
from meshcut.passes.attention import LeftAlone, left_alone
from meshcut.rules.attention.choice import Case
from meshcut.rules.attention.operation import attention_p
from meshcut.support.units import describe_bytes

PASSES_OVER_SCORES = 12
"""About how often plain attention and its gradient read or write an array of all the scores."""
_KERNELS = {"cudnn": "cuDNN's kernel", "exact": "the exact kernel", "loop": "the loop"}


def attention_warnings(plan: PlannedFunction) -> list[str]:
    """Returns a sentence for each attention that is not fused, whether or not fusing was tried on it."""
    graphs = dict(zip(plan.rewrites, plan.earlier_graphs, strict=True))
    with own_settings(plan.function.settings):
        refused = left_alone(graphs.get(FuseAttention(), plan.function.graph)) if plan.may_rewrite else []
    fused = (op.source for op in plan.problem.graph.walk() if op.primitive is attention_p)
    accounted_for = {*fused, *(each.source for each in refused)}
    exponentials = {op.source for op in plan.problem.graph.walk() if op.name in ("exp", "exp2")}
    others: dict[Source, LeftAlone] = {}
    for each in model_flops(plan.function.graph).attentions:
        source = each.scores.source
        if source not in accounted_for and each.exponential.source in exponentials:
            known = others.get(source, LeftAlone(source, _reason(each, plan), each.scores.results[0].type, 0))
            others[source] = known._replace(trips=known.trips + each.trips)
    sentences = [_not_fused(each, plan) for each in (*refused, *others.values())]
    sentences += [
        f"The attention at {source} runs as a loop of plain operations, which is about ten times as slow as a kernel. "
        f"It cannot have {_passed_over(case, plan.target)}."
        for source, case in _cases_on_gpus(plan)
        if case.kernel(plan.target) == "loop" != plan.target.attention
    ]
    return list(dict.fromkeys(sentences))


def attention_kernels(plan: PlannedFunction) -> list[str]:
    """Returns a line for each fused attention on GPUs, which names its kernel."""
    lines = []
    for source, case in _cases_on_gpus(plan):
        kernel = case.kernel(plan.target)
        reason = f", and not {passed}" if kernel != "loop" and (passed := _passed_over(case, plan.target)) else ""
        lines.append(f"{source} runs {_KERNELS[kernel]}{reason}")
    return list(dict.fromkeys(lines))


def _cases_on_gpus(plan: PlannedFunction) -> Iterator[tuple[Source, Case]]:
    for node, strategy in (
        zip(plan.problem.nodes, plan.strategies, strict=True) if plan.target.platform == "cuda" else ()
    ):
        if isinstance(case := node.rule.work.choice, Case):
            splits_queries = node.rule.ports[0].sharding(strategy).dims[-4]
            yield node.source, case._replace(form=case.form._replace(band=None)) if splits_queries else case


def _passed_over(case: Case, target: Target) -> str:
    """Says why the kernels that would be preferred do not run."""
    preferred = takewhile(case.kernel(target).__ne__, Case.order_for(target))
    return ", nor ".join(f"{_KERNELS[kernel]}, because {case.obstacle(kernel, target)}" for kernel in preferred)


def _reason(attention: PlainAttention, plan: PlannedFunction) -> str:
    """Says why an attention that the pass has not refused is not fused either."""
    if not plan.may_rewrite:
        return "--as-written forbids that"
    if op := attention.resizing:
        return f'the "{op.name}" at {op.source} changes the number of its scores'
    return "it was not recognised, or only its plain form fits the memory cap"


def _not_fused(found: LeftAlone, plan: PlannedFunction) -> str:
    moved_bytes = PASSES_OVER_SCORES * found.trips * found.scores.bytes / plan.problem.mesh.size
    share = min(moved_bytes / plan.target.memory_bytes_per_s / plan.timeline.seconds, 1)
    return (
        f"The attention at {found.source} is not fused, because {found.reason}. Its scores, {found.scores}, take about "
        f"{describe_bytes(moved_bytes)} through each device's memory, which is {share:.0%} of the step's time."
    )
