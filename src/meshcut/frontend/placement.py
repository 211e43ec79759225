"""What becomes of requests to put an array or a computation somewhere: `device_put`, offloading and `compute_on`.

None of them changes a value. A `device_put` to a sharding over mesh axes is a sharding constraint, as it is in JAX.
Meshcut cannot honour the others, so it warns: a step that counts on host memory may need much more on the device.
"""

from typing import Any

import jax
from jax.sharding import NamedSharding

from meshcut.ir.graph import Op

_HINTS = {"shard_alike": "shard_alike", "layout_constraint": "with_layout_constraint"}
"""Primitives that are dropped, and the functions that make them."""


def is_constraint(destination: Any) -> bool:
    """Tells whether a `device_put` asks for a sharding. A mesh of one device says nothing, unless axes are named."""
    return isinstance(destination, NamedSharding) and (destination.mesh.size > 1 or any(destination.spec))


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


def _is_host_memory(destination: Any) -> bool:
    return destination is jax.memory.Space.Host or "host" in (getattr(destination, "memory_kind", None) or "")


def _is_honoured(destination: Any) -> bool:
    return destination is None or destination is jax.memory.Space.Device or is_constraint(destination)
