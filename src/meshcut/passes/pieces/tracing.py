"""Turns a few lines of JAX into operations, for a pass that must add arithmetic of its own to a graph."""

from collections.abc import Callable, Hashable, Sequence
from typing import Any

import jax
import numpy as np
from jax.extend.core import ClosedJaxpr, Literal

from meshcut.ir import ArrayType, Op, Region, Source, Value
from meshcut.ir.build import constant, inline
from meshcut.ir.settings import Settings, applied, context_of
from meshcut.jax_compat import to_plain_jaxpr
from meshcut.rules import decomposition_for
from meshcut.rules.registry import RULES


def trace(function: Callable[..., Any], types: Sequence[ArrayType]) -> Region:
    """Returns straight-line JAX code as a region. Raises NotImplementedError for a primitive that has no rule."""
    region = Region([Value(each) for each in types], [], [])
    region.results = _add_call(function, region.params, region.ops)
    return region


def instantiate(
    code: Region, operands: Sequence[Value], source: Source, ops: list[Op], origin: Hashable = None
) -> list[Value]:
    """Inlines traced code, and attributes it to `source`. If it stands in for an operation, `origin` is that one's."""
    first = len(ops)
    results = inline(code, operands, ops)
    for position, op in enumerate(ops[first:]):
        op.source, op.origin = source, None if origin is None else (origin, position)
    return results


def call(function: Callable[..., Any], operands: Sequence[Value], source: Source, ops: list[Op]) -> Value:
    """Appends to `ops` the code of a JAX function that has one result."""
    return instantiate(trace(function, [operand.type for operand in operands]), operands, source, ops)[0]


def _add_call(
    function: Callable[..., Any], operands: Sequence[Value], ops: list[Op], context: Settings = ()
) -> list[Value]:
    arguments = [jax.ShapeDtypeStruct(*operand.type) for operand in operands]
    with applied(context):
        jaxpr = to_plain_jaxpr(jax.make_jaxpr(function)(*arguments))
    return _add_jaxpr(jaxpr, operands, ops)


def _add_jaxpr(closed: ClosedJaxpr, operands: Sequence[Value], ops: list[Op]) -> list[Value]:
    values = dict(zip(closed.jaxpr.invars, operands, strict=True))
    values.update(zip(closed.jaxpr.constvars, map(constant, closed.consts), strict=True))

    def read(atom: Any) -> Value:
        return constant(np.asarray(atom.val).astype(_type(atom).dtype)) if isinstance(atom, Literal) else values[atom]

    for equation in closed.jaxpr.eqns:
        results = [Value(_type(var)) for var in equation.outvars]
        params = {key: None if key in ("sharding", "out_sharding") else each for key, each in equation.params.items()}
        op = Op(
            equation.primitive.name, list(map(read, equation.invars)), results, params, primitive=equation.primitive
        )
        op.context = context_of(equation)
        if op.name == "jit":
            results = _add_jaxpr(equation.params["jaxpr"], op.operands, ops)
        elif op.name == "optimization_barrier":  # Only a rule's `lower` has these, and will add them again later.
            results = op.operands
        elif op.name not in RULES:
            raise NotImplementedError(op.name)
        elif simpler := decomposition_for(op):
            results = _add_call(simpler, op.operands, ops, op.context)
        else:
            ops.append(op)
        values.update(zip(equation.outvars, results, strict=True))
    return list(map(read, closed.jaxpr.outvars))


def _type(atom: Any) -> ArrayType:
    return ArrayType(tuple(map(int, atom.aval.shape)), atom.aval.dtype)
