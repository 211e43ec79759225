"""Arithmetic on rectangular regions of an array."""

import itertools
import math
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from meshcut.sharding import Box


def whole(shape: Sequence[int]) -> Box:
    return tuple((0, size) for size in shape)


def extents(box: Box) -> tuple[int, ...]:
    return tuple(stop - start for start, stop in box)


def volume(box: Box) -> int:
    return math.prod(extents(box))


def overlap(one: Box, other: Box) -> Box | None:
    """None if they share no element."""
    shared = tuple((max(a[0], b[0]), min(a[1], b[1])) for a, b in zip(one, other, strict=True))
    return shared if all(start < stop for start, stop in shared) else None


def view(array: np.ndarray, holds: Box, part: Box) -> np.ndarray:
    """The elements of `part`, in an array whose first element is the first of `holds`."""
    index: list[Any] = [slice(start - base, stop - base) for (start, stop), (base, _) in zip(part, holds, strict=True)]
    return array[(*index, ...)]  # The ellipsis keeps a scalar a view.


def raw_bytes(array: np.ndarray) -> memoryview:
    """The array's own memory if it is contiguous, and a copy if not."""
    return np.ascontiguousarray(array).reshape(-1).view(np.uint8).data


def slabs(box: Box, max_elements: int) -> Iterator[Box]:
    """Cuts a box into boxes that follow one another in its row-major order."""
    if volume(box) <= max_elements:
        if volume(box):
            yield box
        return
    cut = next(dim for dim in range(len(box)) if volume(box[dim + 1 :]) <= max_elements)
    rows = max_elements // volume(box[cut + 1 :])
    first, last = box[cut]
    for outer in itertools.product(*(range(start, stop) for start, stop in box[:cut])):
        for start in range(first, last, rows):
            yield (*((index, index + 1) for index in outer), (start, min(start + rows, last)), *box[cut + 1 :])


def describe(box: Box) -> str:
    return f"[{','.join(f'{start}:{stop}' for start, stop in box)}]"
