"""One small rule for each operation, grouped by family. Importing a family registers its rules."""

from meshcut.rules import (  # noqa: F401
    contraction,
    convolution,
    cumulative,
    dynamic,
    elementwise,
    fourier,
    gather,
    linalg,
    movement,
    pooling,
    ragged,
    random,
    reduction,
    reshape,
    scatter,
    selection,
    shaping,
    sorting,
    wrappers,
)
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
