"""Chooses which freed blocks glibc gives back to the system at once."""

import contextlib
import ctypes
from collections.abc import Iterator

LARGE_BLOCK_BYTES = 64 << 10
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
_DEFAULT_TRIM_BYTES = 128 << 10


def unmap_when_freed() -> None:
    """Makes glibc give every large block of this process a mapping of its own, which it unmaps when that is freed.

    By default it raises that threshold up to 32 MiB, and each thread then keeps freed blocks that no bound counts.
    """
    _call("mallopt", _M_MMAP_THRESHOLD, LARGE_BLOCK_BYTES)


@contextlib.contextmanager
def reusing_buffers() -> Iterator[None]:
    """Suspends that for blocks under 2 MiB, and afterwards gives them back.

    A download allocates two buffers for each few hundred kB, and faulting their pages in takes 70% of its time.
    """
    _call("mallopt", _M_MMAP_THRESHOLD, 2 << 20)
    _call("mallopt", _M_TRIM_THRESHOLD, 8 << 20)
    try:
        yield
    finally:
        unmap_when_freed()
        _call("mallopt", _M_TRIM_THRESHOLD, _DEFAULT_TRIM_BYTES)
        _call("malloc_trim", 0)


def _call(name: str, *arguments: int) -> None:
    if function := getattr(ctypes.CDLL(None), name, None):  # Other C libraries lack these.
        function(*arguments)
