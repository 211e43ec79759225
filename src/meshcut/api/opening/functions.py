"""Keeps the functions that a caller has called on an open run.

A function may read anything, so it is traced at each call, and is new if its graph is. One under `jax.jit` has declared
that only its arguments count, and is traced once for each signature.
"""

import secrets
from collections.abc import Callable, Hashable
from functools import cache, partial
from typing import Any, NamedTuple

import jax
import numpy as np

from meshcut.api.jitting.on_workers import restored_result
from meshcut.backends.effects import Effect, Transcript, count_arrays
from meshcut.errors import BadInput, DoesNotFit
from meshcut.frontend.function import TracedFunction
from meshcut.frontend.trace import trace_on_state
from meshcut.jax_compat import trace_settings
from meshcut.job.calls import Arguments
from meshcut.runtime.launch.additions import PlanAdditions

MOST_KEPT = 256
"""This is more than a worker holds, so no worker has a function that is forgotten here."""


class Function(NamedTuple):
    """A certified function."""

    name: str
    """The name of its addition."""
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

    def __init__(self, additions: PlanAdditions) -> None:
        self._additions = additions
        self._known: dict[Hashable, tuple[Function, object]] = {}
        self._names: dict[Hashable, str] = {}
        """The name of the addition for each graph."""
        self._latest: dict[Hashable, tuple[str, str]] = {}

    def begin_call(self, function: Callable[..., Any], arguments: Arguments) -> str | None:
        """Comes before `find`. Returns the addition that served both of the last two calls like this one, if any."""
        if len(self._known) > MOST_KEPT:  # This comes first, so that no addition is forgotten while it is called.
            self._forget(self._known.pop(next(iter(self._known)))[0].name)
        earlier, latest = self._latest.get((_code_of(function), arguments.signature), (None, None))
        return latest if latest and earlier == latest and self._additions.encoded(latest) else None

    def find(self, function: Callable[..., Any], arguments: Arguments, steps_done: int) -> Function:
        """Returns a function for these arguments and the state after so many steps. It may raise DoesNotFit."""
        with self._additions.tracing():
            states, first_repeated = self._additions.reshaper.states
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
            key = call, _graph_of(traced), jax.tree.structure(traced.result_shapes)
        found = self._known.pop(key)[0] if key in self._known else None
        if not (found and self._additions.encoded(found.name)):
            traced, restore = trace()
            found = Function(self._certify(traced, title_of(function)), traced.result_shapes, restore, traced.effects)
        self._known[key] = found, function  # While it is held here, no other function can have its `id`.
        alike = _code_of(function), arguments.signature
        self._latest[alike] = self._latest.pop(alike, ("", ""))[1], found.name
        if len(self._latest) > MOST_KEPT:
            del self._latest[next(iter(self._latest))]
        return found

    def _certify(self, traced: TracedFunction, title: str) -> str:
        """Returns the name of a graph's addition, after compiling it if need be. No other command has that name."""
        name = self._names.get(graph := _graph_of(traced)) or f"call/{secrets.token_hex(8)}"
        if not self._additions.encoded(name):
            try:
                self._additions.add(name, traced, title)
            except DoesNotFit as error:
                raise DoesNotFit(f"{error}\nThe run goes on.") from None
        self._names[graph] = name
        return name

    def _forget(self, name: str) -> None:
        if all(each.name != name for each, _ in self._known.values()):
            self._names = {graph: each for graph, each in self._names.items() if each != name}
            self._additions.forget(name)

    def _trace(
        self, function: Callable[..., Any], arguments: Arguments, state: Any
    ) -> tuple[TracedFunction, Callable[[Any], Any]]:
        """Returns a function's graph, and what turns its results into the caller's."""
        additions = self._additions
        mesh, platform = additions.job.mesh, additions.bundle.target.platform
        with additions.tracing():
            in_jax, restore = arguments.translate(function)
            given, is_free = (state, *arguments.arrays), additions.options.ignore_constraints
            return trace_on_state(in_jax, title_of(function), given, mesh, is_free, platform), restore


def _graph_of(traced: TracedFunction) -> Hashable:
    """Returns what two functions have in common only if one addition can serve both."""
    leaves = tuple((leaf.name, leaf.type) for leaf in (*traced.inputs, *traced.outputs))
    return traced.fingerprint.digest, leaves, repr(traced.effects)


def title_of(function: Callable[..., Any]) -> str:
    """Returns a name for a function that is the same in every process."""
    return getattr(function.func if isinstance(function, partial) else function, "__name__", "the function")


def _code_of(function: Callable[..., Any]) -> Hashable:
    return getattr(function, "__code__", None) or _identity(function)


def _identity(function: Callable[..., Any]) -> Hashable:
    try:
        hash(function)
    except TypeError:
        return id(function)
    return function
