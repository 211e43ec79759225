"""Defines the rule for Fourier transforms, and decomposes those that it could not split well.

A one-dimensional transform needs its whole axis on one device, so only a batch of them can be split. A transform over
several axes, or of a few long signals, therefore becomes several batches of short transforms. The planner splits each
batch along a different dimension, with an all-to-all between them.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp
from jax import lax
from jax.lax import FftType

from meshcut.hardware.target import Work, WorkKind
from meshcut.ir import Op
from meshcut.ir.settings import position_type
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Rule, parallel
from meshcut.rules.registry import decomposition, rule

# A signal is cut up only if it is long, and there are too few signals to give each device of a large mesh one.
_LONG_SIGNAL = 1 << 16
_FEW_SIGNALS = 512


@rule("fft")
def fft(op: Op) -> Rule:
    """Splits a batch of one-dimensional transforms along its batch dimensions."""
    (length,), batch = op.params["fft_lengths"], op.operands[0].shape[:-1]
    dims = [*parallel(batch), None]
    work = Work(math.prod(batch) * length * math.log2(1 + length), WorkKind.BUTTERFLY)
    return Rule([dims], [dims], work=work, lower=_in_row_major_order)


def _in_row_major_order(context: ShardContext, block: jax.Array) -> jax.Array:
    """Transforms a block that XLA must keep in row-major order in memory, as its CPU kernel requires.

    XLA's layout assignment otherwise propagates another operation's layout, such as LAPACK's column-major one, to the
    transform, which then fails at run time. A one-dimensional array has only one layout, so it stops the propagation.
    """

    def isolated(x: jax.Array) -> jax.Array:
        return lax.optimization_barrier(x.ravel()).reshape(x.shape)

    return isolated(context.apply(isolated(block)))


@decomposition("fft", params="fft_type fft_lengths")
def shorter_transforms(op: Op) -> Callable[..., Any] | None:
    """Rewrites a transform over several axes, or of a few long signals, as batches of shorter ones."""
    kind, lengths = op.params["fft_type"], op.params["fft_lengths"]
    if len(lengths) != 1:
        return partial(_axis_by_axis, kind, lengths)
    (length,) = lengths
    if length < _LONG_SIGNAL or math.prod(op.operands[0].shape[:-1]) >= _FEW_SIGNALS:
        return None
    # View the signal as a matrix that is as nearly square as possible.
    rows = next(rows for rows in range(math.isqrt(length), 0, -1) if length % rows == 0)
    return partial(_long_transform, kind, rows, length) if rows > 1 else None


def _along(x: jax.Array, kind: FftType, axis: int) -> jax.Array:
    """Transforms along any one axis."""
    return lax.fft(x.swapaxes(axis, -1), kind, (x.shape[axis],)).swapaxes(axis, -1)


def _axis_by_axis(kind: FftType, lengths: tuple[int, ...], x: jax.Array) -> jax.Array:
    """Transforms one axis at a time.

    In a real transform only the last axis is transformed between real and complex numbers. So a forward transform
    begins with that axis, and an inverse one ends with it.
    """
    forward = kind in (FftType.FFT, FftType.RFFT)
    if lengths and forward:
        x = lax.fft(x, kind, lengths[-1:])
    for axis in range(-len(lengths), -1):
        x = _along(x, FftType.FFT if forward else FftType.IFFT, axis)
    return lax.fft(x, kind, lengths[-1:]) if lengths and not forward else x


def _long_transform(kind: FftType, rows: int, length: int, x: jax.Array) -> jax.Array:
    """Transforms a long signal by `_four_steps`, for which a real signal is first made complex."""
    if kind == FftType.RFFT:
        return _four_steps(FftType.FFT, rows, lax.complex(x, jnp.zeros_like(x)))[..., : length // 2 + 1]
    if kind == FftType.IRFFT:
        mirrored = jnp.flip(x[..., 1 : (length + 1) // 2], -1).conj()
        return _four_steps(FftType.IFFT, rows, jnp.concatenate([x, mirrored], -1)).real
    return _four_steps(kind, rows, x)


def _four_steps(kind: FftType, rows: int, x: jax.Array) -> jax.Array:
    """Transforms a complex signal by Bailey's four-step algorithm.

    It views the signal as a matrix, transforms the columns, multiplies by twiddle factors, transforms the rows, and
    transposes.
    """
    matrix = _along(x.reshape(*x.shape[:-1], rows, -1), kind, -2)
    dtype = position_type(x.shape[-1])
    row, column = (lax.broadcasted_iota(dtype, matrix.shape, matrix.ndim - back) for back in (2, 1))
    step = (-2 if kind == FftType.FFT else 2) * math.pi / x.shape[-1]
    angle = (row * column).astype(jnp.finfo(x.dtype).dtype) * step
    matrix *= lax.complex(jnp.cos(angle), jnp.sin(angle))
    return _along(matrix, kind, -1).swapaxes(-1, -2).reshape(x.shape)
