"""Lets reports see each plan that the compiler is about to build.

It is apart from the compiler, so that `meshcut train` can start its other processes before it imports JAX.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

Watcher = Callable[[Any, int | None], None]
"""Takes the compiler's `PlannedFunction`, and the cap in bytes."""

_watchers = ContextVar[tuple[Watcher, ...]]("watchers", default=())


@contextmanager
def watching_builds(watcher: Watcher) -> Iterator[None]:
    """Calls a function with each plan and its cap just before XLA compiles it. The plan may yet be turned down."""
    token = _watchers.set((*_watchers.get(), watcher))
    try:
        yield
    finally:
        _watchers.reset(token)


def announce_build(planned: object, cap_bytes: int | None) -> None:
    """Calls the current watchers."""
    for watcher in _watchers.get():
        watcher(planned, cap_bytes)
