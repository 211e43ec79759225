"""Makes variants of a user's function for the reference to run, by replacing equations in its jaxpr."""

from collections.abc import Callable
from typing import Any

import jax
import jax.numpy as jnp
from jax import lax
from jax.extend.core import JaxprEqn, jaxpr_as_fun
from jax.extend.core.primitives import copy_p, psum_p

from meshcut.ir.graph import is_narrow_float
from meshcut.jax_compat import map_equations, without_meshes
from meshcut.rules.pallas.interpreting import interpreted

_SUMS = {"reduce_sum", "reduce_window_sum", "cumsum", "scatter-add"}


def for_one_cpu(function: Callable[..., Any]) -> Callable[..., Any]:
    """Returns the function with a plain copy in place of each sharding constraint, and its kernels interpreted.

    Pallas's interpreter fails `shard_map`'s check of which values vary between devices, so that check is turned off.
    """

    def replace(equation: JaxprEqn) -> JaxprEqn:
        match equation.primitive.name:
            case "sharding_constraint" | "pvary":
                return equation.replace(primitive=copy_p, params={})
            case "psum_invariant":
                return equation.replace(primitive=psum_p, params=equation.params | {"axis_index_groups": None})
            case "check":  # JAX cannot compile one by itself, but leaves out a `debug_check`.
                return equation.replace(params=equation.params | {"debug": True})
            case "shard_map":
                return equation.replace(params=equation.params | {"check_vma": False})
            case "pallas_call":
                return interpreted(equation.replace(params=without_meshes(equation.params)))
        return equation

    return _rewritten(function, replace)


def with_float32_sums(function: Callable[..., Any]) -> Callable[..., Any]:
    """Returns the function with each sum of narrow floats added up in float32 and rounded once."""

    def replace(equation: Any) -> JaxprEqn:
        if equation.primitive.name not in _SUMS or not is_narrow_float(equation.outvars[0].aval.dtype):
            return equation
        operands = [jax.ShapeDtypeStruct(var.aval.shape, var.aval.dtype) for var in equation.invars]
        (call,) = jax.make_jaxpr(jax.jit(lambda *arrays: _in_float32(equation, arrays)))(*operands).eqns
        return call.replace(invars=equation.invars, outvars=equation.outvars)

    return _rewritten(function, replace)


def _in_float32(equation: JaxprEqn, operands: tuple[jax.Array, ...]) -> jax.Array:
    wide = [operand.astype(jnp.float32) if is_narrow_float(operand.dtype) else operand for operand in operands]
    params = equation.params
    if equation.primitive.name == "scatter-add":  # Its parameters include a jaxpr that is typed for the narrow floats.
        total = lax.scatter_add(wide[0], wide[1], wide[2], params["dimension_numbers"], mode=params["mode"])
    else:
        total = equation.primitive.bind(*wide, **params)
    return total.astype(operands[0].dtype)


def _rewritten(function: Callable[..., Any], replace: Callable[[JaxprEqn], JaxprEqn]) -> Callable[..., Any]:
    def call(*arguments: Any) -> Any:
        jaxpr, shapes = jax.make_jaxpr(function, return_shape=True)(*arguments)
        results = jaxpr_as_fun(map_equations(jaxpr, replace))(*jax.tree.leaves(arguments))
        return jax.tree.unflatten(jax.tree.structure(shapes), results)

    return call
