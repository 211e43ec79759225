"""Computes attention in a loop over blocks of its scores, as FlashAttention does, and skips the masked blocks.

`forward` and `backward` are the primitives' lowering wherever a backend has no kernel. The two loops under them take
the code for one block as an argument, so cudnn.py uses them too.
"""

from collections.abc import Callable, Sequence
from functools import partial, reduce
from typing import Any, NamedTuple, TypeVar

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.rules.attention import plain
from meshcut.rules.attention.operation import VANISHING, Form
from meshcut.rules.attention.plain import Array, Rows

State = TypeVar("State")

SMALLEST_SIDE, LARGEST_SIDE = 64, 512
"""Between these, a block of plain operations spans a quarter of the keys."""
QUERY_DIMS = (-4, None, None, -4, -1, -1, -4)
KEY_DIMS = (None, -3, -3, None, None, None, None)
"""The dimension of the queries, and that of the keys, in q, k, v, out, shift, total and dout."""


class _Span(NamedTuple):
    """Some consecutive queries or keys. The start may be traced."""

    start: Any
    size: int

    def of(self, array: Array, dim: int | None) -> Array:
        """Returns this part of an array, or all of one that lacks the dimension or is broadcast along it."""
        if dim is None or array.shape[dim] in (1, self.size):
            return array
        return lax.dynamic_slice_in_dim(array, self.start, self.size, dim % array.ndim, allow_negative_indices=False)

    def put(self, array: Array, part: Array, dim: int) -> Array:
        """Returns the array with this part of it replaced."""
        return lax.dynamic_update_slice_in_dim(array, part, self.start, dim % array.ndim, allow_negative_indices=False)


def _for_spans(length: int, side: int, body: Callable[[_Span, State], State], state: State) -> State:
    """Runs `body` on spans of `side` positions, and then on a shorter one if some are left."""
    if length <= side:
        return body(_Span(0, length), state)
    count, rest = divmod(length, side)
    state = lax.fori_loop(0, count, lambda trip, state: body(_Span(trip * side, side), state), state)
    return body(_Span(length - rest, rest), state) if rest else state


class Block(NamedTuple):
    """Some queries against some keys."""

    operands: Sequence[Array]
    """Their parts of q, k and v, and in the backward pass also of out, shift, total and dout."""
    extras: Sequence[Array]

    def of_queries(self, span: _Span) -> "Block":
        return Block(list(map(span.of, self.operands, QUERY_DIMS)), [span.of(each, -2) for each in self.extras])

    def of_keys(self, span: _Span) -> "Block":
        return Block(list(map(span.of, self.operands, KEY_DIMS)), [span.of(each, -1) for each in self.extras])

    def is_masked(self, form: Form) -> Array:
        """Returns whether it is certain that no query may see any key."""
        _, mask, ranges = form.extras(self.extras)
        reasons = [
            ((position.max(-1, keepdims=True) < low) | (high < position.min(-1, keepdims=True))).all()
            for low, high, position in ranges
        ]
        return reduce(jnp.logical_or, reasons, jnp.asarray(False) if mask is None else ~mask.any())

    def is_unmasked(self, form: Form) -> Array:
        """Returns whether every query may see every key."""
        _, mask, ranges = form.extras(self.extras)
        conditions = [
            ((low <= position.min(-1, keepdims=True)) & (position.max(-1, keepdims=True) <= high)).all()
            for low, high, position in ranges
        ]
        return reduce(jnp.logical_and, conditions, jnp.asarray(True) if mask is None else mask.all())


def forward_loop(whole: Block, form: Form, side: int, *rounds: Callable[[Block, Rows], Rows]) -> list[Array]:
    """Returns the results of the forward primitive. Each of `rounds` sees every block, and may add it to its rows."""
    q, k, v = whole.operands

    def no_keys(queries: int, dtype: Any) -> Rows:
        statistic = jnp.zeros((*q.shape[:-4], *q.shape[-3:-1], queries), np.float32)
        weighted = jnp.zeros((*q.shape[:-4], queries, *q.shape[-3:-1], v.shape[-1]), dtype)
        return Rows(weighted, jnp.full_like(statistic, -np.inf), statistic)

    def for_queries(queries: _Span, results: list[Array]) -> list[Array]:
        stripe, rows = whole.of_queries(queries), no_keys(queries.size, np.float32)

        def for_keys(add: Callable[[Block, Rows], Rows], keys: _Span, rows: Rows) -> Rows:
            return add(stripe.of_keys(keys), rows)

        for each in rounds:
            rows = _for_spans(k.shape[-3], side, partial(for_keys, each), rows)
        return list(map(queries.put, results, rows.finished(form, q.dtype), (-4, -1, -1)))

    return _for_spans(q.shape[-4], side, for_queries, list(no_keys(q.shape[-4], q.dtype)))


def backward_loop(whole: Block, side: int, dtype: Any, terms: Callable[[Block], Sequence[Array]]) -> list[Array]:
    """Returns the results of the backward primitive, by summing each block's `terms` in float32 and a fixed order."""
    q, k, v = whole.operands[:3]

    def for_keys(stripe: Block, keys: _Span, sums: list[Array]) -> list[Array]:
        of_q, *of_keys = terms(stripe.of_keys(keys))
        pairs = zip(sums[1:], of_keys, strict=True)
        return [sums[0] + of_q, *(keys.put(total, keys.of(total, -3) + term, -3) for total, term in pairs)]

    def for_queries(queries: _Span, sums: list[Array]) -> list[Array]:
        stripe = whole.of_queries(queries)
        start = [jnp.zeros(stripe.operands[0].shape, np.float32), *sums[1:]]
        of_q, *of_keys = _for_spans(k.shape[-3], side, partial(for_keys, stripe), start)
        return [queries.put(sums[0], of_q.astype(dtype), -4), *of_keys]

    zeros = [jnp.zeros(q.shape, dtype), jnp.zeros(k.shape, np.float32), jnp.zeros(v.shape, np.float32)]
    return [each.astype(dtype) for each in _for_spans(q.shape[-4], side, for_queries, zeros)]


def forward(q: Array, k: Array, v: Array, *extras: Array, form: Form) -> list[Array]:
    """Computes the forward primitive by plain operations.

    The masked blocks come last, when it is known whether the scores that were allowed make their weights vanish.
    """
    if (side := _side(k)) >= max(q.shape[-4], k.shape[-3]):
        return plain.forward(q, k, v, extras, form).finished(form, q.dtype)

    def add(block: Block, rows: Rows) -> Rows:
        q, k, v = block.operands
        return rows.merged(plain.forward(q, k, v, block.extras, form))

    whole = Block((q, k, v), extras)
    if not (form.ranges or form.has_mask):
        return forward_loop(whole, form, side, add)
    ceiling = _highest_masked_score(whole, form)

    def add_if(is_needed: Array, block: Block, rows: Rows) -> Rows:
        return Rows(*lax.cond(is_needed, partial(add, block), lambda rows: rows, rows))

    return forward_loop(
        whole,
        form,
        side,
        lambda block, rows: add_if(~block.is_masked(form), block, rows),
        lambda block, rows: add_if(block.is_masked(form) & ~_vanishes(ceiling, rows.shift), block, rows),
    )


def backward(*operands: Array, form: Form, out_dtype: Any) -> list[Array]:
    """Computes the backward primitive by plain operations."""
    whole, (q, k, v, out, shift, total, dout) = Block(operands[:7], operands[7:]), operands[:7]
    is_one_block = (side := _side(k)) >= max(q.shape[-4], k.shape[-3])
    ceiling = _highest_masked_score(whole, form) if (form.ranges or form.has_mask) and not is_one_block else None

    def unless_skipped(terms: Callable[..., State], block: Block) -> State:
        computed = partial(terms, *block, form)
        if ceiling is None:
            return computed()
        is_skipped = block.is_masked(form) & _vanishes(ceiling, block.operands[4])
        made: State = lax.cond(is_skipped, lambda: jax.tree.map(jnp.zeros_like, jax.eval_shape(computed)), computed)
        return made

    if out.dtype == np.float32:
        means = plain.means_from_result(out, dout)
    else:
        means = _means(whole, side, partial(unless_skipped, plain.means))
    whole = whole._replace(operands=(q, k, v, means, shift, total, dout))
    if is_one_block:
        return [each.astype(out_dtype) for each in plain.backward(*whole, form)]
    return backward_loop(whole, side, out_dtype, partial(unless_skipped, plain.backward))


def _means(whole: Block, side: int, terms: Callable[[Block], Array]) -> Array:
    """Sums each row's `plain.means` in a sweep of its own, because a 16-bit result is too coarse to give them.

    The gradients of a row's scores must sum to zero. Whatever they miss that by is multiplied by the row's typical
    key, which can be far larger than the true gradient if the keys share an offset or one of them takes all the weight.
    """
    q, k = whole.operands[:2]

    def for_queries(queries: _Span, means: Array) -> Array:
        stripe, start = whole.of_queries(queries), queries.of(means, -4)
        found = _for_spans(k.shape[-3], side, lambda keys, total: total + terms(stripe.of_keys(keys)), start)
        return queries.put(means, found, -4)

    return _for_spans(q.shape[-4], side, for_queries, jnp.zeros((*q.shape[:-1], 1), np.float32))


def no_terms(block: Block, dtype: Any) -> list[Array]:
    """Returns the terms of the gradients for a block that is skipped."""
    return [jnp.zeros(each.shape, dtype) for each in block.operands[:3]]


def _side(k: Array) -> int:
    return min(max(int(k.shape[-3]) // 4, SMALLEST_SIDE), LARGEST_SIDE)


def _highest_masked_score(whole: Block, form: Form) -> Array:
    """Bounds the scores of the keys that are not allowed.

    It is NaN if an operand is not finite. Nothing is skipped then, since even a weight of zero passes a NaN on.
    """
    sizes = [jnp.abs(each).max().astype(np.float32) for each in whole.operands]
    bias = form.extras(whole.extras).bias
    added = 0 if bias is None else bias.max()
    before, after = (0, added) if form.biases_fill else (added, 0)
    reach = abs(form.scale) * whole.operands[0].shape[-1] * sizes[0] * sizes[1] + before if form.adds_fill else 0
    ceiling = reach + np.float32(form.fill) + after
    return jnp.where(jnp.isfinite(jnp.stack(sizes)).all(), ceiling, np.nan)


def _vanishes(ceiling: Array, shift: Array) -> Array:
    return (shift - ceiling >= VANISHING).all()
