"""Turns a few lines of JAX into operations, for a pass that must add arithmetic of its own to a graph."""

from collections.abc import Callable, Hashable, Sequence
from typing import Any

from meshcut.ir import ArrayType, Op, Region, Source, Value
from meshcut.ir.build import inline
from meshcut.ir.jaxprs import jaxpr_of, read_jaxpr
from meshcut.rules import decomposition_for
from meshcut.rules.registry import RULES


def trace(function: Callable[..., Any], types: Sequence[ArrayType]) -> Region:
    """Returns straight-line JAX code as a region. Raises NotImplementedError for a primitive that has no rule."""
    region = Region([Value(each) for each in types], [], [])

    def add(op: Op, equation: Any) -> list[Value]:
        if op.name == "jit":
            return read_jaxpr(op.params["jaxpr"], op.operands, add)
        if op.name == "optimization_barrier":  # Only a rule's `lower` has these, and will add them again later.
            return op.operands
        if op.name not in RULES:
            raise NotImplementedError(op.name)
        if simpler := decomposition_for(op):
            return read_jaxpr(jaxpr_of(simpler, op.operands, op.context), op.operands, add)
        region.ops.append(op)
        return op.results

    region.results = read_jaxpr(jaxpr_of(function, region.params), region.params, add)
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
