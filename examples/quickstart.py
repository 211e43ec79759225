"""meshcut train examples/quickstart.py --mesh data=2,model=2 --steps 100 --run-dir runs/quickstart"""

import jax
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut


def init(key):
    up, down = jax.random.split(key)
    return {"up": jax.random.normal(up, (16, 256)) / 4, "down": jax.random.normal(down, (256, 16)) / 16}


def batch(step):
    x = np.random.default_rng(step).standard_normal((128, 16), np.float32)
    return {"x": x, "y": np.sin(x)}


def step(weights, batch):
    def loss(w):
        return ((jax.nn.gelu(batch["x"] @ w["up"]) @ w["down"] - batch["y"]) ** 2).mean()

    value, grads = jax.value_and_grad(loss)(weights)
    return jax.tree.map(lambda w, g: w - 0.2 * g, weights, grads), {"loss": value}


def build(mesh):
    return meshcut.Job(mesh, init, batch, step, state_rules={"up": P(None, "model")}, batch_rules={"": P("data")})
