"""Small tools for reading and editing StableHLO through MLIR's Python bindings."""

import itertools
import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from jax.extend.mlir import ir, passmanager
from jax.extend.mlir.dialects import stablehlo

_WITHOUT_OPERANDS = ("stablehlo.constant", "stablehlo.iota", "stablehlo.partition_id")
_BLOCK_MARK = "meshcut.block"


def walk(root: ir.Module | ir.Operation | ir.OpView) -> list[ir.Operation]:
    """Returns every operation under `root`. Those in one block are in program order.

    MLIR's callback runs no Python, where a signal's handler could raise. MLIR would turn that into a RuntimeError.
    """
    found = defaultdict[ir.Operation, ir.WalkResult](itertools.repeat(ir.WalkResult.ADVANCE).__next__)
    root.operation.walk(found.__getitem__)
    return list(found)


def operations(root: ir.Module | ir.Operation | ir.OpView, *names: str) -> list[ir.Operation]:
    """Returns all operations with the first name, then all with the next, and so on.

    They are matched by name, because the Python class of an operation differs between versions of jaxlib.
    """
    found: dict[str, list[ir.Operation]] = {name: [] for name in names}

    def visit(op: ir.Operation) -> None:
        if (group := found.get(op.name)) is not None:
            group.append(op)

    for op in walk(root):
        visit(op)
    return [op for group in found.values() for op in group]


def main(module: ir.Module) -> ir.Operation:
    """Returns the module's entry function."""
    return ir.SymbolTable(module.operation)["main"].operation


def shape(value: ir.Value) -> tuple[int, ...]:
    """Returns the dimensions of a tensor."""
    return tuple(ir.RankedTensorType(value.type).shape)


def size(value: ir.Value) -> int:
    """Returns the number of elements of a tensor."""
    return math.prod(shape(value))


def element(value: ir.Value) -> ir.Type:
    """Returns the element type of a tensor."""
    return ir.RankedTensorType(value.type).element_type


def bits(kind: Any) -> int:
    """Returns the width of an element type."""
    return 2 * bits(kind.element_type) if isinstance(kind, ir.ComplexType) else kind.width


def element_bytes(kind: ir.Type) -> int:
    """Returns the size of an element type, rounded up to whole bytes."""
    return -(-bits(kind) // 8)


def is_half(kind: ir.Type) -> bool:
    """Returns whether an element type is a 16-bit float."""
    return isinstance(kind, ir.BF16Type | ir.F16Type)


def widened(kind: ir.Type) -> ir.Type:
    """Returns the type in which to sum elements of this type: f32 for narrower floats, and otherwise the same."""
    return ir.F32Type.get() if isinstance(kind, ir.FloatType) and bits(kind) < 32 else kind


def size_bytes(value: ir.Value) -> int:
    """Returns the size of a tensor in bytes."""
    return size(value) * element_bytes(element(value))


def tensor(dims: Sequence[int], kind: ir.Type) -> ir.Type:
    """Returns the type of a tensor with these dimensions and this element type."""
    return ir.RankedTensorType.get(list(dims), kind)


def integers(op: ir.Operation, name: str) -> list[int]:
    """Returns an attribute that is an array of integers."""
    return list(ir.DenseI64ArrayAttr(op.attributes[name]))


def producer(value: ir.Value, name: str) -> ir.Operation | None:
    """Returns the operation that makes `value`, if it has this name."""
    owner = value.owner
    return None if isinstance(owner, ir.Block) or owner.operation.name != name else owner.operation


def is_in_memory(value: ir.Value) -> bool:
    """Returns whether XLA is sure to store a value whole, as opposed to computing its elements where they are used."""
    return isinstance(value.owner, ir.Block) or value.owner.operation.name in (
        "stablehlo.custom_call",
        "stablehlo.while",
    )


def constant(value: ir.Value) -> int | None:
    """Returns the number that `value` holds, if it is a scalar integer constant."""
    op = producer(value, "stablehlo.constant")
    is_number = op and not shape(value) and isinstance(element(value), ir.IntegerType) and bits(element(value)) >= 8
    return int(np.array(op.attributes["value"])) if op and is_number else None


def float_constant(value: ir.Value) -> float | None:
    """Returns the number that `value` holds, if it is a scalar float constant."""
    op = producer(value, "stablehlo.constant")
    if not op or shape(value) or not isinstance(element(value), ir.FloatType):
        return None
    return ir.FloatAttr(ir.DenseElementsAttr(op.attributes["value"]).get_splat_value()).value


def terminator(block: ir.Block) -> ir.Operation:
    """Returns the last operation of a block."""
    return block.operations[len(block.operations) - 1].operation


def returned(block: ir.Block) -> list[ir.Value]:
    """Returns the values that a block returns."""
    return list(terminator(block).operands)


def users(value: ir.Value) -> list[ir.Operation]:
    """Returns the operation behind each use of a value."""
    return [use.owner.operation for use in value.uses]


def only_user(value: ir.Value, name: str) -> ir.Operation | None:
    """Returns the operation that uses `value`, if there is exactly one use and it has this name."""
    found = users(value)
    return found[0] if len(found) == 1 and found[0].name == name else None


def convert(value: ir.Value, kind: ir.Type) -> ir.Value:
    """Converts a tensor to another element type, unless it has that type already."""
    return value if element(value) == kind else stablehlo.convert(tensor(shape(value), kind), value)


def dense(numbers: Any, **options: Any) -> ir.Attribute:
    """Returns an attribute that holds these numbers."""
    array: Any = np.array(numbers, order="C")
    return ir.DenseElementsAttr.get(array, **options)


def index(number: int) -> ir.Value:
    """Returns a scalar int64 constant."""
    return stablehlo.constant(dense(np.int64(number)))


def broadcast(value: ir.Value, dims: Sequence[int], places: Sequence[int] = ()) -> ir.Value:
    """Broadcasts a tensor to `dims`. Its dimension i becomes dimension `places[i]` of the result."""
    return stablehlo.broadcast_in_dim(tensor(dims, element(value)), value, ir.DenseI64ArrayAttr.get(list(places)))


def full(dims: Sequence[int], kind: ir.Type, number: int) -> ir.Value:
    """Returns a tensor whose elements all equal `number`."""
    return broadcast(convert(stablehlo.constant(dense(np.float32(number))), kind), dims)


def zeros(dims: Sequence[int], kind: ir.Type) -> ir.Value:
    """Returns a tensor of zeros."""
    return full(dims, kind, 0)


def plain_sum(array: ir.Value, dims: Sequence[int]) -> ir.Value:
    """Sums a tensor over `dims` with a single reduce operation, in the tensor's own element type."""
    kind = element(array)
    kept = [length for dim, length in enumerate(shape(array)) if dim not in dims]
    op = stablehlo.ReduceOp([tensor(kept, kind)], [array], [zeros((), kind)], ir.DenseI64ArrayAttr.get(list(dims)))
    block = op.regions[0].blocks.append(tensor((), kind), tensor((), kind))
    with ir.InsertionPoint(block):
        stablehlo.return_([stablehlo.add(*block.arguments)])
    return op.result


def replace(op: ir.Operation, results: Sequence[ir.Value]) -> None:
    """Erases an operation, and gives its users `results` instead."""
    for old, new in zip(op.results, results, strict=True):
        old.replace_all_uses_with(new)
    op.erase()


def replace_chain(chain: Sequence[ir.Operation], result: ir.Value) -> None:
    """Erases a chain of operations, each the only user of the one before, and gives the last one's users `result`."""
    chain[-1].result.replace_all_uses_with(result)
    for op in reversed(chain):
        op.erase()


def remove_unused(module: ir.Module, *names: str) -> None:
    """Erases operations with these names until all that remain have a user. Users go first, so one pass will do."""
    for op in reversed(walk(module)):
        if op.name in names and not users(op.result):
            op.erase()


def copy_region(source: ir.Operation, target: ir.Operation) -> None:
    """Gives `target` a copy of the body of `source`."""
    copy = source.clone(ir.InsertionPoint(source)).operation
    copy.regions[0].blocks[0].append_to(target.regions[0])
    copy.erase()


def call_target(op: ir.Operation) -> str:
    """Returns the name of the function that a custom call calls."""
    return ir.StringAttr(op.attributes["call_target_name"]).value


def call_targets(module: ir.Module) -> tuple[str, ...]:
    """Returns the distinct targets of the module's custom calls, in alphabetical order."""
    return tuple(sorted({call_target(call) for call in operations(module, "stablehlo.custom_call")}))


def ffi_call(
    target: str,
    operands: Sequence[ir.Value],
    results: Sequence[ir.Type],
    attributes: Mapping[str, ir.Attribute],
    aliases: Mapping[int, int],
) -> list[ir.Value]:
    """Inserts a custom call on row-major arrays. `aliases` maps an operand to the result that takes over its memory."""

    def row_major(types: Sequence[ir.Type]) -> ir.Attribute:
        orders = (np.arange(ir.RankedTensorType(kind).rank)[::-1] for kind in types)
        return ir.ArrayAttr.get([dense(order, type=ir.IndexType.get()) for order in orders])

    shared = [
        stablehlo.OutputOperandAlias.get([result] if len(results) > 1 else [], operand, [])
        for operand, result in aliases.items()
    ]
    call = stablehlo.CustomCallOp(
        results,
        operands,
        target,
        backend_config=ir.DictAttr.get(dict(attributes)),
        api_version=ir.IntegerAttr.get(ir.IntegerType.get_signless(32), 4),
        operand_layouts=row_major([operand.type for operand in operands]),
        result_layouts=row_major(results),
        output_operand_aliases=ir.ArrayAttr.get(shared),
    )
    return list(call.results)


def inline_calls(module: ir.Module) -> None:
    """Inlines every call into the entry function, so that rewrites can see across JAX's helper functions.

    MLIR's own inliner leaves these calls alone in jaxlib's build. As it would, this adds the call's location to that of
    a barrier, because only the call is in the named scope that tells whose barrier it is.
    """
    symbols = ir.SymbolTable(module.operation)
    calls = operations(main(module), "func.call")
    while calls:
        call = calls.pop()
        name = ir.FlatSymbolRefAttr(call.attributes["callee"]).value
        copy = symbols[name].operation.clone(ir.InsertionPoint(module.body)).operation
        calls += operations(copy, "func.call")
        for op in operations(copy, "func.call", "stablehlo.optimization_barrier"):
            op.location = ir.Location.callsite(op.location, [call.location])
        block = copy.regions[0].blocks[0]
        for argument, operand in zip(block.arguments, call.operands, strict=True):
            argument.replace_all_uses_with(operand)
        *body, end = block.operations
        for op in body:
            op.move_before(call)
        replace(call, list(end.operands))
        copy.erase()
    run_pass(module, "symbol-dce")


def merge_equal(module: ir.Module) -> None:
    """Merges equal operations within each block, and drops unused ones.

    XLA would do both, but only after most of its passes have run, so doing it first shortens the compile.
    """
    # A value that a loop's body took from outside would be stored. The marks keep each block's constants distinct.
    marks: dict[ir.Block, ir.Attribute] = {}
    for op in operations(module, *_WITHOUT_OPERANDS):
        op.attributes[_BLOCK_MARK] = marks.setdefault(op.block, ir.StringAttr.get(str(len(marks))))
    run_pass(module, "cse")
    for op in operations(module, *_WITHOUT_OPERANDS):
        del op.attributes[_BLOCK_MARK]


def run_pass(module: ir.Module, name: str) -> None:
    """Runs one of MLIR's built-in passes on the module."""
    passmanager.PassManager.parse(f"builtin.module({name})").run(module.operation)
