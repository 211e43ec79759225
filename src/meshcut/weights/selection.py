"""Chooses which leaves of a commit are exported, under which names and in which dtype."""

import re
from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from meshcut.commits.schema import SavedLeaf
from meshcut.commits.shards.reader import Reader
from meshcut.errors import BadInput
from meshcut.job.weights import Patterns, Renamings, parse_patterns, parse_renamings, renamed
from meshcut.sharding import Box, boxes

WINDOW_BYTES = 1 << 25
"""The most array data that an export holds at a time."""
FLOAT_DTYPES = ("float32", "bfloat16", "float16", "float64")
"""The dtypes to which an export can convert floats."""
_LEAVES_LISTED = 5


class Selection:
    """The leaves of a commit whose names match any of `only`, or else all of them, as they are to be written."""

    def __init__(self, reader: Reader, only: Patterns = (), rename: Renamings = (), dtype: str | None = None) -> None:
        self._reader, self.step = reader, reader.commit.step
        patterns, renamings, names = parse_patterns(only), parse_renamings(rename), list(reader.schema.by_name)
        for pattern in patterns:
            if not any(re.search(pattern, name) for name in names):
                listed = ", ".join(names[:: max(len(names) // _LEAVES_LISTED, 1)])
                raise BadInput(
                    f"--only '{pattern}' matches no leaf. The state has such leaves as {listed}. Correct it."
                )
        self._saved: dict[str, SavedLeaf] = {}
        for leaf in reader.schema.leaves:
            if patterns and not any(re.search(pattern, leaf.name) for pattern in patterns):
                continue
            if (other := self._saved.setdefault(name := renamed(leaf.name, renamings), leaf)) is not leaf:
                raise BadInput(f"--rename calls both {other.name} and {leaf.name} {name!r}. Leave one out with --only.")
        self.leaves = [
            replace(leaf, name=name, dtype=dtype if dtype and "float" in leaf.dtype else leaf.dtype)
            for name, leaf in self._saved.items()
        ]

    def windows(self, leaf: SavedLeaf) -> Iterator[tuple[Box, np.ndarray]]:
        """Yields one of `leaves` in row-major order, as boxes of at most `WINDOW_BYTES` with their data."""
        saved = self._saved[leaf.name]
        for box in boxes.strips(boxes.whole(leaf.shape), WINDOW_BYTES // max(saved.itemsize, leaf.itemsize)):
            window = np.empty(boxes.extents(box), saved.dtype)
            self._reader.read(saved.name, box, window)
            yield box, converted(window, leaf.dtype, saved.name)


def converted(window: np.ndarray, dtype: str, leaf: str) -> np.ndarray:
    """Returns a part of a leaf rounded to a dtype. It raises BadInput if a value would become infinite."""
    if window.dtype == dtype:
        return window
    with np.errstate(all="ignore"):
        result = window.astype(dtype)
        if (
            window.dtype.kind == "f"
            and np.isfinite(np.array([window.min(initial=0), window.max(initial=0)], dtype)).all()
        ):
            return result  # This is four times as quick as looking at a narrow result.
    if (is_infinite := np.isinf(result)).any() and (lost := window[is_infinite & np.isfinite(window)]).size:
        raise BadInput(f"{leaf} has the value {lost[0]}, which {dtype} cannot hold. Choose a wider --dtype.")
    return result
