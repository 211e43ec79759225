"""Runs a per-device program in this process, on JAX's virtual CPU devices, from whole arrays to whole arrays."""

import contextlib
import functools
from collections.abc import Callable, Sequence
from typing import Any, cast

import jax
import numpy as np
from jax import lax
from jax.extend.mlir import ir

from meshcut.backends import blocks, lowering
from meshcut.backends.emit import emit
from meshcut.backends.jax import axes
from meshcut.backends.jax.build import collectives_for
from meshcut.errors import BadInput
from meshcut.hardware.target import Target
from meshcut.ir.keys import from_stored, stored_sharding, stored_type, to_stored
from meshcut.ir.settings import Settings, own_settings
from meshcut.jax_compat import KEEPS_NANS
from meshcut.rules import ShardInfo
from meshcut.spmd.program import Array, Program

Disturb = Callable[[Any, Array, jax.Array], jax.Array]
"""Takes the collectives, an instruction's result and its block, and returns the block to continue with."""


def virtual_devices(count: int) -> list[Any]:
    """Returns `count` virtual CPU devices. JAX fixes their number when it first computes, so call this before that."""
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
    """A per-device program that can be called with whole NumPy arrays. Typed keys go in and come out as key data.

    The arguments' padding is filled with NaNs or random integers. `disturb` can do the same to every other array.
    If `target` is an accelerator, the program is lowered as it would be there.
    """

    def __init__(
        self,
        program: Program,
        disturb: Disturb | None = None,
        compiler_options: dict[str, Any] | None = None,
        target: Target = Target(),
        settings: Settings = (),
    ):
        self.program, self.settings = program, settings
        self.sharding = axes.stacked(program.mesh, virtual_devices(program.mesh.size))
        collectives = collectives_for(program.mesh, target, "cpu", checksums=target.platform == "cuda")
        observe = functools.partial(disturb, collectives) if disturb else None
        on_stacks = axes.on_stacks(emit(program, collectives, observe), self.sharding)
        self.lower = jax.jit(on_stacks).lower
        self.compiler_options = KEEPS_NANS | (compiler_options or {})
        self.function: Callable[..., list[jax.Array]] | None = None

    def __call__(self, *arguments: Any) -> list[np.ndarray]:
        with own_settings(self.settings):
            return self._call(arguments)

    def _call(self, arguments: Sequence[Any]) -> list[np.ndarray]:
        main, mesh = self.program.main, self.program.mesh
        stacks = [
            blocks.split(np.asarray(whole), stored_sharding(param.sharding, param.type), mesh, poison=True)
            for whole, param in zip(arguments, main.params, strict=True)
        ]
        placed = jax.device_put(stacks, self.sharding)
        if self.function is None:
            lowered = self.lower(*placed)
            module = cast(ir.Module, lowered.compiler_ir("stablehlo"))
            lowering.avoid_empty_operands(module)
            lowering.keep_slices_apart(module)
            self.function = lowered.compile(self.compiler_options)
        results = jax.device_get(self.function(*placed))
        return [
            blocks.join(stack, stored_type(result.type).shape, stored_sharding(result.sharding, result.type))
            for stack, result in zip(results[: len(main.results)], main.results, strict=True)
        ]


def poison_padding(collectives: Any, array: Array, block: jax.Array) -> jax.Array:
    """Overwrites a block's padding with values that would spoil any result that depended on them."""
    if array.sharding.is_even(array.type.shape):
        return block
    data = to_stored(block)
    shard = ShardInfo(stored_type(array.type).shape, stored_sharding(array.sharding, array.type), collectives.rank())
    for dim, size in enumerate(array.type.shape):
        if size % shard.num_shards(dim):
            data = lax.select(shard.positions(dim) < size, data, blocks.poisonous(data.shape, data.dtype))
    return from_stored(data, array.type)
