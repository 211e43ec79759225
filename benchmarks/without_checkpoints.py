"""One of the examples, as its author would first have written it: with no `jax.checkpoint`.

    meshcut plan benchmarks/without_checkpoints.py --set example=moe --set size=full --mesh data=4,expert=64,model=2

For the decoders, `length` changes the length of the sequences, and keeps the number of tokens in a step.
"""

import dataclasses
import importlib
import sys
from pathlib import Path

import flax.linen as nn
import jax
from flax import nnx

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "examples"))


def build(mesh, example="decoder", size="full", length=""):
    # The examples call these while they are traced, which is after `build` has returned, so they stay replaced.
    jax.checkpoint = nn.remat = nnx.remat = lambda function, **options: function
    if length:
        sizes = importlib.import_module("decoder").SIZES
        rows = sizes[size].batch * sizes[size].length // int(length)
        sizes[size] = dataclasses.replace(sizes[size], length=int(length), batch=rows)
    return importlib.import_module(example).build(mesh=mesh, size=size)
