"""The step of llama.py as one would write it in JAX: scanned layers, with the dtypes that autocast gives."""

import jax
import jax.numpy as jnp
import optax
from jax.sharding import PartitionSpec as P
from sizes import SIZES

import meshcut


def norm(x, scale):
    return x * jax.lax.rsqrt(jnp.mean(x * x, -1, keepdims=True) + 1e-6) * scale


def linear(x, weight):
    return x.astype(jnp.bfloat16) @ weight.astype(jnp.bfloat16)


def rotate(x):
    half = x.shape[-1] // 2
    angle = jnp.arange(x.shape[1])[:, None, None] * 10000.0 ** (-jnp.arange(half) / half)
    low, high, cos, sin = x[..., :half], x[..., half:], jnp.cos(angle), jnp.sin(angle)
    return jnp.concatenate([low * cos - high * sin, high * cos + low * sin], -1).astype(x.dtype)


def build(mesh, size="8B"):
    c = SIZES[size]
    head, optimizer = c.width // c.heads, optax.chain(optax.clip_by_global_norm(1.0), optax.adamw(3e-4))

    def block(x, w):
        h = norm(x, w["attn_norm"])
        q, k, v = (linear(h, w[name]).reshape(*x.shape[:2], -1, head) for name in "qkv")
        mixed = jax.nn.dot_product_attention(rotate(q), rotate(k), v, is_causal=True)
        x = x + linear(mixed.reshape(x.shape), w["o"])
        h = norm(x, w["mlp_norm"])
        return x + linear(jax.nn.silu(linear(h, w["gate"])) * linear(h, w["up"]), w["down"]), None

    def loss(params, ids):
        x, _ = jax.lax.scan(jax.checkpoint(block), params["embed"][ids], params["blocks"])
        logits = linear(norm(x, params["norm"]), params["head"]).astype(jnp.float32)
        losses = optax.softmax_cross_entropy_with_integer_labels(logits, jnp.roll(ids, -1, 1))
        return losses[:, :-1].mean()

    def init(key):
        keys = iter(jax.random.split(key, 9))

        def normal(*shape):
            return 0.02 * jax.random.normal(next(keys), shape)

        outputs = {"q": c.width, "o": c.width, "k": c.kv_heads * head, "v": c.kv_heads * head}
        blocks = {
            name: normal(c.layers, c.width, n) for name, n in (outputs | {"gate": c.hidden, "up": c.hidden}).items()
        }
        blocks["down"] = normal(c.layers, c.hidden, c.width)
        blocks |= {name: jnp.ones((c.layers, c.width)) for name in ("attn_norm", "mlp_norm")}
        params = {"embed": normal(c.vocab, c.width), "blocks": blocks, "head": normal(c.width, c.vocab)}
        params["norm"] = jnp.ones(c.width)
        return {"params": params, "opt": optimizer.init(params)}

    def step(state, ids):
        value, grads = jax.value_and_grad(loss)(state["params"], ids)
        updates, opt = optimizer.update(grads, state["opt"], state["params"])
        return {"params": optax.apply_updates(state["params"], updates), "opt": opt}, {"loss": value}

    return meshcut.Job(mesh, init, c.tokens, step, batch_rules={"": P("data")})
