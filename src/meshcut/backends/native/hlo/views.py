"""Sees through transposes, reshapes and slices, so that a kernel can use strides in place of copies."""

from typing import NamedTuple

import numpy as np
from jax.extend.mlir import ir
from jax.extend.mlir.dialects import stablehlo

from meshcut.backends import mlir
from meshcut.backends.native.contraction import Strided


class View(NamedTuple):
    """A strided selection of the elements of `array`, which begins `start` elements into it."""

    array: ir.Value
    elements: Strided
    start: ir.Value

    @staticmethod
    def whole(array: ir.Value) -> "View":
        """Returns the view of all of an array."""
        return View(array, Strided.dense(mlir.shape(array)), mlir.index(0))

    def shifted(self, elements: int) -> "View":
        """Returns the same view, beginning this many elements later."""
        return self._replace(start=stablehlo.add(self.start, mlir.index(elements)))


def view_of(value: ir.Value, slices: bool) -> View:
    """Returns a value as a view of the array that it was transposed, reshaped or sliced from.

    Pass `slices` only if the array will be used in its own type, because converting it would convert all of it.
    """
    chain = []
    while op := mlir.producer(value, "stablehlo.transpose") or mlir.producer(value, "stablehlo.reshape"):
        chain.append(op)
        value = op.operands[0]
    if slices and (op := mlir.producer(value, "stablehlo.dynamic_slice")) and mlir.is_in_memory(op.operands[0]):
        view = _dynamic_slice(op)
    else:
        view = View.whole(value)
    for op in reversed(chain):
        if op.name == "stablehlo.transpose":
            view = view._replace(elements=view.elements.transposed(mlir.integers(op, "permutation")))
        elif elements := view.elements.reshaped(mlir.shape(op.result)):
            view = view._replace(elements=elements)
        else:
            view = View.whole(op.result)
    return view


def _dynamic_slice(op: ir.Operation) -> View:
    array, *indices = op.operands
    view, sizes = View.whole(array), mlir.shape(op.result)
    start = view.start
    for index, whole, size, stride in zip(indices, mlir.shape(array), sizes, view.elements.strides, strict=True):
        if size < whole:
            clamped = stablehlo.clamp(mlir.index(0), mlir.convert(index, mlir.element(start)), mlir.index(whole - size))
            start = stablehlo.add(start, stablehlo.multiply(clamped, mlir.index(stride)))
    return View(array, Strided(sizes, view.elements.strides), start)


def output_transposes(op: ir.Operation) -> tuple[list[ir.Operation], Strided]:
    """Returns the chain of transposes that alone use a result, and where its elements end up after them."""
    transposes, order = [], list(range(len(mlir.shape(op.result))))
    while user := mlir.only_user(op.result, "stablehlo.transpose"):
        op, order = user, [order[dim] for dim in mlir.integers(user, "permutation")]
        transposes.append(user)
    return transposes, Strided.dense(mlir.shape(op.result)).transposed(np.argsort(order).tolist())
