"""Turns any strided view of a storage into reshapes, slices and transposes, to read it and to write through it.

A view is known by its geometry alone, whichever operators made it. So a chain of views costs no more than its result
needs, and `as_strided`, which autograd uses for writes to views, is nothing special. Take the second third of a
[2, 5, 12] array, viewed as [2, 2, 5, 2] with strides (60, 2, 12, 1) and offset 4:

    sorted by stride    (2 by 60) (5 by 12) (2 by 2) (2 by 1)
    merged into runs    (10 by 12) (4 by 1)
    as a box            [0:2, 0:5, 4:8], because the base's own strides cut the runs evenly
    then                reshape to [2, 5, 2, 2], and transpose

Only a view whose elements overlap, as after `unfold`, needs a gather.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import Any, NamedTuple

import jax.numpy as jnp
import numpy as np
import torch
from jax import lax

from meshcut.frontend.torch.symbolic.dtypes import DType, category, to_numpy

Shape = tuple[int, ...]
Run = tuple[int, int]
"""A number of elements and the stride between them."""


class Geometry(NamedTuple):
    """Says where a tensor's elements are in its storage, and how they are to be read."""

    shape: Shape
    strides: Shape
    offset: int
    dtype: torch.dtype
    is_conjugated: bool = False
    is_negated: bool = False

    @staticmethod
    def of(x: torch.Tensor) -> "Geometry":
        return Geometry(tuple(x.shape), x.stride(), int(x.storage_offset()), x.dtype, x.is_conj(), x.is_neg())

    @staticmethod
    def contiguous(shape: Sequence[int], dtype: torch.dtype) -> "Geometry":
        strides = (math.prod(max(size, 1) for size in shape[dim + 1 :]) for dim in range(len(shape)))
        return Geometry(tuple(shape), tuple(strides), 0, dtype)

    def memory_order(self) -> list[int]:
        """Returns the dimensions along which the position in the storage changes, from the largest stride down."""
        moving = (dim for dim, size in enumerate(self.shape) if size > 1 and self.strides[dim])
        return sorted(moving, key=lambda dim: -self.strides[dim])

    def runs(self) -> list[Run]:
        """Returns the dimensions in memory order, with neighbours merged where one continues the other."""
        runs: list[Run] = []
        for size, stride in ((self.shape[dim], self.strides[dim]) for dim in self.memory_order()):
            runs.append((runs.pop()[0] * size if runs and runs[-1][1] == size * stride else size, stride))
        return runs

    def fills(self, nbytes: int) -> bool:
        """Tells whether this is each element of a storage of this size exactly once, and so can be its base."""
        size = math.prod(self.shape)
        is_plain = not (self.offset or self.is_conjugated or self.is_negated)
        return is_plain and size * self.dtype.itemsize == nbytes and (size <= 1 or self.runs() == [(size, 1)])


def read(base: Geometry, view: Geometry, array: Any) -> Any:
    """Returns a view's elements. `array` holds those of `base`, which fills the storage."""
    if 0 in view.shape:
        return jnp.zeros(view.shape, to_numpy(view.dtype))
    for step in _route(base, view):
        array = step.get(array)
    return array


def write(base: Geometry, view: Geometry, array: Any, new: Any) -> Any:
    """Returns the elements of `base` after those of `view` have been replaced by `new`."""
    steps, before = _route(base, view), [array]
    for step in steps[:-1]:
        before.append(step.get(before[-1]))
    for step, old in zip(steps[::-1], before[::-1], strict=False):
        new = step.put(old, new)
    return new


class _Step:
    """One step from a base to a view. `put` returns the step's operand `old`, changed so that its result is `new`."""

    def get(self, x: Any) -> Any:
        raise NotImplementedError

    def put(self, old: Any, new: Any) -> Any:
        raise NotImplementedError


@dataclass
class _Reshape(_Step):
    shape: Shape

    def get(self, x: Any) -> Any:
        return lax.reshape(x, self.shape)

    def put(self, old: Any, new: Any) -> Any:
        return lax.reshape(new, old.shape)


@dataclass
class _Transpose(_Step):
    order: Shape

    def get(self, x: Any) -> Any:
        return lax.transpose(x, self.order)

    def put(self, old: Any, new: Any) -> Any:
        return lax.transpose(new, _argsort(self.order))


@dataclass
class _Slice(_Step):
    ranges: tuple[range, ...]

    def get(self, x: Any) -> Any:
        starts, limits = [each.start for each in self.ranges], [each[-1] + 1 for each in self.ranges]
        steps = [each.step for each in self.ranges]
        return lax.slice(x, starts, limits, steps if set(steps) != {1} else None)

    def put(self, old: Any, new: Any) -> Any:
        return replace_slice(old, self.ranges, new)


@dataclass
class _Lengthen(_Step):
    """Appends zeros to the last dimension."""

    extra: int

    def get(self, x: Any) -> Any:
        return lax.pad(x, jnp.zeros((), x.dtype), [(0, 0, 0)] * (x.ndim - 1) + [(0, self.extra, 0)])

    def put(self, old: Any, new: Any) -> Any:
        return lax.slice(new, [0] * old.ndim, old.shape)


@dataclass
class _Broadcast(_Step):
    shape: Shape
    dims: Shape

    def get(self, x: Any) -> Any:
        return lax.broadcast_in_dim(x, self.shape, self.dims)

    def put(self, old: Any, new: Any) -> Any:
        limits = [size if dim in self.dims else 1 for dim, size in enumerate(self.shape)]
        return lax.reshape(lax.slice(new, [0] * new.ndim, limits), old.shape)


@dataclass
class _Gather(_Step):
    runs: list[Run]
    offset: int

    def positions(self) -> Any:
        shape = [size for size, _ in self.runs]
        iotas = (lax.broadcasted_iota(np.int32, shape, dim) for dim in range(len(shape)))
        return self.offset + sum(iota * stride for iota, (_, stride) in zip(iotas, self.runs, strict=True))

    def get(self, x: Any) -> Any:
        return x[self.positions()]

    def put(self, old: Any, new: Any) -> Any:
        return old.at[self.positions()].set(new)


@dataclass
class _Reinterpret(_Step):
    """Reads the bytes of the last dimension as another dtype."""

    dtype: DType

    def get(self, x: Any) -> Any:
        return _reinterpreted(x, self.dtype)

    def put(self, old: Any, new: Any) -> Any:
        return _reinterpreted(new, old.dtype)


@dataclass
class _Involution(_Step):
    function: Any

    def get(self, x: Any) -> Any:
        return self.function(x)

    def put(self, old: Any, new: Any) -> Any:
        return self.function(new)


def replace_slice(old: Any, ranges: Sequence[range], new: Any) -> Any:
    """Returns `old` with `new` in place of a box, which has a range for each dimension."""
    if not new.size or new.shape == old.shape:
        return new if new.size else old
    if all(each.step == 1 for each in ranges):
        starts = [np.int32(each.start) for each in ranges]
        return lax.dynamic_update_slice(old, new, starts, allow_negative_indices=False)
    gaps = [(each.start, size - each[-1] - 1, each.step - 1) for each, size in zip(ranges, old.shape, strict=True)]
    inside = lax.pad(jnp.ones(new.shape, bool), False, gaps)
    return lax.select(inside, lax.pad(new, jnp.zeros((), new.dtype), gaps), old)


def _reinterpreted(x: Any, dtype: DType) -> Any:
    if category(x.dtype) == 3:
        x = jnp.stack([x.real, x.imag], -1).reshape(*x.shape[:-1], -1)
    if category(dtype) != 3:
        return x if x.dtype == dtype else x.view(dtype)
    pairs = _reinterpreted(x, np.finfo(dtype).dtype).reshape(*x.shape[:-1], -1, 2)
    return lax.complex(pairs[..., 0], pairs[..., 1])


def _route(base: Geometry, view: Geometry) -> list[_Step]:
    order = base.memory_order()
    shape = tuple(base.shape[dim] for dim in order)
    steps = [_Reshape(tuple(size for size in base.shape if size != 1)), _Transpose(_argsort(_argsort(order)))]
    if view.dtype != base.dtype:
        old, new = base.dtype.itemsize, view.dtype.itemsize
        if not shape or shape[-1] * old % new:
            total = math.prod(shape)
            shape = (total + -total % max(new // old, 1),)
            steps += [_Reshape((total,)), _Lengthen(shape[0] - total)]
        steps.append(_Reinterpret(to_numpy(view.dtype)))
        shape = (*shape[:-1], shape[-1] * old // new)
    steps += _selection(shape, view.runs(), view.offset)
    order = view.memory_order()
    steps += [_Reshape(tuple(view.shape[dim] for dim in order)), _Transpose(_argsort(order))]
    if math.prod(view.shape[dim] for dim in order) < math.prod(view.shape):
        steps.append(_Broadcast(view.shape, tuple(sorted(order))))
    steps.append(_Reshape(view.shape))
    steps += [_Involution(jnp.conj)] * view.is_conjugated + [_Involution(jnp.negative)] * view.is_negated
    return _shortened(steps, base.shape)


def _argsort(numbers: Sequence[int]) -> Shape:
    """Returns the positions of the numbers from the smallest up. For a permutation, that is its inverse."""
    return tuple(sorted(range(len(numbers)), key=numbers.__getitem__))


def _selection(shape: Shape, runs: list[Run], offset: int) -> list[_Step]:
    """Returns steps that pick these runs out of a row-major array, in order but in any shape."""
    total, natural = math.prod(shape), {math.prod(shape[dim + 1 :]) for dim in range(len(shape))} | {1}
    cuts = natural
    if not _box(total, cuts, runs, offset):
        cuts = {stride for _, stride in runs[:-1]} | {1}
        for cut in (*sorted(natural - cuts), *sorted(cuts - natural)):  # Keep the base's dimensions, and add no others.
            cuts = cuts ^ {cut} if _box(total, cuts ^ {cut}, runs, offset) else cuts
    if box := _box(total, cuts, runs, offset):
        return box
    extents = [1 + sum((size - 1) * stride for size, stride in runs[index + 1 :]) for index in range(len(runs))]
    if any(stride < extent for (_, stride), extent in zip(runs, extents, strict=True)):
        return [_Reshape((total,)), _Gather(runs, offset)]
    steps: list[_Step] = [_Reshape((total,))]
    outer: Shape = ()
    for size, stride in (*runs, (1, 1)):  # Each run cuts what is left into rows.
        steps.append(_Lengthen(max(offset + size * stride - total, 0)))
        steps.append(_Slice((*map(range, outer), range(offset, offset + size * stride))))
        outer, total, offset = (*outer, size), stride, 0
        steps.append(_Reshape((*outer, stride)))
    return steps


def _box(total: int, cuts: Iterable[int], runs: list[Run], offset: int) -> list[_Step] | None:
    """Returns a reshape to dimensions whose strides are `cuts` and one slice, if that can pick these runs."""
    cuts = sorted(cuts, reverse=True)
    if offset >= total or any(outer % inner for outer, inner in pairwise([total, *cuts])):
        return None
    sizes = tuple(outer // inner for outer, inner in pairwise([total, *cuts]))
    starts = [offset // cut % size for cut, size in zip(cuts, sizes, strict=True)]
    ranges = [range(start, start + 1) for start in starts]
    for count, stride in runs:
        while count > 1:  # A run may cover one dimension and go on in the next.
            dim = next(dim for dim, cut in enumerate(cuts) if cut <= stride)
            step, start = stride // cuts[dim], starts[dim]
            taken = range(start, sizes[dim], step)[:count]
            goes_on = dim > 0 and len(taken) * step == sizes[dim] and count % len(taken) == 0
            if stride % cuts[dim] or len(ranges[dim]) > 1 or not (len(taken) == count or goes_on):
                return None
            ranges[dim], count, stride = taken, count // len(taken), stride * len(taken)
    return [_Reshape(sizes), _Slice(tuple(ranges))]


def _shortened(steps: list[_Step], shape: Shape) -> list[_Step]:
    """Merges neighbouring reshapes and transposes, and drops the steps that change nothing."""
    kept: list[tuple[_Step, Shape | None]] = []  # Each has its operand's shape, where that is worked out.
    current: Shape | None = shape
    waiting = steps[::-1]
    while waiting:
        step, last = waiting.pop(), kept[-1][0] if kept else None
        match step, last:
            case _Reshape(), _Reshape():
                current = kept.pop()[1]
                waiting.append(step)
            case _Transpose(order), _Transpose(first):
                current = kept.pop()[1]
                waiting.append(_Transpose(tuple(first[dim] for dim in order)))
            case _Slice(ranges), _Transpose(first):  # The transpose may then cancel with a later one.
                current = kept.pop()[1]
                waiting += [_Transpose(first), _Slice(tuple(ranges[dim] for dim in _argsort(first)))]
            case _Lengthen(0), _:
                pass
            case _Transpose(order), _:
                if list(order) != sorted(order):
                    kept.append((step, current))
                    current = current and tuple(current[dim] for dim in order)
            case _:
                after = tuple(map(len, step.ranges)) if isinstance(step, _Slice) else getattr(step, "shape", None)
                if after is None or after != current:
                    kept.append((step, current))
                    current = after
    return [step for step, _ in kept]
