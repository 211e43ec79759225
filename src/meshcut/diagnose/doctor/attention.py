"""The part of the doctor's job that runs the device's attention kernel, forward and backward, with each kind of mask.

It is plain code, which the compiler fuses as it would a user's. One CPU device runs it as written, for comparison.
"""

from functools import partial

import jax
import jax.numpy as jnp
import numpy as np
from jax.sharding import PartitionSpec as P

from meshcut.diagnose.calibration.probes import AXES
from meshcut.ir import constrain

MASKS = ("causal", "windowed", "packed and padded")
LENGTH, WINDOW, FEATURES = 128, 24, 32
ROWS = slice(0, LENGTH, 9)
"""The positions whose results are reported."""
TOLERANCE = 0.04
"""The error that bfloat16 may cause, relative to the largest element."""


def inputs(rng: np.random.Generator) -> np.ndarray:
    """Returns for each mask two heads of queries, one of keys, one of values, and two of the result's gradient."""
    return rng.standard_normal((len(MASKS), LENGTH, 6, FEATURES), np.float32)


def samples(drawn: jax.Array, devices: int) -> jax.Array:
    """Gives every device the same inputs, and returns the least and the greatest of what they get for some elements."""
    behind = jnp.arange(LENGTH)[:, None] - jnp.arange(LENGTH)
    documents = jnp.cumsum(drawn[0, :, 0, 0] > 1.8)
    masks = behind >= 0, (behind >= 0) & (behind < WINDOW), (documents[:, None] == documents) & (documents > 0)

    def results(mask: jax.Array, heads: jax.Array) -> jax.Array:
        copies = constrain(jnp.broadcast_to(heads.astype(jnp.bfloat16), (devices, *heads.shape)), P(AXES))
        q, k, v, dout = jnp.split(copies, [2, 3, 4], 2)
        out, pull_back = jax.vjp(partial(jax.nn.dot_product_attention, mask=mask), q, k, v)
        return jnp.stack([constrain(each, P(AXES))[:, ROWS, -1, 0] for each in (out, *pull_back(dout))], 1)

    found = jnp.stack(list(map(results, masks, drawn)), 1).astype(np.float32)
    return jnp.stack([found.min(0), found.max(0)], -1)


def errors(got: object, wanted: object) -> dict[str, float]:
    """Returns for each mask the largest relative difference between two results of `samples`."""
    ours, theirs = np.asarray(got, np.float64), np.asarray(wanted, np.float64)
    relative = abs(ours - theirs).max((2, 3)) / abs(theirs).max((2, 3))
    return dict(zip(MASKS, map(float, relative.max(1)), strict=True))
