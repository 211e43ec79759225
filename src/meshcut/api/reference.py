"""The job on one device: `jax.jit` of the user's own functions, called on their own pytrees.

Nothing here is flattened, retyped or patched, so the reference shares no assumption with Meshcut's compiler.
"""

from collections.abc import Callable, Iterator
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax.extend.core import Jaxpr, jaxprs_in_params
from jax.sharding import Mesh

from meshcut.job import user_code


class Reference:
    """One of a job's functions under `jax.jit`.

    It runs with no mesh in context if it can. A sharding constraint with a bare `PartitionSpec` needs a mesh that has
    the axes it names, so otherwise it runs under a mesh with the job's axes and a single device.
    """

    def __init__(self, function: Callable[..., Any], name: str, axes: list[str]):
        self._jitted, self._name, self._axes = jax.jit(function), name, axes
        self._mesh: Mesh | None = None

    def __call__(self, *arguments: Any) -> Any:
        return self._attempt(lambda: jax.block_until_ready(self._jitted(*arguments)))

    def float_dtypes(self, *arguments: Any) -> set[np.dtype]:
        """Returns the floating-point and complex types that the function computes with."""
        return set(_float_dtypes(self._attempt(lambda: self._jitted.trace(*arguments)).jaxpr.jaxpr))

    def _attempt(self, action: Callable[[], Any]) -> Any:
        with user_code(f"running {self._name} on one device"):
            if self._mesh is None:
                try:
                    return action()
                except (RuntimeError, ValueError):
                    self._mesh = Mesh(np.reshape(jax.devices()[:1], [1] * len(self._axes)), self._axes)
            with jax.set_mesh(self._mesh):
                return action()


def _float_dtypes(jaxpr: Jaxpr) -> Iterator[np.dtype]:
    for equation in jaxpr.eqns:
        for var in equation.outvars:
            if hasattr(var.aval, "dtype") and jax.dtypes.issubdtype(var.aval.dtype, jnp.inexact):
                yield var.aval.dtype
        for inner in jaxprs_in_params(equation.params):
            yield from _float_dtypes(inner)
