"""Defines the rules for operations that add, drop or reorder whole dimensions. None of them communicates."""

from typing import Any

from jax import lax

from meshcut.ir import Op
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Rule, parallel
from meshcut.rules.registry import rule


@rule("broadcast_in_dim")
def broadcast(op: Op) -> Rule:
    """Splits a broadcast along any dimension of its result, so that each device makes only its own block."""
    shape = op.results[0].shape
    dims = parallel(shape)
    kept = zip(op.params["broadcast_dimensions"], op.operands[0].shape, strict=True)

    def lower(context: ShardContext, block: Any) -> Any:
        return context.apply(block, shape=context.result().block_shape, sharding=None)

    return Rule([[dims[dim] if size == shape[dim] else None for dim, size in kept]], [dims], linear=[[0]], lower=lower)


@rule("iota")
def iota(op: Op) -> Rule:
    """Splits an iota, of which each device makes the positions of its own block."""

    def lower(context: ShardContext) -> Any:
        return lax.convert_element_type(context.result().positions(op.params["dimension"]), op.results[0].dtype)

    return Rule([], [parallel(op.results[0].shape)], lower=lower)


@rule("transpose")
def transpose(op: Op) -> Rule:
    """Splits a transpose, in which each dimension keeps its sharding."""
    dims = parallel(op.operands[0].shape)
    return Rule([dims], [[dims[dim] for dim in op.params["permutation"]]], linear=[[0]])


@rule("squeeze")
def squeeze(op: Op) -> Rule:
    """Splits a squeeze along the dimensions that remain."""
    dims = parallel(op.results[0].shape)
    kept = iter(dims)
    operand = [None if dim in op.params["dimensions"] else next(kept) for dim in range(op.operands[0].rank)]
    return Rule([operand], [dims], linear=[[0]])
