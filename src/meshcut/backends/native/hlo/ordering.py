"""Makes XLA run matmuls and collectives in the order of the program, which is the order that was planned.

Left alone, XLA issues gathers as early as it can and holds all their results, moves arithmetic out from under a
background transfer, and merges a rematerialized matmul with the one in the forward pass.

So each of Meshcut's custom calls returns a token as its first result and takes one as its last operand. Both are
int32[1] and carry no data. `chain_calls` connects them:

    %t1, %h = meshcut_contract(%x, %w1, %zero)
    %t2, %w = meshcut_transfer(%transport, %w2, %t1)       waits for the matmul
    %t3, %y = meshcut_contract(%h, %w, %t2)
"""

from collections.abc import Mapping, Sequence

import jax
import jax.numpy as jnp
from jax.extend.mlir import ir

from meshcut.backends import mlir
from meshcut.backends.interface import RULE_SCOPE

_KERNELS = ("attend", "contract", "ragged_contract", "transpose", "fence")
_COLLECTIVES = "transfer send receive begin finish open_stream take give close_stream rejoin"
ORDERED = {f"meshcut_{name}" for name in (*_KERNELS, *_COLLECTIVES.split())}
UNORDERED = {f"meshcut_{name}" for name in ("sort", "threefry", "store", "unpool", "unstack", "report", "trail")}
"""The calls that XLA may move and merge as it likes."""
_NEVER_MERGED = {f"stablehlo.{name}" for name in ("custom_call", "dot_general", "convolution", "optimization_barrier")}


def placeholder() -> jax.Array:
    """Returns the last operand for a call that is made while tracing. `chain_calls` replaces it with a token."""
    return jnp.zeros(1, jnp.int32)


def ordered_call(
    target: str,
    operands: Sequence[ir.Value],
    results: Sequence[ir.Type],
    attributes: Mapping[str, ir.Attribute],
    aliases: Mapping[int, int],
) -> list[ir.Value]:
    """Inserts a custom call like `mlir.ffi_call`, with a token operand and a token result that callers do not see."""
    token = mlir.zeros((1,), ir.IntegerType.get_signless(32))
    aliases = {operand: result + 1 for operand, result in aliases.items()}
    return mlir.ffi_call(target, [*operands, token], [token.type, *results], attributes, aliases)[1:]


def chain_calls(module: ir.Module) -> None:
    """Makes each ordered call wait for the one before it in the same block."""
    latest: dict[ir.Block, ir.Value] = {}
    for call in mlir.operations(module, "stablehlo.custom_call"):
        if mlir.call_target(call) in ORDERED:
            if call.block in latest and latest[call.block] != call.operands[0]:  # A collective may wait for it already.
                call.operands[len(call.operands) - 1] = latest[call.block]
            latest[call.block] = call.results[0]


def fence_barriers(module: ir.Module) -> None:
    """Replaces the program's optimization barriers with custom calls that do nothing.

    XLA removes barriers before it last merges equal operations and before it schedules, but a custom call stays.
    """
    for barrier in program_barriers(module):
        results = list(barrier.operands)
        held = [index for index, result in enumerate(barrier.results) if _could_be_merged(results[index], result)]
        if held:
            with ir.InsertionPoint(barrier):
                operands = [results[index] for index in held]
                aliases = {index: index for index in range(len(held))}
                fenced = ordered_call("meshcut_fence", operands, [value.type for value in operands], {}, aliases)
            for index, value in zip(held, fenced, strict=True):
                results[index] = value
        mlir.replace(barrier, results)


def program_barriers(module: ir.Module) -> list[ir.Operation]:
    """Returns the barriers that only keep recomputed work apart.

    The others are in a rule's code, such as a user's Pallas kernel. They may be there to stop any of XLA's
    simplifications, and so must stay as they are.
    """
    barriers = mlir.operations(module, "stablehlo.optimization_barrier")
    return [barrier for barrier in barriers if RULE_SCOPE not in str(barrier.location)]


def _could_be_merged(before: ir.Value, after: ir.Value) -> bool:
    """Returns whether XLA's own operations use an array on both sides of a barrier. A fence may cost a copy."""

    def used_by_xla(value: ir.Value) -> bool:
        return any(user.name not in _NEVER_MERGED for user in mlir.users(value))

    return used_by_xla(before) and used_by_xla(after)
