"""The tiny decoder with two sequences for each machine, and one more leaf, which hashes all the tokens so far.

The weights are 64 wide, so only 64 machines hold any. With that leaf, every worker has a shard to save and to restore.
"""

import dataclasses
import sys
from pathlib import Path

import jax.numpy as jnp
from jax.sharding import PartitionSpec as P

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

import scaled_decoder


def build(mesh):
    decoder = scaled_decoder.build(mesh, size="tiny", sequences_per_machine="2")

    def init(key):
        return decoder.init(key) | {"seen": jnp.zeros(decoder.batch(0)["inputs"].shape, jnp.int32)}

    def step(state, batch):
        stepped, metrics = decoder.step(state, batch)
        return stepped | {"seen": 31 * state["seen"] + batch["inputs"]}, metrics

    rules = {"^seen$": P("data", "model"), **decoder.state_rules}
    return dataclasses.replace(decoder, init=init, step=step, state_rules=rules)
