"""Refuses a step that would not do the same every time, and finds the user's line that is the cause."""

import collections
import inspect
import linecache
import sys
from collections.abc import Callable
from functools import partial
from types import FrameType
from typing import Any

import torch

from meshcut.errors import BadInput
from meshcut.frontend.torch.state.heap import Change, Place, Snapshot, is_unchanged
from meshcut.frontend.torch.symbolic.refusals import Crossing
from meshcut.project.own_code import is_users_file


def refusal_of(change: Change, take_step: Callable[[], object], who: str = "The step") -> BadInput:
    """Returns the error for a place that a second step has changed. It takes one more step, to see where."""
    copied = change.after.outermost_copy
    what = f"`{copied.group.owner.path}`" if copied else f"`{change.after.path}`"
    if not copied and isinstance(old := change.before.was, torch.Tensor) and torch.is_tensor(new := change.after.was):
        what += f" from {old.dtype}{list(old.shape)} to {new.dtype}{list(new.shape)}" * (old.shape != new.shape)
    lines = [
        f"{who} changes {what} each time, so a later call might do something else, but it is compiled once.",
        *_line_that_changes(_probe(change.after, copied), take_step),
        "From the second step on, only numbers and the values of tensors may change. Draw random numbers with torch's "
        "functions, return what you want to record as a metric, and keep a history in a tensor of a fixed shape.",
    ]
    return BadInput("\n".join(lines))


def refusal_of_unknown(path: str, lines: list[str]) -> BadInput:
    """Returns the error for the use of an object that does not show its state."""
    reason = f"This uses `{path}`, whose state cannot be seen, so a later call might do something else."
    return BadInput("\n".join([reason, *lines, "It is compiled once, so put what changes in the batch."]))


def refusal_of_shared(path: str, who: str, function: Any) -> BadInput:
    """Returns the error for a write to a NumPy array whose memory a tensor of the state would have."""
    reason = f"The job's {who} changes `{path}`, whose memory the model shares in eager PyTorch, but not in a run."
    return Crossing("\n".join([reason, *definition_of(function), "Have the step write to the tensor instead."]))


def _probe(place: Place, copied: Place | None) -> Callable[[], bool]:
    """Returns a function that tells whether a place, or one that leads to it, has changed since now."""
    if copied:
        roots = {"it": [copied.group.owner.thing]}
        before = Snapshot(roots)
        return lambda: any(before.changes_until(Snapshot(roots)))
    holder = place.group.holder
    contents = holder.read()
    if (
        isinstance(place.group.owner.thing, list | set | collections.deque | collections.OrderedDict)
        or place.key not in contents
    ):
        return lambda: not is_unchanged(contents, holder.read())
    return lambda: not is_unchanged({0: contents[place.key]}, {0: place.get()})


def _line_that_changes(has_changed: Callable[[], bool], take_step: Callable[[], object]) -> list[str]:
    found: list[str] = []
    latest = ""

    def trace(frame: FrameType, event: str, _: Any) -> Any:
        nonlocal latest
        if found or not is_users_file(file := frame.f_code.co_filename):
            return None
        if latest and has_changed():
            found.append(latest)
        frame = frame.f_back if event == "return" and frame.f_back else frame
        if event != "call" and is_users_file(file := frame.f_code.co_filename):
            text = linecache.getline(file, frame.f_lineno).strip()
            latest = f"  {file}:{frame.f_lineno}, in {frame.f_code.co_name}:  {text}"
        return trace

    previous = sys.gettrace()
    sys.settrace(trace)
    try:
        take_step()
    finally:
        sys.settrace(previous)
    return found


def definition_of(function: Any) -> list[str]:
    """Returns the line at which a function begins, if it is the user's. For an object, that is its main method."""
    function = function.func if isinstance(function, partial) else function
    kind = function if isinstance(function, type) else type(function)
    for each in (function, *(getattr(kind, name, None) for name in ("step", "__call__", "__getitem__"))):
        if (code := getattr(inspect.isroutine(each) and inspect.unwrap(each), "__code__", None)) and is_users_file(
            code.co_filename
        ):
            return [f"  {code.co_filename}:{code.co_firstlineno}"]
    return []
