"""Decides whether a leaf is a copy of a loaded one, where the graph of `init` cannot show it.

JAX casts a scalar while it traces, and NumPy casts its own arrays, so both the weight and its copy reach the graph as
constants. And one array of zeros may serve both a bias and its momentum. In both cases the rest of the state is the
evidence: if the graph shows that "ema/w" follows from "params/w", then "ema/b" is the counterpart of "params/b".
"""

from collections.abc import Iterable, Mapping

import numpy as np

from meshcut.ir import Value


class Copies:
    """Compares the constant leaves that are not loaded with those that are."""

    def __init__(
        self, loaded: Mapping[str, Value], others: Mapping[str, Value], certain: Iterable[tuple[str, str]]
    ) -> None:
        """`certain` has pairs of a loaded leaf and one that the graph shows to follow from it."""
        self.constants: dict[str, str] = {}
        """The loaded leaf of which each constant is a copy."""
        self.doubtful: dict[str, str] = {}
        """The loaded leaf that each constant equals, although nothing else relates the two."""
        self._parts = {differing_parts(*pair) for pair in certain}
        originals = {name: value.constant for name, value in loaded.items() if _is_constant(value)}
        equal = [
            (original, name)
            for name, value in others.items()
            if _is_constant(value)
            for original, array in originals.items()
            if _are_equal(array, value.constant)
        ]
        for original, name in equal:
            array, parts = originals[original], differing_parts(original, name)
            is_telling = _is_varied(array) or (array.any() and parts != (original, name))
            if is_telling and array.dtype != others[name].dtype:  # A cast of a telling value is no accident.
                self._parts.add(parts)
        for original, name in equal:
            if self.are_counterparts(original, name):
                self.constants[name] = original
        for original, name in equal:
            if name not in self.constants and _is_varied(originals[original]):
                self.doubtful[name] = original

    def are_counterparts(self, original: str, name: str) -> bool:
        """Returns whether two leaves have the same place in two parts of the state, of which one follows the other."""
        return differing_parts(original, name) in self._parts


def differing_parts(first: str, second: str) -> tuple[str, str]:
    """Drops the common end of two paths: "params/mlp/w" and "opt/z/mlp/w" give "params" and "opt/z"."""
    firsts, seconds = first.split("/"), second.split("/")
    while firsts and seconds and firsts[-1] == seconds[-1]:
        del firsts[-1], seconds[-1]
    return "/".join(firsts), "/".join(seconds)


def _is_constant(value: Value) -> bool:
    """Only floats count, since tables of integers and masks are often equal, and are not trained."""
    return isinstance(value.constant, np.ndarray) and "float" in value.dtype.name and value.type.size > 0


def _are_equal(first: np.ndarray, second: np.ndarray) -> bool:
    """Returns whether one array is the other, or the other rounded."""
    narrow, wide = sorted((first, second), key=lambda array: array.itemsize)
    with np.errstate(all="ignore"):
        may_be_equal = (
            narrow.shape == wide.shape and wide.flat[:8].astype(narrow.dtype).tobytes() == narrow.flat[:8].tobytes()
        )
        return may_be_equal and bool((wide.astype(narrow.dtype) == narrow).all())


def _is_varied(array: np.ndarray) -> bool:
    return bool((array != array.flat[0]).any())
