"""Finds the batches of the data sets that a job evaluates on. Each evaluation goes through all the sets in turn."""

from collections.abc import Mapping
from typing import NamedTuple

from meshcut.backends.executable import LAST_BATCH, SET_PREFIX, Bundle
from meshcut.runtime.protocol.set_batches import place_in_sets


class SetBatch(NamedTuple):
    """One batch of a named data set, and the compiled function that takes it."""

    name: str
    number: int
    function: str


def batch_at(position: int, lengths: Mapping[str, int], bundle: Bundle) -> SetBatch:
    """Returns the batch that `place_in_sets` finds."""
    name, number = place_in_sets(position, lengths)
    has_own = number == lengths[name] - 1 and SET_PREFIX + name + LAST_BATCH in bundle.functions
    return SetBatch(name, number, SET_PREFIX + name + LAST_BATCH * has_own)
