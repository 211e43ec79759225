"""Finds the batches of the data sets that a job evaluates on. Each evaluation goes through all the sets in turn."""

from collections.abc import Mapping
from typing import NamedTuple

from meshcut.backends.executable import LAST_BATCH, SET_PREFIX, Bundle


class SetBatch(NamedTuple):
    """One batch of a named data set, and the compiled function that takes it."""

    name: str
    number: int
    function: str


def batch_at(position: int, lengths: Mapping[str, int], bundle: Bundle) -> SetBatch:
    """Returns the batch at a position in the endless repetition of all the sets, given their numbers of batches."""
    number = position % sum(lengths.values())
    for name, length in lengths.items():
        if number < length:
            has_own = number == length - 1 and SET_PREFIX + name + LAST_BATCH in bundle.functions
            return SetBatch(name, number, SET_PREFIX + name + LAST_BATCH * has_own)
        number -= length
    raise AssertionError(position)
