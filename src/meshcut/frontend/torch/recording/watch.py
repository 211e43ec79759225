"""Finds quickly which of some variables a call has changed."""

import operator
from collections.abc import Hashable, Iterator
from typing import Any

import numpy as np
import torch

from meshcut.frontend.torch import private
from meshcut.frontend.torch.state.heap import Place, Snapshot, is_same
from meshcut.frontend.torch.state.holders import COPIED_BYTES, bytes_of, hash_of_bytes
from meshcut.frontend.torch.symbolic.tensors import TracedTensor
from meshcut.frontend.torch.tracing.loading import MOST_CONSTANT_BYTES

MOST_ITEMS = 2000


class Watch:
    """Watches a snapshot's places, but for its data sets. It leaves most comparisons to one call of `==`."""

    def __init__(self, snapshot: Snapshot) -> None:
        groups = [x for x in snapshot.groups() if len(x.contents) <= MOST_ITEMS and _is_watched(x.owner.thing)]
        groups = [group for group in groups if not group.holder.is_fixed and not group.is_in_cache]
        self._snapshot, self._groups = snapshot, sorted(groups, key=lambda group: group.holder.live is None)
        self._live = [group.holder.live for group in groups if group.holder.live is not None]
        self._readers = [group.holder.read for group in groups if group.holder.live is None]
        self._tensors = list(filter(_is_watched, snapshot.tensors.values()))
        self.restart()

    def restart(self) -> None:
        """Counts changes from now on."""
        self._copies, self._readings = [container.copy() for container in self._live], self._read()

    def _read(self) -> tuple[list[Any], list[Hashable]]:
        return list(map(operator.call, self._readers)), list(map(state_of_tensor, self._tensors))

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
