"""Keeps a run's locks and ports out of processes that the user's code forks, such as a pool that computes rewards.

Those may outlive the run, or the program itself, and would then keep the run from being opened again.
"""

import contextlib
import os
from collections.abc import Iterator

_descriptors: set[int] = set()


@contextlib.contextmanager
def kept_from_forks(descriptor: int) -> Iterator[None]:
    """Runs a block in which a forked child finds /dev/null at this descriptor, which must stay open meanwhile."""
    _descriptors.add(descriptor)
    try:
        yield
    finally:
        _descriptors.discard(descriptor)


def _drop_descriptors() -> None:
    while _descriptors:
        with open(os.devnull) as nowhere:
            os.dup2(nowhere.fileno(), _descriptors.pop(), inheritable=False)


os.register_at_fork(after_in_child=_drop_descriptors)
