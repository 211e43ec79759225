"""Makes a dataset's first few batches before anything is compiled, to find ragged rows and changing leaves early.

This only brings a refusal forward. A batch loader checks every batch in any case.
"""

import time
from typing import Any

import jax

from meshcut.data.placing import for_shapes
from meshcut.data.reading import feed_of
from meshcut.data.rows import Rows
from meshcut.errors import BadInput, DataFault
from meshcut.job.hashing import arrays_of
from meshcut.job.user_code import user_code

_BATCHES, _ROWS, _ENOUGH_S = 8, 16, 3.0


def require_steady_leaves(job: Any, steps: int) -> None:
    """Raises DataFault if one of the first batches of a dataset, a collator or a mixture has other leaves."""
    feed = feed_of(job.batch)
    if not (feed and (feed.may_be_ragged or len(feed.stages[0].sources) > 1)):
        return
    first, began = _types_in(job, 0), time.monotonic()
    for number in range(1, min(_BATCHES, steps, *job.shape_changes)):
        if time.monotonic() - began > _ENOUGH_S:
            return
        try:
            types = _types_in(job, number)
        except DataFault:
            raise
        except BadInput:  # It may pass, so the run tries again when it gets there.
            return
        for name in first | types:
            if first.get(name) != types.get(name):
                raise DataFault(
                    f'Batch {number} has {types.get(name, "nothing")} at "{name}", and batch 0 has '
                    f"{first.get(name, 'nothing')}. Batches may differ in their sizes, but need the same leaves, ranks "
                    "and dtypes."
                )


def _types_in(job: Any, number: int) -> dict[str, str]:
    with user_code(f"running batch({number})", remedy=""), for_shapes():
        arrays = arrays_of(job.batch(number))
        for array in arrays.values():
            if isinstance(array, Rows):
                array[:_ROWS]
    return {name: f"{jax.dtypes.canonicalize_dtype(x.dtype)} of rank {len(x.shape)}" for name, x in arrays.items()}
