"""Defines how a front end takes what a caller gives an open run: functions, their arguments, and batches."""

from collections.abc import Callable, Hashable
from contextlib import AbstractContextManager
from typing import Any, NamedTuple, Protocol


class Translated(NamedTuple):
    """One of the caller's functions, in JAX."""

    function: Callable[..., Any]
    """Takes the state and the arrays of `Arguments`."""
    restore: Callable[[Any], Any]
    """Turns its results into what the caller expects."""


class Arguments(NamedTuple):
    """The arguments of one call."""

    arrays: tuple[Any, ...]
    """The pytrees that the translated function takes after the state."""
    signature: Hashable
    """Everything about them that can change the program."""
    translate: Callable[[Callable[..., Any]], Translated]
    readings: Callable[[Callable[..., Any]], Hashable] | None
    """Describes what a function does at present. With None, it is traced to find that out."""
    go_on: Callable[[Callable[..., Any], Any], Any] = lambda _, result: result
    """Takes a function and its restored results. Returns the caller's result, or the `Arguments` of a further call."""


class Dialect(Protocol):
    """The form in which a job's front end takes and gives arrays."""

    def opened(self) -> AbstractContextManager[object]:
        """Returns the context that the caller's loop runs in."""

    def batch(self, given: Any, step: int) -> Any:
        """Returns a batch that the caller gives as the job's own `batch(step)` would, or raises BadInput."""

    def tensor(self, array: Any) -> Any:
        """Returns a contiguous NumPy array as the caller's kind of array, on the same memory."""

    def arguments(self, args: tuple[Any, ...], kwargs: dict[str, Any], title: str, step: int) -> Arguments:
        """Takes the arguments of a call, the name of its function, and the step that it follows."""
