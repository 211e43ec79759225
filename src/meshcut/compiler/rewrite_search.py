"""Chooses a function's rewrites for one memory budget, by hill climbing over the variants that are proposed."""

import logging
from dataclasses import replace
from typing import NamedTuple

from meshcut.compiler.planned_function import Candidate
from meshcut.compiler.proposals import proposals
from meshcut.compiler.variant import Variant
from meshcut.units import describe_bytes

logger = logging.getLogger(__name__)

LEAST_PROGRESS = 0.02
"""The fraction of the memory that a rewrite must save to be taken, if the result still does not fit."""


class _Cost(NamedTuple):
    """How good a variant is under a budget. Lower is better, and earlier fields count first."""

    is_hopeless: bool
    """Whether it would exceed the budget even if every array were split over the whole mesh. It is then not solved."""
    needed_bytes: float
    """The budget itself, if the variant fits it."""
    seconds: float


def best_candidate(root: Variant, budget_bytes: float | None) -> Candidate:
    """Takes proposals for as long as one brings the memory nearer to the budget, or saves time within it."""
    variant, cost = root, _cost(root, budget_bytes)
    untried = proposals(variant, budget_bytes)
    while (other := next(untried, None)) is not None:
        names = ", ".join(dict.fromkeys(each.activity for each in other.rewrites))
        logger.info("Trying %s", names)
        other_cost = _cost(other, budget_bytes)
        logger.debug("With %s: %s, %.5g s", names, describe_bytes(other_cost.needed_bytes), other_cost.seconds)
        if _is_better(other_cost, cost, budget_bytes or 0):
            variant, cost, untried = other, other_cost, proposals(other, budget_bytes)
    return replace(variant.candidate(budget_bytes), overlaps=root.target.has_slow_links(root.mesh))


def _cost(variant: Variant, budget_bytes: float | None) -> _Cost:
    if budget_bytes is not None and variant.least_bytes > budget_bytes:
        return _Cost(True, variant.least_bytes, variant.work_s)
    solution = variant.solutions.within(budget_bytes)
    return _Cost(False, 0 if budget_bytes is None else max(solution.peak_bytes, budget_bytes), solution.seconds)


def _is_better(new: _Cost, old: _Cost, budget_bytes: float) -> bool:
    if new.is_hopeless == old.is_hopeless and new.needed_bytes > budget_bytes:
        return new.needed_bytes < (1 - LEAST_PROGRESS) * old.needed_bytes
    return new < old
