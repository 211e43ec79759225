"""The format of a rule, and the means that rules share. The rules themselves are in families/."""

from meshcut.rules import families  # noqa: F401  (registers them)
from meshcut.rules.factors import Dim, Factor, Port, Rule, Strategy, parallel
from meshcut.rules.local import Local, Placed, identity
from meshcut.rules.registry import expand, expansion, replicated, rule, rule_for

__all__ = [
    "Dim",
    "Factor",
    "Local",
    "Placed",
    "Port",
    "Rule",
    "Strategy",
    "expand",
    "expansion",
    "identity",
    "parallel",
    "replicated",
    "rule",
    "rule_for",
]
