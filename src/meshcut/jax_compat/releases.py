"""Which releases of JAX are tested, and how their jaxlib and XLA behave differently."""

import logging
from functools import cache
from typing import Any

import jax

logger = logging.getLogger(__name__)

OLDEST_TESTED, NEWEST_TESTED = (0, 10, 2), (0, 12, 2)
"""The releases in constraints.txt and constraints-newest.txt. Those in between are supported too."""

SORTS_IN_PLACE = jax.__version_info__ < (0, 11)
"""Whether an unstable sort on CPUs needs no scratch. jaxlib 0.12 first copies each line that it sorts."""

XLA_LIBRARY = "libjax_common.so"
"""The file of jaxlib's in which Meshcut rebinds some imports (native/common/imports.h)."""
LAPACK_LIBRARY = "cpu/_lapack.so"
"""The one that allocates LAPACK's workspaces."""


def is_tested(version: tuple[int, ...] = jax.__version_info__) -> bool:
    """Tells whether a release of JAX, by default the installed one, is in the range that the tests cover."""
    return OLDEST_TESTED <= version[:3] <= NEWEST_TESTED


@cache
def warn_if_untested(version: tuple[int, ...] = jax.__version_info__) -> None:
    """Logs a warning, once in a process, if the installed JAX is outside the range that the tests cover."""
    if not is_tested(version):
        installed, oldest, newest = (".".join(map(str, each)) for each in (version, OLDEST_TESTED, NEWEST_TESTED))
        logger.warning(
            f"Meshcut is tested with JAX {oldest} to {newest}, and this is JAX {installed}. "
            f"Run `meshcut check` on your job before you trust it, or install 'jax>={oldest},<={newest}'."
        )


LOADER_OVERFLOWS_ITS_STACK = jax.__version_info__ < (0, 12)
"""Whether XLA's CPU loader can crash on a program with over a thousand kernels."""

CRASHES_ON_EMPTY_OPERANDS = jax.__version_info__[:3] == (0, 11, 2)
"""Whether XLA crashes while it compiles a `shard_map` that reads an argument or a constant with no elements."""

INLINE_WHEN_TRACED: Any = vars(jax)["Inline"].JAX_EARLY if "Inline" in vars(jax) else True
"""The `inline` for which `jax.jit` leaves no call in a jaxpr. In later releases, True waits until it is compiled."""

HAS_LARGER_IMPORTS = jax.__version_info__ >= (0, 11)
"""Whether JAX comes with ml_dtypes 0.7 and a later Python, which together hold about 12 MB more once imported."""

STORES_SLICES_OF_CONSTANTS = jax.__version_info__ >= (0, 11, 1)
"""Whether XLA keeps a device's slice of a closed-over array as a temporary, instead of fusing it into its user."""

NEEDS_CUDNN_TO_COMPILE = jax.__version_info__ >= (0, 12)
"""Whether XLA refuses a call of cuDNN's attention if it has neither a GPU nor that library."""

PASSES_LOSE_ALIASES = jax.__version_info__ < (0, 11, 2)
"""Whether XLA forgets which results overwrite which arguments, when a pass of ours returns a module."""

KEEPS_NANS = {"xla_cpu_experimental_ynn_fusion_type": ""}
"""Compiler options that switch off YNNPACK, whose `max` and `min` of 4,096 or more elements ignore NaNs."""
