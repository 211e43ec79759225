"""examples/decoder.py with two more sizes: "small" in bfloat16, and "small" with sequences of 2,048."""

import dataclasses
import sys
from pathlib import Path

import jax.numpy as jnp

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "examples"))

import decoder

SIZES, build = decoder.SIZES, decoder.build
SIZES["bfloat16"] = dataclasses.replace(SIZES["small"], dtype=jnp.bfloat16)
SIZES["long"] = dataclasses.replace(SIZES["small"], batch=4, length=2048, memory=1 << 30)
