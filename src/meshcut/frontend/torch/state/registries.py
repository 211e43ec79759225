"""Finds the data that recorded code keeps in an installed package's globals and classes, such as a registry.

No snapshot walks a whole package, since that leads to the whole process. So each function that runs in a recording adds
the data that it names, which is then under the same rules as the user's variables. Only plain data can be. What has a
lock, a socket or the like may be changed by another thread at any time, so only the tape sees its effect.
"""

import builtins
import collections
import enum
import logging
import sys
from collections.abc import Iterator
from dataclasses import replace
from types import BuiltinFunctionType, FrameType, FunctionType, ModuleType
from typing import Any

import numpy as np
import torch

from meshcut.frontend.torch.state.heap import Snapshot
from meshcut.frontend.torch.state.holders import Holder, attributes, is_opaque, is_setting
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.symbolic.tripwires import Tripwire
from meshcut.project.own_code import is_model_file, is_users_class, is_users_file, is_users_module
from meshcut.support.objects import names_in

_MOST_OBJECTS = 2000
"""Anything larger would be costly to walk in each snapshot."""
_LEAVES = (int, float, str, bytes, type(None), enum.Enum, np.generic, np.ndarray, torch.Tensor, torch.dtype, Number)
_CODE = (type, FunctionType, BuiltinFunctionType)
_SEQUENCES = (list, tuple, set, frozenset, collections.deque)


def named_data(frame: FrameType, reached: Snapshot) -> Iterator[tuple[str, Holder]]:
    """Yields what a function names in installed packages, by its path, as far as that is plain data."""
    names = [name for name in names_in(frame.f_code) if not name.startswith("__")]
    is_users = is_users_file(frame.f_code.co_filename)
    for path, owner in _owners(frame, names, is_users):
        for name in sorted(vars(owner).keys() & names):
            value = vars(owner)[name]
            if hasattr(kind := type(value), "__get__") or issubclass(kind, _CODE) or kind is Tripwire:
                continue
            if reached.has(owner) and is_setting(value):
                continue
            if _is_plain(value):
                yield f"{path}.{name}", _place(path, owner, [name])
            elif is_users and _is_in_python(value):
                parts = [key for key, part in vars(value).items() if _is_plain(part)]
                yield f"{path}.{name}", _place(f"{path}.{name}", value, parts)


def _place(path: str, owner: Any, names: list[str]) -> Holder:
    return replace(attributes(owner, names), label=f"{path}.{{key}}")


def _owners(frame: FrameType, names: list[str], is_users: bool) -> Iterator[tuple[str, Any]]:
    """Yields the installed modules and classes that a function can get at. A framework's count only for the user."""
    waiting: list[Any] = [sys.modules.get(frame.f_globals.get("__name__", "")), *frame.f_locals.values()]
    waiting += [frame.f_globals.get(name, sys.modules.get(name)) for name in names] + [builtins] * is_users
    seen = set[int]()
    for thing in waiting:
        is_module = issubclass(kind := type(thing), ModuleType)
        owners: Any = [thing] if is_module else (thing if issubclass(kind, type) else kind).__mro__
        for owner in owners:
            if id(owner) not in seen:
                seen.add(id(owner))
                module = owner if is_module else sys.modules.get(str(owner.__module__))
                if (is_module and is_users) or (module and is_model_file(vars(module).get("__file__") or "")):
                    waiting += [vars(owner)[name] for name in sorted(vars(owner).keys() & names)]
                    if not (is_users_module(owner) if is_module else is_users_class(owner)):
                        yield owner.__name__ if is_module else f"{owner.__module__}.{owner.__name__}", owner


def _is_in_python(thing: Any) -> bool:
    """Tells whether an instance has all its state in its attributes."""
    kind: Any = type(thing)
    is_special = kind.__module__ in ("os", "threading") or issubclass(kind, logging.Filterer) or hasattr(kind, "fileno")
    return bool(kind.__dictoffset__) and not is_opaque(kind) and not is_special


def _is_plain(value: Any) -> bool:
    waiting, seen = [value], {id(value)}
    for thing in waiting:
        kind = type(thing)
        if issubclass(kind, (*_LEAVES, *_CODE)) or (issubclass(kind, Iterator) and kind.__module__ == "itertools"):
            continue
        if not issubclass(kind, (dict, *_SEQUENCES)) and not _is_in_python(thing):
            return False
        parts = [*dict.values(thing)] if issubclass(kind, dict) else [*thing] if issubclass(kind, _SEQUENCES) else []
        parts += vars(thing).values() if kind.__dictoffset__ else ()
        waiting += [part for part in parts if id(part) not in seen]
        seen.update(map(id, parts))
        if len(waiting) > _MOST_OBJECTS:
            return False
    return True
