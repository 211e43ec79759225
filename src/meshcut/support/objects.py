"""Walks the user's objects, and reads what they hold: closures, slots, and the functions that wrappers call.

There is one walker. Each of its users says only which parts of an object to follow, and what to make of them:

    ir/fingerprint.py           recognises a callback in another process, so it leaves out what may be a log or a cache
    job/assignments.py          finds any assignment to a module, so it leaves out nothing but code
    frontend/torch/state/heap.py      finds the state that a step changes, so it keeps the path to each place
"""

import contextlib
import dis
import inspect
import types
from collections import deque
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass
from functools import cache, partial
from typing import Any

_METHODS = (types.MethodType, staticmethod, classmethod)


@dataclass(slots=True)
class Visit:
    """An object that a walk has reached. It keeps the object alive, so that its `id` is not reused."""

    thing: Any
    context: Any
    """Whatever else decides which of its parts are followed. An object is visited once in each context."""
    number: int
    """How many visits came before it."""
    found: Any = None
    """What `look_into` has returned. It is None until then, which is what a cycle sees."""


class Walk:
    """Looks into each object once, however many paths lead to it. `look_into` reaches the parts that it follows.

    It goes depth first, so a part's `found` is ready when `reach` returns. With `nearest_first` it goes breadth first,
    in `finish`. Each object is then reached by its shortest path, and no chain is too long for Python's stack.
    """

    def __init__(self, look_into: Callable[["Walk", Visit], Any], *, nearest_first: bool = False) -> None:
        self._look_into, self._nearest_first = look_into, nearest_first
        self._visits: dict[tuple[int, Hashable], Visit] = {}
        self._waiting: deque[Visit] = deque()

    def reach(self, thing: Any, context: Hashable = None) -> tuple[Visit, bool]:
        """Returns an object's visit, and whether this is the first path to it."""
        if visit := self._visits.get(key := (id(thing), context)):
            return visit, False
        self._visits[key] = visit = Visit(thing, context, len(self._visits))
        if self._nearest_first:
            self._waiting.append(visit)
        else:
            visit.found = self._look_into(self, visit)
        return visit, True

    def finish(self) -> list[Visit]:
        """Looks into all that is waiting, and returns every visit in order."""
        while self._waiting:
            visit = self._waiting.popleft()
            visit.found = self._look_into(self, visit)
        return list(self._visits.values())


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
    """Returns the attributes that a class and its bases keep in `__slots__`, but for those that a subclass hides."""
    members = [item for each in kind.__mro__ if "__slots__" in vars(each) for item in vars(each).items()]
    slots = (name for name, member in members if isinstance(member, types.MemberDescriptorType))
    return tuple(name for name in slots if isinstance(inspect.getattr_static(kind, name), types.MemberDescriptorType))


def delegates_of(thing: Any) -> dict[str, Any] | None:
    """Returns the functions that one of Python's own wrappers calls, with what it passes them, and else None."""
    if isinstance(thing, partial):
        return {"func": thing.func, "args": thing.args, "keywords": thing.keywords}
    if isinstance(thing, _METHODS):
        return {"function": thing.__func__, "self": getattr(thing, "__self__", None)}
    return None
