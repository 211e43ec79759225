"""Translates factorizations, solves and Fourier transforms."""

from collections.abc import Sequence
from typing import Any

import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.frontend.torch.operators.helpers import Array, unsupported_if
from meshcut.frontend.torch.symbolic.dtypes import widened
from meshcut.frontend.torch.symbolic.registry import expected, is_contiguous, require, translation


@translation("linalg_qr")
def qr(x: Array, mode: str = "reduced") -> Any:
    return lax.linalg.qr(x, full_matrices=mode == "complete")


translation("linalg_householder_product")(lax.linalg.householder_product)


@translation("linalg_matrix_exp")
def matrix_exp(x: Array) -> Any:
    """Halves the matrix until its norm is below 1, sums the Taylor series, and squares as often as it halved."""
    x, identity = widened(x), jnp.eye(x.shape[-1], dtype=widened(x).dtype)
    halvings = jnp.maximum(jnp.frexp(jnp.abs(x).sum(-2, keepdims=True).max(-1, keepdims=True, initial=0))[1], 0)
    x, series = x * jnp.exp2(-halvings.astype(x.real.dtype)), identity
    for term in range(18, 0, -1):
        series = identity + x @ series / term
    return lax.fori_loop(0, halvings.max(initial=0), lambda at, y: jnp.where(at < halvings, y @ y, y), series)


@translation("_linalg_svd")
def svd(x: Array, full_matrices: bool = False, compute_uv: bool = True, driver: Any = None) -> Any:
    require(~jnp.isnan(x), "linalg.svd is given a matrix that holds a NaN")
    found = lax.linalg.svd(x, full_matrices=full_matrices, compute_uv=compute_uv)
    return found if compute_uv else (None, found, None)


@translation("linalg_pinv.atol_rtol_tensor")
def pseudo_inverse(x: Array, atol: Any = None, rtol: Any = None, hermitian: bool = False) -> Any:
    if not x.size:
        return 0
    lower = jnp.tril(x, -1) + jnp.triu(jnp.tril(x.real)) / 2
    u, sizes, vh = svd(lower + lower.mT.conj() if hermitian else x)
    atol = jnp.zeros(()) if atol is None else atol
    rtol = jnp.where(atol > 0, 0, jnp.finfo(x.dtype).eps * max(x.shape[-2:])) if rtol is None else rtol
    inverses = jnp.where(sizes > jnp.maximum(atol[..., None], rtol[..., None] * sizes[..., :1]), 1 / sizes, 0)
    return (vh.mT.conj() * inverses[..., None, :]) @ u.mT.conj()


@translation("_linalg_eigh")
def eigh(x: Array, triangle: str = "L", compute_v: bool = True) -> tuple[Array, Array]:
    vectors, values = lax.linalg.eigh(x, lower=triangle.upper() == "L", symmetrize_input=False)
    return values, vectors


def _failure(has_failed: Array) -> Any:
    """Returns LAPACK's code for each matrix: 0, or the position from 1 of the first pivot that failed."""
    if not has_failed.size:
        return jnp.zeros((), np.int32)
    return jnp.where(has_failed.any(-1), lax.argmax(has_failed, has_failed.ndim - 1, np.int32) + 1, 0)


def _diagonal(x: Array) -> Any:
    return jnp.diagonal(x, 0, -2, -1)


@translation("linalg_cholesky_ex")
def cholesky(x: Array, upper: bool = False, check_errors: bool = False) -> tuple[Array, Array]:
    factor = lax.linalg.cholesky(x.mT.conj() if upper else x, symmetrize_input=False)
    return factor.mT.conj() if upper else factor, _failure(jnp.isnan(_diagonal(factor)))


@translation("_linalg_check_errors")
def check_errors(codes: Array, name: str, is_matrix: bool) -> tuple[()]:
    require(codes == 0, f"{name} is given a matrix that it cannot factorize")
    return ()


@translation("linalg_solve_triangular")
def solve_triangular(a: Array, b: Array, upper: bool, left: bool = True, unitriangular: bool = False) -> Array:
    batch = jnp.broadcast_shapes(a.shape[:-2], b.shape[:-2])
    a, b = (jnp.broadcast_to(x, batch + x.shape[-2:]) for x in (a, b))
    return lax.linalg.triangular_solve(a, b, left_side=left, lower=not upper, unit_diagonal=unitriangular)


@translation("cholesky_solve")
def cholesky_solve(b: Array, factor: Array, upper: bool = False) -> Array:
    lower = factor.mT.conj() if upper else factor
    return solve_triangular(lower.mT.conj(), solve_triangular(lower, b, upper=False), upper=True)


translation("cholesky_inverse")(lambda x, upper=False: cholesky_solve(jnp.eye(x.shape[-1], dtype=x.dtype), x, upper))


@translation("linalg_lu_factor_ex")
def lu_factor(x: Array, pivot: bool = True, check_errors: bool = False) -> tuple[Array, Array, Array]:
    """Returns both triangles in one matrix, and the rows that were exchanged, counted from 1 as in LAPACK."""
    unsupported_if(not pivot, "it does not pivot")
    factors, pivots, _ = lax.linalg.lu(x)
    return factors, pivots + 1, _failure(_diagonal(factors) == 0)


@translation("lu_unpack")
def lu_unpack(factors: Array, pivots: Array, *_: Any, **__: Any) -> tuple[Array, Array, Array]:
    rows, rank = factors.shape[-2], min(factors.shape[-2:])
    order = lax.linalg.lu_pivots_to_permutation(pivots - 1, rows)
    lower = jnp.tril(factors[..., :rank], -1) + jnp.eye(rows, rank, dtype=factors.dtype)
    return order[..., None, :] == lax.iota(np.int32, rows)[:, None], lower, jnp.triu(factors[..., :rank, :])


translation("linalg_lu")(lambda x, pivot=True: lu_unpack(*lu_factor(x, pivot)[:2]))


@translation("linalg_lu_solve")
def lu_solve(factors: Array, pivots: Array, b: Array, left: bool = True, adjoint: bool = False) -> Array:
    if not left:
        return lu_solve(factors, pivots, b.mT.conj(), True, not adjoint).mT.conj()
    batch = jnp.broadcast_shapes(factors.shape[:-2], b.shape[:-2])
    # XLA's factorization may confine a NaN to a few entries, and the solution would then seem to be partly sound.
    b = jnp.where(jnp.isnan(factors).any((-2, -1), keepdims=True), jnp.nan, jnp.broadcast_to(b, batch + b.shape[-2:]))
    order = jnp.broadcast_to(lax.linalg.lu_pivots_to_permutation(pivots - 1, b.shape[-2]), b.shape[:-1])
    if adjoint:
        factors = factors.mT.conj()
        b = solve_triangular(factors, solve_triangular(factors, b, upper=False), upper=True, unitriangular=True)
        return jnp.take_along_axis(b, jnp.argsort(order)[..., None], -2)
    b = jnp.take_along_axis(b, order[..., None], -2)
    return solve_triangular(factors, solve_triangular(factors, b, upper=False, unitriangular=True), upper=True)


@translation("_linalg_solve_ex")
def solve(a: Array, b: Array, left: bool = True, check_errors: bool = False) -> tuple[Array, ...]:
    factors, pivots, codes = lu_factor(a)
    is_vector = b.ndim == 1 or (b.ndim == a.ndim - 1 and b.shape == a.shape[:-1])
    return lu_solve(factors, pivots, b[..., None] if is_vector else b, left), factors, pivots, codes


@translation("linalg_inv_ex")
def inverse(x: Array, check_errors: bool = False) -> tuple[Array, Array]:
    factors, pivots, codes = lu_factor(x)
    return lu_solve(factors, pivots, jnp.eye(x.shape[-1], dtype=x.dtype)), codes


@translation("_linalg_slogdet")
def log_determinant(x: Array) -> tuple[Array, ...]:
    """The gradient uses the factors, and expects those of the transpose if the matrix is real and contiguous."""
    factors, pivots, _ = lu_factor(x.mT if is_contiguous() and not jnp.iscomplexobj(x) else x)
    flips = jnp.where(pivots - 1 != lax.iota(np.int32, x.shape[-1]), -1, 1).astype(x.dtype)
    sign = (jnp.sign(_diagonal(factors)) * flips).prod(-1)
    return (
        sign if jnp.iscomplexobj(x) else jnp.where(jnp.isnan(sign), 0, sign),
        jnp.log(jnp.abs(_diagonal(factors))).sum(-1),
        factors,
        pivots,
    )


@translation("_linalg_det")
def determinant(x: Array) -> tuple[Array, ...]:
    sign, _, factors, pivots = log_determinant(x)
    return sign * jnp.abs(_diagonal(factors)).prod(-1), factors, pivots


def _scaled(x: Array, sizes: Sequence[int], normalization: int, is_inverse: bool) -> Array:
    """Divides by the size to the power `normalization / 2`. JAX has divided an inverse transform by the size."""
    exponent = is_inverse - normalization / 2
    return x * float(np.prod(sizes, dtype=float) ** exponent) if exponent else x


def _transform(kind: lax.FftType, x: Array, dims: Sequence[int], sizes: Sequence[int]) -> Array:
    last = range(-len(dims), 0)
    return jnp.moveaxis(lax.fft(jnp.moveaxis(x, dims, last), kind, tuple(sizes)), last, dims)


@translation("_fft_c2c")
def fourier(x: Array, dims: Sequence[int], normalization: int, forward: bool) -> Array:
    for dim in dims:
        x = _transform(lax.FftType.FFT if forward else lax.FftType.IFFT, x, [dim], [x.shape[dim]])
    return _scaled(x, [x.shape[dim] for dim in dims], normalization, not forward)


@translation("_fft_r2c")
def fourier_of_real(x: Array, dims: Sequence[int], normalization: int, onesided: bool) -> Array:
    if not onesided:
        return fourier(x.astype(expected().dtype), dims, normalization, True)
    size = x.shape[dims[-1]]
    half = _scaled(_transform(lax.FftType.RFFT, x, dims[-1:], [size]), [size], normalization, False)
    return fourier(half, dims[:-1], normalization, True)


@translation("_fft_c2r")
def fourier_to_real(x: Array, dims: Sequence[int], normalization: int, size: int) -> Array:
    x = lax.slice_in_dim(fourier(x, dims[:-1], normalization, False), 0, size // 2 + 1, axis=dims[-1])
    return _scaled(_transform(lax.FftType.IRFFT, x, dims[-1:], [size]), [size], normalization, True)
