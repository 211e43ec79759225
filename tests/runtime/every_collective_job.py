"""A job whose step needs each kind of collective, on integers, so that one wrong element never heals."""

import jax
import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut

SIDE = 96
SHARDINGS = [P("model", "data"), P(None, ("data", "model")), P(("data", "model")), P(("model", "data")), P()]


def build(mesh):
    def step(state, batch):
        x = state["x"]
        x += x.sum()
        for sharding in SHARDINGS:
            x = meshcut.constrain(x * 3 + (x >> 7) + batch["salt"], sharding)
        terms = state["terms"] * 5 + batch["salt"]
        return {"x": x, "terms": terms, "sums": state["sums"] * 3 + terms.sum(axis=0)}, {}

    def init(key):
        shapes = {"x": (SIDE, SIDE), "terms": (SIDE, 600), "sums": (600,)}
        return {name: jax.random.bits(key, shape, jnp.uint32) for name, shape in shapes.items()}

    rules = {"x|terms": P("data", "model"), "sums": P(("model", "data"))}
    return meshcut.Job(mesh, init, lambda n: {"salt": np.uint32(n)}, step, state_rules=rules)
