"""XLA merges a dynamic slice of a dynamic slice, and forgets to clamp the second. No engine may let it."""

import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax
from jax.sharding import PartitionSpec as P

from meshcut.backends.xla.virtual import VirtualMesh
from meshcut.compiler import Options, compile_function
from meshcut.runtime import LocalPool

ARGUMENTS = np.arange(24, dtype=np.float32).reshape(4, 6), np.array(2, np.int32), np.array(3, np.int32)


def sliced_twice(x, start, index):
    """XLA makes the second slice itself, out of a scatter of one point. The index is outside, so nothing changes."""
    block = lax.dynamic_slice_in_dim(x, start, 2, 1, allow_negative_indices=False)
    numbers = lax.ScatterDimensionNumbers((0,), (1,), (1,))
    return lax.scatter(block, index[None], jnp.zeros(4), numbers, mode="drop")


@pytest.fixture(scope="module")
def compiled():
    return compile_function(sliced_twice, ARGUMENTS, {"a": 2}, (P("a"), P(), P()), P("a"), Options(engine="jax"))


def test_on_virtual_devices(compiled):
    np.testing.assert_array_equal(VirtualMesh(compiled.program)(*ARGUMENTS)[0], ARGUMENTS[0][:, 2:4])


@pytest.mark.processes
def test_on_workers(compiled):
    with LocalPool("jax") as workers:
        workers.load(compiled.bundle)
        np.testing.assert_array_equal(workers.call(ARGUMENTS)[0], ARGUMENTS[0][:, 2:4])
