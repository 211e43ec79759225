"""Compares plans that need rewrites with a recorded text. test_golden.py says how to record a change that you meant.

Nothing is built, so each plan is the one for a budget of the planner's estimate.
"""

from pathlib import Path

import pytest

from meshcut.compiler.frontier import Frontier
from meshcut.compiler.options import Options
from meshcut.compiler.proposals import starting_point
from meshcut.compiler.variant import Variant
from meshcut.frontend.trace import trace_job
from meshcut.hardware.target import Target
from meshcut.ir.settings import own_settings
from meshcut.job import JobSpec, load_job
from meshcut.sharding import Mesh
from meshcut.spmd.traffic import traffic
from tests.support.examples import EXAMPLES
from tests.support.jax_versions import IS_OLDEST

MAIN = {"data": 64, "model": 8}
CASES = {
    "kept_activations": ("decoder", "full", MAIN, 28e9, Options()),
    "loop_tiling": ("decoder", "full", MAIN, 14e9, Options(microbatches=1)),
    "microbatches": ("decoder", "full", MAIN, 7e9, Options()),
    "recomputation": ("unet", "small", {"data": 4, "rows": 1}, 120e6, Options(microbatches=1)),
    "rerolled_stages": ("decoder_unrolled", "small", {"data": 2, "model": 2}, None, Options(stages=2)),
}
"""The main job's budgets are those that caps of 32, 16 and 8 GB lead to."""


@pytest.mark.parametrize("name", CASES)
def test_the_rewritten_plan_is_as_recorded(name, request):
    example, size, mesh, budget_bytes, options = CASES[name]
    step = trace_job(load_job(JobSpec(str(EXAMPLES / f"{example}.py"), {"size": size}), mesh))["step"]
    with own_settings(step.settings):
        root = starting_point(Variant.as_written(step, Mesh.of(mesh), Target()), options)
        plan = Frontier(root).best(budget_bytes).lower()
        lines = [
            f"{plan.timeline.seconds:.4g} s, and at most {plan.optimality_gap:.1%} from the best sharding",
            f"{plan.estimated_bytes:,.0f} bytes held, and {traffic(plan.program, plan.target).sent_bytes:,} sent",
            *plan.describe_rewrites(),
        ]
    recorded = Path(__file__).with_name(f"rewritten.{name}.txt")
    if IS_OLDEST and request.config.getoption("--update-golden"):
        recorded.write_text("\n".join(lines) + "\n")
    assert plan.rewrites and plan.estimated_bytes <= (budget_bytes or plan.estimated_bytes)
    if IS_OLDEST:
        assert lines == recorded.read_text().splitlines()
    else:  # Other releases of JAX trace other graphs.
        assert plan.timeline.seconds <= 1.1 * float(recorded.read_text().split()[0])
