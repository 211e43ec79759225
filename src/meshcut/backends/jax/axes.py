"""Presents a Meshcut mesh to JAX, with one JAX axis for each sub-axis, so that a collective can name any of them.

For example, the mesh data=4, model=2 has three sub-axes of size 2, which JAX knows as "data@4", "data@2" and "model@1".
The number is the sub-axis's stride in ranks.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import Any

import jax
import numpy as np
from jax.sharding import NamedSharding, PartitionSpec

from meshcut.jax_compat import abstract_mesh
from meshcut.sharding import Mesh, SubAxis


def names(sub_axes: Iterable[SubAxis]) -> tuple[str, ...]:
    """Returns the names of sub-axes in the JAX mesh."""
    return tuple(f"{sub_axis.axis}@{sub_axis.stride}" for sub_axis in sub_axes)


def all_names(mesh: Mesh) -> tuple[str, ...]:
    """Returns all axes of the JAX mesh. A device's index along them is its rank."""
    return names(mesh.sub_axes) or ("only",)


def stacked(mesh: Mesh, devices: Sequence[Any] | None = None) -> NamedSharding:
    """Returns the sharding of a stack of blocks with one block for each rank, on `devices` or on an abstract mesh."""
    shape, spec = tuple(sub_axis.size for sub_axis in mesh.sub_axes) or (1,), PartitionSpec(all_names(mesh))
    if devices is None:
        return NamedSharding(abstract_mesh(dict(zip(all_names(mesh), shape, strict=True))), spec)
    return NamedSharding(jax.sharding.Mesh(np.reshape(devices, shape), all_names(mesh)), spec)


def on_stacks(function: Callable[..., Sequence[jax.Array]], sharding: NamedSharding) -> Callable[..., list[jax.Array]]:
    """Turns a function of one device's blocks into a function of stacks of blocks."""

    def on_one_device(*stacks: jax.Array) -> list[jax.Array]:
        return [block[None] for block in function(*(stack[0] for stack in stacks))]

    spec = sharding.spec
    return jax.shard_map(on_one_device, mesh=sharding.mesh, in_specs=spec, out_specs=spec, check_vma=False)
