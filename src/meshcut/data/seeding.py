"""Gives the user's data code global generators of its own, so that it draws the same numbers in every process.

These are Python's, NumPy's and, if it has been imported, PyTorch's for the CPU. The caller's are put back afterwards.
"""

import contextlib
import random
import sys
from collections.abc import Iterator
from typing import Any, Self

import numpy as np
import xxhash


def mixed(*numbers: int) -> int:
    """Returns a seed that depends on all these numbers. Stored runs depend on it."""
    return xxhash.xxh3_64_intdigest(repr([int(each) for each in numbers]).encode()) >> 1


def salted(seed: int, salt: int) -> int:
    """Returns the seed of one source of a feed, given the run's."""
    return mixed(seed, salt, 1) if salt else seed


def seed_all(seed: int, leaves_no_trace: bool = False) -> None:
    """Seeds the global generators. NumPy remembers that its own was seeded, unless the slower way is asked for."""
    random.seed(seed)
    if leaves_no_trace:
        np.random.set_state(np.random.RandomState(seed % 2**32).get_state())
    else:
        np.random.seed(seed % 2**32)
    if generator := _torchs_generator():
        generator.manual_seed(seed)


def seed_apart(seed: int, leaves_no_trace: bool = False) -> None:
    """Seeds the global generators for data. With one seed, NumPy's and PyTorch's would give the same bits."""
    seed_all(seed, leaves_no_trace)
    if generator := _torchs_generator():
        generator.manual_seed(mixed(seed, 1))


@contextlib.contextmanager
def generators_restored() -> Iterator[None]:
    """Runs a block that may seed the global generators."""
    states = _get_states()
    try:
        yield
    finally:
        _set_states(states)


@contextlib.contextmanager
def seeded(seed: int, leaves_no_trace: bool = False, is_apart: bool = False) -> Iterator[None]:
    """Runs a block with seeded global generators."""
    with generators_restored():
        (seed_apart if is_apart else seed_all)(seed, leaves_no_trace)
        yield


class Generators:
    """The global generators of some code that runs a little at a time, such as an iterator. They begin as they are."""

    def __init__(self) -> None:
        self._first = self._states = _get_states()

    @classmethod
    def of_seed(cls, seed: int) -> Self:
        with seeded(seed):
            return cls()

    @contextlib.contextmanager
    def in_use(self) -> Iterator[None]:
        """Runs a block that draws on from where the last one has stopped."""
        with generators_restored():
            _set_states(self._states)
            try:
                yield
            finally:
                self._states = _get_states()

    def changes(self) -> dict[str, Any]:
        """Returns, as plain data, the states of those that have been drawn from."""
        return {name: state for name, state in self._states.items() if state != self._first.get(name)}

    def apply(self, changes: dict[str, Any]) -> None:
        """Goes on from what `changes` has returned."""
        self._states = self._states | changes


def _torchs_generator() -> Any:
    return getattr(sys.modules.get("torch"), "default_generator", None)


def _get_states() -> dict[str, Any]:
    kind, key, *rest = np.random.get_state()
    states = {"python": random.getstate(), "numpy": (kind, np.asarray(key).tobytes(), *rest)}
    if generator := _torchs_generator():
        states["torch"] = generator.get_state().numpy().tobytes()
    return states


def _set_states(states: dict[str, Any]) -> None:
    version, numbers, gaussian = states["python"]
    random.setstate((version, tuple(numbers), gaussian))
    kind, key, position, has_gaussian, gaussian = states["numpy"]
    np.random.set_state((kind, np.frombuffer(key, np.uint32).tolist(), position, has_gaussian, gaussian))
    if "torch" in states:
        torch = sys.modules["torch"]
        torch.default_generator.set_state(torch.frombuffer(bytearray(states["torch"]), dtype=torch.uint8))
