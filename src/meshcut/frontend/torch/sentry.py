"""Notices when a variable that a recording has read is changed afterwards, so that the recording is stale.

Recorded code can reach far more than it reads: a trainer's method reaches the trainer's log, its data and its caches.
So a change is put on trial. The code is recorded again, once as things now are, and once with a tripwire in the changed
place. If both give the same graph, the code does not read that place, and it is not watched any more.
"""

import collections
import enum
import operator
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence, Sized
from itertools import chain
from types import FunctionType
from typing import Any, NamedTuple

import numpy as np
import torch

from meshcut.frontend.torch import private
from meshcut.frontend.torch.clues import Clue, Clues
from meshcut.frontend.torch.heap import Change, Place, Snapshot, is_same
from meshcut.frontend.torch.holders import bytes_of, hash_of_bytes
from meshcut.frontend.torch.loading import MOST_CONSTANT_BYTES
from meshcut.frontend.torch.objects_in_c import is_compiled, is_tokenizer
from meshcut.frontend.torch.overlay import wired
from meshcut.frontend.torch.tensors import TracedTensor
from meshcut.frontend.torch.tripwires import Alarm

_MANY_ITEMS, _MANY_BYTES = 2000, 1 << 20
"""A container or an array above this size is costly to watch, so it is put on trial before it has changed."""
_CONTAINERS = (dict, list, set, collections.deque, np.ndarray)
_OF_LEAVES = [operator.attrgetter(name) for name in ("requires_grad", "grad", *private.TENSOR_HOOKS)]


class Stale(NamedTuple):
    """A changed variable that the recorded code reads."""

    path: str
    lines: list[str]
    """The user's lines that read it, as far as they are known."""
    is_clue: bool = False


class Sentry:
    """Watches all that some `roots` reach. `repeats` records the code again, and tells if the graph is the same."""

    def __init__(
        self,
        roots: dict[str, Any],
        repeats: Callable[[], bool],
        left_out: Sequence[Any] = (),
        clues: Mapping[str, Clue] = {},
    ) -> None:
        """The code has also met the `clues`. It is known not to read the contents of the objects `left_out`."""
        self._left_out = left_out
        self._roots, self._repeats, self._alarm = roots, repeats, Alarm()
        self._unread: list[Place] = []
        self._read: dict[str, Stale] = {}
        self._tried: set[Hashable] = set()
        self._names: dict[int, str] = {}
        """A weight keeps its path, or it would seem to change when another way to it is cut."""
        self._accept()
        self._alarm.lengths = self._seen.lengths()
        costly = [*large_objects(self._seen), *filter(is_compiled, self._seen.instances(object))]
        large = [place for thing in costly for place in self._seen.places_of(thing)]
        while large and not self._passes(large):
            large = [place for place in large if self._alarm.path not in (place.path, None)]
        if large:
            self._unread += large
            self._accept()
        reached = {path: Clue(x) for path, x in self._seen.by_path() if is_tokenizer(x) or is_compiled(x)}
        self.clues = Clues({**reached, **clues}, lambda: self._passes([], is_true_to_life=True))

    def find_stale(self) -> Stale | None:
        """Returns something that has changed and that the code reads, if there is any."""
        return self._find_variable() or (Stale(path, [], True) if (path := self.clues.find_stale()) else None)

    def _find_variable(self) -> Stale | None:
        untried = [place for place in self._unread if self._identity_in(place) not in self._tried]
        if self._watch.is_unchanged() and not untried:
            return None
        now = self._look()
        changes = [each for each in self._seen.changes_until(now) if not each.after.group.is_in_cache]
        changes = [each for each in changes if id(each.after.group.owner.thing) not in map(id, self._left_out)]
        places = [place for change in changes for place in _assigned(change, now)]
        if known := next((self._read[place.path] for place in places if place.path in self._read), None):
            return known
        grown = {id(new.group): new.group.owner.thing for old, new in changes if old.key not in old.group.contents}
        for container in grown.values():  # Or each new item of a cache would need a trial.
            others = [place for place in places if place.group.owner.thing is not container]
            if isinstance(container, dict) and (outer := now.places_of(container)) and self._passes(others + outer):
                places = others + outer
        if places and not self._passes(places):
            return self._culprit(places)
        if (changes or untried) and not self._passes(places, is_true_to_life=True):
            return self._culprit([*untried, *(change.after for change in changes)])
        self._unread += places
        self._accept()
        return None

    def _culprit(self, suspects: Sequence[Place]) -> Stale:
        if path := self._alarm.path:
            return self._read.setdefault(path, Stale(path, self._alarm.lines))
        return Stale(suspects[0].path, [])

    def _look(self) -> Snapshot:
        return Snapshot(self._roots, self._names, lambda tensor, _: state_of_tensor(tensor), unseen=self._unread)

    def _accept(self) -> None:
        """Takes things as they are now for what the recording stands for."""
        self._names = {}
        self._seen = self._look()
        self._names = {id(x): path for path, x in self._seen.tensors.items() if isinstance(x, torch.nn.Parameter)}
        self._tried.update(map(self._identity_in, self._unread))
        self._watch = Watch(self._seen, self._left_out)

    def _identity_in(self, place: Place) -> Hashable:
        """Returns what code could find out about a place's value unheard, with `is` or `len`. Each needs a trial."""
        value = place.get()
        if place.path in self._alarm.measured and isinstance(value, Sized):
            return place.path, id(type(value)), len(value)
        if isinstance(value, bool | enum.Enum | type | torch.dtype):
            return place.path, value
        if self._seen.has(value) and not isinstance(value, (*_CONTAINERS, tuple, torch.Tensor)):
            return place.path, id(value)
        return place.path, id(value.__code__ if isinstance(value, FunctionType) else type(value))

    def _passes(self, places: list[Place], is_true_to_life: bool = False) -> bool:
        """Holds a trial with tripwires in these places and the unread ones, or if true to life, only for containers.

        A recording is undone afterwards, and that must not take from a container what another thread has put there.
        """
        chosen = [x for x in self._unread + places if not is_true_to_life or isinstance(x.get(), _CONTAINERS)]
        with wired(chosen, self._alarm):
            try:
                return self._repeats() and not self._alarm.path
            except Exception:  # The code ran well before, so it has met the change.
                return False


class Watch:
    """Tells quickly whether a snapshot's places have changed. It leaves most comparisons to one call of `==`."""

    def __init__(self, snapshot: Snapshot, left_out: Iterable[Any] = ()) -> None:
        skipped = set(map(id, left_out))
        groups = [
            group for group in snapshot.groups() if id(group.owner.thing) not in skipped and not group.is_in_cache
        ]
        groups = [x for x in groups if x.holder.live is not None or not isinstance(x.owner.thing, TracedTensor)]
        groups = [group for group in groups if not group.holder.is_fixed]
        self._snapshot, self._groups = snapshot, sorted(groups, key=lambda group: group.holder.live is None)
        self._live = [group.holder.live for group in groups if group.holder.live is not None]
        self._ordered = [x.owner.thing for x in groups if type(x.owner.thing) is dict and len(x.contents) > 1]
        self._readers = [group.holder.read for group in groups if group.holder.live is None]
        tensors = [tensor for tensor in snapshot.tensors.values() if id(tensor) not in skipped]
        self._traced = [tensor for tensor in tensors if isinstance(tensor, TracedTensor) and tensor.is_leaf]
        self._real = [tensor for tensor in tensors if not isinstance(tensor, TracedTensor)]
        self.restart()

    def restart(self) -> None:
        """Counts changes from now on."""
        self._copies, self._readings = [container.copy() for container in self._live], self._read()

    def _read(self) -> list[list[Any]]:
        others = list(map(operator.call, self._readers))
        return [
            others,
            list(map(state_of_tensor, self._real)),
            list(chain(*self._ordered)),
            *(list(map(x, self._traced)) for x in _OF_LEAVES),
        ]

    def is_unchanged(self) -> bool:
        """Tells whether every place holds what it did."""
        try:
            return self._live == self._copies and self._read() == self._readings
        except Exception:  # Only two different objects are asked whether they are equal, and arrays cannot say.
            return False

    def changed_variables(self) -> Iterator[Place]:
        """Yields the variables that were assigned to, and those that hold an object which was altered."""
        for group, copy in zip(self._groups, [*self._copies, *self._readings[0]], strict=True):
            now = group.holder.read() if group.holder.live is None else group.holder.live
            old, new = (dict(enumerate(each)) if isinstance(each, list | set) else each for each in (copy, now))
            keys = [key for key in {**old, **new} if not is_same(old.get(key, Watch), new.get(key, Watch))]
            places = [group.place(key) for key in keys if isinstance(key, str)]
            are_variables = len(places) == len(keys) and all(place.is_variable for place in places)
            yield from places if are_variables else self._snapshot.places_of(group.owner.thing)
        for tensor, state in zip(self._real, self._readings[1], strict=True):
            yield from self._snapshot.places_of(tensor) if state_of_tensor(tensor) != state else ()


def state_of_tensor(tensor: torch.Tensor) -> Hashable:
    """Goes by a real tensor's bytes, since a write through `Tensor.data` or NumPy leaves no other trace."""
    if isinstance(tensor, TracedTensor):
        return id(tensor), tensor.requires_grad
    if not tensor.is_cpu or tensor.layout != torch.strided or not 0 < tensor.nbytes <= MOST_CONSTANT_BYTES:
        return id(tensor), private.version_of(tensor)
    return tensor.shape, tensor.dtype, tensor.requires_grad, hash_of_bytes(bytes_of(tensor))


def large_objects(snapshot: Snapshot) -> Iterator[Any]:
    """Yields the containers and the arrays that are costly to watch."""
    yield from (group.owner.thing for group in snapshot.groups() if len(group.contents) > _MANY_ITEMS)
    yield from (array for array in snapshot.instances(np.ndarray) if array.nbytes > _MANY_BYTES)
    for tensor in snapshot.tensors.values():
        if not isinstance(tensor, TracedTensor) and tensor.numel() * tensor.itemsize > _MANY_BYTES:
            yield tensor


def _assigned(change: Change, now: Snapshot) -> list[Place]:
    """Returns the variable that a change has assigned to, or else those that hold the object which it has altered."""
    old, new = change
    while old.group.owner.thing is not new.group.owner.thing and old.group.owner.place and new.group.owner.place:
        old, new = old.group.owner.place, new.group.owner.place
    if old.was is new.was and (holding := now.places_of(new.was)):
        return holding
    is_resized = new.group.holder.is_sequence and len(old.group.contents) != len(new.group.contents)
    return [new] if new.is_variable and not is_resized else now.places_of(new.group.owner.thing)
