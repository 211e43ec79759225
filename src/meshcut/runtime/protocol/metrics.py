"""A step's metrics, as they travel from rank 0 to the coordinator and as they appear in the events.

An array travels as its raw bytes, and only the coordinator turns it into numbers. As Python lists, it would take a
worker about ten times the memory of the array itself.
"""

import math
from typing import Any

import msgspec
import numpy as np

from meshcut.backends.executable import MAX_METRIC_SIZE


class ArrayMetric(msgspec.Struct, frozen=True):
    """A metric that is not a scalar. Until it is encoded, `data` refers to the worker's own array."""

    shape: tuple[int, ...]
    dtype: str
    data: memoryview


Metrics = dict[str, bool | int | float | str | ArrayMetric]


def to_message(array: np.ndarray) -> bool | int | float | str | ArrayMetric:
    """Returns the form in which a metric travels, without copying it."""
    if array.size > MAX_METRIC_SIZE:
        return f"{array.dtype.name}{list(array.shape)} is too large to report"
    if not array.shape:
        return _jsonable(array.item())
    return ArrayMetric(array.shape, array.dtype.name, array.reshape(-1).view(np.uint8).data)


def to_json(metrics: Metrics) -> dict[str, Any]:
    """Returns the metrics as numbers, strings and nested lists."""
    return {name: _nested_lists(value) if isinstance(value, ArrayMetric) else value for name, value in metrics.items()}


def _nested_lists(metric: ArrayMetric) -> list[Any]:
    array = np.frombuffer(metric.data, metric.dtype).reshape(metric.shape)
    is_valid_json = array.dtype.kind != "c" and np.isfinite(array).all()
    return array.tolist() if is_valid_json else _jsonable(array.tolist())


def _jsonable(value: Any) -> Any:
    """JSON has no infinities and no complex numbers, so those are spelled as Python spells them."""
    if isinstance(value, list):
        return [_jsonable(item) for item in value]
    if isinstance(value, complex) or not math.isfinite(value):
        return str(value)
    return value
