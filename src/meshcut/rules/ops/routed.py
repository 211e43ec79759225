"""Defines the rules for routed matmuls and for expert blocks (rules/routing)."""

import math
from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp

from meshcut.hardware.target import KERNEL_HEADROOM, LOOP_HEADROOM, Work, WorkKind
from meshcut.ir import Op, Value
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import AnyOf, Dim, Factor, Rule, parallel
from meshcut.rules.helpers.groups import DeviceGroup, all_devices
from meshcut.rules.ops.matmul import matmul_work
from meshcut.rules.registry import rule
from meshcut.rules.routing.block import Block, Runner, Strand, Strands, expert_block_p, size_of
from meshcut.rules.routing.exchange import HEADROOM, PRICED_SKEW, Exchange
from meshcut.rules.routing.grouping import (
    REPEAT,
    Arrays,
    Made,
    by_aligned_tiles,
    by_sorting,
    by_tiles,
    tile_for,
    where_rows,
)
from meshcut.rules.routing.operation import ROUTED, routed_outer_p, suits_kernel
from meshcut.sharding import ReduceOp, ceil_div, num_shards


@rule(*ROUTED)
def routed_matmul(op: Op) -> Rule:
    """Splits a routed matmul like a plain one. Only the block that it becomes part of can split its experts."""
    rows, depth, columns = parallel((*op.operands[0].shape, op.results[0].shape[-1]))
    matrices = [None, columns, depth] if op.params.get("is_transposed") else [None, depth, columns]
    second, result = ([rows, columns], matrices) if op.primitive is routed_outer_p else (matrices, [rows, columns])
    work = matmul_work(op, _flops(op))
    return Rule([[rows, depth], second, [rows]], [result], ReduceOp.SUM, work=work, keeps_operands_narrow=True)


@rule(expert_block_p)
def expert_block(op: Op) -> Rule:
    """Splits a block along its rows and its columns. The sub-axes that split its experts split its rows too."""
    block: Block = op.params["block"]
    code, strands, (rows,) = block.code, Strands(block), op.operands[0].shape
    first_matrix = 1 + block.row_arrays
    given, returned = code.params[:first_matrix], [each for each in code.results if each.rank == 2]
    experts = Factor(block.count, partial(_sent_fraction, block, given, returned))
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
    # Grouping an array of rows, or putting it back in order, reads it and writes it.
    headroom = KERNEL_HEADROOM if all(map(suits_kernel, block.matmuls)) else LOOP_HEADROOM
    passes = 1 + headroom + headroom * _bytes(inner) / _bytes(given + returned)
    uses, values = code.users(), (*code.params, *code.results)
    touched = {port: passes if x in (*given, *returned) else len(uses[x]) for port, x in enumerate(values)}
    # Rows are held as they arrive and again in their groups. The last layer's sums are still on their way.
    scratch = [port for port, x in enumerate(values) for _ in range(2 if x in given else x in code.results)]
    return Rule(
        list(map(dims, code.params)),
        list(map(dims, code.results)),
        ReduceOp.SUM,
        work=routed_work(block.matmuls),
        lower=lower,
        keeps_operands_narrow=True,
        touched=touched,
        scratch=scratch,
        travelling_operands=first_matrix,
    )


def _sent_fraction(block: Block, given: list[Value], returned: list[Value], shards: int) -> float:
    """Prices expert parallelism under an uneven load, which later rounds or lent experts meet, whichever send less.

    The lending's part is exact if no other devices split the rows, and is too low if some do.
    """
    rows_bytes: float = HEADROOM * _bytes(given + returned) * ceil_div(block.count, shards) / block.count
    sums = [each.type.as_terms() for each in block.code.results if each.rank == 3]
    lent_bytes = sum(each.bytes for each in (*(x.type for x in block.code.params if x.rank == 3), *sums)) / block.count
    uneven_bytes = min(2 * PRICED_SKEW * lent_bytes, (PRICED_SKEW - 1) * rows_bytes)
    return float((shards - 1) * (rows_bytes + uneven_bytes) / _bytes(given))


def routed_work(matmuls: Sequence[Op]) -> Work:
    """Returns the work of some routed matmuls, with their empty slots and the uneven load that is left."""
    flops = sum(map(_flops, matmuls))
    if all(map(suits_kernel, matmuls)):
        return Work(flops, WorkKind.GROUPED_FLOP)
    return matmul_work(matmuls[0], LOOP_HEADROOM * flops)


def _flops(matmul: Op) -> int:
    return 2 * matmul.operands[0].type.size * matmul.results[0].shape[-1]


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
    tile = tile_for(len(experts) * group.size / block.count)
    experts = jnp.where(experts < block.count, context.operand(0).mask(experts, [0], -1), -1)

    def in_step(count: jax.Array, *loop: Any) -> Any:
        return context.repeat(all_devices(context).all_reduce(count, ReduceOp.MAX), *loop)

    communicates = any(runner.summing(each).size > 1 for each in runner.strands.completed)
    repeat = in_step if communicates else REPEAT

    def run(experts: jax.Array, count: int, rows: Arrays, matrices: Arrays) -> Made:
        if kernel := context.kernel("ragged_dot_general"):
            return by_sorting(kernel, runner, experts, count, rows, matrices)
        if all(map(suits_kernel, block.matmuls)) and (kernel := context.kernel("grouped")):
            return by_aligned_tiles(kernel, runner, experts, count, rows, matrices)
        return by_tiles(runner, experts, count, rows, matrices, tile, repeat)

    def zeros(x: jax.Array, other: jax.Array, is_transposed: bool = False, **params: Any) -> jax.Array:
        return jnp.zeros((len(x), other.shape[-1 - is_transposed]), params["preferred_element_type"])

    if group.size > 1:
        made = Exchange(group, run, repeat, block.count, matrices, _lending_rows(runner))(experts, rows)
    else:
        made = run(experts, block.count, rows, matrices)
    # For a row that has no expert the matmuls give zeros, but what follows them need not.
    idle = replace(runner, has_zero_terms=True)(zeros, rows, matrices)
    return made._replace(rows=list(map(partial(where_rows, experts >= 0), made.rows, idle.rows)))


def _lending_rows(runner: Runner) -> float:
    """Returns the number of rows in later rounds that take as long as lending one expert.

    A lent matrix, or a sum, travels twice. A row travels once, and all devices wait for its arithmetic.
    """
    context, block = runner.context, runner.strands.block

    def item_bytes(rank: int) -> int:
        ports = zip((*block.code.params, *block.code.results), context.rule.ports, strict=True)
        shapes = ((x, port.sharding(context.strategy).block_shape(x.shape)) for x, port in ports if x.rank == rank)
        return sum(math.prod(shape[1:]) * (x.type.as_terms() if x in sums else x).dtype.itemsize for x, shape in shapes)

    sums = [each for each in block.code.results if each.rank == 3]
    shares = block.code.params[0].type.size * math.prod(map(num_shards, runner.sub_axes.values()))
    row_flops = sum(map(_flops, block.matmuls)) / max(shares, 1)
    return 2 * item_bytes(3) / max(item_bytes(2) + row_flops / context.flops_per_sent_byte, 1)


def _as_planned(runner: Runner, port: int, x: jax.Array) -> jax.Array:
    """A result that lacks a split factor counts as partial. If several devices have the same term, one keeps it."""
    context, value = runner.context, runner.strands.block.code.results[port]
    known = {*runner.strands.had(value), *runner.strands.partial[value]}
    copies = DeviceGroup(context, sum((each for strand, each in runner.sub_axes.items() if strand not in known), ()))
    x = x.astype(context.op.results[port].dtype)
    return jnp.where(copies.member == 0, x, jnp.zeros_like(x)) if copies.size > 1 else x
