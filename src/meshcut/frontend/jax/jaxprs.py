"""Traces a function of the user's into a jaxpr, from the types of its arguments alone."""

import logging
from collections.abc import Callable, Mapping, Sequence
from functools import wraps
from typing import Any, NamedTuple

import jax
import numpy as np
from jax.extend.core import ClosedJaxpr
from jax.extend.core.primitives import convert_element_type_p

from meshcut.errors import BadInput
from meshcut.ir import ArrayType
from meshcut.jax_compat import abstract_mesh, keeping_checks, repeatable_check_codes
from meshcut.job.definition import leaf_name
from meshcut.job.user_code import user_code

logger = logging.getLogger(__name__)


class Trace(NamedTuple):
    """A function's jaxpr, with its arguments and its result as pytrees of `ShapeDtypeStruct`s."""

    name: str
    arguments: Sequence[Any]
    jaxpr: ClosedJaxpr
    result: Any


def make_jaxpr(function: Callable[..., Any], arguments: Sequence[Any], mesh: Mapping[str, int], name: str) -> Trace:
    """Traces a function for these `ShapeDtypeStruct`s. If that fails, it raises BadInput and calls the function `name`.

    The function is traced with no mesh in context, as it would be on one device, because libraries such as Flax behave
    differently under a mesh. Only if that fails is it traced under `mesh`, which a bare `PartitionSpec` needs.
    """

    @wraps(function)  # JAX's errors then name the user's function and arguments.
    def checked(*traced: Any) -> Any:
        result = function(*traced)
        _require_arrays(result, name)
        return result

    logger.info("Tracing %s", name)
    trace = jax.make_jaxpr(checked, return_shape=True)
    with user_code(f"tracing {name}"), repeatable_check_codes(), keeping_checks():
        try:
            return Trace(name, arguments, *trace(*arguments))
        except (RuntimeError, ValueError) as error:
            logger.debug("Tracing %s again under a mesh, after: %s", name, error)
            try:
                with jax.sharding.use_abstract_mesh(abstract_mesh(mesh)):
                    return Trace(name, arguments, *trace(*arguments))
            except Exception:
                if "mesh" in str(error).lower():
                    raise
            raise  # The function never asked for a mesh, so the first error is the one to report.


def shape_of(leaf: Any) -> jax.ShapeDtypeStruct:
    """Returns the type that `jax.jit` gives to an argument, without reading an array that is loaded lazily."""
    if isinstance(leaf, jax.Ref):
        raise BadInput("An argument or a batch holds a jax.Ref, which workers cannot share. Pass its value, ref[...].")
    if hasattr(leaf, "shape") and isinstance(getattr(leaf, "dtype", None), np.dtype):
        dtype = jax.dtypes.canonicalize_dtype(leaf.dtype)
        return jax.ShapeDtypeStruct(leaf.shape, dtype, weak_type=getattr(leaf, "weak_type", False))
    with user_code(f"reading an argument of type {type(leaf).__name__}"):
        aval = jax.typeof(leaf)
    return jax.ShapeDtypeStruct(aval.shape, aval.dtype, weak_type=aval.weak_type)


def type_of(leaf: Any) -> ArrayType:
    """Returns the shape and dtype of an array or a `ShapeDtypeStruct`, as the graph records them."""
    return ArrayType(tuple(leaf.shape), leaf.dtype)


def weakly_typed(array: np.ndarray) -> jax.Array:
    """Returns the array with a weak type, so that it is promoted as a Python number is."""
    weak: jax.Array = convert_element_type_p.bind(array, new_dtype=array.dtype, weak_type=True, sharding=None)
    return weak


def _require_arrays(result: Any, name: str) -> None:
    """Raises BadInput for a leaf of the result that could not be stored, naming its path."""
    for path, leaf in jax.tree.leaves_with_path(result):
        try:
            dtype = jax.typeof(leaf).dtype
        except (TypeError, AttributeError):
            raise BadInput(
                f'{name} returns a {type(leaf).__name__} at "{leaf_name(path)}", which is not an array.\n'
                "Return only arrays, and close over the rest. Equinox's partition and Flax's split take a model apart."
            ) from None
        if dtype == jax.dtypes.float0:
            raise BadInput(
                f'{name} returns the gradient of an integer at "{leaf_name(path)}", which holds no data. Leave it out.'
            )
