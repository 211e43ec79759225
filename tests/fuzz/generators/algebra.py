"""Generates Fourier transforms, batched linear algebra and ragged matmuls."""

import math

import jax.numpy as jnp
import numpy as np
from jax import lax
from jax._src.lax.linalg import geqp3 as pivoted_reflectors
from jax.lax import FftType, linalg

from tests.fuzz.draws import COMPLEX, FLOATS, WIDE_FLOATS, Draws, Var, generator


@generator("fft", finite_only=True)
def fft(d: Draws) -> None:
    kind = d.choice(FftType)
    x = d.array(WIDE_FLOATS if kind in (FftType.RFFT, FftType.IRFFT) else COMPLEX, rank=(1, 4), rounded_ok=True)
    lengths = x.shape[-d.integer(1, min(x.rank, 3)) :]

    def transform(x):
        return lax.fft(lax.fft(x, FftType.RFFT, lengths) if kind == FftType.IRFFT else x, kind, lengths)

    d.apply(transform, x, terms=math.prod(lengths), rounds=True)


def well_conditioned(d: Draws) -> Var:
    """Symmetric, and close to a diagonal of distinct positive numbers."""
    size = d.integer(1, 4)
    noise = d.numpy().uniform(-0.1, 0.1, (*d.shape((1, 2), 64), size, size))
    return d.given((noise + noise.swapaxes(-1, -2) + np.diag(1.0 + np.arange(size))).astype(d.choice(WIDE_FLOATS)))


def first(x):
    return x[(0,) * (x.ndim - 2)]


def schur_undone(x):
    form, vectors = linalg.schur(x)
    return jnp.sort(jnp.diagonal(form, axis1=-2, axis2=-1)), vectors @ form @ vectors.mT


# Workers pin LAPACK's kernels, so where rounding decides an eigenvector's sign or place, they may choose otherwise.
FACTORIZATIONS = {
    "cholesky": linalg.cholesky,
    "lu": linalg.lu,
    "qr": linalg.qr,
    "eigh": lambda x: [jnp.abs(each) for each in linalg.eigh(x)],
    "eig": lambda x: jnp.sort(jnp.linalg.eigvals(x).real),
    "svd": lambda x: [jnp.abs(each) for each in linalg.svd(x)],
    "schur": schur_undone,
    "hessenberg": linalg.hessenberg,
    "tridiagonal": linalg.tridiagonal,
    "geqrf": lambda x: jnp.linalg.qr(x, mode="raw"),
    "geqp3": lambda x: pivoted_reflectors(x, jnp.zeros(x.shape[:-1], np.int32)),
    "ormqr": lambda x: linalg.ormqr(x / 4, x[..., 0] / 4, x),
    "lu_pivots_to_permutation": lambda x: linalg.lu_pivots_to_permutation(linalg.lu(x[..., ::-1, :])[1], x.shape[-1]),
    "tridiagonal_solve": lambda x: linalg.tridiagonal_solve(x[..., 0] / 8, 3 + x[..., 0], x[..., -1] / 8, x),
    "cholesky_update": lambda x: linalg.cholesky_update(jnp.triu(first(x)), first(x)[0]),
    "symmetric_product": lambda x: jnp.tril(linalg.symmetric_product(first(x), first(x))),
    "custom_linear_solve": lambda x: jnp.linalg.solve(x, x + 1),
    "householder_product": lambda x: linalg.householder_product(x / 4, x[..., 0] / 4),
}


@generator(*FACTORIZATIONS, weight=1.5, differentiable=False, finite_only=True)
def factorize(d: Draws) -> None:
    d.apply(d.choice(FACTORIZATIONS.values()), well_conditioned(d), rounds=True, bound=8)


@generator("triangular_solve", weight=0.7, differentiable=False, finite_only=True)
def solve(d: Draws) -> None:
    a, from_left = well_conditioned(d), d.flag()
    core = (a.shape[-1], d.size(8))
    b = d.new((*a.shape[:-2], *(core if from_left else core[::-1])), a.dtype)
    options = {"left_side": from_left, "lower": d.flag(), "transpose_a": d.flag()}
    d.apply(lambda a, b: linalg.triangular_solve(a, b, **options), a, b, rounds=True, bound=16)


@generator("ragged_dot_general", weight=1.5, finite_only=True)
def ragged_dot(d: Draws) -> None:
    left = d.array(FLOATS, rank=2)
    (rows, depth), groups, columns = left.shape, d.size(7), d.size(8)
    edges = np.sort(d.numpy().integers(0, rows + 1, groups))
    sizes = d.given(np.diff(edges, prepend=0).astype(np.int32))
    if d.differentiated or d.flag():
        right, numbers = (groups, depth, columns), lax.RaggedDotDimensionNumbers((((1,), (1,)), ((), ())), [0], [0])
    else:
        right, numbers = (rows, columns), lax.RaggedDotDimensionNumbers((((0,), (0,)), ((), ())), [0], [])

    def product(left, right, sizes):
        return lax.ragged_dot_general(left, right, sizes, numbers)

    d.apply(product, left, d.new(right, left.dtype), sizes, multiplies=True, terms=max(rows, depth, columns))
