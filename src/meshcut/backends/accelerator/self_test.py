"""The self-test (backends/self_test.py) as a module for one accelerator."""

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.backends import lowering, self_test
from meshcut.backends.executable import Bundle

FULL_SIZE_BYTES = 32 << 20
SEED = np.zeros((), np.uint32)
"""The module's argument. Without one, the host's compiler could work out the answer in the device's place."""


def is_full_size(bundle: Bundle, platform_name: str) -> bool:
    """Returns whether the large test is run. It needs a real device, and room in the memory bound between two steps."""
    room_bytes = bundle.peak_bytes - sum(leaf.block_bytes for leaf in bundle.functions["step"].outputs)
    return platform_name != "cpu" and room_bytes >= FULL_SIZE_BYTES


def self_test_module(platform_name: str, is_full: bool) -> str:
    """Returns the text of a module that takes `SEED`, and returns the answer."""
    size = self_test.GPU_SIZE if is_full else self_test.CPU_SIZE
    rounds = self_test.GPU_ROUNDS if is_full else self_test.CPU_ROUNDS

    def run(seed: jax.Array) -> jax.Array:
        first = self_test.first_words(jnp, size) + seed
        last = lax.fori_loop(0, rounds, lambda _, words: self_test.next_words(jnp, words), first)
        return jnp.asarray(self_test.answer_of(last))

    return str(lowering.to_stablehlo(jax.jit(run).trace(jax.ShapeDtypeStruct((), SEED.dtype)), platform_name))
