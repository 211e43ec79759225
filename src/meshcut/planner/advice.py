"""Warnings about what annotations cost. Savings are found by planning again without them."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from meshcut.planner.explanation import Explanation, pinned_sub_axes
from meshcut.planner.memory_budget import QUICK, MemoryBudgetSearch
from meshcut.planner.traffic import reshard_bytes
from meshcut.sharding import describe_sub_axes, num_shards
from meshcut.units import describe_bytes

LARGE_BYTES = 4 << 20
NOTABLE_SHARE = 0.1
"""A warning must be about at least this share of the step's traffic or memory."""
MOST_ANNOTATIONS_TRIED = 8


@dataclass(frozen=True)
class Alternative:
    """The best plan found without one annotation."""

    annotation: str
    sent_bytes: int
    estimated_peak_bytes: float


def warnings(plan: Explanation) -> list[str]:
    unsplit = [
        f'"{op.name}" at {op.source} has no rule, so every device does all of it.' for op in plan.problem.unsplit
    ]
    return [*_costly_annotations(plan), *_replicated_arrays(plan), *dict.fromkeys(unsplit)]


def alternatives(plan: Explanation, annotations: list[str], budget_bytes: float | None) -> list[Alternative]:
    def without(annotation: str) -> Alternative:
        search = plan.search.without(annotation)
        solution = MemoryBudgetSearch(search, QUICK, [plan.solution.choice]).within(budget_bytes)
        return Alternative(annotation, reshard_bytes(search, solution.choice), solution.peak_bytes)

    with ThreadPoolExecutor() as pool:
        return list(pool.map(without, annotations))


def suspects(plan: Explanation) -> list[str]:
    """Annotations on the largest blocks, constraints first: those most likely to be costing something."""
    pinned = [(site, site.pin.origin) for site in plan.problem.sites if site.pin and site.pin.origin]
    pinned.sort(
        key=lambda each: (
            not each[0].source.file,
            -each[0].values[0].type.bytes // num_shards(pinned_sub_axes(each[0])),
        )
    )
    return list(dict.fromkeys(origin for _, origin in pinned))[:MOST_ANNOTATIONS_TRIED]


def _costly_annotations(plan: Explanation) -> list[str]:
    sent_bytes = reshard_bytes(plan.search, plan.solution.choice)
    least_saving = max(LARGE_BYTES, NOTABLE_SHARE * sent_bytes)
    if sent_bytes < least_saving:
        return []
    # Without a cap first, which is quick. Dropping an annotation that does not exist gives the yardstick.
    *freed, kept = alternatives(plan, [*suspects(plan), "no annotation"], None)
    costly = [each for each in freed if kept.sent_bytes - each.sent_bytes > least_saving]
    if plan.cap_bytes is not None:
        costly = alternatives(plan, [each.annotation for each in costly], plan.solution.peak_bytes)
    return [
        f"Without {each.annotation}, each device would send {describe_bytes(each.sent_bytes)} a step in place of "
        f"{describe_bytes(sent_bytes)}, which saves {describe_bytes(sent_bytes - each.sent_bytes)}."
        for each in costly
        if sent_bytes - each.sent_bytes > least_saving
    ]


def _replicated_arrays(plan: Explanation) -> list[str]:
    """Those that nobody chose by cost: an annotation forces them, or an operation cannot be split any further."""
    found = {}
    least_bytes = max(LARGE_BYTES, NOTABLE_SHARE * plan.solution.peak_bytes)
    for index, site in enumerate(plan.problem.sites):
        if site.pin and None not in site.pin.dims:
            cause = site.pin.origin or "being a metric"
        elif site.op and site.values and all(not dim for dim in site.rule.ports[-1].dims):
            cause = f'"{site.op.name}", which cannot split it'
        else:
            continue
        held = plan.held(index, len(site.values) - 1)
        if held.bytes >= least_bytes and (copies := plan.replicated_over(held.sharding)):
            found[cause] = (
                f'{held} is replicated {num_shards(copies)} times over "{describe_sub_axes(copies)}" because of {cause}. '  # noqa: E501
                f"Splitting it would save {describe_bytes(held.bytes - held.bytes // num_shards(copies))} a device."
            )
    return list(found.values())
