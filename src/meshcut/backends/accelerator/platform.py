"""The `Platform` for GPUs and TPUs.

An executable's `code` is the StableHLO module itself, as text, and not machine code. The machine that plans has no
device, so one worker compiles the module again, with the executable's `xla_options` (machine_code.py).
"""

import math
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future
from functools import partial
from importlib import metadata
from typing import Any

import jax
from jax.extend.mlir import ir
from jax.sharding import NamedSharding

from meshcut.backends import lowering, mlir
from meshcut.backends.accelerator import compiler, reordering
from meshcut.backends.accelerator.kernels.trials import with_trials
from meshcut.backends.executable import Bundle, Executable
from meshcut.backends.host.memory import idle_bytes
from meshcut.backends.interface import DeviceFunction, HeldBytes, Lowered, MemoryBounds, Numerics, RefusalHandler
from meshcut.backends.jax import traffic
from meshcut.backends.kernels_version import ACCELERATOR_KERNELS_VERSION
from meshcut.backends.xla_options import UNPIPELINED
from meshcut.errors import BadInput
from meshcut.hardware.target import Target
from meshcut.system.threads import in_background

HEADROOM = 0.02
"""The fraction that is added to the compiler's figure, for what the allocator loses between its buffers."""
ARRAY_ALIGNMENT_BYTES = 4 << 10
"""The most that a small array can lose to a GPU's alignment, or to a TPU's tile."""
HOST_RUNTIME_BYTES = 8 << 30
"""The estimate for a worker's own process with the accelerator's runtime and compiler loaded. It is not measured."""
MODULE_COPIES = 4
"""The estimate for how often a worker holds a module's text, which is large if it has constants, while it compiles."""


class AcceleratorPlatform:
    """Lowers for one kind of accelerator, and bounds device memory with that accelerator's own compiler."""

    def __init__(self, target: Target) -> None:
        assert target.accelerator
        self._target, self._accelerator = target, target.accelerator
        self.name = target.platform

    def kernels(self) -> Mapping[str, Callable[..., Any]]:
        from meshcut.backends.accelerator.kernels.chosen import kernels_for  # Workers need none of the rules.

        return kernels_for(self._target) if self.name == "cuda" else {}

    def detect_numerics(self) -> dict[str, str]:
        return {
            "device": self._accelerator.name,
            "kernels": ACCELERATOR_KERNELS_VERSION,
            "jaxlib": metadata.version("jaxlib"),
            "compiler": compiler.compiler_version(self._target),
        }

    def compiler_identity(self) -> object:
        return self.detect_numerics(), idle_bytes(HOST_RUNTIME_BYTES)

    def warm_up(self, numerics: Numerics, builds: int) -> None:
        """Does nothing, because these compilers are too large to start before they are needed."""

    def lower(
        self,
        function: Callable[..., Sequence[jax.Array]],
        arguments: Sequence[jax.ShapeDtypeStruct],
        donated: int,
        sharding: NamedSharding | None = None,
    ) -> Lowered:
        """Returns a self-contained module, in which closed-over arrays are constants."""
        traced, trials = with_trials(lambda: lowering.trace(function, arguments, donated, sharding))
        module = lowering.to_stablehlo(traced, self.name)
        lowering.keep_nested_slices_apart(module)
        if self.name == "cuda":
            reordering.mark(module, self._target, sharding.num_devices if sharding else 1)
        return Lowered(module, trials=trials)

    def compile(self, lowered: Lowered, function: DeviceFunction, numerics: Numerics) -> Future[Executable]:
        if self.name == "cuda" and not UNPIPELINED.items() <= numerics.items():
            reordering.make_possible(lowered.module, function)
        text = str(lowered.module)
        compile_text = partial(compiler.compile_module, text, self._target, lowered.num_devices, numerics=numerics)
        compiling = in_background(compile_text, "mc-compile")
        # MLIR is not thread-safe, so the module is read here, while XLA is busy.
        call_targets = mlir.call_targets(lowered.module)
        sent_bytes, machine_sent_bytes = traffic.figures(lowered.module, function.mesh, function.target)
        constant_bytes, workspace_bytes = _constant_bytes(lowered.module), compiler.workspace_bytes(lowered.module)
        groups = traffic.groups_of(lowered.module) if self.name == "cuda" else ()
        with lowering.settings_for(function):
            trials = tuple(lowered.trials)

        def certify() -> Executable:
            report = compiling.result()
            # What the compiler has refused must never look as if it fits.
            least_bytes = self._accelerator.memory_bytes if report.was_refused else 0
            return Executable(
                code=text.encode(),
                inputs=function.inputs,
                outputs=function.outputs,
                donated=function.donated,
                collectives=(),
                peak_bytes=max(report.device_bytes + workspace_bytes, least_bytes),
                embedded_bytes=constant_bytes,
                call_targets=call_targets,
                sent_bytes=sent_bytes,
                machine_sent_bytes=machine_sent_bytes,
                xla_options=dict(report.options),
                overlaps=report.overlaps,
                replayed=dict(report.replayed),
                groups=groups,
                trials=trials,
            )

        return in_background(certify, "mc-compile")

    def memory(self, functions: Mapping[str, Executable], held: HeldBytes) -> MemoryBounds:
        """Bounds the device's memory. `process_bytes` is then the host's, and is an estimate (see `MemoryGuard`).

        Saving and restoring copy blocks straight to and from the host, where the snapshot is kept. On the device they
        need only the state, which is part of every function's figure, and room to change one block's layout.
        On their way they pass through XLA's pinned buffers, which can grow to a second copy of the state.
        """
        executables = functions.values()
        state = functions["init"].outputs if "init" in functions else ()
        copying = max((leaf.block_bytes for leaf in state), default=0) + (functions["init"].peak_bytes if state else 0)
        running = max(copying, *(each.peak_bytes for each in executables))
        arrays = max(len(each.inputs) + len(each.outputs) for each in executables)
        resident = sum(each.embedded_bytes for each in executables) + held.batches + arrays * ARRAY_ALIGNMENT_BYTES
        peak_bytes = math.ceil((running + resident) * (1 + HEADROOM))
        loaded_bytes = idle_bytes(HOST_RUNTIME_BYTES) + sum(len(each.code) for each in executables) * MODULE_COPIES
        return MemoryBounds(peak_bytes, loaded_bytes + held.total + held.snapshot, loaded_bytes)

    def prepare_worker(self) -> None:
        """Does nothing, because the device's allocator is set up through its client."""

    def check_machine(self, bundle: Bundle) -> None:
        differences = [
            f"{name} is {here} here, and the run has {bundle.numerics.get(name)}"
            for name, here in self.detect_numerics().items()
            if bundle.numerics.get(name) != here
        ]
        if differences:
            raise BadInput(
                f"This machine's compiler is not the one that certified the run: {'; '.join(differences)}.\n"
                "Install the same versions on every machine."
            )

    def limit_memory(self, limit_bytes: int, on_refusal: RefusalHandler) -> bool:
        return False  # The size of XLA's pool is the only limit.

    def release_free_memory(self) -> None:
        """Does nothing, because XLA's pool keeps its size."""


def _constant_bytes(module: ir.Module) -> int:
    """Returns the size of the arrays in the code, which XLA's memory analysis leaves out on GPUs."""
    constants = mlir.operations(module, "stablehlo.constant")
    return sum(mlir.size_bytes(op.result) for op in constants if not _is_splat(op))


def _is_splat(constant: ir.Operation) -> bool:
    """Returns whether a constant is stored as one element. MLIR's bindings can only print a complex one."""
    if isinstance(mlir.element(constant.result), ir.ComplexType):
        return "dense<(" in str(constant.get_asm(large_elements_limit=1, use_local_scope=True))
    return ir.DenseElementsAttr(constant.attributes["value"]).is_splat
