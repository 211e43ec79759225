"""Tells the user which mixtures of experts still sort the whole batch, and why."""

from meshcut.compiler.planned_function import PlannedFunction
from meshcut.ir.settings import own_settings
from meshcut.passes.routing import still_sorted


def expert_warnings(plan: PlannedFunction) -> list[str]:
    """Returns a sentence for each sort that could not be taken out of a mixture."""
    with own_settings(plan.function.settings):
        reasons = still_sorted(plan.function.graph) if plan.may_rewrite else {}
    return [
        f"The sort at {source} sends every token across the mesh, and rules out microbatches. It has to stay, because "
        f"{reason} (docs/experts.md)."
        for source, reason in reasons.items()
    ]
