"""Lowers the primitives of fused attention to cuDNN, for the cases that rules/attention/choice.py gives it."""

from typing import Any

import jax
import jax.numpy as jnp

from meshcut.jax_compat import cudnn_attention
from meshcut.rules.attention.operation import Form

Array = jax.Array


def forward(q: Array, k: Array, v: Array, *_: Array, form: Form) -> list[Array]:
    """Computes the forward primitive. The shift is the log-sum-exp, so the total is 1."""
    out, shift = _call([_of_queries(q), _of_keys(k), _of_keys(v)], form)
    shift = shift.reshape(*q.shape[:-4], *q.shape[-3:-1], q.shape[-4])
    return [out.reshape(*q.shape[:-1], -1), shift, jnp.ones_like(shift)]


def backward(*operands: Array, form: Form, out_dtype: Any) -> list[Array]:
    """Computes the backward primitive, whichever kernel has computed the forward one."""
    q, k, v, out, shift, total, dout = operands[:7]
    queries = _of_queries(q)
    log_sum = (shift + jnp.log(total)).reshape(len(queries), -1, q.shape[-4])
    gradients = _call([queries, _of_keys(k), _of_keys(v), log_sum, _of_queries(out), _of_queries(dout)], form)
    return [each.reshape(like.shape).astype(out_dtype) for each, like in zip(gradients, (q, k, v), strict=True)]


def _of_keys(array: Array) -> Array:
    return array.reshape(-1, *array.shape[-3:])


def _of_queries(array: Array) -> Array:
    *_, positions, heads, group, features = array.shape
    return array.reshape(-1, positions, heads * group, features)


def _call(operands: list[Array], form: Form) -> list[Array]:
    window = 1 - form.band.lowest if form.band else None
    is_whole = window is None or window >= operands[1].shape[1]
    return cudnn_attention(operands, form.scale, form.band is not None, None if is_whole else window)
