"""Runs a plain function, as opposed to a training job, on a mesh of worker processes."""

import contextlib
import functools
import os
import threading
import types
import weakref
from collections.abc import Callable, Hashable
from typing import TYPE_CHECKING, Any, Self

import jax
import numpy as np

from meshcut.api.jitting.calls import Call, Parameters
from meshcut.api.plan_options import PlanOptions, compiler_options
from meshcut.compiler import compile_function
from meshcut.errors import BadInput
from meshcut.frontend.jax.jaxprs import weakly_typed
from meshcut.ir import ArrayType
from meshcut.ir.keys import from_stored, to_stored
from meshcut.ir.settings import own_settings
from meshcut.jax_compat import check_for_nans, clear_with_jax_caches, locating_nans
from meshcut.report.plan import Plan

if TYPE_CHECKING:
    from meshcut.runtime import LocalPool


class _PerProcess:
    """What a function must not share with a forked child: its workers, and locks that another thread may have held."""

    def __init__(self) -> None:
        self.planning = threading.RLock()
        self.starting = threading.Lock()
        self.workers: LocalPool | None = None

    def started(self, engine: str) -> "LocalPool":
        from meshcut.runtime import LocalPool  # Planning alone should not pay for this import.

        with self.starting:
            self.workers = self.workers or LocalPool(engine)
            return self.workers

    def close(self) -> None:
        with self.starting:
            workers, self.workers = self.workers, None
        if workers:
            workers.close()


class PartitionedFunction:
    """What `meshcut.jit` returns for a dict of axis sizes. It is compiled once for each signature of its arguments.

    Its workers start at the first call. They stay until `close`, the end of a `with` block, or garbage collection.
    Any thread may call it, and the calls take turns. A forked child starts workers of its own.
    """

    def __init__(
        self,
        function: Callable[..., Any],
        parameters: Parameters,
        mesh: dict[str, int],
        in_shardings: Any,
        out_shardings: Any,
        options: PlanOptions,
    ):
        functools.update_wrapper(self, function, updated=())
        self._function, self._parameters, self._mesh = function, parameters, mesh
        self._in_shardings, self._out_shardings, self._options = in_shardings, out_shardings, compiler_options(options)
        self._plans: dict[Hashable, Plan] = {}
        clear_with_jax_caches(self)
        self._by_process: dict[int, _PerProcess] = {}
        weakref.finalize(self, _close_own, self._by_process)

    def __get__(self, instance: Any, owner: Any = None) -> Any:
        return self if instance is None else types.MethodType(self, instance)

    def plan(self, /, *args: Any, **kwargs: Any) -> Plan:
        """Returns the plan for these arrays or `jax.ShapeDtypeStruct`s, and runs nothing."""
        return self._plan(Call(self._parameters, args, kwargs))

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        """Splits whole arrays among the workers, runs the function, and returns whole arrays."""
        call = Call(self._parameters, args, kwargs)
        if any(isinstance(leaf, jax.core.Tracer) for leaf in call.leaves):
            raise BadInput(
                "A function that runs on workers was called under a transformation such as jax.grad or jax.jit. "
                "Transform it first, as in meshcut.jit(jax.grad(f), ...)."
            )
        plan = self._plan(call)
        function, leaves = plan.compiled.main.function, plan.compiled.bundle.functions["call"].inputs
        shapes, structure = jax.tree.flatten(function.result_shapes)
        with own_settings(function.settings):
            inputs = [np.asarray(to_stored(given), leaf.dtype) for given, leaf in zip(call.leaves, leaves, strict=True)]
            results = list(map(restored_result, self._run(plan, inputs), shapes))
        with locating_nans(self._function, *args, **kwargs):
            check_for_nans(plan.title, results)
        return jax.tree.unflatten(structure, results)

    def clear_cache(self) -> None:
        """Forgets every plan. `jax.clear_caches` calls this too."""
        self._plans.clear()

    def close(self) -> None:
        """Stops the workers, once the calls that they have begun are over. Another call would start new ones."""
        _close_own(self._by_process)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def _own(self) -> _PerProcess:
        return self._by_process.setdefault(os.getpid(), _PerProcess())

    def _plan(self, call: Call) -> Plan:
        if plan := self._plans.get(signature := call.signature):
            return plan
        with self._own.planning:
            if not (plan := self._plans.get(signature)):
                shardings = call.shardings_of_arguments(self._in_shardings), self._out_shardings
                function = call.bind(self._function)
                compiled = compile_function(function, call.arguments, self._mesh, *shardings, self._options)
                plan = self._plans[signature] = Plan(compiled, getattr(self._function, "__name__", "function"))
        return plan

    def _run(self, plan: Plan, inputs: list[np.ndarray]) -> list[np.ndarray]:
        from meshcut.runtime.launch.local_pool import PoolClosed

        while True:
            with contextlib.suppress(PoolClosed):  # Another thread has just called `close`.
                return self._own.started(self._options.engine).run(plan.compiled.bundle, inputs)


def _close_own(by_process: dict[int, _PerProcess]) -> None:
    if own := by_process.get(os.getpid()):
        own.close()


def restored_result(data: np.ndarray, shape: jax.ShapeDtypeStruct) -> Any:
    """Returns a NumPy array, or a JAX array for a typed key or a weak type, which NumPy cannot represent."""
    if shape.weak_type:
        return weakly_typed(data)
    return from_stored(data, ArrayType(shape.shape, shape.dtype))
