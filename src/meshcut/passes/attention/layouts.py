"""Says what each dimension of an array stands for, in terms of the indices of the matmul that makes the scores.

That matmul has four indices: the batch, the query, the key and the feature. Reshapes cut them into *digits*. If a batch
of 24 is reshaped to [6, 4], then the first dimension is `batch // 4 % 6`, and the second is `batch // 1 % 4`.
"""

import itertools
import math
from collections.abc import Hashable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import jax.numpy as jnp
import numpy as np

from meshcut.ir import Op, Value
from meshcut.ir.build import constant
from meshcut.passes.attention.index import Index

BATCH, QUERY, KEY, FEATURE = "batch", "query", "key", "feature"


class NotAttention(Exception):
    """Some code could not be proved to be attention. The message completes "It is left alone because"."""


class Digit(NamedTuple):
    """The part `axis // stride % size` of an index."""

    axis: str
    stride: int
    size: int


Layout = tuple[tuple[Digit, ...], ...]
"""The digits of each dimension of an array, major first. A dimension of size 1 has none."""


@dataclass(frozen=True)
class View:
    """An array that attention reads. Two views are equal if they give equal elements at equal indices."""

    identity: Hashable
    layout: Layout
    value: Value = field(compare=False)
    rounded_to: np.dtype | None = None

    @property
    def dtype(self) -> np.dtype:
        return np.dtype(self.rounded_to or self.value.dtype)

    def has(self, digit: Digit) -> bool:
        """Returns whether the array varies with any part of a digit."""
        return overlaps(self.layout, digit)


def digits_of(layout: Iterable[Sequence[Digit]]) -> list[Digit]:
    """Returns the digits of all the dimensions, major first."""
    return [digit for dim in layout for digit in dim]


def has_axis(layout: Iterable[Sequence[Digit]], axis: str) -> bool:
    """Returns whether an array varies with one of the four indices."""
    return any(digit.axis == axis for digit in digits_of(layout))


def overlaps(layout: Layout, digit: Digit) -> bool:
    """Returns whether a layout has any part of a digit."""
    return any(
        each.axis == digit.axis and each.stride < digit.stride * digit.size and digit.stride < each.stride * each.size
        for each in digits_of(layout)
    )


def whole(axis: str, sizes: Sequence[int]) -> Layout:
    """Returns the layout of dimensions that together make up one index."""
    return tuple((Digit(axis, math.prod(sizes[at + 1 :]), size),) if size > 1 else () for at, size in enumerate(sizes))


def cut(digits: Iterable[Digit], others: Sequence[Digit]) -> list[Digit]:
    """Cuts digits wherever one of the others begins or ends."""
    parts = []
    for axis, stride, size in digits:
        edges = {edge for each in others if each.axis == axis for edge in (each.stride, each.stride * each.size)}
        inner = sorted((edge for edge in edges if stride < edge < stride * size), reverse=True)
        for upper, lower in itertools.pairwise([stride * size, *inner, stride]):
            if upper % lower:
                raise NotAttention("its arrays are reshaped in ways that do not line up")
            parts.append(Digit(axis, lower, upper // lower))
    return parts


def reshaped(layout: Layout, shape: Sequence[int]) -> Layout | None:
    """Returns the layout of the same elements in another shape, or None if its dimensions would not be digits."""
    left: list[Digit] = []
    for digit in digits_of(layout):
        continues = left and left[-1][:2] == (digit.axis, digit.stride * digit.size)
        left.append(digit._replace(size=digit.size * left.pop().size) if continues else digit)
    dims = []
    for size in shape:
        dim: list[Digit] = []
        while size > 1:
            axis, stride, available = left.pop(0)
            if max(size, available) % (taken := min(size, available)):
                return None
            if taken < available:
                left.insert(0, Digit(axis, stride, available // taken))
            dim.append(Digit(axis, stride * available // taken, taken))
            size //= taken
        dims.append(tuple(dim))
    return tuple(dims)


def _is_reshape(op: Op) -> bool:
    if op.name == "broadcast_in_dim":
        dims = list(op.params["broadcast_dimensions"])
        return op.operands[0].type.size == op.results[0].type.size and dims == sorted(dims)
    if op.name in ("reduce_sum", "slice"):  # The gradient of a broadcast sums over dimensions of size 1.
        return op.operands[0].type.size == op.results[0].type.size
    if op.name == "pad":
        return not np.any(op.params["padding_config"])
    return op.name == "squeeze" or (op.name == "reshape" and op.params["dimensions"] is None)


def after_move(op: Op, layout: Layout) -> Layout | None:
    """Returns the layout of a reshape's or a transpose's result from that of its operand, or else None."""
    if op.name == "transpose":
        return tuple(layout[dim] for dim in op.params["permutation"])
    return reshaped(layout, op.results[0].shape) if _is_reshape(op) else None


def before_move(op: Op, layout: Layout) -> Layout | None:
    """Returns the layout of the operand of a reshape, a transpose or a broadcast from its result's, or else None."""
    if op.name == "transpose":
        return tuple(layout[list(op.params["permutation"]).index(dim)] for dim in range(len(layout)))
    if op.name == "broadcast_in_dim":
        return of_operand(op.operands[0], tuple(layout[dim] for dim in op.params["broadcast_dimensions"]))
    return reshaped(layout, op.operands[0].shape) if _is_reshape(op) else None


def of_operand(operand: Value, layout: Layout) -> Layout:
    """Returns the layout of an elementwise operation's operand, which may be broadcast, from that of the result."""
    return tuple(layout[dim] if size > 1 else () for dim, size in enumerate(operand.shape))


class MatmulDims(NamedTuple):
    """The dimensions of one operand of a matmul, by their part in it."""

    batch: Sequence[int]
    summed: Sequence[int]
    free: Sequence[int]

    @staticmethod
    def of(matmul: Op, side: int) -> "MatmulDims":
        summed, batch = (pair[side] for pair in matmul.params["dimension_numbers"])
        free = [dim for dim in range(matmul.operands[side].rank) if dim not in (*summed, *batch)]
        return MatmulDims(batch, summed, free)

    def layout(self, batch: Layout, summed: Layout, free: Layout) -> Layout:
        """Returns the operand's layout from those of its three kinds of dimension."""
        placed = dict(zip((*self.batch, *self.summed, *self.free), (*batch, *summed, *free), strict=True))
        return tuple(placed[dim] for dim in sorted(placed))


def operand_layouts(matmul: Op, layout: Layout) -> list[Layout]:
    """Returns the layouts of the operands of a matmul that sums over features, from that of its result."""
    layouts, start = [], len(MatmulDims.of(matmul, 0).batch)
    for side, operand in enumerate(matmul.operands):
        dims = MatmulDims.of(matmul, side)
        features = whole(FEATURE, [operand.shape[dim] for dim in dims.summed])
        free, start = layout[start : start + len(dims.free)], start + len(dims.free)
        layouts.append(dims.layout(layout[: len(dims.batch)], features, free))
    return layouts


def keeps_numbers(op: Op) -> bool:
    """Returns whether an operation only rounds, stores or constrains each element in its place."""
    return is_float_cast(op) or op.name in ("constrain", "materialize")


def is_move(op: Op) -> bool:
    """Returns whether an operation only reshapes, transposes or repeats an array."""
    return op.name in ("broadcast_in_dim", "transpose") or _is_reshape(op)


def is_float_cast(op: Op) -> bool:
    """Returns whether an operation converts one type of real float to another, or rounds to its own."""
    if op.name == "reduce_precision":  # A checkpoint does that to the values that it saves.
        own = jnp.finfo(op.results[0].dtype)
        return bool(op.params["mantissa_bits"] >= own.nmant and op.params["exponent_bits"] >= own.nexp)
    values = (*op.operands, *op.results)
    return op.name == "convert_element_type" and all(jnp.issubdtype(each.dtype, jnp.floating) for each in values)


def _holds(wide: np.dtype, narrow: np.dtype) -> bool:
    return wide == narrow or wide.itemsize > narrow.itemsize > 1


def view_of(index: Index, value: Value, layout: Layout) -> View:
    """Returns an array as a view of the one from which it was reshaped, transposed, repeated or widened."""
    while op := index.producer(value):
        widens = is_float_cast(op) and _holds(value.dtype, op.operands[0].dtype)
        if (earlier := layout if widens else before_move(op, layout)) is None:
            break
        value, layout = op.operands[0], earlier
    if op and op.name == "iota":
        dim = op.params["dimension"]
        return View(("iota", value.dtype), (layout[dim],), constant(np.arange(value.shape[dim]).astype(value.dtype)))
    return View(index.identity(value), layout, index.origin(value))
