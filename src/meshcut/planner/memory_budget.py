"""Finds the fastest solution that stays within a memory budget.

Memory is rented out: ticks that are over budget grow dearer until a solution fits, and the rent is then lowered
as far as it can be. Rent alone treats equal bargains alike (keep every gathered weight, or none), so whatever
room is left is filled with independent pieces of the faster solutions that did not fit.
"""

import math
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np

from meshcut.planner.solver import Choice, Search, Solution


@dataclass(frozen=True)
class Effort:
    """Counted in steps and never in time, so that every machine finds the same plan."""

    fresh_starts: int = 8
    sweeps: int = 6
    bisections: int = 2
    shortlist: int = 4


QUICK = Effort(fresh_starts=2, sweeps=2, bisections=1, shortlist=2)

FIRST_RENT = 0.4
"""What the fastest solution's peak costs at first, as a share of its time spent communicating."""
RENT_GROWTH = 3.0
HIGHEST_RENT = 1e5
"""Beyond this multiple of the fastest solution's time, only memory counts."""


class MemoryBudgetSearch:
    """Remembers what it has found, because the compiler asks again when the engine needs more than was estimated."""

    def __init__(self, search: Search, effort: Effort = Effort(), starts: Sequence[Choice] = ()):
        self.search, self.effort = search, effort
        self.fastest = search.solve(starts or search.seeds(), None, effort.fresh_starts, effort.sweeps)
        self.found = [self.fastest]
        self.least_bytes = 0.0
        """Once the highest rent has been tried: the peak below which nothing was found."""

    def within(self, budget_bytes: float | None) -> Solution:
        """If nothing fits, the smallest solution found."""
        if budget_bytes is None or self.fastest.peak_bytes <= budget_bytes:
            return self.fastest
        if budget_bytes < self.least_bytes:
            return self._best(budget_bytes)
        too_low, enough = self._raise_rent(budget_bytes)
        if self._best(budget_bytes).peak_bytes > budget_bytes:
            self.least_bytes = self._best(budget_bytes).peak_bytes
            return self._best(budget_bytes)
        is_wide = 0 < too_low.sum() < enough.sum() / RENT_GROWTH**2
        for _ in range(self.effort.bisections + 2 * is_wide):
            rent = too_low + (enough - too_low) / (1 + math.sqrt(enough.sum() / too_low.sum()) if too_low.any() else 2)
            if self._solve(rent, budget_bytes).peak_bytes <= budget_bytes:
                enough = rent
            else:
                too_low = rent
        # Near the budget, very different plans cost almost the same. A far higher rent shows the lean ones clearly.
        self._solve(enough * RENT_GROWTH**2, budget_bytes)
        shortlist = self._shortlist(budget_bytes, (too_low.sum() + enough.sum()) / 2)
        with ThreadPoolExecutor() as pool:
            self.found += pool.map(lambda each: self._refitted(each, enough, budget_bytes), shortlist)
        return self._best(budget_bytes)

    def _shortlist(self, budget_bytes: float, seconds_per_byte: float) -> list[Solution]:
        """The best that fits, the latest, and the best bargains with other splits of the arithmetic, fitting or not."""
        working = [index for index, site in enumerate(self.search.sites) if site.rule.flops]
        distinct: dict[str, Solution] = {}
        bargains = sorted(self.found, key=lambda each: each.seconds + seconds_per_byte * each.peak_bytes)
        for solution in (self._best(budget_bytes), self.found[-1], *bargains):
            distinct.setdefault(repr([solution.choice[index] for index in working]), solution)
        return list(distinct.values())[: self.effort.shortlist]

    def _refitted(self, solution: Solution, rent: np.ndarray, budget_bytes: float) -> Solution:
        """Gives up held copies until it fits, and then takes back the most useful ones."""
        if solution.peak_bytes > budget_bytes:
            solution = self.search.rearranged(solution, rent * RENT_GROWTH)
        for lower_rent in (None, rent / 2) if solution.peak_bytes <= budget_bytes else ():
            solution = self._filled(solution, self.search.rearranged(solution, lower_rent), budget_bytes)
        return solution

    def _best(self, budget_bytes: float) -> Solution:
        return min(self.found, key=lambda solution: (max(solution.peak_bytes, budget_bytes), solution.seconds))

    def _solve(self, rent: np.ndarray, budget_bytes: float) -> Solution:
        starts = {id(each): each.choice for each in (self.found[-1], self._best(budget_bytes), self.fastest)}
        self.found.append(self.search.solve(list(starts.values()), rent, self.effort.fresh_starts // 2, 2))
        return self.found[-1]

    def _raise_rent(self, budget_bytes: float) -> tuple[np.ndarray, np.ndarray]:
        """The last rent that was too low, and the first that was enough."""
        solution = self.fastest
        too_low = rent = np.zeros_like(solution.memory)
        # Memory is mostly traded for traffic, so that sets the scale. Arithmetic may take a thousand times longer.
        increase = FIRST_RENT * max(solution.reshard_seconds, solution.seconds / 1000) / solution.peak_bytes
        highest = HIGHEST_RENT * solution.seconds / solution.peak_bytes
        while solution.peak_bytes > budget_bytes and increase < highest:
            excess = np.maximum(solution.memory - max(budget_bytes, 0.8 * solution.peak_bytes), 0)
            too_low, rent, before = rent, rent + increase * excess / excess.sum(), solution
            solution = self._solve(rent, budget_bytes)
            # Where a raise has bought nothing, go faster, so that a refusal does not take long.
            increase *= RENT_GROWTH if solution.peak_bytes < 0.98 * before.peak_bytes else RENT_GROWTH**3
        return too_low, rent

    def _filled(self, fitting: Solution, faster: Solution, budget_bytes: float) -> Solution:
        """Takes over the connected groups of changes that save the most time, while they fit."""

        def with_changes(solution: Solution, group: list[int]) -> Solution:
            choice = list(solution.choice)
            for site in group:
                choice[site] = faster.choice[site]
            return self.search.evaluate(choice)

        groups = [(with_changes(fitting, group).seconds, group) for group in self._changed_groups(fitting, faster)]
        for _, group in sorted(groups):
            changed = with_changes(fitting, group)
            if changed.peak_bytes <= budget_bytes and changed.seconds < fitting.seconds:
                fitting = changed
        return fitting

    def _changed_groups(self, one: Solution, other: Solution) -> list[list[int]]:
        groups = {
            site: [site] for site, pair in enumerate(zip(one.choice, other.choice, strict=True)) if pair[0] != pair[1]
        }
        for edge in self.search.edges:
            if (
                edge.producer in groups
                and edge.consumer in groups
                and groups[edge.producer] is not groups[edge.consumer]
            ):
                smaller, larger = sorted((groups[edge.producer], groups[edge.consumer]), key=len)
                larger += smaller
                groups.update(dict.fromkeys(smaller, larger))
        return list({id(group): group for group in groups.values()}.values())
