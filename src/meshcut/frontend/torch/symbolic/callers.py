"""Looks at the Python code that asks for a tensor's value, for the two uses that do not need it while tracing.

One is an assertion, which can be checked as the step runs. The other is text that is only shown.
"""

import ast
import dis
import inspect
import linecache
import sys
from functools import lru_cache
from itertools import dropwhile
from types import FrameType
from typing import Any

import torch
from torch.compiler import is_compiling

from meshcut.frontend.torch import private
from meshcut.project.own_code import installed_path, is_model_file, is_users_file

_PASSED_OVER = ("TO_BOOL", "EXTENDED_ARG", "NOT_TAKEN")
_FRONT_END = "meshcut.frontend.torch"
_SESSION = f"{_FRONT_END}.tracing.session"
_FROM_THE_HUB = "transformers_modules"
"""The package of models whose code Transformers has downloaded. It counts as a library."""
_ASKING = ("__instancecheck__", "isscalar", "ask_for_class")
"""These look at a class for their caller, as `functools.singledispatch` does."""
_SHOWING = (
    "print",
    "pprint",
    "write",
    "log",
    "debug",
    "info",
    "warn",
    "error",
    "exception",
    "critical",
    "set_description",
    "set_postfix",
)


def _caller() -> FrameType | None:
    frame = inspect.currentframe()
    while frame and _only_passes_on(frame):
        frame = frame.f_back
    return frame


def _only_passes_on(frame: FrameType) -> bool:
    is_front_end = str(frame.f_globals.get("__name__")).startswith(f"{_FRONT_END}.")
    return is_front_end or frame.f_code.co_name == "handle_torch_function"


def calling_line() -> str:
    """Returns the text of the line that has called PyTorch."""
    frame = _caller()
    return linecache.getline(frame.f_code.co_filename, frame.f_lineno, frame.f_globals) if frame else ""


def calling_test(module: str) -> str:
    """Returns all lines of the test that asks for a truth value, if that is in a certain module."""
    frame = _caller()
    if not frame or frame.f_globals.get("__name__") != module:
        return ""
    first, last, *_ = list(frame.f_code.co_positions())[frame.f_lasti // 2]
    return "".join(linecache.getlines(frame.f_code.co_filename)[(first or 1) - 1 : last])


def is_called_by_autograd() -> bool:
    """Tells whether one of autograd's own formulas is calling, and not a hook or a custom function."""
    return (frame := _caller()) is not None and frame.f_code is private.RUNS_BACKWARD


def is_compiling_for_caller() -> bool:
    """Stands in for `torch.compiler.is_compiling`. The user's code goes the eager way, since that defines the job.

    A library computes the same either way, but leaves out its shortcuts that look at data.
    """
    frame = sys._getframe(1)
    while frame.f_back and frame.f_code.co_name in ("is_compiling", "wrapper") and not _is_model_frame(frame):
        frame = frame.f_back  # These are PyTorch's deprecated names for it.
    is_known = str(frame.f_globals.get("__name__")).partition(".")[0] == _FROM_THE_HUB
    if frame.f_back and frame.f_back.f_code.co_name == "_can_use_grouped_mm" and _lacks_grouped_backward():
        return False
    return is_compiling() and (is_known or not is_users_file(frame.f_code.co_filename))


def _lacks_grouped_backward() -> bool:
    """Before about 5.23, the grouped matmul that Transformers uses when compiled has a gradient that looks at data."""
    return not hasattr(torch.ops.transformers, "grouped_mm_fallback_backward")


def _is_model_frame(frame: FrameType) -> bool:
    return is_model_file(frame.f_code.co_filename)


def is_only_shown(frame: FrameType | None = None) -> bool:
    """Tells whether the statement that is formatting a value only prints, logs or raises, or is a library's."""
    frame = frame or _caller()
    while frame and _is_pythons(frame):
        frame = frame.f_back
    if frame is None or installed_path(path := frame.f_code.co_filename) or not is_model_file(path):
        return True
    return frame.f_lineno in _showing_lines("".join(linecache.getlines(path, frame.f_globals)))


@lru_cache(64)
def _showing_lines(source: str) -> set[int]:
    nodes: Any = filter(_shows, ast.walk(ast.parse(source)))
    return {line for node in nodes for line in range(node.lineno, node.end_lineno + 1)}


def only_serves_output(frame: FrameType | None) -> bool:
    """Tells whether a library's function runs for `logging`, or for a line of the user's that only prints or logs."""
    inner = frame
    while frame and not is_users_file(frame.f_code.co_filename):
        if (module := frame.f_globals.get("__name__")) in ("logging", _SESSION):
            return bool(module == "logging")
        frame = frame.f_back
    return frame is not None and frame is not inner and is_only_shown(frame)


def is_called_by_model() -> bool:
    """Tells whether the user's code or a library's is calling, and not PyTorch's own."""
    frame = _caller()
    return frame is not None and _is_model_frame(frame)


def is_called_by_operator() -> bool:
    """Tells `x += y` from `x.add_(y)`, which PyTorch does not."""
    frame = _caller()
    return frame is not None and frame.f_code.co_code[frame.f_lasti] == dis.opmap["BINARY_OP"]


def _is_pythons(frame: FrameType) -> bool:
    """Tells whether a frame only makes text for its caller, as `string.Template` does."""
    package = str(frame.f_globals.get("__name__")).partition(".")[0]
    return package in ("string", "pprint", "reprlib", "json", "textwrap", "collections", "dataclasses", "argparse")


def is_model_code() -> bool:
    """Tells whether it is model code that is looking at a value's class, and not PyTorch or Meshcut."""
    frame: FrameType | None = sys._getframe(2)
    while frame and (frame.f_code.co_name in _ASKING or frame.f_globals.get("__name__") == "functools"):
        frame = frame.f_back
    return frame is not None and _is_model_frame(frame)


def _shows(node: ast.AST) -> bool:
    if isinstance(node, ast.Expr) and isinstance(node.value, ast.Call):
        return ast.unparse(node.value.func).rpartition(".")[2].startswith(_SHOWING)
    return isinstance(node, ast.Raise | ast.Assert)


def outcome_without_error() -> bool | None:
    """Returns the truth value for which the branch that is asking for one does not raise, or None if neither raises.

        assert (ids >= 0).all()
        if not torch.isfinite(scale).all():
            raise ValueError("...")

    One way out of such a branch does nothing but raise. So the trace takes the other, and the step fails if that was
    wrong. `torch.distributions` validates all its arguments like this.
    """
    if (frame := _caller()) is None:
        return None
    code = [each for each in dis.get_instructions(frame.f_code) if each.opname not in _PASSED_OVER]
    branch, *following = _from(code, frame.f_lasti)
    if branch.opname == "COMPARE_OP" and branch.argrepr.startswith("bool("):  # From Python 3.13 on, this asks itself.
        branch, *following = following
    if not (branch.opname.startswith("POP_JUMP") and branch.opname.endswith(("_IF_TRUE", "_IF_FALSE"))):
        return None
    jumps_if = branch.opname.endswith("_IF_TRUE")
    if _only_raises(code, following[0].offset):
        return jumps_if
    return not jumps_if if _only_raises(code, branch.argval) else None


def _from(code: list[dis.Instruction], offset: int) -> list[dis.Instruction]:
    return list(dropwhile(lambda each: each.offset < offset, code))


def _only_raises(code: list[dis.Instruction], offset: int) -> bool:
    """Tells whether the code from an offset on reaches a `raise` with no branch, return or assignment on the way."""
    for each in _from(code, offset):
        if each.opname == "JUMP_FORWARD":  # As in `assert 0 <= x <= 1`.
            return _only_raises(code, each.argval)
        if each.opname == "RAISE_VARARGS":
            return True
        if each.opcode in dis.hasjrel or each.opname.startswith(("RETURN", "YIELD", "STORE_ATTR", "STORE_SUBSCR")):
            return False
    return False
