"""Holds the rules and decompositions for JAX's primitives. Importing a module registers those that it defines."""

from meshcut.rules.ops import (  # noqa: F401
    convolution,
    cumulative,
    dynamic_slice,
    elementwise,
    fourier,
    gather,
    linalg,
    matmul,
    movement,
    pooling,
    ragged,
    random,
    reduction,
    reshape,
    scatter,
    selection,
    shaping,
    sorting,
    wrappers,
)
