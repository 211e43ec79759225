"""Optional patches to jaxlib's library, each of which rebinds functions that it imports from the C library.

jaxlib has no option for any (native/common/imports.h). A worker runs without a patch that cannot be applied,
for example because the library was renamed, and `MESHCUT_PATCH_XLA=0` switches all off.
"""

import functools
import logging
import os
from collections.abc import Callable

from meshcut import _kernels
from meshcut.jax_compat import LAPACK_LIBRARY, XLA_LIBRARY

logger = logging.getLogger(__name__)


@functools.cache
def install_block_pool() -> bool:
    """Makes XLA allocate large arrays from a pool that reuses their pages, and returns whether that worked.

    Without the pool, the memory bound holds only because every array is unmapped when it is freed. Each step then
    faults its memory in again, which is slower.
    """
    return _apply(_kernels.route_to_pool, "steps will be slower")


@functools.cache
def enlarge_loader_stacks() -> bool:
    """Lets clients that are created later load thousands of kernels, and returns whether that worked."""
    return _apply(_kernels.enlarge_loader_stacks, "a program with over 1,000 kernels may be refused")


def watch_allocations() -> bool:
    """Makes XLA and LAPACK ask native/cpu_kernels/ledger.h for their scratch, and returns whether that worked."""
    consequence = "an overrun will be found only after its step"
    return all(_apply(_kernels.watch_allocations, consequence, library) for library in (XLA_LIBRARY, LAPACK_LIBRARY))


def _apply(patch: Callable[[str], None], consequence: str, library: str = XLA_LIBRARY) -> bool:
    # Going without the patches gains no speed: returning memory after each step cost 3 to 7% of it. So that is off.
    # Choose it only if a new jaxlib misbehaves with them (journal/worker-memory.md, journal/backend-interface.md).
    if os.environ.get("MESHCUT_PATCH_XLA") == "0":
        return False
    try:
        patch(library)
    except RuntimeError as error:
        logger.warning("Meshcut could not patch jaxlib, so %s: %s.", consequence, error)
        return False
    return True
