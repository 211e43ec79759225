"""Transformers' Llama and its twin in JAX, to compare the plans that the two front ends lead to.

    meshcut plan benchmarks/llama_twins.py --mesh data=64,model=8 --memory 32GB --set size=8b --set framework=torch

Both keep float32 weights, multiply in bfloat16, checkpoint each layer and step AdamW. Only the batch is annotated.
"""

from typing import NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
import optax
from jax.sharding import PartitionSpec as P

import meshcut


class Size(NamedTuple):
    layers: int
    width: int
    heads: int
    shared_heads: int
    hidden: int
    vocab: int
    batch: int
    length: int


SIZES = {
    "small": Size(4, 512, 8, 4, 1792, 8192, 32, 128),
    "135m": Size(30, 576, 9, 3, 1536, 49152, 8, 128),
    "8b": Size(32, 4096, 32, 8, 14336, 128256, 1024, 4096),
    "70b": Size(80, 8192, 64, 8, 28672, 128256, 512, 4096),
}


def build(mesh, size="small", framework="torch", layers=None, narrow=True):
    sizes = SIZES[size]._replace(layers=layers or SIZES[size].layers)

    def batch(step):
        return {"ids": np.random.default_rng(step).integers(0, sizes.vocab, (sizes.batch, sizes.length), np.int32)}

    return {"torch": in_torch, "jax": in_jax}[framework](mesh, sizes, batch, narrow)


def in_torch(mesh, s, batch, narrow):
    import torch
    import transformers

    import meshcut.torch

    def make():
        config = transformers.LlamaConfig(
            vocab_size=s.vocab,
            hidden_size=s.width,
            intermediate_size=s.hidden,
            num_hidden_layers=s.layers,
            num_attention_heads=s.heads,
            num_key_value_heads=s.shared_heads,
            use_cache=False,
        )
        model = transformers.LlamaForCausalLM(config)
        model.gradient_checkpointing_enable({"use_reentrant": False})
        return model, torch.optim.AdamW(model.parameters(), lr=3e-4)

    def step(model, optimizer, batch):
        with torch.autocast("cuda", torch.bfloat16, enabled=narrow):
            loss = model(batch["ids"], labels=batch["ids"]).loss
        loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
        return {"loss": loss.item()}

    return meshcut.torch.job(mesh, make, step, batch, batch_rules={"": P("data")})


def in_jax(mesh, s, batch, narrow):
    optimizer = optax.chain(optax.clip_by_global_norm(1.0), optax.adamw(3e-4))
    dtype, head = jnp.bfloat16 if narrow else jnp.float32, s.width // s.heads
    shapes = {"q": (s.width, s.width), "k": (s.shared_heads * head, s.width), "v": (s.shared_heads * head, s.width)}
    shapes |= {"o": (s.width, s.width), "gate": (s.hidden, s.width), "up": (s.hidden, s.width)}
    shapes |= {"down": (s.width, s.hidden), "norm1": (s.width,), "norm2": (s.width,)}

    def init(key):
        ends = {"embed": (s.vocab, s.width), "unembed": (s.vocab, s.width), "norm": (s.width,)}
        leaves, tree = jax.tree.flatten(ends | {"layers": [shapes] * s.layers}, lambda x: isinstance(x, tuple))
        drawn = [
            jax.random.normal(jax.random.fold_in(key, n), x) / 50 if x[1:] else jnp.ones(x)
            for n, x in enumerate(leaves)
        ]
        params = jax.tree.unflatten(tree, drawn)
        return {"params": params, "opt": optimizer.init(params)}

    def linear(x, weight):
        return jnp.einsum("...i,oi->...o", x.astype(dtype), weight.astype(dtype))

    def norm(x, scale):
        return scale * (x * jax.lax.rsqrt(jnp.mean(x * x, -1, keepdims=True) + 1e-6))

    def rotate(x):
        angle = jnp.arange(s.length)[:, None, None] * 10000.0 ** (-jnp.arange(head // 2) * 2 / head)
        angle, (low, high) = jnp.tile(angle, 2), jnp.split(x, 2, -1)
        return (x * jnp.cos(angle) + jnp.concatenate([-high, low], -1) * jnp.sin(angle)).astype(dtype)

    @jax.checkpoint
    def layer(x, w):
        h = norm(x, w["norm1"])
        q, k, v = (linear(h, w[name]).reshape(*x.shape[:2], -1, head) for name in "qkv")
        x += linear(jax.nn.dot_product_attention(rotate(q), rotate(k), v, is_causal=True).reshape(x.shape), w["o"])
        h = norm(x, w["norm2"])
        return x + linear(jax.nn.silu(linear(h, w["gate"])) * linear(h, w["up"]), w["down"])

    def loss(params, ids):
        x = params["embed"][ids]
        for weights in params["layers"]:
            x = layer(x, weights)
        logits = linear(norm(x, params["norm"]), params["unembed"]).astype(jnp.float32)
        losses = optax.softmax_cross_entropy_with_integer_labels(logits, jnp.roll(ids, -1, 1))
        return losses.mean(where=jnp.arange(s.length) < s.length - 1)

    def step(state, batch):
        value, gradients = jax.value_and_grad(loss)(state["params"], batch["ids"])
        updates, opt = optimizer.update(gradients, state["opt"], state["params"])
        return {"params": optax.apply_updates(state["params"], updates), "opt": opt}, {"loss": value}

    return meshcut.Job(mesh, init, batch, step, batch_rules={"": P("data")})
