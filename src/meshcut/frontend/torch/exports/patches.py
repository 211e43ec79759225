"""Finds the changes that a job has made to a library itself.

A draft is opened in the job's process, so such a patch is in both models, and no comparison can see it. A reader's
library lacks it. So the folder is not proved, even if the patch happens to change nothing.
"""

import contextlib
import inspect
import re
import sys
from collections.abc import Iterable, Iterator
from functools import cache
from types import FrameType, ModuleType
from typing import Any

import torch

from meshcut.frontend.torch.exports.adapters import base_of
from meshcut.frontend.torch.exports.trained import Differs
from meshcut.project.own_code import is_users_class, is_users_file

_LIBRARIES = ("transformers", "diffusers", "peft")


@contextlib.contextmanager
def noting_users_code() -> Iterator[set[str]]:
    """Yields a set that gains each of the user's files whose code runs in the block."""
    files, previous = set[str](), sys.gettrace()

    def trace(frame: FrameType, *rest: Any) -> Any:
        if is_users_file(frame.f_code.co_filename):
            files.add(frame.f_code.co_filename)
        return previous and previous(frame, *rest)

    sys.settrace(trace)
    try:
        yield files
    finally:
        sys.settrace(previous)


def refuse_users_code(model: Any, files: Iterable[str]) -> None:
    """Raises Differs if some of the user's files have built or run a model whose class is a library's."""
    for file in sorted(files) if not is_users_class(type(base_of(model))) else ():
        raise Differs(f"it would lack the code of {file}, which only this job puts into the library")


def refuse_replaced_classes(model: torch.nn.Module) -> None:
    """Raises Differs if a library's file that defines a part of a model no longer holds what it defines."""
    kinds = {kind for module in model.modules() for kind in type(module).__mro__}
    kinds = {kind for kind in kinds if _package(kind) in _LIBRARIES and kind.__module__ in sys.modules}
    for module in sorted({kind.__module__ for kind in kinds}):
        for name in _classes_defined_in(sys.modules[module]):
            found = vars(sys.modules[module]).get(name)
            if (getattr(found, "__module__", None), getattr(found, "__name__", None)) != (module, name):
                raise Differs(f"it would have the library's own {name}, which this job has replaced")
    for kind in sorted(kinds, key=str):
        for name in sorted({"__init__", "forward"} & vars(kind).keys()):
            if _package(inspect.unwrap(vars(kind)[name])) not in (*_LIBRARIES, "torch", "kernels"):
                raise Differs(f"it would have the library's own {kind.__name__}.{name}, which this job has replaced")


def _package(thing: Any) -> str:
    return str(getattr(thing, "__module__", "")).partition(".")[0]


@cache
def _classes_defined_in(module: ModuleType) -> list[str]:
    """Returns the classes of a module's source, but for those that the module itself may replace."""
    source = inspect.getsource(module)
    assigned = set(re.findall(r"^\s*(\w+) = ", source, re.MULTILINE))
    return [name for name in re.findall(r"^class (\w+)", source, re.MULTILINE) if name not in assigned]
