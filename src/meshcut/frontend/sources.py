"""Finds the line of the user's own code behind a JAX equation."""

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
    return not path.startswith((*_LIBRARY_FOLDERS, "<frozen", "<string>")) and "site-packages" not in path


def source_of(equation: Any, caller: Source) -> Source:
    """Equations inside library functions take the line of their `caller`."""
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
    return next((line for start, stop, line in code.co_lines() if start <= offset < stop and line), code.co_firstlineno)
