"""Runs a graph with plain JAX on one device, with no planner, partitioner or backend in between."""

from typing import Any

import jax.numpy as jnp
from jax import lax

from meshcut.ir import Cond, Identity, Op, Region, Scan, While


def interpret(region: Region, *arguments: Any) -> list[Any]:
    """Returns the region's results. Call it under `jax.jit`."""
    arrays = dict(zip(region.params, arguments, strict=True))

    def read(values):
        return [arrays[value] if value.constant is None else jnp.asarray(value.constant) for value in values]

    for op in region.ops:
        arrays.update(zip(op.results, _apply(op, read(op.operands)), strict=True))
    return read(region.results)


def _apply(op: Op, operands: list[Any]) -> list[Any]:
    match op:
        case Scan():
            consts, initial, stacks = op.split_operands(operands)

            def trip(carries, rows):
                return op.split_results(interpret(op.body, *consts, *carries, *rows))

            finals, outputs = lax.scan(trip, initial, stacks, op.length, op.reverse)
            return [*finals, *outputs]
        case While():
            consts, initial, _ = op.split_operands(operands)
            return lax.while_loop(
                lambda carries: interpret(op.test, *consts, *carries)[0],
                lambda carries: interpret(op.body, *consts, *carries),
                initial,
            )
        case Cond():
            return lax.switch(operands[0], [lambda r=region: interpret(r, *operands[1:]) for region in op.regions])
        case Identity():
            return operands
    results = op.primitive.bind(*operands, **op.primitive.get_bind_params(op.params))
    return results if op.primitive.multiple_results else [results]
