"""A seeded share of the job fuzzer's work, and proof that it can fail. `python -m tests.fuzz.jobs` runs more."""

import dataclasses
import itertools

import pytest

from tests.fuzz.jobs.campaign import CLEAN, run_case
from tests.fuzz.jobs.case import draw_case
from tests.fuzz.jobs.parts import WEIGHTS
from tests.fuzz.jobs.parts.contract import StaticField

pytestmark = pytest.mark.processes


@pytest.mark.parametrize("seed", range(len(WEIGHTS)))
def test_a_fuzzed_job_keeps_every_promise(seed):
    verdict = run_case(draw_case(seed))
    assert verdict.kind == CLEAN, verdict.report


def test_no_change_of_a_fuzzed_jobs_inputs_goes_unnoticed():
    cases = (case for case in map(draw_case, itertools.count()) if case.changes_inputs and len(case.mesh) > 1)
    verdict = run_case(dataclasses.replace(next(cases), resumes=[]))
    assert verdict.kind == CLEAN and "changed the inputs" in verdict.notes, verdict.report


IGNORE_STATIC_FIELDS = """
from meshcut.frontend.jax import retracing

assert retracing.same_signature
retracing.same_signature = lambda one, other: True
"""
"""Brings back a fault that Meshcut had: the first step's program is kept although a static field has changed."""


def test_the_fuzzer_finds_a_planted_fault():
    def is_exposed(case):
        return isinstance(case.parts[0], StaticField) and case.parts[0].changes_in == "state" and case.steps > 1

    case = next(filter(is_exposed, map(draw_case, itertools.count())))
    assert run_case(case).notes == {"refused: the program changes"}
    assert run_case(case, preamble=IGNORE_STATIC_FIELDS).kind == "wrong state"
