"""Lets others see what the compiler has found so far: the size of the state, and each plan that is about to be built.

It is apart from the compiler, so that `meshcut train` can start its other processes before it imports JAX.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, Generic, TypeVar

from meshcut.support.contexts import setting

A = TypeVar("A")
B = TypeVar("B")


class _Watchers(Generic[A, B]):
    def __init__(self) -> None:
        self._current = ContextVar[tuple[Callable[[A, B], None], ...]]("watchers", default=())

    @contextmanager
    def watching(self, watcher: Callable[[A, B], None]) -> Iterator[None]:
        with setting(self._current, (*self._current.get(), watcher)):
            yield

    def announce(self, first: A, second: B) -> None:
        for watcher in self._current.get():
            watcher(first, second)


_builds, _state = _Watchers[Any, int | None](), _Watchers[int, str]()

watching_builds, announce_build = _builds.watching, _builds.announce
"""A watcher gets each `PlannedFunction` and its cap, just before XLA compiles it. The plan may yet be turned down."""
watching_state, announce_state = _state.watching, _state.announce
"""A watcher gets the bytes of a part of the state, and that part's name, as soon as a front end knows them."""
