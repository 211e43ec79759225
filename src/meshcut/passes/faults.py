"""Keeps a fault in an optional rewrite from ending planning: the program then runs without that rewrite.

A plan must depend on nothing but its inputs. So a fault counts only if it comes again, and the plan is not cached.
"""

import logging
import os
from collections.abc import Callable
from contextvars import ContextVar
from typing import TypeVar

from meshcut.errors import MeshcutError
from meshcut.ir.verify import InvalidGraph
from meshcut.support.contexts import setting

logger = logging.getLogger(__name__)

T = TypeVar("T")

STRICT_VARIABLE = "MESHCUT_STRICT_REWRITES"
"""At 1, such a fault is raised with its traceback. It is off so that jobs run, and the tests turn it on
(journal/bugs/jacrev_through_attention_crashes_the_compiler.md)."""
MOST_TRIES = 3

_Faults = dict[tuple[str, type], str]
_faults = ContextVar[_Faults | None]("faults", default=None)


def pass_over(error: Exception, activity: str) -> None:
    """Notes that a rewrite is left out. An interrupt, or an error of the user's or the machine's, is raised instead."""
    if interrupt := _interrupt_behind(error):
        raise interrupt
    is_ours = isinstance(error, InvalidGraph) or not isinstance(error, MeshcutError | MemoryError | OSError | Warning)
    if not is_ours or os.environ.get(STRICT_VARIABLE) == "1":
        raise error
    if (faults := _faults.get()) is None:
        _warn(activity, repr(error))
    else:
        faults.setdefault((activity, type(error)), repr(error))


def with_steady_faults(plan: Callable[[], T]) -> tuple[T, bool]:
    """Plans until it meets no fault for the first time. Returns the result, and whether that met no fault at all."""
    seen = _Faults()
    for _ in range(MOST_TRIES):
        with setting(_faults, faults := _Faults()):
            try:
                result = plan()
            except MeshcutError:  # The rewrite that was left out may be why the step is refused.
                if _are_steady(faults, seen):
                    raise
            else:
                if _are_steady(faults, seen):
                    return result, not faults
        seen |= faults
    raise MeshcutError(
        f"Planning met other faults each time, so its plan could not be made again: {', '.join(seen.values())}\n"
        "Please report them. --as-written plans without rewrites."
    )


def _are_steady(faults: _Faults, seen: _Faults) -> bool:
    if is_steady := faults.keys() <= seen.keys():
        for (activity, _), error in faults.items():
            _warn(activity, error)
    return is_steady


def _warn(activity: str, error: str) -> None:
    logger.warning("Planning goes on without %s, because of a fault in Meshcut. Please report it: %s", activity, error)


def _interrupt_behind(error: BaseException) -> BaseException | None:
    """Libraries wrap what a signal's handler has raised in their own errors."""
    while isinstance(error, Exception) and (cause := error.__cause__):
        error = cause
    return None if isinstance(error, Exception) else error
