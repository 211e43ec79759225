"""A language model in plain JAX: grouped-query attention, tied embeddings, dropout from a typed key
that lives in the state, and gradients accumulated over microbatches. AdamW with a cosine schedule."""

from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import optax
import synthetic
from jax.sharding import PartitionSpec as P

import meshcut


@dataclass(frozen=True)
class Config:
    layers: int
    width: int
    heads: int
    kv_heads: int
    hidden: int
    vocab: int
    batch: int
    length: int
    microbatches: int = 2
    dropout: float = 0.1
    dtype: type = jnp.float32
    memory: int | None = None


SIZES = {
    "tiny": Config(2, 48, 6, 2, 100, 211, 12, 19, microbatches=3),
    "small": Config(6, 512, 16, 4, 1536, 8192, 32, 128),
    "full": Config(48, 5120, 40, 8, 20480, 65536, 1024, 4096, dtype=jnp.bfloat16, memory=32 * 10**9),
}

MESHES = {
    "tiny": synthetic.meshes("data model spare", (2, 2), (3, 2), (1, 5), (2, 3, 2)),
    "small": synthetic.meshes("data model", (4, 4)),
    "full": synthetic.meshes("data model", (64, 8)),
}

STATE_RULES = {
    r"^params/embed$": P("model", "data"),
    r"^params/layers/(query|key|value)$": P(None, "data", "model"),
    r"^params/layers/out$": P(None, "model", None, "data"),
    r"^params/layers/gate_up$": P(None, None, "data", "model"),
    r"^params/layers/down$": P(None, "model", "data"),
}


class TrainState(NamedTuple):
    params: dict
    opt: Any
    rng: jax.Array


def init_params(key, c: Config):
    head = c.width // c.heads
    fan_ins_and_shapes = {
        "query": (c.width, (c.width, c.heads, head)),
        "key": (c.width, (c.width, c.kv_heads, head)),
        "value": (c.width, (c.width, c.kv_heads, head)),
        "out": (c.width, (c.heads, head, c.width)),
        "gate_up": (c.width, (2, c.width, c.hidden)),
        "down": (c.hidden, (c.hidden, c.width)),
    }
    layers = {
        name: jax.random.truncated_normal(jax.random.fold_in(key, number), -2, 2, (c.layers, *shape)) / fan_in**0.5
        for number, (name, (fan_in, shape)) in enumerate(fan_ins_and_shapes.items(), 1)
    }
    layers["norms"] = jnp.ones((c.layers, 2, c.width))
    embed = jax.random.normal(jax.random.fold_in(key, 0), (c.vocab, c.width)) / c.width**0.5
    return {"embed": embed, "layers": layers}


def normalize(x):
    wide = x.astype(jnp.float32)
    return (wide * jax.lax.rsqrt(jnp.mean(wide * wide, -1, keepdims=True) + 1e-6)).astype(x.dtype)


def rope(x):
    """Rotates neighbouring pairs of features."""
    pairs = x.reshape(*x.shape[:-1], -1, 2)
    angle = jnp.outer(jnp.arange(x.shape[1]), 1e4 ** -jnp.linspace(0, 1, pairs.shape[-2], endpoint=False))[:, None]
    cos, sin = jnp.cos(angle).astype(x.dtype), jnp.sin(angle).astype(x.dtype)
    even, odd = pairs[..., 0], pairs[..., 1]
    return jnp.stack([even * cos - odd * sin, odd * cos + even * sin], -1).reshape(x.shape)


def dropout(key, x, rate: float):
    return jnp.where(jax.random.bernoulli(key, 1 - rate, x.shape), x / (1 - rate), 0) if rate else x


def layer(x, weights_and_key, rate: float):
    w, key = weights_and_key
    w = optax.tree.cast(w, x.dtype)
    attention_key, mlp_key = jax.random.split(key)
    h = normalize(x) * w["norms"][0]
    q, k, v = (jnp.einsum("btd,dnh->btnh", h, w[name]) for name in ("query", "key", "value"))
    mixed = jax.nn.dot_product_attention(rope(q), rope(k), v, is_causal=True)
    x += dropout(attention_key, jnp.einsum("btnh,nhd->btd", mixed, w["out"]), rate)
    gate, up = jnp.einsum("btd,gdf->gbtf", normalize(x) * w["norms"][1], w["gate_up"])
    return x + dropout(mlp_key, (jax.nn.gelu(gate) * up) @ w["down"], rate), None


def loss(params, batch, key, c: Config, rate: float):
    embed = params["embed"].astype(c.dtype)
    x = jnp.take(embed, batch["inputs"], axis=0) * c.width**0.5
    x, _ = jax.lax.scan(
        jax.checkpoint(partial(layer, rate=rate)), x, (params["layers"], jax.random.split(key, c.layers))
    )
    log_probs = jax.nn.log_softmax(jnp.einsum("btd,vd->btv", normalize(x), embed).astype(jnp.float32))
    return -jnp.take_along_axis(log_probs, batch["targets"][..., None], -1).mean()


def accumulated_gradient(params, batch, key, c: Config):
    def add_microbatch(total, microbatch_and_key):
        value, grads = jax.value_and_grad(loss)(params, *microbatch_and_key, c, c.dropout)
        return optax.tree.add(total, grads), value

    microbatches = jax.tree.map(lambda a: a.reshape(c.microbatches, -1, c.length), batch)
    keys = jax.random.split(key, c.microbatches)
    total, values = jax.lax.scan(add_microbatch, optax.tree.zeros_like(params), (microbatches, keys))
    return values.mean(), optax.tree.scale(1 / c.microbatches, total)


def build(mesh, size="tiny"):
    c = SIZES[size]
    optimizer = optax.adamw(optax.warmup_cosine_decay_schedule(1e-4, 1e-3, 20, 2000), b2=0.95, eps=1e-6)

    def init(key):
        params_key, rng = jax.random.split(key)
        params = init_params(params_key, c)
        return TrainState(params, optimizer.init(params), rng)

    def step(state, batch):
        rng, key = jax.random.split(state.rng)
        value, grads = accumulated_gradient(state.params, batch, key, c)
        updates, opt = optimizer.update(grads, state.opt, state.params)
        return TrainState(optax.apply_updates(state.params, updates), opt, rng), {"loss": value}

    def evaluate(state, batch):
        return {"perplexity": jnp.exp(loss(state.params, batch, state.rng, c, rate=0))}

    return meshcut.Job(
        mesh=mesh,
        init=init,
        batch=lambda step: synthetic.text((0, step), c.batch, c.length, c.vocab),
        step=step,
        state_rules=STATE_RULES,
        batch_rules={"": P("data")},
        memory_per_device=c.memory,
        evaluate=evaluate,
        eval_batch=lambda number: synthetic.text((1, number), c.batch // c.microbatches, c.length, c.vocab),
    )
