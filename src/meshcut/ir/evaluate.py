"""Runs a graph with plain JAX on one device, with no planner, partitioner or backend in between."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import jax.numpy as jnp
from jax import lax

from meshcut.ir.control_flow import Cond, Identity, Scan, While
from meshcut.ir.graph import Op, Region, Value
from meshcut.ir.settings import applied

Apply = Callable[[Op, list[Any]], Sequence[Any]]


def bind(op: Op, operands: list[Any]) -> Sequence[Any]:
    """Applies an operation that is one of JAX's primitives."""
    with applied(op.context):
        results = op.primitive.bind(*operands, **op.primitive.get_bind_params(op.params))
    return list(results) if op.primitive.multiple_results else [results]


def evaluate(region: Region, *arguments: Any, apply: Apply = bind) -> list[Any]:
    """Returns the region's results. Call it under `jax.jit`. `apply` gets each operation that is not control flow."""
    arrays = dict(zip(region.params, arguments, strict=True))

    def read(values: list[Value]) -> list[Any]:
        return [arrays[value] if value.constant is None else jnp.asarray(value.constant) for value in values]

    for op in region.ops:
        arrays.update(zip(op.results, _run(op, read(op.operands), apply), strict=True))
    return read(region.results)


def _run(op: Op, operands: list[Any], apply: Apply) -> Sequence[Any]:
    inner = partial(evaluate, apply=apply)
    match op:
        case Scan():
            consts, initial, stacks = op.split_operands(operands)

            def trip(carries: Any, rows: Any) -> Any:
                return op.split_results(inner(op.body, *consts, *carries, *rows))

            finals, outputs = lax.scan(trip, initial, stacks, op.length, op.reverse)
            return [*finals, *outputs]
        case While():
            consts, initial, _ = op.split_operands(operands)
            return lax.while_loop(
                lambda carries: inner(op.test, *consts, *carries)[0],
                lambda carries: inner(op.body, *consts, *carries),
                initial,
            )
        case Cond():
            return list(lax.switch(operands[0], [partial(inner, region, *operands[1:]) for region in op.regions]))
        case Identity():
            return operands
    return apply(op, operands)
