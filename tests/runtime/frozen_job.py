"""A small counter on 8 MB of frozen integers, which are split unevenly."""

import os
import time

import jax
import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

import meshcut


def init(key):
    return {"frozen": jax.random.bits(key, (2000, 1001)), "sum": jnp.zeros(1001, jnp.uint32)}


def step(state, row):
    return state | {"sum": state["sum"] + state["frozen"][row]}, {}


def assert_is_state_after(steps, arrays):
    frozen = np.asarray(init(jax.random.key(0))["frozen"])
    assert np.array_equal(arrays["frozen"], frozen) and np.array_equal(arrays["sum"], frozen[:steps].sum(0, np.uint32))


def build(mesh, slow_until=""):
    def batch(index):
        time.sleep(0.1 * bool(slow_until and not os.path.exists(slow_until)))
        return np.int32(index)

    return meshcut.Job(mesh, init, batch, step, {"frozen": P(None, "model")})
