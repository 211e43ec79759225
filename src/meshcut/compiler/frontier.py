"""Finds the best rewrites and shardings of a function for a memory budget.

Every solution of every variant is a point on one *frontier* of seconds and bytes, which outlives the budget that it was
found for. exploration.py adds the points. The solver's costs then pick a few finalists, and their timelines the winner.
"""

import logging
import math
from collections.abc import Callable
from typing import NamedTuple

from meshcut.compiler.exploration import Exploration, first_solve, timeline_scale
from meshcut.compiler.planned_function import Candidate
from meshcut.compiler.proposals.keep_activations import keepable_bytes
from meshcut.compiler.proposals.stages import in_waves, proposed_pipeline, without_padded_state
from meshcut.compiler.variant import LEAST_PROGRESS, Variant
from meshcut.planner.memory_budget import CLOSE_TO_BOUND, TIE
from meshcut.planner.solver import Solution
from meshcut.spmd.memory import peak_bytes
from meshcut.spmd.timeline import Lane

logger = logging.getLogger(__name__)

FINALISTS = 6
"""The most candidates that are lowered to programs, so that their timelines can rank them."""
LINK_BOUND = 0.3
"""Accelerators try stages if the best plan without them communicates for more than this fraction of its time."""
MOST_HELD = 0.5
"""Waves are worth a search of their own only if they cut a pipeline's activations to this part."""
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
        may_pipeline = root.may_rewrite and root.may_pipeline
        self._stages_wait = may_pipeline and root.target.accelerator is not None
        """Whether stages are still to be proposed. Their formula knows only how CPUs would do without them."""
        staged = proposed_pipeline(root) if may_pipeline and not self._stages_wait else None
        self._starts = [root, staged] if staged else [root]
        self._solved: list[Variant] = [root] if root.is_solved else []
        self._candidates: dict[Point, Candidate] = {}
        self._last_limit_bytes: float | None = None
        """The budget of the latest search, if there has been one."""

    def best(self, budget_bytes: float | None) -> Candidate:
        """Searches, and returns the candidate within the budget whose timeline is shortest, or one of the smallest.

        Of those that tie, it takes the one that sends least.
        """
        self.explore(budget_bytes)
        if budget_bytes and all(each.solutions.best_found(0).peak_bytes > budget_bytes for each in self._solved):
            return self.best_found(budget_bytes)  # It will seldom be built, so it is not worth the timelines.
        return self._by_timeline(self._solved, budget_bytes)

    def leaner_finalist(self, missed: Candidate, excess_bytes: float) -> Candidate | None:
        """Returns the fastest finalist whose program holds this much less than another's, if it is nearly as fast.

        Overlap holds arrays for longer, which the solver's estimate cannot see. The finalists' programs show it.
        """
        most_s, most_bytes = (1 + CLOSE_TO_BOUND) * _timeline_s(missed), peak_bytes(missed.lower().program.main)
        close = (each for each in self._candidates.values() if each.is_lowered and _timeline_s(each) <= most_s)
        lean = (each for each in close if peak_bytes(each.lower().program.main) <= most_bytes - excess_bytes)
        return min(lean, key=_timeline_s, default=None)

    def best_like(self, candidate: Candidate, budget_bytes: float) -> Candidate:
        """Answers as `best` does, but from the points so far of the variant that a candidate belongs to."""
        return self._by_timeline([each for each in self._solved if each.problem is candidate.problem], budget_bytes)

    def _by_timeline(self, variants: list[Variant], budget_bytes: float | None) -> Candidate:
        points = self._finalists(variants, budget_bytes)
        first = _first_that_ties(points, self._seconds)
        opinions = first.variant.solutions.second_opinions(first.solution, budget_bytes)
        points += [Point(first.variant, each) for each in opinions]
        if self.root.target.exposed_fraction < 1:
            points += self._for_full_links(first, points, budget_bytes)
        if len(points) == 1 or self._is_sum_enough(self._candidate(first, budget_bytes)):
            return self._candidate(first, budget_bytes)
        timelines = {each: self._candidate(each, budget_bytes).lower().timeline.seconds for each in points}
        for (_, each), seconds in timelines.items():
            logger.debug(
                "A finalist of %.4g bytes sums to %.5g s, and takes %.5g s", each.peak_bytes, each.seconds, seconds
            )
        return self._candidate(_first_that_ties(points, timelines.__getitem__), budget_bytes)

    def _for_full_links(self, first: Point, points: list[Point], budget_bytes: float | None) -> list[Point]:
        """Solves again if the links cannot hide what the sum has assumed.

        Gathered weights are then worth keeping for the backward pass, so the rival with most room is solved too.
        """
        seconds = self._candidate(first, budget_bytes).lower().timeline.seconds
        if seconds <= (1 + CLOSE_TO_BOUND) * first.solution.seconds:
            return []
        rivals = (each for each in points if self._seconds(each) <= (1 + CLOSE_TO_BOUND) * self._seconds(first))
        starts = {each.variant: each for each in (min(rivals, key=lambda each: each.solution.peak_bytes), first)}
        return [
            Point(variant, each)
            for variant, start in starts.items()
            for each in variant.solutions.with_full_links(start.solution, budget_bytes)
        ]

    @staticmethod
    def _is_sum_enough(candidate: Candidate) -> bool:
        """Returns whether the order of the instructions hardly matters, so that other plans need no timelines."""
        is_in_order = not candidate.overlaps and candidate.target.exposed_fraction == 1
        return is_in_order and math.isclose(candidate.lower().timeline.seconds, candidate.predicted_s, rel_tol=2 * TIE)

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
            return max(answer.peak_bytes, limit_bytes), self._seconds(Point(each, answer))

        if self._stages_wait and self._is_link_bound(min(self._solved, key=rank), budget_bytes):
            self._stages_wait = False
            if staged := proposed_pipeline(self.root, least_gain=0):
                # The others' sums are too low here, and would rule out its every move.
                self._start_apart(in_waves(staged) or staged, budget_bytes, variants // 2)
        if (last := self._starts[-1]).pipeline:
            wanted_bytes = last.solutions.fastest.peak_bytes if last.is_solved else last.least_bytes
            if wanted_bytes > limit_bytes and (unpadded := without_padded_state(last)):
                self._start_apart(unpadded, budget_bytes, variants)
            if wanted_bytes + keepable_bytes(last) > limit_bytes and (leaner := in_waves(self._starts[-1], MOST_HELD)):
                self._start_apart(leaner, budget_bytes, variants)

        solutions = min(self._solved, key=rank).solutions
        if earlier_bytes is not None and earlier_bytes < limit_bytes and solutions.is_settled(earlier_bytes):
            earlier = solutions.best_found(earlier_bytes)
            if earlier.peak_bytes <= earlier_bytes and (1 - 2 * TIE) * earlier.seconds <= solutions.fastest.seconds:
                return  # Even unlimited memory would not save enough to be worth another build.
        solutions.within(budget_bytes)

    def _start_apart(self, start: Variant, budget_bytes: float | None, variants: int) -> None:
        """Adds a start, and searches from it without regard to what the others have found."""
        self._starts.append(start)
        Exploration([start], solved := list[Variant](), budget_bytes, variants).run()
        self._solved += solved

    def _is_link_bound(self, variant: Variant, budget_bytes: float | None) -> bool:
        """Returns whether a variant's best solution waits for its links for long enough that stages might beat it."""
        best = variant.solutions.best_found(budget_bytes)
        if best.reshard_seconds > LINK_BOUND * best.seconds:
            return True
        if best.reshard_seconds < variant.target.exposed_fraction * best.seconds:
            return False
        # The solver has counted more traffic as hidden than there is arithmetic to hide it.
        timeline = self._candidate(Point(variant, best), budget_bytes).lower().timeline
        return timeline.busy_s(Lane.ARITHMETIC) < (1 - LINK_BOUND) * timeline.seconds

    def explore_in_one_batch(self, budget_bytes: float) -> None:
        """Adds the points that could be the best for a budget among those with no microbatches."""
        if self.root.may_microbatch:
            Exploration(
                [self.root.in_one_batch()], solved := list[Variant](), budget_bytes, self.root.effort.variants
            ).run()
            self._solved += solved

    def best_found(self, budget_bytes: float | None, among: list[Variant] | None = None) -> Candidate:
        """Answers as `best` does, but from the points so far and by the solver's costs alone."""
        best = _first_that_ties(self._finalists(among or self._solved, budget_bytes), self._seconds)
        return self._candidate(best, budget_bytes)

    def _seconds(self, point: Point) -> float:
        """Returns the solver's sum for a point, in a form that can be compared with any other point's."""
        return point.solution.seconds * timeline_scale(point.variant, self._solved)

    def _finalists(self, variants: list[Variant], budget_bytes: float | None) -> list[Point]:
        """Returns the few fastest points within the budget, and those that send least first."""
        points = [Point(each, solution) for each in variants for solution in each.solutions.found]
        smallest_bytes = min(point.solution.peak_bytes for point in points)
        if budget_bytes is not None and budget_bytes < smallest_bytes:
            budget_bytes = (1 + LEAST_PROGRESS) * smallest_bytes
        fitting = (point for point in points if budget_bytes is None or point.solution.peak_bytes <= budget_bytes)
        distinct = {f"{self._seconds(point):.4e}": point for point in sorted(fitting, key=self._seconds, reverse=True)}
        ranked = sorted(distinct.values(), key=self._seconds)
        # The order of the instructions changes only the time that is spent on reshards. It changes that far more from
        # one variant to another than among the solutions of one, so the best of each variant has a wider margin.
        tie_s, traffic_s = (1 + TIE) * self._seconds(ranked[0]), ranked[0].solution.reshard_seconds
        leaders = sorted({point.variant: point for point in reversed(ranked)}.values(), key=self._seconds)
        close = [point for point in leaders[: FINALISTS // 2] if self._seconds(point) <= tie_s + traffic_s / 2]
        if self.root.target.accelerator and len(self._starts) > 1:  # The links are full, which the sums cannot show.
            close += {point.variant.pipeline: point for point in reversed(ranked)}.values()
        close += [point for point in ranked if self._seconds(point) <= tie_s + traffic_s / FINALISTS]
        return sorted(list(dict.fromkeys(close))[:FINALISTS], key=_received_bytes)

    def _candidate(self, point: Point, budget_bytes: float | None) -> Candidate:
        """Returns a point as a candidate. One that is a finalist under several budgets is lowered only once."""
        known = self._candidates.get(point)
        if known is None or not known.is_lowered:
            known = self._candidates[point] = point.variant.candidate_of(point.solution, budget_bytes)
        return known

    def include(self, variant: Variant) -> None:
        """Adds a variant's fastest solution, although the search has passed it over."""
        if variant not in self._solved:
            first_solve(variant, self._solved, None)()
            self._solved.append(variant)

    def best_of_each(self, budget_bytes: float | None) -> list[Candidate]:
        """Returns what `best_found` would for each solved variant by itself."""
        return [self.best_found(budget_bytes, [each]) for each in self._solved]


def best_candidate(root: Variant, budget_bytes: float | None) -> Candidate:
    """Returns the best way to run a function by the planner's estimates alone, with nothing built."""
    frontier = Frontier(root)
    frontier.explore(budget_bytes)
    return frontier.best_found(budget_bytes)


def _first_that_ties(points: list[Point], seconds: Callable[[Point], float]) -> Point:
    enough_s = (1 + TIE) * min(map(seconds, points))
    return next(each for each in points if seconds(each) <= enough_s)


def _timeline_s(candidate: Candidate) -> float:
    return candidate.lower().timeline.seconds


def _received_bytes(point: Point) -> float:
    return point.variant.solutions.solver.received_bytes(point.solution.choice)
