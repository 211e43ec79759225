"""Replaces every convolution with calls of the contraction kernel, which strides over the image in place of im2col."""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from jax.extend.mlir import ir
from jax.extend.mlir.dialects import stablehlo

from meshcut.backends import mlir
from meshcut.backends.kernels_version import revision
from meshcut.backends.native.contraction import Contraction, Phase, Strided, convolution_contraction, phases
from meshcut.backends.native.hlo import contract, views
from meshcut.backends.native.hlo.views import View

MIN_CHANNELS = 16
"""Fewer do not fill a vector."""
LONG_ROW = 64
"""Vectors that run along rows of this length are fast enough that transposing would cost more than it gains."""


def replace_convolutions(module: ir.Module) -> None:
    """Replaces each convolution, together with any transposes of its result."""
    # Readers go first. Seeing through the layout of an earlier result would change the order of their sums.
    for op in reversed(mlir.operations(module, "stablehlo.convolution")):
        transposes, _ = views.output_transposes(op)
        last = (op, *transposes)[-1].result
        with ir.InsertionPoint(op):
            mlir.replace_chain([op, *transposes], _convolve(op, mlir.shape(last), mlir.element(last)))


def _convolve(op: ir.Operation, dims: tuple[int, ...], kind: ir.Type) -> ir.Value:
    """Returns the result of a convolution, with the dimensions that the transposes after it leave."""
    image_order, kernel_order, out_order = _orders(op)
    out = views.output_transposes(op)[1].transposed(out_order)
    image, kernel = op.operands
    taps = _viewed(kernel, kernel_order)
    phases_by_dim = _phases_by_dim(op, out.shape[2:], taps.elements.shape[2:])
    if not all(phases_by_dim) or any(mlir.size(value) == 0 for value in (op.result, kernel)):
        return mlir.zeros(dims, kind)
    features, batches = (ir.IntegerAttr(op.attributes[f"{name}_group_count"]).value for name in ("feature", "batch"))
    padded, margins = _padded(image, image_order[2:], phases_by_dim)
    work = _Work(_viewed(padded, image_order), taps, out, phases_by_dim, margins, features, batches)
    if revision.get() < 1 or not work.is_better_along_channels():  # A layout can reorder a neighbouring sum of XLA's.
        return work.insert(dims, kind)

    moved, image_order = _with_last(image, image_order, 0 if batches > 1 else 1)
    padded, _ = _padded(moved, image_order[2:], phases_by_dim)
    work = work._replace(image=_stored(padded, image_order), kernel=_stored(*_with_last(kernel, kernel_order, 0)))
    order = [0, *range(2, len(dims)), 1]
    shape = [out.shape[dim] for dim in order]
    total = work._replace(out=Strided.dense(shape).transposed(np.argsort(order).tolist())).insert(shape, kind)
    wanted = sorted(range(len(dims)), key=lambda dim: (-out.strides[order[dim]], shape[dim] == 1))
    return stablehlo.reshape(mlir.tensor(dims, kind), stablehlo.transpose(total, wanted))


class _Work(NamedTuple):
    """A convolution of a padded image. Dimensions are ordered NC..., OI... and NC... ."""

    image: View
    kernel: View
    out: Strided
    phases_by_dim: list[list[Phase]]
    margins: list[int]
    feature_groups: int
    batch_groups: int

    def contraction(self, phase: Sequence[Phase]) -> Contraction:
        arrays = self.image.elements, self.kernel.elements, self.out
        return convolution_contraction(*arrays, phase, self.feature_groups, self.batch_groups)

    def is_better_along_channels(self) -> bool:
        """Returns whether this is depthwise, and worth copying so that vectors can run along the channels.

        Its sums keep the order of their terms, except that a matmul would take those of bfloat16 in pairs.
        """
        first = self.contraction([each[0] for each in self.phases_by_dim])
        own = self.kernel.elements.shape[1] if self.feature_groups > 1 else self.out.shape[0]
        if not (self.feature_groups * self.batch_groups == self.out.shape[1] >= MIN_CHANNELS and own == 1):
            return False
        depth = [axis for axis in first.depth if axis.size > 1]
        if not all(one.lhs > other.lhs and one.rhs > other.rhs for one, other in itertools.pairwise(depth)):
            return False
        if streamed := first.lanewise() or first.swapped().lanewise():
            return streamed.columns[0].size < min(LONG_ROW, self.out.shape[1])
        return True

    def insert(self, dims: Sequence[int], kind: ir.Type) -> ir.Value:
        """Inserts one call of the kernel for each combination of phases, and returns the total."""
        # With several phases, each writes only some of the elements, so they accumulate into zeros.
        is_whole = [each[0].outputs for each in self.phases_by_dim] == list(self.out.shape[2:])
        total_kind = kind if is_whole else mlir.widened(kind)
        total = None if is_whole else mlir.zeros(dims, total_kind)
        for phase in itertools.product(*self.phases_by_dim):
            corner = [each.first_input + margin for each, margin in zip(phase, self.margins, strict=True)]
            lhs = self.image.shifted(self.image.elements.offset([0, 0, *corner]))
            rhs = self.kernel.shifted(self.kernel.elements.offset([0, 0, *(each.first_tap for each in phase)]))
            out_start = self.out.offset([0, 0, *(each.first_output for each in phase)])
            total = contract.multiply(lhs, rhs, self.contraction(phase), dims, total_kind, total, out_start)
        assert total is not None
        return mlir.convert(total, kind)


def _viewed(value: ir.Value, order: Sequence[int]) -> View:
    view = views.view_of(value, slices=False)
    return view._replace(elements=view.elements.transposed(order))


def _stored(value: ir.Value, order: Sequence[int]) -> View:
    """Is `_viewed` for an array that is to lie in memory as its shape says, even if it is a transpose."""
    view = View.whole(value)
    return view._replace(elements=view.elements.transposed(order))


def _with_last(value: ir.Value, order: Sequence[int], last: int) -> tuple[ir.Value, list[int]]:
    """Transposes an array into `order`, but with the dimension at `last` innermost. Also returns the new order."""
    positions = [*(at for at in range(len(order)) if at != last), last]
    return stablehlo.transpose(value, [order[at] for at in positions]), np.argsort(positions).tolist()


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
