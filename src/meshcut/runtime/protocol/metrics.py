"""A step's metrics, as they travel from rank 0 to the coordinator and as they appear in the events.

An array travels as its raw bytes, and only the coordinator turns it into numbers. As Python lists, it would take a
worker about ten times the memory of the array itself.
"""

import math
from typing import Any, cast

import msgspec
import numpy as np

from meshcut.backends.executable import is_reported
from meshcut.metrics import media

MAX_JSON_COST = 1 << 20
"""The most numbers in one event. The coordinator renews no lease while it converts them, which takes about 0.2 s."""
IMAGES_EVERY = 100
"""The images of `step` are recorded at the first step and then this often, because each takes up to 350 kB."""
_LIST_COST = 16
"""A list counts as this many numbers, because Python's garbage collector visits it again and again."""
_COMPLEX_COST = 16
"""A complex number counts as this many, because it is spelled as a string."""


class ArrayMetric(msgspec.Struct, frozen=True):
    """A metric that is not a scalar. Until it is encoded, `data` refers to the worker's own array."""

    shape: tuple[int, ...]
    dtype: str
    data: memoryview


Metrics = dict[str, bool | int | float | str | ArrayMetric]


def to_message(arrays: dict[str, np.ndarray]) -> Metrics:
    """Returns the form in which metrics travel, without copying them.

    Arrays beyond `MAX_JSON_COST` are only described, the largest first. Heartbeats would queue behind them.
    """
    converted: Metrics = {}
    total_cost = 0
    for name, array in sorted(arrays.items(), key=lambda item: _json_cost(item[1])):
        if not array.shape:
            converted[name] = _jsonable(array.item())
        elif is_reported(name, array.size) and (total_cost := total_cost + _json_cost(array)) <= MAX_JSON_COST:
            converted[name] = ArrayMetric(array.shape, array.dtype.name, array.reshape(-1).view(np.uint8).data)
        else:
            converted[name] = f"{array.dtype.name}{list(array.shape)} is too large to report"
    return {name: converted[name] for name in arrays}


def to_json(metrics: Metrics, step: int = 0) -> dict[str, Any]:
    """Returns the metrics as numbers, strings, nested lists and media. Give the `step` if they are a step's own."""
    converted: dict[str, Any] = {}
    for name, value in metrics.items():
        if not isinstance(value, ArrayMetric):
            converted[name] = value
        elif (kind := media.kind_of(name)) is None:
            converted[name] = _nested_lists(value)
        elif kind != media.IMAGE or step == 1 or step % IMAGES_EVERY == 0:
            converted.update([media.to_event(name, np.frombuffer(value.data, value.dtype).reshape(value.shape))])
    return converted


def _json_cost(array: np.ndarray) -> int:
    lists = sum(math.prod(array.shape[:dim]) for dim in range(array.ndim))
    return array.size * (_COMPLEX_COST if array.dtype.kind == "c" else 1) + _LIST_COST * lists


def _nested_lists(metric: ArrayMetric) -> list[Any]:
    array = np.frombuffer(metric.data, metric.dtype).reshape(metric.shape)
    if array.dtype.kind == "c":
        return cast(list[Any], _jsonable(array.tolist()))
    if np.isfinite(array).all():
        return cast(list[Any], array.tolist())
    numbers = array.astype(np.float64)
    values = numbers.astype(object)
    for spelling, is_meant in (("nan", np.isnan), ("inf", np.isposinf), ("-inf", np.isneginf)):
        values[is_meant(numbers)] = spelling
    return cast(list[Any], values.tolist())


def _jsonable(value: Any) -> Any:
    """JSON has no infinities and no complex numbers, so those are spelled as Python spells them."""
    if isinstance(value, list):
        return [_jsonable(item) for item in value]
    if isinstance(value, complex) or not math.isfinite(value):
        return str(value)
    return value
