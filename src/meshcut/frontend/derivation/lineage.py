"""Finds which values of a graph are made from the same random numbers.

Each value has a set of origins. An origin is a draw, which is an operation that turns keys into numbers, or else a
leaf that stays as `init` made it. Parts that are cut from one array without overlap, as three matrices are from one
draw, are unrelated.
"""

import itertools
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

from meshcut.ir import Op, Value


class Cut(NamedTuple):
    """A box of an array of this shape."""

    shape: tuple[int, ...]
    box: tuple[tuple[int, int], ...]

    def misses(self, other: "Cut") -> bool:
        ranges = zip(self.box, other.box, strict=False)
        return self.shape == other.shape and any(one[1] <= two[0] or two[1] <= one[0] for one, two in ranges)


class Origin(NamedTuple):
    """Numbers that a value is made from, and the parts that were cut from them on the way."""

    root: Op | Value
    cuts: tuple[Cut, ...] = ()


Origins = frozenset[Origin]


class Lineage:
    """The origins of every value that some operations define."""

    def __init__(self, ops: Sequence[Op], kept_leaves: Collection[Value]) -> None:
        self._origins: dict[Value, Origins] = {value: frozenset([Origin(value)]) for value in kept_leaves}
        self._follow(ops)

    def _of(self, *values: Value) -> Origins:
        return frozenset[Origin]().union(*(self._origins.get(value, ()) for value in values))

    def _follow(self, ops: Sequence[Op]) -> None:
        for op in ops:
            inherited = self._of(*op.operands)
            if not op.regions and any(operand.type.is_key for operand in op.operands):
                inherited |= {Origin(op)}
            for region in op.regions:
                self._follow(region.ops)
            bodies = [region.results for region in op.regions if len(region.results) == len(op.results)]
            for position, result in enumerate(op.results):
                origins = inherited | self._of(*(results[position] for results in bodies))
                if cut := _cut(op, position):
                    origins = frozenset(Origin(root, (*cuts, cut)) for root, cuts in origins)
                self._origins[result] = frozenset() if result.type.is_key else origins | self._of(result)

    def is_random(self, value: Value) -> bool:
        """Returns whether a value depends on a draw."""
        return any(isinstance(origin.root, Op) for origin in self._of(value))

    def related(self, leaves: Mapping[str, Value], loaded: Mapping[str, Value]) -> Iterator[tuple[str, str]]:
        """Yields the names of a leaf and of a loaded leaf, for each pair with an origin in common.

        A kept leaf does not count if it is smaller than the loaded one, as a scale for the initial values is.
        """
        by_root: dict[Op | Value, list[tuple[tuple[Cut, ...], str]]] = {}
        for name, value in loaded.items():
            for root, cuts in self._of(value):
                if isinstance(root, Op) or root.type.size >= value.type.size:
                    by_root.setdefault(root, []).append((cuts, name))
        for name, value in leaves.items():
            for root, cuts in self._of(value):
                for other_cuts, other in by_root.get(root, ()):
                    if not any(one.misses(two) for one, two in zip(cuts, other_cuts, strict=False)):
                        yield name, other


def _cut(op: Op, position: int) -> Cut | None:
    """Returns the box of its first operand that one result of an operation is, if it is a box at a known place."""
    if op.name == "slice":
        starts = op.params["start_indices"]
        return Cut(op.operands[0].shape, tuple(zip(starts, op.params["limit_indices"], strict=True)))
    if op.name == "dynamic_slice" and all(index.constant is not None for index in op.operands[1:]):
        places = zip((int(index.constant) for index in op.operands[1:]), op.results[0].shape, strict=True)
        return Cut(op.operands[0].shape, tuple((start, start + size) for start, size in places))
    if op.name in ("split", "unstack"):
        shape, sizes = op.operands[0].shape, op.params.get("sizes") or [1] * len(op.results)
        box = [(0, extent) for extent in shape]
        box[op.params["axis"]] = list(itertools.pairwise(itertools.accumulate(sizes, initial=0)))[position]
        return Cut(shape, tuple(box))
    return None
