"""SubAxes that are large enough to exceed a wrong memory bound, whose slack for an idle worker is about 30 MB."""

from dataclasses import dataclass
from random import Random

import jax.numpy as jnp
import numpy as np

from tests.fuzz.jobs import values
from tests.fuzz.jobs.parts.base import Part
from tests.fuzz.jobs.parts.contract import ClosedOver

COLUMNS = 1000


def _rows_for(megabytes: int, dtype: str) -> int:
    return megabytes * 10**6 // (COLUMNS * np.dtype(dtype).itemsize) + 1


@dataclass
class LargeArray(Part):
    """An array of 50 MB or more, in the state or in the batch."""

    is_large = True
    dtype: str
    rows: int
    use: str

    @classmethod
    def draw(cls, rng: Random, x64: bool):
        dtype, use = values.draw_dtype(rng, x64), rng.choice(("frozen", "updated", "batch"))
        return cls(dtype, _rows_for(50 if use == "batch" else rng.choice((60, 120)), dtype), use)

    def init(self, key):
        row = values.traced_array(key, (COLUMNS,), self.dtype)
        return row if self.use == "batch" else jnp.broadcast_to(row, (self.rows, COLUMNS))

    def batch(self, rng, n):
        row = values.host_array(rng, (COLUMNS,), self.dtype)
        return np.tile(row, (self.rows, 1)) if self.use == "batch" else row

    def step(self, state, batch):
        if self.use == "frozen":
            return state, {}
        if self.use == "batch":
            return jnp.flip(batch, 1)[-1], {}
        return jnp.where(jnp.arange(self.rows)[:, None] % 3 == 0, batch, jnp.roll(state, 1, 0)), {}


@dataclass
class LargeClosedOver(ClosedOver):
    """A closed-over table of 30 MB or more, of which a worker has several copies while it loads the program."""

    is_large = True

    @classmethod
    def draw(cls, rng: Random, x64: bool):
        dtype, use = values.draw_dtype(rng, x64), rng.choice(("row", "whole", "init"))
        return cls(dtype, _rows_for(rng.choice((30, 60)), dtype), COLUMNS, rng.random() < 0.5, use)


@dataclass
class LargeMetrics(Part):
    """Metrics with a million numbers or more, in many histograms or in one array."""

    is_large = True
    count: int
    shape: tuple[int, ...]

    @classmethod
    def draw(cls, rng: Random, x64: bool):
        return cls(*rng.choice(((100, (16384,)), (60, (16000, 1)), (300, (64, 64)), (1, (3000, 3000)))))

    def init(self, key):
        return values.traced_array(key, self.shape, "float32")

    def batch(self, rng, n):
        return np.float32(rng.integers(9))

    def step(self, state, batch):
        return state + batch, {f"histogram{index}": state + index for index in range(self.count)}


@dataclass
class ManyLeaves(Part):
    """Hundreds of leaves. Where their sizes differ, so do their kernels."""

    is_large = True
    count: int
    size_step: int

    @classmethod
    def draw(cls, rng: Random, x64: bool):
        return cls(rng.choice((100, 100, 300, 300, 1100)), rng.choice((0, 74)))

    def init(self, key):
        return [jnp.full(4000 + self.size_step * index, index, jnp.float32) for index in range(self.count)]

    def batch(self, rng, n):
        return np.float32(rng.integers(9))

    def step(self, state, batch):
        return [leaf * 2 + batch for leaf in state], {"firsts": [leaf[0] for leaf in state[::10]]}
