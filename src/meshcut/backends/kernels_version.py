"""Numbers Meshcut's own arithmetic. Every platform records the number in a run's numerics."""

import contextlib
from collections.abc import Iterator, Mapping
from contextvars import ContextVar

KERNELS_VERSION = "8"
"""Raise this with any change to the passes, the rules, the rewrites, the kernels or XLA's options that changes bits.

A run from before is then resumed only with `--allow-change numerics`. tests/backends/test_cpu_golden_digests.py fails
if the kernels' results change while this does not.
"""
ACCELERATOR_KERNELS_VERSION = f"{KERNELS_VERSION}.1"
"""Raise its last part for a change that leaves the bits on CPUs as they are."""
REVISION = 2
"""Numbers the changes of bits on CPUs that a run may do without. A run keeps its own, and so resumes with no flag.

Revision 1 gives large products of a matrix and a vector to the kernel, sums an image's rows as one, and has other
fusions and layouts. Revision 2 stores a new leaf of the state before the step reads it.
Drop the older code with the next version.
"""
revision: ContextVar[int] = ContextVar("revision", default=REVISION)
"""The revision for which code is being lowered."""


@contextlib.contextmanager
def revision_of(numerics: Mapping[str, str]) -> Iterator[None]:
    """Sets `revision` to a run's."""
    token = revision.set(int(numerics.get("revision", 0)))
    try:
        yield
    finally:
        revision.reset(token)
