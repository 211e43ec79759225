"""A job that is nearly all state, for trying saves of a real size. By default each device holds 430 MB."""

import math

import jax
import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut

LEAVES, COLUMNS = 10, 1000


def build(mesh: dict[str, int], megabytes: str = "430", metric: str = "sum") -> meshcut.Job:
    rows = math.prod(mesh.values()) * int(megabytes) * 10**6 // (LEAVES * COLUMNS * 4)

    def init(key):
        return [jax.random.bits(each, (rows, COLUMNS), jnp.uint32) for each in jax.random.split(key, LEAVES)]

    def batch(step):
        return np.random.default_rng(step).integers(1 << 32, size=COLUMNS, dtype=np.uint32)

    def step(state, batch):
        # Integers, so that one device gives exactly the same answer. Every element changes at every step.
        state = [leaf * 1664525 + batch for leaf in state]
        return state, {"sum": sum(leaf.sum() for leaf in state)} if metric == "sum" else {}

    return meshcut.Job(mesh, init, batch, step, {"": P(tuple(mesh))}, {"": P()})
