"""Keeps a device's share of a kernel's sum in float32, where the kernel would round it to its output's narrow type.

A kernel that ends with `out[...] = acc[...].astype(out.dtype)` is traced again with a float32 `out`, and without that
cast. dataflow.py has proved that what is read from the state of such a sum is only cast, added to and stored.
"""

from collections.abc import Sequence
from functools import partial
from typing import Any, NamedTuple

from jax import lax
from jax.extend.core import JaxprEqn

from meshcut.ir import ArrayType
from meshcut.rules.pallas.kernel import bind, evaluate


class _Total(NamedTuple):
    """A running total that was read from the state. It may be wider than the kernel's own equations say."""

    value: Any


def bind_widely(state: Sequence[Any], equation: JaxprEqn, operands: Sequence[Any]) -> list[Any]:
    """Applies an equation, but rounds no total on its way between the refs `state`, which hold the sum."""
    if not any(isinstance(each, _Total) or any(each is ref for ref in state) for each in operands):
        return bind(equation, operands)
    values = [each.value if isinstance(each, _Total) else each for each in operands]
    match equation.primitive.name:
        case "cond":
            branches = [partial(_run, state, branch, operands[1:]) for branch in equation.params["branches"]]
            return lax.switch(values[0], branches)
        case "convert_element_type" | "add":
            dtype = ArrayType((), equation.outvars[0].aval.dtype).as_terms().dtype  # type: ignore[attr-defined]
            terms = [lax.convert_element_type(each, dtype) for each in values]
            return [_Total(lax.add(*terms) if len(terms) == 2 else terms[0])]
        case "swap" | "addupdate":
            values[1] = lax.convert_element_type(values[1], values[0].dtype)
    return list(map(_Total, bind(equation, values)))


def _run(state: Sequence[Any], branch: Any, operands: Sequence[Any]) -> list[Any]:
    jaxpr = branch.jaxpr
    arguments = dict(zip((*jaxpr.constvars, *jaxpr.invars), (*branch.consts, *operands), strict=True))
    return evaluate(jaxpr.eqns, arguments, jaxpr.outvars, partial(bind_widely, state))
