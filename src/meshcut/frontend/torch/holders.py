"""Lists the places in which a Python object holds other objects, in one form for every kind of object.

The user's own code is followed everywhere: its classes, its modules and the globals that its functions name. Of an
installed library only the instances and closures are, since its globals are caches and registries.
"""

import array
import collections
import contextlib
import functools
import gc
import io
import logging
import random
import sys
import threading
import types
import weakref
from collections.abc import Callable, Collection, Iterator, MutableMapping
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
import xxhash

from meshcut.frontend.torch import private
from meshcut.objects import cells_of, closure_of, delegates_of, names_in, slots_of
from meshcut.own_code import is_users_class, is_users_file

_OUTPUTS = (io.IOBase, logging.Logger, logging.Handler, threading.Thread)
"""What a step may write to, without any effect on what it computes."""
_BY_NAME = frozenset({"globals", "vars", "eval", "exec"})
"""A function that names one of these may reach any of its globals."""
_PICKLED = (Iterator, bytearray, array.array, np.random.Generator, np.random.RandomState, np.random.BitGenerator)
"""These show their state only to pickle. Other objects in C are left alone, since pickling a table would copy it."""
_CACHED = type(functools.cache(len))
_CACHES_OF_CLASSES = ("_abc_impl", "__slotnames__", "__annotations__")


@dataclass(frozen=True)
class Holder:
    """A group of places in one object, such as its attributes or its items."""

    label: str
    """The format of a place's path, from its object's `path` and its `key`."""
    read: Callable[[], dict[Any, Any]]
    """Returns a shallow copy of what the places hold."""
    write: Callable[[dict[Any, Any]], object] | None = None
    """Makes the places hold exactly this."""
    followed: Collection[Any] | None = None
    """The keys of the places whose objects the step may reach, or None for all."""
    is_copy: bool = False
    """Whether the places are those of a copy of the object's state, such as pickle gets."""


def holders_of(thing: Any) -> Iterator[Holder]:
    """Yields every group of places in an object."""
    if isinstance(thing, _OUTPUTS):
        return
    if isinstance(thing, types.ModuleType):
        if is_users_file(vars(thing).get("__file__")):
            yield _mapping("{path}.{key}", vars(thing), [name for name in vars(thing) if not name.startswith("__")])
    elif isinstance(thing, type):
        if _has_users_code(thing):
            yield _of_class(thing)
            yield _fixed(dict(enumerate(thing.__bases__)))
    elif isinstance(thing, types.FunctionType):
        yield from _of_function(thing)
    elif isinstance(thing, torch.Tensor):
        yield _attributes(thing, ["grad"] * (thing.is_leaf or thing.retains_grad) + [*private.TENSOR_HOOKS])
        yield _attributes(thing, [name for name in vars(thing) if not name.startswith("_")])
    else:
        yield from _of_instance(thing)


def _of_function(function: types.FunctionType) -> Iterator[Holder]:
    code = function.__code__
    cells = cells_of(function)

    def write(contents: dict[str, Any]) -> None:
        for name, value in contents.items():
            cells[name].cell_contents = value

    yield Holder("{key}", functools.partial(closure_of, function), write)
    yield _mapping("{path}.{key}", vars(function))
    yield _fixed({"code": code})
    if is_users_file(code.co_filename):
        yield _fixed({"defaults": function.__defaults__, "keyword_defaults": function.__kwdefaults__})
        names = set(names_in(code))
        modules = {name: sys.modules[name] for name in sorted(names) if name in sys.modules}
        yield _fixed({name: each for name, each in modules.items() if is_users_file(getattr(each, "__file__", None))})
        if not names.isdisjoint(_BY_NAME):
            names = names | {name for name in function.__globals__ if not name.startswith("__")}
        yield _globals(function.__globals__, sorted(names))


def _of_instance(thing: Any) -> Iterator[Holder]:
    kind: Any = type(thing)
    if isinstance(thing, dict | weakref.WeakKeyDictionary):
        yield _mapping("{path}[{key}]", thing)
    elif isinstance(thing, list | collections.deque):
        yield Holder("{path}[{key}]", lambda: dict(enumerate(thing)), lambda items: _refill(thing, items.values()))
    elif isinstance(thing, tuple):
        yield Holder("{path}[{key}]", lambda: dict(enumerate(thing)))
    elif isinstance(thing, set):
        yield Holder("{path}", lambda: {0: frozenset(thing)}, lambda items: _refill(thing, items[0]))
    elif not hasattr(thing, "__slots__"):
        yield from _of_native(thing)
    if isinstance(getattr(thing, "__dict__", None), dict):
        yield _mapping("{path}.{key}", vars(thing))
    if slots := slots_of(kind):
        yield _attributes(thing, slots)
    if _has_users_code(kind):
        yield Holder(kind.__name__, lambda: {"class": kind})


def _of_native(thing: Any) -> Iterator[Holder]:
    """Yields the state that an object keeps in C."""
    if isinstance(thing, random.Random):
        if not isinstance(thing, random.SystemRandom):
            yield Holder("{path}", lambda: {0: thing.getstate()}, lambda state: thing.setstate(state[0]), is_copy=True)
    elif isinstance(thing, np.ndarray):
        if thing.dtype.hasobject:
            yield _fixed(dict(enumerate(thing.flat)))
        elif thing.flags.writeable and not isinstance(thing, np.memmap):
            yield Holder(
                "{path}", lambda: {0: xxhash.xxh3_64_intdigest(np.ravel(thing, "K").view(np.uint8).data)}, is_copy=True
            )
    elif isinstance(thing, types.GeneratorType):
        frame = thing.gi_frame
        yield Holder("{path}.{key}", lambda: {"position": frame.f_lasti, **frame.f_locals} if frame else {})
    elif isinstance(thing, _CACHED):
        yield Holder("{path}", lambda: dict(enumerate(gc.get_referents(thing))), lambda _: thing.cache_clear())
    elif delegates := delegates_of(thing):
        yield _fixed(delegates)
    elif isinstance(thing, types.BuiltinMethodType):
        yield _fixed({"self": thing.__self__, "function": thing.__name__})
    elif isinstance(thing, property):
        yield _fixed(dict(enumerate(gc.get_referents(thing))))
    elif isinstance(thing, weakref.ref):
        yield _fixed({"referent": thing()})
    elif isinstance(thing, torch.Generator):
        yield Holder("{path}", lambda: {0: _state_of(thing)}, lambda state: _set_state(thing, state[0]), followed=())
    elif isinstance(thing, _PICKLED):
        with contextlib.suppress(Exception):
            yield Holder("{path}", dict(enumerate(thing.__reduce_ex__(2)[1:3])).copy, is_copy=True)


def _state_of(generator: torch.Generator) -> bytes:
    with private.without_modes():
        return generator.get_state().numpy().tobytes()


def _set_state(generator: torch.Generator, state: bytes) -> None:
    with private.without_modes():
        generator.set_state(torch.frombuffer(bytearray(state), dtype=torch.uint8))


@functools.cache
def _has_users_code(kind: type) -> bool:
    """A library's class counts too once the user has replaced one of its methods."""
    files = [each.__code__.co_filename for each in vars(kind).values() if isinstance(each, types.FunctionType)]
    return kind.__module__ == "__main__" or is_users_class(kind) or any(map(is_users_file, files))


def _fixed(contents: dict[Any, Any]) -> Holder:
    return Holder("{path}.{key}", contents.copy)


def _mapping(label: str, mapping: MutableMapping[Any, Any], followed: Collection[Any] | None = None) -> Holder:
    def write(contents: dict[Any, Any]) -> None:
        for key in [key for key in mapping if key not in contents]:
            del mapping[key]
        for key, value in contents.items():
            mapping[key] = value

    return Holder(label, lambda: dict(mapping.items()), write, followed)


def _globals(variables: dict[str, Any], names: list[str]) -> Holder:
    def write(contents: dict[str, Any]) -> None:
        for name in names:
            variables.pop(name, None)
        variables.update(contents)

    return Holder("{key}", lambda: {name: variables[name] for name in names if name in variables}, write)


def _attributes(thing: Any, names: Collection[str]) -> Holder:
    def read() -> dict[str, Any]:
        return {name: getattr(thing, name) for name in names if hasattr(thing, name)}

    def write(contents: dict[str, Any]) -> None:
        held = read()
        for name, value in contents.items():
            if name not in held or held[name] is not value:
                setattr(thing, name, value)

    return Holder("{path}.{key}", read, write)


def _of_class(kind: type) -> Holder:
    def read() -> dict[str, Any]:
        return {name: value for name, value in vars(kind).items() if name not in _CACHES_OF_CLASSES}

    def write(contents: dict[str, Any]) -> None:
        for name in read().keys() - contents.keys():
            delattr(kind, name)
        for name, value in contents.items():
            if name not in vars(kind) or vars(kind)[name] is not value:
                setattr(kind, name, value)

    return Holder("{path}.{key}", read, write)


def _refill(container: Any, items: Any) -> None:
    container.clear()
    (container.update if isinstance(container, set) else container.extend)(items)
