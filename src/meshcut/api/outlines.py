"""What two processes compare of the jobs that they have built (see library_settings.py). It needs no JAX."""

from typing import NamedTuple

import numpy as np

TOLERANCE = 1e-5
"""The two may round differently, since their libraries have other numbers of threads."""


class Outline(NamedTuple):
    """What a job computes: a hash of its operations, and samples of its constants and its first batch."""

    operations: str
    samples: list[bytes]
    answers: tuple[tuple["Outline", np.ndarray], ...] = ()
    """The value of each JAX array that the job has read, with the outline of what computes it."""

    def is_like(self, other: "Outline | None") -> bool:
        return other is not None and self.operations == other.operations and all(map(_close, self[1], other[1]))


def _close(one: bytes, other: bytes) -> bool:
    first, second = np.frombuffer(one), np.frombuffer(other)
    margin = TOLERANCE * np.abs(first[np.isfinite(first)]).max(initial=0.0) * bool((first != np.round(first)).any())
    return first.shape == second.shape and np.allclose(first, second, rtol=0, atol=margin, equal_nan=True)
