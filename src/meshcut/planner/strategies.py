"""Decides which strategies a rule allows.

A strategy gives each sub-axis of the mesh to one slot of the rule, or to none. A slot is one of the rule's factors, or
one of its groups of operands whose partial sums may pass through. rules/factors.py has an example.
"""

import itertools
import math

from meshcut.rules import Rule, Strategy
from meshcut.sharding import num_shards


def is_valid(rule: Rule, strategy: Strategy) -> bool:
    """Returns whether the rule allows the strategy. Propagation and the replay of a plan file both ask.

    No sub-axis may be used twice, and no factor may be split into a number of shards that its rule prices at infinity.
    In a compound dimension, a factor may be split only if the more major ones are split completely. For example, when
    [4, 6] is reshaped to [24], splitting the 6 gives contiguous blocks of the 24 only once the 4 has four shards.
    """
    sub_axes = [sub_axis for slot in strategy for sub_axis in slot]
    if len(set(sub_axes)) < len(sub_axes) or len(strategy) != len(rule.factors) + len(rule.linear):
        return False
    for factor, slot in zip(rule.factors, strategy, strict=False):
        if slot and factor.comm_fraction and math.isinf(factor.comm_fraction(num_shards(slot))):
            return False
    return all(
        num_shards(strategy[major]) >= rule.factors[major].size
        for dim in rule.compound_dims
        for major, minor in itertools.combinations(dim, 2)
        if strategy[minor]
    )
