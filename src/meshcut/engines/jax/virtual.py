"""Runs a per-device program in this process, on JAX's virtual CPU devices, from whole arrays to whole arrays."""

import contextlib
import functools
from typing import Any

import jax
import numpy as np
from jax import lax

from meshcut.engines import blocks
from meshcut.engines.emit import emit
from meshcut.engines.jax import axes
from meshcut.engines.jax.backend import Backend
from meshcut.errors import BadInput
from meshcut.layout import Layout, ways
from meshcut.partition.program import Array, Program
from meshcut.rules import Placed


def virtual_devices(count: int) -> list[Any]:
    """JAX fixes its number of devices when it first computes, so call this before anything else does."""
    if jax.config.jax_num_cpu_devices < count:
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

    With `poison`, all padding is overwritten with NaN or wild integers, in the arguments and after every instruction.
    """

    def __init__(self, program: Program, poison: bool = False, compiler_options: dict[str, Any] | None = None):
        self.program, self.poison = program, poison
        self.sharding = axes.stacked(program.mesh, virtual_devices(program.mesh.size))
        backend = Backend(program.mesh)
        observe = functools.partial(poison_padding, backend) if poison else None
        on_stacks = axes.on_stacks(emit(program, backend, observe), self.sharding)
        self.function = jax.jit(on_stacks, compiler_options=compiler_options)

    def __call__(self, *arguments: Any) -> list[np.ndarray]:
        main, mesh = self.program.main, self.program.mesh
        wholes = [np.asarray(argument) for argument in arguments]
        stacks = [
            blocks.split(whole, _with_rank(param.layout, whole.ndim), mesh, self.poison)
            for whole, param in zip(wholes, main.params, strict=True)
        ]
        results = jax.device_get(self.function(*jax.device_put(stacks, self.sharding)))
        return [
            blocks.join(
                stack,
                result.type.shape + stack.shape[1 + result.type.rank :],
                _with_rank(result.layout, stack.ndim - 1),
            )
            for stack, result in zip(results, main.results, strict=True)
        ]


def poison_padding(backend: Any, array: Array, block: jax.Array) -> jax.Array:
    """An observer for `emit`, on any engine."""
    if array.layout.is_even(array.type.shape):
        return block
    data = jax.random.key_data(block) if array.type.is_key else block
    shape = array.type.shape + data.shape[array.type.rank :]
    placed = Placed(shape, _with_rank(array.layout, len(shape)), backend.rank())
    for dim, parts in enumerate(array.layout.dims):
        if shape[dim] % ways(parts):
            data = lax.select(placed.positions(dim) < shape[dim], data, blocks.poisonous(data.shape, data.dtype))
    return jax.random.wrap_key_data(data, dtype=block.dtype) if array.type.is_key else data


def _with_rank(layout: Layout, rank: int) -> Layout:
    """Key data has trailing dimensions that its keys lack."""
    return Layout(layout.dims + ((),) * (rank - len(layout.dims)))
