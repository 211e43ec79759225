"""Finds the line of model code behind a JAX equation or an exception, so that reports and errors can point to it.

Model code is the user's own, or that of an installed package such as MaxText or Transformers. The frameworks that
models are written in are passed over: a matmul is blamed on the line that calls `nn.Dense`, not on the inside of Flax,
which every layer shares.
"""

import inspect
import os
from dataclasses import replace
from functools import cache, lru_cache
from types import CodeType
from typing import Any

from jax.extend.source_info_util import new_name_stack

from meshcut.ir.graph import Frame, Phase, Source
from meshcut.project.own_code import is_model_file

_TRANSPOSE = new_name_stack().transform("transpose").stack[0]
"""The entry that JAX's transposition leaves in the name stack of each equation that it makes."""
_RECOMPUTED = "rematted_computation"
"""The scope in which `jax.checkpoint` repeats the forward pass."""
BACKWARD_NAMES = new_name_stack().transform("transpose")
RECOMPUTED_NAMES = BACKWARD_NAMES.extend(_RECOMPUTED)
"""A front end that makes a backward pass or a recomputation itself marks its equations with these name stacks."""
FLASH_SCOPE = "meshcut_flash_attention"
"""The scope that sets `Source.is_flash`."""
_CALLERS = tuple(os.path.join(os.path.dirname(os.path.dirname(__file__)), name, "") for name in ("frontend", "job"))
"""The packages that call the user's code."""


def source_of(equation: Any, caller: Source) -> Source:
    """Returns the lines of model code in an equation's traceback, and whether JAX derived it for a backward pass.

    An equation inside a framework's jitted function may have no such line. It takes that of the `caller`, which is the
    equation that contains it.
    """
    info = equation.source_info
    # The type matters, because a scope that the user names "transpose" is an equal tuple.
    is_transposed = any(type(each) is type(_TRANSPOSE) and each == _TRANSPOSE for each in info.name_stack.stack)
    phase = Phase.BACKWARD if is_transposed else caller.phase
    is_recomputed = caller.is_recomputed or any(each.name == _RECOMPUTED for each in info.name_stack.stack)
    if any(each.name == FLASH_SCOPE for each in info.name_stack.stack):
        caller = replace(caller, is_flash=True)
    if not (stack := model_frames(info.traceback) if info.traceback else ()):
        return caller.in_phase(phase, is_recomputed)
    if stack[0] not in caller.stack:  # JAX may start a nested jaxpr's tracebacks at the function that it traced.
        stack = caller.stack + stack
    return Source(stack[-1].file, stack[-1].line, phase, stack, is_recomputed, caller.is_flash)


@lru_cache(maxsize=1 << 14)
def model_frames(traceback: Any) -> tuple[Frame, ...]:
    """Returns the frames of model code below Meshcut's own call of it, outermost first."""
    frames: list[Frame] = []
    for code, offset in zip(*traceback.raw_frames(), strict=True):
        if is_model_file(code.co_filename):
            if frames and _only_forwards(code):
                continue
            frames.append(Frame(code.co_filename, _line(code, offset), code.co_qualname))
        elif frames and code.co_filename.startswith(_CALLERS):
            break
    return tuple(frames[::-1])


@cache
def _only_forwards(code: CodeType) -> bool:
    """Tells whether a function takes only `*args` and `**kwargs`, as a decorator's wrapper does, which all share."""
    named = set(code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]) - {"self", "cls"}
    return not named and bool(code.co_flags & inspect.CO_VARARGS and code.co_flags & inspect.CO_VARKEYWORDS)


@cache
def _line(code: CodeType, offset: int) -> int:
    """Returns the line number of the instruction at this bytecode offset."""
    return next((line for start, stop, line in code.co_lines() if start <= offset < stop and line), code.co_firstlineno)
