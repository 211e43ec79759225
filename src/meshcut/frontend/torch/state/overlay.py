"""Shows other contents in some places for a while, so that one Python process can hold several states of a job."""

import contextlib
from collections.abc import Iterable, Iterator
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np
import torch

from meshcut.frontend.torch import private
from meshcut.frontend.torch.state.heap import Change, Place, Snapshot, is_same, is_unchanged
from meshcut.frontend.torch.state.holders import Holder
from meshcut.frontend.torch.symbolic import tensors, values
from meshcut.frontend.torch.symbolic.dtypes import array_of
from meshcut.frontend.torch.symbolic.tensors import TracedTensor
from meshcut.frontend.torch.symbolic.tripwires import Alarm, Tripwire
from meshcut.frontend.torch.symbolic.views import Geometry

ABSENT = object()
_PLAIN = (bool, int, float, str)


class _Entry(NamedTuple):
    holder: Holder
    contents: dict[Any, Any]
    is_whole: bool
    """Whether these are all the holder's places, as they must be where an item's key is its position."""

    def as_now(self) -> "_Entry":
        held = self.holder.read()
        return self._replace(contents=held if self.is_whole else {key: held.get(key, ABSENT) for key in self.contents})

    def swapped(self) -> "_Entry":
        """Writes the contents, and returns the entry that undoes that."""
        held = self.holder.read()
        assert self.holder.write
        if self.is_whole:
            self.holder.write(self.contents)
            return self._replace(contents=held)
        self.holder.write({key: value for key, value in (held | self.contents).items() if value is not ABSENT})
        return self._replace(contents={key: held.get(key, ABSENT) for key in self.contents})


class Overlay:
    """Contents for some places. All other places are left alone."""

    def __init__(self) -> None:
        self._entries: list[_Entry] = []
        self._left: list[dict[Any, Any]] = []
        """What each holder held when this overlay was made by `apply`."""

    @staticmethod
    def back_to(*snapshots: Snapshot) -> "Overlay":
        """Returns what some snapshots have for the places that have changed since. The last one counts most."""
        overlay = Overlay()
        with private.without_function_modes():
            for group in (group for snapshot in snapshots for group in snapshot.groups()):
                holder, old = group.holder, group.contents
                if holder.write and not holder.is_cache and not is_unchanged(old, now := holder.read()):
                    keys = [key for key in old | now if not is_same(old.get(key, ABSENT), now.get(key, ABSENT))]
                    contents = old if holder.is_sequence else {key: old.get(key, ABSENT) for key in keys}
                    overlay._entries.append(_Entry(holder, contents, holder.is_sequence))
        return overlay

    @staticmethod
    def renewed(earlier: Snapshot, later: Snapshot) -> "Overlay":
        """Returns what a snapshot has for the places that hold another object than before, however like the old one."""
        overlay = Overlay()
        for old, new in earlier.groups_with(later):
            holder, was, now = new.holder, old.contents, new.contents
            if holder.write and not (holder.is_copy or new.is_in_cache or is_unchanged(was, now)):
                keys = [key for key in now if not is_same(was.get(key, ABSENT), now[key])]
                contents = now if holder.is_sequence else {key: now[key] for key in keys}
                overlay._entries.append(_Entry(holder, contents, holder.is_sequence))
        return overlay

    def as_now(self) -> "Overlay":
        """Returns an overlay with what the same places hold now."""
        overlay = Overlay()
        with private.without_function_modes():
            overlay._entries = [entry.as_now() for entry in self._entries]
        return overlay

    def holders(self) -> list[Holder]:
        """Returns the places as roots for a snapshot."""
        return [replace(each.holder, followed=None if each.is_whole else {*each.contents}) for each in self._entries]

    def apply(self) -> "Overlay":
        """Writes the contents, and returns the overlay that undoes that."""
        undoing = Overlay()
        with private.without_function_modes():
            undoing._entries = [entry.swapped() for entry in self._entries][::-1]  # Two holders may share a place.
            undoing._left = [entry.holder.read() for entry in undoing._entries]
        return undoing

    def moved_tensors(self) -> list[tuple[Holder, Any, Any]]:
        """Returns the places where this has only a traced copy of the real tensor beneath it, with that tensor."""
        pairs = zip(self._entries, self._left, strict=True)
        found = (
            (entry.holder, key, left.get(key), new) for entry, left in pairs for key, new in entry.contents.items()
        )
        return [(holder, key, old) for holder, key, old, new in found if _is_copy(new, old)]

    @staticmethod
    def of(given: Iterable[tuple[Holder, Any, Any]]) -> "Overlay":
        """Returns an overlay with a value for each holder and key."""
        overlay = Overlay()
        overlay._entries = [_Entry(holder, {key: value}, False) for holder, key, value in given]
        return overlay

    @staticmethod
    def undoing(changes: Iterable[Change]) -> "Overlay":
        """Returns an overlay that gives some changed places what they held before."""
        return Overlay.of((new.group.holder, new.key, old.group.contents.get(old.key, ABSENT)) for old, new in changes)

    def __or__(self, other: "Overlay") -> "Overlay":
        """Returns an overlay with the places of both. The other one counts more."""
        both = Overlay()
        both._entries = self._entries + other._entries
        return both

    def plain_values(self) -> "Overlay":
        """Returns an overlay with the numbers and texts that this one's variables hold now."""
        entries = [each for each in self._entries if not each.is_whole and not each.holder.is_copy]
        found = ((x.holder, *item) for x in entries for item in x.holder.read().items() if item[0] in x.contents)
        return Overlay.of(each for each in found if type(each[2]) in _PLAIN)

    def take_in_assignments(self) -> None:
        """Lets a plain value that was assigned to one of the places since this was last shown count here too."""
        for entry, left in zip(self._entries, self._left, strict=True):
            held = {} if entry.is_whole else entry.holder.read()
            for key in entry.contents.keys() & held.keys():
                if type(held[key]) in _PLAIN and not is_same(held[key], left.get(key)):
                    entry.contents[key] = held[key]

    def overwritten(self) -> Iterator[Any]:
        """Yields the keys of the places that hold something else, unless `take_in_assignments` would accept that."""
        for entry, now in zip(self._entries, self.as_now()._entries, strict=True):
            for key in entry.contents | now.contents:
                held = now.contents.get(key, ABSENT)
                if not is_same(entry.contents.get(key, ABSENT), held) and (entry.is_whole or type(held) not in _PLAIN):
                    yield key

    @contextlib.contextmanager
    def shown(self) -> Iterator[None]:
        """Returns a context in which the places hold the contents. What it assigns to them stays in the overlay."""
        undoing = self.apply()
        try:
            yield
        finally:
            vars(self).update(vars(undoing.apply()))


def _is_copy(traced: Any, real: Any) -> bool:
    if not isinstance(traced, TracedTensor) or type(real) is not torch.Tensor or traced.dtype != real.dtype:
        return False
    contents = tensors.contents_of(traced)
    if not contents or not contents.value.is_known or contents.base != Geometry.of(traced):
        return False
    return np.array_equal(values.contents(contents.value), array_of(real))


@contextlib.contextmanager
def wired(places: Iterable[Place], alarm: Alarm) -> Iterator[list[str]]:
    """Returns a context in which some variables hold armed tripwires. Afterwards its list has those that were set."""
    wires: list[tuple[Place, Any, Tripwire]] = []
    assigned: list[str] = []
    for place in places:
        real = place.group.holder.read().get(place.key, ABSENT)
        if real is not ABSENT and type(real) is not Tripwire:
            place.put(wire := Tripwire(alarm, place.path, real))
            wires.append((place, real, wire))
    try:
        with alarm.armed():
            yield assigned
    finally:
        for place, real, wire in wires:
            if place.get() is wire:
                place.put(real)
            else:
                assigned.append(place.path)


class TensorStates:
    """What a snapshot's traced tensors hold. Python's places do not show that, since tensors change in place."""

    def __init__(self, snapshot: Snapshot) -> None:
        self._states = [_TensorState.of(each) for each in snapshot.tensors.values() if isinstance(each, TracedTensor)]

    def written(self) -> list[torch.Tensor]:
        """Returns the tensors that have other elements now."""
        return [each.tensor for each in self._states if tensors.contents_of(each.tensor) is not each.contents]

    def has_other_forms(self) -> bool:
        """Tells whether a tensor has another shape or dtype, or has begun or ceased to get a gradient."""
        with private.without_function_modes():
            return any(_form(each.tensor) != each.form for each in self._states)

    def undo_moves(self) -> list[tuple[torch.Tensor, torch.Tensor]]:
        """Gives each tensor its old `data` if that was replaced, and returns those tensors with what they have had."""
        with private.without_function_modes():
            moves = [(each, each.tensor.data) for each in self._states if each.has_moved()]
            for state, _ in moves:
                state.tensor.data = state.data
        return [(state.tensor, data) for state, data in moves]

    def restore_elements(self) -> None:
        """Gives the tensors their elements again, and leaves it to each whether it requires a gradient."""
        with private.without_function_modes():
            for state in self._states:
                state.restore_elements()

    @contextlib.contextmanager
    def shown(self) -> Iterator[None]:
        """Returns a context in which the tensors are as they were. All that it does to them is then undone."""
        present = [_TensorState.of(each.tensor) for each in self._states]
        try:
            for state in self._states:
                state.restore()
            yield
        finally:
            for state in present:
                state.restore()


class _TensorState(NamedTuple):
    tensor: torch.Tensor
    data: torch.Tensor
    """Another tensor on its storage, since assigning to `data` gives it a new one."""
    contents: tensors.Contents | None
    form: tuple[Any, ...]
    marks: dict[str, Any]

    @staticmethod
    def of(tensor: torch.Tensor) -> "_TensorState":
        with private.without_function_modes():
            marks = tensors.marks_of(tensor.untyped_storage())
            return _TensorState(tensor, tensor.data, tensors.contents_of(tensor), _form(tensor), marks)

    def restore(self) -> None:
        with private.without_function_modes():
            self.restore_elements()
            if self.tensor.requires_grad != self.form[0] and self.tensor.is_leaf:
                self.tensor.requires_grad_(self.form[0])

    def has_moved(self) -> bool:
        tensor, data = self.tensor, self.data
        return tensor.untyped_storage() is not data.untyped_storage() or Geometry.of(tensor) != Geometry.of(data)

    def restore_elements(self) -> None:
        if self.has_moved():
            self.tensor.data = self.data
        tensors.attach(self.tensor, self.contents)
        tensors.put_marks(self.tensor.untyped_storage(), self.marks)


def _form(tensor: torch.Tensor) -> tuple[Any, ...]:
    return tensor.requires_grad, tensor.retains_grad, tensor.shape, tensor.dtype
