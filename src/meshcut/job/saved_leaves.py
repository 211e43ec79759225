"""Tells a front end which leaves the saved state has, while it is traced in order to go on from that state.

A front end may keep one leaf for several values that are equal in a new run. They need not be in a run whose job has
changed, and the saved state's leaves say which still are.
"""

from collections.abc import Callable, Iterable
from contextlib import AbstractContextManager
from contextvars import ContextVar
from typing import Any

import jax

MADE = "made/"
"""The prefix of the flags that a front end adds for leaves which the saved state lacks, and which a step must make."""
STEPS = "steps"
"""The leaf by which a front end knows its first step."""
ORIGINS: ContextVar[dict[str, str]] = ContextVar("origins")
"""While a job describes its export: the file that each leaf was loaded from, or "" if the run may have trained it."""
UNPROVED: ContextVar[Callable[[], Iterable[str]]] = ContextVar("unproved")
"""While a job describes its export: finds the leaves that may hold other values than its own code loads into them."""
_names = jax.make_user_context(frozenset())
"""This thread's saved leaves. JAX keys its caches of traces on them."""


def going_on_from(names: Iterable[str]) -> AbstractContextManager[Any]:
    """Returns a context in which a job is traced to go on from a state with these leaves."""
    context: AbstractContextManager[Any] = _names(frozenset(names))
    return context


_is_later = jax.make_user_context(False)


def after_first_step() -> AbstractContextManager[Any]:
    """Returns a context in which a step is traced that will never be a run's first. A front end can save work then."""
    context: AbstractContextManager[Any] = _is_later(True)
    return context


def is_after_first_step() -> bool:
    """Returns whether this thread is in that context."""
    return bool(_is_later.value)


def saved_leaves() -> frozenset[str]:
    """Returns the names of the saved state's leaves. A new run has none."""
    return frozenset(_names.value)
