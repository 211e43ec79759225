"""Describes dots and convolutions as the strided contraction that the C++ kernel computes (native/cpu_kernels/gemm.h).

A contraction is four nests of loops. Each loop has a size and a stride in each of the three arrays, so transposes and
slices need no copy. For example, `out = lhs @ rhs.T` with a row-major lhs[4, 8] and rhs[6, 8] is

    rows     Axis(size=4, lhs=8, rhs=0, out=6)
    columns  Axis(size=6, lhs=0, rhs=8, out=1)
    depth    Axis(size=8, lhs=1, rhs=1, out=0)
"""

import itertools
import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np


class Axis(NamedTuple):
    """One loop of a contraction: its size, and its stride in each array. An array that lacks the axis has stride 0."""

    size: int
    lhs: int = 0
    rhs: int = 0
    out: int = 0


class Contraction(NamedTuple):
    """The loops of out[batch, row, column] = sum over depth of lhs[batch, row, depth] * rhs[batch, depth, column]."""

    batch: list[Axis]
    rows: list[Axis]
    columns: list[Axis]
    depth: list[Axis]

    def swapped(self) -> "Contraction":
        """Returns the same contraction with the operands exchanged."""
        batch, rows, columns, depth = ([Axis(a.size, a.rhs, a.lhs, a.out) for a in nest] for nest in self)
        return Contraction(batch, columns, rows, depth)

    def is_better_swapped(self) -> bool:
        """Returns whether to exchange the operands. Vectors run along the columns, so those should be dense."""
        if self.lanewise() or self.swapped().lanewise():
            return not self.lanewise()
        return _least_out_stride(self.rows) < _least_out_stride(self.columns)

    def lanewise(self) -> "Contraction | None":
        """Returns the form that native/cpu_kernels/lanewise.h takes, if the operands can be read without packing."""
        *outer, lanes = _merged(sorted([*self.batch, *self.rows, *self.columns], key=lambda axis: -axis.out))
        is_streamed = lanes.size >= 8 and (lanes.lhs, lanes.out) == (1, 1)
        if is_streamed and (lanes.rhs == 1 or (lanes.rhs == 0 and count(self.columns) == 1)):
            return Contraction(batch=outer, rows=[], columns=[lanes], depth=self.depth)
        return None

    @staticmethod
    def transposing(axes: list[Axis]) -> "Contraction | None":
        """Returns the form that native/cpu_kernels/transpose.h takes, if reads and writes run along different axes."""
        *outer, columns = _merged(axes)
        rows = [axis for axis in outer if axis.lhs == 1]
        if not rows or min(rows[0].size, columns.size) < 16:
            return None
        return Contraction(batch=[axis for axis in outer if axis.lhs != 1], rows=rows, columns=[columns], depth=[])

    def attributes(self) -> dict[str, np.ndarray]:
        """Returns the attributes of the kernel's call. In each nest, the axis that is adjacent in memory comes last."""
        nests = {
            "batch": sorted(self.batch, key=lambda axis: -axis.out),
            "rows": sorted(self.rows, key=lambda axis: -axis.lhs),
            "columns": sorted(self.columns, key=lambda axis: -axis.out),
            "depth": sorted(self.depth, key=lambda axis: (axis.lhs == 1, axis.rhs == 1, -axis.lhs)),
        }
        return {name: np.array(_merged(nest), np.int64).ravel() for name, nest in nests.items()}


def count(nest: Iterable[Axis]) -> int:
    """Returns the number of iterations of a nest of loops."""
    return math.prod(axis.size for axis in nest)


def dense_strides(shape: Sequence[int]) -> list[int]:
    """Returns the strides of a row-major array, in elements."""
    return [math.prod(shape[dim + 1 :]) for dim in range(len(shape))]


class Strided(NamedTuple):
    """A shape together with the stride of each dimension, in elements."""

    shape: Sequence[int]
    strides: Sequence[int]

    @staticmethod
    def dense(shape: Sequence[int]) -> "Strided":
        """Returns the strides of a row-major array of this shape."""
        return Strided(shape, dense_strides(shape))

    def transposed(self, permutation: Sequence[int]) -> "Strided":
        """Returns the same elements with their dimensions permuted."""
        return Strided([self.shape[dim] for dim in permutation], [self.strides[dim] for dim in permutation])

    def reshaped(self, shape: Sequence[int]) -> "Strided | None":
        """Returns the same elements in another shape, or None if that joins dimensions that are apart in memory."""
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
        """Returns how many elements into the array a position is."""
        return sum(index * stride for index, stride in zip(position, self.strides, strict=True))


Pair = tuple[Sequence[int], Sequence[int]]


def dot_contraction(
    lhs: Strided, rhs: Strided, out_strides: Sequence[int], contracted: Pair, batch: Pair
) -> Contraction:
    """Returns the loops of a `lax.dot_general`, whose result has the batch dimensions, then lhs's, then rhs's."""
    out = iter(out_strides)
    lhs_free = [dim for dim in range(len(lhs.shape)) if dim not in (*contracted[0], *batch[0])]
    rhs_free = [dim for dim in range(len(rhs.shape)) if dim not in (*contracted[1], *batch[1])]
    return Contraction(
        batch=[Axis(lhs.shape[i], lhs.strides[i], rhs.strides[j], next(out)) for i, j in zip(*batch, strict=True)],
        rows=[Axis(lhs.shape[i], lhs=lhs.strides[i], out=next(out)) for i in lhs_free],
        columns=[Axis(rhs.shape[j], rhs=rhs.strides[j], out=next(out)) for j in rhs_free],
        depth=[Axis(lhs.shape[i], lhs.strides[i], rhs.strides[j]) for i, j in zip(*contracted, strict=True)],
    )


class Phase(NamedTuple):
    """One phase of a polyphase convolution: the outputs, along one dimension, that use the same taps of the kernel.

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
        """The position of the last input that the phase reads."""
        return self.first_input + (self.outputs - 1) * self.input_step + (self.taps - 1) * self.input_tap_step


def phases(outputs: int, taps: int, step: int, padding: int, image_dilation: int, tap_dilation: int) -> list[Phase]:
    """Splits one dimension of a convolution into phases, so that no zeros of a dilated image are multiplied.

    There is one phase unless the image is dilated. With a dilation of 2, no padding and 3 taps, the image a, b, c is
    a, 0, b, 0, c. Even outputs then use taps 0 and 2, and odd outputs use tap 1, which makes two phases.
    """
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


def convolution_contraction(
    image: Strided, kernel: Strided, out: Strided, phase: Sequence[Phase], feature_groups: int, batch_groups: int
) -> Contraction:
    """Returns the loops for one phase of each spatial dimension. Dimensions are ordered NC..., OI... and NC... ."""
    groups = feature_groups * batch_groups
    examples, inputs, outputs = out.shape[0], kernel.shape[1], out.shape[1] // groups
    group_stride = image.strides[0] * examples if batch_groups > 1 else image.strides[1] * inputs
    contraction = Contraction(
        batch=[Axis(groups, group_stride, kernel.strides[0] * outputs, out.strides[1] * outputs)],
        rows=[Axis(examples, lhs=image.strides[0], out=out.strides[0])],
        columns=[Axis(outputs, rhs=kernel.strides[0], out=out.strides[1])],
        depth=[Axis(inputs, image.strides[1], kernel.strides[1])],
    )
    for each, pixel, tap, result in zip(phase, image.strides[2:], kernel.strides[2:], out.strides[2:], strict=True):
        contraction.rows.append(Axis(each.outputs, lhs=pixel * each.input_step, out=result * each.output_step))
        contraction.depth.append(Axis(each.taps, lhs=pixel * each.input_tap_step, rhs=tap * each.tap_step))
    return contraction


def _least_out_stride(nest: list[Axis]) -> float:
    return min((axis.out for axis in nest if axis.size > 1), default=math.inf)


def _merged(nest: list[Axis]) -> list[Axis]:
    """Joins neighbouring axes that stride as a single axis would. The result has at least one axis."""
    merged: list[Axis] = []
    for axis in nest:
        if axis.size == 1:
            continue
        if merged and merged[-1][1:] == tuple(stride * axis.size for stride in axis[1:]):
            merged[-1] = axis._replace(size=merged[-1].size * axis.size)
        else:
            merged.append(axis)
    return merged or [Axis(1)]
