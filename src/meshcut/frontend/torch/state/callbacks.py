"""Finds the user's functions that run in a recording although no snapshot has reached them.

A library may keep one in a registry: a hook for all modules, a custom operator, or a function that replaces one of its
own. Once it is a root of the snapshots, its variables are under the same rules as the step's.
"""

import contextlib
import gc
import sys
from collections.abc import Callable, Iterator
from functools import cache
from types import CodeType, FrameType, FunctionType, MethodType
from typing import Any

from meshcut.frontend.torch.state.heap import Snapshot
from meshcut.frontend.torch.state.registries import named_data
from meshcut.frontend.torch.symbolic.callers import only_serves_output
from meshcut.project.own_code import is_model_file, is_users_file
from meshcut.support.objects import closure_of, nested_code


@contextlib.contextmanager
def noticing_callbacks(
    reached: Snapshot,
    note: Callable[[Any, Snapshot], object],
    note_data: Callable[[str, Any], object],
    on_users_call: Callable[[FrameType], object],
    tracer_for: Callable[[FrameType, Any], Any],
) -> Iterator[None]:
    """Returns a context that calls `note` with each such function, and with a snapshot from before it has run.

    `note_data` gets whatever a function names in a package (registries.py), before that function runs.
    `tracer_for` gets each frame of model code and of PyTorch's layers, with a debugger's trace function for it, and
    returns the one to use.
    """
    known, passed = {function.__code__ for function in reached.instances(FunctionType)}, dict[int, CodeType]()

    def on_call(frame: FrameType) -> None:
        code = frame.f_code
        if is_users := is_users_file(code.co_filename):
            on_users_call(frame)
        if id(code) in passed or _is_importing(frame) or only_serves_output(frame):
            return
        for each in named_data(frame, reached):
            note_data(*each)
        passed.update((id(inner), inner) for inner in nested_code(code))  # Its inner functions end with its call.
        if is_users and code not in known:
            for function in gc.get_referrers(code):
                if type(function) is FunctionType and _runs_in(function, frame):
                    is_method = code.co_varnames[:1] == ("self",) and code.co_name != "__init__"
                    callback = MethodType(function, frame.f_locals["self"]) if is_method else function
                    snapshot = Snapshot({"function": callback})
                    known.update(each.__code__ for each in snapshot.instances(FunctionType))
                    note(callback, snapshot)

    def trace(frame: FrameType, *rest: Any) -> Any:
        if is_watched := _is_watched(file := frame.f_code.co_filename):
            on_call(frame)
        debugger = previous and previous(frame, *rest)
        return tracer_for(frame, debugger) if is_watched or "/torch/nn/" in file else debugger

    previous = sys.gettrace()
    vars(trace)["is_alone"] = previous is None  # It may then be suspended (tracing/unwatched.py).
    sys.settrace(trace)
    try:
        yield
    finally:
        sys.settrace(previous)


@cache
def _is_watched(file: str) -> bool:
    return is_users_file(file) or is_model_file(file)


def _runs_in(function: FunctionType, frame: FrameType) -> bool:
    """Tells a function from others that have the same code."""
    variables = frame.f_locals
    has_closure = all(variables.get(name) is value for name, value in closure_of(function).items())
    return function.__globals__ is frame.f_globals and has_closure


def _is_importing(frame: FrameType | None) -> bool:
    while frame and frame.f_globals.get("__name__") != "meshcut.frontend.torch.tracing.session":
        if frame.f_code.co_name == "<module>":
            return True
        frame = frame.f_back
    return False
