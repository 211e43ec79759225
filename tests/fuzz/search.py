"""Lets Hypothesis draw the cases, so that one which fails is shrunk to a small program."""

import hashlib
from collections import Counter
from dataclasses import dataclass, field
from unittest import mock

import hypothesis
from hypothesis import HealthCheck, Phase, strategies
from hypothesis.internal.conjecture import providers

from tests.fuzz.cases import draw_case, precision
from tests.fuzz.checks import NoReference, NothingToRewrite, check
from tests.fuzz.draws import GENERATORS

FEATURED = ("",) * 8 + ("training_step", "training_step", "unrolled_training", "unrolled_loop")
"""Some programs to rewrite start with these generators, since few others have activations or repeated layers."""

cases = strategies.randoms(use_true_random=False).map(draw_case)
cases_to_rewrite = strategies.randoms(use_true_random=False).map(
    lambda source: draw_case(source, GENERATORS.get(source.choice(FEATURED)))
)


@dataclass
class Tally:
    """Counts what a run of the fuzzer has covered."""

    passed: int = 0
    without_reference: int = 0
    primitives: Counter[str] = field(default_factory=Counter)
    """For each primitive, the number of cases in which it appeared."""
    operations: int = 0
    distinct: set[bytes] = field(default_factory=set)
    rewritings: int = 0
    """The number of rewritten programs that were run. One case may have several."""
    rewrites: Counter[str] = field(default_factory=Counter)
    """For each pass, the number of rewritten programs that it had a part in."""

    def add(self, other: "Tally") -> None:
        """Adds another run's counts to these."""
        for name, value in vars(other).items():
            setattr(self, name, getattr(self, name) | value if isinstance(value, set) else getattr(self, name) + value)


def search(mode: str, count: int, seed: int, shrink: bool = True) -> Tally:
    """Checks `count` cases in the named mode, and raises for the first that fails."""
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
    @hypothesis.given(cases_to_rewrite if mode.startswith("rewritten") else cases)
    def matches_one_device(case):
        hypothesis.assume(case.outputs)
        try:
            check(case, mode)
        except NoReference:
            tally.without_reference += 1
            hypothesis.reject()
        except NothingToRewrite:
            hypothesis.reject()
        with precision(case.has_64_bits):
            names = case.primitives()
        name = hashlib.sha256(f"{mode} {case.seed} {case!r}".encode()).digest()
        passes = Counter(each for applied in case.rewritings for each in {rewrite.name for rewrite in applied})
        tally.add(Tally(1, 0, Counter(set(names)), len(names), {name}, len(case.rewritings), passes))

    # Hypothesis also draws numbers that it finds in our source, so any edit or import would change what a seed means.
    with mock.patch.object(providers, "_get_local_constants", providers.Constants):
        matches_one_device()
    return tally
