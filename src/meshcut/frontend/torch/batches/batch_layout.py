"""Lets a library's Python look at values that every batch has in common, such as the sizes of its images.

    for t, h, w in image_grid_thw.tolist(): ...       # Qwen2-VL
    pixel_values = pixel_values[is_real_image]        # Idefics3

The user cannot rewrite a published model, but can give it batches of one layout. So an integer or a boolean that only
the batch feeds, and that is the same in the first batches, is compiled in. The step tests it, and so a later batch that
differs ends the run. The user's own code gets a refusal instead, which comes at once and has a remedy.
"""

from collections.abc import Iterable, Mapping
from functools import cache, lru_cache
from typing import Any

import jax
import numpy as np

from meshcut.frontend.torch import private
from meshcut.frontend.torch.batches.delivery import Batches
from meshcut.frontend.torch.symbolic.dtypes import Array
from meshcut.frontend.torch.symbolic.recordings import calls_behind, emit, is_input
from meshcut.frontend.torch.symbolic.values import Call, Routine, Value

OTHER_LAYOUT = (
    "the model takes a size or a branch from the batch, and this batch would give it another than the first ones did, "
    "so give all batches one layout, as with images of one size"
)
FOR_ANY_BATCH: set[str] = set()
"""The installed files that may not look at a layout. A trainer's counts of tokens agree in some batches by chance."""
COMPARED_BATCHES = 8
_MOST_REMEMBERED = 1024


class BatchLayout:
    """Finds the values on which a job's first batches agree."""

    def __init__(self, batches: Batches, leaves: Mapping[Call, str]) -> None:
        """`leaves` has the name of the leaf that each of the batch's placeholders stands for."""
        self._leaves = leaves
        self._batch = cache(lambda step: _batch_or_none(batches, step))
        self.common = lru_cache(_MOST_REMEMBERED)(self._common)

    def in_first_batch(self, value: Value) -> Array | None:
        """Returns the elements that a value has for the first batch, if only the batch feeds it."""
        return self._compute(value, self._batch(0) or {}) if self._is_of_batch(value) else None

    def is_shared_by(self, batch: Mapping[str, Any], checks: Iterable[Value]) -> bool:
        """Tells whether a batch passes a recording's checks of the layout, as far as that needs no state."""
        return all(self._compute(each, batch) for each in checks if self._is_of_batch(each))

    def _is_of_batch(self, value: Value) -> bool:
        return all(call in self._leaves for call in calls_behind([value]) if is_input(call))

    def _common(self, value: Value) -> Array | None:
        """Returns a value's elements if only the batch feeds it and the first batches agree on it, and else None."""
        if (first := self.in_first_batch(value)) is None:
            return None
        results = (self._compute(value, batch) for batch in map(self._batch, range(1, COMPARED_BATCHES)) if batch)
        return first if all(np.array_equal(first, each) for each in results) else None

    def _compute(self, value: Value, batch: Mapping[str, Any]) -> Array:
        with jax.core.eval_context(), jax.default_device("cpu"):
            results = emit({0: value}, lambda call: np.asarray(batch[self._leaves[call]], call.arrays[0].dtype))
        return np.asarray(results[0])


def _batch_or_none(batches: Batches, step: int) -> dict[str, Any] | None:
    try:
        with private.without_modes(), private.without_function_modes():
            arrays = batches(step)
        return None if batches.other_shapes(arrays) else arrays
    except Exception:  # The data may be short. A run that gets to this batch will report it.
        if step:
            return None
        raise


@cache
def all_equal(shape: tuple[int, ...], dtype: Any) -> Routine:
    """Returns the test that the step makes."""
    return Routine(lambda one, other: [(one == other).all()], [jax.ShapeDtypeStruct(shape, dtype)] * 2)
