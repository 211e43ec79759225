"""Runs a per-device program in this process, on JAX's virtual CPU devices, from whole arrays to whole arrays."""

import contextlib
import functools
from collections.abc import Callable
from typing import Any, cast

import jax
import numpy as np
from jax import lax
from jax.extend.mlir import ir

from meshcut.backends import blocks
from meshcut.backends.emit import emit
from meshcut.backends.xla import axes
from meshcut.backends.xla.backend import Backend
from meshcut.backends.xla.build import protect_slices
from meshcut.errors import BadInput
from meshcut.ir.keys import from_stored, stored_sharding, stored_type, to_stored
from meshcut.rules import ShardInfo
from meshcut.spmd.program import Array, Program

KEEPS_NANS = {"xla_cpu_experimental_ynn_fusion_type": ""}
"""Compiler options that switch off YNNPACK, whose `max` and `min` of 4,096 or more elements ignore NaNs."""

Disturb = Callable[[Any, Array, jax.Array], jax.Array]
"""(backend, array, block) -> the block to go on with, after each instruction."""


def virtual_devices(count: int) -> list[Any]:
    """JAX fixes its number of devices when it first computes, so call this before anything else does."""
    if jax.config.values["jax_num_cpu_devices"] < count:
        with contextlib.suppress(RuntimeError):
            jax.config.update("jax_num_cpu_devices", count)
    devices = jax.devices("cpu")
    if len(devices) < count:
        raise BadInput(
            f"This mesh needs {count} virtual devices, but JAX has already started with {len(devices)}.\n"
            f"Set JAX_NUM_CPU_DEVICES={count} in the environment, or use worker processes."
        )
    return devices[:count]


class VirtualMesh:
    """Call it with the program's arguments as NumPy arrays. Typed keys go in and come out as key data.

    Padding in the arguments is NaN or wild integers. `disturb` may spoil that of every other array too.
    """

    def __init__(
        self, program: Program, disturb: Disturb | None = None, compiler_options: dict[str, Any] | None = None
    ):
        self.program = program
        self.sharding = axes.stacked(program.mesh, virtual_devices(program.mesh.size))
        backend = Backend(program.mesh)
        observe = functools.partial(disturb, backend) if disturb else None
        on_stacks = axes.on_stacks(emit(program, backend, observe), self.sharding)
        self.lower = jax.jit(on_stacks).lower
        self.compiler_options = KEEPS_NANS | (compiler_options or {})
        self.function: Callable[..., list[jax.Array]] | None = None

    def __call__(self, *arguments: Any) -> list[np.ndarray]:
        main, mesh = self.program.main, self.program.mesh
        stacks = [
            blocks.split(np.asarray(whole), stored_sharding(param.sharding, param.type), mesh, poison=True)
            for whole, param in zip(arguments, main.params, strict=True)
        ]
        placed = jax.device_put(stacks, self.sharding)
        if self.function is None:
            lowered = self.lower(*placed)
            protect_slices(cast(ir.Module, lowered.compiler_ir("stablehlo")))
            self.function = lowered.compile(self.compiler_options)
        results = jax.device_get(self.function(*placed))
        return [
            blocks.join(stack, stored_type(result.type).shape, stored_sharding(result.sharding, result.type))
            for stack, result in zip(results[: len(main.results)], main.results, strict=True)
        ]


def poison_padding(backend: Any, array: Array, block: jax.Array) -> jax.Array:
    """Overwrites a block's padding, on any engine. A right answer cannot depend on it."""
    if array.sharding.is_even(array.type.shape):
        return block
    data = to_stored(block)
    placed = ShardInfo(stored_type(array.type).shape, stored_sharding(array.sharding, array.type), backend.rank())
    for dim, size in enumerate(array.type.shape):
        if size % placed.num_shards(dim):
            data = lax.select(placed.positions(dim) < size, data, blocks.poisonous(data.shape, data.dtype))
    return from_stored(data, array.type)
