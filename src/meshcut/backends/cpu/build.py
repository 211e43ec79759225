"""From a traceable per-device function to an executable with a certified bound on its memory. No array is allocated."""

import io
import threading
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future

import jax
import numpy as np
from jax.extend.mlir import ir

from meshcut.backends import lowering
from meshcut.backends.cpu import extensions, memory, xla
from meshcut.backends.cpu.backend import Backend
from meshcut.backends.cpu.hlo import rewrite, util
from meshcut.backends.executable import Bucket, Constant, Executable, Leaf
from meshcut.errors import BadInput
from meshcut.sharding import Mesh
from meshcut.target import Target

Trace = Callable[[Backend], Callable[..., Sequence[jax.Array]]]


def build(
    trace: Trace,
    inputs: Sequence[Leaf],
    outputs: Sequence[Leaf],
    donated: int,
    mesh: Mesh,
    target: Target,
    numerics: Mapping[str, str],
) -> Executable:
    return start(trace, inputs, outputs, donated, mesh, target, numerics).result()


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
    compiler = xla.Compiler.take(numerics)
    try:
        module, buckets, constants = lower(trace, inputs, outputs, donated, mesh, target)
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
        return certified(code, inputs, outputs, donated, buckets, constants, scratch_bytes, mesh, target)

    return in_background(finish)


def certified(
    code: xla.Code,
    inputs: Sequence[Leaf],
    outputs: Sequence[Leaf],
    donated: int,
    buckets: tuple[Bucket, ...],
    constants: tuple[Constant, ...],
    scratch_bytes: int,
    mesh: Mesh,
    target: Target,
) -> Executable:
    """Returns the compiled code together with the bounds on its memory."""
    arrays = len(inputs) + len(outputs)
    peak_bytes, loaded_bytes = memory.certify(code, scratch_bytes, arrays, buckets, mesh, target)
    peak_bytes -= sum(constant.data.nbytes for constant in constants)
    used = extensions.used_by(code.serialized)
    signature = tuple(inputs), tuple(outputs), donated
    return Executable(
        code.serialized, *signature, buckets, peak_bytes, loaded_bytes, *used, constants, code.constant_bytes
    )


def lower(
    trace: Trace, inputs: Sequence[Leaf], outputs: Sequence[Leaf], donated: int, mesh: Mesh, target: Target
) -> tuple[ir.Module, tuple[Bucket, ...], tuple[Constant, ...]]:
    """The module's arguments are the inputs' blocks, the transport's token, the rank and the constants."""
    buckets: list[Bucket] = []

    def device_program(*arguments: jax.Array) -> list[jax.Array]:
        *blocks, token, rank = arguments
        backend = Backend(mesh, target, token, rank)
        results = list(trace(backend)(*blocks))
        for leaf, result in zip(outputs, results, strict=True):
            assert (result.shape, result.dtype) == (leaf.block_shape, leaf.dtype), f"{leaf} came out as {result}"
        buckets.extend(backend.buckets)
        return results

    arguments = [jax.ShapeDtypeStruct(leaf.block_shape, np.dtype(leaf.dtype)) for leaf in inputs]
    arguments += [jax.ShapeDtypeStruct((1,), np.int32), jax.ShapeDtypeStruct((), np.int32)]
    with lowering.dtypes_of([*inputs, *outputs]):
        module, constants = lowering.lower_for_workers(device_program, arguments, donated)
    rewrite(module)
    return module, tuple(buckets), constants


def ffi_targets(module: ir.Module) -> list[str]:
    calls = util.operations(module, "stablehlo.custom_call")
    targets = sorted({util.call_target(call) for call in calls})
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
