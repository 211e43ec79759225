"""Gives each reading of a loop that cannot run in a fork its own values of the variables that it changes.

So every reading begins with the user's objects as the job has left them, as one in a fork does. A reading's values
stay in place until another reading needs the same objects, since its threads may be using them.

These are the variables of the user's own objects, classes and functions, and the small containers and arrays in them.
One that held a live object, such as a connection, keeps whatever has replaced that.
"""

import argparse
import collections
import contextlib
import operator
import sys
import weakref
from collections.abc import Callable, Iterable, Iterator
from types import CellType, FunctionType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

import numpy as np

from meshcut.data.kept_generators import MOST_PARTS
from meshcut.project.own_code import is_users_class, is_users_function, is_users_module
from meshcut.support.objects import Visit, Walk, cells_of, delegates_of, names_in, slots_of

_ABSENT: Any = object()
_CONTAINERS = (list, dict, set, collections.deque)
_LEAVES = (int, float, str, bytes, type(None), np.generic, range, frozenset)
_MOST_THINGS = 10_000


class _Variable(NamedTuple):
    """An attribute of an object, or without a name all the contents of a container."""

    holder: Any
    name: str | None = None

    def read(self) -> Any:
        holder, name = self
        if type(holder) is list:
            return holder.copy()
        if name is not None:
            with contextlib.suppress(ValueError):  # A cell may be empty.
                is_slot = isinstance(holder, CellType) or name in _slots_of(holder)
                return getattr(holder, name, _ABSENT) if is_slot else _namespace(holder).get(name, _ABSENT)
            return _ABSENT
        if _is_array(holder):
            return np.asarray(holder).tobytes()
        return [*holder, *holder.values()] if isinstance(holder, dict) else [*holder]

    def write(self, value: Any) -> None:
        holder, name = self
        if name is None and _is_array(holder):
            array = np.asarray(holder)
            array[...] = np.frombuffer(value, array.dtype).reshape(array.shape)
        elif name is None:
            holder.clear()
            add = holder.update if isinstance(holder, dict | set) else holder.extend
            middle = len(value) // 2
            add(dict(zip(value[:middle], value[middle:], strict=True)) if isinstance(holder, dict) else value)
        elif type(holder) is dict:
            holder.pop(name, None) if value is _ABSENT else holder.update({name: value})
        else:
            base: Any = type if isinstance(holder, type) else object
            base.__delattr__(holder, name) if value is _ABSENT else base.__setattr__(holder, name, value)

    def has(self, value: Any) -> bool:
        return self.is_same(self.read(), value)

    def is_same(self, one: Any, other: Any) -> bool:
        if self.name is not None or isinstance(one, bytes):
            return one is other or (type(one) is type(other) in (int, float, str, bytes) and one == other)
        return len(one) == len(other) and all(map(operator.is_, one, other))


class _Change(NamedTuple):
    variable: _Variable
    first: Any
    own: Any
    """That of a container is only read when it is withdrawn, since a cache may grow large."""


_Key = tuple[int, str | None]
_Changes = dict[_Key, _Change]
_shown: dict[_Key, _Changes] = {}
"""For each variable that has a reading's value, all the changes of that reading."""


class Variables:
    """Those of one reading of some data."""

    def __init__(self, data: Any) -> None:
        self._changes: _Changes = {}
        self._named: list[tuple[Any, Callable[[], Iterable[str]]]] = []
        self._containers: dict[_Key, _Variable] = {}
        self._holders: dict[int, bool] = {}
        """Whether each lies in an object that has a state of its own."""
        while True:
            walk = Walk(self._look_into, nearest_first=True)
            walk.reach(data, False)
            walk.finish()
            if not self._withdraw_others():  # Their values may have hidden some objects.
                break
            self._named, self._containers, self._holders = [], {}, {}
        weakref.finalize(self, _withdraw_all, self._changes).atexit = False

    @property
    def are_as_at_first(self) -> bool:
        """Whether a new reading could go on from here, given the states that objects have of their own."""
        return all(self._holders[key[0]] or x.variable.has(x.first) for key, x in self._changes.items())

    @contextlib.contextmanager
    def in_use(self) -> Iterator[None]:
        """Runs a block of the reading."""
        self._withdraw_others()
        for key, change in self._changes.items():
            if key not in _shown:
                change.variable.write(change.own)
                _shown[key] = self._changes
        before, contents = (
            self._read(),
            [(x, x.read()) for key, x in self._containers.items() if key not in self._changes],
        )
        try:
            yield
        finally:
            for variable, old in contents:
                if not variable.has(old):
                    key = id(variable.holder), None
                    self._changes[key], _shown[key] = _Change(variable, old, None), self._changes
            after = self._read()
            for key, (variable, _) in (before | after).items():
                old, new = (each.get(key, (None, _ABSENT))[1] for each in (before, after))
                first = self._changes[key].first if key in self._changes else old
                if not variable.is_same(old, new) and not _is_live(first):
                    self._changes[key], _shown[key] = _Change(variable, first, new), self._changes

    def _withdraw_others(self) -> bool:
        found = [(key, x) for key, x in list(_shown.items()) if x is not self._changes and key[0] in self._holders]
        for key, changes in found:
            _withdraw(key, changes)
        return bool(found)

    def _read(self) -> dict[_Key, tuple[_Variable, Any]]:
        found = (_Variable(holder, name) for holder, names in self._named for name in names())
        return {(id(x.holder), x.name): (x, x.read()) for x in found}

    def _look_into(self, walk: Walk, visit: Visit) -> None:
        thing, kind = visit.thing, type(visit.thing)
        if visit.number > _MOST_THINGS or (isinstance(thing, (*_CONTAINERS, tuple)) and len(thing) > MOST_PARTS):
            return
        has_state = visit.context or hasattr(kind, "load_state_dict") or hasattr(kind, "set_state")

        def follow(holder: Any, names: Callable[[], Iterable[str]] | None = None) -> None:
            self._holders[id(holder)] = has_state and self._holders.get(id(holder), True)
            if names:
                self._named.append((holder, names))
                parts.extend(_Variable(holder, name).read() for name in names())
            else:
                self._containers[id(holder), None] = _Variable(holder)

        parts: list[Any] = [*(delegates_of(thing) or {}).values()]
        if isinstance(thing, FunctionType):
            if is_users_function(thing):
                follow(thing.__globals__, lambda: names_in(thing.__code__))
                follow(thing, lambda: [*vars(thing)])
                parts += [*(thing.__defaults__ or ()), *cells_of(thing).values()]
        elif isinstance(thing, CellType):
            follow(thing, lambda: ["cell_contents"])
        elif isinstance(thing, type | ModuleType):
            if is_users_class(thing) if isinstance(thing, type) else is_users_module(thing):
                holder = thing if isinstance(thing, type) else vars(thing)
                follow(holder, lambda: [name for name in vars(thing) if not name.startswith("__")])
                parts += [*vars(thing).values(), *thing.__bases__] if isinstance(thing, type) else []
        elif isinstance(thing, (*_CONTAINERS, tuple)):
            parts += thing.values() if isinstance(thing, dict) else thing
            if not isinstance(thing, tuple):
                follow(thing)
        elif _is_array(thing):
            with contextlib.suppress(TypeError, RuntimeError):  # NumPy cannot show every tensor.
                array = np.asarray(thing)
                if array.size <= MOST_PARTS and array.flags.writeable and array.dtype.kind in "biuf":
                    follow(thing)
        elif is_users_class(kind) or kind in (SimpleNamespace, argparse.Namespace):
            follow(thing, lambda: [*getattr(thing, "__dict__", ()), *_slots_of(thing)])
            parts.append(kind)
        elif kind.__module__.startswith(_WRAPPERS):
            parts += [x for each in getattr(thing, "__dict__", {}).values() for x in _unpacked(each)]
        for part in parts:
            if not isinstance(part, _LEAVES) and part is not _ABSENT:
                walk.reach(part, has_state)


_WRAPPERS = ("torch.utils.data", "torchdata.", "datasets.", "grain.", "accelerate.data_loader")
"""The objects of these libraries lead to the user's. What they hold themselves is left to them."""


def _unpacked(value: Any) -> list[Any]:
    is_container = isinstance(value, (*_CONTAINERS, tuple))
    return [] if is_container and len(value) > MOST_PARTS else [*value] if is_container else [value]


def _slots_of(thing: object) -> tuple[str, ...]:
    kind: Any = type(thing)
    return slots_of(kind)


def _namespace(holder: Any) -> Any:
    return holder if type(holder) is dict else vars(holder)


def _is_array(thing: Any) -> bool:
    return type(thing) in (np.ndarray, getattr(sys.modules.get("torch"), "Tensor", None))


def _is_live(value: Any) -> bool:
    """Returns whether an object may have been closed or used up before it was replaced."""
    return any(hasattr(type(value), name) for name in ("close", "shutdown", "is_alive", "__next__"))


def _withdraw(key: _Key, changes: _Changes) -> None:
    """A value that somebody else has assigned since stays."""
    if _shown.get(key) is changes:
        del _shown[key]
        variable, first, own = changes[key]
        if variable.name is None:
            changes[key] = _Change(variable, first, variable.read())
        if variable.name is None or variable.has(own):
            variable.write(first)


def _withdraw_all(changes: _Changes) -> None:
    for key in list(changes):
        _withdraw(key, changes)
