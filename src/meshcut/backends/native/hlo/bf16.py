"""Keeps bf16 arrays at two bytes an element, by moving them as uint16.

XLA's CPU backend has no bf16 operations, not even those that only move data. It widens them to f32, and with them the
arrays that a loop carries, such as every layer's saved activations. It leaves integers alone.
"""

from jax.extend.mlir import ir
from jax.extend.mlir.dialects import stablehlo

from meshcut.backends import mlir

_CONTROL = ("stablehlo.while", "stablehlo.case")
_MOVES = tuple(
    f"stablehlo.{name}"
    for name in (
        "dynamic_slice",
        "dynamic_update_slice",
        "slice",
        "gather",
        "concatenate",
        "pad",
        "reverse",
        "transpose",
        "reshape",
        "broadcast_in_dim",
    )
)
MOVING_OPERATIONS = (*_CONTROL, *_MOVES)
"""The operations that move or carry data without computing on it."""


def move_as_integers(module: ir.Module) -> None:
    """Makes operations that only move bf16 data take and return uint16.

    Meshcut's own custom calls take the integers too, because XLA would copy an array in order to change its type.
    """
    calls = [
        op for op in mlir.operations(module, "stablehlo.custom_call") if mlir.call_target(op).startswith("meshcut_")
    ]
    ops = mlir.operations(module, *MOVING_OPERATIONS) + calls
    blocks = [block for op in ops for region in op.regions for block in region.blocks]
    for op in ops:
        for result in op.results:
            _produce_bits(result, ir.InsertionPoint.after(op))
    for block in blocks:
        for argument in block.arguments:
            _produce_bits(argument, ir.InsertionPoint.at_block_begin(block))
    for op in (*ops, *(mlir.terminator(block) for block in blocks)):
        for index, operand in enumerate(op.operands):
            if is_bf16(operand):
                with ir.InsertionPoint(op):
                    op.operands[index] = _bits_of(operand)


def is_bf16(value: ir.Value) -> bool:
    """Returns whether a value is a tensor of bf16."""
    return isinstance(value.type, ir.RankedTensorType) and isinstance(mlir.element(value), ir.BF16Type)


def _bits_type(value: ir.Value) -> ir.Type:
    return mlir.tensor(mlir.shape(value), ir.IntegerType.get_unsigned(16))


def _produce_bits(value: ir.Value, just_after: ir.InsertionPoint) -> None:
    """Changes a bf16 value's type to uint16, and gives its users a cast back to bf16."""
    if is_bf16(value):
        with just_after:
            floats = stablehlo.BitcastConvertOp(value.type, value)
        value.replace_all_uses_except(floats.result, floats.operation)
        value.set_type(_bits_type(value))


def _bits_of(value: ir.Value) -> ir.Value:
    """Returns a bf16 value as uint16. If it was cast from uint16, this is the original."""
    cast = mlir.producer(value, "stablehlo.bitcast_convert")
    if cast and cast.operands[0].type == _bits_type(value):
        return cast.operands[0]
    return stablehlo.bitcast_convert(_bits_type(value), value)
