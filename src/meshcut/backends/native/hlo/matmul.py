"""Replaces every dot with a call of the contraction kernel, and folds in the slices, transposes and adds around it."""

import math

from jax.extend.mlir import ir
from jax.extend.mlir.dialects import stablehlo

from meshcut.backends import mlir
from meshcut.backends.kernels_version import revision
from meshcut.backends.native.contraction import Contraction, Pair, count, dot_contraction
from meshcut.backends.native.hlo import contract, views
from meshcut.backends.native.hlo.accumulation import row_total, stacked_row
from meshcut.backends.native.hlo.copies import MIN_ELEMENTS

MIN_MULTIPLIES = 512
"""This is the number of multiplies in one matrix of a batch below which the kernel's set-up takes most of its time."""
MIN_STREAMED = 1 << 16
"""XLA would transpose a matrix of this many elements before it multiplied a vector with it, ten times as slowly."""


def replace_dots(module: ir.Module, fewest_multiplies: int = 0) -> None:
    """Replaces each `dot_general`. One that is too small or too thin for the kernel becomes a multiply and a sum."""
    for op in mlir.operations(module, "stablehlo.dot_general"):
        if _multiplies(op) < fewest_multiplies:
            continue
        with ir.InsertionPoint(op):
            if any(mlir.size(operand) == 0 for operand in op.operands):
                mlir.replace(op, [mlir.zeros(mlir.shape(op.result), mlir.element(op.result))])
            else:
                _replace(op)


def _multiplies(op: ir.Operation) -> int:
    contracted = stablehlo.DotDimensionNumbers(op.attributes["dot_dimension_numbers"]).lhs_contracting_dimensions
    return mlir.size(op.result) * math.prod(mlir.shape(op.operands[0])[dim] for dim in contracted)


def _replace(op: ir.Operation) -> None:
    numbers = stablehlo.DotDimensionNumbers(op.attributes["dot_dimension_numbers"])
    contracted = numbers.lhs_contracting_dimensions, numbers.rhs_contracting_dimensions
    batch = numbers.lhs_batching_dimensions, numbers.rhs_batching_dimensions
    lhs_kind, rhs_kind, kind = (mlir.element(value) for value in (*op.operands, op.result))
    as_they_are = lhs_kind == rhs_kind == contract.kernel_types(lhs_kind, rhs_kind, kind)[0]
    lhs, rhs = (views.view_of(operand, slices=as_they_are) for operand in op.operands)
    transposes, out = views.output_transposes(op)
    contraction = dot_contraction(lhs.elements, rhs.elements, out.strides, contracted, batch)
    if _is_better_fused(contraction):
        return mlir.replace(op, [_multiply_and_sum(op, contracted, batch)])

    absorbed = [op, *transposes]
    last = absorbed[-1].result
    if total := row_total(op, last):
        summed = contract.multiply(lhs, rhs, contraction, mlir.shape(total.stack), kind, total.stack, total.start())
        return mlir.replace_chain([*absorbed, *total.chain], summed)
    is_plain = as_they_are and kind == contract.kernel_types(lhs_kind, rhs_kind, kind)[1]
    if is_plain and revision.get() >= 1 and mlir.size(last) >= MIN_ELEMENTS and (row := stacked_row(op, last)):
        stack = row.chain[-1].operands[0]
        start = views.view_of(row.row_of(stack), slices=True).start
        stack = contract.multiply(lhs, rhs, contraction, mlir.shape(stack), kind, stack, start, overwrites=True)
        stored = stablehlo.reshape(last.type, row.row_of(stack))
        mlir.replace_chain(row.chain, stack)
        return mlir.replace_chain(absorbed, stored)
    addend = _addend(op, last)
    if addend is not None:
        absorbed += mlir.users(last)
    mlir.replace_chain(absorbed, contract.multiply(lhs, rhs, contraction, mlir.shape(last), kind, addend))


def _is_better_fused(contraction: Contraction) -> bool:
    """Returns whether the operands are reused too little to pay for packing them."""
    rows, columns, depth = count(contraction.rows), count(contraction.columns), count(contraction.depth)
    if depth == 1:
        return True
    if contraction.lanewise() or contraction.swapped().lanewise():
        return False
    sums_along_memory = any(axis.size >= 8 and (axis.lhs, axis.rhs) == (1, 1) for axis in contraction.depth)
    is_streamed = max(rows, columns) >= 16 and rows * columns * depth >= MIN_STREAMED and revision.get() >= 1
    is_left_to_xla = min(rows, columns) == 1 and sums_along_memory and not is_streamed
    return rows * columns * depth < MIN_MULTIPLIES or is_left_to_xla


def _multiply_and_sum(op: ir.Operation, contracted: Pair, batch: Pair) -> ir.Value:
    """Writes a dot as an elementwise multiply and a sum. XLA fuses the two, so the terms are never stored."""
    out_shape, kind = mlir.shape(op.result), mlir.element(op.result)
    wide = kind
    if not isinstance(kind, ir.ComplexType):
        wide = mlir.widened(contract.kernel_types(mlir.element(op.operands[0]), mlir.element(op.operands[1]), kind)[1])
    shape = [*out_shape, *(mlir.shape(op.operands[0])[dim] for dim in contracted[0])]
    summed = list(range(len(out_shape), len(shape)))
    free = iter(range(len(batch[0]), len(out_shape)))
    factors = []
    for operand, its_contracted, its_batch in zip(op.operands, contracted, batch, strict=True):
        known = dict(zip(its_contracted, summed, strict=True)) | {dim: place for place, dim in enumerate(its_batch)}
        places = [known[dim] if dim in known else next(free) for dim in range(len(mlir.shape(operand)))]
        factors.append(mlir.broadcast(mlir.convert(operand, wide), shape, places))
    return mlir.convert(mlir.plain_sum(stablehlo.multiply(*factors), summed), kind)


def _addend(op: ir.Operation, result: ir.Value) -> ir.Value | None:
    """Returns the array that the result is added to, if it is already in memory and nothing else needs it."""
    add = mlir.only_user(result, "stablehlo.add")
    if not add or add.block != op.block or not isinstance(mlir.element(result), ir.F32Type | ir.F64Type):
        return None
    (other,) = (operand for operand in add.operands if operand != result)
    call = mlir.producer(other, "stablehlo.custom_call")
    is_ready = other.owner == op.block or (call and call.block == op.block and call.is_before_in_block(op))
    return other if is_ready and len(mlir.users(other)) == 1 else None
