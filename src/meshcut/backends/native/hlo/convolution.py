"""Replaces every convolution with calls of the contraction kernel, which strides over the image in place of im2col."""

import itertools
from collections.abc import Sequence

import numpy as np
from jax.extend.mlir import ir
from jax.extend.mlir.dialects import stablehlo

from meshcut.backends import mlir
from meshcut.backends.native.contraction import Phase, convolution_contraction, phases
from meshcut.backends.native.hlo import contract, views


def replace_convolutions(module: ir.Module) -> None:
    """Replaces each convolution, together with any transposes of its result."""
    for op in mlir.operations(module, "stablehlo.convolution"):
        transposes, _ = views.output_transposes(op)
        last = (op, *transposes)[-1].result
        with ir.InsertionPoint(op):
            mlir.replace_chain([op, *transposes], _convolve(op, mlir.shape(last), mlir.element(last)))


def _convolve(op: ir.Operation, dims: tuple[int, ...], kind: ir.Type) -> ir.Value:
    """Inserts one call of the kernel for each combination of phases, and returns the total."""
    image_order, kernel_order, out_order = _orders(op)
    out = views.output_transposes(op)[1].transposed(out_order)
    kernel = views.view_of(op.operands[1], slices=False)
    taps = kernel.elements.transposed(kernel_order)
    phases_by_dim = _phases_by_dim(op, out.shape[2:], taps.shape[2:])
    if not all(phases_by_dim) or any(mlir.size(value) == 0 for value in (op.result, op.operands[1])):
        return mlir.zeros(dims, kind)
    padded, margins = _padded(op.operands[0], image_order[2:], phases_by_dim)
    image = views.view_of(padded, slices=False)
    pixels = image.elements.transposed(image_order)
    groups = [ir.IntegerAttr(op.attributes[f"{name}_group_count"]).value for name in ("feature", "batch")]

    # With several phases, each writes only some of the elements, so they accumulate into zeros.
    is_whole = all(dim_phases[0].outputs == size for dim_phases, size in zip(phases_by_dim, out.shape[2:], strict=True))
    total_kind = kind if is_whole else mlir.widened(kind)
    total = None if is_whole else mlir.zeros(dims, total_kind)
    for phase in itertools.product(*phases_by_dim):
        contraction = convolution_contraction(pixels, taps, out, phase, *groups)
        lhs = image.shifted(pixels.offset([0, 0, *(p.first_input + m for p, m in zip(phase, margins, strict=True))]))
        rhs = kernel.shifted(taps.offset([0, 0, *(p.first_tap for p in phase)]))
        out_start = out.offset([0, 0, *(p.first_output for p in phase)])
        total = contract.multiply(lhs, rhs, contraction, dims, total_kind, total, out_start)
    assert total is not None
    return mlir.convert(total, kind)


def _orders(op: ir.Operation) -> tuple[list[int], list[int], list[int]]:
    """Returns the dimensions of the image, the kernel and the result, in the order NC..., OI... and NC... ."""
    n = stablehlo.ConvDimensionNumbers(op.attributes["dimension_numbers"])
    return (
        [n.input_batch_dimension, n.input_feature_dimension, *n.input_spatial_dimensions],
        [n.kernel_output_feature_dimension, n.kernel_input_feature_dimension, *n.kernel_spatial_dimensions],
        [n.output_batch_dimension, n.output_feature_dimension, *n.output_spatial_dimensions],
    )


def _phases_by_dim(op: ir.Operation, outputs: Sequence[int], taps: Sequence[int]) -> list[list[Phase]]:
    """Returns the phases of each spatial dimension."""
    rank = len(outputs)
    low = np.array(op.attributes["padding"])[:, 0].tolist() if rank and "padding" in op.attributes else [0] * rank
    steps, image_dilations, tap_dilations = (
        mlir.integers(op, name) if name in op.attributes else [1] * rank
        for name in ("window_strides", "lhs_dilation", "rhs_dilation")
    )
    return list(map(phases, outputs, taps, steps, low, image_dilations, tap_dilations))


def _padded(image: ir.Value, spatial: list[int], phases_by_dim: list[list[Phase]]) -> tuple[ir.Value, list[int]]:
    """Pads the image with zeros wherever a window reaches outside it. Also returns each dimension's low padding."""
    shape = mlir.shape(image)
    low, high = [0] * len(shape), [0] * len(shape)
    for dim, dim_phases in zip(spatial, phases_by_dim, strict=True):
        low[dim] = max(0, *(-phase.first_input for phase in dim_phases))
        high[dim] = max(0, *(phase.last_input + 1 - shape[dim] for phase in dim_phases))
    if any(low) or any(high):
        image = stablehlo.pad(image, mlir.zeros((), mlir.element(image)), low, high, [0] * len(shape))
    return image, [low[dim] for dim in spatial]
