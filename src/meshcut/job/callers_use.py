"""Tells whether the caller of `meshcut.open` holds a module or has assigned to it, which a fresh import would undo."""

import argparse
import ast
import inspect
import sys
from collections import deque
from collections.abc import Collection, Iterator
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np

from meshcut.own_code import FRAMEWORKS, is_users_class, is_users_code, loaded_namespaces

Snapshot = dict[str, list[Any]]
"""The objects that each global of a module leads to."""

_SCALARS = (bool, int, float, complex, str, bytes)
_MOST_ITEMS = 10_000
"""A larger container is data, of which only the size is noted."""


def snapshot(module: ModuleType) -> Snapshot:
    """Notes a module's values. Unlike the hashes of assignments.py, it copies no weights and runs no `__reduce__`."""
    return {
        key: list(_reached_from(value))
        for key, value in list(vars(module).items())
        if not key.startswith("__") and not (type(value) is ModuleType and value.__name__ == f"{module.__name__}.{key}")
    }


def changed_global(module: ModuleType, before: Snapshot, but: Collection[str] = ()) -> str | None:
    """Returns a global that has been set, deleted or changed in place since a snapshot."""
    now = snapshot(module)
    for key in before | now:
        old, new = before.get(key, []), now.get(key, [])
        if key not in but and (len(old) != len(new) or not all(map(_is_same, old, new))):
            return f"{module.__name__}.{key}"
    return None


def caches_in(source: bytes, first: Snapshot) -> frozenset[str]:
    """Returns the globals, other than numbers and strings, that any function of a job but `build` assigns or fills."""
    filled: set[str] = set()
    try:
        tree = ast.parse(source)
    except (SyntaxError, ValueError):  # Running it has said so.
        return frozenset()
    functions = (each for each in ast.walk(tree) if isinstance(each, ast.FunctionDef | ast.Lambda))
    for node in (node for each in functions if getattr(each, "name", "") != "build" for node in ast.walk(each)):
        match node:
            case ast.Global(names=names):
                filled.update(names)
            case ast.Subscript(value=ast.Name(id=name), ctx=ast.Store()):
                filled.add(name)
            case ast.Attribute(value=ast.Name(id=name), attr="add" | "append" | "extend" | "setdefault" | "update"):
                filled.add(name)
    return frozenset(name for name in filled & first.keys() if type(first[name][0]) not in _SCALARS)


def held_as(module: ModuleType, of_jobs: Collection[str]) -> str | None:
    """Returns a variable, outside the modules `of_jobs`, that holds a module or a function or class that it defines."""
    defined = [each for each in list(vars(module).values()) if issubclass(type(each), FunctionType | type)]
    own = {id(module), *(id(each) for each in defined if each.__module__ == module.__name__)}
    scopes = [
        namespace
        for name, namespace in loaded_namespaces().items()
        if name not in of_jobs and is_users_code(name, namespace.get("__file__"))
    ]
    frame = inspect.currentframe()
    while frame:
        if not str(frame.f_globals.get("__name__")).startswith("meshcut."):
            scopes += [frame.f_globals, frame.f_locals]
        frame = frame.f_back
    return next((key for scope in scopes for key, value in list(scope.items()) if id(value) in own), None)


def _is_same(old: Any, new: Any) -> bool:
    return old is new or (type(old) is type(new) and type(old) in _SCALARS and old == new)


def _reached_from(value: Any) -> Iterator[Any]:
    unread, seen = deque([value]), dict[int, Any]()
    while unread and len(seen) < _MOST_ITEMS:
        yield (each := unread.popleft())
        if type(each) not in _SCALARS and id(each) not in seen:
            seen[id(each)] = each
            unread += _parts_of(each)


def _parts_of(value: Any) -> list[Any]:
    kind = type(value)
    if kind is np.ndarray:
        return [value.tobytes()] if value.size <= _MOST_ITEMS else []
    if issubclass(kind, dict):
        return [dict.__len__(value)] if dict.__len__(value) > _MOST_ITEMS else [*dict.keys(value), *dict.values(value)]
    for container in (list, tuple, set):
        if issubclass(kind, container):
            return [size] if (size := container.__len__(value)) > _MOST_ITEMS else list(container.__iter__(value))
    if issubclass(kind, type):
        return [each for key, each in vars(value).items() if not key.startswith("__")] if is_users_class(value) else []
    package = str(kind.__module__).partition(".")[0]
    is_machinery = package in FRAMEWORKS or package in sys.stdlib_module_names or issubclass(kind, ModuleType)
    if kind.__dictoffset__ and (kind in (SimpleNamespace, argparse.Namespace) or not is_machinery):
        return _parts_of(inspect.getattr_static(value, "__dict__", None) and object.__getattribute__(value, "__dict__"))
    return []
