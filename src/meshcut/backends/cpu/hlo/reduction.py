"""Reshapes reductions into forms that XLA runs quickly and accurately, in place of XLA's own pass.

That pass cuts every reduction into windows of 32, which cannot be fused with what they read and are not vectorized.
Without it, reducing rows is fused and vectorized, but two problems remain, which this module solves: reducing columns
strides through memory, and a long sum loses accuracy.
"""

import math

from jax.extend.mlir import ir
from jax.extend.mlir.dialects import stablehlo

from meshcut.backends import mlir
from meshcut.backends.cpu.contraction import Axis, Contraction, dense_strides
from meshcut.backends.cpu.hlo import contract
from meshcut.backends.cpu.hlo.views import View

MAX_SUM_TERMS = 2048
"""The most terms that are added one after another. Rounding error grows with this, and only slowly with the stages."""

WINDOW = 32


def stage_reductions(module: ir.Module) -> None:
    """Takes sums of floats in stages, and shortens other reductions of columns with windows."""
    for op in mlir.operations(module, "stablehlo.reduce"):
        if len(op.results) > 1 or mlir.size(op.operands[0]) == 0:
            continue
        array, start = op.operands
        dims = sorted(mlir.integers(op, "dimensions"))
        with ir.InsertionPoint(op):
            if _is_float_sum(op):
                wide = mlir.widened(mlir.element(array))
                total = _sum(array, dims, wide)
                start = mlir.broadcast(mlir.convert(start, wide), mlir.shape(total))
                mlir.replace(op, [mlir.convert(stablehlo.add(total, start), mlir.element(array))])
            elif _keeps_columns(mlir.shape(array), dims):
                op.operands[0] = _reduce_windows(op, dims)


def _is_float_sum(op: ir.Operation) -> bool:
    block = op.regions[0].blocks[0]
    first, *others = (inner.operation for inner in block.operations)
    adds = first.name == "stablehlo.add" and len(others) == 1 and set(first.operands) == set(block.arguments)
    return adds and isinstance(mlir.element(op.result), ir.FloatType | ir.ComplexType)


def _keeps_columns(shape: tuple[int, ...], dims: list[int]) -> bool:
    """Returns whether the terms of one result are more than a cache line apart, and too many to stay in the cache."""
    dims = [dim for dim in dims if shape[dim] > 1]
    return math.prod(shape[dim] for dim in dims) > WINDOW and math.prod(shape[dims[-1] + 1 :]) >= 16


def _sum(array: ir.Value, dims: list[int], wide: ir.Type) -> ir.Value:
    """Sums in the type `wide`, in stages of at most `MAX_SUM_TERMS` terms."""
    shape = mlir.shape(array)
    if not isinstance(wide, ir.ComplexType):
        if rows := _rows_to_sum_at_once(shape, dims):
            partial_sums = _sum_columns(array, _split(shape, dims[-1], rows), dims, wide)
            return mlir.plain_sum(partial_sums, [dims[-1] + 1 - len(dims)])
        if _keeps_columns(shape, dims):
            return _sum_columns(array, shape, dims, wide)
    array = mlir.convert(array, wide)
    if math.prod(shape[dim] for dim in dims) <= MAX_SUM_TERMS:
        return mlir.plain_sum(array, dims)
    if shape[dims[-1]] > MAX_SUM_TERMS:
        array, dims = _cut(array, dims[-1]), [*dims, dims[-1] + 1]
    shape, later = mlir.shape(array), len(dims) - 1
    while later and math.prod(shape[dim] for dim in dims[later - 1 :]) <= MAX_SUM_TERMS:
        later -= 1
    # Without the barrier, XLA would join the stages again.
    stage = stablehlo.OptimizationBarrierOp([mlir.plain_sum(array, dims[later:])])
    return _sum(stage.results[0], dims[:later], wide)


def _cut(array: ir.Value, dim: int) -> ir.Value:
    """Splits a dimension in two, the second no longer than `MAX_SUM_TERMS`. It pads with zeros if it has to."""
    shape, kind = mlir.shape(array), mlir.element(array)
    run = next((run for run in range(MAX_SUM_TERMS, 127, -1) if shape[dim] % run == 0), MAX_SUM_TERMS)
    none = [0] * len(shape)
    high = [-size % run if index == dim else 0 for index, size in enumerate(shape)]
    padded = stablehlo.pad(array, mlir.zeros((), kind), none, high, none) if any(high) else array
    return stablehlo.reshape(mlir.tensor(_split(shape, dim, run), kind), padded)


def _rows_to_sum_at_once(shape: tuple[int, ...], dims: list[int]) -> int | None:
    """Returns how many rows to treat as one, if there are too few columns to fill a vector."""
    columns = math.prod(shape[dims[-1] + 1 :]) if dims else 1
    if columns == 1 or math.prod(shape[dim] for dim in dims) <= MAX_SUM_TERMS:
        return None
    return next((rows for rows in range(256 // columns, 1, -1) if shape[dims[-1]] % rows == 0), None)


def _split(shape: tuple[int, ...], dim: int, run: int) -> tuple[int, ...]:
    return (*shape[:dim], -(-shape[dim] // run), run, *shape[dim + 1 :])


def _sum_columns(array: ir.Value, shape: tuple[int, ...], dims: list[int], wide: ir.Type) -> ir.Value:
    """Sums as a contraction with ones, for which the kernel reads memory in order."""
    if (widened := mlir.producer(array, "stablehlo.convert")) and mlir.is_half(mlir.element(widened.operands[0])):
        array = widened.operands[0] if wide == mlir.element(array) else array
    strides = dense_strides(shape)
    kept = [dim for dim in range(len(shape)) if dim not in dims]
    out_shape = [shape[dim] for dim in kept]
    rows = [
        Axis(shape[dim], lhs=strides[dim], out=out) for dim, out in zip(kept, dense_strides(out_shape), strict=True)
    ]
    contraction = Contraction([], rows, [], [Axis(shape[dim], lhs=strides[dim]) for dim in dims])
    return contract.multiply(
        View.whole(array), View.whole(mlir.full((), mlir.element(array), 1)), contraction, out_shape, wide
    )


def _reduce_windows(op: ir.Operation, dims: list[int]) -> ir.Value:
    """Shortens the reduced dimensions, a few rows at a time, until what is left fits in the cache."""
    array, start = op.operands
    while _keeps_columns(shape := mlir.shape(array), dims):
        dim = max(dims, key=lambda dim: shape[dim])
        window = [min(size, WINDOW) if index == dim else 1 for index, size in enumerate(shape)]
        padding = [(0, -size % length) for size, length in zip(shape, window, strict=True)]
        shorter = mlir.tensor(
            [-(-size // length) for size, length in zip(shape, window, strict=True)], mlir.element(array)
        )
        stage = stablehlo.ReduceWindowOp(
            [shorter], [array], [start], window, window_strides=window, padding=mlir.dense(padding)
        )
        mlir.copy_region(op, stage.operation)
        array = stage.result
    return array
