"""Sharding rules, which say how each JAX primitive can be split over devices and what each device then computes.

The planner and the partitioner read only rules, and know no primitive by name.
docs/internals/adding-a-rule.md is the tutorial.

    factors.py     the format of a rule
    context.py     what a rule's `lower` function can ask about its device, and how it communicates
    registry.py    finds the rule or the decomposition for an operation
    fallbacks.py   decompositions that depend on an operation's types or definition, and not on its name
    attention/     fused attention, and the ways to compute it
    helpers/       geometry and communication that several rules share
    pallas/        the analysis and the rewriting of Pallas kernels
    ops/           the rules for JAX's primitives
"""

from meshcut.rules import ops  # It registers the rules.
from meshcut.rules.context import ShardContext, ShardInfo, identity
from meshcut.rules.factors import Dim, Factor, Port, Rule, Strategy, parallel
from meshcut.rules.registry import (
    decomposition,
    decomposition_for,
    fallback_rule,
    remedy_for,
    replicated,
    rule,
    rule_for,
    users_code_for,
    users_code_under,
)
