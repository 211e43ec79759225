"""Runs a graph with plain JAX on one device, including the operations that pipelining adds."""

from dataclasses import replace
from functools import partial
from typing import Any

import jax.numpy as jnp
from jax import lax

from meshcut.ir import Op, Region
from meshcut.ir.evaluate import bind, evaluate
from meshcut.rules.context import COMBINE
from meshcut.sharding import ReduceOp


def interpret(region: Region, *arguments: Any) -> list[Any]:
    """Returns the region's results. Call it under `jax.jit`."""
    return evaluate(region, *arguments, apply=_apply)


def _apply(op: Op, operands: list[Any]) -> list[Any]:
    match op:
        case Op(name="per_stage"):
            params = dict(op.params)
            name, dims = params.pop("per_stage")
            inner, stages = replace(op, name=name, params=params), range(op.results[0].shape[0])
            made = [_apply(inner, list(map(partial(_of_stage, stage), operands, dims))) for stage in stages]
            return [jnp.stack(results) for results in zip(*made, strict=True)]
        case Op(name="read_row"):
            return [jnp.stack([stack[row] for stack, row in zip(*operands, strict=True)])]
        case Op(name="update_row"):
            return [jnp.stack([_updated(*each, op.params["reduce_op"]) for each in zip(*operands, strict=True)])]
        case Op(name="hop"):
            senders = jnp.arange(len(operands[0])) - op.params["step"]
            return [operands[0][senders % len(senders) if op.params["is_ring"] else senders.clip(0, len(senders) - 1)]]
        case Op(name="unless_idle"):
            return operands[:1]
        case Op(name="to_stage"):
            return [jnp.broadcast_to(operands[0], op.results[0].shape)]
        case Op(name="from_stage"):
            return [operands[0][op.params["stage"]]]
    return bind(op, operands)


def _of_stage(stage: int, array: Any, dim: int | None) -> Any:
    return array if dim is None else lax.index_in_dim(array, stage, dim, keepdims=False)


def _updated(stack: Any, row: Any, is_wanted: Any, new: Any, reduce_op: ReduceOp | None) -> Any:
    new = COMBINE[reduce_op](stack[row], new.astype(stack.dtype)) if reduce_op else new
    return lax.select(is_wanted, lax.dynamic_update_index_in_dim(stack, new, row, 0), stack)
