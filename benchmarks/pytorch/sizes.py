"""The sizes of Llama 3, for llama.py and its twin in JAX."""

from typing import NamedTuple

import numpy as np


class Size(NamedTuple):
    layers: int
    width: int
    heads: int
    hidden: int
    kv_heads: int = 8
    vocab: int = 128256
    batch: int = 1024
    length: int = 4096

    def tokens(self, step: int) -> np.ndarray:
        return np.random.default_rng(step).integers(0, self.vocab, (self.batch, self.length), np.int32)


SIZES = {
    "tiny": Size(4, 64, 8, 128, 2, 256, 8, 32),
    "8B": Size(32, 4096, 32, 14336),
    "70B": Size(80, 8192, 64, 28672),
}
