"""A Meshcut mesh as a JAX mesh, with one axis for each part, so that a collective can name any set of parts."""

from collections.abc import Callable, Iterable, Sequence
from typing import Any

import jax
import numpy as np
from jax.sharding import NamedSharding, PartitionSpec

from meshcut.jax_compat import abstract_mesh
from meshcut.sharding import Mesh, SubAxis


def names(sub_axes: Iterable[SubAxis]) -> tuple[str, ...]:
    return tuple(f"{sub_axis.axis}@{sub_axis.stride}" for sub_axis in sub_axes)


def all_names(mesh: Mesh) -> tuple[str, ...]:
    """Indexed by these, a device's position is its rank."""
    return names(mesh.sub_axes) or ("only",)


def stacked(mesh: Mesh, devices: Sequence[Any] | None = None) -> NamedSharding:
    """JAX sees each array as a stack of blocks, one for each rank. It never learns what they are blocks of."""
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
