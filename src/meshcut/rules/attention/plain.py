"""Computes one block of attention in plain JAX. This is the definition that every kernel must agree with."""

from collections.abc import Sequence
from functools import reduce
from typing import NamedTuple

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.rules import products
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

    def finished(self, extras: Sequence[Array], form: Form, dtype: np.dtype) -> list[Array]:
        """Returns the results of the primitive, once all keys have contributed."""
        rows, sink = self, form.extras(extras).sink
        if sink is not None:
            rows = self.merged(Rows(jnp.zeros_like(self.weighted), sink[..., 0], jnp.ones_like(self.total)))
        total = jnp.where(rows.shift == -np.inf, 1, rows.total) if form.zeroes_empty_rows else rows.total
        return [(rows.weighted / beside_out(total)).astype(dtype), _finite(rows.shift), total]


def beside_out(statistic: Array) -> Array:
    """Lays out one number for each row of scores, [*B, H, G, S], so that it broadcasts against `q` and `out`."""
    return jnp.moveaxis(statistic, -1, -3)[..., None]


def _finite(shift: Array) -> Array:
    return jnp.where(shift == -np.inf, 0, shift)


def allowed(extras: Sequence[Array], form: Form) -> Array | None:
    """Returns which keys each query may see, or None if there is no mask."""
    _, mask, ranges, _ = form.extras(extras)
    masks = [(low <= position) & (position <= high) for low, high, position in ranges]
    masks += [] if mask is None else [mask]
    return reduce(jnp.logical_and, masks) if masks else None


def forward(operands: Sequence[Array], extras: Sequence[Array], form: Form, repeated: Array | None = None) -> Rows:
    """Returns what these keys contribute to the results of these queries. The `repeated` keys contribute nothing."""
    q, k, v = operands
    terms, shift = _exponentials(q, k, extras, form, repeated)
    return Rows(_mixed("...hgst,...the->...shge", terms, v, form), shift, terms.sum(-1))


def means(operands: Sequence[Array], extras: Sequence[Array], form: Form, repeated: Array | None = None) -> Rows:
    """Returns what these keys contribute to the weighted mean of the gradients of each row's weights.

    `operands` are the backward primitive's first seven. The mean is also `dout . out`, but that rounds otherwise, and
    the gradients of a row's scores must sum to zero. Whatever they miss that by is multiplied by the row's typical
    key, which can be far larger than the true gradient if the keys share an offset or one of them takes all the weight.
    For the same reason the shift and the total are found afresh: the forward pass may have had other last bits.
    """
    q, k, v, *_, dout = operands
    terms, shift = _exponentials(q, k, extras, form, repeated)
    return Rows(beside_out((terms * _paired(dout, v, form)).sum(-1)), shift, terms.sum(-1))


def backward(
    operands: Sequence[Array], extras: Sequence[Array], form: Form, repeated: Array | None = None
) -> list[Array]:
    """Returns this block's float32 terms of the three gradients.

    `operands` are the primitive's first seven, with the results of `means` in the place of the forward pass's.
    """
    q, k, v, mean, shift, total, dout = operands
    # A huge score could otherwise overflow, if its last bit is not what it was when the shift was found.
    weights = jnp.exp(jnp.minimum(_scores(q, k, extras, form, repeated) - shift[..., None], 0)) / total[..., None]
    of_scores = weights * (_paired(dout, v, form) - jnp.moveaxis(mean, -4, -2))
    if not form.adds_fill and (mask := allowed(extras, form)) is not None:
        of_scores = jnp.where(mask, of_scores, 0)
    if form.cap:
        squashed = _squashed(q, k, form)
        of_scores *= (1 - squashed) * (1 + squashed)
    return [
        _mixed("...hgst,...thd->...shgd", of_scores, k, form) * np.float32(form.scale),
        _mixed("...hgst,...shgd->...thd", of_scores, q, form) * np.float32(form.scale),
        _mixed("...hgst,...shge->...the", weights, dout, form),
    ]


def _exponentials(
    q: Array, k: Array, extras: Sequence[Array], form: Form, repeated: Array | None
) -> tuple[Array, Array]:
    scores = _scores(q, k, extras, form, repeated)
    shift = scores.max(-1)
    return jnp.exp(scores - _finite(shift)[..., None]), shift


def _scores(q: Array, k: Array, extras: Sequence[Array], form: Form, repeated: Array | None) -> Array:
    scores = _squashed(q, k, form) * np.float32(form.cap) if form.cap else _paired(q, k, form) * np.float32(form.scale)
    scores = products.rounded(scores)  # So the largest, less the shift, is zero.
    bias, fill = form.extras(extras).bias, np.float32(form.fill)
    if bias is not None and not form.biases_fill:
        scores += bias
    if (mask := allowed(extras, form)) is not None:
        scores = jnp.where(mask, scores, scores + fill if form.adds_fill else fill)
    if bias is not None and form.biases_fill:
        scores += bias
    return scores if repeated is None else jnp.where(repeated, -np.inf, scores)


def _squashed(q: Array, k: Array, form: Form) -> Array:
    return jnp.tanh(_paired(q, k, form) * np.float32(form.scale / form.cap))


def _paired(by_query: Array, by_key: Array, form: Form) -> Array:
    """Returns the dot product of each query's features with each key's."""
    return _matmul("...shgd,...thd->...hgst", by_query, by_key, form)


def _mixed(signature: str, weights: Array, array: Array, form: Form) -> Array:
    """Multiplies an array that has one element for each score, in float32 unless the code rounds it."""
    dtype = jnp.bfloat16 if form.rounds_weights and array.dtype == jnp.bfloat16 else jnp.float32
    return _matmul(signature, weights.astype(dtype), array.astype(dtype), form)


def _matmul(signature: str, first: Array, second: Array, form: Form) -> Array:
    precision = form.precision if first.dtype == np.float32 else None
    return jnp.einsum(signature, first, second, precision=precision, preferred_element_type=np.float32)
