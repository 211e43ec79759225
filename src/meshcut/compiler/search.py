"""The compiler's outer search, which looks for the fastest plan whose built executable fits under the memory cap.

The planner only estimates memory, and only a built executable proves that a plan fits. So each round

1. finds the best candidate within a *budget* for the estimate, with or without rewrites (rewrite_search.py),
2. builds it, which gives its true peak, and
3. scales the budget by how far out the estimate was.

Most jobs need one round. The driver starts a second search only if rolling layers up may have caused a refusal.
"""

import logging
from dataclasses import replace
from typing import NamedTuple

from meshcut.compiler.building import Builder, Built
from meshcut.compiler.planned_function import Candidate
from meshcut.compiler.rewrite_search import best_candidate
from meshcut.compiler.variant import Variant
from meshcut.units import describe_bytes

logger = logging.getLogger(__name__)

FIRST_BUDGET = 0.87
"""The first budget, as a fraction of the cap. The rest is for what the estimate cannot see, such as scratch space."""
WELL_USED = 0.9
"""A first plan that needs less than this fraction of the cap gets one more round, with a larger budget."""
LEAST_GAIN = 0.01
"""The fraction of the step's time that other rewrites must promise to save, to be worth that second build."""
HOPELESS = 2
"""A function cannot fit, however wrong the estimate is, if it needs this many times the cap when split perfectly."""
MARGINS = (0.03, 0.04, 0.16, 0.36, 1.0)
"""How far to stay below the corrected budget, after none, one, two or more builds have exceeded the cap."""


class _Round(NamedTuple):
    candidate: Candidate
    built: Built

    @property
    def peak_bytes(self) -> int:
        return self.built.bundle.peak_bytes


def search(root: Variant, builder: Builder, cap_bytes: int | None) -> Built:
    """Returns the fastest build that fits the cap, or the smallest that was found if none does.

    `root` is the function as it was written, before any rewrite.
    """

    def build(candidate: Candidate, builder: Builder = builder) -> _Round:
        logger.info("Compiling the plan with XLA, to certify its memory")
        built = builder.build(candidate)
        sizes = map(describe_bytes, (candidate.estimated_bytes, built.bundle.peak_bytes))
        logger.debug("Built a plan with %d rewrites: estimated at %s, needs %s", len(candidate.rewrites), *sizes)
        return _Round(candidate, built)

    if cap_bytes is None:
        return build(best_candidate(root, None)).built
    rounds: list[_Round] = []
    budget_bytes: float | None = FIRST_BUDGET * cap_bytes
    while budget_bytes is not None:
        candidate = best_candidate(root, budget_bytes)
        if rounds and not _is_worth_building(candidate, rounds[-1], cap_bytes):
            break
        rounds.append(build(candidate))
        budget_bytes = _next_budget(rounds, cap_bytes)
    if all(each.peak_bytes > cap_bytes for each in rounds):
        # The estimate is blind to what may yet make the job fit. Overlap holds extra copies, and where the estimate
        # misleads, the plan that ignores memory may be the smallest.
        if (smallest := rounds[-1].candidate).overlaps:
            rounds.append(build(replace(smallest, overlaps=False)))
        if root.least_bytes < HOPELESS * cap_bytes:
            rounds.append(build(best_candidate(root, None), builder.without_cap()))
    return min(rounds, key=lambda each: (max(each.peak_bytes, cap_bytes), each.built.bundle.predicted_step_s)).built


def _next_budget(rounds: list[_Round], cap_bytes: int) -> float | None:
    """Returns the budget for another round, or None if the search is over."""
    latest, misses = rounds[-1], sum(each.peak_bytes > cap_bytes for each in rounds)
    if latest.peak_bytes <= cap_bytes:
        if len(rounds) > 1 or latest.peak_bytes > WELL_USED * cap_bytes:
            return None
    elif misses < len(rounds) or misses == len(MARGINS):  # An earlier round did fit, or no margin is left to try.
        return None
    return latest.candidate.estimated_bytes * cap_bytes / latest.peak_bytes * (1 - MARGINS[misses])


def _is_worth_building(candidate: Candidate, latest: _Round, cap_bytes: int) -> bool:
    """After a plan that fits, only a faster one is of interest. After one that does not, only a smaller one."""
    if latest.peak_bytes <= cap_bytes:
        least_gain = LEAST_GAIN if candidate.rewrites != latest.candidate.rewrites else 0
        return candidate.predicted_s < (1 - least_gain) * latest.candidate.predicted_s
    return candidate.estimated_bytes < latest.candidate.estimated_bytes
