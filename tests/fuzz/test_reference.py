import numpy as np
from jax import lax

from tests.support.partitioned import assert_matches_one_device, run_on_one_device


def test_a_cropped_grouped_convolution_which_plain_jax_gets_wrong():
    rng, numbers = np.random.default_rng(0), lax.ConvDimensionNumbers((2, 0, 1), (2, 1, 0), (1, 0, 2))
    x, filters = (rng.integers(-4, 5, shape).astype(np.float32) for shape in ((15, 9, 2), (9, 3, 15)))

    def convolve(x, filters):
        return lax.conv_general_dilated(x, filters, (3,), [(-2, 2)], None, None, numbers, feature_group_count=5)

    wanted = np.einsum("gikb,kigo->gob", x[:, 2:].reshape(5, 3, 7, 2), filters[:7].reshape(7, 3, 5, 3))
    np.testing.assert_array_equal(run_on_one_device(convolve, [x, filters])[0], wanted.reshape(15, 2, 1))
    assert_matches_one_device(convolve, x, filters)
