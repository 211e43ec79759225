"""Interprets ATen's operators without the trace function that watches the user's code (state/callbacks.py).

That function doubles the time of all Python that runs under it. Most of a recording's is the interpreter's and JAX's,
where it has nothing to find (journal/pytorch-start.md).
"""

import ctypes
import sys
from collections.abc import Callable
from functools import cache
from typing import Any

from meshcut.frontend.torch import operators, private  # noqa: F401  (registers translations)
from meshcut.frontend.torch.symbolic import registry
from meshcut.frontend.torch.tracing import loss_scaling  # noqa: F401  (registers translations)

_BUILT_IN = dict(registry.TRANSLATIONS)

# `sys.settrace` would not do. From Python 3.12 on, each change of it has all code rewritten that runs afterwards.
_this_thread = ctypes.PYFUNCTYPE(ctypes.c_void_p)(("PyThreadState_Get", ctypes.pythonapi))
_suspend_tracing = ctypes.PYFUNCTYPE(None, ctypes.c_void_p)(("PyThreadState_EnterTracing", ctypes.pythonapi))
_resume_tracing = ctypes.PYFUNCTYPE(None, ctypes.c_void_p)(("PyThreadState_LeaveTracing", ctypes.pythonapi))


def unwatched(dispatch: Callable[..., Any], op: private.Operator, args: Any, kwargs: dict[str, Any]) -> Any:
    """Calls `dispatch`. It stays traced if it may run any of the user's code, or if a debugger is tracing too."""
    if not (getattr(sys.gettrace(), "is_alone", False) and _runs_only_own_code(op)):
        return dispatch(op, args, kwargs)
    thread = _this_thread()
    try:
        _suspend_tracing(thread)  # Inside the block, since Ctrl-C is raised after a call and not before it.
        return dispatch(op, args, kwargs)
    finally:
        _resume_tracing(thread)


@cache
def _runs_only_own_code(op: private.Operator) -> bool:
    """An operator of ATen's may be decomposed into any other, so no translation at all may be the user's."""
    return op.namespace == "aten" and registry.TRANSLATIONS == _BUILT_IN


registry.on_change.append(_runs_only_own_code.cache_clear)
