"""Refuses a step that would not do the same every time, and finds the user's line that is the cause."""

import collections
import contextlib
import linecache
import os
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from types import FrameType
from typing import Any

import torch

from meshcut.errors import BadInput
from meshcut.frontend.torch import private
from meshcut.frontend.torch.heap import Change, Place, Snapshot, is_unchanged
from meshcut.frontend.torch.patching import replaced
from meshcut.frontend.torch.refusals import Untraceable
from meshcut.frontend.torch.replay import Replay
from meshcut.frontend.torch.session import Session
from meshcut.frontend.torch.values import Origin
from meshcut.own_code import is_users_file

_CLOCKS = ("time", "monotonic", "perf_counter", "process_time")
_OUTSIDE = (*(getattr(time, name + unit) for name in _CLOCKS for unit in ("", "_ns")), os.urandom)
"""Functions whose results change though no state in this process does."""


def refusal_of(change: Change, take_step: Callable[[], object]) -> BadInput:
    """Returns the error for a place that a second step has changed. It takes one more step, to see where."""
    copied = change.after.outermost_copy
    what = f"`{copied.group.owner.path}`" if copied else f"`{change.after.path}`"
    if not copied and isinstance(old := change.before.was, torch.Tensor) and torch.is_tensor(new := change.after.was):
        what += f" from {old.dtype}{list(old.shape)} to {new.dtype}{list(new.shape)}" * (old.shape != new.shape)
    lines = [
        f"The step changes {what} each time, so a later step might do something else, but it is compiled once.",
        *_line_that_changes(_probe(change.after, copied), take_step),
        "From the second step on, only numbers and the values of tensors may change. Draw random numbers with torch's "
        "functions, return what you want to record as a metric, and keep a history in a tensor of a fixed shape.",
    ]
    return BadInput("\n".join(lines))


def _probe(place: Place, copied: Place | None) -> Callable[[], bool]:
    """Returns a function that tells whether a place, or one that leads to it, has changed since now."""
    if copied:
        roots = {"it": [copied.group.owner.thing]}
        before = Snapshot(roots)
        return lambda: any(before.changes_until(Snapshot(roots)))
    holder = place.group.holder
    contents = holder.read()
    if isinstance(place.group.owner.thing, list | set | collections.OrderedDict) or place.key not in contents:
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


@contextlib.contextmanager
def keeping_apart(session: Session, function: str) -> Iterator[None]:
    """Runs a block on real tensors, and refuses it if it changes what the step can reach. Adding to a cache is fine."""
    before = session.snapshot(with_generators=False)
    with private.without_modes(), private.without_function_modes():
        yield
    for change in before.changes_until(session.snapshot(with_generators=False)):
        is_added = change.before.key not in change.before.group.contents and change.after.path.endswith("]")
        if not is_added:
            raise BadInput(
                f"The job's `{function}` changes `{change.after.path}`, which the step can reach. The step is compiled "
                "once, in another process, and would never see that.\nPut what changes in the batch. A step can read "
                'the rate that the schedule has set from optimizer.param_groups[0]["lr"].'
            )


@contextlib.contextmanager
def without_clocks(replay: Replay, namespaces: Sequence[dict[str, Any]]) -> Iterator[None]:
    """Returns a context in which the user's own code may not read the time."""

    def guarded(function: Callable[..., Any]) -> Callable[..., Any]:
        def call(*args: Any) -> Any:
            if is_users_file(sys._getframe(1).f_code.co_filename):
                reason = f"The step calls {function.__name__}(), but Python runs it only when it is compiled."
                replay.origin = Origin()
                raise replay.refuse(Untraceable(reason, "Remove the call. Meshcut reports each step's time."))
            return function(*args)

        return call

    with replaced({function: guarded(function) for function in _OUTSIDE}, namespaces):
        yield
