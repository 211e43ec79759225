"""Sums an array's words by their indices in the whole leaf, so that the sums of its blocks add up however it is cut.

The digest of a state and the hash of a batch are both built on this, and stored runs depend on it.
"""

import numpy as np

from meshcut.sharding import boxes
from meshcut.sharding.sharding import Box

MAX_WEIGHTS = 1 << 14
"""The most weights that are held at once for the last dimension, and for the others. It bounds scratch memory."""


def weighted_sum(words: np.ndarray, box: Box) -> int:
    """Returns the sum of the words, each multiplied by the weights of its indices in the whole leaf."""
    total, (first, last) = 0, box[-1]
    for start in range(first, last, MAX_WEIGHTS):
        for rows in boxes.strips(box[:-1], MAX_WEIGHTS):
            part = (*rows, (start, min(start + MAX_WEIGHTS, last)))
            sums = boxes.view(words, box, part)
            for dim in reversed(range(len(part))):
                sums = np.einsum("...i,i->...", sums, _weights(dim, *part[dim]), dtype=np.uint64)
            total += int(sums)
    return total


def _weights(dim: int, start: int, stop: int) -> np.ndarray:
    """Returns an odd weight for each index, by SplitMix64. NumPy's generators would take too long to seed."""
    weights = np.arange(start, stop, dtype=np.uint64) + ((dim + 1) << 48)
    for multiplier, shift in ((0x9E3779B97F4A7C15, 30), (0xBF58476D1CE4E5B9, 27), (0x94D049BB133111EB, 31)):
        weights *= multiplier
        weights ^= weights >> shift
    return weights | 1
