"""Says what the body of a `shard_map` means on a mesh of one device.

Libraries wrap their kernels in `shard_map` even on one device. Each shard is then the whole array, so the body is
ordinary code for whole arrays, which Meshcut can inline and partition like any other. A collective has only itself to
talk to: `psum(x)` is `x`, `all_gather(x)` at most adds a dimension of size 1, and `axis_index` is 0.
"""

from collections.abc import Callable
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.errors import BadInput
from meshcut.ir import Op

_REDUCTIONS = {"pmax": lax.reduce_max, "pmin": lax.reduce_min} | dict.fromkeys(
    ("psum", "psum_invariant", "unreduced_psum"), lax.reduce_sum
)
_RESHAPES = {
    *("all_gather", "all_gather_invariant", "all_gather_reduced", "reduce_scatter", "unreduced_reduce_scatter"),
    *("all_to_all", "pbroadcast", "preduced", "reduced_vary_cast_p", "vary_unreduced_cast_p"),
}
"""Collectives and casts that return their operand, give or take a dimension of size 1."""


def require_one_device(op: Op) -> None:
    """Raises BadInput for a `shard_map` over several devices, whose body has the shapes of one device's shards."""
    mesh = op.params["mesh"]
    manual = op.params.get("manual_axes", mesh.axis_names)
    if split := {name: size for name, size in mesh.shape.items() if size > 1 and name in manual}:
        raise BadInput(
            f"{op.source} uses shard_map over {split}, which is code for each of several devices.\n"
            "Give it a mesh of one device, or write it for whole arrays. Meshcut adds the collectives."
        )


def on_one_device(op: Op) -> Callable[..., Any] | None:
    """Returns plain JAX code for a collective over axes of size 1, or None if the operation is not a collective."""
    if op.name in _REDUCTIONS:
        # Under `vmap`, an axis that it named has become a dimension of the array.
        dims = [axis for axis in op.params["axes"] if isinstance(axis, int)]
        return lambda *operands: [_REDUCTIONS[op.name](x, dims) if dims else x for x in operands]
    if op.name in _RESHAPES:
        return lambda *operands: [x.reshape(result.shape) for x, result in zip(operands, op.results, strict=True)]
    if op.name == "ppermute":  # A device that nobody sends to gets zeros.
        return lambda *operands: [x if op.params["perm"] else jnp.zeros_like(x) for x in operands]
    if op.name == "axis_index":
        return lambda: np.int32(0)
    return _ragged_copy if op.name == "ragged_all_to_all" else None


def _ragged_copy(rows: jax.Array, output: jax.Array, *ranges: jax.Array) -> jax.Array:
    """Computes `ragged_all_to_all` on one device, where it copies ranges of `rows` to other positions in `output`."""
    read_from, sizes, write_to, _ = ranges
    offsets = jnp.arange(len(output))[:, None] - write_to
    is_inside = (offsets >= 0) & (offsets < sizes)
    copied = rows[jnp.where(is_inside, read_from + offsets, 0).sum(1)]
    return jnp.where(jnp.expand_dims(is_inside.any(1), range(1, output.ndim)), copied, output)
