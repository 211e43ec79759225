"""Runs a plain function, as opposed to a training job, on a mesh of worker processes."""

import dataclasses
import weakref
from collections.abc import Callable, Hashable
from typing import TYPE_CHECKING, Any, Self

import jax
import msgspec
import numpy as np

from meshcut.api.plan_options import PlanOptions, compiler_options
from meshcut.compiler import Compiled, compile_function
from meshcut.frontend.jaxprs import shape_of, weakly_typed
from meshcut.ir import ArrayType
from meshcut.ir.keys import from_stored, to_stored
from meshcut.ir.settings import own_settings
from meshcut.jax_compat import check_for_nans, clear_with_jax_caches, locating_nans, trace_settings
from meshcut.report.plan import Plan

if TYPE_CHECKING:
    from meshcut.runtime import LocalPool

MESSAGE_COPIES = 3
"""A block that travels to or from a worker may be held as bytes, as an encoded message and as a frame at once."""


class PartitionedFunction:
    """What `meshcut.jit` returns for a dict of axis sizes. It is compiled once for each signature of its arguments.

    Its workers start at the first call. They stay until `close`, the end of a `with` block, or garbage collection.
    """

    def __init__(
        self,
        function: Callable[..., Any],
        mesh: dict[str, int],
        in_shardings: Any,
        out_shardings: Any,
        options: PlanOptions,
    ):
        self._function, self._mesh, self._options = function, mesh, compiler_options(options)
        self._shardings = (in_shardings, out_shardings)
        self._plans: dict[Hashable, Plan] = {}
        clear_with_jax_caches(self)
        self._workers: LocalPool | None = None
        self._loaded: Plan | None = None

    def plan(self, *arguments: Any) -> Plan:
        """Returns the plan for these arrays or `jax.ShapeDtypeStruct`s, and runs nothing."""
        leaves, structure = jax.tree.flatten(jax.tree.map(shape_of, arguments))
        key = (structure, trace_settings(), *((leaf.shape, leaf.dtype, leaf.weak_type) for leaf in leaves))
        if key not in self._plans:
            compiled = compile_function(self._function, arguments, self._mesh, *self._shardings, self._options)
            self._plans[key] = Plan(_with_messages(compiled), getattr(self._function, "__name__", "function"))
        return self._plans[key]

    def __call__(self, *arguments: Any) -> Any:
        """Splits whole arrays among the workers, runs the function, and returns whole arrays."""
        from meshcut.runtime import LocalPool  # Planning alone should not pay for this import.

        plan = self.plan(*arguments)
        if self._workers is None:
            self._workers, self._loaded = LocalPool(self._options.engine), None
            weakref.finalize(self, self._workers.close)
        if self._loaded is not plan:
            self._workers.load(plan.compiled.bundle)
            self._loaded = plan
        function, leaves = plan.compiled.main.function, plan.compiled.bundle.functions["call"].inputs
        shapes, structure = jax.tree.flatten(function.result_shapes)
        with own_settings(function.settings):
            inputs = [
                np.asarray(to_stored(given), leaf.dtype)
                for given, leaf in zip(jax.tree.leaves(arguments), leaves, strict=True)
            ]
            results = list(map(_result, self._workers.call(inputs), shapes))
        with locating_nans(self._function, *arguments):
            check_for_nans(plan.title, results)
        return jax.tree.unflatten(structure, results)

    def clear_cache(self) -> None:
        """Forgets every plan. `jax.clear_caches` calls this too."""
        self._plans.clear()

    def close(self) -> None:
        """Stops the workers. Another call would start new ones."""
        if self._workers:
            self._workers.close()
        self._workers = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _with_messages(compiled: Compiled) -> Compiled:
    """Adds to `process_bytes` the messages in which a worker gets its arguments and returns its results."""
    bundle, call = compiled.bundle, compiled.bundle.functions["call"]
    message_bytes = MESSAGE_COPIES * sum(leaf.block_bytes for leaf in (*call.inputs, *call.outputs))
    bundle = msgspec.structs.replace(bundle, process_bytes=bundle.process_bytes + message_bytes)
    return dataclasses.replace(compiled, bundle=bundle)


def _result(data: np.ndarray, shape: jax.ShapeDtypeStruct) -> Any:
    """Returns a NumPy array, or a JAX array for a typed key or a weak type, which NumPy cannot represent."""
    if shape.weak_type:
        return weakly_typed(data)
    return from_stored(data, ArrayType(shape.shape, shape.dtype))
