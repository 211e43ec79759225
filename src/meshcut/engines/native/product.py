"""Dots and convolutions as the one strided product that the C++ kernel computes (native/kernels/gemm.h)."""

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
        """The form that native/kernels/lanewise.h takes, if no element of `lhs` is reused and it can be streamed."""
        others = _merged(sorted([*self.batch, *self.rows], key=lambda axis: -axis.out))
        *outer, lanes = others
        if count(self.columns) > 1 or lanes.size < 8 or (lanes.lhs, lanes.out) != (1, 1) or lanes.rhs > 1:
            return None
        return Product(batch=outer, rows=[], columns=[lanes], depth=self.depth)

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


def convolution_product(
    image: Strided,
    kernel: Strided,
    out: Strided,
    steps: Sequence[int],
    dilations: Sequence[int],
    feature_groups: int,
    batch_groups: int,
) -> Product:
    """Of an image that is already padded. Dimensions are in the order NC..., OI... and NC... ."""
    groups = feature_groups * batch_groups
    examples, inputs, outputs = out.shape[0], kernel.shape[1], out.shape[1] // groups
    group_stride = image.strides[0] * examples if batch_groups > 1 else image.strides[1] * inputs
    product = Product(
        batch=[Axis(groups, group_stride, kernel.strides[0] * outputs, out.strides[1] * outputs)],
        rows=[Axis(examples, lhs=image.strides[0], out=out.strides[0])],
        columns=[Axis(outputs, rhs=kernel.strides[0], out=out.strides[1])],
        depth=[Axis(inputs, image.strides[1], kernel.strides[1])],
    )
    for dim, (step, dilation) in enumerate(zip(steps, dilations, strict=True), start=2):
        product.rows.append(Axis(out.shape[dim], lhs=image.strides[dim] * step, out=out.strides[dim]))
        product.depth.append(Axis(kernel.shape[dim], image.strides[dim] * dilation, kernel.strides[dim]))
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
