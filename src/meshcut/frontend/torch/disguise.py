"""Keeps a traced value from misleading the user's code through its text or its class.

Its text can only be a placeholder. That is harmless in `print(f"{loss:.3f}")`, and wrong in `heads[f"h{count % 2}"]`.
So the user's code gets the placeholder only in a statement that does nothing but print, log or raise. Anywhere else it
is asking for the value, as `int()` would.
"""

import ast
import linecache
import sys
from collections.abc import Iterator
from functools import cache
from types import FrameType

from meshcut.frontend.torch import private
from meshcut.frontend.torch.holders import is_users_own
from meshcut.job.user_code import is_model_file

_OUTPUTS = {"print", "pprint", "debug", "info", "warning", "warn", "error", "log", "set_description", "set_postfix"}


def text_is_used() -> bool:
    """Tells whether the user's code is asking for a value's text while it is traced, for more than output."""
    frames = list(_callers())
    if not frames or not is_users_own(frames[0].f_code.co_filename) or not private.is_in_a_mode():
        return False
    own = (frame for frame in frames if is_users_own(frame.f_code.co_filename))
    return not any(frame.f_lineno in _output_lines(_source(frame.f_code.co_filename)) for frame in own)


def model_is_asking() -> bool:
    """Tells whether it is model code that looks at a value's class, and not PyTorch or Meshcut."""
    frame: FrameType | None = sys._getframe(2)
    while frame and frame.f_code.co_name == "__instancecheck__":
        frame = frame.f_back
    return frame is not None and is_model_file(frame.f_code.co_filename)


def _callers() -> Iterator[FrameType]:
    """Yields the frames between the traced value's own methods and Meshcut's call of the user's function."""
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_globals.get("__package__") == __package__:
        frame = frame.f_back
    while frame and frame.f_globals.get("__name__") != f"{__package__}.session":
        yield frame
        frame = frame.f_back


def _source(file: str) -> str:
    return "".join(linecache.getlines(file))


@cache
def _output_lines(source: str) -> frozenset[int]:
    """Returns the lines on which every statement only prints, logs or raises."""
    output, other = set[int](), set[int]()
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.stmt):
            body = getattr(node, "body", None)
            last = max(body[0].lineno - 1, node.lineno) if body else node.end_lineno or node.lineno
            (output if _is_output(node) else other).update(range(node.lineno, last + 1))
    return frozenset(output - other)


def _is_output(statement: ast.stmt) -> bool:
    if isinstance(statement, ast.Expr) and isinstance(statement.value, ast.Call):
        function = statement.value.func
        return getattr(function, "id", getattr(function, "attr", "")) in _OUTPUTS
    return isinstance(statement, ast.Raise | ast.Assert)
