"""A step's metrics, as they travel from rank 0 to the coordinator and as they appear in the events.

An array travels as its raw bytes, and only the coordinator turns it into numbers. As Python lists, it would take a
worker about ten times the memory of the array itself.
"""

import math
from typing import Any

import msgspec
import numpy as np

from meshcut.backends.executable import MAX_METRIC_SIZE

MAX_JSON_COST = 1 << 20
"""The most numbers in one event. The coordinator renews no lease while it converts them, which takes about 0.2 s."""
_LIST_COST = 16
"""A list counts as this many numbers, because Python's garbage collector visits it again and again."""


class ArrayMetric(msgspec.Struct, frozen=True):
    """A metric that is not a scalar. Until it is encoded, `data` refers to the worker's own array."""

    shape: tuple[int, ...]
    dtype: str
    data: memoryview


Metrics = dict[str, bool | int | float | str | ArrayMetric]


def to_message(array: np.ndarray) -> bool | int | float | str | ArrayMetric:
    """Returns the form in which a metric travels, without copying it."""
    if array.size > MAX_METRIC_SIZE:
        return _too_large(array.dtype.name, array.shape)
    if not array.shape:
        return _jsonable(array.item())
    return ArrayMetric(array.shape, array.dtype.name, array.reshape(-1).view(np.uint8).data)


def to_json(metrics: Metrics) -> dict[str, Any]:
    """Returns the metrics as numbers, strings and nested lists. Arrays beyond `MAX_JSON_COST` are only described."""
    arrays = {name: value for name, value in metrics.items() if isinstance(value, ArrayMetric)}
    converted: dict[str, Any] = dict(metrics)
    total_cost = 0
    for name, array in sorted(arrays.items(), key=lambda item: _json_cost(item[1])):
        total_cost += _json_cost(array)
        converted[name] = _nested_lists(array) if total_cost <= MAX_JSON_COST else _too_large(array.dtype, array.shape)
    return converted


def _json_cost(metric: ArrayMetric) -> int:
    lists = sum(math.prod(metric.shape[:dim]) for dim in range(len(metric.shape)))
    return math.prod(metric.shape) + _LIST_COST * lists


def _too_large(dtype: str, shape: tuple[int, ...]) -> str:
    return f"{dtype}{list(shape)} is too large to report"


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
