"""Finds the rule or the decomposition for an operation, by the name of its primitive.

The front end first asks `decomposition_for`. If that returns JAX code, the code is imported in the operation's place,
and its own operations are treated in the same way. The planner then asks `rule_for` about every operation that is left.
"""

import math
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any, TypeVar

import jax
import numpy as np

from meshcut.errors import BadInput
from meshcut.ir import Op, Value
from meshcut.ir.fingerprint import fingerprint, without_containers
from meshcut.ir.settings import applied
from meshcut.jax_compat import accelerator_lowerings_of, lowering_of
from meshcut.rules.behaviour import behaviour_of_primitive, behaviour_of_rule, rejects, trace_of_rule
from meshcut.rules.context import with_wide_terms
from meshcut.rules.factors import Dim, Factor, Rule, Strategy, factors_of
from meshcut.rules.fallbacks import implementation, on_bits, widened
from meshcut.sharding import ReduceOp

RuleMaker = Callable[[Op], Rule | None]
Decomposition = Callable[[Op], Callable[..., Any] | None]
_Function = TypeVar("_Function", bound=Callable[..., Any])

REPLICATION_LIMIT_BYTES = 1 << 20
"""An operation without a rule may run whole on every device only if each of its arrays is smaller than this."""
RULES: dict[str, RuleMaker] = {}
DECOMPOSITIONS: dict[str, Decomposition] = {}


def rule(*primitives: Any) -> Callable[[_Function], _Function]:
    """Returns a decorator that registers a rule for these primitives, which may be given by name.

    The decorated function takes an `Op` and returns its `Rule`, or None for a case that it cannot split.
    """
    return _registrar(RULES, primitives)


def decomposition(*primitives: Any, params: str | None = None) -> Callable[[_Function], _Function]:
    """Returns a decorator that registers a decomposition for these primitives, which may be given by name.

    The decorated function takes an `Op`. It returns a JAX function that computes the operation's results from its
    operands by simpler operations, or None to keep the operation as it is.

    `params` names the parameters that it takes into account, separated by spaces. An operation that sets any other is
    refused, so one that a later JAX adds cannot be ignored in silence. Leave it out if all of them are passed on.
    """

    def register(function: _Function) -> _Function:
        checked = function if params is None else partial(_if_understood, function, set(params.split()))
        _registrar(DECOMPOSITIONS, primitives)(checked)
        return function

    return register


def _if_understood(decompose: Decomposition, known: set[str], op: Op) -> Callable[..., Any] | None:
    code = decompose(op)
    if code and (unknown := [key for key, value in op.params.items() if key not in known and value is not None]):
        raise BadInput(
            f'{op.source} uses "{op.name}" with {unknown[0]}={op.params[unknown[0]]!r}, a parameter that Meshcut does '
            "not know.\nLeave it out, or use a release of JAX that this Meshcut was tested with."
        )
    return code


def _registrar(table: dict[str, Any], primitives: tuple[Any, ...]) -> Callable[[_Function], _Function]:
    def register(function: _Function) -> _Function:
        table.update({getattr(primitive, "name", primitive): function for primitive in primitives})
        return function

    return register


def decomposition_for(op: Op) -> Callable[..., Any] | None:
    """Returns JAX code to import in the place of an operation, or None if the operation stays."""
    if op.name in DECOMPOSITIONS:
        return DECOMPOSITIONS[op.name](op) or on_bits(op) or widened(op)
    return on_bits(op) or widened(op) if op.name in RULES else implementation(op)


def has_built_in_rule(name: str) -> bool:
    """Returns whether a primitive has a rule of Meshcut's own, and not the user's or none."""
    return str(getattr(RULES.get(name), "__module__", "")).startswith("meshcut.")


def users_code_for(op: Op) -> list[Any]:
    """Returns what decides an operation's results and is in neither the operation, JAX nor Meshcut.

    That is a rule which the user registered, and the definition of their own primitive. A fingerprint must cover both.
    """
    code: list[Any] = []
    callbacks = tuple(filter(callable, op.params.values()))
    if op.name in RULES and not has_built_in_rule(op.name):
        bare = without_containers((RULES[op.name], callbacks))
        code += [bare, behaviour_of_rule(op, _own_rule(op))] if bare else [RULES[op.name]]
    if op.primitive is not None and not fingerprint(op.primitive).is_exact:
        parts = op.primitive.impl, lowering_of(op.primitive)
        bare = without_containers((parts, callbacks))
        code += [bare, behaviour_of_primitive(op)] if bare else parts
        for platform, lowering in accelerator_lowerings_of(op.primitive).items():
            bare = without_containers((lowering, callbacks))
            code += [bare, text] if bare and (text := behaviour_of_primitive(op, platform)) else [lowering]
        if definition := implementation(op):
            code.append(jax.make_jaxpr(definition)(*(jax.ShapeDtypeStruct(*each.type) for each in op.operands)))
    return code


def users_code_under(op: Op, rule: Rule, strategy: Strategy) -> list[Any]:
    """Returns what a user's rule computes under one strategy, if `users_code_for` may have missed some of that."""
    if not rule.lower or op.name not in RULES or has_built_in_rule(op.name):
        return []
    is_traced = without_containers((RULES[op.name], tuple(filter(callable, op.params.values()))))
    return [trace_of_rule(op, rule, strategy)] if is_traced else []


def rule_for(op: Op) -> Rule | None:
    """Returns an operation's rule, or None if it has none and is small enough to run whole on every device.

    A large operation without a rule is an error, because replicating it silently could exhaust memory or the network.
    """
    found = _own_rule(op)
    if found and not found.why_whole:
        _validate(op, found)
        if not has_built_in_rule(op.name) and _would_round_terms(op, found):
            return _without_terms(found)
        return replace(found, linear=()) if found.linear and any(map(_has_narrow_range, op.operands)) else found
    largest = max((*op.operands, *op.results), key=lambda value: value.type.bytes)
    if largest.type.bytes >= REPLICATION_LIMIT_BYTES:
        raise BadInput(
            f'{op.source} uses "{op.name}", which Meshcut has no rule for, on {largest.type} '
            f"({largest.type.bytes / 1e6:,.1f} MB). Only arrays under 1 MiB may be copied to every device.\n"
            + remedy_for(op)
        )
    return None


def remedy_for(op: Op) -> str:
    """Says what the user can do about an operation that `rule_for` finds no rule for."""
    if (found := _own_rule(op)) and found.why_whole:
        return found.why_whole
    return "Write it with other operations, or register a rule with @meshcut.rule (docs/internals/adding-a-rule.md)."


def replicated(op: Op) -> Rule:
    """Returns a rule that splits nothing, so that every device runs the whole operation."""
    return Rule([[None] * value.rank for value in op.operands], [[None] * value.rank for value in op.results])


def fallback_rule(op: Op) -> Rule:
    """Returns the rule that runs a small operation whole, when `rule_for` has found none that splits it."""
    found = _own_rule(op)
    return replace(replicated(op), lower=found.lower if found else None)


def _own_rule(op: Op) -> Rule | None:
    with applied(op.context):
        return RULES[op.name](op) if op.name in RULES else None


def _would_round_terms(op: Op, found: Rule) -> bool:
    """Returns whether a primitive must make float32 terms and cannot, as when its result is always bfloat16."""
    reduce_op = ReduceOp.SUM if found.linear else found.reduce_op
    terms = [result.type.as_terms(reduce_op) for result in op.results]
    if terms == [result.type for result in op.results]:
        return False
    wide = with_wide_terms(op, found, terms)
    if (is_rejected := rejects(wide, op, found)) or found.lower:
        return is_rejected
    try:
        with applied(op.context):
            bind = partial(op.primitive.bind, **op.primitive.get_bind_params(wide.params))
            traced = jax.make_jaxpr(bind)(*(jax.ShapeDtypeStruct(*each.type) for each in wide.operands))
    except Exception:  # The primitive is the user's, and may refuse these types in any way.
        return True
    return [(aval.shape, aval.dtype) for aval in traced.out_avals] != terms


def _without_terms(found: Rule) -> Rule:
    """Returns a rule that forbids the splits of another which would leave a result partial."""
    summed = {slot for port in found.ports[len(found.operands) :] for slot in port.partial}
    factors = {
        factor: Factor(factor.size, lambda shards: 0 if shards == 1 else math.inf) if slot in summed else factor
        for slot, factor in enumerate(found.factors)
    }

    def renamed(dim: Dim) -> Dim:
        return type(dim)(map(factors.__getitem__, dim)) if isinstance(dim, tuple) else dim and factors[dim]

    operands, results = ([list(map(renamed, dims)) for dims in side] for side in (found.operands, found.results))
    return replace(found, operands=operands, results=results, linear=())


def _has_narrow_range(value: Value) -> bool:
    """Returns whether ordinary values can overflow or underflow the type, so that a sum must be completed first."""
    return value.type.is_quantised or (not value.type.is_key and value.dtype == np.float16)


def _validate(op: Op, found: Rule) -> None:
    """Raises `BadInput` if a rule, which may be a user's, does not fit its operation."""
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
