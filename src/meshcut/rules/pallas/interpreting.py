"""Runs Pallas kernels on CPUs, for which Pallas has no compiler, through its interpreter."""

from collections.abc import Callable
from typing import Any

import jax
from jax import lax
from jax.extend.core import JaxprEqn, jaxpr_as_fun

from meshcut.jax_compat import map_equations


def interpreted(equation: JaxprEqn) -> JaxprEqn:
    """Returns a `pallas_call` in interpret mode, which lowers to a loop of plain XLA operations, and others as is."""
    if equation.primitive.name != "pallas_call":
        return equation
    return equation.replace(params=equation.params | {"interpret": True})


def interpreted_on_cpu(function: Callable[..., Any], *operands: jax.Array) -> list[jax.Array]:
    """Calls a function whose kernels are interpreted if it is lowered for CPUs, and compiled for any other platform."""
    jaxpr = jax.make_jaxpr(function)(*operands)
    on_cpu = jaxpr_as_fun(map_equations(jaxpr, interpreted))
    return lax.platform_dependent(*operands, cpu=on_cpu, default=jaxpr_as_fun(jaxpr))
