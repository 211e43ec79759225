"""JAX's own implementations and lowerings of primitives, and the parameters that differ between releases."""

import inspect
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any, cast

import jax
from jax._src.custom_partitioning_sharding_rule import str_to_sdy_sharding_rule
from jax._src.interpreters import mlir
from jax._src.lax import lax as lax_core
from jax._src.lax.scaled_dot import _scaled_dot_impl
from jax._src.random import core as random_core
from jax._src.random import philox4x32, prng
from jax._src.random import threefry2x32 as threefry

from meshcut.jax_compat.jaxprs import abstract_mesh
from meshcut.support.objects import closure_of

# JAX's own implementations of primitives, which rules apply to blocks so that they compute the same bits.
dense_ragged_dot = lax_core._ragged_dot_general_impl
scaled_dot = _scaled_dot_impl
sorts_before = lax_core._sort_lt_comparator
gamma_one = random_core._gamma_one
iota_2x32_shape = prng.iota_2x32_shape
philox4x32_p = philox4x32.philox4x32_p
unrolled_threefry = partial(threefry._threefry2x32_lowering, use_rolled_loops=False)

NEEDED_UNDER_A_MESH = {
    name: {"out_sharding": None}
    for name in ("reduce_max", "reduce_min")
    if "out_sharding" in inspect.signature(getattr(jax.lax, name)).parameters
}
"""Parameters that JAX 0.12.0 and 0.12.1 let code leave out on one device, but not inside a `shard_map`."""

COMPOSITE_BODY = "jaxpr" if jax.__version_info__ < (0, 11, 2) else "call_jaxpr"
"""The parameter of `composite` that holds its decomposition."""


def scan_arity(params: Mapping[str, Any]) -> tuple[int, int]:
    """Returns how many of a scan's leading operands are constants, and how many after those are carried."""
    if "num_consts" in params:
        return params["num_consts"], params["num_carry"]
    constants, carries, _ = params["ft_in"].unpack()  # From JAX 0.11 on.
    return len(constants), len(carries)


def draw_poisson(keys: jax.Array, rates: jax.Array, dtype: Any) -> jax.Array:
    """Computes `random_poisson`, a primitive from JAX 0.12 on, from ordinary operations."""
    return cast(jax.Array, random_core._poisson_impl_local(keys, rates, dtype=dtype))  # type: ignore[attr-defined]


def random_bits(keys: jax.Array, **params: Any) -> Any:
    """Computes the primitive of that name from the generator's own code. From JAX 0.12.1 on it has several results."""
    return prng.random_bits_impl_base(key_implementation(keys.dtype), jax.random.key_data(keys), keys.ndim, **params)


def key_implementation(dtype: Any) -> Any:
    """Returns the functions behind a typed key's dtype, which work on its raw words."""
    return dtype._impl


def lowering_of(primitive: Any) -> Any:
    """Returns the function that lowers a primitive on the CPU, if it has one."""
    entry = mlir._platform_specific_lowerings["cpu"].get(primitive) or mlir._lowerings.get(primitive)
    return getattr(entry, "rule", None)


def accelerator_lowerings_of(primitive: Any) -> dict[str, Any]:
    """Returns, by platform, the functions that lower a primitive on one kind of accelerator only."""
    tables = {platform: mlir._platform_specific_lowerings[platform] for platform in ("cuda", "rocm", "tpu")}
    return {platform: table[primitive].rule for platform, table in tables.items() if primitive in table}


def lowered_as(primitive: Any) -> Callable[..., Any] | None:
    """Returns the JAX function from which `mlir.lower_fun` made the primitive's lowering, if it did."""
    rule: Any = getattr(mlir._lowerings.get(primitive), "rule", None)
    if getattr(rule, "__code__", None) is not mlir.lower_fun(print).__code__:
        return None
    function: Callable[..., Any] = closure_of(rule)["fun"]
    return function


def declared_sharding_rule(params: Mapping[str, Any]) -> Any:
    """Returns a `custom_partitioning`'s `SdyShardingRule`. The user may give a function of MLIR types for it."""
    declared, call = params["sharding_rule"], params["call"]
    if not callable(declared):
        return declared
    with mlir.make_ir_context(), mlir.ir.Location.unknown():
        types = [
            [mlir.ir.RankedTensorType.get(aval.shape, mlir.dtype_to_ir_type(aval.dtype)) for aval in avals]
            for avals in (call.in_avals, call.out_avals)
        ]
        declared = declared(*params["static_args"], abstract_mesh({}), *types)
    declared, options = declared if isinstance(declared, tuple | list) else (declared, {})
    return str_to_sdy_sharding_rule(declared, **options) if isinstance(declared, str) else declared


def cudnn_attention(operands: list[jax.Array], scale: float, is_causal: bool, window: int | None) -> list[jax.Array]:
    """Calls cuDNN's attention without JAX's public function, which asks a real GPU what it can do.

    Given q, k and v, it returns the result and the log-sum-exp. Given also the log-sum-exp, the result and its
    gradient, it returns the three gradients.
    """
    from jax._src.cudnn import fused_attention_stablehlo as cudnn

    params: dict[str, Any] = {
        "scale": scale,
        "seed": 0,
        "dropout_rate": 0.0,
        "variadic_args": (False, False),
        "mask_type": cudnn.MaskType.CAUSAL if is_causal else cudnn.MaskType.NO_MASK,
        "layout": cudnn.AttentionLayout.BTNH.value,
        "sliding_window_length": window,
    }
    if "score_mod_name" in inspect.signature(cudnn._dot_product_attention_fwd_cuda_lowering).parameters:
        params |= {"score_mod_name": None, "score_mod_jaxpr": None}
    arrays = *operands[:3], *[jax.numpy.zeros(0, operands[0].dtype)] * 7, *operands[3:]
    if len(operands) == 3:
        return list(cudnn._dot_product_attention_fwd_p.bind(*arrays, **params, is_training=True))
    return list(cudnn._dot_product_attention_bwd_p.bind(*arrays, **params))
