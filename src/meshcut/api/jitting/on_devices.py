"""The replacement for `jax.jit`, which runs a function on the devices of a `jax.sharding.Mesh`.

Calls go through `jax.jit`'s own C++ dispatcher, which recognises arguments that it has seen and launches the executable
directly. Only a new kind of call reaches Python, where it is planned, compiled and compared between processes.
A call that communicates with other processes always reaches Python, because it is always compared.
"""

import functools
import operator
import sys
import threading
import types
from collections import defaultdict
from collections.abc import Callable, Hashable, Mapping, Sequence
from concurrent.futures import Future
from typing import Any

import jax

from meshcut import jax_compat
from meshcut.api.jitting import boundary, host_arrays
from meshcut.api.jitting.agreement import agreed
from meshcut.api.jitting.calls import Call
from meshcut.api.jitting.specialization import Definition, Specialization
from meshcut.backends.jax.in_process import platform_of
from meshcut.errors import BadInput
from meshcut.report.plan import Plan

_DISPATCH: Any = property(operator.attrgetter("_dispatch"))
"""This is a `__call__` that reaches `_dispatch` with no Python frame, which would add a tenth to a small call."""


class JitFunction:
    """What `meshcut.jit` returns for a `jax.sharding.Mesh`. It is planned once for each signature of its arguments."""

    def __init__(self, definition: Definition) -> None:
        functools.update_wrapper(self, definition.function, updated=())
        self._definition, self._fun = definition, definition.function
        self._lock = threading.RLock()
        self.clear_cache()
        jax_compat.clear_with_jax_caches(self)

    __call__ = _DISPATCH

    def __get__(self, instance: Any, owner: Any = None) -> Any:
        return self if instance is None else types.MethodType(self, instance)

    def __reduce__(self) -> tuple[Any, ...]:
        return JitFunction, (self._definition,)

    def __repr__(self) -> str:
        return f"<meshcut.jit of {self._fun!r}>"

    def plan(self, /, *args: Any, **kwargs: Any) -> Plan:
        """Returns the plan for these arrays or `jax.ShapeDtypeStruct`s, and runs nothing."""
        call = Call(self._definition.parameters, args, kwargs)
        with self._lock:
            return self._specialized(call).plan

    def lower(self, /, *args: Any, **kwargs: Any) -> "Lowered":
        """Plans for these arrays or `jax.ShapeDtypeStruct`s. Only a compiled plan is known to fit, so it compiles."""
        call = Call(self._definition.parameters, args, kwargs)
        with self._lock:
            return Lowered(self._specialized(call), call)

    def trace(self, /, *args: Any, **kwargs: Any) -> "Traced":
        """Traces the function for these arrays or `jax.ShapeDtypeStruct`s, as it is written and without planning."""
        parameters = self._definition.parameters
        plain = jax.jit(
            self._definition.function,
            static_argnums=parameters.static_numbers,
            static_argnames=parameters.static_names,
            donate_argnums=parameters.donated_numbers,
            donate_argnames=parameters.donated_names,
        )
        traced, call = plain.trace(*args, **kwargs), Call(parameters, args, kwargs)
        with self._lock:  # Settings and closed-over values may have changed by the time of `lower`.
            return Traced(traced, functools.partial(Lowered, self._specialized(call), call))

    def eval_shape(self, /, *args: Any, **kwargs: Any) -> Any:
        """Returns the shapes and dtypes of the results, without planning."""
        call = Call(self._definition.parameters, args, kwargs)
        return jax.eval_shape(call.bind(self._definition.function), *call.arguments)

    def clear_cache(self) -> None:
        """Forgets every plan and executable. `jax.clear_caches` calls this too."""
        parameters = self._definition.parameters
        self._specializations: dict[Hashable, list[Specialization]] = defaultdict(list)
        self._nested = jax.jit(
            functools.wraps(self._fun, updated=())(functools.partial(self._uncompiled)),
            static_argnums=parameters.static_numbers,
            static_argnames=parameters.static_names,
        )
        """This serves under a transformation. As in JAX, the function is given tracers, and never NumPy arrays."""
        self._dispatch = jax_compat.dispatcher(
            self._definition.name, self._on_miss, self._uncompiled, parameters.static_numbers, parameters.static_names
        )

    _clear_cache = clear_cache

    def _cache_size(self) -> int:
        """Returns the number of plans. Trainers read this of `jax.jit`, to notice that a step is compiled again."""
        return sum(each.is_built for known in self._specializations.values() for each in known)

    def _on_miss(self, /, *args: Any, **kwargs: Any) -> tuple[Any, Any]:
        if not jax_compat.jit_would_execute():
            _define_jet_rules()
            if jax.distributed.is_initialized():
                return self._nested_and_guarded(Call(self._definition.parameters, args, kwargs)), None
            return self._nested(*args, **kwargs), None
        call = Call(self._definition.parameters, args, kwargs)
        with self._lock:
            mesh = self._mesh_for(call)
            specialization = self._find(call, mesh)
            if specialization is None or specialization.needs_agreement(call.leaves):
                specialization = _agree(mesh, lambda: self._specialized(call), call.leaves)
            if mesh.is_multi_process:
                specialization.refuse_split_host_arrays(call.leaves)
        with jax_compat.locating_nans(self._uncompiled, *args, **kwargs):
            return specialization.run(call.leaves)

    def _nested_and_guarded(self, call: Call) -> Any:
        """Makes a call under a transformation, and refuses a split NumPy argument, tangent or cotangent."""
        definition = self._definition
        guarded = functools.partial(host_arrays.guarded, definition.name, mesh=definition.mesh)
        arguments = guarded(call.arguments, call.shardings_of_arguments(definition.in_shardings))
        return guarded(call.bind(self._nested)(*arguments), definition.out_shardings)

    def _uncompiled(self, /, *args: Any, **kwargs: Any) -> Any:
        """Calls the function as part of an outer one. As in JAX, the outermost `jit` partitions the whole program."""
        definition, call = self._definition, Call(self._definition.parameters, args, kwargs)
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

    def _specialized(self, call: Call) -> Specialization:
        """Returns the specialization for a call, and traces the function if there is none yet."""
        mesh = self._mesh_for(call)
        if (specialization := self._find(call, mesh)) is None:
            specialization = Specialization(self._definition, call, mesh)
            self._specializations[mesh, call.signature].append(specialization)
        return specialization


class Traced:
    """The counterpart of `jax.stages.Traced`, to which it passes on `jaxpr`, `out_info` and so on."""

    def __init__(self, traced: jax.stages.Traced, lower: Callable[[], "Lowered"]) -> None:
        self._traced, self._lower = traced, lower

    def lower(self, *, lowering_platforms: Sequence[str] | None = None) -> "Lowered":
        """Plans the function for the devices of its mesh."""
        lowered = self._lower()
        platform = platform_of(lowered._specialization.mesh)
        if set(lowering_platforms or ()) - {platform}:
            raise BadInput(
                f"meshcut.jit lowers for its mesh, which is on {platform}, and not for {lowering_platforms}. "
                "Make the mesh from jax.experimental.topologies."
            )
        return lowered

    def __getattr__(self, name: str) -> Any:
        return getattr(self._traced, name)


class _Stage:
    """Describes the arguments as the caller passes them. The executable itself takes only their leaves."""

    def __init__(self, specialization: Specialization, in_tree: Any) -> None:
        self.plan, self.in_tree = specialization.plan, in_tree
        self._specialization = specialization

    @property
    def args_info(self) -> Any:
        return self.in_tree.unflatten(self._specialization.loaded.lowered.args_info[0])

    @property
    def in_avals(self) -> Any:
        return self.in_tree.unflatten(self._specialization.loaded.lowered.in_avals[0])


class Lowered(_Stage):
    """The counterpart of `jax.stages.Lowered`, to which it passes on `as_text`, `cost_analysis` and so on."""

    def __init__(self, specialization: Specialization, call: Call) -> None:
        super().__init__(specialization, jax.tree.structure((call.args, call.kwargs)))
        if specialization.mesh.is_multi_process:
            specialization.refuse_split_host_arrays(call.leaves)

    def compile(
        self, compiler_options: Mapping[str, Any] | None = None, *, device_assignment: Sequence[Any] | None = None
    ) -> "Compiled":
        """Returns the executable, which planning has already compiled.

        Further options can change the memory that it needs, so with those the function is planned again.
        """
        specialization = self._specialization
        if device_assignment is not None and list(device_assignment) != list(specialization.mesh.devices.flat):
            raise BadInput("device_assignment differs from the devices of the mesh. Give meshcut.jit a mesh of those.")
        return Compiled(specialization.with_options(compiler_options or {}), self.in_tree)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._specialization.loaded.lowered, name)


class Compiled(_Stage):
    """The counterpart of `jax.stages.Compiled`, to which it passes on `memory_analysis`, `as_text` and so on.

    It is called without the static arguments.
    """

    def __init__(self, specialization: Specialization, in_tree: Any) -> None:
        super().__init__(specialization, in_tree)
        self.input_shardings = in_tree.unflatten(specialization.loaded.in_shardings)
        self._dispatch = jax_compat.dispatcher(self.plan.title, self._on_miss, self._without_shortcut)

    __call__ = _DISPATCH

    @property
    def input_formats(self) -> Any:
        return self.in_tree.unflatten(self._specialization.loaded.compiled.input_formats[0])

    def __getattr__(self, name: str) -> Any:
        return getattr(self._specialization.loaded.compiled, name)

    def _on_miss(self, /, *args: Any, **kwargs: Any) -> tuple[Any, Any]:
        leaves, structure = jax.tree.flatten((args, kwargs))
        if self.in_tree != structure:
            raise TypeError(f"{self.plan.title} was compiled for {self.in_tree}, and was called with {structure}.")
        if self._specialization.needs_agreement(leaves):
            _agree(self._specialization.mesh, lambda: self._specialization, leaves, may_split=True)
        with jax_compat.locating_nans(None):
            return self._specialization.run(leaves)

    def _without_shortcut(self, /, *args: Any, **kwargs: Any) -> Any:
        return self._on_miss(*args, **kwargs)[0]


def _define_jet_rules() -> None:
    """Lets `jax.experimental.jet`, if it is in use, pass through the two identities that stand for shardings."""
    if jet := sys.modules.get("jax.experimental.jet"):
        for primitive in {jax.lax.sharding_constraint_p, host_arrays.global_array_p} - jet.jet_rules.keys():
            jet.deflinear(primitive)


def _agree(
    mesh: jax.sharding.Mesh, trace: Callable[[], Specialization], leaves: Sequence[Any], may_split: bool = False
) -> Specialization:
    """Compares the program between processes before it is planned, and the plan before it runs.

    The first comparison gives the better message, and comes before XLA's GPU autotuner, which waits for every process.
    A plan with collectives is compared at every call, since a process that ran it alone would wait in them for ever.
    So are the arrays that each process holds for itself, since the plan may read a different part of each.
    """
    traced = Future[Specialization]()
    try:
        traced.set_result(trace())
    except Exception as error:
        traced.set_exception(error)
    else:
        if not traced.result().needs_agreement(leaves):
            return traced.result()
    specialization = agreed(
        mesh, "the function that meshcut.jit is to run", traced.result, lambda each: each.description
    )

    def checked_plan() -> str:
        if not may_split:
            specialization.refuse_split_host_arrays(leaves)
        plan, own = specialization.plan, map(host_arrays.contents, host_arrays.process_local(leaves))
        return ", argument ".join([f"{plan.title} with plan {plan.plan_hash}", *own])

    agreed(mesh, "the plan, or the arguments that each holds for itself", checked_plan, str)
    specialization.note_agreement()
    return specialization
