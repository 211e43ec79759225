"""Lowers a traced JAX function to StableHLO, in the way that every platform needs."""

import contextlib
from collections.abc import Sequence
from typing import Any

import jax
from jax.extend.mlir import ir
from jax.extend.mlir.dialects import stablehlo

from meshcut import jax_compat
from meshcut.backends import mlir
from meshcut.backends.assumptions import expect
from meshcut.backends.executable import Leaf
from meshcut.errors import BadInput


def keeping_dtypes(leaves: Sequence[Leaf]) -> contextlib.AbstractContextManager[Any]:
    """Returns a context in which JAX keeps the leaves' dtypes, even if they have 64 bits."""
    has_64_bits = any(jax.dtypes.canonicalize_dtype(leaf.dtype) != leaf.dtype for leaf in leaves)
    return jax.enable_x64(True) if has_64_bits else contextlib.nullcontext()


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
    return module


def keep_slices_apart(module: ir.Module) -> None:
    """Puts an optimization barrier after every dynamic slice, without which XLA can give wrong answers.

    XLA merges a dynamic slice of a dynamic slice into one, and forgets to clamp the second index. An index that is out
    of range then reads elements from outside the first slice. XLA also makes such slices itself, out of a gather or a
    scatter of one point, which is why every slice gets a barrier.
    """
    with module.context, ir.Location.unknown():
        for op in mlir.operations(module, "stablehlo.dynamic_slice"):
            with ir.InsertionPoint.after(op):
                barrier = stablehlo.OptimizationBarrierOp([op.result])
            op.result.replace_all_uses_except(barrier.results[0], barrier.operation)
    check_slices_are_apart(module)


def check_slices_are_apart(module: ir.Module) -> None:
    """Checks the postcondition of `keep_slices_apart`."""
    slices = (op for op in mlir.walk(module) if op.name.endswith(".dynamic_slice"))
    users = {user.name for op in slices for user in mlir.users(op.result)}
    expect(users <= {"stablehlo.optimization_barrier"}, "only barriers use the result of a dynamic slice")
