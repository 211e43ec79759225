"""Which strategies a rule allows."""

import itertools
import math
import random
from collections.abc import Sequence

from meshcut.rules import Rule, Strategy
from meshcut.sharding import Mesh, SubAxes, num_shards


def is_valid(rule: Rule, strategy: Strategy) -> bool:
    sub_axes = [sub_axis for slot in strategy for sub_axis in slot]
    if len(set(sub_axes)) < len(sub_axes) or len(strategy) != len(rule.factors) + len(rule.linear):
        return False
    for factor, slot in zip(rule.factors, strategy, strict=False):
        if slot and factor.moved and math.isinf(factor.moved(num_shards(slot))):
            return False
    return all(
        num_shards(strategy[major]) >= rule.factors[major].size
        for dim in rule.products
        for major, minor in itertools.combinations(dim, 2)
        if strategy[minor]
    )


def random_strategy(rule: Rule, pinned: Sequence[SubAxes | None], mesh: Mesh, rng: random.Random) -> Strategy:
    strategy = tuple(sub_axes or () for sub_axes in pinned)
    open_slots = [slot for slot, sub_axes in enumerate(pinned) if sub_axes is None]
    for sub_axis in rng.sample(mesh.sub_axes, len(mesh.sub_axes)):
        if open_slots and rng.random() < 0.85:
            slot = rng.choice(open_slots)
            extended = (*strategy[:slot], (*strategy[slot], sub_axis), *strategy[slot + 1 :])
            strategy = extended if is_valid(rule, extended) else strategy
    return strategy
