"""Finds the best rewrites and shardings of a function for a memory budget.

Every solution of every variant is a point on one *frontier* of seconds and bytes, which outlives the budget that it was
found for. exploration.py adds the points. The solver's costs then pick a few finalists, and their timelines the winner.
"""

import math
from typing import NamedTuple

from meshcut.compiler.exploration import LEAST_PROGRESS, Exploration, add_solved
from meshcut.compiler.planned_function import Candidate
from meshcut.compiler.proposals.stages import proposed_pipeline
from meshcut.compiler.variant import Variant
from meshcut.planner.memory_budget import TIE
from meshcut.planner.solver import Solution

FINALISTS = 6
"""The most candidates that are lowered to programs, so that their timelines can rank them."""
FIRST_BUDGET = 0.87
"""The first budget, as a fraction of the cap. The rest is for what the estimate cannot see, such as scratch space."""


class Point(NamedTuple):
    """One solution of one variant."""

    variant: Variant
    solution: Solution


class Frontier:
    """The solutions found so far for all the variants of one function."""

    def __init__(self, root: Variant):
        self.root = root
        staged = proposed_pipeline(root) if root.may_rewrite and root.may_pipeline else None
        self._starts = [root, staged] if staged else [root]
        self._solved: list[Variant] = [root] if root.is_solved else []
        self._last_limit_bytes: float | None = None
        """The budget of the latest search, if there has been one."""

    def best(self, budget_bytes: float | None) -> Candidate:
        """Searches, and returns the candidate within the budget whose timeline is shortest, or one of the smallest.

        Of those that tie, it takes the one that sends least.
        """
        self.explore(budget_bytes)
        finalists = self._finalists(self._solved, budget_bytes)
        if len(finalists) == 1:
            return finalists[0]
        enough_s = (1 + TIE) * min(each.lower().timeline.seconds for each in finalists)
        return next(each for each in finalists if each.lower().timeline.seconds <= enough_s)

    def explore(self, budget_bytes: float | None) -> None:
        """Adds the points that could be the best for a budget."""
        # A later budget only corrects an earlier one, so it gets less effort.
        earlier_bytes, limit_bytes = self._last_limit_bytes, math.inf if budget_bytes is None else budget_bytes
        variants = self.root.effort.variants if earlier_bytes is None else self.root.effort.variants // 2 + 1
        self._last_limit_bytes = limit_bytes
        Exploration(self._starts, self._solved, budget_bytes, variants).run()

        # Only the winner gets a thorough search. The variants started from each other, so they were compared fairly.
        def rank(each: Variant) -> tuple[float, float]:
            answer = each.solutions.best_found(budget_bytes)
            return max(answer.peak_bytes, limit_bytes), answer.seconds

        solutions = min(self._solved, key=rank).solutions
        if earlier_bytes is not None and earlier_bytes < limit_bytes and solutions.is_settled(earlier_bytes):
            earlier = solutions.best_found(earlier_bytes)
            if earlier.peak_bytes <= earlier_bytes and (1 - 2 * TIE) * earlier.seconds <= solutions.fastest.seconds:
                return  # Even unlimited memory would not save enough to be worth another build.
        solutions.within(budget_bytes)

    def best_found(self, budget_bytes: float | None, among: list[Variant] | None = None) -> Candidate:
        """Answers as `best` does, but from the points so far and by the solver's costs alone."""
        finalists = self._finalists(among or self._solved, budget_bytes)
        enough_s = (1 + TIE) * min(each.predicted_s for each in finalists)
        return next(each for each in finalists if each.predicted_s <= enough_s)

    def _finalists(self, variants: list[Variant], budget_bytes: float | None) -> list[Candidate]:
        """Returns the few fastest points within the budget, and those that send least first."""
        points = [Point(each, solution) for each in variants for solution in each.solutions.found]
        smallest_bytes = min(point.solution.peak_bytes for point in points)
        if budget_bytes is not None and budget_bytes < smallest_bytes:
            budget_bytes = (1 + LEAST_PROGRESS) * smallest_bytes
        fitting = (point for point in points if budget_bytes is None or point.solution.peak_bytes <= budget_bytes)
        distinct = {f"{point.solution.seconds:.4e}": point for point in sorted(fitting, key=_seconds, reverse=True)}
        fastest = sorted(distinct.values(), key=_seconds)[:FINALISTS]
        # The order of the instructions changes only the time that is spent on reshards.
        enough_s = (1 + TIE) * _seconds(fastest[0]) + fastest[0].solution.reshard_seconds / FINALISTS
        near = sorted((point for point in fastest if _seconds(point) <= enough_s), key=_received_bytes)
        return [variant.candidate_of(solution, budget_bytes) for variant, solution in near]

    def include(self, variant: Variant) -> None:
        """Adds a variant's fastest solution, although the search has passed it over."""
        if variant not in self._solved:
            add_solved(variant, self._solved, None)

    def best_of_each(self, budget_bytes: float | None) -> list[Candidate]:
        """Returns what `best_found` would for each solved variant by itself."""
        return [self.best_found(budget_bytes, [each]) for each in self._solved]


def best_candidate(root: Variant, budget_bytes: float | None) -> Candidate:
    """Returns the best way to run a function by the planner's estimates alone, with nothing built."""
    frontier = Frontier(root)
    frontier.explore(budget_bytes)
    return frontier.best_found(budget_bytes)


def _seconds(point: Point) -> float:
    return point.solution.seconds


def _received_bytes(point: Point) -> float:
    return point.variant.solutions.solver.received_bytes(point.solution.choice)
