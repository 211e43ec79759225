"""Splits the arguments of a call into static values and arrays, by `jax.jit`'s rules."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import wraps
from typing import Any

import jax

from meshcut import jax_compat
from meshcut.frontend.jax.jaxprs import shape_of


@dataclass(frozen=True)
class Parameters:
    """Which parameters of a function are static and which are donated, each by position and by name."""

    donated_numbers: tuple[int, ...]
    donated_names: tuple[str, ...]
    static_numbers: tuple[int, ...]
    static_names: tuple[str, ...]

    @staticmethod
    def of(function: Callable[..., Any], static_argnums: Any, static_argnames: Any, *donated: Any) -> "Parameters":
        """Takes `jax.jit`'s four arguments, and raises as it does if they do not suit the function."""
        return Parameters(*jax_compat.marked_parameters(function, (static_argnums, static_argnames), donated))


class Call:
    """The arguments of one call."""

    def __init__(self, parameters: Parameters, args: Sequence[Any], kwargs: Mapping[str, Any]) -> None:
        static = {number + len(args) if number < 0 else number for number in parameters.static_numbers}
        donated = parameters.donated_numbers  # JAX donates nothing for a negative number.
        self._static_args = {number: value for number, value in enumerate(args) if number in static}
        self._static_kwargs = {name: kwargs[name] for name in sorted(kwargs) if name in parameters.static_names}
        self.args = tuple(value for number, value in enumerate(args) if number not in static)
        self.kwargs = {name: kwargs[name] for name in sorted(kwargs) if name not in parameters.static_names}
        self.arguments = (*self.args, self.kwargs) if self.kwargs else self.args
        """The arguments that are not static, with those that were given by keyword in a dict at the end."""
        self.leaves = jax.tree.leaves(self.arguments)
        self._is_donated = [number in donated for number in range(len(args)) if number not in static]
        self._is_donated += [name in parameters.donated_names for name in self.kwargs]

    @property  # In Python 3.11 a cached property takes a global lock, which a forked child could find held.
    def signature(self) -> tuple[Any, ...]:
        """Everything about the call that can change the traced program."""
        static = [*self._static_args.items(), *self._static_kwargs.items()]
        return (
            jax.tree.structure((self.args, self.kwargs)),
            tuple((key, type(value), value) for key, value in static),
            tuple((leaf.shape, leaf.dtype, leaf.weak_type) for leaf in map(shape_of, self.leaves)),
            jax_compat.trace_settings(),
        )

    @property
    def donated(self) -> set[int]:
        """The positions of the donated arrays among `leaves`."""
        values = zip((*self.args, *self.kwargs.values()), self._is_donated, strict=True)
        flags = [is_donated for value, is_donated in values for _ in jax.tree.leaves(value)]
        return {position for position, is_donated in enumerate(flags) if is_donated}

    def bind(self, function: Callable[..., Any]) -> Callable[..., Any]:
        """Returns the function with this call's static values filled in, so that it takes `arguments`."""
        static_args, static_kwargs, has_kwargs = self._static_args, self._static_kwargs, bool(self.kwargs)

        @wraps(function)
        def bound(*arguments: Any) -> Any:
            args = list(arguments)
            kwargs = args.pop() if has_kwargs else {}
            for number, value in static_args.items():
                args.insert(number, value)
            return function(*args, **dict(sorted((kwargs | static_kwargs).items())))  # JAX sorts them all by name.

        return bound

    def shardings_of_arguments(self, in_shardings: Any) -> Any:
        """Extends shardings for the positional arguments to a pytree prefix of `arguments`."""
        prefix = tuple(in_shardings) if isinstance(in_shardings, list) else in_shardings
        if not self.kwargs:
            return prefix
        return (*prefix, None) if isinstance(prefix, tuple) else (*[prefix] * len(self.args), None)
