"""The self-test (backends/self_test.py) as a module for one accelerator."""

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.backends import lowering, self_test

SEED = np.zeros((), np.uint32)
"""The module's argument. Without one, the host's compiler could work out the answer in the device's place."""


def self_test_module(platform_name: str) -> str:
    """Returns the text of a module that takes `SEED`, and returns the answer."""
    is_stand_in = platform_name == "cpu"
    size = self_test.CPU_SIZE if is_stand_in else self_test.GPU_SIZE
    rounds = self_test.CPU_ROUNDS if is_stand_in else self_test.GPU_ROUNDS

    def run(seed: jax.Array) -> jax.Array:
        first = self_test.first_words(jnp, size) + seed
        last = lax.fori_loop(0, rounds, lambda _, words: self_test.next_words(jnp, words), first)
        return jnp.asarray(self_test.answer_of(last))

    return str(lowering.to_stablehlo(jax.jit(run).trace(jax.ShapeDtypeStruct((), SEED.dtype)), platform_name))
