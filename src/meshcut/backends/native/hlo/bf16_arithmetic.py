"""Computes on bf16 arrays in f32, and rounds after each operation in a way that is cheap.

XLA's CPU backend does the same by itself, but it rounds by converting to bf16 and back, which takes several times as
long as the arithmetic. `reduce_precision` gives the same value with a few integer instructions.

A value with one use stays in f32, since XLA fuses it into that use. Any other is narrowed, so that it still takes two
bytes an element if XLA stores it.
"""

import math
from typing import Any, TypeAlias

from jax.extend.mlir import ir
from jax.extend.mlir.dialects import stablehlo

from meshcut.backends import mlir

Value: TypeAlias = "ir.Value[Any]"

_ROUNDING = {f"stablehlo.{name}" for name in ("add", "subtract", "multiply", "divide", "exponential", "tanh")}
_EXACT = {f"stablehlo.{name}" for name in ("negate", "abs", "maximum", "minimum", "select")}


def compute_in_f32(module: ir.Module) -> None:
    """Rewrites the common elementwise operations on bf16 arrays."""
    wide: dict[Value, Value] = {}
    for op in mlir.walk(module):
        if op.name in _ROUNDING | _EXACT and _suits(op, wide):
            if (product := _guarded(op)) is not None and product in wide:  # It is rounded already.
                test = ir.OpResult(op.operands[0]).owner
                mlir.replace(op, [product])
                test.erase()
            else:
                with ir.InsertionPoint(op):
                    result = _in_f32(op, wide)
                    wide[narrow := _upper_half(result)] = result
                mlir.replace(op, [narrow])


def _suits(op: ir.Operation, wide: dict[Value, Value]) -> bool:
    """Leaves out what XLA computes otherwise than it is written, so that results stay those of `jax.jit`.

    XLA does not round a result that is converted to f32, and it replaces some divisors by their reciprocals.
    """
    if not isinstance(mlir.element(op.result), ir.BF16Type) or mlir.size(op.result) <= 1:
        return False
    is_converted = any(user.name == "stablehlo.convert" for user in mlir.users(op.result))
    return op.name in _EXACT or (not is_converted and (op.name != "stablehlo.divide" or op.operands[1] in wide))


def _guarded(op: ir.Operation) -> "Value | None":
    """Returns `p` if this is the `select(p != p, nan, p)` of rules/products.py."""
    test = mlir.producer(op.operands[0], "stablehlo.compare") if op.name == "stablehlo.select" else None
    if not test or "NE" not in str(test.attributes["comparison_direction"]) or len(mlir.users(test.result)) > 1:
        return None
    spread = mlir.producer(op.operands[1], "stablehlo.broadcast_in_dim")
    is_nan = spread and math.isnan(mlir.float_constant(spread.operands[0]) or 0)
    return op.operands[2] if is_nan and set(test.operands) == {op.operands[2]} else None


def _in_f32(op: ir.Operation, wide: dict[Value, Value]) -> Value:
    def widened(operand: Value) -> Value:
        if operand in wide and len(set(mlir.users(operand))) == 1:
            return wide[operand]
        return mlir.convert(operand, mlir.widened(mlir.element(operand)))

    kind = mlir.tensor(mlir.shape(op.result), ir.F32Type.get())
    result = ir.Operation.create(op.name, [kind], [widened(operand) for operand in op.operands]).result
    return stablehlo.reduce_precision(result, exponent_bits=8, mantissa_bits=7) if op.name in _ROUNDING else result


def _upper_half(value: Value) -> Value:
    """Converts to bf16 a value that needs no rounding."""
    shape, word = mlir.shape(value), ir.IntegerType.get_unsigned(32)
    bits = stablehlo.bitcast_convert(mlir.tensor(shape, word), value)
    shifted = stablehlo.shift_right_logical(bits, mlir.full(shape, word, 16))
    half = mlir.convert(shifted, ir.IntegerType.get_unsigned(16))
    return stablehlo.bitcast_convert(mlir.tensor(shape, ir.BF16Type.get()), half)
