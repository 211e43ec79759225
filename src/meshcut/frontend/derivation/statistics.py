"""Finds the numbers that NumPy computes from arrays during `init`. In its graph they look as if they had been typed."""

import sys
from collections.abc import Callable, Collection
from types import FrameType
from typing import Any

import numpy as np

from meshcut.own_code import is_model_file


def statistics_during(trace: Callable[[], object], sizes: Collection[int]) -> set[float]:
    """Returns what NumPy gives model code for arrays of these sizes, other than 0 and 1, which any check gives."""
    found = set[float]()

    def note(frame: FrameType, event: str, result: Any) -> None:
        if event != "return" or not isinstance(result, int | np.integer | np.floating) or not frame.f_back:
            return
        is_numpys = frame.f_globals.get("__name__", "").startswith("numpy.")
        if is_numpys and is_model_file(frame.f_back.f_code.co_filename):
            arrays = [each for each in frame.f_locals.values() if type(each) is np.ndarray]
            if any(each.size in sizes and result not in (each.size, each.ndim) for each in arrays):
                found.add(float(result))

    if sys.getprofile() is None:  # A profiler that is written in C could not be put back.
        sys.setprofile(note)
        try:
            trace()
        finally:
            sys.setprofile(None)
    return found - {0.0, 1.0}
