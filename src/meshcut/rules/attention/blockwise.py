"""Computes attention in a loop over blocks of its scores, as FlashAttention does, and skips the masked blocks.

`forward` and `backward` are the primitives' lowering wherever a backend has no kernel.

Copies of a query must get the same bits. So all blocks have one shape, and every query meets its keys in their order.
"""

from collections.abc import Callable, Sequence
from functools import partial, reduce
from typing import Any, NamedTuple, TypeVar

import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.rules.attention import plain
from meshcut.rules.attention.operation import VANISHING, Form
from meshcut.rules.attention.plain import Array, Rows
from meshcut.sharding import ceil_div

State = TypeVar("State")

SMALLEST_SIDE, LARGEST_SIDE = 64, 512
"""Between these, a block of plain operations spans a quarter of the keys."""
QUERY_DIMS = (-4, None, None, -4, -1, -1, -4)
"""The dimension of the queries in q, k, v, out, shift, total and dout."""
_ALIGNMENT = 8


class _Span(NamedTuple):
    """Some consecutive queries or keys. The start may be traced."""

    start: Any
    size: int
    repeated: Array | None = None
    """Which of them the span before this one has had."""

    def fresh(self, part: Array, dim: int, otherwise: Any = 0) -> Array:
        """Replaces the repeated positions in this part of an array."""
        if self.repeated is None:
            return part
        return jnp.where(self.repeated.reshape(-1, *[1] * (-1 - dim)), jnp.asarray(otherwise, part.dtype), part)

    def of(self, array: Array, dim: int | None) -> Array:
        """Returns this part of an array, or all of one that lacks the dimension or is broadcast along it."""
        if dim is None or array.shape[dim] in (1, self.size):
            return array
        return lax.dynamic_slice_in_dim(array, self.start, self.size, dim % array.ndim, allow_negative_indices=False)

    def put(self, array: Array, part: Array, dim: int) -> Array:
        """Returns the array with this part of it replaced."""
        return lax.dynamic_update_slice_in_dim(array, part, self.start, dim % array.ndim, allow_negative_indices=False)


def _for_spans(length: int, side: int, body: Callable[[_Span, State], State], state: State) -> State:
    """Runs `body` on equal spans of at most `side` positions. The last one may overlap the one before it."""
    if length <= side:
        return body(_Span(0, length), state)
    count = ceil_div(length, side)
    side = min(side, ceil_div(length, count * _ALIGNMENT) * _ALIGNMENT)

    def span(trip: Array) -> _Span:
        start = jnp.minimum(trip * side, length - side)
        return _Span(start, side, lax.iota(start.dtype, side) < trip * side - start if length % side else None)

    made: State = lax.fori_loop(0, count, lambda trip, state: body(span(trip), state), state)
    return made


class Block(NamedTuple):
    """Some queries against some keys."""

    operands: Sequence[Array]
    """Their parts of q, k and v, and in the backward pass also of out, shift, total and dout."""
    extras: Sequence[Array]
    form: Form
    repeated: Array | None = None
    """The keys that an earlier block has had."""

    def of_queries(self, span: _Span) -> "Block":
        operands = list(map(span.of, self.operands, QUERY_DIMS))
        return Block(operands, [span.of(each, -2) for each in self.extras], self.form)

    def of_keys(self, span: _Span) -> "Block":
        q, k, v, *others = self.operands
        k, v = (span.fresh(span.of(each, -3), -3) for each in (k, v))
        return Block([q, k, v, *others], [span.of(each, -1) for each in self.extras], self.form, span.repeated)

    def is_masked(self) -> Array:
        """Returns whether it is certain that no query may see any key."""
        _, mask, ranges, _ = self.form.extras(self.extras)
        reasons = [
            ((position.max(-1, keepdims=True) < low) | (high < position.min(-1, keepdims=True))).all()
            for low, high, position in ranges
        ]
        return reduce(jnp.logical_or, reasons, jnp.asarray(False) if mask is None else ~mask.any())


def forward(q: Array, k: Array, v: Array, *extras: Array, form: Form) -> list[Array]:
    """Computes the forward primitive by plain operations."""
    whole = Block((q, k, v), extras, form)
    return _weighted_means(whole, _highest_masked_score(whole), plain.forward, v.shape[-1], q.dtype)


def backward(*operands: Array, form: Form, out_dtype: Any) -> list[Array]:
    """Computes the backward primitive by plain operations. It sums the blocks' terms in float32 and a fixed order."""
    whole, (q, k, v, *_, given_total, dout) = Block(operands[:7], operands[7:], form), operands[:7]
    side, ceiling = _side(k), _highest_masked_score(whole)
    zeroing = whole._replace(form=form._replace(zeroes_empty_rows=True))
    mean, shift, total = _weighted_means(zeroing, ceiling, plain.means, 1, np.float32)
    # Only the given total tells an empty row that is NaN from one that pads an uneven split.
    whole = whole._replace(operands=(q, k, v, mean, shift, jnp.where(given_total == 0, 0, total), dout))

    def terms(block: Block) -> Sequence[Array]:
        computed = partial(plain.backward, *block)
        if ceiling is None:
            return computed()
        is_skipped = block.is_masked() & _vanishes(ceiling, block.operands[4])
        return list(lax.cond(is_skipped, lambda: list(map(_no_terms, block.operands[:3])), computed))

    def for_keys(stripe: Block, keys: _Span, sums: list[Array]) -> list[Array]:
        of_q, *of_keys = terms(stripe.of_keys(keys))
        pairs = zip(sums[1:], of_keys, strict=True)
        return [sums[0] + of_q, *(keys.put(total, keys.of(total, -3) + term, -3) for total, term in pairs)]

    def for_queries(queries: _Span, sums: list[Array]) -> list[Array]:
        stripe = whole.of_queries(queries)
        q, k, v, mean, shift, total, dout = stripe.operands
        stripe = stripe._replace(operands=(q, k, v, queries.fresh(mean, -4), shift, total, queries.fresh(dout, -4)))
        of_q, *of_keys = _for_spans(k.shape[-3], side, partial(for_keys, stripe), [_no_terms(q), *sums[1:]])
        return [queries.put(sums[0], queries.fresh(of_q.astype(out_dtype), -4, queries.of(sums[0], -4)), -4), *of_keys]

    zeros = [jnp.zeros(q.shape, out_dtype), _no_terms(k), _no_terms(v)]
    sums = terms(whole) if _is_one_block(whole) else _for_spans(q.shape[-4], side, for_queries, zeros)
    return [*(each.astype(out_dtype) for each in sums), *[jnp.moveaxis(mean[..., 0], -3, -1)] * form.has_sink]


def _weighted_means(
    whole: Block, ceiling: Array | None, rows_of: Callable[..., Rows], features: int, dtype: Any
) -> list[Array]:
    """Merges the `rows_of` all blocks, and returns each query's weighted mean, shift and total.

    The masked blocks are skipped at first. If their weights turn out not to vanish, their queries begin again.
    """
    (q, k, *_), side = whole.operands, _side(whole.operands[1])
    if _is_one_block(whole):
        return rows_of(*whole).finished(whole.extras, whole.form, dtype)

    def no_keys(queries: int, dtype: Any) -> Rows:
        statistic = jnp.zeros((*q.shape[:-4], *q.shape[-3:-1], queries), np.float32)
        weighted = jnp.zeros((*q.shape[:-4], queries, *q.shape[-3:-1], features), dtype)
        return Rows(weighted, jnp.full_like(statistic, -np.inf), statistic)

    def for_keys(stripe: Block, may_skip: Array | None, keys: _Span, rows: Rows) -> Rows:
        def add(rows: Rows) -> Rows:
            return rows.merged(rows_of(*stripe.of_keys(keys)))

        if may_skip is None:
            return add(rows)
        return Rows(*lax.cond(may_skip & stripe.of_keys(keys).is_masked(), lambda rows: rows, add, rows))

    def for_queries(queries: _Span, results: list[Array]) -> list[Array]:
        stripe, start = whole.of_queries(queries), partial(no_keys, queries.size, np.float32)

        def swept(may_skip: Array | None) -> Rows:
            return _for_spans(k.shape[-3], side, partial(for_keys, stripe, may_skip), start())

        if ceiling is None:
            rows = swept(None)
        else:
            _, rows = lax.while_loop(
                lambda state: (state[0] == 0) | ((state[0] == 1) & ~_vanishes(ceiling, state[1].shift)),
                lambda state: (state[0] + 1, swept(state[0] == 0)),
                (jnp.int32(0), start()),
            )
        return list(map(queries.put, results, rows.finished(stripe.extras, whole.form, dtype), (-4, -1, -1)))

    return _for_spans(q.shape[-4], side, for_queries, list(no_keys(q.shape[-4], dtype)))


def _no_terms(operand: Array) -> Array:
    return jnp.zeros(operand.shape, np.float32)


def _is_one_block(whole: Block) -> bool:
    q, k, *_ = whole.operands
    return bool(_side(k) >= max(q.shape[-4], k.shape[-3]))


def _side(k: Array) -> int:
    return min(max(int(k.shape[-3]) // 4, SMALLEST_SIDE), LARGEST_SIDE)


def _highest_masked_score(whole: Block) -> Array | None:
    """Bounds the scores of the keys that are not allowed, or returns None if no block could be skipped.

    It is NaN if an operand is not finite. Nothing is skipped then, since even a weight of zero passes a NaN on.
    """
    form = whole.form
    if _is_one_block(whole) or not (form.ranges or form.has_mask):
        return None
    sizes = [jnp.abs(each).max().astype(np.float32) for each in whole.operands]
    bias = form.extras(whole.extras).bias
    added = 0 if bias is None else bias.max()
    before, after = (0, added) if form.biases_fill else (added, 0)
    reach = abs(form.scale) * whole.operands[0].shape[-1] * sizes[0] * sizes[1] + before if form.adds_fill else 0
    ceiling = reach + np.float32(form.fill) + after
    return jnp.where(jnp.isfinite(jnp.stack(sizes)).all(), ceiling, np.nan)


def _vanishes(ceiling: Array, shift: Array) -> Array:
    return (shift - ceiling >= VANISHING).all()
