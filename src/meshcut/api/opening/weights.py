"""Brings the weights of an open run to its caller, a few whole tensors at a time."""

import itertools
import math
import posixpath
import re
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from meshcut.backends.executable import Leaf
from meshcut.errors import BadInput
from meshcut.job.model_folder import EXACT, FolderArray, ModelFolder, WeightsFile
from meshcut.job.weights import Patterns, parse_patterns
from meshcut.runtime.loader.parcels import for_leaves
from meshcut.sharding import boxes
from meshcut.weights.huggingface import arrays_in, with_all_bits
from meshcut.weights.selection import FLOAT_DTYPES, converted

GROUP_BYTES = 1 << 26
"""One order brings this much of the state, or else one leaf."""


def published(state: Sequence[Leaf], folder: ModelFolder | None, dtype: Any, only: Patterns) -> dict[str, FolderArray]:
    """Returns the arrays that an export to a folder has, by their names. A job without a folder has its leaves."""
    if dtype is not None:
        dtype = getattr(dtype, "__name__", str(dtype)).removeprefix("torch.")
    if dtype not in (None, *FLOAT_DTYPES):
        raise BadInput(f"The weights cannot be given as {dtype}. Choose one of {', '.join(FLOAT_DTYPES)}.")
    if not folder:
        whole = {x.name: FolderArray(x.name, x.shape, boxes.whole(x.shape), x.shape, x.dtype) for x in state}
        folder = ModelFolder({"": WeightsFile(whole)}, {})
    if folder.problem:
        raise BadInput(f"The weights have no published names. {folder.problem}")
    arrays = {
        posixpath.join(posixpath.dirname(path), name): array
        for path, file in folder.weights.items()
        for name, array in arrays_in(folder, file, dtype).items()
    }
    patterns = parse_patterns(only)
    for pattern in patterns:
        if not any(re.search(pattern, name) for name in arrays):
            raise BadInput(f"only='{pattern}' matches no weight. They have such names as {min(arrays, default='')}.")
    return {name: x for name, x in arrays.items() if not patterns or any(re.search(each, name) for each in patterns)}


class Group:
    """The arrays that one order's leaves make up."""

    def __init__(self) -> None:
        self.size_bytes = 0
        self.places: dict[str, int] = {}
        self.arrays: dict[str, FolderArray] = {}

    @property
    def function(self) -> str:
        """The function that returns the leaves."""
        return for_leaves(self.places.values())

    def made_of(self, results: Sequence[np.ndarray]) -> Iterator[tuple[str, np.ndarray]]:
        """Yields the arrays, given the function's results. No two share memory."""
        leaves = dict(zip(self.places, results, strict=True))
        uses = Counter(array.leaf for array in self.arrays.values())
        for name, array in self.arrays.items():
            box: Any = (*itertools.starmap(slice, array.box), ...)
            window = leaves[array.leaf][box]
            if EXACT + array.leaf in leaves:
                window = with_all_bits(window, np.ascontiguousarray(leaves[EXACT + array.leaf][box]))
            window = converted(window, array.dtype, array.leaf).reshape(array.shape)
            yield name, window.copy() if uses[array.leaf] > 1 else np.require(window, requirements="C")


def groups_of(arrays: Mapping[str, FolderArray], state: Sequence[Leaf]) -> list[Group]:
    """Divides the arrays among orders, so that each leaf travels once."""
    places, by_leaf = {leaf.name: place for place, leaf in enumerate(state)}, dict[str, dict[str, FolderArray]]()
    for name, array in arrays.items():
        by_leaf.setdefault(array.leaf, {})[name] = array
    groups = list[Group]()
    for leaf, its_arrays in by_leaf.items():
        needed = {name: places[name] for name in (leaf, EXACT + leaf) if name in places}
        size = sum(math.prod(state[x].shape) * np.dtype(state[x].dtype).itemsize for x in needed.values())
        if not groups or groups[-1].size_bytes + size > GROUP_BYTES:
            groups.append(Group())
        groups[-1].size_bytes += size
        groups[-1].places |= needed
        groups[-1].arrays |= its_arrays
    return groups
