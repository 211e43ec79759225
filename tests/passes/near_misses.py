"""Forty near misses of attention and ten true ones, written from the manual alone."""

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax
from jax.lax import stop_gradient
from jax.nn import softmax

N = 16
"""The size of every dimension but the batch, so that a wrong axis still has the right shape."""
CAUSAL = np.tril(np.ones((N, N), bool))


def scores(q, k):
    return jnp.einsum("bhqd,bhkd->bhqk", q, k) * 0.25


def mix(p, v):
    return jnp.einsum("bhqk,bhkd->bhqd", p, v)


def causal(s, fill=-1e9):
    return jnp.where(jnp.arange(N)[:, None] >= jnp.arange(N), s, fill)


def exps(s):
    return jnp.exp(s - stop_gradient(s.max(-1, keepdims=True)))


def total(e, axis=-1):
    return e.sum(axis, keepdims=True)


def softmax_with(backward):
    f = jax.custom_vjp(lambda s: softmax(s))
    f.defvjp(lambda s: (softmax(s),) * 2, lambda p, g: (backward(p, g),))
    return f


def identity_with(backward):
    f = jax.custom_vjp(lambda x: x)
    f.defvjp(lambda x: (x, None), lambda _, g: (backward(g),))
    return f


def by_hand(weights=lambda q, k: softmax(causal(scores(q, k))), key_scale=0.25, to_keys="bhqk,bhqd->bhkd"):
    def backward(operands, g):
        q, k, v = operands
        p, dp = weights(q, k), jnp.einsum("bhqd,bhkd->bhqk", g, v)
        ds = p * (dp - total(p * dp))
        return mix(ds * 0.25, k), jnp.einsum(to_keys, ds * key_scale, q), jnp.einsum("bhqk,bhqd->bhkd", p, g)

    f = jax.custom_vjp(lambda q, k, v: mix(softmax(causal(scores(q, k))), v))
    f.defvjp(lambda *operands: (f(*operands), operands), backward)
    return lambda q, k, v, ids: f(q, k, v)


def weighted(weights, dtype=np.float32):
    def attention(q, k, v, ids):
        q, k, v = (x.astype(dtype) for x in (q, k, v))
        return mix(weights(scores(q, k), ids).astype(dtype), v).astype(np.float32)

    return attention


def keys_of(ids):
    return ids[:, None, None, :]


def queries_of(ids):
    return ids[:, None, :, None]


def padding(ids):
    return (keys_of(ids) > 0) & (queries_of(ids) > 0)


def late_division(q, k, v, ids):
    e = exps(scores(q, k))
    return mix(e, v) / e.sum(-1)[:, :, None, :]


def mixes_twice(q, k, v, ids):
    p = softmax(causal(scores(q, k)))
    return mix(p, mix(p, v))


def frozen_for_a_second_mix(q, k, v, ids):
    p = softmax(scores(q, k))
    return mix(p, v) + mix(stop_gradient(p), k)


def wrapped_window(s, ids):
    at = jnp.arange(N, dtype=np.uint8) * 20
    return softmax(jnp.where(at[:, None] >= at, s, -1e9))


NEAR_MISSES = {
    "maximum_over_queries": weighted(
        lambda s, _: (e := jnp.exp(s - stop_gradient(s.max(-2, keepdims=True)))) / total(e)
    ),
    "total_on_the_wrong_axis": weighted(lambda s, _: (e := exps(s)) / e.sum(-1)[:, :, None, :]),
    "total_of_another_head": weighted(lambda s, _: (e := exps(s)) / total(e).swapaxes(1, 2)),
    "maximum_on_the_wrong_axis": weighted(
        lambda s, _: (e := jnp.exp(s - stop_gradient(s.max(-1))[:, :, None, :])) / total(e)
    ),
    "softmax_over_heads": weighted(lambda s, _: softmax(s, 1)),
    "softmax_over_heads_and_keys": weighted(lambda s, _: softmax(s, (1, 3))),
    "weights_transposed": weighted(lambda s, _: softmax(causal(s)).swapaxes(2, 3)),
    "weights_of_other_heads": weighted(lambda s, _: softmax(s).swapaxes(1, 2)),
    "late_division_along_features": late_division,
    "mask_only_in_the_total": weighted(lambda s, _: (e := exps(s)) / total(causal(e, 0.0))),
    "mask_after_the_softmax": weighted(lambda s, _: causal(softmax(s), 0.0)),
    "divided_twice": weighted(lambda s, _: (e := exps(s)) / total(e) / total(e)),
    "mean_for_total": weighted(lambda s, _: (e := exps(s)) / e.mean(-1, keepdims=True)),
    "base_two": weighted(lambda s, _: (e := jnp.exp2(s - s.max(-1, keepdims=True))) / total(e)),
    "other_scale_in_the_total": weighted(lambda s, _: exps(s) / total(exps(s * 0.5))),
    "fill_of_zero": weighted(lambda s, _: softmax(causal(s, 0.0))),
    "mild_added_mask": weighted(lambda s, _: softmax(s + np.where(CAUSAL, 0, -3).astype(np.float32))),
    "negative_scale_after_the_mask": weighted(lambda s, _: softmax(causal(s) * -0.5)),
    "tiny_scale_after_the_mask": weighted(lambda s, _: softmax(causal(s * 2.0**30) * 2.0**-30)),
    "scores_below_the_fill": weighted(lambda s, _: softmax(causal(s - 200.0, -200.0))),
    "fill_for_each_key": weighted(lambda s, ids: softmax(causal(s, -keys_of(ids).astype(s.dtype)))),
    "positions_that_wrap": weighted(wrapped_window),
    "scattered_documents": weighted(lambda s, ids: softmax(jnp.where(keys_of(ids) == queries_of(ids), s, -jnp.inf))),
    "causal_xor_padding": weighted(lambda s, ids: softmax(jnp.where(CAUSAL ^ (keys_of(ids) > 1), s, -1e9))),
    "empty_rows_with_two_fills": weighted(lambda s, ids: softmax(causal(jnp.where(padding(ids), s, -1e4)))),
    "empty_rows_with_an_added_mask": weighted(lambda s, ids: softmax(s + jnp.where(padding(ids), 0.0, -1e3))),
    "empty_rows_with_a_later_bias": weighted(lambda s, ids: softmax(jnp.where(padding(ids), s, -1e4) + keys_of(ids))),
    "mixes_twice": mixes_twice,
    "frozen_for_a_second_mix": frozen_for_a_second_mix,
    "frozen_total": weighted(lambda s, _: (e := exps(s)) / stop_gradient(total(e))),
    "half_frozen_scores": weighted(lambda s, _: softmax(0.5 * s + 0.5 * stop_gradient(s))),
    "gradient_passes_the_mask": weighted(lambda s, _: softmax(s + stop_gradient(causal(s, -2.0) - s))),
    "gradient_with_an_unweighted_mean": weighted(lambda s, _: softmax_with(lambda p, g: p * (g - total(g)))(s)),
    "gradient_summed_over_queries": weighted(lambda s, _: softmax_with(lambda p, g: p * (g - total(p * g, -2)))(s)),
    "gradient_reversed": weighted(lambda s, _: softmax(identity_with(lax.neg)(causal(s)))),
    "backward_forgets_the_mask": by_hand(weights=lambda q, k: softmax(scores(q, k))),
    "backward_forgets_one_scale": by_hand(key_scale=1.0),
    "backward_forgets_a_transpose": by_hand(to_keys="bhqk,bhkd->bhqd"),
    "float16_fill_overflows": weighted(
        lambda s, ids: softmax(jnp.where(padding(ids), s, -1e9).astype(np.float16).astype(np.float32))
    ),
    "bfloat16_weights_through_float8": weighted(lambda s, _: softmax(s).astype(jnp.float8_e5m2), jnp.bfloat16),
}


def keys_first(q, k, v, ids):
    return (v.mT @ softmax(k @ q.mT / 4, axis=-2)).mT


def divides_late(q, k, v, ids):
    e = exps(causal(scores(q, k), -jnp.inf))
    return mix(e, v) / total(e)


def grouped(q, k, v, ids):
    k, v = (jnp.repeat(x[:, :4], 4, axis=1) for x in (k, v))
    return mix(softmax(causal(scores(q, k))), v)


def head_by_head(q, k, v, ids):
    return jax.vmap(jax.vmap(jax.checkpoint(lambda q, k, v: softmax(causal(q @ k.T / 3)) @ v)))(q, k, v)


TRUE_ONES = {
    "keys_first": keys_first,
    "divides_late": divides_late,
    "grouped": grouped,
    "head_by_head": head_by_head,
    "library_window": lambda q, k, v, ids: jax.nn.dot_product_attention(q, k, v, local_window_size=(3, 2)),
    "custom_rule": weighted(lambda s, _: softmax_with(lambda p, g: p * (g - total(p * g)))(s)),
    "alibi": weighted(lambda s, _: softmax(causal(s + jnp.arange(N)[:, None, None] / 64 * jnp.arange(N)))),
    "padded_rows": weighted(lambda s, ids: softmax(jnp.where(padding(ids) & CAUSAL, s, -1e30))),
    "bfloat16_causal": weighted(lambda s, _: softmax(causal(s.astype(np.float32))), jnp.bfloat16),
    "float16_padding": weighted(
        lambda s, ids: softmax(jnp.where(keys_of(ids) > 0, s, np.finfo(np.float16).min)), np.float16
    ),
}
