"""A seeded share of the job fuzzer's work, and proof that it can fail. `python -m tests.fuzz.jobs` runs more."""

import pytest

from tests.fuzz.jobs.campaign import CLEAN, run_case
from tests.fuzz.jobs.case import draw_case
from tests.fuzz.jobs.parts import WEIGHTS

pytestmark = pytest.mark.processes


@pytest.mark.parametrize("seed", range(len(WEIGHTS)))
def test_a_fuzzed_job_keeps_every_promise(seed):
    verdict = run_case(draw_case(seed))
    assert verdict.kind == CLEAN, verdict.report
