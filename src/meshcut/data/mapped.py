"""Copies a dataset, and leaves the files that it has mapped into memory on the disk."""

import copy
import gc
import sys
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any

import numpy as np

from meshcut.support.objects import Visit, Walk

_LEAST_SHARED_BYTES = 1 << 20
"""A smaller array may be part of the dataset's state, such as a counter in shared memory."""
_NOT_COPIED = (type, FunctionType, ModuleType, str, bytes, int, float)


def copy_without_files(dataset: Any) -> Any:
    """Returns a deep copy that shares the arrays and tensors whose memory is a file's, and Arrow's immutable ones."""
    arrow = sys.modules.get("pyarrow")
    immutable = (arrow.Table, arrow.RecordBatch, arrow.Array, arrow.ChunkedArray, arrow.Buffer) if arrow else ()
    files, shared = _mapped_files(), dict[int, Any]()

    def look_into(walk: Walk, visit: Visit) -> None:
        address = _address_of(visit.thing)
        if isinstance(visit.thing, immutable) or (address and any(address in each for each in files)):
            shared[id(visit.thing)] = visit.thing
            return
        for part in gc.get_referents(visit.thing):
            if not isinstance(part, _NOT_COPIED):
                walk.reach(part)

    walk = Walk(look_into, nearest_first=True)
    walk.reach(dataset)
    walk.finish()
    return copy.deepcopy(dataset, shared)


def _address_of(thing: Any) -> int | None:
    if isinstance(thing, np.ndarray):
        return thing.ctypes.data
    is_tensor = isinstance(thing, getattr(sys.modules.get("torch"), "Tensor", ()))
    return thing.data_ptr() if is_tensor and str(thing.layout) == "torch.strided" else None


def _mapped_files() -> list[range]:
    """Returns the addresses of the large mappings that have an inode."""
    rows = (line.split() for line in Path("/proc/self/maps").read_bytes().splitlines())
    spans = (range(*(int(end, 16) for end in row[0].split(b"-"))) for row in rows if int(row[4]))
    return [each for each in spans if len(each) >= _LEAST_SHARED_BYTES]
