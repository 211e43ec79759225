"""Estimates what a larger memory cap would save, from what a search has solved already. It solves and builds nothing.

The search has seen solutions that were too large, and knows what keeping each recomputed activation would save. It has
not seen every variant that a larger cap would allow, so the true gain may be greater.
"""

from meshcut.backends.executable import MoreMemory
from meshcut.compiler.building import Built
from meshcut.compiler.exploration import timeline_scale
from meshcut.compiler.proposals.keep_activations import keepable_s
from meshcut.compiler.variant import Variant
from meshcut.planner.memory_budget import CLOSE_TO_BOUND

MULTIPLES = (1.25, 1.5, 2)
"""The caps that are considered, as multiples of the present one."""
ENOUGH = 2 / 3
"""The smallest of those caps is named that has this share of the largest one's gain."""


def what_more_memory_buys(solved: list[Variant], built: Built, tried: list[Built], cap_bytes: int) -> MoreMemory | None:
    """Returns a larger cap and its gain over a build that fits `cap_bytes`, unless that gain is too small to trust.

    Faster plans are taken to exceed their estimates as much as the worst of the builds that were `tried`.
    """
    if not (solved and built.main.predicted_s):
        return None

    def best_s(budget_bytes: float) -> float:
        return min(timeline_scale(each, solved) * _best_s(each, budget_bytes) for each in solved)

    seen = min(each.main.estimated_bytes / max(each.bundle.peak_bytes, 1) for each in (built, *tried))
    # Filling the room is too hopeful under any cap, so gains are counted from the same estimate for the present one.
    now_s = best_s((1 + CLOSE_TO_BOUND) * max(seen * cap_bytes, built.main.estimated_bytes))
    gains = {multiple: 1 - best_s(multiple * seen * cap_bytes) / now_s for multiple in MULTIPLES}
    if not gains[MULTIPLES[-1]] >= CLOSE_TO_BOUND or now_s == float("inf"):
        return None
    enough = max(ENOUGH * gains[MULTIPLES[-1]], CLOSE_TO_BOUND)
    multiple = next(each for each in MULTIPLES if gains[each] >= enough)
    return MoreMemory(int(multiple * cap_bytes), gains[multiple])


def _best_s(variant: Variant, budget_bytes: float) -> float:
    """Returns the least time of a solution within a budget, once kept activations fill the room that it leaves."""

    def kept_s(room_bytes: float) -> float:
        return keepable_s(variant, variant.least_bytes + room_bytes + 1) if variant.may_rewrite else 0

    fitting = (each for each in variant.solutions.found if each.peak_bytes <= budget_bytes)
    return min((each.seconds - kept_s(budget_bytes - each.peak_bytes) for each in fitting), default=float("inf"))
