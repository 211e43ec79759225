"""A job on one device: plain `jax.jit` of the user's own functions. None of Meshcut's compiler is involved."""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from typing import Any
from unittest import mock

import jax
import jax.numpy as jnp
import numpy as np
from jax.extend.core import jaxprs_in_params
from jax.extend.core.primitives import sharding_constraint_p

from meshcut.ir import ArrayType
from meshcut.ir.keys import from_stored, to_stored
from meshcut.job import Job, user_code


class Reference:
    """Its functions are those of a bundle: they take and return flat lists of NumPy arrays, with keys as key data."""

    def __init__(self, job: Job):
        self._axes = list(job.mesh)
        self._functions: dict[str, Callable[..., Any]] = {}
        self.float_dtypes: dict[str, set[np.dtype]] = {}
        """Those that each function computes with."""
        with _constraints_stripped():
            key = jax.eval_shape(jax.random.key, 0)
            state = self._add("init", job.init, key)
            self._add("step", job.step, state, _shapes(job.batch(0)))
            if job.evaluate and job.eval_batch:
                self._add("evaluate", job.evaluate, state, _shapes(job.eval_batch(0)))

    def call(self, inputs: Sequence[np.ndarray], function: str) -> list[np.ndarray]:
        with user_code(f"running {function} on one device"):
            return jax.device_get(self._functions[function](*inputs))

    def _add(self, name: str, function: Callable[..., Any], *arguments: Any) -> Any:
        leaves, structure = jax.tree.flatten(arguments)
        result_shapes = []

        def flat(*stored: jax.Array) -> list[jax.Array]:
            typed = [
                from_stored(data, ArrayType(leaf.shape, leaf.dtype)) for data, leaf in zip(stored, leaves, strict=True)
            ]
            results = function(*jax.tree.unflatten(structure, typed))
            result_shapes.append(_shapes(results))
            return [to_stored(result) for result in jax.tree.leaves(results)]

        with user_code(f"compiling {name} for one device"):
            traced, compiled = self._compile(flat, [jax.eval_shape(to_stored, leaf) for leaf in leaves])
        self._functions[name], self.float_dtypes[name] = compiled, set(_float_dtypes(traced.jaxpr.jaxpr))
        return result_shapes[-1]

    def _compile(self, function: Callable[..., Any], shapes: list[Any]) -> tuple[Any, Any]:
        def attempt() -> tuple[Any, Any]:
            traced = jax.jit(function).trace(*shapes)
            return traced, traced.lower().compile()

        try:
            return attempt()
        except (RuntimeError, ValueError) as error:
            if "mesh" not in str(error).lower():
                raise
        # A constraint that names axes needs a mesh that has them, even though it then does nothing.
        with jax.set_mesh(jax.sharding.Mesh(np.reshape(jax.devices()[:1], [1] * len(self._axes)), self._axes)):
            return attempt()


@contextlib.contextmanager
def _constraints_stripped() -> Iterator[None]:
    """JAX caches what it has traced, and traces with and without the constraints must not be mixed up."""
    jax.clear_caches()
    try:
        with mock.patch.object(sharding_constraint_p, "bind", lambda x, **_: x):
            yield
    finally:
        jax.clear_caches()


def _shapes(tree: Any) -> Any:
    def shape(leaf: Any) -> jax.ShapeDtypeStruct:
        aval = jax.typeof(leaf if isinstance(leaf, jax.Array) or np.isscalar(leaf) else np.asarray(leaf))
        return jax.ShapeDtypeStruct(aval.shape, aval.dtype, weak_type=aval.weak_type)

    return jax.tree.map(shape, tree)


def _float_dtypes(jaxpr: Any) -> Iterator[np.dtype]:
    for equation in jaxpr.eqns:
        for var in equation.outvars:
            if hasattr(var.aval, "dtype") and jax.dtypes.issubdtype(var.aval.dtype, jnp.inexact):
                yield var.aval.dtype
        for inner in jaxprs_in_params(equation.params):
            yield from _float_dtypes(inner)
