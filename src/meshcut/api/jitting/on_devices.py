"""The replacement for `jax.jit`, which runs a function on the devices of a `jax.sharding.Mesh`.

Calls go through `jax.jit`'s own C++ dispatcher, which recognises arguments that it has seen and launches the executable
directly. Only a new kind of call reaches Python, where it is planned, compiled and compared between processes.
"""

import functools
import operator
import threading
import types
from collections import defaultdict
from collections.abc import Callable, Hashable
from typing import Any, NamedTuple

import jax

from meshcut import jax_compat
from meshcut.api.jitting import boundary
from meshcut.api.jitting.agreement import agreed
from meshcut.api.jitting.calls import Call
from meshcut.api.jitting.specialization import Definition, Specialization
from meshcut.frontend.jaxprs import shape_of
from meshcut.report.plan import Plan

_DISPATCH: Any = property(operator.attrgetter("_dispatch"))
"""This is a `__call__` that reaches `_dispatch` with no Python frame, which would add a tenth to a small call."""


class JitFunction:
    """What `meshcut.jit` returns for a `jax.sharding.Mesh`. It is planned once for each signature of its arguments."""

    def __init__(self, definition: Definition) -> None:
        functools.update_wrapper(self, definition.function, updated=())
        self._definition = definition
        self._lock = threading.RLock()
        self.clear_cache()
        jax_compat.clear_with_jax_caches(self)

    __call__ = _DISPATCH

    def __get__(self, instance: Any, owner: Any = None) -> Any:
        return self if instance is None else types.MethodType(self, instance)

    def plan(self, /, *args: Any, **kwargs: Any) -> Plan:
        """Returns the plan for these arrays or `jax.ShapeDtypeStruct`s, and runs nothing."""
        return self.lower(*args, **kwargs).plan

    def lower(self, /, *args: Any, **kwargs: Any) -> "Lowered":
        """Plans for these arrays or `jax.ShapeDtypeStruct`s. Only a compiled plan is known to fit, so it compiles."""
        call = Call(self._definition.parameters, args, kwargs)
        with self._lock:
            mesh = self._mesh_for(call)
            specialization = self._find(call, mesh) or Specialization(self._definition, call, mesh)
            self._remember(call, specialization)
        return Lowered(specialization, call)

    def trace(self, /, *args: Any, **kwargs: Any) -> "Traced":
        """Traces the function for these arrays or `jax.ShapeDtypeStruct`s, as it is written and without planning."""
        call = Call(self._definition.parameters, args, kwargs)
        traced = jax.jit(call.bind(self._definition.function)).trace(*jax.tree.map(shape_of, call.arguments))
        return Traced(traced.jaxpr, traced.out_info, functools.partial(self.lower, *args, **kwargs))

    def eval_shape(self, /, *args: Any, **kwargs: Any) -> Any:
        """Returns the shapes and dtypes of the results, without planning."""
        call = Call(self._definition.parameters, args, kwargs)
        return jax.eval_shape(call.bind(self._definition.function), *call.arguments)

    def clear_cache(self) -> None:
        """Forgets every plan and executable. `jax.clear_caches` calls this too."""
        parameters = self._definition.parameters
        self._specializations: dict[Hashable, list[Specialization]] = defaultdict(list)
        self._dispatch = jax_compat.dispatcher(
            self._definition.name, self._on_miss, self._uncompiled, parameters.static_numbers, parameters.static_names
        )

    def _on_miss(self, /, *args: Any, **kwargs: Any) -> tuple[Any, Any]:
        call = Call(self._definition.parameters, args, kwargs)
        if not jax_compat.jit_would_execute():
            return self._inline(call), None
        with self._lock:
            mesh = self._mesh_for(call)
            specialization = self._find(call, mesh)
            if specialization is None or not specialization.is_agreed:
                specialization = _agree(mesh, lambda: specialization or Specialization(self._definition, call, mesh))
                self._remember(call, specialization)
        with jax_compat.locating_nans(self._uncompiled, *args, **kwargs):
            return specialization.run(call.leaves)

    def _uncompiled(self, /, *args: Any, **kwargs: Any) -> Any:
        return self._inline(Call(self._definition.parameters, args, kwargs))

    def _inline(self, call: Call) -> Any:
        """Calls the function as part of an outer one. As in JAX, the outermost `jit` partitions the whole program."""
        definition = self._definition
        in_shardings = call.shardings_of_arguments(definition.in_shardings)
        arguments = boundary.constrained(call.arguments, in_shardings, definition.mesh)
        results = call.bind(definition.function)(*arguments)
        return boundary.constrained(results, definition.out_shardings, definition.mesh)

    def _mesh_for(self, call: Call) -> jax.sharding.Mesh:
        definition = self._definition
        if definition.mesh is not None:
            return definition.mesh
        return boundary.find_mesh((definition.in_shardings, definition.out_shardings), call.leaves)

    def _find(self, call: Call, mesh: jax.sharding.Mesh) -> Specialization | None:
        return next((each for each in self._specializations[mesh, call.signature] if each.serves(call.leaves)), None)

    def _remember(self, call: Call, specialization: Specialization) -> None:
        known = self._specializations[specialization.mesh, call.signature]
        # Reading `plan` builds it. That raises if it does not fit, and the specialization is then not kept.
        if specialization.plan and specialization not in known:
            known.append(specialization)


class Traced(NamedTuple):
    """The counterpart of `jax.stages.Traced`."""

    jaxpr: Any
    out_info: Any
    lower: Callable[[], "Lowered"]


class Lowered:
    """The counterpart of `jax.stages.Lowered`, to which it passes on `as_text`, `cost_analysis` and so on."""

    def __init__(self, specialization: Specialization, call: Call) -> None:
        self.plan = specialization.plan
        self._specialization = specialization
        self._shapes = jax.tree.map(shape_of, (call.args, call.kwargs))

    def compile(self) -> "Compiled":
        """Returns the executable, which planning has already compiled."""
        return Compiled(self._specialization, self._shapes)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._specialization.loaded.lowered, name)


class Compiled:
    """The counterpart of `jax.stages.Compiled`, to which it passes on `memory_analysis`, `as_text` and so on.

    It is called without the static arguments.
    """

    def __init__(self, specialization: Specialization, shapes: Any) -> None:
        self.plan = specialization.plan
        self._specialization = specialization
        self._structure: Any = jax.tree.structure(shapes)
        self.input_shardings = jax.tree.unflatten(self._structure, specialization.loaded.in_shardings)
        self._dispatch = jax_compat.dispatcher(self.plan.title, self._on_miss, self._without_shortcut)

    __call__ = _DISPATCH

    def __getattr__(self, name: str) -> Any:
        return getattr(self._specialization.loaded.compiled, name)

    def _on_miss(self, /, *args: Any, **kwargs: Any) -> tuple[Any, Any]:
        leaves, structure = jax.tree.flatten((args, kwargs))
        if self._structure != structure:
            raise TypeError(f"{self.plan.title} was compiled for {self._structure}, and was called with {structure}.")
        if not self._specialization.is_agreed:
            _agree(self._specialization.mesh, lambda: self._specialization)
        with jax_compat.locating_nans(None):
            return self._specialization.run(leaves)

    def _without_shortcut(self, /, *args: Any, **kwargs: Any) -> Any:
        return self._on_miss(*args, **kwargs)[0]


def _agree(mesh: jax.sharding.Mesh, trace: Callable[[], Specialization]) -> Specialization:
    """Compares the program between processes before it is planned, and the plan before it runs.

    The first comparison gives the better message, and comes before XLA's GPU autotuner, which waits for every process.
    """
    specialization = agreed(mesh, "the function that meshcut.jit is to run", trace, Specialization.describe)
    agreed(mesh, "the plan", lambda: specialization.plan, lambda plan: f"{plan.title} with plan {plan.plan_hash}")
    specialization.is_agreed = True
    return specialization
