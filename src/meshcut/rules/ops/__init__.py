"""One small rule for each operation. Importing a family registers its rules."""

from meshcut.rules.ops import (  # noqa: F401
    contraction,
    convolution,
    cumulative,
    dynamic,
    elementwise,
    fourier,
    gather,
    linalg,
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
