"""The options with which XLA compiles for GPUs. They come in three layers, of which a later one wins.

1. `PINNED` makes every run give the same bits.
2. `overlapping()` lets XLA move a loop's collectives into the trip before or after, as in hand-tuned FSDP.
3. The user's own are kept among a bundle's numerics, so they are part of the cache's key and a resume compares them.

XLA's pipeliner rejects some programs, so whoever compiles tries again without the second layer. Pipelining also takes
memory, so the compiler leaves it out before it refuses a step.
"""

import json
import logging
from collections.abc import Callable, Mapping
from importlib import metadata
from typing import Any, TypeVar

from meshcut.errors import BadInput

logger = logging.getLogger(__name__)

XlaOptions = Mapping[str, Any]
T = TypeVar("T")

_DETERMINISM = "xla_gpu_exclude_nondeterministic_ops"
_PREFIX = "option "
_TO_SYNC = "gpu-convert-async-collectives-to-sync"

SCHEDULING: dict[str, Any] = {
    # Before Hopper, XLA overlaps collectives with arithmetic only if it is asked to. Every plan counts on that.
    "xla_gpu_enable_latency_hiding_scheduler": True,
    # A collective that is awaited at once would run on the kernels' stream, beside those that are queued on their own.
    "xla_disable_hlo_passes": _TO_SYNC,
}
PINNED = SCHEDULING | {
    # Atomic additions and autotuning would make two runs differ in their last bits.
    _DETERMINISM: True,
    # Without autotuning XLA guesses tiles for its matmuls, and for some shapes finds none. So cuBLAS runs them.
    "xla_gpu_enable_triton_gemm": False,
    # XLA would join matmuls that share an operand, and copy the other operands for that in every step.
    "xla_gpu_dot_merger_threshold_mb": 0,
    # XLA would take `x.astype(bfloat16).astype(float32)` for `x`, which undoes compensated sums and fake quantisation.
    "xla_allow_excess_precision": False,
    # One worker compiles for all, so it must not wait for the others to take a share of the work.
    "xla_gpu_shard_autotuning": False,
    # Short of memory, XLA would repeat a collective, and no checksum would cover what arrived the second time.
    "xla_disable_hlo_passes": f"rematerialization,{_TO_SYNC}",
    # With JAX 0.11.2, a scanned layer's matmul would run twice if its result is both stacked and used.
    "xla_gpu_enable_dynamic_slice_fusion": False,
}
UNPIPELINED = {"pipelined": "nothing"}
"""Among the numerics of a build, this asks that the second layer be left out."""


def overlapping() -> dict[str, Any]:
    """Returns the options that pipeline collectives and join gathers. JAX 0.11.1 renamed the first three."""
    kinds = ("all_gather", "reduce_scatter", "all_reduce")
    options: dict[str, Any]
    if metadata.version("jaxlib").startswith(("0.10.", "0.11.0")):
        options = {f"xla_gpu_enable_pipelined_{kind}": True for kind in kinds}
    else:
        options = {f"xla_gpu_pipeline_{kind}": "COLLECTIVE_PIPELINING_MODE_ON" for kind in kinds}
    return options | {
        "xla_gpu_enable_all_gather_combine_by_dim": False,
        # A longer gather would hold up the collectives that kernels are waiting for, since they share one stream.
        "xla_gpu_all_gather_combine_threshold_bytes": 128 << 20,
        # Near 76% of the device's memory, XLA would make most collectives synchronous, to save a few percent of it.
        # The search keeps a plan under the cap, so XLA's own limit is put out of reach.
        "xla_gpu_memory_limit_slop_factor": 1000,
    }


def overlapped_if_possible(
    compile_with: Callable[[XlaOptions], T],
    base: XlaOptions,
    own: XlaOptions,
    numerics: Mapping[str, str],
    is_rejection: Callable[[Exception], bool],
) -> tuple[T, bool]:
    """Compiles with the options that overlap or, if XLA rejects that, without. Also returns whether they were used."""
    if UNPIPELINED.items() <= numerics.items():
        return compile_with({**base, **own}), False
    try:
        return compile_with({**base, **overlapping(), **own}), True
    except Exception as error:
        if not is_rejection(error):
            raise
        reason = str(error)[:300]
    result = compile_with({**base, **own})
    logger.warning("XLA cannot pipeline this program's collectives, so it may wait longer for them: %s", reason)
    return result, False


def as_numerics(own: XlaOptions) -> dict[str, str]:
    """Returns the user's options as entries of a bundle's numerics."""
    if own.get(_DETERMINISM, True) is not True:
        raise BadInput(f"Without {_DETERMINISM}, a step that is repeated could give other bits. Leave that option out.")
    return {_PREFIX + name: json.dumps(value) for name, value in sorted(own.items())}


def without_options(numerics: Mapping[str, str]) -> dict[str, str]:
    """Returns the other entries. Some options run programs or write files, so a run's log may not supply any."""
    return {key: value for key, value in numerics.items() if not key.startswith(_PREFIX)}


def among(numerics: Mapping[str, str]) -> dict[str, Any]:
    """Returns the options that `as_numerics` was given."""
    return {key.removeprefix(_PREFIX): json.loads(value) for key, value in numerics.items() if key.startswith(_PREFIX)}
