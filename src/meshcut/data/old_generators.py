"""Seeds the generators that a dataset or a collator keeps, so that what it gives depends only on a seed."""

import contextlib
import gc
import pickle
import random
from collections.abc import Callable, Iterator
from types import FunctionType, ModuleType
from typing import Any, NamedTuple
from unittest import mock

import numpy as np
import torch
import xxhash
from torch.utils.data import DataLoader, Sampler, get_worker_info
from torch.utils.data._utils import worker as torch_worker

from meshcut.data.samplers import Sampling
from meshcut.data.seeding import mixed
from meshcut.project.own_code import is_users_class, is_users_function
from meshcut.support.objects import Visit, Walk, closure_of, names_in

_MOST_OWNERS = 16
_MOST_PARTS = 1000
"""A container with more holds examples."""


class _Access(NamedTuple):
    get: Callable[[], Any]
    put: Callable[[Any], object]
    seed: Callable[[int], object]


def _access_to(thing: Any) -> _Access | None:
    if isinstance(thing, random.Random) and not isinstance(thing, random.SystemRandom):
        return _Access(thing.getstate, thing.setstate, thing.seed)
    if isinstance(thing, torch.Generator):
        return _Access(lambda: thing.get_state().numpy(), lambda x: thing.set_state(torch.tensor(x)), thing.manual_seed)
    if isinstance(thing, np.random.RandomState):
        return _Access(lambda: thing.get_state(legacy=False), thing.set_state, lambda seed: thing.seed(seed % 2**32))
    if isinstance(thing, np.random.Generator):
        bits = thing.bit_generator
        put = lambda state: setattr(bits, "state", state)  # noqa: E731
        return _Access(lambda: bits.state, put, lambda seed: put(type(bits)(seed).state))
    return None


class KeptGenerators:
    """The generators, other than the global ones, that an object leads to."""

    def __init__(self, owner: Any, first_use: Callable[[], object] | None = None) -> None:
        """Transformers' collators make their generator in their `first_use`."""
        self.owner, self._found = owner, dict[int, tuple[_Access, int]]()
        self._look()
        if first_use:
            # They would add the number of the worker to their seed, and any worker may make any batch.
            dataset: Any = getattr(get_worker_info(), "dataset", None)
            first = torch_worker.WorkerInfo(id=0, num_workers=1, seed=0, dataset=dataset)
            with self.seeded(0), mock.patch.object(torch_worker, "_worker_info", first):
                first_use()
            self._look()

    def _look(self) -> None:
        shared = (random.random.__self__, np.random.random.__self__, torch.default_generator)  # type: ignore[attr-defined]

        def look_into(walk: Walk, visit: Visit) -> None:
            if not (access := _access_to(visit.thing)):
                for part in _parts_of(visit.thing):
                    walk.reach(part)
            elif all(visit.thing is not each for each in shared):
                own = xxhash.xxh3_64_intdigest(pickle.dumps(access.get(), 5))  # So the user's seed still counts.
                self._found.setdefault(id(visit.thing), (access, own))

        walk = Walk(look_into, nearest_first=True)
        walk.reach(self.owner)
        walk.finish()

    @contextlib.contextmanager
    def seeded(self, seed: int) -> Iterator[None]:
        """Runs a block with the generators seeded, and then puts them back."""
        states = [(access, access.get()) for access, _ in self._found.values()]
        for access, own in self._found.values():
            access.seed(mixed(own, seed))
        try:
            yield
        finally:
            for access, state in states:
                access.put(state)


_known: dict[int, KeptGenerators] = {}


def kept_by(owner: Any, first_use: Callable[[], object] | None = None) -> KeptGenerators:
    """Returns the generators of an object, which are looked for only once."""
    _known[id(owner)] = found = _known.pop(id(owner), None) or KeptGenerators(owner, first_use)
    if len(_known) > _MOST_OWNERS:
        del _known[next(iter(_known))]
    return found


def _parts_of(thing: Any) -> list[Any]:
    if isinstance(thing, FunctionType):
        named = [thing.__globals__.get(name) for name in names_in(thing.__code__)] if is_users_function(thing) else []
        return [*closure_of(thing).values(), *(thing.__defaults__ or ()), *named]
    if isinstance(thing, type):
        return [*vars(thing).values(), *thing.__bases__] if is_users_class(thing) else []
    if isinstance(thing, ModuleType | Sampling | Sampler | DataLoader) or (
        isinstance(thing, list | tuple | dict) and len(thing) > _MOST_PARTS
    ):
        return []
    return gc.get_referents(thing)
