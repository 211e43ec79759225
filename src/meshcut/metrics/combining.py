"""Says how the metrics of several batches combine into one figure for a whole data set, and combines them.

A marked metric is a plain dict whose keys start with "#", so it passes through JAX and PyTorch alike, and workers know
it by the end of its leaves' names.
"""

from collections.abc import Mapping
from typing import Any

import numpy as np

from meshcut.metrics.media import kind_of

_SUM, _MAX, _MIN, _MEAN, _WEIGHT = "#sum", "#max", "#min", "#mean", "#weight"
_COMBINE = {_SUM: np.add, _MAX: np.maximum, _MIN: np.minimum, _MEAN: np.add}


def Sum(value: Any) -> dict[str, Any]:
    """Marks a metric that is added up over the batches, such as a count of errors."""
    return {_SUM: value}


def Max(value: Any) -> dict[str, Any]:
    """Marks a metric of which the largest over the batches counts."""
    return {_MAX: value}


def Min(value: Any) -> dict[str, Any]:
    """Marks a metric of which the smallest over the batches counts."""
    return {_MIN: value}


def Mean(value: Any, weight: Any) -> dict[str, Any]:
    """Marks a metric that is the mean of `weight` things, such as tokens. Where that is 0, the value may be NaN."""
    return {_MEAN: value, _WEIGHT: weight}


class Totals:
    """Combines the metrics of one batch after another, element by element and in 64 bits."""

    def __init__(self) -> None:
        self._totals: dict[str, np.ndarray] = {}
        self._weights: dict[str, np.ndarray] = {}

    def add(self, metrics: Mapping[str, np.ndarray], examples: int) -> None:
        """Takes a batch's metrics by leaf name. One that is not marked is a mean over the batch's examples.

        A histogram, an image or a text is that of the first batch.
        """
        for leaf, array in metrics.items():
            name, _, mark = leaf.rpartition("/")
            if kind_of(leaf):
                self._totals.setdefault(leaf, array.copy())
            if mark == _WEIGHT or kind_of(leaf):
                continue
            weight = _widened(metrics[leaf.removesuffix(_MEAN) + _WEIGHT] if mark == _MEAN else np.array(examples))
            name, mark = (name or "value", mark) if mark in _COMBINE else (leaf, _MEAN)
            term = _widened(array)
            with np.errstate(invalid="ignore"):
                if mark == _MEAN:
                    term = np.where(weight == 0, 0.0, term) * weight
                    _combine(self._weights, name, np.add, np.broadcast_to(weight, term.shape))
                _combine(self._totals, name, _COMBINE[mark], term)

    def result(self) -> dict[str, np.ndarray]:
        """Returns the metrics of all the batches so far. A mean of nothing is NaN."""
        with np.errstate(invalid="ignore", divide="ignore"):
            means = {name: self._totals[name] / weight for name, weight in self._weights.items()}
        return {name: np.asarray(total) for name, total in (self._totals | means).items()}


def _combine(totals: dict[str, np.ndarray], name: str, combine: np.ufunc, term: np.ndarray) -> None:
    """If batches differ in a metric's shape, each element is combined over the batches that have it."""
    total, term = totals.get(name), np.asarray(term)
    if total is None or total.shape == term.shape or total.ndim != term.ndim:
        totals[name] = term if total is None else np.asarray(combine(total, term))
        return
    common = tuple(map(slice, map(min, total.shape, term.shape)))
    totals[name] = np.zeros(tuple(map(max, total.shape, term.shape)), np.result_type(total, term))
    for each in (total, term):
        totals[name][tuple(map(slice, each.shape))] = each
    totals[name][common] = combine(total[common], term[common])


def is_plain(leaf: str) -> bool:
    """Returns whether a metric has no mark, and so is weighted by its batch's examples."""
    return not kind_of(leaf) and leaf.rpartition("/")[2] not in (*_COMBINE, _WEIGHT)


def unmarked(metrics: Mapping[str, np.ndarray]) -> dict[str, np.ndarray]:
    """Returns the metrics of a single batch under their plain names."""
    plain = {}
    for leaf, array in metrics.items():
        name, _, mark = leaf.rpartition("/")
        if mark != _WEIGHT:
            plain[(name or "value") if mark in _COMBINE else leaf] = array
    return plain


def _widened(array: np.ndarray) -> np.ndarray:
    return array.astype({"b": np.int64, "i": np.int64, "u": np.int64, "c": np.complex128}.get(array.dtype.kind, float))
