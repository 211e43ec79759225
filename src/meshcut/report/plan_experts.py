"""Tells the user which mixtures of experts still sort the whole batch, and which are left out of mixed precision."""

from meshcut.compiler.planned_function import PlannedFunction
from meshcut.ir.settings import own_settings
from meshcut.passes.routing import still_sorted

_MATMULS = ("dot_general", "ragged_dot_general")


def expert_warnings(plan: PlannedFunction) -> list[str]:
    """Returns a sentence for each sort that could not be taken out of a mixture, and for experts that are wide."""
    with own_settings(plan.function.settings):
        reasons = still_sorted(plan.function.graph) if plan.may_rewrite else {}
    sorts = [
        f"The sort at {source} sends every token across the mesh, and rules out microbatches. It has to stay, because "
        f"{reason} (docs/planning.md)."
        for source, reason in reasons.items()
    ]
    return sorts + _wide_experts(plan)


def _wide_experts(plan: PlannedFunction) -> list[str]:
    """PyTorch's autocast leaves grouped matmuls alone, which few of its users expect."""
    widths = [(op, op.operands[1].dtype.itemsize) for op in plan.function.graph.walk() if op.name in _MATMULS]
    is_mixed = plan.target.platform == "cuda" and any(width == 2 for _, width in widths)
    wide = [op.source for op, width in widths if op.name == "ragged_dot_general" and width > 2]
    return [
        f"The experts at {source} multiply in float32, although other matmuls have 16 bits. They travel at twice the "
        "size and get no grouped kernel. Cast their weights to bfloat16 in the step (docs/accelerators.md#kernels)."
        for source in wide[:is_mixed]
    ]
