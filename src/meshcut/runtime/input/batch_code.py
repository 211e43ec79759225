"""Hashes the part of a job's own code that `batch` can reach, to tell an edit to that from any other.

It follows globals, closures, attributes that the code names, and functions that were given to a library. Unlike a
program's fingerprint it leaves out paths and all that is large, since a corpus lies behind `batch`. The hash refuses
nothing by itself. It only decides whether a resume makes the earlier batches again (see launch/data_check.py).
"""

import argparse
import contextlib
import dis
import os
import sys
from collections import deque
from collections.abc import Iterator
from functools import partial
from types import CellType, CodeType, FunctionType, MemberDescriptorType, MethodType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

import numpy as np
import xxhash

from meshcut.ir.fingerprint import is_users_module

MOST_ITEMS = 4096
MOST_ELEMENTS = 64
"""A container or a string with more items, or an array with more elements, is data and no constant."""
MOST_MEMBERS = 100_000
"""Once a walk has met this many, it opens no more containers, and at twice as many it ends."""
_CONTAINERS = (dict, list, tuple, set, frozenset)
_LEAVES = (int, float, str, bytes, np.ndarray, np.generic, range, type(None))
_NOT_CALLED = {"__new__", "__init__", "__post_init__", "__repr__", "__eq__", "__hash__", "__annotate_func__"}
"""These name every attribute of an object, whichever of them `batch` reads."""


class BatchCode(NamedTuple):
    """Hashes of what `batch` can reach."""

    instructions: int
    with_values: int
    """It also covers the numbers and words that the code holds. Those may differ between commands, as a time does."""


def hash_batch_code(batch: Any) -> BatchCode:
    """Returns the hashes. Call it before `batch`, which may fill caches."""
    walk, known = _Walk(), -1
    while known != len(walk.names):  # Code that is found later may name more attributes of an earlier object.
        known = len(walk.names)
        code, values = walk.run(batch)
    return BatchCode(*(xxhash.xxh3_64_intdigest(ascii(sorted(each)).encode()) for each in (code, code + values)))


class _Walk:
    """Visits the nearest objects first. Values count only where the user's code holds them, and not a library."""

    def __init__(self) -> None:
        self.names: set[str] = set()
        """The names and strings in the code that has been reached."""

    def run(self, root: Any) -> tuple[list[str], list[str]]:
        """Returns the descriptions of the user's functions, and of the constants in each object."""
        code, values, met = [], [], 0
        pending, seen = deque([(root, True)]), dict[tuple[int, bool], Any]()
        while pending and met < 2 * MOST_MEMBERS:
            value, is_held = pending.popleft()
            if (id(value), is_held) in seen or (met > MOST_MEMBERS and type(value) in _CONTAINERS):
                continue
            seen[id(value), is_held] = value
            with contextlib.suppress(Exception):  # It may be any object of any library.
                members, is_users = self._members(value, is_held)
                if is_users and isinstance(value, FunctionType):
                    code.append(repr(self._instructions(value.__code__)))
                constants = [(key, _constant(each)) for key, each in members if is_users]
                if any(text for _, text in constants):
                    values.append(repr(constants))
                met += len(members)
                pending += [(each, is_users) for _, each in members if not issubclass(type(each), _LEAVES)]
        return code, values

    def _members(self, value: Any, is_held: bool) -> tuple[list[tuple[str, Any]], bool]:
        """Returns what an object refers to, by name, and whether those are the user's."""
        kind = type(value)
        if kind is FunctionType:
            is_users = _is_users(value)
            instructions = _all_instructions(value.__code__) if is_users else ()
            read = {each.argval for each in instructions if each.opname == "LOAD_GLOBAL"}
            cells = zip(value.__code__.co_freevars, value.__closure__ or (), strict=True)
            members = [(name, cell.cell_contents) for name, cell in cells if cell != CellType()]
            members += [(name, value.__globals__.get(name)) for name in sorted(read)]
            return [*members, ("", value.__defaults__), ("", value.__kwdefaults__)], is_users
        if kind in (MethodType, staticmethod, classmethod):
            return [("", value.__func__), ("", getattr(value, "__self__", None))], is_held
        if kind is partial:
            return [("", value.func), ("", value.args), ("", value.keywords)], is_held
        if issubclass(kind, property):
            return [("", value.fget)], is_held
        if issubclass(kind, ModuleType):
            return self._named(vars(value), set()) if is_users_module(value) else [], True
        if kind in _CONTAINERS:
            return self._items(value), is_held
        owner = value if issubclass(kind, type) else kind
        bases = [base for base in reversed(owner.__mro__) if _is_users(base)]
        attributes = {name: each for base in bases for name, each in vars(base).items()}
        if owner is not value:
            slots = [name for name, each in attributes.items() if isinstance(each, MemberDescriptorType)]
            attributes |= {name: getattr(value, name, None) for name in (*slots, *attributes.get("_fields", ()))}
            attributes |= vars(value) if kind.__dictoffset__ else {}
        is_users = bool(bases) or (is_held and kind in (SimpleNamespace, argparse.Namespace))
        if not is_users:
            return list(attributes.items()), False
        called = {name for name, each in attributes.items() if type(each) is FunctionType and name not in _NOT_CALLED}
        # Python calls special methods without naming them, and a library may call any.
        return self._named(attributes, {name for name in called if name.endswith("__") or not is_held}), True

    def _items(self, container: Any) -> list[tuple[str, Any]]:
        if len(container) > MOST_ITEMS:
            return []
        if isinstance(container, dict):  # One with a key that the code names is a configuration, with more in it.
            named = [(key, each) for key, each in container.items() if isinstance(key, str) and key in self.names]
            return named or sorted(((_constant(key), each) for key, each in container.items()), key=lambda x: x[0])
        items = container if isinstance(container, list | tuple) else sorted(container, key=_constant)
        return [("", each) for each in items]

    def _named(self, attributes: dict[str, Any], methods: set[str]) -> list[tuple[str, Any]]:
        return [(name, attributes[name]) for name in sorted(methods | (attributes.keys() & self.names))]

    def _instructions(self, code: CodeType) -> list[tuple[str, str]]:
        """Describes code without its lines and its docstring."""
        arguments = [(each.opname, each.argval) for each in _all_instructions(code)]
        self.names |= {argument for _, argument in arguments if isinstance(argument, str)}
        return [(name, _literal(argument)) for name, argument in arguments]


def _is_users(definition: FunctionType | type) -> bool:
    """Tells whether the user wrote a function or a class. A wrapper has the `__module__` of what it wraps."""
    name = definition.__globals__.get("__name__") if isinstance(definition, FunctionType) else definition.__module__
    return is_users_module(sys.modules.get(str(name)))


def _all_instructions(code: CodeType) -> Iterator[dis.Instruction]:
    for each in dis.get_instructions(code):
        yield from _all_instructions(each.argval) if isinstance(each.argval, CodeType) else [each]


def _literal(value: Any) -> str:
    return repr(sorted(map(repr, value)) if isinstance(value, frozenset) else value)


def _constant(value: Any) -> str:
    """Describes a number, a word or a small array. It returns "" for anything else, and for a path."""
    if type(value) is np.ndarray:
        return repr(value.tolist()) if value.size <= MOST_ELEMENTS and value.dtype.kind in "biuf" else ""
    if type(value) is str:
        return repr(value) if len(value) <= MOST_ITEMS and os.sep not in value else ""
    return repr(value) if issubclass(type(value), int | float | np.number | range) else ""
