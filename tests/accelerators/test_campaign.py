"""The checker's campaign against the workers for GPUs, with CPUs standing in."""

import pytest

from checker import report
from checker.campaign import default_lanes, run_campaign
from checker.schedule import draw_scenarios
from checker.system import System
from tests.support.needs import needs_checker

pytest.importorskip("jax_cuda12_plugin")

FAULTS = [
    "kill-worker",
    "pause-worker",
    "longest-brief-pause",
    "hang-worker",
    "block-thread",
    "cut-data-link",
    "flip-bit",
]


@pytest.mark.processes
@pytest.mark.timeout(1200)
@needs_checker
def test_no_promise_breaks_on_the_stand_ins(tmp_path):
    scenarios = draw_scenarios(rounds=1, seed=0, only=FAULTS, layouts=["shared"], engine="jax")
    system = System(cache=str(tmp_path / "cache"), engine="jax", stand_in="h100")
    verdict = run_campaign(system, scenarios, tmp_path, default_lanes())
    assert not verdict.violations, report.violations(verdict)
    assert verdict.faults.keys() >= set(FAULTS)
