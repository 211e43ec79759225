"""Keeps the functions that a caller has called on an open run.

A function may read anything, so it is traced at each call, and is new if its graph is. One under `jax.jit` has declared
that only its arguments count, and is traced once for each signature.
"""

from collections.abc import Callable, Hashable
from functools import cache, cached_property, partial
from typing import Any, NamedTuple

import jax
import numpy as np

from meshcut.api.jitting.on_workers import restored_result
from meshcut.backends.effects import Effect, Transcript, count_arrays
from meshcut.compiler import Compiled
from meshcut.compiler.calls import MOST_KEPT, CallableBundle
from meshcut.errors import BadInput
from meshcut.frontend.function import TracedFunction
from meshcut.frontend.jax.jaxprs import make_jaxpr, shape_of
from meshcut.frontend.jax.signatures import same_signature
from meshcut.frontend.trace import trace_on_state
from meshcut.jax_compat import trace_settings
from meshcut.job import Job, as_target
from meshcut.job.calls import Arguments
from meshcut.job.target_devices import on_host


class Function(NamedTuple):
    """A certified function."""

    name: str
    """Its name in the bundle."""
    result_shapes: Any
    restore: Callable[[Any], Any]
    effects: tuple[Effect, ...] = ()
    """Its prints appear in the caller, and a check that fails raises there."""

    def results(self, arrays: list[np.ndarray]) -> Any:
        """Returns the workers' flat results as the caller's function would."""
        count, said = len(arrays) - count_arrays(self.effects), Transcript()
        said.add(self.effects, arrays[count:])
        for text in said.prints:
            print(text)
        if said.failed_check:
            raise BadInput(f"A check failed in this call: {said.failed_check}")
        return self.restore(as_pytree(self.result_shapes, arrays[:count]))


def as_pytree(shapes: Any, arrays: list[np.ndarray]) -> Any:
    """Puts flat results together, given their pytree of `ShapeDtypeStruct`s."""
    leaves, structure = jax.tree.flatten(shapes)
    return jax.tree.unflatten(structure, list(map(restored_result, arrays, leaves)))


class Functions:
    """Traces and certifies a caller's functions."""

    def __init__(self, job: Job, compiled: Compiled, ignores_constraints: bool, has_stand_ins: bool) -> None:
        self.bundle = CallableBundle(compiled, has_stand_ins)
        self._job, self._target, self._ignores_constraints = job, compiled.bundle.target, ignores_constraints
        self._shapes = compiled.result_shapes
        self._known: dict[Hashable, tuple[Function, object]] = {}

    def find(self, function: Callable[..., Any], arguments: Arguments, steps_done: int) -> Function:
        """Returns a function for these arguments and the state after so many steps. It may raise DoesNotFit."""
        states, first_repeated = self._states
        age = min(steps_done, first_repeated + (steps_done - first_repeated) % (len(states) - first_repeated))
        trace = cache(partial(self._trace, function, arguments, states[age]))
        call = arguments.signature, age, trace_settings()
        key: Hashable
        if arguments.readings:
            key = call, _identity(function), arguments.readings(function)
        elif isinstance(function, jax.stages.Wrapped):
            key = call, _identity(function)
        else:
            traced = trace()[0]
            key = call, traced.fingerprint.digest, jax.tree.structure(traced.result_shapes), repr(traced.effects)
        found = self._known.pop(key)[0] if key in self._known else None
        if not (found and found.name in self.bundle):
            traced, restore = trace()
            with on_host():
                name = self.bundle.certify(traced, title_of(function))
            found = Function(name, traced.result_shapes, restore, traced.effects)
        self._known[key] = found, function  # While it is held here, no other function can have its `id`.
        if len(self._known) > MOST_KEPT:
            del self._known[next(iter(self._known))]
        self.bundle.note_use(found.name)
        return found

    def _trace(
        self, function: Callable[..., Any], arguments: Arguments, state: Any
    ) -> tuple[TracedFunction, Callable[[Any], Any]]:
        """Returns a function's graph, and what turns its results into the caller's."""
        title, platform = title_of(function), self._target.platform
        with on_host(), as_target(self._target.accelerator):
            in_jax, restore = arguments.translate(function)
            given = state, *arguments.arrays
            return trace_on_state(in_jax, title, given, self._job.mesh, self._ignores_constraints, platform), restore

    @cached_property
    def _states(self) -> tuple[list[Any], int]:
        """The signatures that the state takes from step 0 on, and the position of the one that follows the last.

        A step may change a leaf's weak type or a static field, and a function must see what it would on one device.
        """
        job, states, state = self._job, [self._shapes["init"]], self._shapes["step"][0]
        while not (known := [at for at, each in enumerate(states) if same_signature(each, state)]):
            states.append(state)
            with on_host(), as_target(self._target.accelerator):
                batch = jax.tree.map(shape_of, job.batch(0) if job.batch_shapes is None else job.batch_shapes)
                state = make_jaxpr(job.step, [state, batch], job.mesh, "step").result[0]
        return states, known[0]


def title_of(function: Callable[..., Any]) -> str:
    """Returns a name for a function that is the same in every process."""
    return getattr(function.func if isinstance(function, partial) else function, "__name__", "the function")


def _identity(function: Callable[..., Any]) -> Hashable:
    try:
        hash(function)
    except TypeError:
        return id(function)
    return function
