"""Inserts calls of the contraction kernel (native/cpu_kernels/gemm.h), for operands and results of any type."""

from collections.abc import Sequence

from jax.extend.mlir import ir
from jax.extend.mlir.dialects import stablehlo

from meshcut.backends import mlir
from meshcut.backends.native.contraction import Contraction
from meshcut.backends.native.hlo.ordering import ordered_call
from meshcut.backends.native.hlo.views import View


def multiply(
    lhs: View,
    rhs: View,
    contraction: Contraction,
    dims: Sequence[int],
    kind: ir.Type,
    addend: ir.Value | None = None,
    out_start: int | ir.Value = 0,
    overwrites: bool = False,
) -> ir.Value:
    """Inserts a contraction, and returns its result, which has the dimensions `dims` and the element type `kind`.

    With an `addend`, the kernel accumulates into that array, beginning `out_start` elements into it.
    If that is negative, it does nothing. With `overwrites`, the result takes the place of those elements.
    """
    if isinstance(kind, ir.ComplexType):
        return _multiply_complex(lhs, rhs, contraction, dims, kind, addend, out_start)
    operand_kind, out_kind = kernel_types(mlir.element(lhs.array), mlir.element(rhs.array), kind)
    if contraction.is_better_swapped():
        lhs, rhs, contraction = rhs, lhs, contraction.swapped()
    operands = [mlir.convert(lhs.array, operand_kind), mlir.convert(rhs.array, operand_kind)]
    operands += [lhs.start, rhs.start, mlir.index(out_start) if isinstance(out_start, int) else out_start]
    aliases = {}
    if addend is not None:
        aliases[len(operands)] = 0
        operands.append(mlir.convert(addend, out_kind))
    attributes = {name: mlir.dense(axes) for name, axes in (contraction.lanewise() or contraction).attributes().items()}
    attributes["accumulate"] = ir.BoolAttr.get(addend is not None and not overwrites)
    (result,) = ordered_call("meshcut_contract", operands, [mlir.tensor(dims, out_kind)], attributes, aliases)
    return mlir.convert(result, kind)


def _multiply_complex(
    lhs: View,
    rhs: View,
    contraction: Contraction,
    dims: Sequence[int],
    kind: ir.ComplexType,
    addend: ir.Value | None,
    out_start: int | ir.Value,
) -> ir.Value:
    """Computes (a + bi)(c + di) as four real contractions."""

    def term(left: ir.Value, right: ir.Value, total: ir.Value | None) -> ir.Value:
        operands = lhs._replace(array=left), rhs._replace(array=right)
        return multiply(*operands, contraction, dims, kind.element_type, total, out_start)

    def parts(value: ir.Value) -> tuple[ir.Value, ir.Value]:
        return stablehlo.real(mlir.convert(value, kind)), stablehlo.imag(mlir.convert(value, kind))

    (a, b), (c, d) = parts(lhs.array), parts(rhs.array)
    real, imag = (None, None) if addend is None else parts(addend)
    return stablehlo.complex(term(stablehlo.negate(b), d, term(a, c, real)), term(b, c, term(a, d, imag)))


def kernel_types(lhs: ir.Type, rhs: ir.Type, out: ir.Type) -> tuple[ir.Type, ir.Type]:
    """Returns the types in which the kernel takes operands and gives its result.

    Narrow integers other than int8 are widened, which is exact: integer sums wrap around, so a wider sum has the same
    low bits.
    """
    widest = max(mlir.bits(kind) for kind in (lhs, rhs, out))
    wide: ir.Type = ir.F64Type.get() if widest > 32 else ir.F32Type.get()
    if all(isinstance(kind, ir.IntegerType) for kind in (lhs, rhs, out)):
        wide = ir.IntegerType.get_signless(max(32, widest))
        if lhs == rhs == ir.IntegerType.get_signless(8) and widest <= 32:
            return lhs, wide
    if lhs == rhs and mlir.is_half(lhs) and widest <= 32:
        return lhs, out if out == lhs else wide
    return wide, wide
