"""Finds the line of model code behind a JAX equation or an exception, so that reports and errors can point to it.

Model code is the user's own, or that of an installed package such as MaxText or Transformers. The frameworks that
models are written in are passed over: a matmul is blamed on the line that calls `nn.Dense`, not on the inside of Flax,
which every layer shares.
"""

import os
import sys
import sysconfig
from functools import cache
from types import CodeType
from typing import Any

from meshcut.ir.graph import Phase, Source, installed_path

FRAMEWORKS = frozenset(
    {"jax", "jaxlib", "numpy", "scipy", "ml_dtypes", "opt_einsum", "einops", "chex", "optax", "meshcut"}
    | {"flax", "haiku", "equinox", "haliax", "keras", "penzai.core", "qwix", "aqt"}
    | {"jaxtyping", "typeguard", "beartype", "wrapt", "decorator", "toolz", "typing_extensions"}
)
"""Packages whose lines are never blamed: array libraries, neural-network frameworks, and wrappers of functions."""


@cache
def is_model_file(path: str) -> bool:
    """Tells whether a file is the user's own or an installed library's, and not part of Python or of a framework."""
    if inside := installed_path(path):
        parts = inside.removesuffix(".py").split(os.sep)
        return FRAMEWORKS.isdisjoint((parts[0], ".".join(parts[:2])))
    # A framework may be installed from a checkout, as Meshcut often is.
    folders = [folder for name in FRAMEWORKS for folder in getattr(sys.modules.get(name), "__path__", ())]
    prefixes = [folder + os.sep for folder in (*folders, sysconfig.get_path("stdlib"))]
    is_compiled = path.endswith((".pyx", ".pxi"))  # Cython gives no full paths.
    return not is_compiled and not path.startswith((*prefixes, "<frozen", "<string>", "<@beartype"))


def source_of(equation: Any, caller: Source) -> Source:
    """Returns the innermost line of model code in an equation's traceback, and whether it is in the backward pass.

    An equation inside a framework's jitted function may have no such line. It takes that of the `caller`, which is the
    equation that contains it. JAX marks the backward pass with a "transpose" entry in the equation's name stack.
    """
    info = equation.source_info
    backward = caller.is_backward or any(getattr(scope, "name", "") == "transpose" for scope in info.name_stack.stack)
    phase = Phase.BACKWARD if backward else Phase.FORWARD
    codes, offsets = info.traceback.raw_frames() if info.traceback else ((), ())
    for code, offset in zip(codes, offsets, strict=True):
        if is_model_file(code.co_filename):
            return Source(code.co_filename, _line(code, offset), phase)
    return Source(caller.file, caller.line, phase)


@cache
def _line(code: CodeType, offset: int) -> int:
    """Returns the line number of the instruction at this bytecode offset."""
    return next((line for start, stop, line in code.co_lines() if start <= offset < stop and line), code.co_firstlineno)
