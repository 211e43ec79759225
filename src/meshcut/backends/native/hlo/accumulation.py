"""Finds a matmul whose result is written or added to one row of a stack, so that the kernel can do that in place.

A pipeline adds each microbatch's weight gradients to its totals in this way (`update_row` in rules/ops/stages.py):

    old = dynamic_slice(totals, row)
    totals = dynamic_update_slice(totals, select(is_wanted, old + dot(x, dy), old), row)

With small microbatches, writing the product and reading it again would take about as long as computing it.
"""

from __future__ import annotations

import math
from collections.abc import Iterable
from typing import Any, NamedTuple

from jax.extend.mlir import ir
from jax.extend.mlir.dialects import stablehlo

from meshcut.backends import mlir
from meshcut.backends.native.hlo import views


class RowTotal(NamedTuple):
    """The operations that add a result to a row."""

    chain: list[ir.Operation]
    """Those from the result to the updated stack. Each is the only user of the one before."""
    stack: ir.Value[Any]
    old: ir.Value[Any]
    is_wanted: ir.Value[Any]

    def start(self) -> ir.Value[Any]:
        """Inserts code for the row's first element. That is -1 if the update is not wanted, and the kernel skips it."""
        return stablehlo.select(self.is_wanted, views.view_of(self.old, slices=True).start, mlir.index(-1))


def row_total(dot: ir.Operation, result: ir.Value[Any]) -> RowTotal | None:
    """Matches the users of a dot's result. If they match, the code that picks the row is moved ahead of the dot."""
    chain = []
    while reshape := mlir.only_user(result, "stablehlo.reshape"):
        chain.append(reshape)
        result = reshape.result
    term = result
    for name in ("add", "select", "dynamic_update_slice"):
        if not (user := mlir.only_user(result, f"stablehlo.{name}")) or user.block != dot.block:
            return None
        chain.append(user)
        result = user.result
    add, select, update = chain[-3:]
    (is_wanted, _, unchanged), (stack, row, *corner) = select.operands, update.operands
    old = mlir.producer(unchanged, "stablehlo.dynamic_slice")
    if not old or list(add.operands) != [unchanged, term] or _known(old.operands) != _known([stack, *corner]):
        return None
    fits = row == select.result and stack.owner == dot.block and not mlir.shape(is_wanted) and _is_contiguous(old)
    is_wide = isinstance(mlir.element(stack), ir.F32Type | ir.F64Type)
    if fits and is_wide and all(_hoist(each, dot) for each in (is_wanted, *corner)):
        return RowTotal(chain, stack, unchanged, is_wanted)
    return None


class StackedRow(NamedTuple):
    """The operations that write a result to a row of a loop's stack, which nothing else in the loop touches."""

    chain: list[ir.Operation]
    """Those from the result to the updated stack. Each after the first is the only user of the one before."""

    def row_of(self, stack: ir.Value[Any]) -> ir.Value[Any]:
        """Inserts code that reads the row from a version of the stack."""
        _, row, *corner = self.chain[-1].operands
        return stablehlo.dynamic_slice(stack, corner, mlir.shape(row))


def stacked_row(dot: ir.Operation, result: ir.Value[Any]) -> StackedRow | None:
    """Matches a scan that keeps a dot's result for its gradient. The code that picks the row moves ahead of the dot."""
    for widen in mlir.users(result):
        is_row = widen.name in ("stablehlo.broadcast_in_dim", "stablehlo.reshape")
        if not is_row or mlir.shape(widen.result) != (1, *mlir.shape(result)):
            continue
        dims = mlir.integers(widen, "broadcast_dimensions") if widen.name != "stablehlo.reshape" else []
        update = mlir.only_user(widen.result, "stablehlo.dynamic_update_slice")
        if not update or list(dims) != sorted(dims) or not mlir.only_user(update.result, "stablehlo.return"):
            continue
        stack, _, *corner = update.operands
        is_own = stack.owner == dot.block == update.block and len(mlir.users(stack)) == 1
        if is_own and mlir.shape(stack)[1:] == mlir.shape(result) and all(_hoist(each, dot) for each in corner):
            return StackedRow([widen, update])
    return None


def _known(values: Iterable[ir.Value[Any]]) -> list[ir.Value[Any] | int]:
    """Replaces constants by their numbers, since each use may have a constant of its own."""
    return [value if (number := mlir.constant(value)) is None else number for value in values]


def _is_contiguous(read: ir.Operation) -> bool:
    whole, part = mlir.shape(read.operands[0]), mlir.shape(read.result)
    return all(whole[dim] == part[dim] or math.prod(part[:dim]) == 1 for dim in range(len(part)))


def _hoist(value: ir.Value[Any], before: ir.Operation) -> bool:
    """Moves the slices and reshapes that lead to a value ahead of an operation. Returns whether that is enough."""
    if isinstance(value.owner, ir.Block):
        return True
    op = value.owner.operation
    if op.block != before.block or op.is_before_in_block(before):
        return True
    is_view = op.name in ("stablehlo.constant", "stablehlo.reshape", "stablehlo.slice")
    if can_move := is_view and all(_hoist(operand, before) for operand in op.operands):
        op.move_before(before)
    return can_move
