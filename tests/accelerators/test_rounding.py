"""XLA keeps the rounding that a job asks for."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest

from meshcut.backends.accelerator import compiler
from meshcut.hardware.catalogue import TARGETS

pytest.importorskip("jax_cuda12_plugin")


def test_a_cast_to_bfloat16_and_back_is_not_dropped():
    lowered = jax.jit(lambda x: x - x.astype(jnp.bfloat16).astype(np.float32)).lower(np.ones(64, np.float32))
    assert "bf16[64]" in compiler.compile_module(lowered.as_text(), TARGETS["h100"], 1, True).hlo
