"""Defines the rules for routed matmuls and for expert blocks (rules/routing)."""

import math
from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp

from meshcut.ir import Op, Value
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import AnyOf, Dim, Factor, Rule, parallel
from meshcut.rules.helpers.groups import DeviceGroup, all_devices
from meshcut.rules.ops.matmul import matmul_work
from meshcut.rules.registry import rule
from meshcut.rules.routing.block import Block, Runner, Strand, Strands, expert_block_p, size_of
from meshcut.rules.routing.exchange import by_all_to_all
from meshcut.rules.routing.grouping import HEADROOM, REPEAT, Arrays, Made, by_sorting, by_tiles, tile_for, where_rows
from meshcut.rules.routing.operation import ROUTED, routed_outer_p
from meshcut.sharding import ReduceOp, ceil_div

_GROUPING_PASSES = 1 + HEADROOM
"""How many times an array of rows goes through memory when it is grouped by expert, or put back in order."""


@rule(*ROUTED)
def routed_matmul(op: Op) -> Rule:
    """Splits a routed matmul like a plain one. Only the block that it becomes part of can split its experts."""
    rows, depth, columns = parallel((*op.operands[0].shape, op.results[0].shape[-1]))
    matrices = [None, columns, depth] if op.params.get("is_transposed") else [None, depth, columns]
    second, result = ([rows, columns], matrices) if op.primitive is routed_outer_p else (matrices, [rows, columns])
    work = matmul_work(op, 2 * op.operands[0].type.size * op.results[0].shape[-1])
    return Rule([[rows, depth], second, [rows]], [result], ReduceOp.SUM, work=work, keeps_operands_narrow=True)


@rule(expert_block_p)
def expert_block(op: Op) -> Rule:
    """Splits a block along its rows and its columns. The sub-axes that split its experts split its rows too."""
    block: Block = op.params["block"]
    code, strands, (rows,) = block.code, Strands(block), op.operands[0].shape
    first_matrix = 1 + block.row_arrays
    given, returned = code.params[:first_matrix], [each for each in code.results if each.rank == 2]
    sent = HEADROOM * _bytes(given + returned) / _bytes(given)
    experts = Factor(block.count, lambda shards: sent * (shards - 1) * ceil_div(block.count, shards) / block.count)
    row_dim = AnyOf((Factor(rows), experts, Factor(rows)))
    factors = {strand: factor for strand in strands.splittable if (factor := _factor(strands, strand, given))}

    def dims(value: Value) -> Sequence[Dim]:
        first = row_dim if value in (*given, *returned) else experts if value.rank == 3 else None
        return [first, *map(factors.get, strands.had(value))][: value.rank]

    def lower(context: ShardContext, *blocks: jax.Array) -> list[jax.Array]:
        sub_axes = {strand: context.sub_axes(factor) for strand, factor in factors.items() if context.sub_axes(factor)}
        runner = Runner(context, strands, sub_axes, blocks[first_matrix + block.matrices :])
        group = DeviceGroup(context, context.sub_axes(experts))
        made = _run(runner, group, blocks[0], blocks[1:first_matrix], blocks[first_matrix:][: block.matrices])
        return list(map(partial(_as_planned, runner), range(len(code.results)), (*made.rows, *made.sums)))

    # The matmuls read and write their rows, and the elementwise kernels between them do so once more.
    inner = [x for matmul in block.matmuls for x in (*matmul.operands, *matmul.results) if x.rank == 2]
    inner += [each for each in dict.fromkeys(inner) if each not in (*given, *returned)]
    passes = _GROUPING_PASSES + HEADROOM * _bytes(inner) / _bytes(given + returned)
    uses, values = code.users(), (*code.params, *code.results)
    touched = {port: passes if x in (*given, *returned) else len(uses[x]) for port, x in enumerate(values)}
    works = [strands.rules[matmul].work for matmul in block.matmuls]
    return Rule(
        list(map(dims, code.params)),
        list(map(dims, code.results)),
        ReduceOp.SUM,
        work=works[0]._replace(amount=HEADROOM * math.fsum(each.amount for each in works)),
        lower=lower,
        keeps_operands_narrow=True,
        touched=touched,
        travelling_operands=first_matrix,
    )


def _bytes(values: list[Value]) -> int:
    return sum(value.type.bytes for value in values)


def _factor(strands: Strands, strand: Strand, given: list[Value]) -> Factor | None:
    """Returns a strand's factor, which prices the sums that are completed inside the block, if it can have one."""
    if not all(each.type.is_summable or strand in strands.had(each) for each in strands.block.code.results):
        return None
    completed = [each for each in strands.completed if strand in strands.partial[each]]
    if not completed:
        return Factor(size_of(strand))
    if not (given_bytes := _bytes([each for each in given if strand in strands.had(each)])):
        return None
    fraction = HEADROOM * sum(each.type.as_terms().bytes for each in completed) / given_bytes
    return Factor(size_of(strand), lambda shards: 2 * (shards - 1) * fraction)


def _run(runner: Runner, group: DeviceGroup, experts: jax.Array, rows: Arrays, matrices: Arrays) -> Made:
    context, block = runner.context, runner.strands.block
    own, tile = ceil_div(block.count, group.size), tile_for(len(experts) * group.size / block.count)
    experts = jnp.where(experts < block.count, context.operand(0).mask(experts, [0], -1), -1)

    def in_step(count: jax.Array, *loop: Any) -> Any:
        return context.repeat(all_devices(context).all_reduce(count, ReduceOp.MAX), *loop)

    def on_own_experts(experts: jax.Array, rows: Arrays) -> Made:
        if kernel := context.kernel("ragged_dot_general"):
            return by_sorting(kernel, runner, experts, own, rows, matrices)
        communicates = any(runner.summing(each).size > 1 for each in runner.strands.completed)
        return by_tiles(runner, experts, own, rows, matrices, tile, in_step if communicates else REPEAT)

    def zeros(x: jax.Array, other: jax.Array, is_transposed: bool = False, **params: Any) -> jax.Array:
        return jnp.zeros((len(x), other.shape[-1 - is_transposed]), params["preferred_element_type"])

    if group.size > 1:
        made = by_all_to_all(group, on_own_experts, experts, block.count, rows)
    else:
        made = on_own_experts(experts, rows)
    # For a row that has no expert the matmuls give zeros, but what follows them need not.
    idle = replace(runner, has_zero_terms=True)(zeros, rows, matrices)
    return made._replace(rows=list(map(partial(where_rows, experts >= 0), made.rows, idle.rows)))


def _as_planned(runner: Runner, port: int, x: jax.Array) -> jax.Array:
    """A result that lacks a split factor counts as partial. If several devices have the same term, one keeps it."""
    context, value = runner.context, runner.strands.block.code.results[port]
    known = {*runner.strands.had(value), *runner.strands.partial[value]}
    copies = DeviceGroup(context, sum((each for strand, each in runner.sub_axes.items() if strand not in known), ()))
    x = x.astype(context.op.results[port].dtype)
    return jnp.where(copies.member == 0, x, jnp.zeros_like(x)) if copies.size > 1 else x
