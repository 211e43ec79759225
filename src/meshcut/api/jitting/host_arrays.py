"""Refuses, as `jax.jit` does, a NumPy array that a sharding splits between processes.

Under a transformation a call sees only tracers, and its arrays may come much later, as with `jax.linearize`. So the
check is also a primitive. That is the identity, and every transformation passes it on until it is either applied to a
real array or compiled. In a compiled program a NumPy array is only a constant, which JAX allows.
"""

from collections.abc import Sequence
from typing import Any

import jax
import numpy as np
import xxhash
from jax.extend.core import Primitive
from jax.interpreters import ad, batching, mlir
from jax.sharding import Sharding

from meshcut import jax_compat
from meshcut.api.jitting.boundary import spelled
from meshcut.errors import BadInput


def refuse_if_split(name: str, leaves: Sequence[Any], shardings: Sequence[Sharding | None]) -> None:
    """Refuses each NumPy argument that its sharding splits. It is for a mesh of several processes."""
    for leaf, sharding in zip(leaves, shardings, strict=True):
        if sharding and not sharding.is_fully_replicated:
            _refuse_host_array(leaf, function=name)


def guarded(name: str, tree: Any, shardings: Any, mesh: jax.sharding.Mesh | None) -> Any:
    """Applies the primitive to each leaf that a pytree prefix of shardings splits between processes."""
    meshes = mesh, *(getattr(each, "mesh", None) for each in jax.tree.leaves(shardings)), jax_compat.current_mesh()
    mesh = next((each for each in meshes if isinstance(each, jax.sharding.Mesh) and not each.empty), None)
    if mesh is None or not mesh.is_multi_process or jax.config.values["jax_disable_jit"]:
        return tree
    leaves, structure = jax.tree.flatten(tree)
    checked = [
        global_array_p.bind(leaf, function=name) if sharding and not sharding.is_fully_replicated else leaf
        for leaf, sharding in zip(leaves, spelled(tree, shardings, mesh), strict=True)
    ]
    return jax.tree.unflatten(structure, checked)


def process_local(leaves: Sequence[Any]) -> list[Any]:
    """Returns the arrays of which each process has a copy of its own, and of which a plan may read only a part.

    Scalars and single keys are read whole, so they may differ between processes, as under `jax.jit`.
    """
    arrays = (each for each in leaves if np.size(each) > 1 and getattr(each, "is_fully_addressable", True))
    return [each for each in arrays if (each.shape, each.dtype) != ((2,), np.uint32)]


def contents(array: Any) -> str:
    """Returns a short text that is equal for equal arrays."""
    is_key = jax.dtypes.issubdtype(array.dtype, jax.dtypes.prng_key)
    data = np.ascontiguousarray(jax.random.key_data(array) if is_key else array)
    return f"{array.dtype}{list(array.shape)} {xxhash.xxh3_64_hexdigest(data.tobytes())}"


def _refuse_host_array(leaf: Any, *, function: str) -> Any:
    if isinstance(leaf, np.ndarray | jax_compat.TypedNdArray) and leaf.dtype != jax.dtypes.float0:
        raise BadInput(
            f"A sharding splits a NumPy argument of {function}, {leaf.dtype}{list(leaf.shape)}, so each "
            "process would use only a part of its own.\nIf each has its own rows, pass "
            "jax.make_array_from_process_local_data(sharding, rows). If each has the whole array, pass "
            "jax.device_put(array, sharding)."
        )
    return leaf


global_array_p = Primitive("global_array")
global_array_p.def_impl(_refuse_host_array)
global_array_p.def_abstract_eval(lambda x, *, function: x)
mlir.register_lowering(global_array_p, lambda context, x, *, function: [x])
ad.deflinear2(global_array_p, lambda cotangent, x, *, function: [global_array_p.bind(cotangent, function=function)])
batching.defvectorized(global_array_p)
