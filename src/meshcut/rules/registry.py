"""Finds the rule for an operation, by its primitive's name."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any, TypeVar

import numpy as np

from meshcut.errors import BadInput
from meshcut.ir import Op, Value
from meshcut.rules.factors import Rule, factors_of
from meshcut.rules.fallbacks import implementation, on_bits, widened
from meshcut.sharding import ReduceOp

RuleMaker = Callable[[Op], Rule | None]
Decomposition = Callable[[Op], Callable[..., Any] | None]
_Function = TypeVar("_Function", bound=Callable[..., Any])

REPLICATION_LIMIT_BYTES = 1 << 20
RULES: dict[str, RuleMaker] = {}
DECOMPOSITIONS: dict[str, Decomposition] = {}


def rule(*primitives: Any) -> Callable[[_Function], _Function]:
    """Registers a function from an operation to its Rule, or to None for a case that it cannot split."""
    return _registrar(RULES, primitives)


def decomposition(*primitives: Any) -> Callable[[_Function], _Function]:
    """Registers a function from an operation to JAX code that computes it from simpler ones, or to None."""
    return _registrar(DECOMPOSITIONS, primitives)


def _registrar(table: dict[str, Any], primitives: tuple[Any, ...]) -> Callable[[_Function], _Function]:
    def register(function: _Function) -> _Function:
        table.update({getattr(primitive, "name", primitive): function for primitive in primitives})
        return function

    return register


def expand(op: Op) -> Callable[..., Any] | None:
    if op.name in DECOMPOSITIONS:
        return DECOMPOSITIONS[op.name](op) or on_bits(op) or widened(op)
    return on_bits(op) or widened(op) if op.name in RULES else implementation(op)


def rule_for(op: Op) -> Rule | None:
    """None means that the operation has no rule, and is small enough to run whole on every device."""
    if op.name in RULES and (found := RULES[op.name](op)):
        _validate(op, found)
        return replace(found, linear=()) if found.linear and any(map(_has_narrow_range, op.operands)) else found
    largest = max((*op.operands, *op.results), key=lambda value: value.type.bytes)
    if largest.type.bytes >= REPLICATION_LIMIT_BYTES:
        raise BadInput(
            f'{op.source} uses "{op.name}", which Meshcut has no rule for, on {largest.type} '
            f"({largest.type.bytes / 1e6:,.1f} MB). Only arrays under 1 MiB may be copied to every device.\n"
            "Write it with other operations, or register a rule with @meshcut.rule (docs/adding-a-rule.md)."
        )
    return None


def replicated(op: Op) -> Rule:
    return Rule([[None] * value.rank for value in op.operands], [[None] * value.rank for value in op.results])


def _has_narrow_range(value: Value) -> bool:
    """Whether ordinary values can overflow or underflow the type, so that its sums must be completed before use."""
    return value.type.is_quantised or (not value.type.is_key and value.dtype == np.float16)


def _validate(op: Op, found: Rule) -> None:
    place = f'The rule for "{op.name}" at {op.source}'
    ranks = [len(dims) for dims in (*found.operands, *found.results)]
    expected = [value.rank for value in (*op.operands, *op.results)]
    if ranks != expected:
        raise BadInput(f"{place} describes arrays of ranks {ranks}, not {expected}. Give one entry for each dimension.")
    if found.reduce_op is None and found.lower is None:
        for dims in found.results:
            if len({factor for dim in dims for factor in factors_of(dim)}) < len(found.factors):
                raise BadInput(f"{place} has a factor that a result lacks. Give it a `reduce_op`, or its own `lower`.")
    if found.linear and found.reduce_op not in (None, ReduceOp.SUM):
        raise BadInput(f"{place} is linear, so its reduce_op must be a sum. Remove one of the two.")
