"""Writes the message for a program that does not fit: what takes the room, and what would make it fit."""

import logging
from collections.abc import Iterator

from meshcut.backends.executable import Bundle
from meshcut.compiler import allowance
from meshcut.compiler.building import Builder, Built
from meshcut.compiler.captured import captured_warnings
from meshcut.compiler.frontier import FIRST_BUDGET
from meshcut.compiler.options import Options
from meshcut.compiler.planned_function import PlannedFunction
from meshcut.compiler.request import Request
from meshcut.compiler.search import quick_search
from meshcut.errors import DoesNotFit, MeshcutError
from meshcut.planner.buffers import liveness_of
from meshcut.planner.explain.advice import alternatives, suspect_annotations
from meshcut.planner.explain.explanation import Explanation
from meshcut.sharding import describe_sub_axes, num_shards
from meshcut.support.units import describe_at_least, describe_bytes

logger = logging.getLogger(__name__)

ARRAYS_LISTED = 5
MOST_ANNOTATIONS_CHECKED = 2
"""Advice to drop an annotation is checked by planning without it. All but the first need effort to spare."""


def refusal(built: Built, cap_bytes: int, request: Request, builder: Builder) -> DoesNotFit:
    """Returns the error for the smallest build that was found."""
    functions, bundle = built.functions, built.bundle
    name = max(functions, key=lambda name: bundle.functions[name].peak_bytes)
    explanation = Explanation(functions[name].problem, bundle.target, functions[name].strategies, cap_bytes)
    subject = {"step": "This step", "call": "This function"}.get(name, f"This job's `{name}`")
    lines = _describe(subject, explanation, bundle, cap_bytes, functions[name])
    lines += captured_warnings(functions)
    lines += _flags_to_drop(request.options)
    lines += _annotations_to_drop(explanation, bundle, cap_bytes, request, builder)
    lines += _suggestions(explanation, bundle, cap_bytes)
    return DoesNotFit("\n".join(lines))


def refusal_of_addition(title: str, bundle: Bundle, function: PlannedFunction) -> DoesNotFit:
    """Returns the error for an evaluation or a call, given the job's bundle with its smallest build."""
    assert bundle.cap_bytes is not None
    explanation = Explanation(function.problem, bundle.target, function.strategies, bundle.cap_bytes)
    lines = _describe(f"Beside the state, {title}", explanation, bundle, bundle.cap_bytes, function)
    advice = "Give it smaller arrays, or give the run more devices or memory."
    *others, own = bundle.functions.values()
    if own.peak_bytes <= max(each.peak_bytes for each in others):
        lines[1:] = ["Its arrays would fit, but the step leaves no room for its constants and message buffers."]
        advice = "Give the run a larger cap on memory, under which the step keeps its plan."
    lines += [*captured_warnings({title: function}), advice]
    return DoesNotFit("\n".join(lines))


def _describe(
    subject: str, explanation: Explanation, bundle: Bundle, cap_bytes: int, function: PlannedFunction
) -> list[str]:
    live = explanation.live_at()
    lines = [
        f"{subject} does not fit: the smallest plan found needs {describe_at_least(bundle.peak_bytes)} a device, "
        f"and the cap is {describe_bytes(cap_bytes)}.",
        "Largest at the peak:",
        *(f"  {describe_bytes(each.bytes):>9}  {each}" for each in live[:ARRAYS_LISTED]),
    ]
    if live and (copies := explanation.replicated_over(live[0].sharding)):
        lines.append(f'The first is copied {num_shards(copies)} times over "{describe_sub_axes(copies)}".')
    if not function.may_rewrite:
        lines.append("Without --as-written, Meshcut would try to make it fit, by recomputing activations for example.")
    elif rewrites := function.describe_rewrites():
        lines += ["That is after Meshcut chose to:", *(f"  {each}" for each in rewrites)]
    return lines


def _flags_to_drop(options: Options) -> Iterator[str]:
    """Either loop holds the whole batch's activations if the step needs, say, their maximum before it can go on."""
    given = {"--stages": options.stages, "--microbatches": options.microbatches}
    if flags := " and ".join(f"{flag} {count}" for flag, count in given.items() if count is not None):
        yield f"Only plans with {flags} were tried. Meshcut's own choice may need less."


def _annotations_to_drop(
    explanation: Explanation, bundle: Bundle, cap_bytes: int, request: Request, builder: Builder
) -> Iterator[str]:
    if allowance.is_used_up():
        return
    # The planner's estimates are scaled by how far it was out for the plan that was built. That errs towards hope.
    budget_bytes = cap_bytes * max(explanation.estimated_peak_bytes, 1) / bundle.peak_bytes
    if liveness_of(explanation.problem).profile(lambda value: value.type.bytes).max() / bundle.mesh.size > budget_bytes:
        return  # It would be too large even if every array were split over the whole mesh.
    others = alternatives(explanation, suspect_annotations(explanation), budget_bytes)
    for other in [each for each in others if each.estimated_peak_bytes <= budget_bytes][:MOST_ANNOTATIONS_CHECKED]:
        try:
            peak_bytes = quick_search(request.without(other.annotation), builder).bundle.peak_bytes
        except MeshcutError as error:  # This is only advice, and must not take the refusal's place.
            logger.debug("There is no plan without %s: %s", other.annotation, error)
            continue
        if peak_bytes <= cap_bytes:
            yield f"Without {other.annotation} it should fit, in about {describe_bytes(peak_bytes)}."
        elif peak_bytes < bundle.peak_bytes:
            yield f"Without {other.annotation} it would need {describe_at_least(peak_bytes)}."
        if not builder.has_effort_to_spare:
            return


def _suggestions(explanation: Explanation, bundle: Bundle, cap_bytes: int) -> Iterator[str]:
    raise_the_cap = f"raise the cap to {describe_at_least(bundle.peak_bytes)} with --memory."
    if (accelerator := bundle.target.accelerator) and bundle.peak_bytes > accelerator.usable_bytes:
        usable = describe_bytes(accelerator.usable_bytes)
        raise_the_cap = f"use a larger device, since {usable} is all that one {accelerator.name} has for arrays."
    buffer_bytes = bundle.peak_bytes - explanation.estimated_peak_bytes
    if buffer_bytes > max(cap_bytes, explanation.estimated_peak_bytes):
        yield f"Scratch, constants and message buffers alone take {describe_bytes(buffer_bytes)}, so {raise_the_cap}"
        return
    devices = bundle.mesh.size
    # Buffers do not shrink with the arrays, so the larger mesh must leave room for them.
    while devices * FIRST_BUDGET * cap_bytes < bundle.mesh.size * bundle.peak_bytes and devices < 1 << 20:
        devices *= 2
    yield (
        f"If its arrays split further, it needs about {devices:,} devices or a smaller batch; otherwise {raise_the_cap}"
    )
