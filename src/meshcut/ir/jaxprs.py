"""Reads a jaxpr's equations as operations.

The front end imports the user's program through this, and passes import the few lines of JAX that they add to a graph.
Each decides for itself what an operation becomes.
"""

from collections.abc import Callable, Sequence
from typing import Any

import jax
import numpy as np
from jax.extend.core import ClosedJaxpr, Jaxpr, JaxprEqn, Literal

from meshcut.errors import BadInput
from meshcut.ir.graph import ArrayType, Op, Value
from meshcut.ir.settings import Settings, applied, context_of
from meshcut.jax_compat import INFERRED_SHARDINGS, NEEDED_UNDER_A_MESH, to_plain_jaxpr


def jaxpr_of(function: Callable[..., Any], operands: Sequence[Value], context: Settings = ()) -> ClosedJaxpr:
    """Traces a JAX function for arguments of these values' types, under an operation's own settings."""
    arguments = [jax.ShapeDtypeStruct(*operand.type) for operand in operands]
    with applied(context):
        return to_plain_jaxpr(jax.make_jaxpr(function)(*arguments))


def read_jaxpr(
    code: ClosedJaxpr | Jaxpr, operands: Sequence[Value], add: Callable[[Op, JaxprEqn], Sequence[Value]]
) -> list[Value]:
    """Applies a jaxpr to `operands`, and returns its results.

    `add` gets each equation as an operation, and returns the values that stand for its results from then on. The
    result sharding that JAX inferred is set to None, since it would be wrong for one device's shard.
    """
    jaxpr, consts = (code.jaxpr, code.consts) if isinstance(code, ClosedJaxpr) else (code, [])
    values = dict(zip(jaxpr.invars, operands, strict=True))
    values.update((var, constant_like(array, var.aval)) for var, array in zip(jaxpr.constvars, consts, strict=True))

    # A scalar that is returned is one value wherever else it is used, so that its uses can be found.
    returned = {id(atom): constant_like(atom.val, atom.aval) for atom in jaxpr.outvars if isinstance(atom, Literal)}

    def read(atom: Any) -> Value:
        if isinstance(atom, Literal):
            return returned.get(id(atom)) or constant_like(atom.val, atom.aval)
        return values[atom]

    for equation in jaxpr.eqns:
        params = NEEDED_UNDER_A_MESH.get(equation.primitive.name, {}) | dict(equation.params)
        op = Op(
            equation.primitive.name,
            [read(atom) for atom in equation.invars],
            [value_like(var.aval) for var in equation.outvars],
            {key: None if key in INFERRED_SHARDINGS else value for key, value in params.items()},
            primitive=equation.primitive,
            context=context_of(equation),
        )
        values.update(zip(equation.outvars, add(op, equation), strict=True))
    return [read(atom) for atom in jaxpr.outvars]


def value_like(aval: Any) -> Value:
    """Returns a new value with the shape and dtype of one of JAX's abstract values.

    The gradient of an integer has the dtype float0, which holds no data. It becomes a boolean, as JAX makes it for XLA.
    """
    if not hasattr(aval, "dtype") or not hasattr(aval, "shape"):
        raise BadInput(f"The program holds a value of type {aval}, which is not an array. Use plain arrays.")
    dtype = np.dtype(np.bool_) if aval.dtype == jax.dtypes.float0 else aval.dtype
    return Value(ArrayType(tuple(map(int, aval.shape)), dtype))


def constant_like(array: Any, aval: Any) -> Value:
    """Returns a constant that holds `array`, converted to the dtype of an abstract value."""
    value = value_like(aval)
    if aval.dtype == jax.dtypes.float0:
        array = np.zeros(value.shape, value.dtype)
    value.constant = array if value.type.is_key else np.asarray(array).astype(value.dtype, copy=False)
    return value
