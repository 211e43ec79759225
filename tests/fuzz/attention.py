"""Draws spellings, shapes, masks and surroundings of attention at random, and compares fused code with plain code.

python -m tests.fuzz.attention FIRST_SEED COUNT
"""

import random
import sys
from functools import partial, reduce

import jax
import jax.numpy as jnp
import numpy as np

from meshcut.ir.evaluate import evaluate
from meshcut.passes import FuseAttention
from meshcut.passes.attention import left_alone
from tests.passes.attentions import LOWEST, SURROUNDINGS, by_hand
from tests.passes.support import as_written
from tests.support.partitioned import assert_all_close, run_on_one_device

SOFTMAXES = (jax.nn.softmax, by_hand, lambda x: jnp.exp(jax.nn.log_softmax(x)))
MASKS = (  # Each takes the positions and the tokens of the queries and of the keys, which broadcast to [b, 1, s, t].
    lambda i, j, a, b: i >= j,
    lambda i, j, a, b: jnp.tri(i.size, j.size, j.size - i.size) > 0,
    lambda i, j, a, b: np.triu(np.ones((i.size, j.size), bool), -2),
    lambda i, j, a, b: j > i - 3,
    lambda i, j, a, b: ~(abs(j - i) > 2),
    lambda i, j, a, b: (i - j) % 2 == 0,
    lambda i, j, a, b: i // 2 == j // 2,
    lambda i, j, a, b: (i.astype(np.uint32) - j.astype(np.uint32)) < 3,
    lambda i, j, a, b: b != 0,
    lambda i, j, a, b: a > 0,
    lambda i, j, a, b: a == b,
    lambda i, j, a, b: a != b,
    lambda i, j, a, b: a - b < 2,
    lambda i, j, a, b: j < b.sum(-1, keepdims=True) // 2,
)


FIRST_MODERN_SEED = 1000
"""From here on, attention may have a cap, a sink, a second product, and masks that a flag chooses."""
FLAGS = (lambda a: a[0, 0, 0, 0] > 1, lambda a: a[:, :, :1] > 1, lambda a: a > 1)
SWITCHES = (
    lambda flag, x, y: x | flag,
    lambda flag, x, y: ~(flag & ~x) & y,
    lambda flag, x, y: jnp.where(flag, x, y),
    lambda flag, x, y: jnp.where(flag, x & y, ~y),
    lambda flag, x, y: (x & flag) | (y & ~flag),
    lambda flag, x, y: ~((x | flag) & y),
)


def draw_switched_mask(rng):
    switch, flag, (first, second) = rng.choice(SWITCHES), rng.choice(FLAGS), rng.sample(MASKS, 2)
    return lambda *given: switch(flag(given[2]), first(*given), second(*given))


def with_sink(softmax, kind, sink, scores):
    if kind == "total":
        top = jnp.maximum(scores.max(-1, keepdims=True), sink)
        return jnp.exp(scores - top) / (jnp.exp(scores - top).sum(-1, keepdims=True) + jnp.exp(sink - top))
    return softmax(jnp.concatenate([scores, jnp.broadcast_to(sink, (*scores.shape[:-1], 1))], -1))[..., :-1]


def draw_attention(rng, heads, group, is_modern=False):
    """Returns a function of q [b, s, heads * group, d], of k and v [b, t, heads, d], and of the tokens."""
    sharing, softmax, scale_at = (
        rng.choice(["repeat", "tile", "reshape", "merge"]),
        rng.choice(SOFTMAXES),
        rng.randrange(4),
    )
    fill, is_added = rng.choice([-3.0, -30.0, -1e9, LOWEST, -np.inf]), rng.random() < 0.4
    steps = [rng.sample(MASKS, rng.randint(1, 2)) for _ in range(rng.choice([0, 1, 1, 1, 2]))]
    cap, sink, is_latent = None, None, False
    if is_modern:
        cap, sink = rng.choice([None, None, 0.8, 30.0]), rng.choice([None, "total", "column"])
        is_latent = not cap and rng.random() < 0.5
        steps = [[draw_switched_mask(rng) if rng.random() < 0.5 else mask for mask in masks] for masks in steps]

    def scaled(place, x):
        return x * 0.75 if place == scale_at else x

    def weigh(scores, tokens, q, k):
        s, t = scores.shape[-2:]
        given = jnp.arange(s)[:, None], jnp.arange(t), tokens[:, None, :s, None], tokens[:, None, None, :t]
        scores = scaled(2, scores + jnp.einsum("bsnd,btd->bnst", jnp.sin(q), k[:, :, 0]) if is_latent else scores)
        scores = cap * jnp.tanh(scores / cap) if cap else scores
        for masks in steps:
            allowed = reduce(jnp.logical_and, (mask(*given) for mask in masks))
            scores = scores + jnp.where(allowed, 0, fill) if is_added else jnp.where(~allowed, fill, scores)
        return (partial(with_sink, softmax, sink, q[0, 0, :, :1, None]) if sink else softmax)(scaled(3, scores))

    def attention(q, k, v, tokens):
        given = tokens, q, k
        q, k, (b, s, n, _), t = scaled(0, q), scaled(1, k), q.shape, k.shape[1]
        if sharing == "reshape":
            scores = jnp.einsum("bshgd,bthd->bhgst", q.reshape(b, s, heads, group, -1), k)
            weights = weigh(scores.reshape(b, n, s, t), *given).reshape(scores.shape)
            return jnp.einsum("bhgst,bthd->bshgd", weights, v).reshape(b, s, n, -1)
        k, v = (jnp.tile(x, (group, 1)) if sharing == "tile" else jnp.repeat(x, group, 2) for x in (k, v))
        q, k, v = (
            x.swapaxes(1, 2).reshape(*([-1] if sharing == "merge" else [b, n]), *x.shape[1::2]) for x in (q, k, v)
        )
        weights = weigh((q @ k.mT).reshape(b, n, s, t), *given).reshape(*q.shape[:-1], t)
        return (weights @ v).reshape(b, n, s, -1).swapaxes(1, 2)

    return attention


def run_seed(seed):
    """Returns the reason if the attention is left alone, and raises AssertionError if fusing changes a result."""
    rng, numbers = random.Random(seed), np.random.default_rng(seed)
    batch, heads, group, width = (rng.choice([1, 2, 3, 4]) for _ in range(4))
    queries = rng.choice([2, 4, 6, 7, 8, 12])
    keys = queries if rng.random() < 0.7 else rng.choice([2, 3, 8, 12])
    attention, surroundings = (
        draw_attention(rng, heads, group, seed >= FIRST_MODERN_SEED),
        rng.choice(list(SURROUNDINGS.values())),
    )

    def loss(weights, x, tokens):
        def layer(x, w):
            shared = x[:, :keys, :heads]
            mixed = attention(x[:, :queries] @ w[0], shared @ w[1], jnp.tile(shared @ w[2], 1 + seed % 2), tokens)
            return x.at[:, :queries].add(mixed[..., -width:])

        return jnp.sin(surroundings(layer, x, weights)).sum()

    draw, step = partial(numbers.standard_normal, dtype=np.float32), jax.grad(loss, (0, 1))
    arguments = draw((2, 3, width, width)) / 2, draw((batch, 12, heads * group, width))
    arguments += (numbers.integers(0, 4, (batch, 12), np.int32),)
    written = as_written(step, *arguments)
    if not (fused := written.attempt(FuseAttention())):
        return left_alone(written.graph)[0].reason
    got, wanted = (run_on_one_device(each, arguments) for each in (partial(evaluate, fused.graph), step))
    if seed >= FIRST_MODERN_SEED and np.isnan(wanted[0]).any() and not np.isnan(got[0]).any():
        with jax.disable_jit():  # XLA may compute a score twice, and the gradient of a maximum then finds no tie.
            wanted = step(*map(jnp.asarray, arguments))
    assert_all_close(*([np.concatenate(list(map(np.ravel, each)))] for each in (got, wanted)), 1e-3, f"seed {seed}")
    return None


if __name__ == "__main__":
    for each in range(int(sys.argv[1]), int(sys.argv[1]) + int(sys.argv[2])):
        try:
            print(each, run_seed(each) or "fused", flush=True)
        except Exception as error:
            print(each, "FAILED", type(error).__name__, " ".join(str(error).split())[:150], flush=True)
