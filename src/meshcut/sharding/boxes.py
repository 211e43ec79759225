"""Arithmetic on boxes, which are rectangular regions of an array.

A box is a (start, stop) pair for each dimension, so ((2, 4), (0, 3)) is the region `array[2:4, 0:3]`.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from meshcut.sharding.sharding import Box


def whole(shape: Sequence[int]) -> Box:
    """Returns the box that covers an array of this shape."""
    return tuple((0, size) for size in shape)


def extents(box: Box) -> tuple[int, ...]:
    """Returns the shape of the box."""
    return tuple(stop - start for start, stop in box)


def volume(box: Box) -> int:
    """Returns the number of elements in the box."""
    return math.prod(extents(box))


def overlap(one: Box, other: Box) -> Box | None:
    """Returns the intersection of two boxes, or None if they have no element in common."""
    shared = tuple((max(a[0], b[0]), min(a[1], b[1])) for a, b in zip(one, other, strict=True))
    return shared if all(start < stop for start, stop in shared) else None


def view(array: np.ndarray, holds: Box, part: Box) -> np.ndarray:
    """Returns a view of the region `part`, given an array that holds the region `holds`.

    Both boxes are in the coordinates of the whole leaf. If `array` holds rows 8 to 16, rows 10 to 12 are `array[2:4]`.
    """
    index: list[Any] = [slice(start - base, stop - base) for (start, stop), (base, _) in zip(part, holds, strict=True)]
    return array[(*index, ...)]  # The ellipsis keeps a scalar a view.


def raw_bytes(array: np.ndarray) -> memoryview:
    """Returns the array's bytes: its own memory if it is contiguous, and otherwise a copy."""
    return np.ascontiguousarray(array).reshape(-1).view(np.uint8).data


def widened(array: np.ndarray) -> np.ndarray:
    """Returns the same values in one of NumPy's own dtypes, if the array has one from ml_dtypes."""
    if array.dtype.type.__module__ == "numpy":
        return array
    return array.astype("int8" if "int" in array.dtype.name else "float32")


def convert(source: np.ndarray, out: np.ndarray) -> None:
    """Copies an array into one of another dtype, even if there is no direct cast, as from int4 to uint4."""
    if np.can_cast(source.dtype, out.dtype, "unsafe"):
        out[...] = source
        return
    for strip in strips(box := whole(source.shape), np.getbufsize()):  # A wide copy of it all could break the bound.
        view(out, box, strip)[...] = widened(view(source, box, strip))


def strips(box: Box, max_elements: int) -> Iterator[Box]:
    """Cuts a box into smaller boxes, of at most `max_elements` each, that follow one another in row-major order.

    A 5 x 4 box is cut into rows 0:2, 2:4 and 4:5 if the limit is 8, and each row is cut in two if the limit is 2.
    """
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
    """Returns the box in slice notation, such as "[2:4,0:3]"."""
    return f"[{','.join(f'{start}:{stop}' for start, stop in box)}]"
