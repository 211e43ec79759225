"""Checks which of several equal maxima a pool's derivatives choose.

The fuzzer draws no ties for them, because XLA's choice in a padded window varies. Without padding it does not.
"""

import jax
import numpy as np
from jax import lax
from jax._src.lax.windowed_reductions import _select_and_scatter

from tests.support.partitioned import assert_matches_one_device

RNG = np.random.default_rng(0)
TIED = RNG.integers(0, 2, (11, 9))
WINDOWS = ((3, 4), (2, 1), ((0, 0), (0, 0)))


def test_the_same_one_of_several_maxima_passes_its_tangent_on():
    def tangent(x, numbers):
        return jax.jvp(lambda x: lax.reduce_window(x, -np.inf, lax.max, *WINDOWS), [x], [numbers])[1]

    numbers = np.arange(TIED.size, dtype=np.float32).reshape(TIED.shape)
    assert_matches_one_device(tangent, TIED.astype(np.float32), numbers)


def test_the_same_one_of_several_maxima_is_scattered_to():
    def scatter(x, source):
        return _select_and_scatter(x, lax.gt, *WINDOWS, source, np.int32(0), lax.bitwise_xor)

    assert_matches_one_device(scatter, TIED.astype(np.int32), RNG.integers(1, 1 << 30, (5, 6), np.int32))
