"""The layer of experts.py as a job file, with a step of gradient descent."""

import jax
import jax.numpy as jnp
import numpy as np

import meshcut

TOKENS, WIDTH, HIDDEN, EXPERTS, CHOICES = 16384, 2048, 1024, 64, 8
SHAPES = [
    (TOKENS, WIDTH),
    (WIDTH, EXPERTS),
    (EXPERTS, WIDTH, HIDDEN),
    (EXPERTS, WIDTH, HIDDEN),
    (EXPERTS, HIDDEN, WIDTH),
]


def loss(arrays):
    x, router, gate, up, down = arrays
    shares, chosen = jax.lax.top_k(jax.nn.sigmoid(jnp.dot(x, router, preferred_element_type=jnp.float32)), CHOICES)
    order, sizes = jnp.argsort(chosen.ravel()), jnp.bincount(chosen.ravel(), length=EXPERTS)
    rows, grouped = x[order // CHOICES], lambda a, w: jax.lax.ragged_dot(a, w, sizes)
    made = grouped(jax.nn.silu(grouped(rows, gate)) * grouped(rows, up), down)[jnp.argsort(order)]
    return jnp.square(
        (shares.astype(x.dtype)[..., None] * made.reshape(TOKENS, CHOICES, -1)).sum(1).astype(jnp.float32)
    ).sum()


def build(mesh):
    def init(key):
        scales = [1, *(shape[-2] ** -0.5 for shape in SHAPES[1:])]
        return [
            scale * jax.random.normal(each, shape, jnp.bfloat16)
            for each, shape, scale in zip(jax.random.split(key, 5), SHAPES, scales)
        ]

    def step(state, _):
        value, gradients = jax.value_and_grad(loss)(state)
        return [each - 1e-6 * gradient for each, gradient in zip(state, gradients)], {"loss": value}

    return meshcut.Job(mesh=mesh, init=init, batch=lambda step: np.zeros(1, np.float32), step=step)
