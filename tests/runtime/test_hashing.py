"""The hashes of batches, and the blocks that they are of."""

import ml_dtypes
import numpy as np
import pytest

from meshcut.backends.executable import Leaf
from meshcut.checkpoint import digest
from meshcut.runtime.input import hashing
from meshcut.runtime.input.block_files import block_of
from meshcut.sharding import Sharding


@pytest.mark.parametrize("dtype", [bool, np.uint8, ml_dtypes.int4, ml_dtypes.bfloat16, np.float32, np.complex64])
@pytest.mark.parametrize("shape", [(5,), (5, 3), (5, 2, 4)])
def test_a_hash_sees_every_element_and_its_place_however_the_rows_are_split(shape, dtype):
    seen = {hashing.hash_rows("x", np.zeros(shape, dtype))}
    for index in np.ndindex(shape):
        rows = np.zeros(shape, dtype)
        rows[index] = 1
        whole = hashing.hash_rows("x", np.asfortranarray(rows))
        assert whole == digest.combine([hashing.hash_rows("x", rows[:2]), hashing.hash_rows("x", rows[2:], 2)])
        seen.add(whole)
    assert len(seen) == rows.size + 1


def test_a_batch_of_many_leaves_has_few_hashes_that_see_them_all():
    arrays = {f"{number:03}": np.asarray(number) for number in range(200)}
    hashes = hashing.hash_plain_arrays("batch", arrays)
    assert len(hashes) <= hashing.MOST_SEPARATE_ARRAYS + 1
    assert hashes != hashing.hash_plain_arrays("batch", arrays | {"150": arrays["151"], "151": arrays["150"]})


def test_a_large_numpy_scalar_is_narrowed_as_jax_does():
    leaf = Leaf("seed", (), "int32", Sharding(()))
    assert block_of(np.asarray(np.int64(2**31 + 5)), leaf, rank=0) == -(2**31) + 5
