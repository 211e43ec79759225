"""From a traceable per-device function to an executable with a certified bound on its memory. No array is allocated."""

import contextlib
import io
import threading
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future

import jax
import numpy as np
from jax.extend.mlir import ir

from meshcut.engines.bundle import Bucket, Executable, Leaf
from meshcut.engines.native import extensions, memory, xla
from meshcut.engines.native.backend import Backend
from meshcut.engines.native.rewrite import hlo, rewrite
from meshcut.errors import BadInput
from meshcut.layout import Links, Mesh

Trace = Callable[[Backend], Callable[..., Sequence[jax.Array]]]


def build(
    trace: Trace,
    inputs: Sequence[Leaf],
    outputs: Sequence[Leaf],
    donated: int,
    mesh: Mesh,
    links: Links,
    numerics: Mapping[str, str],
) -> Executable:
    return start(trace, inputs, outputs, donated, mesh, links, numerics).result()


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
    compiler = xla.Compiler.take(numerics)
    try:
        module, buckets = lower(trace, inputs, outputs, donated, mesh, links)
    except BaseException:
        compiler.give_back()
        raise
    bytecode, targets = io.BytesIO(), ffi_targets(module)
    module.operation.write_bytecode(bytecode)
    scratch_bytes = memory.scratch_bytes(module)

    def finish() -> Executable:
        try:
            code = compiler.compile(bytecode.getvalue(), targets)
        finally:
            compiler.give_back()
        peak_bytes, loaded_bytes = memory.certify(code, scratch_bytes, len(inputs) + len(outputs), buckets, mesh, links)
        used = extensions.used_by(code.serialized)
        return Executable(
            code.serialized, tuple(inputs), tuple(outputs), donated, buckets, peak_bytes, loaded_bytes, *used
        )

    return in_background(finish)


def lower(
    trace: Trace, inputs: Sequence[Leaf], outputs: Sequence[Leaf], donated: int, mesh: Mesh, links: Links
) -> tuple[ir.Module, tuple[Bucket, ...]]:
    """The module's arguments are the inputs' blocks, the transport's token and the rank."""
    buckets: list[Bucket] = []

    def device_program(*arguments: jax.Array) -> list[jax.Array]:
        *blocks, token, rank = arguments
        backend = Backend(mesh, links, token, rank)
        results = list(trace(backend)(*blocks))
        for leaf, result in zip(outputs, results, strict=True):
            assert (result.shape, result.dtype) == (leaf.block_shape, leaf.dtype), f"{leaf} came out as {result}"
        buckets.extend(backend.buckets)
        return results

    arguments = [jax.ShapeDtypeStruct(leaf.block_shape, np.dtype(leaf.dtype)) for leaf in inputs]
    arguments += [jax.ShapeDtypeStruct((1,), np.int32), jax.ShapeDtypeStruct((), np.int32)]
    has_64_bits = any(jax.dtypes.canonicalize_dtype(leaf.dtype) != leaf.dtype for leaf in (*inputs, *outputs))
    with jax.enable_x64(True) if has_64_bits else contextlib.nullcontext():
        traced = jax.jit(device_program, donate_argnums=range(donated), keep_unused=True).trace(*arguments)
        module = traced.lower(lowering_platforms=("cpu",)).compiler_ir("stablehlo")
    rewrite(module)
    return module, tuple(buckets)


def ffi_targets(module: ir.Module) -> list[str]:
    calls = hlo.operations(module, "stablehlo.custom_call")
    targets = sorted({hlo.call_target(call) for call in calls})
    if any("python_cpu_callback" in target for target in targets):
        raise BadInput(
            "The step calls back into Python (jax.debug.print, pure_callback or io_callback), which workers cannot do. "
            "Return the values as metrics instead."
        )
    return targets


def in_background(function: Callable[[], Executable]) -> Future[Executable]:
    """On a daemon thread, which unlike an executor's does not hold up Ctrl-C."""
    future: Future[Executable] = Future()

    def run() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run, name="mc-compile", daemon=True).start()
    return future
