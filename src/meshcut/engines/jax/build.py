"""From a traceable per-device function to one executable for the whole mesh. No device and no array is needed."""

import contextlib
import io
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future

import jax
import numpy as np
from jax.extend.mlir import ir

from meshcut.engines.bundle import Executable, Leaf
from meshcut.engines.jax import axes
from meshcut.engines.jax.backend import Backend
from meshcut.engines.native import build as native_build
from meshcut.engines.native import extensions, memory, xla
from meshcut.engines.native.rewrite import hlo, order, rewrite
from meshcut.layout import Links, Mesh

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
    links: Links,
    numerics: Mapping[str, str],
) -> Future[Executable]:
    """Traces now and compiles in the background, so that several functions can compile at once."""
    module, bytecode = lower(trace, inputs, outputs, donated, mesh), io.BytesIO()
    module.operation.write_bytecode(bytecode)
    scratch_bytes, targets = memory.scratch_bytes(module), native_build.ffi_targets(module)
    messages = hlo.operations(module, *(f"stablehlo.{name}" for name in COLLECTIVES))
    gloo_bytes = GLOO_COPIES * max((hlo.size_bytes(op.operands[0]) for op in messages), default=0)

    def finish() -> Executable:
        compiler = xla.Compiler.take(numerics)
        try:
            code = compiler.compile(bytecode.getvalue(), targets, mesh.size)
        finally:
            compiler.give_back()
        peak_bytes, loaded_bytes = memory.certify(code, scratch_bytes, len(inputs) + len(outputs), (), mesh, links)
        used = extensions.used_by(code.serialized)
        return Executable(
            code.serialized, tuple(inputs), tuple(outputs), donated, (), peak_bytes + gloo_bytes, loaded_bytes, *used
        )

    return native_build.in_background(finish)


def lower(
    trace: Trace, inputs: Sequence[Leaf], outputs: Sequence[Leaf], donated: int, mesh: Mesh, platform: str = "cpu"
) -> ir.Module:
    """Every argument and result is a stack of blocks, of which a device has one. XLA has nothing left to partition."""
    sharding = axes.stacked(mesh)
    function = axes.on_stacks(trace(Backend(mesh, checksums=platform == "cpu")), sharding)
    stacks = [
        jax.ShapeDtypeStruct((mesh.size, *leaf.block_shape), np.dtype(leaf.dtype), sharding=sharding) for leaf in inputs
    ]
    has_64_bits = any(jax.dtypes.canonicalize_dtype(leaf.dtype) != leaf.dtype for leaf in (*inputs, *outputs))
    with jax.enable_x64(True) if has_64_bits else contextlib.nullcontext():
        jitted = jax.jit(function, out_shardings=sharding, donate_argnums=range(donated), keep_unused=True)
        module = jitted.trace(*stacks).lower(lowering_platforms=(platform,)).compiler_ir("stablehlo")
    # On CPUs, local arithmetic is the native engine's, with its pinned numerics and its bounds on memory.
    (rewrite if platform == "cpu" else protect_slices)(module)
    return module


def protect_slices(module: ir.Module) -> None:
    """The one rewrite without which XLA gives wrong answers."""
    with module.context, ir.Location.unknown():
        order.keep_slices_apart(module)
