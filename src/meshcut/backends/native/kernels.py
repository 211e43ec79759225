"""Registers the C++ kernels with XLA, and wraps those that replace a whole JAX primitive."""

from collections.abc import Callable, Sequence
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax.extend.mlir import ir

from meshcut import _kernels
from meshcut.backends import mlir
from meshcut.backends.interface import Numerics
from meshcut.backends.native import attention, determinism, sorting
from meshcut.backends.native.contraction import Axis, Strided, count, dense_strides, dot_contraction
from meshcut.backends.native.hlo.ordering import placeholder
from meshcut.ir.settings import LONG_DIMENSION
from meshcut.jax_compat import unrolled_threefry

for _name, _handler in _kernels.handlers().items():
    jax.ffi.register_ffi_target(_name, _handler, platform="cpu")

_MULTIPLYING = {"meshcut_attend", "meshcut_contract", "meshcut_ragged_contract"}
USING_THE_WORKSPACE = {*_MULTIPLYING, "meshcut_transpose"}
"""The kernels that pack their operands into a workspace of `_kernels.WORKSPACE_BYTES`."""
MAX_STORED_COUNTERS = 1 << 18
_RAGGED_DTYPES = ("float16", "bfloat16", "float32", "float64", "int32", "int64")


def set_order_of_sums(module: ir.Module, numerics: Numerics) -> None:
    """Tells each call that multiplies in which of the two orders of native/cpu_kernels/gemm.h it sums bfloat16."""
    with module.context:
        grouped = ir.BoolAttr.get(determinism.groups_bf16(numerics))
        for call in mlir.operations(module, "stablehlo.custom_call"):
            if mlir.call_target(call) in _MULTIPLYING:
                key = "mhlo.backend_config" if "mhlo.backend_config" in call.attributes else "backend_config"
                given = ir.DictAttr(call.attributes[key])
                attributes = {given[at].name: given[at].attr for at in range(len(given))}
                call.attributes[key] = ir.DictAttr.get(attributes | {"grouped": grouped})


def ragged_dot_general(lhs: jax.Array, rhs: jax.Array, sizes: jax.Array, **params: Any) -> jax.Array:
    """Multiplies each group of rows with its own matrix only.

    JAX's lowering for CPUs multiplies every row with every group's matrix. It remains the fallback for unusual cases.
    """

    def dense(lhs: jax.Array, rhs: jax.Array, sizes: jax.Array) -> jax.Array:
        return jax.lax.ragged_dot_general(lhs, rhs, sizes, **params)

    numbers = params["ragged_dot_dimension_numbers"]
    contracted, batch = numbers.dot_dimension_numbers
    (ragged,) = numbers.lhs_ragged_dimensions
    out = jax.eval_shape(dense, lhs, rhs, sizes)
    same_types = lhs.dtype == rhs.dtype and lhs.dtype.name in _RAGGED_DTYPES
    out_is_usable = out.dtype == lhs.dtype or (out.dtype == jnp.float32 and lhs.dtype.itemsize == 2)
    if sizes.ndim != 1 or ragged in batch[0] or not (same_types and out_is_usable and lhs.size and rhs.size):
        return dense(lhs, rhs, sizes)

    lhs_view, rhs_view, out_strides = Strided.dense(lhs.shape), Strided.dense(rhs.shape), dense_strides(out.shape)
    if ragged_depth := ragged in contracted[0]:
        groups, out_strides = Axis(sizes.size, out=out_strides[0]), out_strides[1:]
    else:
        (group_dim,) = numbers.rhs_group_dimensions
        groups = Axis(sizes.size, rhs=rhs_view.strides[group_dim])
        rhs_view = rhs_view.transposed([dim for dim in range(rhs.ndim) if dim != group_dim])
        contracted, batch = ((left, [dim - (dim > group_dim) for dim in right]) for left, right in (contracted, batch))
    contraction = dot_contraction(lhs_view, rhs_view, out_strides, contracted, batch)
    has_short_groups = lhs.shape[ragged] < LONG_DIMENSION  # The kernel takes their sizes in 32 bits.
    if count(contraction.depth if ragged_depth else contraction.rows) != lhs.shape[ragged] or not has_short_groups:
        return dense(lhs, rhs, sizes)
    token = placeholder()
    _, result = jax.ffi.ffi_call("meshcut_ragged_contract", [token, out])(
        lhs,
        rhs,
        sizes.astype(jnp.int32),
        token,
        **contraction.attributes(),
        groups=np.array(groups, np.int64),
        ragged_depth=ragged_depth,
    )
    return result


def threefry2x32(key0: jax.Array, key1: jax.Array, firsts: jax.Array, seconds: jax.Array) -> Sequence[jax.Array]:
    """Computes JAX's default random bits, by calling a kernel if the draw is small.

    Written out in HLO, each draw is about 300 instructions to compile and to keep loaded. A kernel must store its
    counters, however, so large draws are still written out, and XLA fuses them.
    """
    if key0.size != 1 or key1.size != 1 or firsts.size > MAX_STORED_COUNTERS:
        return unrolled_threefry(*jnp.broadcast_arrays(key0, key1, firsts, seconds))
    call = jax.ffi.ffi_call("meshcut_threefry", [firsts, seconds], input_output_aliases={2: 0, 3: 1})
    return call(key0.reshape(()), key1.reshape(()), firsts, seconds)


def materialize(block: jax.Array) -> jax.Array:
    """Makes XLA store a block, by passing it through a call that does nothing. It would drop a barrier too early."""
    result = jax.ShapeDtypeStruct(block.shape, block.dtype)
    return jax.ffi.ffi_call("meshcut_store", result, input_output_aliases={0: 0})(block)


def unfilled(array: jax.ShapeDtypeStruct, after: jax.Array) -> jax.Array:
    """Returns a block that holds anything. It is made after another array, so XLA cannot move it out of a loop."""
    token = placeholder()
    return jax.ffi.ffi_call("meshcut_fence", [token, array])(after, token)[1]


def in_turn(block: jax.Array) -> jax.Array:
    """Passes a block through a call that comes after the earlier matmuls and collectives, and before the later ones."""
    token = placeholder()
    return jax.ffi.ffi_call("meshcut_fence", [token, block], input_output_aliases={0: 1})(block, token)[1]


KERNELS: dict[str, Callable[..., Any]] = {
    **attention.KERNELS,
    "unfilled": unfilled,
    "in_turn": in_turn,
    "materialize": materialize,
    "ragged_dot_general": ragged_dot_general,
    "sort": sorting.sort,
    "threefry2x32": threefry2x32,
}
