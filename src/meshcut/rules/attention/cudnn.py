"""Computes fused attention with cuDNN's kernels, on NVIDIA's GPUs from Ampere on.

A mask that is known to be causal, with or without a window, uses cuDNN's own mode, which skips the masked blocks. Any
other is passed as a bias. Long sequences, and a device's share of split queries, go through the loops of blockwise.py.

cuDNN gives a masked key no weight at all. That is also what a finite fill does, except in two kinds of row:

- In a row that is allowed no key, all keys have the same weight. `_EmptyRows` adds that afterwards.
- In a row whose allowed scores are all about as low as the fill, masked keys would count. Its result is made NaN.
  The fill is at most `HIDING_FILL`, so only a model that has diverged has such rows.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple

import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut import jax_compat
from meshcut.rules.attention import blockwise, plain
from meshcut.rules.attention.blockwise import Block
from meshcut.rules.attention.operation import ABSORBING_FILL, HIDING_FILL, VANISHING, Band, Form
from meshcut.rules.attention.plain import Array, Rows, beside_out
from meshcut.target import Gpu

SMALLEST_SIDE, LARGEST_SIDE = 2048, 8192
"""The limits of a block's side. A bias grows with its square, and so does the workspace of the deterministic backward
kernel before cuDNN 9.25."""


def kernels(gpu: Gpu) -> dict[str, Callable[..., Any]]:
    """Returns the code for each of the two primitives on a GPU. What cuDNN cannot do is left to plain operations."""

    def chosen(fused: Callable[..., Any], otherwise: Callable[..., Any], *operands: Array, **params: Any) -> Any:
        return (otherwise if objection(gpu, operands, params["form"]) else fused)(*operands, **params)

    return {
        "attention": partial(chosen, forward, blockwise.forward),
        "attention_backward": partial(chosen, backward, blockwise.backward),
    }


def objection(gpu: Gpu, operands: Sequence[Any], form: Form) -> str | None:
    """Says why cuDNN cannot compute attention for operands of these shapes and types, if it cannot."""
    q, k, v = operands[:3]
    widest = 256 if gpu.compute_capability[0] == 9 else 128
    is_latent = (q.shape[-1], v.shape[-1]) == (192, 128) and gpu.compute_capability >= (9, 0)
    if gpu.compute_capability < (8, 0):
        return "it needs a GPU of compute capability 8.0"
    if q.dtype.itemsize != 2:
        return "it needs bfloat16 or float16"
    if not is_latent and (q.shape[-1] != v.shape[-1] or q.shape[-1] % 8 or q.shape[-1] > widest):
        return f"it needs one size of head, which is a multiple of 8 up to {widest}"
    if min(q.shape[-4], k.shape[-3]) < 2 or (_needs_bias(form) and (q.shape[-4] % 2 or k.shape[-3] % 2)):
        return "it needs even lengths for this mask"
    if form.has_bias:
        return "it would round the bias to 16 bits"
    if _is_masked(form) and form.fill > HIDING_FILL:
        return f"it needs masked scores of -1e4 or less, and not {form.fill:g}"
    if _is_masked(form) and form.may_have_empty_rows and form.adds_fill and form.fill > ABSORBING_FILL:
        return f"it needs an added mask that may hide a whole row to be -1e9 or less, and not {form.fill:g}"
    return None


def forward(q: Array, k: Array, v: Array, *extras: Array, form: Form) -> list[Array]:
    """Computes the forward primitive. `shift` is the log-sum-exp, and `total` is 1 in any row that sees a key."""
    whole = Block((q, k, v), extras)

    def add(block: Block, rows: Rows) -> Rows:
        def merged(form: Form) -> Rows:
            out, shift = _forward_call(block, form)
            is_seen = shift > _masking_bias(q.dtype) / 2
            weighted = jnp.where(beside_out(is_seen) | jnp.isnan(out), out, 0).astype(np.float32)
            return rows.merged(Rows(weighted, jnp.where(is_seen, shift, -np.inf), is_seen.astype(np.float32)))

        return Rows(*_by_mask(block, form, lambda: rows, merged))

    if side := _side(whole, form, is_backward=False):
        out, shift, total = blockwise.forward_loop(whole, form._replace(zeroes_empty_rows=False), side, add)
        shift = shift + jnp.log(total)
    else:
        out, shift = _forward_call(whole, form)
    if _is_masked(form) and form.fill > _masking_bias(q.dtype):
        first = jnp.where(beside_out(shift < form.fill + VANISHING), np.nan, out[..., :1])
        out = lax.dynamic_update_slice_in_dim(out, first, 0, out.ndim - 1)  # One feature is enough, and is in place.
    if _is_masked(form) and form.may_have_empty_rows:
        return _EmptyRows(shift <= _masking_bias(q.dtype) / 2, form).forward(out, shift, v)
    return [out, shift, jnp.ones_like(shift)]


def backward(*operands: Array, form: Form, out_dtype: Any) -> list[Array]:
    """Computes the backward primitive."""
    q, k, v, out, shift, total, dout, *extras = operands
    whole, empty = Block((q, k, v, out, shift + jnp.log(total), total, dout), extras), None
    if _is_masked(form) and form.may_have_empty_rows:
        empty = _EmptyRows(jnp.broadcast_to(~_allowed(whole, form).any(-1), shift.shape), form)
        whole = empty.left_out(whole)

    def terms(block: Block) -> list[Array]:
        return list(_by_mask(block, form, partial(blockwise.no_terms, block, q.dtype), partial(_backward_call, block)))

    side = _side(whole, form, is_backward=True)
    gradients = blockwise.backward_loop(whole, side, out_dtype, terms) if side else _backward_call(whole, form)
    if empty:
        gradients = empty.backward(gradients, q, k, v, dout)
    return [each.astype(out_dtype) for each in gradients]


def _side(whole: Block, form: Form, is_backward: bool) -> int | None:
    """Returns the side of the blocks to loop over, or None if one call does better."""
    queries, keys = whole.operands[0].shape[-4], whole.operands[1].shape[-3]
    is_bounded = max(queries, keys) <= LARGEST_SIDE or not (is_backward or _needs_bias(form))
    skips_enough = form.density == 1 or _is_causal(form)
    if (is_bounded and skips_enough) or max(queries, keys) <= SMALLEST_SIDE or queries % 2 or keys % 2:
        return None
    return min(max(int(queries) // 4 * 2, SMALLEST_SIDE), LARGEST_SIDE)


def _by_mask(block: Block, form: Form, skipped: Callable[[], Any], computed: Callable[[Form], Any]) -> Any:
    """Skips a block that is all masked. One that is not masked at all, or lies on a causal diagonal, needs no bias."""
    unmasked = partial(computed, form._replace(has_mask=False, ranges=0, band=None))
    if not _is_masked(form):
        return unmasked()
    way = jnp.where(block.is_masked(form), 0, jnp.where(block.is_unmasked(form), 1, 2))
    ways: list[Callable[[], Any]] = [skipped, unmasked, partial(computed, form._replace(band=None))]
    side = block.operands[0].shape[-4]
    if form.ranges == 1 and not form.has_mask and {each.size for each in block.extras} == {side}:
        low, high, position = block.extras
        if high.shape[-2] == position.shape[-1] == side:
            is_diagonal = (high.mT == position).all() & (jnp.diff(position) > 0).all() & (low <= position.min()).all()
            way = jnp.where(is_diagonal, len(ways), way)
            ways.append(partial(computed, form._replace(band=Band(1 - side, 0), may_have_empty_rows=False)))
    return lax.switch(way, ways)


class _EmptyRows(NamedTuple):
    """The rows that are allowed no key. With a finite fill, each gives the mean of the values."""

    rows: Array
    form: Form

    def forward(self, out: Array, shift: Array, v: Array) -> list[Array]:
        """Returns the primitive's results, with these rows set right."""
        if np.isfinite(self.form.fill):
            result, top, total = _mean(v)[..., None, :].astype(out.dtype), self.form.fill, v.shape[-3]
        else:
            total = int(self.form.zeroes_empty_rows)
            result, top = jnp.asarray(0 if total else np.nan, out.dtype), 0
        totals = jnp.where(self.rows, np.float32(total), np.float32(1))
        return [jnp.where(beside_out(self.rows), result, out), jnp.where(self.rows, np.float32(top), shift), totals]

    def left_out(self, whole: Block) -> Block:
        """Returns the backward primitive's operands, changed so that these rows add nothing unless they are NaN."""
        q, k, v, out, shift, total, dout = whole.operands
        dout = jnp.where(beside_out(self.rows), 0, dout)
        return whole._replace(operands=(q, k, v, out, jnp.where(self.rows, 0, shift), total, dout))

    def backward(self, gradients: list[Array], q: Array, k: Array, v: Array, dout: Array) -> list[Array]:
        """Adds these rows' terms to the gradients. Since their weights are all equal, that needs no scores."""
        if not np.isfinite(self.form.fill):
            return gradients
        of_q, of_k, of_v = gradients
        share = jnp.where(beside_out(self.rows), dout, 0)
        of_v += share.sum((-4, -2), np.float32)[..., None, :, :] / v.shape[-3]
        if self.form.adds_fill:
            matmul = partial(jnp.einsum, preferred_element_type=np.float32)
            centred, factor = (v - _mean(v)).astype(v.dtype), self.form.scale / v.shape[-3]
            of_q += matmul("...shge,...hed->...shgd", share, matmul("...the,...thd->...hed", centred, k) * factor)
            of_k += matmul("...the,...hed->...thd", centred, matmul("...shge,...shgd->...hed", share, q) * factor)
        return [of_q, of_k, of_v]


def _mean(v: Array) -> Array:
    return v.mean(-3, np.float32, keepdims=True)


def _is_masked(form: Form) -> bool:
    return form.has_mask or form.ranges > 0


def _is_causal(form: Form) -> bool:
    return form.band is not None and form.band.lowest <= form.band.highest == 0


def _needs_bias(form: Form) -> bool:
    return form.has_mask or form.ranges > (_is_causal(form) and not form.may_have_empty_rows)


def _allowed(block: Block, form: Form) -> Array:
    allowed = plain.allowed(block.extras, form)
    assert allowed is not None
    return allowed


def _masking_bias(dtype: Any) -> float:
    """Returns a bias that hides a key, and does not overflow in cuDNN's arithmetic."""
    return -(2.0**15) if dtype == np.float16 else -(2.0**41)


def _options(block: Block, form: Form) -> dict[str, Any]:
    """Returns the arguments of `jax_compat.cudnn_attention` that scale and mask a block."""
    q, k = block.operands[:2]
    *batch, queries, heads, group, _ = q.shape
    bias = window = None
    if _needs_bias(form):
        bias = jnp.where(_allowed(block, form), 0, _masking_bias(q.dtype)).astype(q.dtype)
        outer = batch if any(size > 1 for size in bias.shape[:-4]) else bias.shape[:-4]
        inner = (heads, group) if max(bias.shape[-4:-2]) > 1 else (1, 1)
        bias = jnp.broadcast_to(bias, (*outer, *inner, queries, k.shape[-3]))
        bias = bias.reshape(-1, inner[0] * inner[1], queries, k.shape[-3])
    elif form.band and form.band.lowest > 1 - queries:
        window = 1 - form.band.lowest
    return {"bias": bias, "scale": form.scale, "is_causal": _is_causal(form), "window": window}


def _as_queries(array: Array) -> Array:
    """Lays out q, out or dout as cuDNN's [batch, queries, heads, features]."""
    return array.reshape(-1, array.shape[-4], array.shape[-3] * array.shape[-2], array.shape[-1])


def _as_keys(array: Array) -> Array:
    return array.reshape(-1, *array.shape[-3:])


def _forward_call(block: Block, form: Form) -> tuple[Array, Array]:
    q, k, v = block.operands
    out, shift = jax_compat.cudnn_attention(_as_queries(q), _as_keys(k), _as_keys(v), **_options(block, form))
    return out.reshape(*q.shape[:-1], -1), shift.reshape(*q.shape[:-4], *q.shape[-3:-1], -1)


def _backward_call(block: Block, form: Form) -> list[Array]:
    q, k, v, out, shift, _, dout = block.operands
    saved = shift.reshape(-1, q.shape[-3] * q.shape[-2], q.shape[-4]), _as_queries(out), _as_queries(dout)
    made = jax_compat.cudnn_attention(_as_queries(q), _as_keys(k), _as_keys(v), *saved, **_options(block, form))
    return [gradient.reshape(operand.shape) for gradient, operand in zip(made, (q, k, v), strict=True)]
