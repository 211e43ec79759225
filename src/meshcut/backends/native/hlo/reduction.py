"""Reshapes reductions into forms that XLA runs quickly and accurately, in place of XLA's own pass.

That pass cuts every reduction into windows of 32, which cannot be fused with what they read and are not vectorized.
Without it, reducing rows is fused and vectorized, but two problems remain, which this module solves: reducing columns
strides through memory, and a long reduction of floats loses accuracy.
"""

import math
from collections.abc import Callable

from jax.extend.mlir import ir
from jax.extend.mlir.dialects import stablehlo

from meshcut.backends import mlir
from meshcut.backends.kernels_version import revision
from meshcut.backends.native.contraction import Axis, Contraction, dense_strides
from meshcut.backends.native.hlo import contract
from meshcut.backends.native.hlo.views import View

MAX_SUM_TERMS = 2048
"""The most terms that are added one after another. Rounding error grows with this, and only slowly with the stages."""

WINDOW = 32
"""The terms in each stage of any other reduction. XLA's own pass takes as many, so errors are like one device's."""

MIN_JOINED = 1 << 14
"""The sum of fewer elements takes no time to speak of."""

_CHOOSING = tuple(f"stablehlo.{name}" for name in ("constant", "maximum", "minimum", "select"))


def stage_reductions(module: ir.Module) -> None:
    """Takes sums of floats in stages, and shortens with windows other reductions that round, or that keep columns."""
    for op in mlir.operations(module, "stablehlo.reduce"):
        if mlir.size(op.operands[0]) == 0:
            continue
        dims = sorted(mlir.integers(op, "dimensions"))
        with ir.InsertionPoint(op):
            if _is_float_sum(op):
                array, start = op.operands
                wide = mlir.widened(mlir.element(array))
                total = _sum(array, dims, wide)
                start = mlir.broadcast(mlir.convert(start, wide), mlir.shape(total))
                mlir.replace(op, [mlir.convert(stablehlo.add(total, start), mlir.element(array))])
            elif _rounds(op):
                _shorten(op, dims, _is_long)
            elif len(op.results) == 1:
                _shorten(op, dims, _keeps_columns)
                _widen_extremum(op)


def _widen_extremum(op: ir.Operation) -> None:
    """Takes a maximum or minimum of 16-bit floats in f32, which is exact. XLA would not vectorize it otherwise."""
    block, kind = op.regions[0].blocks[0], mlir.element(op.result)
    first, *others = (inner.operation for inner in block.operations)
    chooses = first.name in ("stablehlo.maximum", "stablehlo.minimum") and set(first.operands) == set(block.arguments)
    if mlir.is_half(kind) and chooses and len(others) == 1:
        for position, operand in enumerate(op.operands):
            op.operands[position] = mlir.convert(operand, mlir.widened(kind))
        for value in (*block.arguments, first.result, op.result):
            value.set_type(mlir.tensor(mlir.shape(value), mlir.widened(kind)))
        with ir.InsertionPoint.after(op):
            narrow = mlir.convert(op.result, kind)
        op.result.replace_all_uses_except(narrow, ir.OpResult(narrow).owner.operation)


def _is_float_sum(op: ir.Operation) -> bool:
    block = op.regions[0].blocks[0]
    first, *others = (inner.operation for inner in block.operations)
    adds = first.name == "stablehlo.add" and len(others) == 1 and set(first.operands) == set(block.arguments)
    return adds and len(op.results) == 1 and _is_float(op.result)


def _rounds(op: ir.Operation) -> bool:
    """Returns whether a reduction's function computes floats, and does not only choose among them as `argmax` does."""
    body = (inner.operation for inner in op.regions[0].blocks[0].operations)
    return any(inner.name not in _CHOOSING and any(map(_is_float, inner.results)) for inner in body)


def _is_float(value: ir.Value) -> bool:
    return isinstance(mlir.element(value), ir.FloatType | ir.ComplexType)


def _is_long(shape: tuple[int, ...], dims: list[int]) -> bool:
    return math.prod(shape[dim] for dim in dims) > WINDOW


def _keeps_columns(shape: tuple[int, ...], dims: list[int]) -> bool:
    """Returns whether the terms of one result are more than a cache line apart, and too many to stay in the cache."""
    dims = [dim for dim in dims if shape[dim] > 1]
    return _is_long(shape, dims) and math.prod(shape[dims[-1] + 1 :]) >= 16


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
    if revision.get() >= 1 and (first := _first_of_short_rows(shape, dims)) is not None:
        shape, dims = (*shape[:first], math.prod(shape[first:])), [dim for dim in dims if dim <= first]
        # Without the barrier, XLA would take the reshape out again.
        array = stablehlo.OptimizationBarrierOp([stablehlo.reshape(mlir.tensor(shape, wide), array)]).results[0]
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


def _first_of_short_rows(shape: tuple[int, ...], dims: list[int]) -> int | None:
    """Returns the first of the last dimensions of a large array that are best summed as one, such as an image's.

    LLVM unrolls a sum over a short row, and then does not vectorize it.
    """
    if math.prod(shape) < MIN_JOINED or shape[-1] > 2 * WINDOW:
        return None
    first = len(shape)
    while first - 1 in dims and math.prod(shape[first - 1 :]) <= MAX_SUM_TERMS:
        first -= 1
    return first if first < len(shape) - 1 and math.prod(shape[first:]) > WINDOW else None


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


def _shorten(op: ir.Operation, dims: list[int], is_too_long: Callable[[tuple[int, ...], list[int]], bool]) -> None:
    """Reduces windows of a reduction's operands, a few rows at a time, until what is left for it is short enough."""
    operands = list(op.operands)
    arrays, starts = operands[: len(op.results)], operands[len(op.results) :]
    while is_too_long(shape := mlir.shape(arrays[0]), dims):
        dim = max(dims, key=lambda dim: shape[dim])
        window = [min(size, WINDOW) if index == dim else 1 for index, size in enumerate(shape)]
        padding = [(0, -size % length) for size, length in zip(shape, window, strict=True)]
        shorter = [-(-size // length) for size, length in zip(shape, window, strict=True)]
        types = [mlir.tensor(shorter, mlir.element(array)) for array in arrays]
        stage = stablehlo.ReduceWindowOp(
            types, arrays, starts, window, window_strides=window, padding=mlir.dense(padding)
        )
        mlir.copy_region(op, stage.operation)
        arrays = list(stage.results)
    for position, array in enumerate(arrays):
        op.operands[position] = array
