"""The checker's job for loading the network: in every step, each worker sends a block to every other."""

import time
from types import SimpleNamespace

import jax
import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

WORKERS, BLOCK_WORDS = 12, 1 << 18


def build(mesh, pace_s="0.2"):
    def init(key):
        return {"blocks": jax.random.bits(key, (WORKERS, WORKERS, BLOCK_WORDS), jnp.uint32)}

    def batch(number):
        time.sleep(float(pace_s))
        return {"salt": np.random.default_rng(number).integers(0, 2**32, WORKERS, np.uint32)}

    def step(state, batch):
        blocks = jnp.swapaxes(state["blocks"], 0, 1) * jnp.uint32(2654435761) + batch["salt"][:, None, None]
        return {"blocks": blocks}, {"hash": (jnp.sum(blocks) >> 12).astype(jnp.int32)}

    return SimpleNamespace(
        mesh=mesh,
        init=init,
        batch=batch,
        step=step,
        state_rules={"blocks": P("data")},
        batch_rules={"salt": P("data")},
        memory_per_device=256 * 2**20,
        rtol=1e-4,
    )
