"""Reads what a Python object holds: a function's variables, an instance's attributes, and what a wrapper calls.

Whatever walks the user's objects reads them through this file, and adds only what it makes of them. ir/fingerprint.py
recognises code, job/assignments.py compares values between processes, and frontend/torch/heap.py finds a step's state.
"""

import contextlib
import dis
import types
from collections.abc import Iterator
from functools import cache, partial
from typing import Any


def cells_of(function: types.FunctionType) -> dict[str, types.CellType]:
    """Returns the cells of the variables that a function closes over, by name."""
    return dict(zip(function.__code__.co_freevars, function.__closure__ or (), strict=True))


def closure_of(function: types.FunctionType) -> dict[str, Any]:
    """Returns the values of those variables, but for any that has none yet."""
    found = {}
    for name, cell in cells_of(function).items():
        with contextlib.suppress(ValueError):
            found[name] = cell.cell_contents
    return found


def nested_code(code: types.CodeType) -> Iterator[types.CodeType]:
    """Yields some code, and then that of the functions and comprehensions inside it."""
    yield code
    for each in code.co_consts:
        if isinstance(each, types.CodeType):
            yield from nested_code(each)


@cache
def names_in(code: types.CodeType) -> tuple[str, ...]:
    """Returns the globals and the attributes that code mentions, in order. `x[i] = y` mentions `__setitem__`."""
    names: list[str] = []
    for each in nested_code(code):
        names += [*each.co_names, *["__setitem__"] * (dis.opmap["STORE_SUBSCR"] in each.co_code[::2])]
    return tuple(dict.fromkeys(names))


@cache
def slots_of(kind: type) -> tuple[str, ...]:
    """Returns the attributes that a class and its bases keep in `__slots__`."""
    members = [item for each in kind.__mro__ if "__slots__" in vars(each) for item in vars(each).items()]
    return tuple(name for name, member in members if isinstance(member, types.MemberDescriptorType))


def delegates_of(thing: Any) -> dict[str, Any] | None:
    """Returns the functions that one of Python's own wrappers calls, with what it passes them, and else None."""
    if isinstance(thing, partial):
        return {"func": thing.func, "args": thing.args, "keywords": thing.keywords}
    if isinstance(thing, types.MethodType | staticmethod | classmethod):
        return {"function": thing.__func__, "self": getattr(thing, "__self__", None)}
    return None
