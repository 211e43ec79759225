"""Hashes the plain values that a job holds, which shows whether a new file has changed the job.

The program and the first batch do not show that by themselves. A schedule's last step, or the name of a second corpus,
waits in a closure or in an attribute until a late batch needs it.
"""

import contextlib
import hashlib
import itertools
import os
import sys
import tempfile
from collections.abc import Iterable, Sequence
from functools import partial
from pathlib import PurePath
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np

from meshcut.job.data_sample import sample_of
from meshcut.objects import Visit, Walk, closure_of, delegates_of, names_in, slots_of
from meshcut.own_code import is_users_class, is_users_code, is_users_function

MOST_PARTS = 500_000
"""The walk ends after so many, and takes the nearest first."""
MOST_ITEMS = 2000
"""Of a larger collection, only so many items and its length count."""
_PLAIN_HOLDERS = (dict, list, tuple, partial, ModuleType, SimpleNamespace)
_OPAQUE = (sys.stdlib_module_names - {"types", "argparse", "collections"}) | {"jax", "jaxlib"}
"""The objects of these packages hold the state of a process, such as locks and loggers, and no settings."""


def hash_held_values(root: object, homes: Sequence[str]) -> str:
    """Returns a hash that another build of the same job has too. `homes` are folders whose own paths do not count.

    The walk does not find every value, so two jobs with the same hash may still differ.
    """
    hasher = _Hasher(homes)
    (walk := Walk(hasher.look_into, nearest_first=True)).reach([root], ())
    walk.finish()
    return hasher.hash.hexdigest()[:16]


def own_numbers(root: object) -> set[float]:
    """Returns the numbers that the user's own functions and objects hold, or have given to a scheduler.

    A library's other objects count calls and instances, and so differ between a fresh process and one that is in use.
    """
    numbers, room = set[float](), MOST_PARTS

    def look_into(walk: Walk, visit: Visit) -> None:
        nonlocal room
        thing, (is_own, names) = visit.thing, visit.context
        if (kind := type(thing)) is FunctionType:
            names = names_in(thing.__code__) if (is_own := is_users_function(thing)) else ()
        elif kind not in _PLAIN_HOLDERS:
            is_own = is_users_class(kind) or any(each.__name__ == "LRScheduler" for each in kind.__mro__)
        with contextlib.suppress(Exception):
            for name, part in _parts_of(thing, names) if room > 0 else ():
                room, counts = room - 1, is_own and not (type(name) is str and name.startswith("_"))
                if type(part) is int or type(part) is float:
                    numbers.update([float(part)] * counts)
                else:
                    walk.reach(part, (counts, names if type(part) is ModuleType else ()))

    (walk := Walk(look_into, nearest_first=True)).reach(root, (False, ()))
    walk.finish()
    return numbers


class _Hasher:
    def __init__(self, homes: Sequence[str]) -> None:
        self.hash, self._homes, self._room = hashlib.sha256(), homes, MOST_PARTS

    def look_into(self, walk: Walk, visit: Visit) -> None:
        thing = visit.thing
        if self._room < 0:
            return
        names = visit.context
        if type(thing) is FunctionType and is_users_function(thing):
            names = names_in(thing.__code__)
        with contextlib.suppress(Exception):  # A proxy or a lazy collection may raise anything, as it will next time.
            for name, part in _parts_of(thing, names):
                self._room -= 1
                if (value := self._plain(part)) is not None:
                    self.hash.update(ascii((self._plain(name), value)).encode())
                else:
                    walk.reach(part, names if issubclass(type(part), ModuleType) else ())

    def _plain(self, thing: Any) -> object:
        """Returns what counts of a plain value, and None for any other object."""
        kind = type(thing)
        if issubclass(kind, str | PurePath):
            text = os.fspath(thing)
            for home in self._homes:
                text = text.removeprefix(home)
            return "" if text.startswith(tempfile.gettempdir()) else text
        if issubclass(kind, int | float | np.integer | np.floating):
            number = thing.item() if issubclass(kind, np.generic) else thing
            is_address_or_time = 1e9 < abs(number) < 1e19 and number % 10**6 and number % 2**20
            return "" if is_address_or_time else number
        if kind is np.ndarray and thing.dtype.kind in "biuf":
            return thing.shape, sample_of(thing)
        return None


def _parts_of(thing: Any, names: tuple[str, ...]) -> Iterable[tuple[object, object]]:
    """Returns what an object holds, by name. Of a module, only the `names` that the code mentions count."""
    kind = type(thing)
    if kind is FunctionType:
        used = {name: thing.__globals__[name] for name in names if name in thing.__globals__}
        return [*(used | closure_of(thing)).items(), ("", thing.__defaults__), ("", thing.__kwdefaults__)]
    if issubclass(kind, ModuleType):
        own = object.__getattribute__(thing, "__dict__")
        is_users = is_users_code(own.get("__name__", ""), own.get("__file__"))
        return [(name, own[name]) for name in names if name in own and is_users]
    if issubclass(kind, type):
        return [item for each in thing.__mro__ if is_users_class(each) for item in vars(each).items()]
    if kind is property:
        return [("", thing.fget)]
    return [*(delegates_of(thing) or _attributes_of(thing)).items(), *_items_of(thing), ("", kind)]


def _attributes_of(thing: Any) -> dict[str, Any]:
    kind: type = type(thing)
    found = {}
    for name in ("__dict__", *slots_of(kind)):
        with contextlib.suppress(AttributeError):
            found[name] = object.__getattribute__(thing, name)
    if str(kind.__module__).partition(".")[0] in _OPAQUE:
        return {"": found.get("__dict__", {}).get("__wrapped__")}
    return dict(found.pop("__dict__", {})) | found


def _items_of(thing: Any) -> list[tuple[object, object]]:
    """The order is the same in every process, even for what was made from a set."""
    kind = type(thing)
    if issubclass(kind, dict):
        items = list(itertools.islice(dict.items(thing), MOST_ITEMS))
    elif issubclass(kind, set | frozenset) and len(thing) <= MOST_ITEMS:
        items = [(each, 0) for each in thing if type(each) is str]
        items += [(each, 0) for each in sorted(each for each in thing if type(each) is int)]
    elif issubclass(kind, list | tuple):
        items = list(enumerate(itertools.islice(thing, MOST_ITEMS)))
    else:
        return []
    items.sort(key=lambda item: item[0] if type(item[0]) is str else "")
    return items + [("length", len(thing))] * bool(items)
