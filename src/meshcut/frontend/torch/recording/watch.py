"""Finds quickly which of some variables a call has changed."""

import operator
from collections.abc import Callable, Hashable, Iterator
from typing import Any

import numpy as np
import torch

from meshcut.frontend.torch import private
from meshcut.frontend.torch.state.heap import Place, Snapshot, is_same
from meshcut.frontend.torch.state.holders import COPIED_BYTES, bytes_of, hash_of_bytes
from meshcut.frontend.torch.state.overlay import ABSENT
from meshcut.frontend.torch.symbolic.tensors import TracedTensor
from meshcut.frontend.torch.tracing.loading import MOST_CONSTANT_BYTES

MOST_ITEMS = 2000


class Watch:
    """Watches a snapshot's places, but for its data sets. It leaves most comparisons to one call of `==`."""

    def __init__(self, snapshot: Snapshot) -> None:
        self._snapshot, self._tensors = snapshot, list(filter(_is_watched, snapshot.tensors.values()))
        self._take_groups()
        self.restart()

    def _take_groups(self) -> None:
        groups = [x for x in self._snapshot.groups() if len(x.contents) <= MOST_ITEMS and _is_watched(x.owner.thing)]
        groups = [group for group in groups if not group.holder.is_fixed and not group.is_in_cache]
        self._groups = sorted(groups, key=lambda group: group.holder.live is None)
        self._live = [group.holder.live for group in groups if group.holder.live is not None]
        self._readers = [group.holder.read for group in groups if group.holder.live is None]
        self._empty = self._snapshot.empty_tables()

    def restart(self) -> None:
        """Counts changes from now on."""
        if any(self._empty):
            self._take_groups()
        self._copies, self._readings = [container.copy() for container in self._live], self._read()

    def _read(self) -> tuple[list[Any], list[Hashable]]:
        return list(map(operator.call, self._readers)), list(map(state_of_tensor, self._tensors))

    def is_unchanged(self) -> bool:
        """Tells whether every place holds what it did."""
        try:
            return self._live == self._copies and self._read() == self._readings and not any(self._empty)
        except Exception:  # Only two different objects are asked whether they are equal, and arrays cannot say.
            return False

    def _changed_keys(self) -> Iterator[tuple[Any, dict[Any, Any]]]:
        """Yields each group of places, with the keys of those that were set or deleted, and what they have held."""
        for group, copy in zip(self._groups, [*self._copies, *self._readings[0]], strict=True):
            now = group.holder.read() if group.holder.live is None else group.holder.live
            pair = ([frozenset(each)] if isinstance(each, set) else each for each in (copy, now))
            old, new = (dict(enumerate(each)) if isinstance(each, list) else each for each in pair)
            earlier = ((key, old.get(key, ABSENT)) for key in {**old, **new})
            yield group, {key: was for key, was in earlier if not is_same(was, new.get(key, ABSENT))}

    def assignments(self) -> list[tuple[Place, Any]]:
        """Returns the variables that hold something else, each with what it has held."""
        found = [(group.place(key), was) for group, keys in self._changed_keys() for key, was in keys.items()]
        return [(x, was) for x, was in found if x.is_variable and (was is not ABSENT or x.key in x.group.holder.read())]

    def has_changed(self) -> Callable[[Place], bool]:
        """Returns a test for whether a place of any snapshot has changed. Where keys are positions, any item counts."""
        changed = {(id(group.owner.thing), key) for group, keys in self._changed_keys() for key in keys}
        owners = {owner for owner, _ in changed}

        def test(place: Place) -> bool:
            owner = id(place.group.owner.thing)
            return (owner, place.key) in changed if isinstance(place.key, str) else owner in owners

        return test

    def changed_variables(self) -> Iterator[Place]:
        """Yields the variables that were assigned to, and those that hold an object which was altered."""
        for group, keys in self._changed_keys():
            places = [group.place(key) for key in keys if isinstance(key, str)]
            are_variables = len(places) == len(keys) and all(place.is_variable for place in places)
            yield from places if are_variables else self._snapshot.places_of(group.owner.thing)
        for table in filter(None, self._empty):
            yield from self._snapshot.places_of(table)
        for tensor, state in zip(self._tensors, self._readings[1], strict=True):
            yield from self._snapshot.places_of(tensor) if state_of_tensor(tensor) != state else ()


def state_of_tensor(tensor: torch.Tensor) -> Hashable:
    """Goes by a real tensor's bytes, since a write through `Tensor.data` or NumPy leaves no other trace."""
    if isinstance(tensor, TracedTensor):
        return id(tensor), tensor.requires_grad
    if not tensor.is_cpu or tensor.layout != torch.strided or not 0 < tensor.nbytes <= MOST_CONSTANT_BYTES:
        return id(tensor), private.version_of(tensor)
    return tensor.shape, tensor.dtype, tensor.requires_grad, hash_of_bytes(bytes_of(tensor))


def _is_watched(thing: Any) -> bool:
    if isinstance(thing, torch.Tensor):
        return not isinstance(thing, TracedTensor) and thing.numel() * thing.itemsize <= COPIED_BYTES
    return not isinstance(thing, np.ndarray) or thing.nbytes <= COPIED_BYTES
