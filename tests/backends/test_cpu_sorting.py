"""The radix sort gives the very bits of XLA's stable sort."""

from functools import partial

import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax

from meshcut.backends.native import sorting
from tests.support import one_device


def drawn(dtype, shape):
    """Returns arbitrary bits, among which are many ties and special values."""
    rng, dtype = np.random.default_rng(0), jnp.dtype(dtype)
    if dtype == np.bool_:
        return rng.random(shape) < 0.5
    array = np.frombuffer(bytearray(rng.bytes(np.prod(shape) * dtype.itemsize)), dtype).reshape(shape)
    is_float = jnp.issubdtype(dtype, jnp.floating)
    common = np.array([0.0, -0.0, np.nan, -np.nan, np.inf, -np.inf, 1e-40] if is_float else [0, 1, 7]).astype(dtype)
    where = rng.random(shape) < 0.3
    array[where] = rng.choice(common, where.sum())
    return array


@pytest.mark.parametrize("dtype", [*sorting._INTEGERS, *sorting._FLOATS])
@pytest.mark.parametrize(("shape", "dimension"), [((2, 3, 777), 2), ((3, 64, 5), 1)])
def test_keys_alone_and_with_values(dtype, shape, dimension):
    def both_ways(sort, key, *values):
        return [*sort(key), *sort(key, *values)]

    arrays = [drawn(dtype, shape), np.arange(np.prod(shape), dtype=np.int32).reshape(shape), drawn("float32", shape)]
    ours = partial(sorting.sort, dimension=dimension, is_stable=True, num_keys=1)
    executable = one_device.compile_local(partial(both_ways, ours), arrays)
    assert "meshcut_sort" in executable.call_targets
    _, positions = lax.sort(arrays[:2], dimension)
    wanted = [each.ravel()[positions] for each in (arrays[0], *arrays)]
    assert [each.tobytes() for each in one_device.run(executable, arrays)] == [each.tobytes() for each in wanted]
