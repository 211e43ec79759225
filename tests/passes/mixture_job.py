"""A dropless mixture whose experts far outweigh its tokens. Its steps are routed evenly, unevenly, and all one way."""

import jax
import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut

EXPERTS, WIDTH, HIDDEN, TOKENS = 7, 512, 1024, 180
FAVOURS = np.float32([[0] * EXPERTS, [0.2, -1, 0.1, 0, -1, 0, 0], [0, 0, 0, 0, 1, 2, 0]])


def loss(w, batch):
    x = batch["x"]
    gates, chosen = jax.lax.top_k(jax.nn.sigmoid(x @ w["router"]) + batch["favour"], 2)
    order, sizes = jnp.argsort(chosen.ravel()), jnp.bincount(chosen.ravel(), length=EXPERTS)
    results = jax.lax.ragged_dot(jnp.tanh(jax.lax.ragged_dot(x[order // 2], w["up"], sizes)), w["down"], sizes)
    mixed = jnp.zeros_like(x).at[order // 2].add(results * gates.ravel()[order, None])
    return jnp.mean((mixed - jnp.sin(x)) ** 2), sizes


def build(mesh):
    def init(key):
        shapes = {"router": (WIDTH, EXPERTS), "up": (EXPERTS, WIDTH, HIDDEN), "down": (EXPERTS, HIDDEN, WIDTH)}
        return {name: jax.random.normal(key, shape) * shape[-2] ** -0.5 for name, shape in shapes.items()}

    def batch(step):
        x = np.random.default_rng(step).standard_normal((TOKENS, WIDTH), np.float32)
        return {"x": x, "favour": np.tile(FAVOURS[step % len(FAVOURS)], (TOKENS, 1))}

    def step(w, batch):
        (value, sizes), grads = jax.value_and_grad(loss, has_aux=True)(w, batch)
        return jax.tree.map(jnp.subtract, w, grads), {"loss": value, "busiest": sizes.max()}

    return meshcut.Job(mesh, init, batch, step, {"up|down": P("data", None, None)}, {"": P("data")})
