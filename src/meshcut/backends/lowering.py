"""Lowers a traced JAX function to StableHLO, in the way that every platform needs."""

import contextlib
from collections.abc import Callable, Sequence
from typing import Any

import jax
from jax.extend.mlir import ir
from jax.extend.mlir.dialects import stablehlo
from jax.sharding import NamedSharding

from meshcut import jax_compat
from meshcut.backends import mlir
from meshcut.backends.assumptions import expect
from meshcut.backends.interface import DeviceFunction
from meshcut.errors import BadInput
from meshcut.ir.settings import own_settings

_SLICING = ("stablehlo.dynamic_slice", "stablehlo.gather", "stablehlo.scatter")
_COMBINING = ("stablehlo.dot_general", "stablehlo.convolution", "stablehlo.reduce")
_OPAQUE = {
    f"stablehlo.{name}"
    for name in ("all_gather", "all_reduce", "all_to_all", "collective_permute", "reduce_scatter", "custom_call")
} | {"stablehlo.optimization_barrier"}
"""Operations that XLA's simplifier never sees through."""


def settings_for(function: DeviceFunction) -> contextlib.AbstractContextManager[Any]:
    """Returns the context in which to trace and lower a function. In it, 64-bit arguments keep their dtypes."""
    leaves = (*function.inputs, *function.outputs)
    has_64_bits = any(jax.dtypes.canonicalize_dtype(leaf.dtype) != leaf.dtype for leaf in leaves)
    return own_settings((*function.settings, ("jax_enable_x64", True)) if has_64_bits else function.settings)


def trace(
    function: Callable[..., Any],
    arguments: Sequence[jax.ShapeDtypeStruct],
    donated: int,
    sharding: NamedSharding | None,
) -> jax.stages.Traced:
    """Traces a function that keeps all its arguments, and reuses the memory of the first `donated` for its results."""
    jitted = jax.jit(function, out_shardings=sharding, donate_argnums=range(donated), keep_unused=True)
    return jitted.trace(*arguments)


def to_stablehlo(traced: jax.stages.Traced, platform: str) -> ir.Module:
    """Lowers a function for a platform, and checks that the module takes exactly the function's arguments."""
    try:
        module = jax_compat.to_stablehlo(traced, platform)
    except NotImplementedError as error:
        raise BadInput(
            f"JAX cannot compile the program for {platform}: {str(error).splitlines()[0]}.\n"
            "Choose other code for this platform, with lax.platform_dependent or a setting of the job."
        ) from error
    targets = mlir.call_targets(module)
    if not any("callback" in target for target in targets):  # Those may add a token, and are refused later.
        arguments = mlir.main(module).regions[0].blocks[0].arguments
        expect(len(arguments) == len(traced.jaxpr.in_avals), "a lowered function takes only its own arguments")
    avoid_empty_operands(module)
    return module


def avoid_empty_operands(module: ir.Module) -> None:
    """Has a `shard_map` make its own arrays of no elements, where XLA cannot pass them in.

    One release of JAX never can, and others may fail if there is no other operand.
    """
    with module.context, ir.Location.unknown():
        for op in mlir.operations(module, "sdy.manual_computation"):
            body = op.regions[0].blocks[0]
            tensors = (each for each in body.arguments if isinstance(each.type, ir.RankedTensorType))
            empty = [each for each in tensors if not mlir.size(each)]
            for argument in empty if jax_compat.CRASHES_ON_EMPTY_OPERANDS or len(empty) == len(body.arguments) else ():
                with ir.InsertionPoint.at_block_begin(body):
                    argument.replace_all_uses_with(mlir.zeros(mlir.shape(argument), mlir.element(argument)))


def keep_nested_slices_apart(module: ir.Module) -> None:
    """Does the work of `keep_slices_apart` with barriers only where one slice may be taken of another.

    On accelerators a barrier costs a copy, and most slices are a scan's rows on their way to a matmul or a collective.
    The module's calls are inlined, so that values can be followed.
    """
    with module.context, ir.Location.unknown():
        mlir.inline_calls(module)
        for op in mlir.operations(module, "stablehlo.dynamic_slice"):
            # One element cannot be cut further. It is often a loop's index, and XLA fails on a barrier there.
            if mlir.size(op.result) > 1 and _may_be_sliced(op.result):
                _add_barrier_after(op)


def _may_be_sliced(start: ir.Value) -> bool:
    """Returns whether XLA's simplifier could turn a value into the operand of a slice, a gather or a scatter."""
    waiting, seen = [start], {start}
    while waiting:
        value = waiting.pop()
        for use in value.uses:
            user = use.owner.operation
            if user.name in _SLICING and use.operand_number == 0:
                return True
            following = set(_may_become(user, use.operand_number)) - seen
            waiting += following
            seen |= following
    return False


def _may_become(user: ir.Operation, position: int) -> list[ir.Value]:
    """Returns the values that XLA could replace by one operand of an operation, or by a view of it."""
    if user.name in _OPAQUE or (user.name in _SLICING and position > 0):
        return []
    if user.name in _COMBINING and mlir.size(user.results[0]) != mlir.size(user.operands[position]):
        return []  # Only one that keeps the number of elements could be a product with 1, or a sum of one term.
    if user.name == "stablehlo.dynamic_update_slice" and position > 0:
        return list(user.results) if user.operands[position].type == user.result.type else []
    owner = user.parent if user.name == "stablehlo.return" else user
    if owner and owner.name == "stablehlo.while":
        return [owner.results[position], *(region.blocks[0].arguments[position] for region in owner.regions)]
    return list(owner.results) if owner else []


def _add_barrier_after(op: ir.Operation) -> None:
    with ir.InsertionPoint.after(op):
        barrier = stablehlo.OptimizationBarrierOp([op.result])
    op.result.replace_all_uses_except(barrier.results[0], barrier.operation)


def keep_slices_apart(module: ir.Module) -> None:
    """Puts an optimization barrier after every dynamic slice, without which XLA can give wrong answers.

    XLA merges a dynamic slice of a dynamic slice into one, and forgets to clamp the second index. An index that is out
    of range then reads elements from outside the first slice. XLA also makes such slices itself, out of a gather or a
    scatter of one point, which is why every slice gets a barrier.
    """
    with module.context, ir.Location.unknown():
        for op in mlir.operations(module, "stablehlo.dynamic_slice"):
            _add_barrier_after(op)
    check_slices_are_apart(module)


def check_slices_are_apart(module: ir.Module) -> None:
    """Checks the postcondition of `keep_slices_apart`."""
    slices = (op for op in mlir.walk(module) if op.name.endswith(".dynamic_slice"))
    users = {user.name for op in slices for user in mlir.users(op.result)}
    expect(users <= {"stablehlo.optimization_barrier"}, "only barriers use the result of a dynamic slice")
