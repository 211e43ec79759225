"""Works out which source fills each row of a batch. That follows from the batch's number, the weights and the size.

The weights cut the batch into shares, and each cut is rounded up or down by a phase that the batch's number gives. So
each count is within one of its share, and the roundings cancel out. Stored runs depend on this arithmetic.
"""

import functools
import itertools
import math
from collections.abc import Mapping
from dataclasses import dataclass
from fractions import Fraction

import numpy as np

from meshcut.data.sources import Source

_ONE = 2**64
_GOLDEN, _SILVER = 0x9E3779B97F4A7C15, 0x6A09E667F3BCC909
"""Two irrational fractions of `_ONE`. The multiples of each are spread evenly, and independently of the other's."""


@dataclass(frozen=True, eq=False)
class Stage:
    """What a feed takes in each batch, from one batch up to the next stage."""

    first: int
    sources: Mapping[str, Source]
    """Those that have a weight, in the order in which the user has given them."""
    weights: Mapping[str, Fraction]
    batch_size: int | None
    """None if its one source yields whole batches."""
    length: int | None = None

    @functools.cached_property
    def _cuts(self) -> dict[str, tuple[int, int]]:
        """Where each source's share begins and ends, in `_ONE`ths of a row."""
        names = sorted(self.weights)
        ends = list(itertools.accumulate((self.weights[name] for name in names), initial=Fraction(0)))
        cuts = [math.floor((self.batch_size or 1) * _ONE * end / ends[-1]) for end in ends]
        return dict(zip(names, itertools.pairwise(cuts), strict=True))

    def count(self, name: str, steps: range) -> int:
        """Returns how many rows these batches take from a source, in a time that does not grow with their number."""
        start, (low, high) = steps.start * _GOLDEN % _ONE, self._cuts[name]
        return _floor_sum(len(steps), _GOLDEN, start + high, _ONE) - _floor_sum(len(steps), _GOLDEN, start + low, _ONE)

    def slots(self, step: int) -> dict[str, np.ndarray]:
        """Returns the rows that each source fills in a batch. They are spread out, so each lane gets its share."""
        size, phase = self.batch_size or 1, step * _GOLDEN % _ONE
        if len(self.weights) == 1:
            return dict.fromkeys(self.weights, np.arange(size))
        order = np.roll(self._spread, step * _SILVER % _ONE * size // _ONE)
        rows = np.empty_like(order)
        rows[order] = np.arange(size)
        shares = {
            name: rows[(low + phase) // _ONE : (high + phase) // _ONE] for name, (low, high) in self._cuts.items()
        }
        return {name: np.sort(share) for name, share in shares.items() if len(share)}

    @functools.cached_property
    def _spread(self) -> np.ndarray:
        size = self.batch_size or 1
        stride = next(each for each in itertools.count(size * _GOLDEN // _ONE) if math.gcd(each, size) == 1)
        return np.arange(size) * stride % size


def _floor_sum(count: int, slope: int, start: int, divisor: int) -> int:
    """Returns the sum of `(start + slope * i) // divisor` over `range(count)`, by Euclid's algorithm."""
    total = 0
    while count:
        total += slope // divisor * (count * (count - 1) // 2) + start // divisor * count
        slope, start = slope % divisor, start % divisor
        count, start = divmod(slope * count + start, divisor)
        slope, divisor = divisor, slope
    return total
