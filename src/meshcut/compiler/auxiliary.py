"""Plans a job's auxiliary functions, `init`, `derive` and `evaluate`.

The step chooses the shardings of the state, because it runs far more often. `init` must then return the state in those
shardings, `evaluate` must take it in them, and `derive` must do both.
"""

from dataclasses import replace
from functools import partial

from meshcut.compiler.frontier import best_candidate
from meshcut.compiler.planned_function import Candidate, PlannedFunction
from meshcut.compiler.proposals.attention import rerolled_and_fused
from meshcut.compiler.proposals.rerolling import rerolled
from meshcut.compiler.variant import Variant
from meshcut.frontend.function import TracedFunction
from meshcut.planner import Constraint
from meshcut.planner.memory_budget import QUICK

BUDGET_FRACTION = 0.5
"""The part of the cap that an auxiliary function aims for. Its speed hardly matters, so it leaves plenty of slack."""


def auxiliary_variant(name: str, function: TracedFunction, step: PlannedFunction) -> Variant:
    """Returns an auxiliary function as written, with the state constrained to the step's shardings."""
    mesh = step.problem.mesh
    boundary = function.boundary(mesh)
    state = [Constraint(sharding.dims, "the state's sharding") for sharding in step.state_shardings]
    if name in ("init", "derive"):
        boundary = replace(boundary, outputs=state)
    if name != "init":
        boundary = replace(boundary, inputs=[*state, *boundary.inputs[len(state) :]])
    return Variant.as_written(function, mesh, step.target, QUICK, boundary)


def plan_auxiliary(name: str, function: TracedFunction, step: PlannedFunction, cap_bytes: float | None) -> Candidate:
    """Chooses rewrites and strategies for an auxiliary function, with a quick search."""
    return plan_quickly(auxiliary_variant(name, function, step), step.may_rewrite, cap_bytes)


def plan_quickly(as_written: Variant, may_rewrite: bool, cap_bytes: float | None) -> Candidate:
    """Does the same for a function whose boundary is settled."""
    reroll = partial(rerolled, cap_bytes=cap_bytes, is_auxiliary=True)
    root = rerolled_and_fused(as_written, reroll) if may_rewrite else as_written.frozen()
    return replace(best_candidate(root, cap_bytes and BUDGET_FRACTION * cap_bytes), overlaps=False)
