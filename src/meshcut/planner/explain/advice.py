"""Warns about annotations that cost much traffic or memory. The savings are found by planning again without them."""

from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from meshcut.ir import Op
from meshcut.planner.explain.explanation import Explanation, required_sub_axes
from meshcut.planner.explain.traffic import reshard_bytes
from meshcut.planner.memory_budget import QUICK, MemoryBudgetSearch
from meshcut.planner.problem import Node
from meshcut.rules import remedy_for
from meshcut.sharding import describe_sub_axes, num_shards
from meshcut.support.units import describe_bytes

LARGE_BYTES = 4 << 20
"""Nothing smaller than this is worth a warning."""
NOTABLE_FRACTION = 0.1
"""A warning must concern at least this fraction of the step's traffic or memory."""
MOST_ANNOTATIONS_TRIED = 8


@dataclass(frozen=True)
class Alternative:
    """The best plan that was found without one annotation."""

    annotation: str
    sent_bytes: int
    estimated_peak_bytes: float


def warnings(plan: Explanation) -> list[str]:
    """Returns sentences about costly annotations, large replicated arrays, and operations that have no rule."""
    return [*_costly_annotations(plan), *_replicated_arrays(plan), *unsplit_warnings(plan.problem.unsplit)]


def unsplit_warnings(ops: Iterable[Op]) -> list[str]:
    """Warns of operations that have no rule. They are accepted only while small, so a larger model will be refused."""
    sentences = (
        f'"{op.name}" at {op.source} has no rule, so every device does all of it. It will be refused at any size where '
        f"one of its arrays reaches 1 MiB. {remedy_for(op)}"
        for op in ops
    )
    return list(dict.fromkeys(sentences))


def alternatives(plan: Explanation, annotations: list[str], budget_bytes: float | None) -> list[Alternative]:
    """Plans again, quickly, without each of the annotations in turn."""
    with ThreadPoolExecutor() as pool:
        return list(pool.map(lambda each: _without(plan, [each], budget_bytes), annotations))


def _without(plan: Explanation, annotations: list[str], budget_bytes: float | None) -> Alternative:
    solver = plan.solver.without(*annotations)
    search = MemoryBudgetSearch(solver, QUICK, [plan.solution.choice])
    solution = search.fastest if budget_bytes is None else search.within(budget_bytes)
    return Alternative(" and ".join(annotations), reshard_bytes(solver, solution.choice), solution.peak_bytes)


def suspect_annotations(plan: Explanation) -> list[str]:
    """Returns the annotations most likely to be costly: constraints in the code first, and then by size of block."""

    def order(node: Node) -> tuple[bool, int]:
        return not node.source.file, -node.values[0].type.bytes // num_shards(required_sub_axes(node))

    origins = (node.constraint.origin for node in sorted(_annotated(plan), key=order) if node.constraint)
    return list(dict.fromkeys(origins))[:MOST_ANNOTATIONS_TRIED]


def _annotated(plan: Explanation) -> list[Node]:
    return [node for node in plan.problem.nodes if node.constraint and node.constraint.origin]


def _costly_annotations(plan: Explanation) -> list[str]:
    sent_bytes = reshard_bytes(plan.solver, plan.solution.choice)
    least_saving = max(LARGE_BYTES, NOTABLE_FRACTION * sent_bytes)
    if sent_bytes < least_saving:
        return []
    # First compare without a cap, which is quick. If dropping all annotations saves little, so does dropping one.
    suspects = suspect_annotations(plan)
    with ThreadPoolExecutor() as pool:
        baseline, unannotated = pool.map(lambda each: _without(plan, each, None), [[], suspects])
    if baseline.sent_bytes - unannotated.sent_bytes <= least_saving / 2:
        return []
    freed = alternatives(plan, suspects, None)
    costly = [each for each in freed if baseline.sent_bytes - each.sent_bytes > least_saving]
    if plan.cap_bytes is not None:
        costly = alternatives(plan, [each.annotation for each in costly], plan.solution.peak_bytes)
    return [
        f"Without {each.annotation}, each device would send {describe_bytes(each.sent_bytes)} a step in place of "
        f"{describe_bytes(sent_bytes)}, which saves {describe_bytes(sent_bytes - each.sent_bytes)}."
        for each in costly
        if sent_bytes - each.sent_bytes > least_saving
    ]


def _replicated_arrays(plan: Explanation) -> list[str]:
    """Reports large arrays that are replicated by force: by an annotation, or by an operation that cannot be split."""
    found = {}
    least_bytes = max(LARGE_BYTES, NOTABLE_FRACTION * plan.solution.peak_bytes)
    for index, node in enumerate(plan.problem.nodes[: plan.problem.num_choices]):
        if node.constraint and None not in node.constraint.dims:
            cause = node.constraint.origin or "being a metric"
        elif node.op and node.values and all(not dim for dim in node.rule.ports[-1].dims):
            cause = f'"{node.op.name}", which cannot split it'
        else:
            continue
        buffer = plan.buffer(index, len(node.values) - 1)
        if buffer.bytes >= least_bytes and (copies := plan.replicated_over(buffer.sharding)):
            saved_bytes = buffer.bytes - buffer.bytes // num_shards(copies)
            found[cause] = (
                f'{buffer} is replicated {num_shards(copies)} times over "{describe_sub_axes(copies)}" because of '
                f"{cause}. Splitting it would save {describe_bytes(saved_bytes)} a device."
            )
    return list(found.values())
