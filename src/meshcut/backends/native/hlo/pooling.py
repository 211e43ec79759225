"""Gives the gradients of max and min pools to a kernel, which is faster than XLA's loops and has their bits."""

import numpy as np
from jax.extend.mlir import ir
from jax.extend.mlir.dialects import stablehlo

from meshcut.backends import mlir
from meshcut.backends.native.contraction import dense_strides

MOST_TAPS = 1 << 12
"""The call lists a window's elements."""
_SIGNS = {"GE": 1.0, "LE": -1.0}


def replace_pool_gradients(module: ir.Module) -> None:
    """Replaces each `select_and_scatter` of float32 that JAX makes for such a gradient. JAX has padded its image."""
    for op in mlir.operations(module, "stablehlo.select_and_scatter"):
        image, gradient, start = op.operands
        window = mlir.integers(op, "window_dimensions")
        is_padded = "padding" in op.attributes and np.array(op.attributes["padding"]).any()
        is_plain = isinstance(mlir.element(image), ir.F32Type) and mlir.float_constant(start) == 0 and not is_padded
        if is_plain and window and mlir.size(gradient) and np.prod(window) <= MOST_TAPS and (sign := _sign(op)):
            strides = np.array(dense_strides(mlir.shape(image)), np.int64)
            attributes = {
                "steps": mlir.dense(strides * mlir.integers(op, "window_strides")),
                "taps": mlir.dense(strides @ np.indices(window).reshape(len(window), -1)),
                "sign": ir.FloatAttr.get_f32(sign),
            }
            with ir.InsertionPoint(op):
                mlir.replace(op, mlir.ffi_call("meshcut_unpool", [image, gradient], [image.type], attributes, {}))


def _sign(op: ir.Operation) -> float | None:
    """Returns 1 if an operation adds to the greatest element of each window, and -1 if it adds to the least."""
    select, scatter = (region.blocks[0] for region in op.regions)
    compare = mlir.producer(mlir.returned(select)[0], "stablehlo.compare")
    add = mlir.producer(mlir.returned(scatter)[0], "stablehlo.add")
    if not (compare and add and list(compare.operands) == list(select.arguments)):
        return None
    is_total = "compare_type" in compare.attributes and "TOTALORDER" in str(compare.attributes["compare_type"])
    direction = stablehlo.ComparisonDirectionAttr(compare.attributes["comparison_direction"]).value
    return _SIGNS.get(direction) if set(add.operands) == set(scatter.arguments) and not is_total else None
