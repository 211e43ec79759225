"""Finds the line of the user's own code behind a JAX equation, so that reports and errors can point to it."""

import os
import sysconfig
from functools import cache
from types import CodeType
from typing import Any

from meshcut.ir.graph import Phase, Source

_LIBRARY_FOLDERS = (
    *(sysconfig.get_path(name) + os.sep for name in ("stdlib", "purelib", "platlib")),
    os.path.dirname(os.path.dirname(__file__)) + os.sep,
)


@cache
def is_user_file(path: str) -> bool:
    """Tells whether a file is the user's own, and not part of Python, an installed package or Meshcut."""
    return not path.startswith((*_LIBRARY_FOLDERS, "<frozen", "<string>")) and "site-packages" not in path


def source_of(equation: Any, caller: Source) -> Source:
    """Returns the innermost line of the user's in an equation's traceback, and whether it is in the backward pass.

    An equation inside a library's jitted function may have no such line. It takes that of the `caller`, which is the
    equation that contains it. JAX marks the backward pass with a "transpose" entry in the equation's name stack.
    """
    info = equation.source_info
    backward = caller.is_backward or any(getattr(scope, "name", "") == "transpose" for scope in info.name_stack.stack)
    phase = Phase.BACKWARD if backward else Phase.FORWARD
    codes, offsets = info.traceback.raw_frames() if info.traceback else ((), ())
    for code, offset in zip(codes, offsets, strict=True):
        if is_user_file(code.co_filename):
            return Source(code.co_filename, _line(code, offset), phase)
    return Source(caller.file, caller.line, phase)


@cache
def _line(code: CodeType, offset: int) -> int:
    """Returns the line number of the instruction at this bytecode offset."""
    return next((line for start, stop, line in code.co_lines() if start <= offset < stop and line), code.co_firstlineno)
