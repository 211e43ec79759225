"""Generates small training steps with no checkpoints, which give the rewrites something to work on."""

import functools

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from tests.fuzz.draws import KEY, Draws, Var, generator


def _dense(x, weight, key):
    return jnp.sin(x @ weight)


def _attention(x, weight, key):
    scores = jnp.einsum("bsd,btd->bst", x @ weight, x) / x.shape[-1]
    return jax.nn.softmax(jnp.where(jnp.tri(x.shape[1], dtype=bool), scores, -1e4)) @ x


def _dropout(x, weight, key):
    return jnp.tanh(x @ weight) * jax.random.bernoulli(key, 0.7, x.shape)


def _flattened(x, weight, key):
    tokens = x.reshape(-1, x.shape[-1])
    return jnp.cos(tokens @ weight + jnp.arange(len(tokens), dtype=x.dtype)[:, None]).reshape(x.shape)


def _batch_statistics(x, weight, key):
    return jnp.tanh((x - x.mean(0)) @ weight)


def _across_positions(x, weight, key):
    return jnp.sin(jnp.cumsum(x @ weight, 1) / x.shape[1])


def _skipped_at_random(x, weight, key):
    return lax.cond(jax.random.bernoulli(key, 0.7), lambda: jnp.sin(jnp.tanh(x @ weight) @ weight), lambda: x)


@generator(weight=0, differentiable=False, finite_only=True)
def training_step(d: Draws) -> None:
    """The gradient of a few layers and a masked loss. Its weight is 0, so only the modes that rewrite draw it."""
    rows, length, width, depth, classes = d.size(9), d.size(8), d.integer(2, 5), d.integer(1, 5), d.integer(2, 9)
    kinds = [_dense, _attention, _dropout, _flattened, _batch_statistics, _across_positions, _skipped_at_random]
    parts = [d.choice(kinds) for _ in range(d.integer(1, 2))]
    is_scanned, is_reversed, balances, shares_weights = (d.flag() for _ in range(4))
    wrap = d.choice([lambda layer: layer] * 3 + [jax.checkpoint])
    table, weights = d.new((classes, width), np.float32, -1, 1), d.new((depth, width, width), np.float32, -1, 1)
    tokens, key = d.new((rows, length), np.int32, 0, classes - 1), d.array(KEY, rank=0)

    def loss(table, weights, tokens, key):
        @wrap
        def layer(carry, weight):
            x, key, penalty = carry
            weight = weight + weights[0] if shares_weights else weight
            for part in parts:
                x = (x + part(x, weight / width, key)) / 2
            if balances:
                penalty += (jnp.sin(x).mean((0, 1)) * jnp.cos(x).mean((0, 1))).sum()
            return (x, jax.random.fold_in(key, 1), penalty), None

        carry = (table[tokens], key, jnp.float32(0))
        if is_scanned:
            x, _, penalty = lax.scan(layer, carry, weights, reverse=is_reversed)[0]
        else:
            x, _, penalty = functools.reduce(lambda carry, weight: layer(carry, weight)[0], weights, carry)
        picked = jnp.take_along_axis(jax.nn.log_softmax(x @ table.T), tokens[..., None], -1)[..., 0]
        return penalty - (picked * (tokens > 0)).sum() / jnp.maximum((tokens > 0).sum(), 1)

    results = [Var(shape, table.dtype, 8, table.precision) for shape in ((), table.shape, weights.shape)]
    d.record(jax.value_and_grad(loss, (0, 1)), [table, weights, tokens, key], results)
