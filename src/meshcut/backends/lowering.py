"""Lowers a JAX function to StableHLO with the calling convention that workers use."""

import contextlib
from collections.abc import Callable, Sequence
from typing import Any

import jax
import numpy as np
from jax.extend.mlir import ir
from jax.sharding import NamedSharding, PartitionSpec

from meshcut.backends import constants, sub_byte
from meshcut.backends.executable import Constant, Leaf
from meshcut.jax_compat import to_stablehlo


def dtypes_of(leaves: Sequence[Leaf]) -> contextlib.AbstractContextManager[Any]:
    """Returns a context in which JAX keeps the leaves' dtypes, even if they have 64 bits."""
    has_64_bits = any(jax.dtypes.canonicalize_dtype(leaf.dtype) != leaf.dtype for leaf in leaves)
    return jax.enable_x64(True) if has_64_bits else contextlib.nullcontext()


def lower_for_workers(
    function: Callable[..., Sequence[jax.Array]],
    arguments: Sequence[jax.ShapeDtypeStruct],
    donated: int,
    sharding: NamedSharding | None = None,
) -> tuple[ir.Module, tuple[Constant, ...]]:
    """Returns a module for CPUs, and the constants that it takes after `arguments`.

    Arrays with sub-byte elements are passed as uint8. `sharding` is that of the results, if the function spans a mesh.
    """

    def trace(function: Callable[..., Any], arguments: Sequence[jax.ShapeDtypeStruct]) -> Any:
        on_bytes = sub_byte.on_bytes(function, [argument.dtype for argument in arguments])
        jitted = jax.jit(on_bytes, out_shardings=sharding, donate_argnums=range(donated), keep_unused=True)
        return jitted.trace(*(each.update(dtype=sub_byte.boundary_dtype(each.dtype)) for each in arguments))

    traced = trace(function, arguments)
    with_constants, arrays = constants.hoist(traced.jaxpr)
    if arrays:
        replicated = sharding and NamedSharding(sharding.mesh, PartitionSpec())
        own = [each.update(dtype=sub_byte.boundary_dtype(each.dtype)) for each in arguments]
        hoisted = [jax.ShapeDtypeStruct(array.shape, np.dtype(array.dtype), sharding=replicated) for array in arrays]
        traced = trace(with_constants, [*own, *hoisted])
    return to_stablehlo(traced, "cpu"), tuple(map(constants.pack, arrays))
