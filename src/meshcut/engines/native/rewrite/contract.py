"""Turns every dot and convolution into a call of our own kernel, with the transposes around it folded in."""

from collections.abc import Sequence

import numpy as np
from jax.extend.mlir import ir
from jax.extend.mlir.dialects import stablehlo

from meshcut.engines.native.product import Product, Strided, convolution_product, dot_product
from meshcut.engines.native.rewrite import hlo
from meshcut.engines.native.rewrite.order import ordered_call


def replace_products(module: ir.Module) -> None:
    for op in hlo.operations(module, "stablehlo.dot_general", "stablehlo.convolution"):
        with hlo.before(op):
            if hlo.size(op.result) == 0 or hlo.size(op.operands[1]) == 0:
                hlo.replace(op, [hlo.zeros(hlo.shape(op.result), hlo.element(op.result))])
            else:
                _replace_product(op)


def _replace_product(op: ir.Operation) -> None:
    transposes, out = _look_past_transposes(op)
    absorbed = [op, *transposes]
    last = absorbed[-1].result
    lhs, rhs, product = (_dot if op.name == "stablehlo.dot_general" else _convolution)(op, out)
    addend = _addend(op, last)
    if addend is not None:
        absorbed += hlo.users(last)
    result = multiply(lhs, rhs, product, hlo.shape(last), hlo.element(last), addend)
    absorbed[-1].result.replace_all_uses_with(result)
    for unused in reversed(absorbed):
        unused.erase()


def _addend(op: ir.Operation, result: ir.Value) -> ir.Value | None:
    """What the result is added to, if that is in memory by now and nothing else needs it."""
    add = hlo.only_user(result, "stablehlo.add")
    if not add or add.block != op.block or not isinstance(hlo.element(result), ir.F32Type | ir.F64Type):
        return None
    (other,) = (operand for operand in add.operands if operand != result)
    call = hlo.producer(other, "stablehlo.custom_call")
    is_ready = other.owner == op.block or (call and call.block == op.block and call.is_before_in_block(op))
    return other if is_ready and len(hlo.users(other)) == 1 else None


def _look_past_transposes(op: ir.Operation) -> tuple[list[ir.Operation], Strided]:
    """The chain of transposes that alone use the result, and where the result's elements end up after them."""
    transposes, order = [], list(range(len(hlo.shape(op.result))))
    while user := hlo.only_user(op.result, "stablehlo.transpose"):
        op, order = user, [order[dim] for dim in hlo.integers(user, "permutation")]
        transposes.append(user)
    return transposes, Strided.dense(hlo.shape(op.result)).transposed(np.argsort(order).tolist())


def _look_behind_transposes(value: ir.Value) -> tuple[ir.Value, Strided]:
    if transpose := hlo.producer(value, "stablehlo.transpose"):
        source, view = _look_behind_transposes(transpose.operands[0])
        return source, view.transposed(hlo.integers(transpose, "permutation"))
    return value, Strided.dense(hlo.shape(value))


def _dot(op: ir.Operation, out: Strided) -> tuple[ir.Value, ir.Value, Product]:
    numbers = stablehlo.DotDimensionNumbers(op.attributes["dot_dimension_numbers"])
    contracted = numbers.lhs_contracting_dimensions, numbers.rhs_contracting_dimensions
    batch = numbers.lhs_batching_dimensions, numbers.rhs_batching_dimensions
    (lhs, lhs_view), (rhs, rhs_view) = (_look_behind_transposes(operand) for operand in op.operands)
    return lhs, rhs, dot_product(lhs_view, rhs_view, out.strides, contracted, batch)


def _convolution(op: ir.Operation, out: Strided) -> tuple[ir.Value, ir.Value, Product]:
    numbers = stablehlo.ConvDimensionNumbers(op.attributes["dimension_numbers"])
    spatial = numbers.input_spatial_dimensions
    image_order = [numbers.input_batch_dimension, numbers.input_feature_dimension, *spatial]
    kernel_order = [numbers.kernel_output_feature_dimension, numbers.kernel_input_feature_dimension]
    out_order = [numbers.output_batch_dimension, numbers.output_feature_dimension, *numbers.output_spatial_dimensions]
    image, image_view = _look_behind_transposes(_padded_image(op, spatial))
    kernel, kernel_view = _look_behind_transposes(op.operands[1])
    product = convolution_product(
        image_view.transposed(image_order),
        kernel_view.transposed([*kernel_order, *numbers.kernel_spatial_dimensions]),
        out.transposed(out_order),
        steps=_window_attribute(op, "window_strides", len(spatial)),
        dilations=_window_attribute(op, "rhs_dilation", len(spatial)),
        feature_groups=ir.IntegerAttr(op.attributes["feature_group_count"]).value,
        batch_groups=ir.IntegerAttr(op.attributes["batch_group_count"]).value,
    )
    return image, kernel, product


def _window_attribute(op: ir.Operation, name: str, rank: int) -> list[int]:
    return hlo.integers(op, name) if name in op.attributes else [1] * rank


def _padded_image(op: ir.Operation, spatial: Sequence[int]) -> ir.Value:
    image = op.operands[0]
    low, high, interior = np.zeros((3, len(hlo.shape(image))), np.int64)
    if "padding" in op.attributes:
        low[spatial], high[spatial] = np.array(op.attributes["padding"]).T
    interior[spatial] = np.array(_window_attribute(op, "lhs_dilation", len(spatial))) - 1
    if not (low.any() or high.any() or interior.any()):
        return image
    return stablehlo.pad(image, hlo.zeros((), hlo.element(image)), low.tolist(), high.tolist(), interior.tolist())


def multiply(
    lhs: ir.Value, rhs: ir.Value, product: Product, dims: Sequence[int], kind: ir.Type, addend: ir.Value | None = None
) -> ir.Value:
    """Expresses a product of any types with those that the kernel has."""
    if isinstance(kind, ir.ComplexType):
        lhs, rhs = hlo.convert(lhs, kind), hlo.convert(rhs, kind)
        real_real, real_imag, imag_real, imag_imag = (
            multiply(left(lhs), right(rhs), product, dims, kind.element_type)
            for left in (stablehlo.real, stablehlo.imag)
            for right in (stablehlo.real, stablehlo.imag)
        )
        return stablehlo.complex(stablehlo.subtract(real_real, imag_imag), stablehlo.add(real_imag, imag_real))
    operand_kind, out_kind = _kernel_types(hlo.element(lhs), hlo.element(rhs), kind)
    operands = [hlo.convert(lhs, operand_kind), hlo.convert(rhs, operand_kind)]
    if product.is_better_swapped():
        operands, product = operands[::-1], product.swapped()
    aliases = {}
    if addend is not None:
        operands, aliases = [*operands, hlo.convert(addend, out_kind)], {2: 0}
    attributes = {name: hlo.dense(axes) for name, axes in (product.lanewise() or product).attributes().items()}
    attributes["accumulate"] = ir.BoolAttr.get(addend is not None)
    (result,) = ordered_call("meshcut_contract", operands, [hlo.tensor(dims, out_kind)], attributes, aliases)
    return hlo.convert(result, kind)


def _kernel_types(lhs: ir.Type, rhs: ir.Type, out: ir.Type) -> tuple[ir.Type, ir.Type]:
    """For the operands and the result. Integer sums wrap, so a wider sum has the right low bits."""
    widest = max(hlo.bits(kind) for kind in (lhs, rhs, out))
    wide: ir.Type = ir.F64Type.get() if widest > 32 else ir.F32Type.get()
    if all(isinstance(kind, ir.IntegerType) for kind in (lhs, rhs, out)):
        wide = ir.IntegerType.get_signless(max(32, widest))
    if lhs == rhs and hlo.is_half(lhs) and widest <= 32:
        return lhs, out if out == lhs else wide
    return wide, wide
