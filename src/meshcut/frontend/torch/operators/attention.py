"""Keeps `scaled_dot_product_attention` in one piece, as one operator forward and one backward.

PyTorch would choose between a fused kernel and separate matmuls, by the dropout, the mask and the strides. Here every
call gives the same graph, which is the graph that `jax.grad` makes of plain attention.
"""

from typing import Any

import jax
import jax.numpy as jnp
import torch

from meshcut.frontend.sources import FLASH_SCOPE
from meshcut.frontend.torch.operators.helpers import Array, iota
from meshcut.frontend.torch.symbolic.dtypes import widened, working
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.symbolic.registry import LIBRARY, translation

Tensor = torch.Tensor
LIBRARY.define(
    "attention(Tensor q, Tensor k, Tensor v, Tensor? mask, Tensor? kept, bool causal, float scale, float rate)"
    " -> (Tensor, Tensor)"
)
LIBRARY.define(
    "attention_backward(Tensor gradient, Tensor q, Tensor k, Tensor v, Tensor weights, Tensor? kept, float scale,"
    " float rate) -> (Tensor, Tensor, Tensor, Tensor)"
)


def scaled_dot_product_attention(
    query: Tensor,
    key: Tensor,
    value: Tensor,
    attn_mask: Tensor | None = None,
    dropout_p: float = 0.0,
    is_causal: bool = False,
    scale: float | None = None,
    enable_gqa: bool = False,
) -> Any:
    """Stands in for PyTorch's function of this name."""
    if torch.is_autocast_enabled("cpu"):
        query, key, value, attn_mask = (_autocast(each) for each in (query, key, value, attn_mask))
    if not query.dtype == key.dtype == value.dtype:
        raise RuntimeError(f"Attention needs one dtype, but has {query.dtype}, {key.dtype} and {value.dtype}.")
    if attn_mask is not None and not (attn_mask.dtype == torch.bool or attn_mask.is_floating_point()):
        raise RuntimeError(f"Attention's mask has {attn_mask.dtype}. Give it `mask.bool()`, or floats to add.")
    rank = max(query.ndim, key.ndim, value.ndim)
    q, k, v = (x[(None,) * (max(rank, 3) - x.ndim)] if x.ndim < max(rank, 3) else x for x in (query, key, value))
    if enable_gqa and k.shape[-3] != v.shape[-3]:
        k, v = (x.repeat_interleave(q.shape[-3] // x.shape[-3], -3) for x in (k, v))
    kept_dims = 3 if enable_gqa else 2
    if not q.shape[:-kept_dims] == k.shape[:-kept_dims] == v.shape[:-kept_dims]:
        batch = torch.broadcast_shapes(*(x.shape[:-kept_dims] for x in (q, k, v)))
        q, k, v = (x.expand(*batch, *x.shape[-kept_dims:]) for x in (q, k, v))
    dropout_p, is_causal = float(dropout_p), bool(is_causal)  # One that the step computes gets the usual refusal.
    kept = q.new_empty(*q.shape[:-1], k.shape[-2], dtype=torch.bool).bernoulli_(1 - dropout_p) if dropout_p else None
    scale = max(q.shape[-1], 1) ** -0.5 if scale is None else scale
    if not (
        torch.backends.cuda.flash_sdp_enabled()
        or torch.backends.cuda.mem_efficient_sdp_enabled()
        or torch.backends.cuda.cudnn_sdp_enabled()
    ):
        q, k, v = (x.to(torch.promote_types(x.dtype, torch.float32)) for x in (q, k, v))  # As its `MATH` backend does.
    if isinstance(scale, Number | Tensor):  # The step computes it, and the operator takes only a constant.
        q, scale = q * (scale.tensor if isinstance(scale, Number) else scale.detach()), 1.0
    result = _Attention.apply(q, k, v, attn_mask, kept, is_causal, scale, dropout_p).to(query.dtype)
    return result if rank > 2 else result[0]


def _autocast(x: Any) -> Any:
    is_eligible = x is not None and x.is_floating_point() and x.dtype != torch.float64
    return x.to(torch.get_autocast_dtype("cpu")) if is_eligible else x


class _Attention(torch.autograd.Function):
    @staticmethod
    def forward(ctx: Any, *args: Any) -> Any:
        q, k, v, _, kept, _, *ctx.numbers = args
        result, weights = torch.ops.meshcut.attention(*args)
        ctx.save_for_backward(q, k, v, weights, kept)
        return result

    @staticmethod
    @torch.autograd.function.once_differentiable
    def backward(ctx: Any, gradient: Tensor) -> Any:
        *gradients, of_scores = torch.ops.meshcut.attention_backward(gradient, *ctx.saved_tensors, *ctx.numbers)
        return *gradients, of_scores if ctx.needs_input_grad[3] else None, None, None, None, None


def _weights_like(q: Tensor, k: Tensor) -> Tensor:
    return q.new_empty(*q.shape[:-1], k.shape[-2], dtype=torch.promote_types(q.dtype, torch.float32))


def _attention_shapes(q: Tensor, k: Tensor, v: Tensor, *_: Any) -> tuple[Tensor, Tensor]:
    """The result has the strides of `q`, as with PyTorch's fused kernels, so that merging the heads is a view."""
    result = torch.empty_like(q) if q.shape[-1] == v.shape[-1] else q.new_empty(*q.shape[:-1], v.shape[-1])
    return result, _weights_like(q, k)


def _backward_shapes(gradient: Tensor, q: Tensor, k: Tensor, v: Tensor, *_: Any) -> tuple[Tensor, ...]:
    return torch.empty_like(q), torch.empty_like(k), torch.empty_like(v), _weights_like(q, k)


LIBRARY.impl("attention", _attention_shapes, "Meta")
LIBRARY.impl("attention_backward", _backward_shapes, "Meta")


def _repeated(x: Array, heads: int) -> Array:
    """Gives each head of the queries its own copy of the keys or values that it shares."""
    return x if x.shape[-3] == heads else jnp.repeat(x, heads // x.shape[-3], -3)


def _summed(gradient: Array, heads: int) -> Array:
    *batch, all_heads, length, width = gradient.shape
    return gradient if all_heads == heads else widened(gradient).reshape(*batch, heads, -1, length, width).sum(-3)


def _dropped(x: Array, kept: Array | None, rate: float) -> Array:
    return x if kept is None else jnp.where(kept, x * (1 / (1 - rate) if rate < 1 else 0), 0)


@translation("meshcut::attention")
@jax.named_scope(FLASH_SCOPE)
def attention(
    q: Array, k: Array, v: Array, mask: Array | None, kept: Array | None, causal: bool, scale: float, rate: float
) -> tuple[Array, Array]:
    """Returns the result and the softmax's weights. A query that may see no key gets zeros, as in PyTorch."""
    k, v = _repeated(k, q.shape[-3]), _repeated(v, q.shape[-3])
    scores = jnp.einsum("...qd,...kd->...qk", q, k, preferred_element_type=working(q.dtype)) * scale
    if causal:
        scores = jnp.where(iota(scores.shape, -2) >= iota(scores.shape, -1), scores, -jnp.inf)
    if mask is not None:
        scores = jnp.where(mask, scores, -jnp.inf) if mask.dtype == bool else scores + mask.astype(scores.dtype)
    # Both bounds act only on a row that is all masked. Comparisons would be decisions, which are never recomputed.
    weights = jnp.exp(scores - scores.max(-1, keepdims=True, initial=jnp.finfo(scores.dtype).min))
    weights /= jnp.maximum(weights.sum(-1, keepdims=True), 0.5)
    return jnp.einsum("...qk,...kd->...qd", _dropped(weights, kept, rate).astype(v.dtype), v), weights


@translation("meshcut::attention_backward")
@jax.named_scope(FLASH_SCOPE)
def attention_backward(
    gradient: Array, q: Array, k: Array, v: Array, weights: Array, kept: Array | None, scale: float, rate: float
) -> tuple[Array, ...]:
    """Returns the gradients of the queries, the keys, the values and the scores, which is that of an added mask."""
    heads, k, v = k.shape[-3], _repeated(k, q.shape[-3]), _repeated(v, q.shape[-3])
    of_v = jnp.einsum("...qk,...qd->...kd", _dropped(weights, kept, rate).astype(v.dtype), gradient)
    of_weights = jnp.einsum("...qd,...kd->...qk", gradient, v, preferred_element_type=weights.dtype)
    of_weights = _dropped(of_weights, kept, rate)
    of_scores = weights * (of_weights - (of_weights * weights).sum(-1, keepdims=True))
    scaled = (of_scores * scale).astype(q.dtype)
    of_q, of_k = jnp.einsum("...qk,...kd->...qd", scaled, k), jnp.einsum("...qk,...qd->...kd", scaled, q)
    return of_q, _summed(of_k, heads), _summed(of_v, heads), of_scores
