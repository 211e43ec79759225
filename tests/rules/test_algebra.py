"""Checks Fourier transforms, linear algebra and ragged matmuls against one device."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax
from jax.lax import linalg
from jax.scipy.sparse.linalg import cg

from tests.support.partitioned import QUICK, assert_matches_one_device, problem_of

RNG = np.random.default_rng(0)


def normal(*shape):
    return RNG.normal(size=shape).astype(np.float32)


@pytest.mark.parametrize("length", [1 << 16, 3 * 7 * 3125])
@pytest.mark.parametrize("name", ["fft", "ifft", "rfft", "irfft"])
def test_one_long_transform_becomes_many_short_ones(name, length):
    def transform(x):
        return getattr(jnp.fft, name)(x, length)

    x = normal(length) if name == "rfft" else normal(length) + 1j * normal(length)
    steps = [op for op in problem_of(transform, [x], {"x": 2}).graph.ops if op.name == "fft"]
    assert [op.params["fft_lengths"][0] < 512 for op in steps] == [True, True]
    assert_matches_one_device(transform, x, **QUICK)


def test_spectral_convolution_and_its_gradient():
    def loss(x, weights):
        return (jnp.fft.irfftn(jnp.fft.rfftn(x, axes=(1, 2, 3)) * weights, x.shape[1:]) ** 2).sum()

    assert_matches_one_device(jax.value_and_grad(loss, (0, 1)), normal(3, 5, 6, 7), normal(5, 6, 4), **QUICK)


MATRICES = np.diag(1.0 + np.arange(4, dtype=np.float32)) + 0.1 * normal(5, 7, 4, 4)
MATRICES += MATRICES.swapaxes(-1, -2)
CALLS = {
    "solve": lambda a: jax.grad(lambda a: jnp.linalg.solve(a, a[..., :3] ** 2).sum())(a),
    "log determinant": lambda a: jax.grad(lambda a: jnp.linalg.slogdet(a)[1].sum())(a),
    "cholesky": lambda a: jax.grad(lambda a: jnp.linalg.cholesky(a).sum())(a),
    "cholesky update": lambda a: linalg.cholesky_update(jnp.triu(a[0, 0]), a[0, 1, 0]),
    "eigh": lambda a: jax.grad(lambda a: (jnp.linalg.eigh(a)[1] ** 4).sum())(a),
    "eig": jnp.linalg.eig,
    "pseudo-inverse": lambda a: jnp.linalg.pinv(a[..., :3]),
    "qr": lambda a: (jnp.linalg.qr(a[..., :3]), jnp.linalg.qr(a, mode="raw"), linalg.qr(a, pivoting=True)),
    "ormqr": lambda a: [linalg.ormqr(a / 9, a[..., 0] / 9, a, left=left) for left in (False, True)],
    "schur": lambda a: (linalg.schur(a), linalg.hessenberg(a), linalg.tridiagonal(a)),
    "tridiagonal solve": lambda a: linalg.tridiagonal_solve(a[..., 0] / 9, 3 + a[..., 1], a[..., 2] / 9, a),
    "symmetric product": lambda a: jnp.tril(linalg.symmetric_product(a[0, 0], a[0, 1])),
    "conjugate gradients": lambda a: jax.grad(lambda b: cg(a[0, 0], b, maxiter=6)[0].sum())(a[0, 1, 0]),
}


@pytest.mark.parametrize("name", CALLS)
def test_linear_algebra(name):
    assert_matches_one_device(CALLS[name], MATRICES, **QUICK, rtol=1e-4)


@pytest.mark.parametrize("sizes", [[3, 0, 9, 1, 4], [0, 0, 17, 0, 0], [2, 2, 0, 1, 0], [9, 9, 9, 9, 9]], ids=str)
def test_ragged_dot_and_its_gradients(sizes):
    def loss(rows, weights, sizes):
        return (lax.ragged_dot(rows, weights, sizes) ** 2).sum()

    arguments = normal(17, 5), normal(5, 5, 7), np.array(sizes, np.int32)
    assert_matches_one_device(jax.value_and_grad(loss, (0, 1)), *arguments, **QUICK)


@pytest.mark.parametrize(
    ("right", "sizes", "numbers"),
    [
        ((3, 2, 5, 4), [2, 4], ((((2,), (2,)), ((0,), (0,))), [1], [1])),
        ((3, 2, 5, 4), [[2, 4], [7, 0], [1, 1]], ((((2,), (2,)), ((0,), (0,))), [1], [1])),
        ((3, 7, 4), [2, 4], ((((1,), (1,)), ((0,), (0,))), [1], [])),
        ((3, 5, 4), [1, 2], ((((2,), (1,)), ((0,), (0,))), [0], [])),
    ],
    ids=["rows", "rows for each example", "contraction", "batch"],
)
def test_ragged_dot_with_a_batch(right, sizes, numbers):
    def product(left, right, sizes):
        return lax.ragged_dot_general(left, right, sizes, lax.RaggedDotDimensionNumbers(*numbers))

    assert_matches_one_device(product, normal(3, 7, 5), normal(*right), np.array(sizes, np.int32), **QUICK)
