"""Compiles a per-device program for devices that this process already has, as a function of whole `jax.Array`s.

The executable that is measured against the memory cap is the very one that runs, so the bound comes from the devices'
own compiler, whatever they are.
"""

import hashlib
from collections.abc import Callable, Collection, Mapping, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial
from typing import Any, cast

import jax
import numpy as np
from jax.extend.core.primitives import convert_element_type_p
from jax.extend.mlir import ir
from jax.sharding import NamedSharding, PartitionSpec

from meshcut.backends import lowering, xla_options
from meshcut.backends.assumptions import expect
from meshcut.backends.executable import Executable, Leaf
from meshcut.backends.host import scratch
from meshcut.backends.host.compiler import array_bytes, constant_bytes
from meshcut.backends.interface import DeviceFunction, HeldBytes, LentKernels, MemoryBounds, Numerics
from meshcut.backends.jax import axes
from meshcut.backends.jax.build import collectives_for
from meshcut.errors import BadInput
from meshcut.hardware.target import Target
from meshcut.ir import ArrayType, Spec
from meshcut.ir.keys import from_stored, to_stored
from meshcut.jax_compat import KEEPS_NANS, accept_packed_arguments
from meshcut.sharding import Mesh
from meshcut.system import heap


@dataclass(frozen=True)
class CallingConvention:
    """Relates a program's inputs and outputs to the leaves that the caller passes and gets back."""

    arguments: Sequence[jax.ShapeDtypeStruct]
    """The arguments' leaves, in the caller's order."""
    results: Sequence[jax.ShapeDtypeStruct]
    in_spellings: Sequence[NamedSharding | None]
    """How the caller wrote each argument's sharding. It is used if the plan's is equivalent or on another mesh."""
    out_spellings: Sequence[NamedSharding | None]
    input_order: Sequence[int]
    """This gives the position in `arguments` of each of the program's inputs."""
    output_order: Sequence[int]
    donated: Collection[int]
    """Positions in `arguments`."""
    structure: Any
    """The pytree structure of the results."""
    name: str
    keep_unused: bool
    """Whether arguments that are never read reach the executable. Those that do not are not donated either."""
    commits: bool
    """Whether the results are committed to their devices. If not, the mesh has only JAX's default device."""


@dataclass(frozen=True)
class Loaded:
    """An executable on the mesh's devices, which takes the leaves of the arguments."""

    lowered: jax.stages.Lowered
    compiled: jax.stages.Compiled
    in_shardings: list[NamedSharding]
    out_shardings: list[NamedSharding]


@dataclass
class InProcessBackend:
    """Builds programs for the compiler's search, and keeps them loaded."""

    mesh: jax.sharding.Mesh
    convention: CallingConvention
    compiler_options: Mapping[str, Any]
    lent: LentKernels | None = None
    loaded: dict[bytes, Loaded] = field(default_factory=dict)
    """Each build, by its `Executable.code`. That is only a hash here, since the code need not travel."""

    def build(self, function: DeviceFunction, numerics: Numerics) -> Future[Executable]:
        """Compiles the function at once, with the devices' own client."""
        convention, platform_name = self.convention, platform_of(self.mesh)
        in_shardings = self._shardings(function.inputs, convention.in_spellings, convention.input_order)
        out_shardings = self._shardings(function.outputs, convention.out_spellings, convention.output_order)
        lent = self.lent if function.target.platform == platform_name else None  # Stand-ins run plain operations.
        whole = self._on_whole_arrays(function, platform_name, lent)
        options: dict[str, Any] = {"donate_argnums": tuple(convention.donated), "keep_unused": convention.keep_unused}
        if convention.commits:  # Any sharding commits the results, and so does a mesh that has devices.
            options |= {"in_shardings": in_shardings, "out_shardings": convention.structure.unflatten(out_shardings)}
        jitted, device = jax.jit(whole, **options), None if convention.commits else self.mesh.devices.item()
        with lowering.settings_for(function), jax.default_device(device):
            lower = partial(jitted.lower, *convention.arguments)
            lowered, due = lent.with_trials(lower) if lent else (lower(), ())
            trials = tuple(due)
        keep_apart = lowering.keep_nested_slices_apart if function.target.accelerator else lowering.keep_slices_apart
        module = cast(ir.Module, lowered.compiler_ir("stablehlo"))
        lowering.avoid_empty_operands(module)
        workspace_bytes = lent.rewrite(module, function) if lent else 0
        keep_apart(module)
        # Several searches may share this backend, and arrive at the same program.
        code = hashlib.sha256(f"{module} {in_shardings} {out_shardings} {numerics}".encode()).digest()
        if code not in self.loaded:
            compiled = self._compile(lowered, platform_name, numerics)
            if platform_name == "cpu":
                accept_packed_arguments(compiled)
            self.loaded[code] = Loaded(lowered, compiled, in_shardings, out_shardings)
        built: Future[Executable] = Future()
        peak_bytes = _peak(self.loaded[code].compiled, platform_name) + workspace_bytes
        if platform_name == "cpu":  # The other compilers count their kernels' scratch.
            peak_bytes += scratch.concurrent_scratch_bytes(module) + sum(scratch.kept_bytes(module).values())
        built.set_result(
            Executable(code, function.inputs, function.outputs, function.donated, (), peak_bytes, trials=trials)
        )
        return built

    def memory(self, functions: Mapping[str, Executable], mesh: Mesh, target: Target, held: HeldBytes) -> MemoryBounds:
        """Bounds what one call holds on a device. The process is the caller's, so nothing is known of the rest."""
        peak_bytes = max(each.peak_bytes for each in functions.values()) + held.total
        return MemoryBounds(peak_bytes, peak_bytes, 0)

    def prepare_for_cap(self) -> None:
        """Keeps XLA's threads on CPUs from each holding on to freed scratch. It affects the whole process's malloc."""
        if platform_of(self.mesh) == "cpu":
            heap.unmap_when_freed()

    def _compile(self, lowered: jax.stages.Lowered, platform_name: str, numerics: Numerics) -> jax.stages.Compiled:
        if platform_name != "cuda":
            return lowered.compile({**(KEEPS_NANS if platform_name == "cpu" else {}), **self.compiler_options})
        compiled, _ = xla_options.overlapped_if_possible(
            lambda options: lowered.compile(dict(options)),
            xla_options.SCHEDULING,
            self.compiler_options,
            numerics,
            lambda error: isinstance(error, jax.errors.JaxRuntimeError),
        )
        return compiled

    def _on_whole_arrays(
        self, function: DeviceFunction, platform_name: str, lent: LentKernels | None
    ) -> Callable[..., Any]:
        convention = self.convention
        # Checksums would be wasted, since only Meshcut's own workers read them. But tiled sums must avoid Gloo's bug.
        over_gloo = bool(platform_name == "cpu" and function.target.accelerator and self.mesh.is_multi_process)
        collectives = collectives_for(function.mesh, function.target, platform_name, over_gloo)
        collectives.kernels |= lent.kernels(function.target) if lent else {}
        on_blocks = function.trace(collectives)
        mesh = axes.stacked(function.mesh, list(self.mesh.devices.flat)).mesh
        mapped = jax.shard_map(
            lambda *blocks: tuple(on_blocks(*blocks)[: len(function.outputs)]),
            mesh=mesh if convention.commits else mesh.abstract_mesh,
            in_specs=tuple(map(_by_sub_axes, function.inputs)),
            out_specs=tuple(map(_by_sub_axes, function.outputs)),
            check_vma=False,
        )

        def whole(*arguments: jax.Array) -> Any:
            outputs = mapped(*(to_stored(arguments[position]) for position in convention.input_order))
            results = map(_typed, _in_order(outputs, convention.output_order), convention.results)
            return convention.structure.unflatten(results)

        whole.__name__ = convention.name  # Profiles and XLA's dumps show this name.
        return whole

    def _shardings(
        self, leaves: Sequence[Leaf], spellings: Sequence[NamedSharding | None], order: Sequence[int]
    ) -> list[NamedSharding]:
        """Returns the leaves' shardings on the caller's mesh, in the caller's order and if possible their spelling."""
        shardings = []
        for leaf, spelling in zip(_in_order(leaves, order), spellings, strict=True):
            planned = NamedSharding(self.mesh, _by_axes(leaf, Mesh.of(self.mesh.shape)))
            is_kept = spelling and (spelling.mesh != self.mesh or spelling.is_equivalent_to(planned, len(leaf.shape)))
            shardings.append(spelling if spelling and is_kept else planned)
        return shardings


def platform_of(mesh: jax.sharding.Mesh) -> str:
    """Returns "cpu", "cuda" or "tpu"."""
    name = mesh.devices.flat[0].platform
    return "cuda" if name == "gpu" else name


def _by_sub_axes(leaf: Leaf) -> PartitionSpec:
    return PartitionSpec(*(axes.names(sub_axes) or None for sub_axes in leaf.sharding.dims))


def _by_axes(leaf: Leaf, mesh: Mesh) -> PartitionSpec:
    """Names a leaf's sharding by whole axes. Only a plan from a file can have one that has no such name."""
    entries = [tuple(dict.fromkeys(sub_axis.axis for sub_axis in sub_axes)) for sub_axes in leaf.sharding.dims]
    if Spec(tuple(entries)).resolve(mesh, leaf.name) != leaf.sharding.dims or not leaf.sharding.is_even(leaf.shape):
        raise BadInput(
            f'The stored plan shards "{leaf.name}" as {leaf.sharding.describe(leaf.shape)}, which a jax.Array cannot '
            "be. Plan afresh, on this jax.sharding.Mesh."
        )
    while entries and not entries[-1]:
        entries.pop()
    return PartitionSpec(*(names or None for names in entries))


def _in_order(items: Sequence[Any], positions: Sequence[int]) -> list[Any]:
    by_position = dict(zip(positions, items, strict=True))
    return [by_position[position] for position in range(len(positions))]


def _typed(data: jax.Array, result: jax.ShapeDtypeStruct) -> jax.Array:
    """Gives a result its type: it may be a key, or be weakly typed, as a Python number is."""
    if isinstance(result.dtype, np.dtype):
        return convert_element_type_p.bind(data, new_dtype=result.dtype, weak_type=result.weak_type, sharding=None)
    return from_stored(data, ArrayType(result.shape, result.dtype))


def _peak(compiled: jax.stages.Compiled, platform_name: str) -> int:
    memory: Any = compiled.memory_analysis()
    expect(memory is not None, "the devices' compiler reports an executable's memory")
    code_bytes = memory.generated_code_size_in_bytes
    if platform_name == "cpu":  # The other compilers count the arrays that are embedded in the code.
        executable: Any = compiled.runtime_executable()
        embedded_bytes = constant_bytes(executable.hlo_modules()[0])
        expect(embedded_bytes is not None, "the type of each constant in XLA's output can be read")
        code_bytes += embedded_bytes
    return int(array_bytes(memory) + memory.temp_size_in_bytes + code_bytes)
