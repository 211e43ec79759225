"""Lets Hypothesis draw the cases, so that one which fails is shrunk to a small program."""

from collections import Counter
from dataclasses import dataclass, field

import hypothesis
from hypothesis import HealthCheck, Phase, strategies

from tests.fuzz.cases import draw_case, precision
from tests.fuzz.checks import NoReference, check

cases = strategies.randoms(use_true_random=False).map(draw_case)


@dataclass
class Tally:
    passed: int = 0
    without_reference: int = 0
    primitives: Counter[str] = field(default_factory=Counter)
    """In how many of the cases each one appeared."""


def search(way: str, count: int, seed: int, shrink: bool = True) -> Tally:
    tally = Tally()

    @hypothesis.seed(seed)
    @hypothesis.settings(
        max_examples=count,
        deadline=None,
        database=None,
        phases=[Phase.generate, Phase.shrink][: 1 + shrink],
        suppress_health_check=list(HealthCheck),
        report_multiple_bugs=False,
    )
    @hypothesis.given(cases)
    def matches_one_device(case):
        hypothesis.assume(case.outputs)
        try:
            check(case, way)
        except NoReference:
            tally.without_reference += 1
            hypothesis.reject()
        tally.passed += 1
        with precision(case.has_64_bits):
            tally.primitives.update(case.primitives())

    matches_one_device()
    return tally
