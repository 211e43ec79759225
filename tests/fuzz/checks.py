"""The ways in which a case is compiled and run. Each must give the answer of one device."""

import random

from meshcut.layout import Link, Links
from meshcut.partition import Program
from tests.fuzz.cases import Case, precision
from tests.support import partitioned


def check_forced(case: Case) -> None:
    """Any valid strategies must give the right answer, however bad they are."""
    with precision(case.has_64_bits):
        problem = partitioned.problem_of(case.function, case.arguments(), case.mesh, case.layouts, case.out_layouts)
        _check_on_jax(case, partitioned.forced_program(problem, case.seed, _links(case)))


def _check_on_jax(case: Case, program: Program) -> None:
    wanted = partitioned.run_on_one_device(case.every_value, case.arguments())
    case.assert_right(partitioned.run_poisoned(program, case.arguments()), wanted, partitioned.outline(program))


def _links(case: Case) -> Links:
    """Small arrays would always take the route with fewest messages, unless latency is sometimes free."""
    rng = random.Random(case.seed)
    latency_s = rng.choice([0, 5e-6])
    return Links(rng.choice([1, 2, 4, 6]), Link(1e10, latency_s), Link(1e8, latency_s))
