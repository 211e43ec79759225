"""Spellings of attention that must be fused, and near misses that must not.

Each takes q, k and v of [batch, length, heads, features], and tokens of [batch, length] in which 0 is padding.
"""

from functools import partial
from importlib import import_module

import equinox as eqx
import flax.linen as nn
import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from tests.support.jax_versions import why_no_nnx

LENGTH = 16
LOWEST = float(np.finfo(np.float32).min)


def behind():
    return jnp.arange(LENGTH)[:, None] - jnp.arange(LENGTH)


def causal(scores, tokens=None, fill=-1e4):
    return jnp.where(jnp.tril(jnp.ones(scores.shape[-2:], bool)), scores, fill)


def is_real(tokens):
    return (tokens > 0)[:, None, None, :]


def same_document(tokens):
    documents = jnp.cumsum(tokens == 1, -1)
    return (documents[:, :, None] == documents[:, None, :])[:, None]


def textbook(mask=causal, softmax=jax.nn.softmax):
    def attention(q, k, v, tokens):
        scores = jnp.einsum("bshk,bthk->bhst", q, k) * q.shape[-1] ** -0.5
        return jnp.einsum("bhst,bthk->bshk", softmax(mask(scores, tokens)).astype(v.dtype), v)

    return attention


def where(allowed, fill=-1e9):
    return textbook(lambda scores, tokens: jnp.where(allowed(tokens), scores, fill))


def by_hand(scores):
    weights = jnp.exp(scores - scores.max(-1, keepdims=True))
    return weights / weights.sum(-1, keepdims=True)


def with_rule(backward):
    softmax = jax.custom_vjp(lambda scores: jax.nn.softmax(scores))
    softmax.defvjp(lambda scores: (jax.nn.softmax(scores),) * 2, lambda p, g: (backward(p, g),))
    return textbook(softmax=softmax)


def merged_heads(q, k, v, tokens):
    q, k, v = (x.swapaxes(1, 2).reshape(-1, LENGTH, x.shape[-1]) for x in (q, k, v))
    scores = (q @ k.mT + np.triu(np.full((LENGTH, LENGTH), -np.inf), 1)) / jnp.sqrt(q.shape[-1])
    return (jax.nn.softmax(scores) @ v).reshape(len(tokens), -1, *v.shape[1:]).swapaxes(1, 2)


def keys_first(q, k, v, tokens):
    scores = jnp.where(behind().T[..., None] >= 0, jnp.einsum("bthk,bshk->btsh", k, q / 3), -1e9)
    return jnp.einsum("bthk,btsh->bshk", v, jax.nn.softmax(scores, 1))


def repeated(q, k, v, tokens):
    return textbook()(q, *(jnp.repeat(x[:, :, :2], 2, 2) for x in (k, v)), tokens)


def grouped(q, k, v, tokens):
    scores = jnp.einsum("bshgk,bthk->bhgst", q.reshape(*q.shape[:2], 2, 2, -1), k[:, :, :2])
    return jnp.einsum("bhgst,bthk->bshgk", jax.nn.softmax(causal(scores) / 4), v[:, :, :2]).reshape(q.shape)


def group_in_rows(q, k, v, tokens):
    rows, k, v = q.swapaxes(1, 2).reshape(len(q), 2, 2 * LENGTH, -1), *(x[:, :, :2].swapaxes(1, 2) for x in (k, v))
    weights = jax.nn.softmax(causal((rows @ k.mT).reshape(len(q), 4, LENGTH, LENGTH)))
    return (weights.reshape(*rows.shape[:3], -1) @ v).reshape(len(q), 4, LENGTH, -1).swapaxes(1, 2)


def divided_last(q, k, v, tokens, total=lambda weights: weights.sum(-1, keepdims=True)):
    scores = causal(jnp.einsum("bshk,bthk->bhst", q, k) / 3)
    weights = jnp.exp(scores - scores.max(-1, keepdims=True))
    return jnp.einsum("bhst,bthk->bshk", weights, v) / total(weights).swapaxes(1, 2)


def widened_and_scaled(q, k, v, tokens):
    weights = nn.dot_product_attention_weights(q, k, mask=jnp.tri(LENGTH), dtype=np.float32)
    return jnp.einsum("bhst,bthk->bshk", weights.astype(v.dtype), v)


def in_flax(library, q, k, v, tokens):
    masks = library.make_causal_mask(tokens), library.make_attention_mask(tokens > 0, tokens > 0)
    return library.dot_product_attention(q, k, v, mask=library.combine_masks(*masks) > 0)


def in_equinox(q, k, v, tokens):
    layer = eqx.nn.MultiheadAttention(4, q[0, 0].size, key=jax.random.key(0), dtype=q.dtype)
    flat = [x.reshape(*x.shape[:2], -1) for x in (q, k, v)]
    return jax.vmap(partial(layer, mask=jnp.tri(LENGTH, dtype=bool)))(*flat).reshape(q.shape)


def in_jax(q, k, v, tokens, **options):
    lengths = (tokens > 0).sum(-1) if options.pop("padded", False) else None
    options |= {"query_seq_lengths": lengths, "key_value_seq_lengths": lengths}
    return jax.nn.dot_product_attention(q, k[:, :, :2], v[:, :, :2], **options)


def as_column(sink, softmax=jax.nn.softmax, is_first=False, mask=causal):
    def attention(q, k, v, tokens):
        def with_sink(scores):
            column = jnp.broadcast_to(sink(q), (*scores.shape[:-1], 1)).astype(scores.dtype)
            weights = softmax(jnp.concatenate([column, scores] if is_first else [scores, column], -1))
            return weights[..., 1:] if is_first else weights[..., :-1]

        return textbook(mask, with_sink)(q, k, v, tokens)

    return attention


def in_total(sink, keep=lambda top: top):
    def attention(q, k, v, tokens):
        def with_sink(scores):
            top = keep(jnp.maximum(scores.max(-1, keepdims=True), sink(q)))
            weights = jnp.exp(scores - top)
            return weights / (weights.sum(-1, keepdims=True) + jnp.exp(sink(q) - top))

        return textbook(softmax=with_sink)(q, k, v, tokens)

    return attention


def latent(q, k, v, tokens, is_rotated_first=False):
    """All heads share the keys' last two features."""
    plain = jnp.einsum("bshk,bthk->bhst", q[..., :-2], k[..., :-2])
    rotated = jnp.einsum("bshk,btk->bhst", q[..., -2:], k[:, :, 0, -2:])
    scores = (rotated * 0.25 + plain / 4) if is_rotated_first else (plain + rotated) * 0.4
    return jnp.einsum("bhst,bthk->bshk", jax.nn.softmax(causal(scores)), v)


def absorbed(q, k, v, tokens):
    """All heads share all the keys, whose first features are the values too."""
    shared = k[:, :, 0]
    scores = jnp.einsum("bshk,btk->bsht", q, shared) + jnp.einsum("bshk,btk->bsht", v[..., :2], k[:, :, 1, :2])
    return jnp.einsum("bsht,btk->bshk", jax.nn.softmax(jnp.where(behind()[:, None] >= 0, scores, -np.inf)), shared)


def learned(q):
    return 2 * q[0, 0, :, 0, None, None]


def capped(scores, tokens):
    return causal(1.5 * jnp.tanh(scores / 1.5))


def is_local(tokens):
    return tokens[1, 1] > 0


def by_index(tokens):
    rows, places = jnp.arange(len(tokens))[:, None, None, None], jnp.arange(LENGTH)
    documents = jnp.cumsum(tokens == 1, -1)
    return documents[rows, places[:, None]] == documents[rows, places]


CAUSAL, NO_BAND = (1 - LENGTH, 0), None
FUSED = {  # Each has the band that it must be proved to have, and the number of arrays of all pairs that it may need.
    "textbook": (textbook(), CAUSAL, 0),
    "no mask": (textbook(lambda scores, tokens: scores), NO_BAND, 0),
    "float32 softmax": (textbook(softmax=lambda x: jax.nn.softmax(x.astype(np.float32))), CAUSAL, 0),
    "a gradient through the maximum": (textbook(softmax=by_hand), CAUSAL, 0),
    "log-softmax": (textbook(softmax=lambda x: jnp.exp(jax.nn.log_softmax(x))), CAUSAL, 0),
    "log-sum-exp": (textbook(softmax=lambda x: jnp.exp(x - jax.nn.logsumexp(x, -1, keepdims=True))), CAUSAL, 0),
    "a right custom rule": (with_rule(lambda p, g: p * (g - (p * g).sum(-1, keepdims=True))), CAUSAL, 0),
    "softmax's own mask": (textbook(lambda x, t: jax.nn.softmax(x, where=is_real(t)), lambda p: p), NO_BAND, 0),
    "divided last": (divided_last, CAUSAL, 0),
    "widened and scaled": (widened_and_scaled, CAUSAL, 0),
    "merged heads": (merged_heads, CAUSAL, 0),
    "keys first": (keys_first, CAUSAL, 0),
    "repeated": (repeated, CAUSAL, 0),
    "grouped": (grouped, CAUSAL, 0),
    "a group in the rows": (group_in_rows, CAUSAL, 0),
    "fewer keys": (lambda q, k, v, tokens: textbook()(q, k[:, :6], v[:, :6], tokens), CAUSAL, 0),
    "no gradient of the keys": (lambda q, k, v, tokens: textbook()(q, lax.stop_gradient(k), v, tokens), CAUSAL, 0),
    "only the values learn": (lambda q, k, v, t: textbook()(*lax.stop_gradient((q, k)), v, t), CAUSAL, 0),
    "window": (where(lambda t: (behind() >= 0) & (behind() < 4)), (-3, 0), 0),
    "window by negation": (where(lambda t: ~((behind() < 0) | (behind() > 4))), (-4, 0), 0),
    "an endless window": (where(lambda t: (-behind() <= t.min() + (2**31 - 1)) & (behind() > -9)), (-15, 8), 0),
    "neighbours": (where(lambda t: abs(behind()) <= 2), (-2, 2), 0),
    "a sliced table": (where(lambda t: jnp.tril(jnp.ones((32, 32)))[:LENGTH, :LENGTH] != 0), CAUSAL, 0),
    "strictly causal": (where(lambda t: behind() > 0), (1 - LENGTH, -1), 0),
    "padded": (where(lambda t: (behind() >= 0) & is_real(t)), CAUSAL, 0),
    "broadcast padding": (where(lambda t: jnp.broadcast_to(t[:, None, None], (len(t), 1, LENGTH, LENGTH))), NO_BAND, 0),
    "packed": (where(lambda t: (behind() >= 0) & same_document(t)), CAUSAL, 0),
    "chunks": (where(lambda t: jnp.arange(LENGTH)[:, None] // 4 >= jnp.arange(LENGTH) // 4), NO_BAND, 0),
    "a prefix": (where(lambda t: (behind() >= 0) | is_real(t)), NO_BAND, 1),
    "positions that wrap": (where(lambda t: (t << 30)[:, None, :, None] - (t << 30)[:, None, None] >= 0), NO_BAND, 1),
    "a high fill": (where(lambda t: behind() >= 0, -2.0), CAUSAL, 0),
    "added": (textbook(lambda x, t: x + (1.0 - (behind() >= 0) * is_real(t)) * LOWEST), CAUSAL, 0),
    "two added": (textbook(lambda x, t: x + (jnp.where(behind() < 0, -8.0, 0) - 8.0 * ~is_real(t))), CAUSAL, 0),
    "added after a mask": (textbook(lambda x, t: causal(x, fill=-9.0) - 7.0 * ~is_real(t)), CAUSAL, 0),
    "alibi": (textbook(lambda x, t: causal(x - behind() * jnp.arange(4.0)[:, None, None] / 8)), CAUSAL, 1),
    "latent": (latent, CAUSAL, 0),
    "latent, the other way round": (partial(latent, is_rotated_first=True), CAUSAL, 0),
    "latent and absorbed": (absorbed, CAUSAL, 0),
    "a soft cap": (textbook(capped), CAUSAL, 0),
    "a sink as a column": (as_column(learned), CAUSAL, 0),
    "a sink as the first column": (as_column(learned, by_hand, is_first=True), CAUSAL, 0),
    "a sink under a cap": (as_column(learned, mask=capped), CAUSAL, 0),
    "a sink and empty rows": (as_column(learned, mask=lambda x, t: jnp.where(is_real(t), x, -np.inf)), NO_BAND, 0),
    "a sink in the total": (in_total(learned), CAUSAL, 0),
    "a sink under a fixed maximum": (in_total(learned, lax.stop_gradient), CAUSAL, 0),
    "a sink of zero": (in_total(lambda q: 0.0, lax.stop_gradient), CAUSAL, 0),
    "a window or none": (where(lambda t: (behind() >= 0) & (~is_local(t) | (behind() < 4))), CAUSAL, 0),
    "a window that may hide": (where(lambda t: ~((behind() < 0) | (is_local(t) & (behind() >= 4)))), CAUSAL, 0),
    "one of two masks": (where(lambda t: jnp.where(is_local(t), abs(behind() - 2) <= 2, behind() >= 0)), NO_BAND, 0),
    "one of two added masks": (
        textbook(
            lambda x, t: x + jnp.where(is_local(t), *(jnp.where(m, 0, -1e9) for m in (is_real(t), behind() >= 0)))
        ),
        NO_BAND,
        0,
    ),
    "queries that see all": (where(lambda t: (behind() >= 0) | is_real(t).mT), NO_BAND, 0),
    "documents by index": (where(lambda t: (behind() >= 0) & by_index(t)), CAUSAL, 0),
    "linen": (partial(in_flax, nn), CAUSAL, 0),
    "equinox": (in_equinox, CAUSAL, 0),
    "jax.nn": (partial(in_jax, is_causal=True, local_window_size=(5, 0)), (-5, 0), 0),
    "jax.nn with lengths": (partial(in_jax, padded=True), NO_BAND, 0),
}
if not why_no_nnx():
    FUSED["nnx"] = (partial(in_flax, import_module("flax.nnx")), CAUSAL, 0)


def with_entropy(q, k, v, tokens):
    weights = jax.nn.softmax(jnp.einsum("bshk,bthk->bhst", q, k))
    return jnp.einsum("bhst,bthk->bshk", weights, v) + (weights * jnp.log(weights)).mean()


def second_derivative(q, k, v, tokens):
    return jax.grad(lambda q: jnp.square(textbook()(q, k, v, tokens)).sum())(q)


def learned_bias(q, k, v, tokens):
    return textbook(lambda scores, tokens: scores + v[0, :, 0, 0])(q, k, v, tokens)


def learned_scale(q, k, v, tokens):
    return textbook(lambda scores, tokens: scores * v[0, 0, 0, 0])(q, k, v, tokens)


def normalised_by(total):
    def softmax(scores):
        weights = jnp.exp(scores - lax.stop_gradient(scores.max(-1, keepdims=True)))
        return weights / total(weights)

    return textbook(softmax=softmax)


def dropped(scores):
    return jnp.where(jax.random.bernoulli(jax.random.key(0), 0.9, scores.shape), jax.nn.softmax(scores) / 0.9, 0)


LEFT_ALONE = {  # Each has some words of the reason.
    "over the queries": (textbook(softmax=partial(jax.nn.softmax, axis=-2)), "over the keys"),
    "over the heads": (textbook(softmax=partial(jax.nn.softmax, axis=1)), "over the keys"),
    "totals of other rows": (normalised_by(lambda p: p.sum(-1)[..., None, :]), "over the keys"),
    "plus one": (normalised_by(lambda p: 1 + p.sum(-1, keepdims=True)), "not exactly a softmax"),
    "a high floor": (normalised_by(lambda p: jnp.maximum(p.sum(-1, keepdims=True), 2)), "not exactly a softmax"),
    "a constant total": (normalised_by(lambda p: lax.stop_gradient(p.sum(-1, keepdims=True))), "backward pass"),
    "divided last by a constant": (
        partial(divided_last, total=lambda p: lax.stop_gradient(p.sum(-1)[..., None])),
        "backward pass",
    ),
    "divided last by other totals": (partial(divided_last, total=lambda p: p.sum(-2)[..., None]), "over the keys"),
    "straight through": (with_rule(lambda p, g: p * g), "backward pass"),
    "a clipped gradient": (with_rule(lambda p, g: (p * (g - (p * g).sum(-1)[..., None])).clip(-1e3)), "backward pass"),
    "no maximum": (textbook(softmax=lambda x: jnp.exp(x) / jnp.exp(x).sum(-1, keepdims=True)), "overflow"),
    "a log-sum-exp of an empty row": (
        textbook(
            lambda x, t: jnp.where(is_real(t), x, -1e9), lambda x: jnp.exp(x - jax.nn.logsumexp(x, -1)[..., None])
        ),
        "log-sum-exp",
    ),
    "two fills and a bias": (
        textbook(lambda x, t: jnp.where(behind() < 4, causal(x, fill=-np.inf), -1e9) - 1e9 * t[:, None, None]),
        "different scores",
    ),
    "dropout": (textbook(softmax=dropped), "dropout"),
    "a cap after the mask": (textbook(lambda x, t: 50 * jnp.tanh(causal(x) / 50)), "tanh"),
    "a sink whose weight is used": (
        as_column(learned, lambda x: (weights := jax.nn.softmax(x)) * weights[..., -1:]),
        "scales its weights",
    ),
    "a distant clip": (textbook(lambda x, t: jnp.minimum(x, 1e6)), "min"),
    "a threshold": (textbook(lambda x, t: jnp.where(x > 0, x, -1e9)), "depends on its scores"),
    "two fills": (textbook(lambda x, t: jnp.where(is_real(t), causal(x), -1e9)), "different scores"),
    "coarse weights": (textbook(softmax=lambda x: lax.reduce_precision(jax.nn.softmax(x), 4, 3)), "not exactly"),
    "rounded weights": (textbook(softmax=lambda x: jax.nn.softmax(x).astype(jnp.bfloat16)), "narrower"),
    "entropy": (with_entropy, "also"),
    "a learned bias": (learned_bias, "also"),
    "a learned scale": (learned_scale, "also"),
    "a second derivative": (second_derivative, "backward pass"),
}


def unrolled(layer, x, weights):
    for each in weights:
        x = layer(x, each)
    return x


def scanned(layer, x, weights):
    return lax.scan(lambda x, each: (layer(x, each), None), x, weights)[0]


SURROUNDINGS = {
    "scanned": scanned,
    "unrolled": unrolled,
    "checkpoints in a scan": lambda layer, *rest: scanned(jax.checkpoint(layer), *rest),
    "checkpoints": lambda layer, *rest: unrolled(jax.checkpoint(layer), *rest),
    "saved matmuls": lambda layer, *rest: scanned(
        jax.checkpoint(layer, policy=jax.checkpoint_policies.dots_saveable), *rest
    ),
    "nested scans": lambda layer, x, weights: scanned(partial(scanned, layer), x, jnp.stack([weights, weights])),
    "an ensemble": lambda layer, x, weights: jax.vmap(layer, (None, 0))(x, weights).sum(0),
}
