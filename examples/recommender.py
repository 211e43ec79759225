"""A click-through model in plain JAX, nearly all of it embedding tables, trained with Adagrad.

Each example has one id for each of several fields, and a padded history of items. The fields interact by
pairwise dot products, as in DLRM. Ids are heavily skewed, so many examples update the same few rows.
"""

import itertools
from dataclasses import dataclass

import jax
import jax.numpy as jnp
import numpy as np
import optax
import synthetic
from jax.sharding import PartitionSpec as P

import meshcut

DENSE_FEATURES = 13
PADDING = -1


@dataclass(frozen=True)
class Config:
    fields: int
    rows_per_field: int
    items: int
    width: int
    hidden: int
    history: int
    batch: int
    memory: int | None = None


SIZES = {
    "tiny": Config(3, 101, 257, 10, 24, 5, 22),
    "small": Config(12, 65536, 524288, 64, 1024, 16, 32768),
    "full": Config(24, 4194304, 41943040, 128, 1024, 32, 65536, memory=32 * 10**9),
}

MESHES = {
    "tiny": synthetic.meshes("data model spare", (2, 2), (3, 2), (2, 5), (2, 3, 2)),
    "small": synthetic.meshes("data model", (4, 4)),
    "full": synthetic.meshes("data model", (16, 32)),
}

STATE_RULES = {r"^params/fields$": P(None, "data", "model"), r"^params/items$": P("data", "model")}


def init_mlp(key, *widths: int):
    return [
        {"w": jax.nn.initializers.he_uniform()(jax.random.fold_in(key, number), shape), "b": jnp.zeros(shape[1])}
        for number, shape in enumerate(itertools.pairwise(widths))
    ]


def mlp(layers, x):
    for layer in layers[:-1]:
        x = jax.nn.softplus(x @ layer["w"] + layer["b"])
    return x @ layers[-1]["w"] + layers[-1]["b"]


def init_params(key, c: Config):
    keys = jax.random.split(key, 4)
    pairs = (c.fields + 2) * (c.fields + 1) // 2
    return {
        "fields": jax.random.normal(keys[0], (c.fields, c.rows_per_field, c.width)) / c.width**0.5,
        "items": jax.random.normal(keys[1], (c.items, c.width)) / c.width**0.5,
        "bottom": init_mlp(keys[2], DENSE_FEATURES, c.hidden, c.width),
        "top": init_mlp(keys[3], c.width + pairs, c.hidden, c.hidden, 1),
    }


def predict(params, batch):
    dense = mlp(params["bottom"], jnp.log1p(batch["counts"]))
    fields = jax.vmap(lambda table, ids: table[ids], (0, 1), 1)(params["fields"], batch["ids"])
    seen = batch["history"] != PADDING
    history = jnp.sum(params["items"][batch["history"]], axis=1, where=seen[..., None])
    history /= jnp.maximum(seen.sum(1, keepdims=True), 1)
    vectors = jnp.concatenate([dense[:, None], history[:, None], fields], axis=1)
    first, second = np.triu_indices(vectors.shape[1], 1)
    pairs = jnp.einsum("bfd,bgd->bfg", vectors, vectors)[:, first, second]
    return mlp(params["top"], jnp.concatenate([dense, pairs], axis=1))[:, 0]


def impressions(step: int, c: Config):
    rng = np.random.default_rng(step)
    ids = synthetic.zipf_ids((0, step), (c.batch, c.fields), c.rows_per_field)
    history = synthetic.zipf_ids((1, step), (c.batch, c.history), c.items)
    history[np.arange(c.history) >= rng.geometric(2 / c.history, (c.batch, 1))] = PADDING
    counts = rng.standard_exponential((c.batch, DENSE_FEATURES), np.float32)
    return {"ids": ids, "history": history, "counts": counts, "clicked": (ids[:, 0] + ids[:, 1]) % 5 == 0}


def build(mesh, size="tiny"):
    c = SIZES[size]
    optimizer = optax.adagrad(0.01)

    def init(key):
        params = init_params(key, c)
        return {"params": params, "opt": optimizer.init(params)}

    def loss(params, batch):
        return optax.sigmoid_binary_cross_entropy(predict(params, batch), batch["clicked"]).mean()

    def step(state, batch):
        value, grads = jax.value_and_grad(loss)(state["params"], batch)
        updates, opt = optimizer.update(grads, state["opt"])
        metrics = {"loss": value, "clicks": batch["clicked"].sum()}
        return {"params": optax.apply_updates(state["params"], updates), "opt": opt}, metrics

    return meshcut.Job(
        mesh=mesh,
        init=init,
        batch=lambda step: impressions(step, c),
        step=step,
        state_rules=STATE_RULES,
        batch_rules={"": P(("data", "model"))},
        memory_per_device=c.memory,
    )
