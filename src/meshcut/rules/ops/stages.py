"""Defines the rules for the operations that pipeline stages add to a graph (passes/stages/).

Inside a pipeline, an array that differs from stage to stage has a *stage dimension*. The planner splits that dimension
over the stages' sub-axes, so a block normally has one position along it. Any other split gives the same results.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.ir import ArrayType, Op, Value
from meshcut.rules.context import COMBINE, ShardContext
from meshcut.rules.factors import Dim, Rule, StageFactor, parallel
from meshcut.rules.helpers.groups import DeviceGroup
from meshcut.rules.registry import fallback_rule, rule, rule_for
from meshcut.sharding import ReduceOp, Sharding, Transfer, Window, num_shards

EXPOSED_FRACTION = 0.4
"""The part of its bytes' time that an open chain's traffic costs. It is hidden, but takes the devices' own time."""


class PerStage(NamedTuple):
    """What a "per_stage" operation stores under that key, beside the parameters of the operation that it wraps."""

    name: str
    """The name of the wrapped operation."""
    stage_dims: tuple[int | None, ...]
    """The stage dimension of each operand, or None if all stages read the same array. Results have it first."""


@rule("per_stage")
def per_stage(op: Op) -> Rule:
    """Splits an operation that every stage applies to its own arrays, as the wrapped operation's rule would.

    This is `vmap` for rules. Unlike `vmap`, it needs no batching rule, and leaves each device the very same kernel.
    """
    stage_dims, stage = op.params["per_stage"].stage_dims, StageFactor(op.results[0].shape[0])
    inner = replace(
        op,
        name=op.params["per_stage"].name,
        operands=list(map(in_one_stage, op.operands, stage_dims)),
        results=[in_one_stage(result, 0) for result in op.results],
        params={key: value for key, value in op.params.items() if key != "per_stage"},
    )
    inner_rule = rule_for(inner) or fallback_rule(inner)

    def with_stage(dims: Sequence[Dim], dim: int | None) -> Sequence[Dim]:
        return dims if dim is None else [*dims[:dim], stage, *dims[dim:]]

    def lower(context: ShardContext, *blocks: jax.Array) -> list[jax.Array]:
        stages = DeviceGroup(context, context.strategy[0])
        own = replace(context, op=inner, rule=inner_rule, strategy=context.strategy[1:])
        own = replace(own, transfer=partial(_transfer_in_stage, stages), repeat=partial(_repeat_in_all, stages))
        made = [
            own.run([each if dim is None else _at(each, n, dim) for each, dim in zip(blocks, stage_dims, strict=True)])
            for n in range(context.result().block_shape[0])
        ]
        return [_stacked(results) for results in zip(*made, strict=True)]

    return replace(
        inner_rule,
        operands=list(map(with_stage, inner_rule.operands, stage_dims)),
        results=[with_stage(dims, 0) for dims in inner_rule.results],
        work=inner_rule.work._replace(amount=stage.size * inner_rule.work.amount),
        lower=lower,
        keeps_operands_narrow=True,  # The wrapped operation casts them if it must.
    )


def in_one_stage(value: Value, dim: int | None) -> Value:
    return value if dim is None else Value(ArrayType((*value.shape[:dim], *value.shape[dim + 1 :]), value.dtype))


def _at(block: jax.Array, position: int, dim: int = 0) -> jax.Array:
    """Returns one stage's part of a block. A lone stage needs only a reshape, so a matmul can read it in place."""
    if block.shape[dim] == 1:
        return lax.squeeze(block, (dim,))
    return lax.index_in_dim(block, position, dim, keepdims=False)


def _stacked(arrays: Sequence[jax.Array]) -> jax.Array:
    return lax.concatenate([lax.reshape(jnp.asarray(each), (1, *each.shape)) for each in arrays], 0)


def _transfer_in_stage(stages: DeviceGroup, transfer: Transfer, block: jax.Array) -> jax.Array:
    """Adds the stage dimension to a rule's own transfer, which would otherwise take other stages for replicas."""

    def with_stage(sharding: Sharding) -> Sharding:
        return replace(sharding, dims=(stages.sub_axes, *sharding.dims))

    shape, windows = (num_shards(stages.sub_axes), *transfer.shape), transfer.windows and (None, *transfer.windows)
    staged = Transfer(shape, with_stage(transfer.source), with_stage(transfer.destination), windows)
    return _at(stages.context.transfer(staged, _stacked([block])), 0)


def _repeat_in_all(stages: DeviceGroup, count: Any, body: Callable[..., Any], state: Any) -> Any:
    """Makes every stage take as many trips as the one that needs most, and drops what the extra ones compute."""

    def trip(number: jax.Array, before: Any) -> Any:
        return jax.tree.map(partial(lax.select, number < count), body(number, before), before)

    return stages.context.repeat(stages.all_reduce(jnp.asarray(count, np.int32), ReduceOp.MAX), trip, state)


@rule("read_row")
def read_row(op: Op) -> Rule:
    """Splits `read_row(stack, row)`, in which each stage reads `stack[stage, row[stage]]`."""
    stages, rows, *shape = op.operands[0].shape
    stage, dims = StageFactor(stages), parallel(shape)

    def lower(context: ShardContext, stack: jax.Array, row: jax.Array) -> jax.Array:
        return lax.concatenate([_at(_row(stack, n, row[n]), 0, 1) for n in range(len(stack))], 0)

    return Rule([[stage, None, *dims], [stage]], [[stage, *dims]], linear=[[0]], lower=lower, touched={0: 1 / rows})


@rule("update_row")
def update_row(op: Op) -> Rule:
    """Splits `update_row(stack, row, is_wanted, new)`, in which each stage for which it is wanted changes one row.

    The row is combined with `new` by the parameter `reduce_op`, or replaced by it if that is None. An unwanted `new` is
    dropped by selection, so it may hold NaN.
    """
    stages, rows, *shape = op.operands[0].shape
    stage, dims, reduce_op = StageFactor(stages), parallel(shape), op.params["reduce_op"]

    def lower(context: ShardContext, stack: jax.Array, row: jax.Array, is_wanted: jax.Array, new: jax.Array) -> Any:
        for n in range(len(stack)):
            own, updated, wanted = row[n], lax.reshape(_at(new, n), (1, 1, *stack.shape[2:])), is_wanted[n]
            if reduce_op and (apart := context.kernel("apart")):
                # A GPU would else add inside the matmul, which takes two copies of the old row and one of the new.
                own, updated, wanted = map(apart, (own, updated, wanted))
            old = _row(stack, n, own)
            if reduce_op:
                updated = COMBINE[reduce_op](old, updated)
            updated = lax.select(wanted, updated, old)
            stack = lax.dynamic_update_slice(stack, updated, _corner(stack, n, own), allow_negative_indices=False)
        return stack

    return Rule(
        [[stage, None, *dims], [stage], [stage], [stage, *dims]],
        [[stage, None, *dims]],
        linear=[[0, 3]] if reduce_op is ReduceOp.SUM else [],
        lower=lower,
        touched={0: 1 / rows if reduce_op else 0, 4: 1 / rows},
        is_in_place=True,
    )


def _corner(stack: jax.Array, stage: int, row: jax.Array) -> list[Any]:
    return [np.int32(stage), row, *[np.int32(0)] * (stack.ndim - 2)]


def _row(stack: jax.Array, stage: int, row: jax.Array) -> jax.Array:
    return lax.dynamic_slice(stack, _corner(stack, stage, row), (1, 1, *stack.shape[2:]), allow_negative_indices=False)


@rule("unless_idle")
def unless_idle(op: Op) -> Rule:
    """Splits `unless_idle(x, is_busy)`, which is `x` in the stages that are busy, and may hold anything in the others.

    It marks a loop over layers that an idle stage need not run at all (spmd/idle_stages.py).
    """
    stages, *shape = op.results[0].shape
    dims = [stage := StageFactor(stages), *parallel(shape)]
    return Rule([dims, [stage]], [dims], lower=lambda _context, block, _is_busy: block, touched={0: 0, 2: 0})


@rule("hop")
def hop(op: Op) -> Rule:
    """Splits the operation that hands each stage's array to the next stage, or to the previous if `step` is -1.

    Unless `is_ring` is set, nothing goes round from one end to the other, and the stage there is left with anything.
    As slices and a concatenation, it would become two all-to-alls.
    """
    (stages, *shape), step = op.results[0].shape, op.params["step"]
    dims = [_sending(op, stages, lambda shards: math.inf if stages % shards else shards / stages), *parallel(shape)]

    def lower(context: ShardContext, block: jax.Array) -> jax.Array:
        size = len(block)
        if size == stages:
            arrived = block[-1:] if step > 0 else block[:1]
        else:
            starts = np.arange(0, stages, size) + (-1 if step > 0 else size)
            window = Window(tuple(starts % stages if op.params["is_ring"] else starts), 1)
            arrived = context.fetch(context.operand(), block, {0: window})
        return lax.concatenate([arrived, block[:-1]] if step > 0 else [block[1:], arrived], 0)

    return Rule([dims], [dims], lower=lower)


@rule("to_stage")
def to_stage(op: Op) -> Rule:
    """Splits the operation that gives all the microbatches to one stage. The other stages get anything.

    The microbatches start out dealt to the stages, so it is a gather to one receiver.
    """
    stages, _, *shape = op.results[0].shape
    stage, dims = _sending(op, stages, lambda shards: shards - 1), parallel(shape)

    def lower(context: ShardContext, block: jax.Array) -> jax.Array:
        spread, staged, block = context.operand(), context.result(), _stacked([block])
        if staged.num_shards(0) > 1:
            receiver = op.params["stage"] // staged.block_shape[0]
            window = Window(tuple(each - receiver for each in range(staged.num_shards(0))), 1)
            source = replace(spread.sharding, dims=((), *spread.sharding.dims))
            block = context.transfer(_with_window((1, *spread.shape), source, staged.sharding, window), block)
        return lax.broadcast(_at(block, 0), staged.block_shape[:1])

    return Rule([[stage, *dims]], [[stage, None, *dims]], lower=lower)


@rule("from_stage")
def from_stage(op: Op) -> Rule:
    """Splits the operation that takes one stage's microbatches, and deals them to all the stages: a scatter."""
    stages, _, *shape = op.operands[0].shape
    stage, dims = _sending(op, stages, lambda shards: 1 - 1 / shards), parallel(shape)

    def lower(context: ShardContext, block: jax.Array) -> jax.Array:
        staged, spread = context.operand(), context.result()
        sender, position = divmod(op.params["stage"], len(block))
        block = block[position : position + 1]
        if (senders := staged.num_shards(0)) > 1:
            destination = replace(spread.sharding, dims=((), *spread.sharding.dims))
            transfer = _with_window((senders, *spread.shape), staged.sharding, destination, Window((sender,), 1))
            block = context.transfer(transfer, block)
        return _at(block, 0)

    return Rule([[stage, None, *dims]], [[stage, *dims]], lower=lower)


def _sending(op: Op, stages: int, comm_fraction: Callable[[int], float]) -> StageFactor:
    if op.params["is_ring"]:
        return StageFactor(stages, comm_fraction)
    return StageFactor(stages, lambda shards: EXPOSED_FRACTION * comm_fraction(shards), is_overlapped=True)


def _with_window(shape: tuple[int, ...], source: Sharding, destination: Sharding, stages: Window) -> Transfer:
    return Transfer(shape, source, destination, (stages, *[None] * (len(shape) - 1)))
