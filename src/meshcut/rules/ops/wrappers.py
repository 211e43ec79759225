"""Decomposes the primitives that only wrap other JAX code, or that compute nothing."""

from collections.abc import Callable
from functools import partial
from typing import Any

from jax import lax
from jax.extend.core import jaxpr_as_fun

from meshcut import jax_compat
from meshcut.ir import Op
from meshcut.rules.registry import decomposition

_BODIES = {
    "composite": jax_compat.COMPOSITE_BODY,
    "linear_call": "callee",
    "remat_opt": "fwd_jaxpr",
}
"""For each wrapper, the name of the parameter that holds its jaxpr."""


@decomposition("composite", params=f"{_BODIES['composite']} name attributes version")
@decomposition("linear_call", params="callee transpose_thunk num_callee_consts num_res")
@decomposition("remat_opt", params="fwd_jaxpr fun_jaxpr_thunk num_consts num_res")
def body(op: Op) -> Callable[..., Any]:
    """Replaces a wrapper by the code that it wraps."""
    return jaxpr_as_fun(op.params[_BODIES[op.name]])


@decomposition("custom_linear_solve", params="const_lengths jaxprs")
def solver(op: Op) -> Callable[..., Any]:
    """Replaces `custom_linear_solve` by its `solve` function.

    Its operands are four functions' constants, and then `b`.
    """
    lengths, solve = op.params["const_lengths"], jaxpr_as_fun(op.params["jaxprs"].solve)
    first = lengths.matvec + lengths.vecmat
    return lambda *operands: solve(*operands[first : first + lengths.solve], *operands[sum(lengths) :])


@decomposition("scaled_dot")
def scale_then_dot(op: Op) -> Callable[..., Any]:
    """Replaces a block-scaled matmul by JAX's own code for it, which scales the operands and then multiplies."""
    return partial(jax_compat.scaled_dot, **op.params)


@decomposition("empty", "empty2", params="shape dtype memory_space")
def zeros(op: Op) -> Callable[..., Any]:
    """Replaces an uninitialized array by zeros, so that results are the same in every run."""
    return lambda: lax.full(op.results[0].shape, 0, op.results[0].dtype)
