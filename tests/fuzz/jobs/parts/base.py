"""The interface of a part, which is one feature of a fuzzed job."""

from dataclasses import dataclass
from random import Random
from typing import Any, ClassVar, Self

import jax
import numpy as np


@dataclass
class Part:
    """A small job with a state, batch and metrics of its own. A fuzzed job runs several side by side."""

    is_large: ClassVar[bool] = False
    """Whether it takes enough memory to break a wrong bound. A job has at most one such part."""
    rounds: ClassVar[bool] = False
    """Whether its floats depend on the order of sums, and so are compared within a tolerance."""

    @classmethod
    def draw(cls, rng: Random, x64: bool) -> Self:
        """Draws the part's parameters."""
        return cls()

    @property
    def changes_program_at(self) -> int | None:
        """The first step for which `jax.jit` would compile another computation. Only such a job may be refused."""
        return None

    def init(self, key: jax.Array) -> Any:
        raise NotImplementedError

    def batch(self, rng: np.random.Generator, n: int) -> Any:
        """Returns the data of batch `n`. Evaluation calls it too, with another generator."""
        return None

    def step(self, state: Any, batch: Any) -> tuple[Any, Any]:
        raise NotImplementedError

    def evaluate(self, state: Any, batch: Any) -> Any:
        return self.step(state, batch)[1]
