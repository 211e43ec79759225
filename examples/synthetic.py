"""Made-up data for the examples, skewed as real data is. Each function is pure, so a replayed step sees the same."""

import numpy as np


def zipf_ids(seed, shape: tuple[int, ...], count: int) -> np.ndarray:
    """Ids below `count`. The n-th is drawn in proportion to about n ** -1.2, ten times as fast as by NumPy's `zipf`."""
    ranks = np.exp(np.minimum(5 * np.random.default_rng(seed).standard_exponential(shape), 40))
    return (ranks.astype(np.int64) % count).astype(np.int32)


def text(seed, batch: int, length: int, vocab: int) -> dict[str, np.ndarray]:
    tokens = zipf_ids(seed, (batch, length + 1), vocab)
    return {"inputs": tokens[:, :-1], "targets": tokens[:, 1:]}


def meshes(axes: str, *shapes: tuple[int, ...]) -> list[dict[str, int]]:
    """meshes("data model", (3, 2)) is [{"data": 3, "model": 2}]. A shorter shape leaves out the last axes."""
    return [dict(zip(axes.split(), shape, strict=False)) for shape in shapes]
