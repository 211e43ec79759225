"""The `Platform` for CPUs with Meshcut's own kernels, allocator and pinned numerics."""

from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future
from typing import Any

import jax
import msgspec
from jax.extend.mlir import ir
from jax.sharding import NamedSharding

from meshcut import _kernels
from meshcut.backends import mlir
from meshcut.backends.executable import Bundle, Executable
from meshcut.backends.host.compiler import Code
from meshcut.backends.host.platform import HostPlatform
from meshcut.backends.interface import DeviceFunction, HeldBytes, Lowered, MemoryBounds, Numerics, RefusalHandler
from meshcut.backends.native import attention, determinism, extensions, hlo, kernels, patches
from meshcut.backends.native.hlo import writes


class PinnedCpuPlatform(HostPlatform):
    """Gives the same bits on Intel and AMD processors, and bounds all scratch memory.

    Matmuls and convolutions go to Meshcut's kernel in place of Eigen's, and XLA is held to one instruction set.
    """

    def kernels(self) -> Mapping[str, Callable[..., Any]]:
        return attention.KERNELS

    def detect_numerics(self) -> dict[str, str]:
        return determinism.detect()

    def compiler_identity(self) -> object:
        """Includes the processor's extensions, because XLA uses some that the pinned instruction set lacks."""
        return super().compiler_identity(), sorted(determinism.processor_flags())

    def memory(self, functions: Mapping[str, Executable], held: HeldBytes) -> MemoryBounds:
        """Adds the workspace of the matmul kernel, which outlasts a call and serves all the functions."""
        targets = {target for executable in functions.values() for target in executable.call_targets}
        workspace_bytes = _kernels.WORKSPACE_BYTES if targets & kernels.USING_THE_WORKSPACE else 0
        return super().memory(functions, held._replace(scratch=held.scratch + workspace_bytes))

    def prepare_worker(self) -> None:
        _kernels.instruction_sets()  # Proves that this processor's dot products give the bits of any other processor.
        self.has_large_loader_stacks = patches.enlarge_loader_stacks()
        if not patches.install_block_pool():
            super().prepare_worker()

    def limit_memory(self, limit_bytes: int, on_refusal: RefusalHandler) -> bool:
        _kernels.limit_memory(limit_bytes, on_refusal)
        return patches.install_block_pool() and patches.watch_allocations()

    def release_free_memory(self) -> None:
        _kernels.return_free_memory()

    def rewrite(self, module: ir.Module) -> None:
        hlo.rewrite(module)

    def lower(
        self,
        function: Callable[..., Sequence[jax.Array]],
        arguments: Sequence[jax.ShapeDtypeStruct],
        donated: int,
        sharding: NamedSharding | None = None,
    ) -> Lowered:
        lowered = super().lower(function, arguments, donated, sharding)
        vouched = writes.tell_of_harmless_writes(lowered.module, donated)
        return lowered._replace(vouched=vouched, passed_on=writes.drop_passed_on(lowered.module, donated))

    def compile(self, lowered: Lowered, function: DeviceFunction, numerics: Numerics) -> Future[Executable]:
        """Drops the source lines first. They would be shipped and loaded with the code, where nothing reads them."""
        with lowered.module.context:
            mlir.run_pass(lowered.module, "strip-debuginfo")
        kernels.set_order_of_sums(lowered.module, numerics)
        return super().compile(lowered, function, numerics)

    def compiler_environment(self, numerics: Numerics) -> dict[str, str]:
        return determinism.compiler_environment(numerics)

    def handler_tables(self, lowered: Lowered) -> list[str]:
        return [*super().handler_tables(lowered), "meshcut._kernels:handlers", "meshcut._transport:ffi_targets"]

    def count_kernels(self, code: Code) -> int:
        return len(extensions.object_files(code.serialized)) or super().count_kernels(code)

    def with_requirements(self, executable: Executable) -> Executable:
        needed = extensions.needed_by(executable.code, has_kernels=executable.kernels > 0)
        return msgspec.structs.replace(executable, extensions=needed.extensions, fuses_f16=needed.fuses_f16)

    def differences(self, bundle: Bundle) -> list[str]:
        return determinism.differences(bundle.numerics, bundle.extensions)
