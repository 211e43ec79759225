"""Compiles for 512 devices from shapes alone, and checks that a device holds about a 512th of the data.

assert_holds_a_share(jnp.exp, ShapeDtypeStruct((1 << 20, 1 << 14), "float32"), shardings=[P("all")])

Use arrays of several gigabytes, so that fixed buffers do not matter. Nothing is allocated.
"""

from collections.abc import Callable, Mapping
from typing import Any

import jax
from jax.sharding import PartitionSpec

from meshcut.compiler import Compiled, Options, compile_function
from meshcut.ir import ArrayType
from meshcut.sharding import Mesh

MESH = {"all": 512}
FIXED_BYTES = 12 << 20
"""Message buffers and kernels' workspace, which do not grow with the arrays."""


def split_on(dim: int) -> PartitionSpec:
    return PartitionSpec(*[None] * dim, "all")


def assert_holds_a_share(
    function: Callable[..., Any],
    *arguments: Any,
    shardings: Any,
    out_shardings: Any = None,
    slack: float = 3,
    mesh: Mapping[str, int] = MESH,
) -> Compiled:
    """The certified peak of the built executable is at most `slack` times an equal share of arguments and results."""
    results = jax.eval_shape(function, *arguments)
    if isinstance(out_shardings, list):
        out_shardings = jax.tree.unflatten(jax.tree.structure(results), out_shardings)
    compiled = compile_function(function, arguments, mesh, shardings, out_shardings, Options(cache=False))
    whole_bytes = sum(ArrayType(leaf.shape, leaf.dtype).bytes for leaf in jax.tree.leaves((arguments, results)))
    share_bytes = whole_bytes / Mesh.of(mesh).size
    allowed_bytes = slack * share_bytes + FIXED_BYTES
    assert allowed_bytes < whole_bytes / 16, "these arrays are too small to tell a share from the whole"
    assert compiled.peak_bytes <= allowed_bytes, f"{compiled.peak_bytes / share_bytes:.1f} shares:\n{compiled.text()}"
    return compiled
