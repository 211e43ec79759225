"""What two processes compare of the jobs that they have built (see library_settings.py). It needs no JAX."""

from typing import NamedTuple

import numpy as np

TOLERANCE = 1e-5
"""The two may round differently, since their libraries have other numbers of threads."""


class Build(NamedTuple):
    """What each of them is to build."""

    arguments: bytes
    """A pickle of the arguments of `load_job`."""
    shared: list[str]
    """The job's modules that the caller has imported."""
    has_job_module: bool
    """Whether it has imported the job's file too."""
    steps: int
    batches: int | None = None
    """The number of late batches to make. By default, as many as there is time for."""


class Outline(NamedTuple):
    """What a job computes: a hash of its operations, and samples of its constants and its batches."""

    operations: str
    samples: list[bytes]
    answers: tuple[tuple["Outline", np.ndarray], ...] = ()
    """The value of each JAX array that the job has read, with the outline of what computes it."""
    batches: int | None = None
    """The number of late batches that it covers."""

    def is_like(self, other: "Outline | None") -> bool:
        return other is not None and self.operations == other.operations and all(map(_close, self[1], other[1]))


def _close(one: bytes, other: bytes) -> bool:
    first, second = np.frombuffer(one), np.frombuffer(other)
    margin = TOLERANCE * np.abs(first[np.isfinite(first)]).max(initial=0.0) * bool((first != np.round(first)).any())
    return first.shape == second.shape and np.allclose(first, second, rtol=0, atol=margin, equal_nan=True)
