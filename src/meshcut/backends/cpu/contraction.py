"""Dots and convolutions as the one strided product that the C++ kernel computes (native/cpu_kernels/gemm.h)."""

import itertools
import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np


class Axis(NamedTuple):
    """One loop of the product, with the elements that it steps over in each array."""

    size: int
    lhs: int = 0
    rhs: int = 0
    out: int = 0


class Product(NamedTuple):
    """out[batch, rows, columns] = sum over depth of lhs[batch, rows, depth] * rhs[batch, depth, columns]"""

    batch: list[Axis]
    rows: list[Axis]
    columns: list[Axis]
    depth: list[Axis]

    def swapped(self) -> "Product":
        """The same product with the operands exchanged."""
        batch, rows, columns, depth = ([Axis(a.size, a.rhs, a.lhs, a.out) for a in nest] for nest in self)
        return Product(batch, columns, rows, depth)

    def is_better_swapped(self) -> bool:
        """Vectors run along the columns, so those should be adjacent in the result."""
        if self.lanewise() or self.swapped().lanewise():
            return not self.lanewise()
        return _least_out_stride(self.rows) < _least_out_stride(self.columns)

    def lanewise(self) -> "Product | None":
        """The form that native/cpu_kernels/lanewise.h takes, if packing would gain nothing and memory can be streamed."""  # noqa: E501
        *outer, lanes = _merged(sorted([*self.batch, *self.rows, *self.columns], key=lambda axis: -axis.out))
        is_streamed = lanes.size >= 8 and (lanes.lhs, lanes.out) == (1, 1)
        if is_streamed and (lanes.rhs == 1 or (lanes.rhs == 0 and count(self.columns) == 1)):
            return Product(batch=outer, rows=[], columns=[lanes], depth=self.depth)
        return None

    @staticmethod
    def transposing(axes: list[Axis]) -> "Product | None":
        """The form that native/cpu_kernels/transpose.h takes, if the two arrays have long runs in different directions."""  # noqa: E501
        *outer, columns = _merged(axes)
        rows = [axis for axis in outer if axis.lhs == 1]
        if not rows or min(rows[0].size, columns.size) < 16:
            return None
        return Product(batch=[axis for axis in outer if axis.lhs != 1], rows=rows, columns=[columns], depth=[])

    def attributes(self) -> dict[str, np.ndarray]:
        """For the kernel: in each nest, the axis that is adjacent in memory comes last."""
        nests = {
            "batch": sorted(self.batch, key=lambda axis: -axis.out),
            "rows": sorted(self.rows, key=lambda axis: -axis.lhs),
            "columns": sorted(self.columns, key=lambda axis: -axis.out),
            "depth": sorted(self.depth, key=lambda axis: (axis.lhs == 1, axis.rhs == 1, -axis.lhs)),
        }
        return {name: np.array(_merged(nest), np.int64).ravel() for name, nest in nests.items()}


def count(nest: Iterable[Axis]) -> int:
    return math.prod(axis.size for axis in nest)


def dense_strides(shape: Sequence[int]) -> list[int]:
    return [math.prod(shape[dim + 1 :]) for dim in range(len(shape))]


class Strided(NamedTuple):
    shape: Sequence[int]
    strides: Sequence[int]

    @staticmethod
    def dense(shape: Sequence[int]) -> "Strided":
        return Strided(shape, dense_strides(shape))

    def transposed(self, permutation: Sequence[int]) -> "Strided":
        return Strided([self.shape[dim] for dim in permutation], [self.strides[dim] for dim in permutation])

    def reshaped(self, shape: Sequence[int]) -> "Strided | None":
        """If strides can express it, which they can unless it joins dimensions that are not adjacent in memory."""
        runs = _merged([Axis(size, stride) for size, stride in zip(self.shape, self.strides, strict=True)])
        strides, (left, stride, _, _) = [], runs.pop()
        for size in reversed(shape):
            if left == 1 and runs:
                left, stride, _, _ = runs.pop()
            if size == 0 or left % size:
                return None
            strides.append(stride)
            left, stride = left // size, stride * size
        return Strided(shape, strides[::-1])

    def offset(self, position: Sequence[int]) -> int:
        return sum(index * stride for index, stride in zip(position, self.strides, strict=True))


Pair = tuple[Sequence[int], Sequence[int]]


def dot_product(lhs: Strided, rhs: Strided, out_strides: Sequence[int], contracted: Pair, batch: Pair) -> Product:
    """The result's dimensions are the batch's, then what is left of each operand's, as in `lax.dot_general`."""
    out = iter(out_strides)
    lhs_free = [dim for dim in range(len(lhs.shape)) if dim not in (*contracted[0], *batch[0])]
    rhs_free = [dim for dim in range(len(rhs.shape)) if dim not in (*contracted[1], *batch[1])]
    return Product(
        batch=[Axis(lhs.shape[i], lhs.strides[i], rhs.strides[j], next(out)) for i, j in zip(*batch, strict=True)],
        rows=[Axis(lhs.shape[i], lhs=lhs.strides[i], out=next(out)) for i in lhs_free],
        columns=[Axis(rhs.shape[j], rhs=rhs.strides[j], out=next(out)) for j in rhs_free],
        depth=[Axis(lhs.shape[i], lhs.strides[i], rhs.strides[j]) for i, j in zip(*contracted, strict=True)],
    )


class Phase(NamedTuple):
    """Along one dimension of a convolution, the outputs whose windows meet the image's elements at the same taps.

    Output i of the phase sums, over its taps j, the input at first_input + i * input_step + j * input_tap_step.
    """

    first_output: int
    outputs: int
    output_step: int
    first_tap: int
    taps: int
    tap_step: int
    first_input: int
    input_step: int
    input_tap_step: int

    @property
    def last_input(self) -> int:
        return self.first_input + (self.outputs - 1) * self.input_step + (self.taps - 1) * self.input_tap_step


def phases(outputs: int, taps: int, step: int, padding: int, image_dilation: int, tap_dilation: int) -> list[Phase]:
    """Just one, unless the image is dilated. Going by phases never multiplies the zeros that dilation would insert."""
    output_step, tap_step = (image_dilation // math.gcd(image_dilation, other) for other in (step, tap_dilation))
    found = []
    for output, tap in itertools.product(range(min(output_step, outputs)), range(min(tap_step, taps))):
        first_input, between = divmod(output * step + tap * tap_dilation - padding, image_dilation)
        if not between:
            its_outputs = output, len(range(output, outputs, output_step)), output_step
            its_taps = tap, len(range(tap, taps, tap_step)), tap_step
            input_steps = output_step * step // image_dilation, tap_step * tap_dilation // image_dilation
            found.append(Phase(*its_outputs, *its_taps, first_input, *input_steps))
    return found


def convolution_product(
    image: Strided, kernel: Strided, out: Strided, phase: Sequence[Phase], feature_groups: int, batch_groups: int
) -> Product:
    """For one phase of each spatial dimension. Dimensions are in the order NC..., OI... and NC... ."""
    groups = feature_groups * batch_groups
    examples, inputs, outputs = out.shape[0], kernel.shape[1], out.shape[1] // groups
    group_stride = image.strides[0] * examples if batch_groups > 1 else image.strides[1] * inputs
    product = Product(
        batch=[Axis(groups, group_stride, kernel.strides[0] * outputs, out.strides[1] * outputs)],
        rows=[Axis(examples, lhs=image.strides[0], out=out.strides[0])],
        columns=[Axis(outputs, rhs=kernel.strides[0], out=out.strides[1])],
        depth=[Axis(inputs, image.strides[1], kernel.strides[1])],
    )
    for each, pixel, tap, result in zip(phase, image.strides[2:], kernel.strides[2:], out.strides[2:], strict=True):
        product.rows.append(Axis(each.outputs, lhs=pixel * each.input_step, out=result * each.output_step))
        product.depth.append(Axis(each.taps, lhs=pixel * each.input_tap_step, rhs=tap * each.tap_step))
    return product


def _least_out_stride(nest: list[Axis]) -> float:
    return min((axis.out for axis in nest if axis.size > 1), default=math.inf)


def _merged(nest: list[Axis]) -> list[Axis]:
    """Joins neighbours that step as one axis would. Never empty."""
    merged: list[Axis] = []
    for axis in nest:
        if axis.size == 1:
            continue
        if merged and merged[-1][1:] == tuple(stride * axis.size for stride in axis[1:]):
            merged[-1] = axis._replace(size=merged[-1].size * axis.size)
        else:
            merged.append(axis)
    return merged or [Axis(1)]
