"""Hashes the user's functions that the `batch` of a `meshcut.Job` can reach, since a notebook has no file to compare.

It follows globals, closures, attributes that the code names, and functions that were given to a library. The hash
refuses nothing by itself. It only decides whether a resume makes the earlier batches again (see launch/data_check.py).
"""

import argparse
import contextlib
import dis
import sys
from collections import OrderedDict, defaultdict, deque
from collections.abc import Iterator
from functools import partial
from types import CellType, CodeType, FunctionType, MemberDescriptorType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np
import xxhash

from meshcut.ir.fingerprint import is_users_module

MOST_ITEMS = 4096
"""A container with more items is data, and is not opened."""
MOST_MEMBERS = 100_000
"""Once a walk has met this many, it opens no more containers, and at twice as many it ends."""
_CONTAINERS = (dict, OrderedDict, defaultdict, list, tuple, set, frozenset)
_LEAVES = (int, float, str, bytes, np.ndarray, np.generic, range, type(None))
_CONSTRUCTORS = {"__new__", "__init__", "__post_init__"}
_NOT_CALLED = _CONSTRUCTORS | {"__repr__", "__eq__", "__hash__", "__annotate_func__"}
"""These name every attribute of an object, whichever of them `batch` reads."""


def hash_batch_code(batch: Any) -> int:
    """Returns the hash. Call it before `batch`, which may fill caches."""
    walk, known = _Walk(), -1
    while known != len(walk.names) + len(walk.keys):  # Later code may name more attributes of an earlier object.
        known = len(walk.names) + len(walk.keys)
        code = walk.run(batch)
    return _hash(sorted(code))


class _Walk:
    """Visits the nearest objects first."""

    def __init__(self) -> None:
        self.names: set[str] = set()
        """The names and strings in the code that has been reached."""
        self.keys: set[str] = set()
        """Those of the strings that it looks up, as in `options["seed"]` or `options.get("seed")`."""

    def run(self, root: Any) -> list[int]:
        """Returns the hashes of the user's functions."""
        code, met = [], 0
        pending, seen = deque([(root, True)]), dict[tuple[int, bool], Any]()
        while pending and met < 2 * MOST_MEMBERS:
            value, is_held = pending.popleft()
            if (id(value), is_held) in seen or (met > MOST_MEMBERS and type(value) in _CONTAINERS):
                continue
            seen[id(value), is_held] = value
            with contextlib.suppress(Exception):  # It may be any object of any library.
                members, is_users = self._members(value, is_held)
                met += len(members)
                pending += [(each, is_users) for _, each in members if not issubclass(type(each), _LEAVES)]
                if is_users and type(value) is FunctionType:
                    code.append(_hash(self._instructions(value.__code__)))
        return code

    def _members(self, value: Any, is_held: bool) -> tuple[list[tuple[str, Any]], bool]:
        """Returns what an object refers to, by name, and whether those are the user's."""
        kind = type(value)
        if kind is FunctionType:
            is_users = _is_users(value)
            instructions = _all_instructions(value.__code__) if is_users else ()
            read = {each.argval for each in instructions if each.opname == "LOAD_GLOBAL"}
            cells = zip(value.__code__.co_freevars, value.__closure__ or (), strict=True)
            members = [(name, cell.cell_contents) for name, cell in cells if cell != CellType() and name != "__class__"]
            members += [(name, value.__globals__.get(name)) for name in sorted(read)]
            return [*members, ("", value.__defaults__), ("", value.__kwdefaults__)], is_users
        if kind in (MethodType, staticmethod, classmethod):
            return [("", value.__func__), ("", getattr(value, "__self__", None))], is_held
        if kind is partial:
            return [("", value.func), ("", value.args), ("", value.keywords)], is_held
        if issubclass(kind, property):
            return [("", value.fget)], is_held
        if issubclass(kind, ModuleType):
            is_users = kind is ModuleType and is_users_module(value)  # A look at a lazy module would run it.
            return self._named(list(vars(value).items()), set()) if is_users else [], True
        if kind in _CONTAINERS:
            return self._items(value, self.keys), is_held
        owner = value if issubclass(kind, type) else kind
        bases = [base for base in reversed(owner.__mro__) if _is_users(base)]
        attributes = [each for base in bases for each in vars(base).items()]  # `super()` reaches those overridden.
        if owner is not value:
            slots = [name for name, each in attributes if type(each) is MemberDescriptorType]
            fields = {name: getattr(value, name, None) for name in (*slots, *dict(attributes).get("_fields", ()))}
            attributes += (fields | (vars(value) if kind.__dictoffset__ else {})).items()
        is_users = bool(bases) or (is_held and kind in (SimpleNamespace, argparse.Namespace))
        if not is_users:
            return attributes, False
        called = {name for name, each in attributes if type(each) is FunctionType and name not in _NOT_CALLED}
        # Python calls special methods without naming them, and a library may call any.
        called = {name for name in called if name.endswith("__") or not is_held}
        members = self._named(attributes, called | _CONSTRUCTORS if owner is value else called)
        if issubclass(kind, dict) and dict.__len__(value) <= MOST_ITEMS:  # Its keys may be read as attributes.
            members += self._items(dict(dict.items(value)), self.names)
        return members, True

    def _items(self, container: Any, keys: set[str]) -> list[tuple[str, Any]]:
        if len(container) > MOST_ITEMS:
            return []
        if isinstance(container, dict):  # One with a key that the code looks up is a configuration, with more in it.
            named = [(key, each) for key, each in container.items() if type(key) is str and key in keys]
            pairs = named or [(key if type(key) is str else "", each) for key, each in container.items()]
            return sorted(pairs, key=lambda x: x[0]) + [("", key) for key in container if type(key) is tuple]
        return [("", each) for each in container]

    def _named(self, attributes: list[tuple[str, Any]], methods: set[str]) -> list[tuple[str, Any]]:
        return sorted((each for each in attributes if each[0] in methods or each[0] in self.names), key=lambda x: x[0])

    def _instructions(self, code: CodeType) -> list[tuple[str, str]]:
        """Describes code without its lines and its docstring."""
        found = list(_all_instructions(code))
        self.names |= {each.argval for each in found if isinstance(each.argval, str)}
        for before, each, after in zip(found, found[1:], found[2:], strict=False):
            is_looked_up = after.opname == "BINARY_SUBSCR" or after.argrepr == "[]" or before.argval == "get"
            if is_looked_up and each.opname == "LOAD_CONST" and isinstance(each.argval, str):
                self.keys.add(each.argval)
        return [(each.opname, _literal(each.argval)) for each in found]


def _hash(description: list[Any]) -> int:
    return xxhash.xxh3_64_intdigest(ascii(description).encode())


def _is_users(definition: FunctionType | type) -> bool:
    """Tells whether the user wrote a function or a class. A wrapper has the `__module__` of what it wraps."""
    name = definition.__globals__.get("__name__") if isinstance(definition, FunctionType) else definition.__module__
    return is_users_module(sys.modules.get(str(name)))


def _all_instructions(code: CodeType) -> Iterator[dis.Instruction]:
    for each in dis.get_instructions(code):
        yield from _all_instructions(each.argval) if isinstance(each.argval, CodeType) else [each]


def _literal(value: Any) -> str:
    return repr(sorted(map(repr, value)) if isinstance(value, frozenset) else value)
