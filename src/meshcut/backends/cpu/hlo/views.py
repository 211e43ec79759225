"""Sees through operations that only rearrange or select elements, so that a kernel can stride in their place."""

from typing import NamedTuple

import numpy as np
from jax.extend.mlir import ir
from jax.extend.mlir.dialects import stablehlo

from meshcut.backends.cpu.hlo import util
from meshcut.backends.cpu.product import Strided


class View(NamedTuple):
    """Some elements of `array`, beginning `start` elements into it."""

    array: ir.Value
    elements: Strided
    start: ir.Value

    @staticmethod
    def whole(array: ir.Value) -> "View":
        return View(array, Strided.dense(util.shape(array)), util.index(0))

    def shifted(self, elements: int) -> "View":
        return self._replace(start=stablehlo.add(self.start, util.index(elements)))


def look_behind(value: ir.Value, slices: bool) -> View:
    """Only pass `slices` if the array will be used as it is: converting it would convert all of it."""
    if op := util.producer(value, "stablehlo.transpose"):
        view = look_behind(op.operands[0], slices)
        return view._replace(elements=view.elements.transposed(util.integers(op, "permutation")))
    if op := util.producer(value, "stablehlo.reshape"):
        view = look_behind(op.operands[0], slices)
        if elements := view.elements.reshaped(util.shape(value)):
            return view._replace(elements=elements)
    if slices and (op := util.producer(value, "stablehlo.dynamic_slice")) and util.is_in_memory(op.operands[0]):
        return _dynamic_slice(op)
    return View.whole(value)


def _dynamic_slice(op: ir.Operation) -> View:
    array, *indices = op.operands
    view, sizes = View.whole(array), util.shape(op.result)
    start = view.start
    for index, whole, size, stride in zip(indices, util.shape(array), sizes, view.elements.strides, strict=True):
        if size < whole:
            clamped = stablehlo.clamp(util.index(0), util.convert(index, util.element(start)), util.index(whole - size))
            start = stablehlo.add(start, stablehlo.multiply(clamped, util.index(stride)))
    return View(array, Strided(sizes, view.elements.strides), start)


def look_past(op: ir.Operation) -> tuple[list[ir.Operation], Strided]:
    """The chain of transposes that alone use the result, and where the result's elements end up after them."""
    transposes, order = [], list(range(len(util.shape(op.result))))
    while user := util.only_user(op.result, "stablehlo.transpose"):
        op, order = user, [order[dim] for dim in util.integers(user, "permutation")]
        transposes.append(user)
    return transposes, Strided.dense(util.shape(op.result)).transposed(np.argsort(order).tolist())
