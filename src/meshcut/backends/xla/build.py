"""From a traceable per-device function to one executable for the whole mesh. No device and no array is needed."""

import io
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future

import jax
import numpy as np
from jax.extend.mlir import ir

from meshcut.backends import lowering
from meshcut.backends.cpu import build as native_build
from meshcut.backends.cpu import memory, xla
from meshcut.backends.cpu.hlo import ordering, rewrite, util
from meshcut.backends.executable import Constant, Executable, Leaf
from meshcut.backends.xla import axes
from meshcut.backends.xla.backend import Backend
from meshcut.jax_compat import to_stablehlo
from meshcut.sharding import Mesh
from meshcut.target import Target

Trace = Callable[[Backend], Callable[..., Sequence[jax.Array]]]

GLOO_COPIES = 2
"""Of the largest collective's operand, which Gloo may allocate while it reduces."""
COLLECTIVES = ("all_gather", "all_reduce", "all_to_all", "collective_permute", "reduce_scatter")


def start(
    trace: Trace,
    inputs: Sequence[Leaf],
    outputs: Sequence[Leaf],
    donated: int,
    mesh: Mesh,
    target: Target,
    numerics: Mapping[str, str],
) -> Future[Executable]:
    """Traces now and compiles in the background, so that several functions can compile at once."""
    (module, constants), bytecode = _lower_for_workers(trace, inputs, outputs, donated, mesh), io.BytesIO()
    module.operation.write_bytecode(bytecode)
    scratch_bytes, targets = memory.scratch_bytes(module), native_build.ffi_targets(module)
    messages = util.operations(module, *(f"stablehlo.{name}" for name in COLLECTIVES))
    gloo_bytes = GLOO_COPIES * max((util.size_bytes(op.operands[0]) for op in messages), default=0)

    def finish() -> Executable:
        compiler = xla.Compiler.take(numerics)
        try:
            code = compiler.compile(bytecode.getvalue(), targets, mesh.size)
        finally:
            compiler.give_back()
        allocated_bytes = scratch_bytes + gloo_bytes
        return native_build.certified(code, inputs, outputs, donated, (), constants, allocated_bytes, mesh, target)

    return native_build.in_background(finish)


def lower(
    trace: Trace, inputs: Sequence[Leaf], outputs: Sequence[Leaf], donated: int, mesh: Mesh, platform: str = "cpu"
) -> ir.Module:
    """Every argument and result is a stack of blocks, of which a device has one. XLA has nothing left to partition."""
    if platform == "cpu":
        return _lower_for_workers(trace, inputs, outputs, donated, mesh)[0]
    sharding = axes.stacked(mesh)
    function = axes.on_stacks(trace(Backend(mesh)), sharding)
    with lowering.dtypes_of([*inputs, *outputs]):
        jitted = jax.jit(function, out_shardings=sharding, donate_argnums=range(donated), keep_unused=True)
        module = to_stablehlo(jitted.trace(*_stacks(inputs, mesh)), platform)
    protect_slices(module)
    return module


def _lower_for_workers(
    trace: Trace, inputs: Sequence[Leaf], outputs: Sequence[Leaf], donated: int, mesh: Mesh
) -> tuple[ir.Module, tuple[Constant, ...]]:
    """On CPUs, local arithmetic is the native engine's, with its pinned numerics and its bounds on memory."""
    sharding = axes.stacked(mesh)
    function = axes.on_stacks(trace(Backend(mesh, checksums=True)), sharding)
    with lowering.dtypes_of([*inputs, *outputs]):
        module, constants = lowering.lower_for_workers(function, _stacks(inputs, mesh), donated, sharding)
    rewrite(module)
    return module, constants


def _stacks(leaves: Sequence[Leaf], mesh: Mesh) -> list[jax.ShapeDtypeStruct]:
    sharding = axes.stacked(mesh)
    return [
        jax.ShapeDtypeStruct((mesh.size, *leaf.block_shape), np.dtype(leaf.dtype), sharding=sharding) for leaf in leaves
    ]


def protect_slices(module: ir.Module) -> None:
    """The one rewrite without which XLA gives wrong answers."""
    with module.context, ir.Location.unknown():
        ordering.keep_slices_apart(module)
