"""Translates ATen's operators to JAX, one family to a file. Importing this package registers them all.

An operator needs a translation only if PyTorch has no decomposition of it, or has one that would make a poor graph.
Views need none (see views.py).
"""

from meshcut.frontend.torch.operators import (
    attention,
    convolution,
    creation,
    grids,
    indexing,
    linalg,
    losses,
    matmul,
    movement,
    normalization,
    pointwise,
    pooling,
    random,
    recurrent,
    reductions,
    resampling,
)

__all__ = [
    "attention",
    "convolution",
    "creation",
    "grids",
    "indexing",
    "linalg",
    "losses",
    "matmul",
    "movement",
    "normalization",
    "pointwise",
    "pooling",
    "random",
    "recurrent",
    "reductions",
    "resampling",
]
