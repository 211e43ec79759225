"""Primitives that only stand for other code, or for no work at all."""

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
    "custom_partitioning": "call",
}


@decomposition(*_BODIES)
def body(op: Op) -> Callable[..., Any]:
    return jaxpr_as_fun(op.params[_BODIES[op.name]])


@decomposition("custom_linear_solve")
def solver(op: Op) -> Callable[..., Any]:
    """The operands are the constants of four functions and then the right-hand side. Only `solve` runs."""
    lengths, solve = op.params["const_lengths"], jaxpr_as_fun(op.params["jaxprs"].solve)
    first = lengths.matvec + lengths.vecmat
    return lambda *operands: solve(*operands[first : first + lengths.solve], *operands[sum(lengths) :])


@decomposition("scaled_dot")
def scale_then_dot(op: Op) -> Callable[..., Any]:
    return partial(jax_compat.scaled_dot, **op.params)


@decomposition("empty", "empty2")
def zeros(op: Op) -> Callable[..., Any]:
    """Uninitialised memory would make results differ from run to run."""
    return lambda: lax.full(op.results[0].shape, 0, op.results[0].dtype)
