"""Computes one block of attention in plain JAX. This is the definition that every kernel must agree with."""

from collections.abc import Sequence
from functools import reduce
from typing import NamedTuple

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.rules.attention.operation import Form

Array = jax.Array


class Rows(NamedTuple):
    """What some of the keys contribute to each query's result, before it is divided by the total. All are float32."""

    weighted: Array
    """The sum of `exp(score - shift) * v`, laid out as `out` is."""
    shift: Array
    """At least the largest score. It is minus infinity if they all are."""
    total: Array
    """The sum of `exp(score - shift)`."""

    def merged(self, other: "Rows") -> "Rows":
        """Adds the contribution of other keys, as the online softmax does."""
        shift = jnp.maximum(self.shift, other.shift)
        ours, theirs = (jnp.exp(each.shift - _finite(shift)) for each in (self, other))
        weighted = self.weighted * beside_out(ours) + other.weighted * beside_out(theirs)
        return Rows(weighted, shift, self.total * ours + other.total * theirs)

    def finished(self, form: Form, dtype: np.dtype) -> list[Array]:
        """Returns the results of the primitive, once all keys have contributed."""
        total = jnp.where(self.shift == -np.inf, 1, self.total) if form.zeroes_empty_rows else self.total
        return [(self.weighted / beside_out(total)).astype(dtype), _finite(self.shift), total]


def beside_out(statistic: Array) -> Array:
    """Lays out one number for each row of scores, [*B, H, G, S], so that it broadcasts against `q` and `out`."""
    return jnp.moveaxis(statistic, -1, -3)[..., None]


def _finite(shift: Array) -> Array:
    return jnp.where(shift == -np.inf, 0, shift)


def allowed(extras: Sequence[Array], form: Form) -> Array | None:
    """Returns which keys each query may see, or None if there is no mask."""
    _, mask, ranges = form.extras(extras)
    masks = [(low <= position) & (position <= high) for low, high, position in ranges]
    masks += [] if mask is None else [mask]
    return reduce(jnp.logical_and, masks) if masks else None


def forward(q: Array, k: Array, v: Array, extras: Sequence[Array], form: Form) -> Rows:
    """Returns what these keys contribute to the results of these queries."""
    scores = _scores(q, k, extras, form)
    shift = scores.max(-1)
    weights = jnp.exp(scores - _finite(shift)[..., None])
    return Rows(_matmul("...hgst,...the->...shge", weights, v, form), shift, weights.sum(-1))


def means(operands: Sequence[Array], extras: Sequence[Array], form: Form) -> Array:
    """Returns these keys' terms of each row's mean gradient of its weights, weighted by those weights.

    `operands` are the backward primitive's first seven. The result is laid out to broadcast against `out`.
    """
    weights, of_weights = _weights_and_gradients(operands, extras, form)
    return beside_out((weights * of_weights).sum(-1))


def means_from_result(out: Array, dout: Array) -> Array:
    """Returns the sum of `means` over all keys, which is also the dot product of a row's result and its gradient."""
    # An infinite gradient reaches every key, and plain code would subtract one infinity from another.
    return jnp.where(jnp.isinf(dout).any(-1, keepdims=True), np.nan, (out * dout).sum(-1, keepdims=True))


def backward(operands: Sequence[Array], extras: Sequence[Array], form: Form) -> list[Array]:
    """Returns this block's float32 terms of the three gradients.

    `operands` are the primitive's first seven, with the sum of `means` over all keys in the place of `out`.
    """
    q, k, _, mean, _, _, dout = operands
    weights, of_weights = _weights_and_gradients(operands, extras, form)
    of_scores = weights * (of_weights - jnp.moveaxis(mean, -4, -2))
    if not form.adds_fill and (mask := allowed(extras, form)) is not None:
        of_scores = jnp.where(mask, of_scores, 0)
    return [
        _matmul("...hgst,...thd->...shgd", of_scores, k, form) * np.float32(form.scale),
        _matmul("...hgst,...shgd->...thd", of_scores, q, form) * np.float32(form.scale),
        _matmul("...hgst,...shge->...the", weights, dout, form),
    ]


def _weights_and_gradients(operands: Sequence[Array], extras: Sequence[Array], form: Form) -> tuple[Array, Array]:
    q, k, v, _, shift, total, dout = operands
    # A huge score could otherwise overflow, if its last bit is not what it was in the forward pass.
    weights = jnp.exp(jnp.minimum(_scores(q, k, extras, form) - shift[..., None], 0)) / total[..., None]
    return weights, _matmul("...shge,...the->...hgst", dout, v, form)


def _scores(q: Array, k: Array, extras: Sequence[Array], form: Form) -> Array:
    scores = _matmul("...shgd,...thd->...hgst", q, k, form) * np.float32(form.scale)
    bias, fill = form.extras(extras).bias, np.float32(form.fill)
    if bias is not None and not form.biases_fill:
        scores += bias
    if (mask := allowed(extras, form)) is not None:
        scores = jnp.where(mask, scores, scores + fill if form.adds_fill else fill)
    return scores + bias if bias is not None and form.biases_fill else scores


def _matmul(signature: str, first: Array, second: Array, form: Form) -> Array:
    """Multiplies in the type of `second`, and sums in float32."""
    first = first.astype(second.dtype)
    return jnp.einsum(signature, first, second, precision=form.precision, preferred_element_type=np.float32)
