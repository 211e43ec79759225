"""A long-context language model in Equinox, trained with Lion. The sequence is split across devices.

A token attends to its own block, the block before, and one pooled summary of each earlier block.
So a device needs a halo from its neighbour and the summaries from everyone, but never the whole sequence.
"""

from dataclasses import dataclass

import equinox as eqx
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
    vocab: int
    batch: int
    length: int
    block: int
    dtype: type = jnp.float32
    memory: int | None = None


SIZES = {
    "tiny": Config(2, 24, 3, 67, 3, 88, 8),
    "small": Config(4, 256, 4, 256, 4, 4096, 64),
    "full": Config(24, 2048, 16, 256, 8, 524288, 512, jnp.bfloat16, memory=32 * 10**9),
}

MESHES = {
    "tiny": synthetic.meshes("data sequence spare", (1, 4), (2, 3), (1, 7), (2, 2, 2)),
    "small": synthetic.meshes("data sequence", (4, 4)),
    "full": synthetic.meshes("data sequence", (8, 64)),
}


def with_context(blocks):
    """[blocks, block, ...] -> for each block: the block before, itself, and the summaries of all blocks."""
    before = jnp.concatenate([jnp.zeros_like(blocks[:1]), blocks[:-1]])
    return jnp.concatenate([before, blocks], axis=1), blocks.mean(axis=1)


def attend(q, k, v):
    blocks, block, _, head = q.shape
    (near_k, far_k), (near_v, far_v) = with_context(k), with_context(v)
    number = jnp.arange(blocks)[:, None, None, None]
    offset = jnp.arange(-block, block)
    distance = jnp.arange(block)[:, None] - offset
    near = jnp.einsum("nqhd,nkhd->nhqk", q, near_k) * head**-0.5 - (distance / block).astype(q.dtype)
    near = jnp.where((distance >= 0) & (number * block + offset >= 0), near, -1e4)
    far = jnp.where(jnp.arange(blocks) < number, jnp.einsum("nqhd,mhd->nhqm", q, far_k) * head**-0.5, -1e4)
    near, far = jnp.split(jax.nn.softmax(jnp.concatenate([near, far], -1)), [2 * block], -1)
    return jnp.einsum("nhqk,nkhd->nqhd", near, near_v) + jnp.einsum("nhqm,mhd->nqhd", far, far_v)


class Layer(eqx.Module):
    attention_norm: eqx.nn.RMSNorm
    qkv: eqx.nn.Linear
    out: eqx.nn.Linear
    mlp_norm: eqx.nn.RMSNorm
    up: eqx.nn.Linear
    down: eqx.nn.Linear
    c: Config = eqx.field(static=True)

    def __init__(self, c: Config, key):
        keys = jax.random.split(key, 4)
        self.attention_norm = eqx.nn.RMSNorm(c.width, use_bias=False)
        self.qkv = eqx.nn.Linear(c.width, 3 * c.width, use_bias=False, key=keys[0])
        self.out = eqx.nn.Linear(c.width, c.width, use_bias=False, key=keys[1])
        self.mlp_norm = eqx.nn.RMSNorm(c.width, use_bias=False)
        self.up = eqx.nn.Linear(c.width, 4 * c.width, key=keys[2])
        self.down = eqx.nn.Linear(4 * c.width, c.width, key=keys[3])
        self.c = c

    def __call__(self, x):
        c = self.c
        qkv = jax.vmap(self.qkv)(jax.vmap(self.attention_norm)(x))
        q, k, v = jnp.unstack(qkv.reshape(-1, c.block, c.heads, 3, c.width // c.heads), axis=3)
        x += jax.vmap(self.out)(attend(q, k, v).reshape(x.shape))
        return x + jax.vmap(lambda token: self.down(jax.nn.gelu(self.up(self.mlp_norm(token)))))(x)


class Model(eqx.Module):
    embed: eqx.nn.Embedding
    layers: Layer
    head: eqx.nn.Linear

    def __init__(self, c: Config, key):
        embed_key, layers_key, head_key = jax.random.split(key, 3)
        self.embed = eqx.nn.Embedding(c.vocab, c.width, key=embed_key)
        self.layers = eqx.filter_vmap(lambda key: Layer(c, key))(jax.random.split(layers_key, c.layers))
        self.head = eqx.nn.Linear(c.width, c.vocab, key=head_key)

    def __call__(self, tokens):
        apply_layer = jax.checkpoint(lambda x, layer: (layer(x), None))
        x, _ = jax.lax.scan(apply_layer, jax.vmap(self.embed)(tokens), self.layers)
        return jax.vmap(self.head)(x)


def build(mesh, size="tiny"):
    c = SIZES[size]
    optimizer = optax.lion(1e-4, weight_decay=0.1)

    def init(key):
        model = Model(c, key)
        return {"model": model, "opt": optimizer.init(model)}

    def loss(model, batch):
        logits = jax.vmap(optax.tree.cast(model, c.dtype))(batch["inputs"])
        return optax.softmax_cross_entropy_with_integer_labels(logits.astype(jnp.float32), batch["targets"]).mean()

    def step(state, batch):
        value, grads = eqx.filter_value_and_grad(loss)(state["model"], batch)
        updates, opt = optimizer.update(grads, state["opt"], state["model"])
        return {"model": eqx.apply_updates(state["model"], updates), "opt": opt}, {"loss": value}

    return meshcut.Job(
        mesh=mesh,
        init=init,
        batch=lambda step: synthetic.text(step, c.batch, c.length, c.vocab),
        step=step,
        state_rules={r"^model/layers/(qkv|out|up|down)/weight$": P(None, "sequence", "data")},
        batch_rules={"": P("data", "sequence")},
        memory_per_device=c.memory,
    )
