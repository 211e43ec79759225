"""Decides what becomes of requests about where things run: constraints, `device_put`, offloading and so on.

A `device_put` to a sharding over mesh axes is a sharding constraint, as it is in JAX. Requests for a particular device
or for host memory change no value, and Meshcut cannot honour them. It warns, because a step that counts on host memory
may need much more on the device.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import jax
from jax.sharding import AbstractMesh, NamedSharding, PartitionSpec

from meshcut.errors import BadInput
from meshcut.ir.graph import Op, Source

_HINTS = {"shard_alike": "shard_alike", "layout_constraint": "with_layout_constraint"}
"""Primitives that give XLA a hint which Meshcut drops, and the names under which users call them."""


@dataclass(frozen=True)
class ConstraintPolicy:
    """Decides which of the sharding constraints in the code bind the plan.

    Library code that is run on one device still builds a `Mesh`, of that one device, and constrains its arrays on it.
    Under `jax.jit` that does nothing. Read literally, `P()` would copy the array to every device of Meshcut's mesh, so
    a constraint on a mesh of one device is dropped.
    """

    job_mesh: AbstractMesh | None = None
    """The mesh that bare `PartitionSpec`s were traced under. They bind even if it has one device, so that the program
    is the same on every mesh and a run can be resumed on a larger one."""
    ignore_all: bool = False

    def binds(self, sharding: Any) -> bool:
        """Tells whether a constraint to this `PartitionSpec` or `NamedSharding` is kept."""
        if self.ignore_all or not isinstance(sharding, PartitionSpec | NamedSharding):
            return False
        return isinstance(sharding, PartitionSpec) or sharding.mesh.size > 1 or sharding.mesh == self.job_mesh


def ignored_request(op: Op, compute_type: str | None) -> str | None:
    """Returns a warning, to follow the user's line, if the operation asks for a placement that it will not get."""
    destinations = [
        *op.params.get("devices", ()),
        *op.params.get("out_shardings", ()),
        op.params.get("sharding"),
    ]
    if any(map(_is_host_memory, destinations)):
        return (
            "offloads an array to host memory, which Meshcut does not do. It stays on the device, and "
            "counts towards the memory cap. To save memory, recompute it with jax.checkpoint instead."
        )
    if op.name == "device_put" and not all(map(_is_honoured, destinations)):
        return (
            "uses device_put to choose a device, which is ignored. "
            "To say how the array is split, give it a NamedSharding or use with_sharding_constraint."
        )
    if (compute_type := op.params.get("compute_type", compute_type)) not in (None, "device"):
        return f'asks to compute on "{compute_type}", but it runs on the device. Remove compute_on.'
    if op.name in _HINTS:
        return f"uses {_HINTS[op.name]}, which is ignored. To choose a split, use with_sharding_constraint."
    return None


def platform_branch(platforms: Sequence[Sequence[str] | None], platform: str, source: Source) -> int:
    """Returns the index of the branch that `lax.platform_dependent` takes on this platform.

    `platforms` lists the platforms of each branch, with None for the default, which comes last.
    """
    for index, names in enumerate(platforms):
        if names is None or platform in names:
            return index
    raise BadInput(f'{source} uses platform_dependent with no branch for "{platform}". Add one, or a default.')


def _is_host_memory(destination: Any) -> bool:
    return destination is jax.memory.Space.Host or "host" in (getattr(destination, "memory_kind", None) or "")


def _is_honoured(destination: Any) -> bool:
    return destination is None or destination is jax.memory.Space.Device or isinstance(destination, NamedSharding)
