"""Hashes the Python values that a caller's JAX function can read, so that it is traced again once one has changed.

A needless trace costs only its time, since the same graph is not compiled again. Still, a trainer's method should not
be traced whenever the trainer has logged a loss. So of the user's plain objects, only attributes that the code names
are followed, unless it also names a way to read the others.
"""

import dataclasses
import enum
import inspect
import itertools
import numbers
import sys
import types
import weakref
from collections import deque
from collections.abc import Callable, Hashable, Iterable, Mapping
from functools import partial
from typing import Any

import jax
import numpy as np
import xxhash

from meshcut.objects import Visit, Walk, closure_of, delegates_of, names_in, slots_of
from meshcut.own_code import is_users_class, is_users_function, is_users_module

_ATOMS = (type(None), numbers.Number, str, bytes, range, slice, enum.Enum, np.generic, np.dtype)
_CONSTRUCTORS = frozenset(("__new__", "__init__", "__post_init__", "__setstate__"))
_READING_ANYTHING = frozenset(("vars", "getattr", "attrgetter", "__dict__"))
_serials: dict[int, int] = {}
_next_serial = itertools.count()


def readings_of(function: Callable[..., Any]) -> Hashable:
    """Returns a hash of what a function reaches through its closure, its globals and their attributes."""
    names: dict[str, None] = {}
    while True:
        known, walk = len(names), Walk(partial(_describe, names), nearest_first=True)
        walk.reach([function])
        found = [visit.found for visit in walk.finish()]
        if len(names) == known:  # Otherwise an object that was visited early may have one of the new attributes.
            return xxhash.xxh3_128_digest(ascii(found).encode())


def _describe(names: dict[str, None], walk: Walk, visit: Visit) -> Any:
    thing = visit.thing
    if isinstance(thing, jax.Array | np.memmap):
        return _serial_of(thing)
    if isinstance(thing, np.ndarray) and not thing.dtype.hasobject:
        return thing.shape, thing.dtype, xxhash.xxh3_64_intdigest(np.ravel(thing).view(np.uint8).data)
    parts = [part if isinstance(part, _ATOMS) else [walk.reach(part)[0].number] for part in _parts_of(thing, names)]
    is_named = isinstance(thing, type | types.ModuleType | types.BuiltinFunctionType | np.ufunc)
    return id(thing.__code__ if inspect.isfunction(thing) else thing if is_named else type(thing)), parts


def _parts_of(thing: Any, names: dict[str, None]) -> Iterable[Any]:
    if isinstance(thing, types.FunctionType):
        named = names_in(thing.__code__) if is_users_function(thing) else ()
        names.update(dict.fromkeys(named))
        return closure_of(thing), thing.__defaults__, thing.__kwdefaults__, *map(thing.__globals__.get, named)
    if isinstance(thing, dict):
        return [part for item in list(dict.items(thing)) for part in item]
    if isinstance(thing, list | tuple | set | frozenset | deque | np.ndarray):
        return list(thing.flat if isinstance(thing, np.ndarray) else thing)
    if isinstance(thing, property):
        return [thing.fget]
    if delegates := delegates_of(thing):
        return delegates.values()
    if isinstance(thing, types.ModuleType):
        return [vars(thing).get(name) for name in names] if is_users_module(thing) else ()
    kind = thing if isinstance(thing, type) else type(thing)
    own = {} if kind is thing else dict(getattr(thing, "__dict__", {}))
    own |= {name: getattr(thing, name, None) for name in slots_of(kind) if kind is not thing}
    if kind is not thing and kind.__module__.startswith("meshcut.api."):  # Such as `run.steps_done`.
        own |= {name: getattr(thing, name) for name in names if isinstance(getattr(kind, name, None), property)}
    bases = [vars(base) for base in kind.__mro__ if is_users_class(base)]
    shared = [base.get(name) for base in bases for name in names]
    shared += [
        member
        for base in bases
        for name, member in base.items()
        if callable(member) and _is_called_unnamed(name, kind, is_instance=kind is not thing)
    ]
    return [*shared, own if _may_read_all(kind, names) else {name: own[name] for name in names if name in own}]


def _is_called_unnamed(method: str, kind: type, is_instance: bool) -> bool:
    """Returns whether Python or a library may call a method of the user's, as with `__len__` or Flax's `setup`."""
    if method in _CONSTRUCTORS:
        return not is_instance
    is_special = method.startswith("__") and method.endswith("__")
    return is_special or any(method in vars(base) for base in kind.__mro__ if not is_users_class(base))


def _may_read_all(kind: type, names: dict[str, None]) -> bool:
    """Returns whether attributes may be read that the user's code does not name, as a library reads its own."""
    if kind.__module__.partition(".")[0] == "meshcut":
        return False
    packages = (base.__module__.partition(".")[0] for base in kind.__mro__ if not is_users_class(base))
    is_a_librarys = not sys.stdlib_module_names.issuperset(packages)
    is_container = dataclasses.is_dataclass(kind) or issubclass(kind, Mapping) or hasattr(kind, "tree_flatten")
    return is_a_librarys or is_container or not _READING_ANYTHING.isdisjoint(names)


def _serial_of(array: Any) -> int:
    """Returns a number that no other array has had. An `id` is given out again once its array is freed."""
    if id(array) not in _serials:
        _serials[id(array)] = next(_next_serial)
        weakref.finalize(array, _serials.pop, id(array))
    return _serials[id(array)]
