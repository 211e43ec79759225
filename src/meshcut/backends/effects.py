"""Turns the arrays that a function returns for its prints and checks into text.

Compiled code cannot call Python. So the front end makes the arguments of each print or check into further results of
the function (frontend/effects.py), and describes it by an `Effect`. A loop adds a leading dimension to those results.
"""

import heapq
import itertools
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import msgspec
import numpy as np

MOST_PRINTS = 1000
MOST_CHARACTERS = 1 << 16
"""One step reports no more prints and no more text than this, because they all go through the coordinator."""
TEXT_BYTES = 1 << 20
"""A bound on the memory that making and sending that text takes."""


class Effect(msgspec.Struct, frozen=True):
    """One print or check in the user's code."""

    is_check: bool
    templates: dict[int, str]
    """Its possible texts, for `str.format` to fill with the arguments."""
    is_conditional: bool
    """Whether its first array chooses the template, with -1 where it did not happen. Otherwise that is template 0."""
    arrays: int = 0
    """How many results it has."""
    place: int = 0
    """Its position in the program."""
    loops: tuple[tuple[int, bool], ...] = ()
    """For each leading dimension, the position of its loop in the program, and whether that runs backwards."""
    print_options: dict[str, Any] = {}
    """NumPy's, as they were where the user's code printed."""


def count_arrays(effects: Iterable[Effect]) -> int:
    """Returns how many of a function's last results belong to its effects."""
    return sum(effect.arrays for effect in effects)


class Transcript:
    """What the effects of one or more calls have said. Nothing follows a check that has failed."""

    def __init__(self) -> None:
        self.failed_check: str | None = None
        self._prints: list[str] = []
        self._room, self._left_out = MOST_CHARACTERS, 0

    @property
    def prints(self) -> tuple[str, ...]:
        return (*self._prints, *[f"({self._left_out:,} more prints are left out)"] * bool(self._left_out))

    def add(self, effects: Sequence[Effect], arrays: Iterable[np.ndarray]) -> None:
        """Formats the effects of one call, in the order in which one device would have met them."""
        remaining = iter(arrays)
        each_one = [_occurrences(effect, list(itertools.islice(remaining, effect.arrays))) for effect in effects]
        for _, effect, template, arguments in heapq.merge(*each_one, key=lambda occurrence: occurrence[0]):
            if self.failed_check:
                break
            if effect.is_check:
                self.failed_check = _format(effect, template, arguments)[:MOST_CHARACTERS]
            elif self._room > 0 and len(self._prints) < MOST_PRINTS:
                self._prints.append(_format(effect, template, arguments)[: self._room])
                self._room -= len(self._prints[-1])
            else:
                self._left_out += 1


def _occurrences(effect: Effect, arrays: list[np.ndarray]) -> Iterator[tuple[list[int], Effect, str, list[np.ndarray]]]:
    """Yields the time, the effect, the template and the arguments of each time that an effect happened, in order."""
    for trips in np.ndindex(arrays[0].shape[: len(effect.loops)] if arrays else ()):
        loops = list(zip(effect.loops, trips, strict=True))
        row = tuple(~trip if is_reversed else trip for (_, is_reversed), trip in loops)
        arguments = [np.asarray(array[row]) for array in arrays]
        if (choice := int(arguments.pop(0)) if effect.is_conditional else 0) in effect.templates:
            time = [number for (place, _), trip in loops for number in (place, trip)]
            yield [*time, effect.place], effect, effect.templates[choice], arguments


def _format(effect: Effect, template: str, arguments: list[np.ndarray]) -> str:
    with np.printoptions(**effect.print_options):
        return template.format(*map(AsJaxPrints, arguments))


class AsJaxPrints:
    """Wraps a NumPy array, so that it is formatted as a `jax.Array` is."""

    def __init__(self, array: np.ndarray) -> None:
        self._array = array

    def __format__(self, spec: str) -> str:
        return format(self._array[()], spec)

    def __str__(self) -> str:
        return str(self._array)

    def __repr__(self) -> str:
        elements = np.array2string(self._array, prefix="Array(", suffix=",", separator=", ")
        return f"Array({elements}, dtype={self._array.dtype})"

    def __getitem__(self, index: int) -> "AsJaxPrints":
        return AsJaxPrints(np.asarray(self._array[index]))

    def __getattr__(self, name: str) -> Any:
        return getattr(self._array, name)
