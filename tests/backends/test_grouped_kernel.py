"""The grouped matmul for Hopper GPUs, on the emulator."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest

from meshcut.backends.accelerator.kernels.grouped import Form, both_ways, grouped_matmul
from tests.support.hopper import emulated

FORMS = ("dot", "transposed", "outer")


def operands(name, rows, groups, depth, columns):
    shape = {"dot": (groups, depth, columns), "transposed": (groups, columns, depth), "outer": (rows, columns)}[name]
    arrays = [np.random.default_rng(0).standard_normal(each).astype(jnp.bfloat16) for each in ((rows, depth), shape)]
    return *arrays, Form(name == "transposed", "float32" if name == "outer" else "bfloat16", multiprocessors=3)


@pytest.mark.parametrize("name", FORMS)
@pytest.mark.parametrize(("tiles", "depth", "columns"), [((3, 0, 1, 5), 192, 384), ((0, 1), 70, 9), ((0, 0), 128, 256)])
def test_each_group_gets_its_own_product_and_nobody_elses_nans(name, tiles, depth, columns):
    sizes = 128 * np.int32(tiles)
    edges = np.cumsum([0, *sizes])
    x, other, form = operands(name, edges[-1] + 128, len(sizes), depth, columns)
    x[edges[-1] :] = other[slice(edges[-1], None) if name == "outer" else sizes == 0] = np.nan
    with emulated():
        got = grouped_matmul(x, other, sizes, form)
    x, other, wanted = np.float64(x), np.float64(other), np.zeros(got.shape)
    for group, rows in enumerate(map(slice, edges, edges[1:])):
        if name == "outer":
            wanted[group] = x[rows].T @ other[rows]
        else:
            wanted[rows] = x[rows] @ (other[group].T if form.is_transposed else other[group])
    assert got.dtype == form.dtype
    np.testing.assert_allclose(np.float64(got), wanted, rtol=1e-5 if name == "outer" else 2**-8, atol=1e-4)


def test_equal_rows_get_equal_bits_wherever_they_lie():
    x, w, form = operands("dot", 384, 2, 320, 64)
    x[[70, 130, 383]], w[1] = x[0], w[0]
    with emulated():
        got = np.asarray(grouped_matmul(x, w, np.int32([256, 128]), form._replace(dtype="float32")))
    assert (got[[70, 130, 383]] == got[0]).all()


@pytest.mark.parametrize("name", FORMS)
def test_the_trial_compares_like_with_like(name):
    x, other, form = operands(name, 640, 5, 128, 64)
    with emulated():
        (got,), (wanted,) = both_ways([x, other, jax.ShapeDtypeStruct((5,), np.int32)], form)
    assert np.abs(wanted).max() > 1
    np.testing.assert_allclose(np.float32(got), wanted, rtol=2**-8, atol=1e-4)
