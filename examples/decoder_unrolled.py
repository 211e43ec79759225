"""decoder.py with a Python loop over separate layers instead of a scan over stacked ones: the same model and sizes."""

import dataclasses

import decoder
import jax
import jax.numpy as jnp
import optax
from jax.sharding import PartitionSpec as P

MESHES = decoder.MESHES

STATE_RULES = {
    r"^params/embed$": P("model", "data"),
    r"^params/unembed$": P("data", "model"),
    r"^params/blocks/\d+/(wq|wk|wv)$": P("data", "model", None),
    r"^params/blocks/\d+/wo$": P("model", None, "data"),
    r"^params/blocks/\d+/(gate|up)$": P("data", "model"),
    r"^params/blocks/\d+/down$": P("model", "data"),
}


def init_params(key, c: decoder.Config):
    params = decoder.init_params(key, c)
    blocks = [{name: stack[layer] for name, stack in params["blocks"].items()} for layer in range(c.layers)]
    return params | {"blocks": blocks}


def loss(params, batch, c: decoder.Config):
    x = params["embed"].astype(c.dtype)[batch["inputs"]]
    for weights in params["blocks"]:
        x, _ = jax.checkpoint(decoder.block)(x, weights)
    logits = decoder.rms_norm(x, params["final_norm"].astype(c.dtype)) @ params["unembed"].astype(c.dtype)
    return optax.softmax_cross_entropy_with_integer_labels(logits.astype(jnp.float32), batch["targets"]).mean()


def build(mesh, size="tiny"):
    c = decoder.SIZES[size]
    optimizer = optax.chain(optax.clip_by_global_norm(1.0), optax.adamw(3e-4, eps=1e-6))

    def init(key):
        params = init_params(key, c)
        return {"params": params, "opt": optimizer.init(params), "tokens": jnp.zeros((), jnp.uint32)}

    def step(state, batch):
        value, grads = jax.value_and_grad(loss)(state["params"], batch, c)
        updates, opt = optimizer.update(grads, state["opt"], state["params"])
        params = optax.apply_updates(state["params"], updates)
        tokens = state["tokens"] + jnp.sum(batch["targets"] > 0, dtype=jnp.uint32)
        metrics = {"loss": value, "grad_norm": optax.tree.norm(grads)}
        return {"params": params, "opt": opt, "tokens": tokens}, metrics

    return dataclasses.replace(decoder.build(size, mesh), init=init, step=step, state_rules=STATE_RULES)
