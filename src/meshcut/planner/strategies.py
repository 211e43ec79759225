"""Which strategies a rule allows."""

import itertools
import math
import random
from collections.abc import Sequence

from meshcut.layout import Mesh, Parts, ways
from meshcut.rules import Rule, Strategy


def is_valid(rule: Rule, strategy: Strategy) -> bool:
    parts = [part for slot in strategy for part in slot]
    if len(set(parts)) < len(parts) or len(strategy) != len(rule.factors) + len(rule.linear):
        return False
    for factor, slot in zip(rule.factors, strategy, strict=False):
        if slot and factor.moved and math.isinf(factor.moved(ways(slot))):
            return False
    return all(
        ways(strategy[major]) >= rule.factors[major].size
        for dim in rule.products
        for major, minor in itertools.combinations(dim, 2)
        if strategy[minor]
    )


def random_strategy(rule: Rule, pinned: Sequence[Parts | None], mesh: Mesh, rng: random.Random) -> Strategy:
    strategy = tuple(parts or () for parts in pinned)
    open_slots = [slot for slot, parts in enumerate(pinned) if parts is None]
    for part in rng.sample(mesh.parts, len(mesh.parts)):
        if open_slots and rng.random() < 0.85:
            slot = rng.choice(open_slots)
            extended = (*strategy[:slot], (*strategy[slot], part), *strategy[slot + 1 :])
            strategy = extended if is_valid(rule, extended) else strategy
    return strategy
