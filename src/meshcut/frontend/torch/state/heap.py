"""Takes snapshots of all the Python state that a step can reach, and finds the changes between two.

Python cannot read a tensor's value while a step is recorded. So what the step does depends only on Python's own state,
and if one step leaves that state as it found it, every later step is the same program. A snapshot makes this testable.
It walks from the model, the optimizer and the step through attributes, containers, closures and globals (holders.py),
and names each object by the shortest path to it, such as `model.norm.running_mean` or `history[0]`.
"""

import enum
import math
import pathlib
import types
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
import torch

from meshcut.frontend.torch import private
from meshcut.frontend.torch.state.holders import UNKNOWN, Holder, holders_of, is_opaque
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.symbolic.tripwires import Tripwire
from meshcut.support.objects import Visit, Walk

_ATOMS = frozenset({type(None), bool, int, float, complex, str, bytes, range, types.CodeType})
_ATOMS |= {torch.dtype, torch.device, torch.Size, Tripwire, pathlib.PosixPath, pathlib.PurePosixPath}
_OF_NUMPY = (np.generic, np.dtype)
_SIZED = (list, dict, np.ndarray, torch.Tensor)
_MODULE_PARTS = ("_modules", "_parameters", "_buffers")
"""The dicts whose items a module shows as its attributes."""
_TABLES = {name: type(x) for name, x in vars(torch.nn.Module()).items() if isinstance(x, dict | set)}
"""Each module has these, mostly for hooks. They are three quarters of a model's objects, and nearly all are empty."""


class Link(NamedTuple):
    """What a snapshot holds in place of an object: its path."""

    path: str


@dataclass(eq=False)
class _Opaque:
    """An object that cannot be looked into. Another takes its place unnoticed only if it says that they are equal."""

    thing: Any

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, _Opaque) or type(self.thing) is not type(other.thing):
            return False
        return self.thing is other.thing or (self.thing == other.thing) is True


@dataclass(slots=True)
class Place:
    """One variable, attribute or item."""

    path: str
    group: "_Group"
    key: Any
    described_key: Any = None
    """The key, or its `Link` if it stands for an object. That is the same after another `make`."""

    @property
    def was(self) -> Any:
        """What it held when the snapshot was taken."""
        return self.group.contents.get(self.key)

    def get(self) -> Any:
        """Returns what it holds now."""
        return self.group.holder.read().get(self.key)

    def put(self, value: Any) -> None:
        """Makes it hold a value. A tuple is replaced in the place that holds it."""
        holder, owner = self.group.holder, self.group.owner
        if holder.write:
            holder.write(holder.read() | {self.key: value})
        elif owner.place and isinstance(items := owner.place.get(), tuple):
            changed = [value if index == self.key else item for index, item in enumerate(items)]
            owner.place.put(getattr(type(items), "_make", tuple)(changed))

    @property
    def outermost_copy(self) -> "Place | None":
        """The place at or above this one that is in a copy of an object's state, such as a generator's."""
        above = self.group.owner.place
        return (above and above.outermost_copy) or (self if self.group.holder.is_copy else None)

    @property
    def is_writable(self) -> bool:
        """Whether `put` has an effect."""
        owner = self.group.owner
        in_tuple = isinstance(owner.thing, tuple) and owner.place is not None and owner.place.is_writable
        return self.group.holder.write is not None or in_tuple

    @property
    def is_variable(self) -> bool:
        """Whether it can hold any object."""
        holder = self.group.holder
        return holder.write is not None and not holder.is_cache and not holder.is_copy


@dataclass(slots=True)
class _Object:
    thing: Any
    path: str
    place: Place | None
    identity: Any
    """What two snapshots must agree on, apart from the object's places."""
    groups: list["_Group"] = field(default_factory=list)


@dataclass(slots=True)
class _Group:
    owner: _Object
    holder: Holder
    contents: dict[Any, Any]
    described: dict[Any, Any]
    """The contents, with a `Link` for each object."""
    keys: dict[Any, Any]
    """The key in `contents` for each `Link` among the keys of `described`."""

    @property
    def is_in_cache(self) -> bool:
        """Whether these places hold a function's remembered results."""
        above = self.owner.place
        return self.holder.is_cache or bool(above and above.group.holder.is_cache and not callable(self.owner.thing))

    def place(self, described_key: Any) -> Place:
        shown = described_key.path if isinstance(described_key, Link) else described_key
        owner = self.owner.path
        if owner.endswith(_MODULE_PARTS) and "." in owner:
            path = f"{owner.rpartition('.')[0]}.{shown}"
        else:
            path = self.holder.label.format(path=owner, key=shown)
        return Place(path, self, self.keys.get(described_key, described_key), described_key)


class Change(NamedTuple):
    """A place that holds something else in a later snapshot."""

    before: Place
    after: Place


class Snapshot:
    """The Python state that can be reached from some roots, at one moment.

    `names` gives some tensors their paths, by `id`. `identify` returns what must stay the same about a tensor.
    What a container of over `most_items` holds is not looked into.
    """

    def __init__(
        self,
        roots: Mapping[str, Any],
        names: Mapping[int, str] = types.MappingProxyType({}),
        identify: Callable[[torch.Tensor, str], Any] = lambda tensor, path: None,
        most_items: float = math.inf,
    ) -> None:
        self.tensors: dict[str, torch.Tensor] = {}
        self.numbers: dict[str, Place] = {}
        """The places that hold a number which is known only when the step runs."""
        self._names, self._identify, self._most_items = names, identify, most_items
        self._by_path: dict[str, _Object] = {}
        self._paths = dict(names)
        self._empty: dict[str, tuple[Any, _Group, str]] = {}
        """The modules' empty tables, by their paths. One joins `_by_path` only when it is seen to hold something."""
        self._members: list[_Group] = []
        self._variables: set[tuple[int, Any]] = set()
        """Where the `numbers` are. Several functions may name one variable."""
        self._walk = Walk(self._look_into, nearest_first=True)
        with private.without_function_modes():
            for path, root in roots.items():
                self._link(root, path, None)
            self._walk.finish()
            self._reach_members()
        del self._walk  # It refers to this snapshot, and to an object for each visit.

    def _reach_members(self) -> None:
        """Looks into the objects that only sets hold. No path leads to them, so they cannot be state."""
        tensors, numbers, done = self.tensors.copy(), self.numbers.copy(), 0
        while waiting := list(self._by_path.values())[done:]:
            done += len(waiting)
            for found in waiting:
                if isinstance(found.thing, set | frozenset) and len(found.thing) <= self._most_items:
                    members = {id(each): each for each in found.thing.copy() if not _is_atom(each)}
                    group = _Group(found, Holder("{path}", members.copy, is_copy=True, is_fixed=True), members, {}, {})
                    group.described.update((key, self._describe(each, group, key)) for key, each in members.items())
                    self._members.append(group)
            self._walk.finish()
        self.tensors, self.numbers = tensors, numbers

    def _link(self, thing: Any, path: str, place: Place | None) -> Link:
        if (known := self._paths.get(id(thing), "")) in self._empty:
            return Link(known)
        visit, is_new = self._walk.reach(thing)
        if is_new:
            path = self._unique(self._names.get(id(thing), path))
            self._paths[id(thing)] = path
            identity: Any = type(thing)
            if isinstance(thing, torch.Tensor):
                self.tensors[path], identity = thing, self._identify(thing, path)
            elif isinstance(thing, type | types.ModuleType):
                identity = thing.__name__
            elif is_opaque(identity):
                identity = _Opaque(thing)
            self._by_path[path] = visit.found = _Object(thing, path, place, identity)
        return Link(visit.found.path)

    def _unique(self, path: str) -> str:
        unique, count = path, 1
        while unique in self._by_path or unique in self.numbers:
            unique, count = f"{path}~{count}", count + 1
        return unique

    def _look_into(self, _: Walk, visit: Visit) -> _Object:
        found: _Object = visit.found
        tables = _TABLES if issubclass(type(found.thing), torch.nn.Module) else {}
        for holder in holders_of(found.thing):
            contents = holder.read()
            found.groups.append(group := _Group(found, holder, contents, contents, {}))
            if len(contents) > self._most_items:
                continue
            is_plain = _ATOMS.issuperset(map(type, (*contents, *contents.values())))
            if holder.followed is None and is_plain and self._paths.keys().isdisjoint(contents):
                continue
            group.described = {}
            for key, value in contents.items():
                described_key = key
                if tables.get(key) is type(value) and not value and id(value) not in self._paths:
                    path = self._paths[id(value)] = f"{found.path}.{key}"
                    self._empty[path], group.described[key] = (value, group, key), Link(path)
                    continue
                if type(key) is not str and not _is_atom(key):
                    described_key = self._link(key, f"{found.path}.key", None)
                    group.keys[described_key] = key
                elif type(key) is int and key in self._paths:  # As in `counts[id(parameter)]`.
                    group.keys[described_key := Link(f"id({self._paths[key]})")] = key
                if holder.followed is None or key in holder.followed:
                    group.described[described_key] = self._describe(value, group, described_key)
        return found

    def _describe(self, value: Any, group: _Group, key: Any) -> Any:
        if _is_atom(value):
            return value
        if id(value) in self._paths and id(value) not in self._names:
            return Link(self._paths[id(value)])
        place = group.place(key)
        if isinstance(value, Number):
            if (variable := (id(group.holder.home(key) if group.holder.home else group), key)) not in self._variables:
                self._variables.add(variable)
                self.numbers[self._unique(place.path)] = place
            return Number
        return self._link(value, place.path, place)

    def _take_in(self, paths: Iterable[str]) -> None:
        """Gives some of the empty tables the groups that they had."""
        for path in list(paths):
            table, group, key = self._empty.pop(path)
            self._by_path[path] = found = _Object(table, path, group.place(key), type(table))
            for holder, of_empty in zip(holders_of(table), holders_of(type(table)()), strict=True):
                found.groups.append(_Group(found, holder, of_empty.read(), of_empty.read(), {}))

    def _align_with(self, other: "Snapshot") -> None:
        """Lets both have the groups of each table that is empty in only one."""
        for one, two in ((self, other), (other, self)):
            one._take_in(sorted(one._empty.keys() & two._by_path.keys()))

    def empty_tables(self) -> list[Any]:
        """Returns the modules' tables that `groups` has left out, since they are still empty."""
        return [table for table, _, _ in self._empty.values()]

    def instances(self, kind: type) -> list[Any]:
        """Returns the objects of a class that were reached."""
        return [each.thing for each in self._by_path.values() if issubclass(type(each.thing), kind)]

    def groups(self) -> Iterator[_Group]:
        """Yields every group of places, but for those of the `empty_tables`."""
        self._take_in(path for path, each in self._empty.items() if each[0])
        return (group for found in list(self._by_path.values()) for group in found.groups)

    def groups_with(self, later: "Snapshot") -> Iterator[tuple[_Group, _Group]]:
        """Yields each group of places that a later snapshot has too, with that one's."""
        self._align_with(later)
        for path, old in self._by_path.items():
            if (new := later._by_path.get(path)) and new.thing is old.thing:
                yield from zip(old.groups, new.groups, strict=False)

    def places_of(self, thing: Any) -> list[Place]:
        """Returns the variables through which an object is reached: those that hold it, or a tuple of it, and so on."""
        found, waiting, seen = [], [id(thing)], {id(thing)}
        while waiting:
            for group, key in self._holding.get(waiting.pop(), ()):
                if (place := group.place(key)).is_variable:
                    found.append(place)
                elif (owner := id(group.owner.thing)) not in seen:
                    seen.add(owner)
                    waiting.append(owner)
        return found

    @cached_property
    def _holding(self) -> dict[int, list[tuple[_Group, Any]]]:
        holding: dict[int, list[tuple[_Group, Any]]] = {}
        for group in (*self.groups(), *self._members):
            for key, value in group.described.items():
                if type(value) is Link:
                    holding.setdefault(id(group.contents[group.keys.get(key, key)]), []).append((group, key))
        return holding

    def lengths(self) -> dict[str, int]:
        """Returns the length of each container and array, by its path."""
        sized = ((path, found.thing) for path, found in self._by_path.items() if type(found.thing) in _SIZED)
        return {path: len(thing) for path, thing in sized if getattr(thing, "ndim", 1)}

    def has(self, thing: Any) -> bool:
        """Tells whether an object was reached."""
        return id(thing) in self._paths

    def unknown(self) -> list[Place]:
        """Returns the variables that hold an object whose state cannot be read."""
        things = [x.owner.thing for x in self.groups() if x.holder.is_copy and x.contents.get(0) is UNKNOWN]
        return [place for thing in things for place in self.places_of(thing)]

    def changes_until(self, later: "Snapshot") -> Iterator[Change]:
        """Yields the places that differ in a later snapshot, nearest to the roots first."""
        self._align_with(later)
        for path, old in list(self._by_path.items()):
            if (new := later._by_path.get(path)) is None:
                continue  # The place that held it has changed.
            if old.identity != new.identity or len(old.groups) != len(new.groups):
                if old.place and new.place:
                    yield Change(old.place, new.place)
                continue
            for before, after in zip(old.groups, new.groups, strict=True):
                if before.described != after.described:
                    for key in before.described | after.described:
                        if not _same(before.described.get(key, _Group), after.described.get(key, _Group)):
                            yield Change(before.place(key), after.place(key))
                elif isinstance(old.thing, dict) and (first := _first_out_of_order(before.described, after.described)):
                    yield Change(before.place(first[0]), after.place(first[1]))

    def assignments_until(self, later: "Snapshot") -> Iterator[Change]:
        """Yields the changes, and also the places that hold another tensor or unknown number in a later snapshot."""
        found = {(id(new.group), id(new.key)): Change(old, new) for old, new in self.changes_until(later)}
        for group in self.groups():
            for key in group.described:
                value = group.contents.get(group.keys.get(key, key))
                if isinstance(value, torch.Tensor | Number) and (new := later.counterpart(old := group.place(key))):
                    found[id(new.group), id(new.key)] = Change(old, new)
        return (change for change in found.values() if change.before.was is not change.after.was)

    def counterpart(self, place: Place) -> Place | None:
        """Returns the place that has the same path as one in another snapshot, if there is one."""
        theirs = place.group.owner
        self._take_in(self._empty.keys() & {theirs.path})
        ours, index = self._by_path.get(theirs.path), [id(each) for each in theirs.groups].index(id(place.group))
        if ours is None or len(ours.groups) != len(theirs.groups):
            return None
        found = ours.groups[index].place(place.described_key)
        return found if found.key in found.group.contents else None

    def replace(self, substitutes: Mapping[int, Any]) -> None:
        """Puts a substitute, by the `id` of the original, in every place that holds one, and for every such key."""
        for group in self.groups():
            for key, value in group.contents.items():
                if id(value) in substitutes:
                    Place("", group, key).put(substitutes[id(value)])
            if group.holder.write and not substitutes.keys().isdisjoint(map(id, group.contents)):
                group.holder.write({substitutes.get(id(key), key): value for key, value in group.holder.read().items()})

    def changed_groups(self) -> Iterator[_Group]:
        """Yields the groups that no longer hold what they did, and that can be written."""
        return (x for x in self.groups() if x.holder.write and not is_unchanged(x.contents, x.holder.read()))

    def restore(self) -> None:
        """Puts back whatever has changed since the snapshot, as far as Python allows it."""
        with private.without_function_modes():
            for group in self.changed_groups():
                assert group.holder.write
                group.holder.write(group.contents)


def is_unchanged(old: dict[Any, Any], new: dict[Any, Any]) -> bool:
    """Tells whether two readings of a holder have the very same objects."""
    return len(old) == len(new) and all(map(is_same, old.values(), new.values())) and old.keys() == new.keys()


def is_same(one: Any, other: Any) -> bool:
    """Tells whether two values are one object, or are equal and immutable."""
    return one is other or bool(
        type(one) is type(other) is not Tripwire and (type(one) is frozenset or _is_atom(one)) and one == other
    )


def _first_out_of_order(old: dict[Any, Any], new: dict[Any, Any]) -> tuple[Any, Any] | None:
    return next((keys for keys in zip(old, new, strict=True) if keys[0] != keys[1]), None)


def _is_atom(value: Any) -> bool:
    """Tells whether a value is immutable, and so can be compared with `==`."""
    if type(value) in _ATOMS or isinstance(value, _OF_NUMPY):
        return True
    if isinstance(value, enum.Enum):  # A member may have been given attributes, or a value that can change.
        return _is_atom(value.value) and all(name.endswith("_") for name in vars(value))
    return (type(value) is frozenset or (type(value) is tuple and len(value) not in (1, 2))) and all(
        map(_is_atom, value)
    )


def _same(one: Any, other: Any) -> bool:
    if Tripwire in (type(one), type(other)):
        return one is other
    return bool(one is other or one == other or (one != one and other != other))
