"""Finds the fastest solution whose estimated memory stays within a budget, by Lagrangian relaxation.

Each program point that is over the budget gets a higher price per byte, and the solver runs again. Several prices
are tried in parallel until one gives a solution that fits, and then several lower ones.

Prices alone treat equal trades alike: they keep every layer's gathered weights, or none. So a last stage fills the room
that is left, greedily, with independent pieces of faster solutions that did not fit as a whole.
"""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np

from meshcut.planner.solver import Choice, Solution, Solver


@dataclass(frozen=True)
class Effort:
    """How hard to search. It is counted in steps and never in time, so that every machine finds the same plan."""

    fresh_starts: int = 8
    """The number of local searches that start from nothing, besides those that start from propagation."""
    sweeps: int = 6
    """The most rounds of moves in one local search."""
    ladder: tuple[float, ...] = (1, 4, 32)
    """The multiples of the next rise in price that are tried together."""
    refinements: tuple[float, ...] = (0.15, 0.4, 0.7)
    """Where to try again, together, between the last price that was too low (0) and the first that was enough (1)."""
    shortlist: int = 4
    """The number of solutions that are filled up to the budget."""


QUICK = Effort(fresh_starts=2, sweeps=2, ladder=(1, 4), refinements=(0.4,), shortlist=2)

FIRST_PRICE = 0.4
"""The first rise in price charges the fastest solution's peak this fraction of the time that it spends on reshards."""
PRICE_GROWTH = 3.0
HIGHEST_PRICE = 1e5
"""Once the peak costs this multiple of the fastest solution's time, only memory counts, and raising it is useless."""


class MemoryBudgetSearch:
    """Solves one problem under any number of budgets. It keeps every solution, so later budgets cost less."""

    def __init__(self, solver: Solver, effort: Effort = Effort(), starts: Sequence[Choice] = ()):
        self.solver, self.effort = solver, effort
        self.fastest = solver.solve(starts or solver.seeds(), None, effort.fresh_starts, effort.sweeps)
        """The best solution found with no limit on memory."""
        self._found = [self.fastest]
        self._answers: dict[float, Solution] = {}
        self._least_bytes = 0.0
        """The peak below which nothing was found even at the highest price, if that has been tried."""

    def within(self, budget_bytes: float | None) -> Solution:
        """Returns the fastest solution found that fits the budget, or the smallest one if none does."""
        if budget_bytes is None or self.fastest.peak_bytes <= budget_bytes:
            return self.fastest
        if budget_bytes not in self._answers:
            self._answers[budget_bytes] = self._search(budget_bytes)
        return self._answers[budget_bytes]

    def _search(self, budget_bytes: float) -> Solution:
        if budget_bytes < self._least_bytes:
            return self._best(budget_bytes)
        too_low, enough = self._raise_price(budget_bytes)
        if self._best(budget_bytes).peak_bytes > budget_bytes:
            self._least_bytes = self._best(budget_bytes).peak_bytes
            return self._best(budget_bytes)
        between = [too_low + fraction * (enough - too_low) for fraction in self.effort.refinements]
        for price, solution in reversed(list(zip(between, self._solve_at(between, budget_bytes), strict=True))):
            if solution.peak_bytes <= budget_bytes:
                enough = price
        shortlist = self._shortlist(budget_bytes, (too_low.sum() + enough.sum()) / 2)
        with ThreadPoolExecutor() as pool:
            self._found += pool.map(lambda each: self._fit_and_fill(each, enough, budget_bytes), shortlist)
        return self._best(budget_bytes)

    def _best(self, budget_bytes: float) -> Solution:
        return min(self._found, key=lambda solution: (max(solution.peak_bytes, budget_bytes), solution.seconds))

    def _solve_at(self, prices: list[np.ndarray], budget_bytes: float) -> list[Solution]:
        """Solves at several prices in parallel. All start from the same solutions, so timing cannot matter."""
        fastest = min(self._found, key=lambda solution: solution.seconds)  # A price can lead out of a local optimum.
        known = {id(each): each.choice for each in (self._found[-1], self._best(budget_bytes), fastest)}
        starts, fresh_starts = list(known.values()), self.effort.fresh_starts // 2
        with ThreadPoolExecutor(len(prices)) as pool:
            solutions = list(pool.map(lambda price: self.solver.solve(starts, price, fresh_starts, 2), prices))
        self._found += solutions
        return solutions

    def _raise_price(self, budget_bytes: float) -> tuple[np.ndarray, np.ndarray]:
        """Returns the highest prices that were too low, and the lowest that were enough or else the highest tried."""
        solution = self.fastest
        too_low = np.zeros_like(solution.memory)
        # Memory is mostly traded for traffic, so that sets the scale. Arithmetic may take a thousand times longer.
        increase = FIRST_PRICE * max(solution.reshard_seconds, solution.seconds / 1000) / solution.peak_bytes
        highest = HIGHEST_PRICE * solution.seconds / solution.peak_bytes
        ladder = self.effort.ladder
        while increase < highest:
            excess = np.maximum(solution.memory - max(budget_bytes, 0.8 * solution.peak_bytes), 0)
            prices = [too_low + multiple * increase * excess / excess.sum() for multiple in ladder]
            before = solution
            for price, solution in zip(prices, self._solve_at(prices, budget_bytes), strict=True):
                if solution.peak_bytes <= budget_bytes:
                    return too_low, price
                too_low = price
            increase *= ladder[-1] * 2
            if solution.peak_bytes > 0.98 * before.peak_bytes:
                # Higher prices have saved nothing, so take long steps from here on, and let a refusal come soon.
                ladder, increase = (1,), increase * PRICE_GROWTH**3
        return too_low, too_low

    def _shortlist(self, budget_bytes: float, seconds_per_byte: float) -> list[Solution]:
        """Picks solutions that split the heavy operations differently, whether or not they fit.

        First come the best that fits and the latest, and then the cheapest at the given price of memory.
        """
        heavy = [index for index, node in enumerate(self.solver.nodes) if node.rule.is_heavy]
        cheapest = sorted(self._found, key=lambda each: each.seconds + seconds_per_byte * each.peak_bytes)
        distinct: dict[str, Solution] = {}
        for solution in (self._best(budget_bytes), self._found[-1], *cheapest):
            distinct.setdefault(repr([solution.choice[index] for index in heavy]), solution)
        return list(distinct.values())[: self.effort.shortlist]

    def _fit_and_fill(self, solution: Solution, price: np.ndarray, budget_bytes: float) -> Solution:
        """Gives up held copies until the solution fits, and then takes back the most useful ones."""
        if solution.peak_bytes > budget_bytes:
            solution = self.solver.solve_light_nodes(solution, price * PRICE_GROWTH)
        for lower_price in (None, price / 2) if solution.peak_bytes <= budget_bytes else ():
            solution = self._fill(solution, self.solver.solve_light_nodes(solution, lower_price), budget_bytes)
        return solution

    def _fill(self, fitting: Solution, faster: Solution, budget_bytes: float) -> Solution:
        """Takes over groups of changes from `faster` while they fit, starting with those that save the most time."""

        def with_changes(solution: Solution, group: list[int]) -> Solution:
            choice = list(solution.choice)
            for node in group:
                choice[node] = faster.choice[node]
            return self.solver.evaluate(choice)

        groups = [(with_changes(fitting, group).seconds, group) for group in self._changed_groups(fitting, faster)]
        for _, group in sorted(groups):
            changed = with_changes(fitting, group)
            if changed.peak_bytes <= budget_bytes and changed.seconds < fitting.seconds:
                fitting = changed
        return fitting

    def _changed_groups(self, one: Solution, other: Solution) -> list[list[int]]:
        """Returns the connected components of the nodes on which two solutions differ."""
        pairs = enumerate(zip(one.choice, other.choice, strict=True))
        groups = {node: [node] for node, (first, second) in pairs if first != second}
        for edge in self.solver.edges:
            ends = [groups[node] for node in (edge.producer, edge.consumer) if node in groups]
            if len(ends) == 2 and ends[0] is not ends[1]:
                smaller, larger = sorted(ends, key=len)
                larger += smaller
                groups.update(dict.fromkeys(smaller, larger))
        return list({id(group): group for group in groups.values()}.values())
