"""The format of a rule, and the means that rules share. The rules themselves are in families/."""

from meshcut.rules import ops  # noqa: F401  (registers them)
from meshcut.rules.context import ShardContext, ShardInfo, identity
from meshcut.rules.factors import Dim, Factor, Port, Rule, Strategy, parallel
from meshcut.rules.registry import decomposition, expand, replicated, rule, rule_for

__all__ = [
    "Dim",
    "Factor",
    "Port",
    "Rule",
    "ShardContext",
    "ShardInfo",
    "Strategy",
    "decomposition",
    "expand",
    "identity",
    "parallel",
    "replicated",
    "rule",
    "rule_for",
]
