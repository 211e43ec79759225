"""Finds the generators that a dataset or a collator keeps, to save their states or to seed them."""

import contextlib
import functools
import gc
import random
import sys
from collections.abc import Callable, Iterator
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np
import xxhash

from meshcut.data import states
from meshcut.data.seeding import mixed
from meshcut.project.own_code import is_users_class, is_users_function
from meshcut.support.objects import Visit, Walk, closure_of, names_in

MOST_PARTS, _MOST_THINGS = 1000, 100_000
"""A container with more parts holds examples, and so does whatever lies beyond so many things."""
_ATOMS = frozenset({int, float, bool, str, bytes, type(None), np.int32, np.int64, np.float32, np.float64})


class _Access(NamedTuple):
    get: Callable[[], Any]
    put: Callable[[Any], object]
    seed: Callable[[int], object]


def _access_to(thing: Any) -> _Access | None:
    """A state is plain data."""
    if isinstance(thing, random.Random) and not isinstance(thing, random.SystemRandom):

        def get() -> Any:
            version, numbers, gaussian = thing.getstate()
            return version, np.array(numbers, np.uint32), gaussian

        return _Access(get, lambda x: thing.setstate((x[0], tuple(x[1].tolist()), x[2])), thing.seed)
    if (torch := sys.modules.get("torch")) and isinstance(thing, torch.Generator):
        return _Access(lambda: thing.get_state().numpy(), lambda x: thing.set_state(torch.tensor(x)), thing.manual_seed)
    if isinstance(thing, np.random.RandomState):
        return _Access(lambda: thing.get_state(legacy=False), thing.set_state, lambda seed: thing.seed(seed % 2**32))
    if isinstance(thing, np.random.Generator):
        bits = thing.bit_generator
        put = lambda state: setattr(bits, "state", state)  # noqa: E731
        return _Access(lambda: bits.state, put, lambda seed: put(type(bits)(seed).state))
    return None


def global_generators() -> list[Any]:
    """Returns Python's, NumPy's and, if it has been imported, PyTorch's."""
    torchs = [sys.modules["torch"].default_generator] if "torch" in sys.modules else []
    return [random.random.__self__, np.random.random.__self__, *torchs]  # type: ignore[attr-defined]


def kept_by(owner: Any, with_samplers: bool = False) -> list[Any]:
    """Returns the generators, other than the global ones, that an object leads to."""
    library, shared = sys.modules.get("torch.utils.data"), global_generators()
    closed = (library.Sampler, library.DataLoader) if library and not with_samplers else ()
    return [x for x in reached_from(owner, _access_to, closed) if all(x is not each for each in shared)]


def reached_from(owner: Any, is_wanted: Callable[[Any], object], closed: tuple[type, ...] = ()) -> list[Any]:
    """Returns the wanted things that an object leads to, other than through those of the `closed` classes."""
    found, seen = list[Any](), 0

    def look_into(walk: Walk, visit: Visit) -> None:
        nonlocal seen
        if is_wanted(visit.thing):
            found.append(visit.thing)
        elif seen < _MOST_THINGS and not isinstance(visit.thing, closed):
            for part in _parts_of(visit.thing):
                seen += 1
                if type(part) not in _ATOMS:
                    walk.reach(part)

    walk = Walk(look_into, nearest_first=True)
    walk.reach(owner)
    walk.finish()
    return found


def _parts_of(thing: Any) -> list[Any]:
    if isinstance(thing, FunctionType):
        named = [thing.__globals__.get(name) for name in names_in(thing.__code__)] if is_users_function(thing) else []
        return [*closure_of(thing).values(), *(thing.__defaults__ or ()), *named]
    if isinstance(thing, type):
        return [*vars(thing).values(), *thing.__bases__] if is_users_class(thing) else []
    if isinstance(thing, ModuleType) or (isinstance(thing, list | tuple | dict) and len(thing) > MOST_PARTS):
        return []
    return gc.get_referents(thing)


class Drawn:
    """Follows some generators from the states that they have now."""

    def __init__(self, generators: list[Any]) -> None:
        self._accesses = [access for access in map(_access_to, generators) if access]
        self._first = self.states()

    def states(self) -> list[Any]:
        return [access.get() for access in self._accesses]

    def put(self, all_states: list[Any]) -> None:
        for access, state in zip(self._accesses, all_states, strict=True):
            access.put(state)

    def changes(self) -> dict[int, bytes]:
        """Returns the states of those that have been drawn from, by their numbers."""
        pairs = enumerate(zip(self._encoded_first, map(states.encode, self.states()), strict=True))
        return {number: now for number, (first, now) in pairs if now != first}

    def apply(self, changes: dict[int, bytes]) -> None:
        """Goes on from what `changes` has returned."""
        for number, state in changes.items():
            self._accesses[number].put(states.decode(state))

    @contextlib.contextmanager
    def restored(self) -> Iterator[None]:
        """Runs a block, and puts the generators back."""
        before = self.states()
        try:
            yield
        finally:
            self.put(before)

    def seed(self, seed: int) -> None:
        """Seeds them. Their first states still count, and so the user's own seeds."""
        for access, own in zip(self._accesses, self._hashes, strict=True):
            access.seed(mixed(own, seed))

    def forget(self) -> None:
        """Gives them states that do not depend on what has been drawn."""
        for number, access in enumerate(self._accesses):
            access.seed(mixed(number))

    @functools.cached_property
    def _encoded_first(self) -> list[bytes]:
        return [*map(states.encode, self._first)]

    @functools.cached_property
    def _hashes(self) -> list[int]:
        return [*map(xxhash.xxh3_64_intdigest, self._encoded_first)]
