"""The best-first search over a function's variants, for one memory budget.

It first solves the openings (variant_tree.py), whatever any estimate says of them, and then improves on those.

Making a variant is cheap, and solving it is not. Each therefore has a *promise*: an optimistic estimate of the time
that it will reach, which is corrected by what the solved variants did reach. The most promising task is done next,
until none promises to beat the best solution that fits, or the counts of moves and of solved variants are used up.
Solves of about equal promise run side by side. None reads another's results, and the number of cores does not decide
which they are, so it cannot change the plan.
"""

import logging
import math
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import pairwise
from typing import NamedTuple

from meshcut.compiler.proposals import Proposer
from meshcut.compiler.proposals.keep_activations import (
    keepable_after_halving_s,
    keepable_s,
    propose_keeping_activations,
)
from meshcut.compiler.proposals.microbatches import propose_microbatches
from meshcut.compiler.proposals.remat import propose_remat
from meshcut.compiler.variant import LEAST_PROGRESS, Variant
from meshcut.compiler.variant_tree import Entry, VariantTree, all_that_apply, may_make_room
from meshcut.passes import Microbatch
from meshcut.planner.memory_budget import CLOSE_TO_BOUND, TIE
from meshcut.planner.solver import Solution
from meshcut.support.units import describe_bytes

logger = logging.getLogger(__name__)

SIDE_BY_SIDE = 3
"""The most variants that are solved at once after the openings. More would mostly be solved in vain."""
UNEVENNESS = 2
"""An array is expected to take up to this multiple of what an even split over the whole mesh would leave of it."""


class _Task(NamedTuple):
    promise_s: float
    entry: Entry
    run: Callable[[], object] | None = None
    """What to do, unless the task is to solve the variant."""
    move: Proposer | None = None
    """The move that saves memory, if the task is one."""


class Exploration:
    """The best-first search for one budget. It adds the variants that it solves to `solved`."""

    def __init__(self, starts: list[Variant], solved: list[Variant], budget_bytes: float | None, variants: int):
        self.solved, self.budget_bytes = solved, budget_bytes
        self.limit_bytes = math.inf if budget_bytes is None else budget_bytes
        self.variants_left = variants
        self.charged: set[Variant] = set()
        self.needed_depth = 0
        """The fewest moves after which an opening fits."""
        self.tree = VariantTree(starts, self.limit_bytes, self._shortfall)
        self.entries = self.tree.entries

    def run(self) -> None:
        openings = dict.fromkeys(each.variant for start in list(self.entries) for each in self.tree.openings(start))
        self.charged.update(openings)
        self.needed_depth = min(
            (each.depth for each in self.entries if each.variant.least_bytes <= self.limit_bytes), default=0
        )
        is_first = not self.solved
        self._solve([each for each in openings if each not in self.solved])
        if is_first and openings:
            self._give_first_estimate()
        while tasks := self._most_promising() or self._towards_the_smallest():
            if run := tasks[0].run:
                run()
                continue
            enough_s = (1 + CLOSE_TO_BOUND) * tasks[0].promise_s
            others = (each for each in tasks[1:] if each.run is None and each.promise_s <= enough_s)
            together = [tasks[0], *others][: max(min(SIDE_BY_SIDE, self.variants_left // 2), 1)]
            self._solve([each.entry.variant for each in together])

    def _give_first_estimate(self) -> None:
        """Tells whoever waits for a large step what the openings have reached."""
        found = [each.solutions.best_found(self.budget_bytes) for each in self.solved]
        if self.solved[0].target.accelerator and self.solved[0].function.owns_state:
            best = min(found, key=lambda each: (max(each.peak_bytes, self.limit_bytes), each.seconds))
            text = "First estimate: about %.3g s a step, in %s a device. The search goes on."
            logger.info(text, best.seconds, describe_bytes(best.peak_bytes), extra={"is_finding": True})

    def _most_promising(self) -> list[_Task]:
        """Returns the tasks that promise to beat the best solution that fits, the most promising first."""
        answers = ((each, each.solutions.best_found(self.budget_bytes)) for each in self.solved)
        fitting = (
            self._scale(each) * answer.seconds for each, answer in answers if answer.peak_bytes <= self.limit_bytes
        )
        best_s = min(fitting, default=math.inf)
        scaled = (
            task._replace(promise_s=self._scale(entry.variant) * task.promise_s)
            for entry in self.entries
            for task in self._tasks(entry)
        )
        tasks = [task for task in scaled if task.promise_s * (1 + TIE) < best_s]
        if best_s < math.inf or (
            self.tree.effort_spent < 1 / 2 and self.entries[0].variant.fixed_bytes < self.limit_bytes
        ):
            return sorted(tasks, key=lambda task: task.promise_s)
        # Cheap moves have not sufficed, or cannot. So each kind of move is now taken as far as it saves memory.
        order = (None, *self.entries[0].savers)
        tasks = [task for task in tasks if task.move is None or self._is_leanest(task.entry, task.move)]
        return sorted(tasks, key=lambda task: (order.index(task.move), task.entry.variant.least_bytes))[:1]

    def _scale(self, variant: Variant) -> float:
        return timeline_scale(variant, self.solved)

    def _is_leanest(self, entry: Entry, move: Proposer) -> bool:
        """Returns whether an entry is about the smallest of those that a move may follow."""
        rivals = (each for each in self.entries if move in each.savers)
        least_bytes = min(each.variant.least_bytes for each in rivals)
        return move is propose_microbatches or entry.variant.least_bytes <= (1 + LEAST_PROGRESS) * least_bytes

    def _tasks(self, entry: Entry) -> Iterator[_Task]:
        variant, answer = entry.variant, self._answer(entry)
        fits = answer is not None and answer.peak_bytes <= self.limit_bytes
        if entry.may_keep and entry.kept is None and (fits or self.budget_bytes is None):
            yield _Task(0, entry, partial(self._keep, entry))
        is_too_large = not fits and self._expected_bytes(entry) > self.limit_bytes
        if answer is None and not is_too_large and (self.variants_left > 0 or variant in self.charged):
            yield _Task(self._promise_s(entry), entry)
        pays = fits and self._paid_s(entry) > 2 * TIE * self._free_s(entry)
        has_slack = variant.least_bytes > (1 + LEAST_PROGRESS) * variant.fixed_bytes
        for move in (
            each for each in entry.savers if each not in entry.made and has_slack and self.tree.effort_spent < 1
        ):
            unlocked_s = self._unlocked_s(entry, move) if fits else 0
            if is_too_large or pays or unlocked_s > 2 * TIE * self._free_s(entry):
                promise_s = self._promise_s(entry, is_relieved=True) + self.tree.least_added_s(entry, move)
                if move is propose_microbatches:
                    promise_s += self._added_traffic_s(variant, 2 * variant.microbatches)
                yield _Task(promise_s - unlocked_s, entry, partial(self.tree.move, entry, move), move)

    def _unlocked_s(self, entry: Entry, move: Proposer) -> float:
        """Estimates what a move that saves memory could save in time, for a variant that fits already.

        Recomputing cheap operations spares an accelerator their trips through memory. The other moves make room for
        kept activations.
        """
        variant = entry.variant
        if move is propose_remat:
            may_gain = variant.target.accelerator and not variant.recomputations
            return (variant.least_s - variant.work_s) / 2 if may_gain else 0
        if self.budget_bytes is None or not may_make_room(variant):
            return 0
        return keepable_after_halving_s(variant, self.budget_bytes) + self._unkept_s(entry)

    def _towards_the_smallest(self) -> list[_Task]:
        """If nothing fits, solves the variant that should need least, since a refusal must mean that it does not."""
        if any(each.solutions.best_found(self.budget_bytes).peak_bytes <= self.limit_bytes for each in self.solved):
            return []
        enough_bytes = (1 + LEAST_PROGRESS) * min(entry.variant.least_bytes for entry in self.entries)
        smallest = [entry for entry in self.entries if entry.variant.least_bytes <= enough_bytes]
        if any(map(self._answer, smallest)):
            return []
        entry = min(smallest, key=lambda each: each.variant.least_s * (1 + TIE) ** each.depth)
        return [_Task(0, entry)]

    def _solve(self, variants: list[Variant]) -> None:
        """Solves each with free memory, or if that has been done, within the budget, which the first may rule out."""
        self.variants_left -= len(set(variants) - self.charged)
        self.charged.update(variants)
        solves = list[Callable[[], object]]()
        for each in variants:
            if each in self.solved:
                each.charge_for_solving()
                solves.append(partial(each.solutions.roughly_within, self.budget_bytes))
            else:
                solves.append(first_solve(each, self.solved, self.budget_bytes))
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda solve: solve(), solves))
        self.solved += [each for each in variants if each not in self.solved]
        for each in variants:
            found = each.solutions.best_found(self.budget_bytes)
            rewrites = ", ".join(f"{rewrite!r:.80}" for rewrite in each.rewrites)  # A rerolling lists every operation.
            logger.debug("With (%s): %.5g s in %s", rewrites, found.seconds, describe_bytes(found.peak_bytes))

    def _keep(self, entry: Entry) -> None:
        variants = all_that_apply(propose_keeping_activations(entry.variant, self.budget_bytes))
        entry.kept = [Entry(each, entry, (), may_keep=False) for each in variants if each is not entry.variant]
        self.entries += entry.kept

    def _answer(self, entry: Entry) -> Solution | None:
        """Returns the variant's best solution for the budget, if the solver has finished with it."""
        if entry.variant in self.solved and entry.variant.solutions.is_settled(self.budget_bytes):
            return entry.variant.solutions.best_found(self.budget_bytes)
        return None

    def _expected_bytes(self, entry: Entry) -> float:
        answer = self._answer(entry)
        return answer.peak_bytes if answer else entry.variant.least_bytes * self._shortfall()

    def _shortfall(self) -> float:
        """Returns how many times `least_bytes` the variants need. It is 1 until one has been found not to fit."""
        smallest = [(each.solutions.best_found(0).peak_bytes, each) for each in self.solved]
        if not any(size > self.limit_bytes and each.solutions.is_settled(self.budget_bytes) for size, each in smallest):
            return 1
        return max(min(size / max(each.least_bytes, 1) for size, each in smallest), 1)

    def _promise_s(self, entry: Entry, is_relieved: bool = False) -> float:
        """Estimates the time that a variant will reach, or with `is_relieved`, one that needs less memory than it.

        Each move that is not needed must earn a tie's worth of time, since it makes the program harder to recognise.
        """
        seconds = self._free_s(entry) + (0 if is_relieved else self._paid_s(entry))
        if entry.may_keep and entry.kept is None:
            seconds -= keepable_s(entry.variant, self.budget_bytes) - self._unkept_s(entry.parent)
        elif entry.may_keep and is_relieved:
            seconds -= keepable_s(entry.variant, self.budget_bytes) - self._unkept_s(entry)
        return seconds * (1 + TIE) ** max(entry.depth + is_relieved - self.needed_depth, 0)

    def _free_s(self, entry: Entry) -> float:
        """Estimates the time with unlimited memory, from the nearest relative for which it is known."""
        variant, relative = entry.variant, entry
        while relative.parent and relative.variant not in self.solved:
            relative = relative.parent
        known = [relative.variant] if relative.variant in self.solved else self.solved
        estimates = []
        for each in (each for each in known if each.pipeline == variant.pipeline):
            # Arithmetic that is saved may take its share of the traffic with it. Added arithmetic may bring none.
            seconds, saved_s = each.solutions.fastest.seconds, each.least_s - variant.least_s
            seconds -= saved_s * seconds / each.least_s if saved_s > 0 else saved_s
            estimates.append(seconds + self._added_traffic_s(each, variant.microbatches))
        return max(min(estimates, default=0), variant.least_s)

    def _added_traffic_s(self, variant: Variant, microbatches: int) -> float:
        """Estimates the traffic that another number of microbatches would add, from the numbers that are solved."""
        known: dict[int, float] = {}
        for each in (each for each in self.solved if each.pipeline == variant.pipeline):
            traffic_s = each.solutions.fastest.seconds - each.least_s
            known[each.microbatches] = min(known.get(each.microbatches, math.inf), traffic_s)
        points = sorted(known.items())
        return _growth_s(points, microbatches) - _growth_s(points, variant.microbatches)

    def _paid_s(self, entry: Entry) -> float:
        """Estimates the time that the budget costs a variant, beyond its time with unlimited memory."""
        variant, parent = entry.variant, entry.parent
        if answer := self._answer(entry):
            return answer.seconds - variant.solutions.fastest.seconds
        paid_s = 0.0
        if parent and (answer := self._answer(parent)) and answer.peak_bytes <= self.limit_bytes:
            # The last bytes cost most, so what a rewrite frees counts twice.
            excess_bytes = max(parent.variant.solutions.fastest.peak_bytes - self.limit_bytes, 1)
            freed = UNEVENNESS * (parent.variant.least_bytes - variant.least_bytes) / excess_bytes
            paid_s = self._paid_s(parent) * (1 - min(max(freed, 0), 1)) ** 2
        if variant not in self.solved:
            return paid_s
        solutions = variant.solutions
        # The prices that other budgets have tried say more than the bound does, and spare solving a loser again.
        least_s = max(solutions.least_seconds(self.budget_bytes), solutions.likely_least_seconds(self.budget_bytes))
        return max(paid_s, least_s - solutions.fastest.seconds)

    def _unkept_s(self, entry: Entry | None) -> float:
        """Returns how much of what keeping activations promised a variant has not come true."""
        if entry is None or entry.kept is None or not (own := self._answer(entry)):
            return 0
        answers = filter(None, map(self._answer, entry.kept))
        reached_s = min((each.seconds for each in answers if each.peak_bytes <= self.limit_bytes), default=own.seconds)
        return max(keepable_s(entry.variant, self.budget_bytes) - max(own.seconds - reached_s, 0), 0)


def _growth_s(points: list[tuple[int, float]], count: int) -> float:
    """Estimates from below how much traffic grows from the first of some (microbatches, seconds) up to a count.

    Each microbatch fetches the weights again, but the shardings adapt to that. So the curve is concave, and a line
    between two points lies below it. Beyond the last point, it is taken to keep half its slope for one doubling.
    """
    total_s = beyond_s = 0.0
    for (low, low_s), (high, high_s) in pairwise(points):
        slope_s = max(high_s - low_s, 0) / (high - low)
        total_s += slope_s * (min(max(count, low), high) - low)
        beyond_s = slope_s / 2 * min(max(count - high, 0), high)
    return total_s + beyond_s


def first_solve(variant: Variant, solved: list[Variant], budget_bytes: float | None) -> Callable[[], None]:
    """Returns a function that solves a variant with free memory, starting from the nearest of the solved ones."""
    if variant.rewrites:
        logger.info("Trying %s", ", ".join(dict.fromkeys(each.activity for each in variant.rewrites)))
    if variant.is_solved:
        return lambda: None
    kin = [each for each in solved if _is_kin(each, variant)]
    near = (each for each in reversed(kin) if 1 / 2 <= each.microbatches / variant.microbatches <= 2)
    return variant.first_solve(variant.parent if variant.parent in kin else next(near, None), budget_bytes)


def timeline_scale(variant: Variant, solved: list[Variant]) -> float:
    """Returns the factor that makes the solver's sums comparable between variants with a pipeline and without.

    Overlap hides far more of the one's traffic than of the other's, so one timeline of each kind is simulated.
    """
    firsts = {each.pipeline: each for each in reversed(solved)}
    return (
        firsts[variant.pipeline].timeline_over_sum
        if len(firsts) > 1 and variant.pipeline in firsts and not variant.target.accelerator
        else 1
    )


def _is_kin(one: Variant, other: Variant) -> bool:
    """Returns whether good shardings for one variant should suit the other. A loop around the step changes them."""
    loops = [[each.batch for each in variant.rewrites if isinstance(each, Microbatch)] for variant in (one, other)]
    return one.pipeline == other.pipeline and loops[0] == loops[1]
