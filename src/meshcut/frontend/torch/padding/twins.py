"""Defines what the proof knows of an array of the unpadded recording and its counterpart in the padded one.

An axis along which the two differ is *stretched*. It consists of *rows* that each have their padding at the end: one
row for the positions of `[batch, positions]`, and `batch` rows once that is flattened. A *region* of the padded array
is named by the stretched axes along which it lies in the padding. So the empty set is the region of the real elements.
"""

import itertools
from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from meshcut.frontend.torch.padding.bounds import ANY, Bounds, hull

Region = frozenset[Hashable]
REAL: Region = frozenset()


class NotProved(Exception):
    """A rule does not cover its operands."""


def require(condition: object) -> None:
    if not condition:
        raise NotProved


class Axis(NamedTuple):
    """`rows` is 0 if the axis is not stretched, or if nothing varies along it, so that any number would do."""

    own: int
    padded: int
    rows: int = 0

    @property
    def is_stretched(self) -> bool:
        return self.own != self.padded


@dataclass(frozen=True)
class Twins:
    """Two arrays. They `agree` if the padded one's real elements are those of the other."""

    axes: tuple[Axis, ...]
    agree: bool
    own: Bounds
    """These hold for all of the unpadded array."""
    regions: tuple[tuple[Region, Bounds], ...]
    columns: tuple["Twins", ...] = ()
    """The parts, if it has been stacked along its last axis, as the indices of a gather are."""
    repeats: bool = False
    """Whether each row's padding repeats its last real element."""
    corner: "Twins | None" = None
    """What has just been written to its start, as it is to a buffer that is used again and again."""

    @staticmethod
    def of(axes: Iterable[Axis], agree: bool, own: Bounds, bounds_in: Callable[[Region], Bounds]) -> "Twins":
        """Two arrays also agree if both are one number throughout."""
        axes = tuple(axes)
        regions = tuple((each, bounds_in(each)) for each in subsets(at for at, x in enumerate(axes) if x.rows))
        real = regions[0][1]
        return Twins(axes, agree or (own.is_exact and own == real), own, regions)

    @staticmethod
    def opaque(axes: Iterable[Axis], agree: bool, bounds: Bounds = ANY) -> "Twins":
        """Returns twins whose padding is no better known than their real elements."""
        return Twins.of((x._replace(rows=int(x.is_stretched)) for x in axes), agree, bounds, lambda _: bounds)

    @property
    def is_stretched(self) -> bool:
        return any(each.is_stretched for each in self.axes)

    @property
    def everywhere(self) -> Bounds:
        return hull([self.own, *(bounds for _, bounds in self.regions)])

    def at(self, region: Region, names: Sequence[Hashable] | None = None) -> Bounds:
        """Returns the padded array's bounds in a region, which may call the axes by other `names`."""
        named = range(len(self.axes)) if names is None else names
        return dict(self.regions)[frozenset(at for at, x in enumerate(named) if x in region and self.axes[at].rows)]


def subsets(things: Iterable[Hashable]) -> list[Region]:
    """The empty one comes first."""
    things = list(things)
    return [frozenset(each) for size in range(len(things) + 1) for each in itertools.combinations(things, size)]


def lined_up(result: Sequence[Axis], operands: Iterable[tuple[Twins, Sequence[Hashable]]]) -> Mapping[Hashable, Axis]:
    """Returns the axis of each name. The result's are named by their places, and each operand comes with its names.

    Axes of one name must be stretched alike, unless one is broadcast. One that is named None is left to the caller.
    """
    found: dict[Hashable, Axis] = dict(enumerate(result))
    for operand, names in operands:
        for axis, name in zip(operand.axes, names, strict=True):
            if name is not None and axis != Axis(1, 1):
                other = found.setdefault(name, axis)
                require(axis[:2] == other[:2] and len({axis.rows, other.rows} - {0}) <= 1)
                found[name] = max(axis, other)
    return found
