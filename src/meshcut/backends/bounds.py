"""Bounds the memory of a worker that has loaded some functions. Both the compiler and the workers use this."""

import math
from collections.abc import Iterable, Mapping

from meshcut.backends.effects import TEXT_BYTES
from meshcut.backends.executable import (
    EFFECTS,
    Executable,
    Leaf,
    aligned_bytes,
    crowded_bytes,
    is_evaluation,
    is_reported,
    own_name,
)
from meshcut.backends.interface import BuildingBackend, HeldBytes, MemoryBounds
from meshcut.hardware.target import Target
from meshcut.sharding import Mesh

PAGE_BYTES = 4 << 10
"""A file in memory is rounded up to whole pages."""
SLOT_WINDOW_BYTES = 2 << 20
"""How much of its slots a worker has resident at a time (native/slots/slot_file.h)."""
BATCHES_AHEAD = 2
"""How many batches a worker may hold besides the one that it is using."""
SAVE_BUFFER_BYTES = 3 << 19
"""The scratch space and the write buffer that saving a checkpoint needs."""
TOTAL_BYTES = 64
"""What it takes to add up one element of a metric over a data set: totals, weights and temporaries of 64 bits."""


def memory_figures(
    backend: BuildingBackend, executables: Mapping[str, Executable], mesh: Mesh, target: Target, cap_bytes: int | None
) -> MemoryBounds:
    """Returns the bounds of a bundle with these functions."""
    bounds = backend.memory(executables, mesh, target, _held_by_training(executables))
    window_bytes = min(_slots_content_bytes(executables), SLOT_WINDOW_BYTES)
    peak_bytes = bounds.peak_bytes + crowded_bytes(executables, target, cap_bytes)
    return bounds._replace(peak_bytes=peak_bytes, process_bytes=bounds.process_bytes + window_bytes)


def _slots_content_bytes(executables: Mapping[str, Executable]) -> int:
    state = executables["init"].outputs if "step" in executables else ()
    return 2 * sum(aligned_bytes(leaf.block_bytes) for leaf in state)


def slot_bytes(executables: Mapping[str, Executable], target: Target, peak_bytes: int, cap_bytes: int | None) -> int:
    """Returns the memory of a worker's two slots, or 0 if they do not fit beside it. No plan is chosen for their sake.

    An accelerator's slots are on its host, to which the cap does not apply.
    """
    if "step" not in executables:
        return 0
    needed_bytes = _slots_content_bytes(executables) + PAGE_BYTES
    return needed_bytes if target.accelerator or cap_bytes is None or peak_bytes + needed_bytes <= cap_bytes else 0


def _held_by_training(executables: Mapping[str, Executable]) -> HeldBytes:
    """Returns what a worker holds besides a running function: a snapshot, batches made ahead, and metrics."""
    if "step" not in executables:
        return HeldBytes()
    state = executables["init"].outputs
    batches = _worst_shapes({name: _bytes(each.inputs[len(state) :]) for name, each in executables.items()})
    batch_bytes = batches["step"] + max((batches[name] for name in filter(is_evaluation, batches)), default=0)
    has_effects = any(leaf.name.startswith(EFFECTS) for each in executables.values() for leaf in each.outputs)
    report_bytes = _metrics_bytes(executables) + TEXT_BYTES * has_effects
    return HeldBytes(_bytes(state) + SAVE_BUFFER_BYTES, BATCHES_AHEAD * batch_bytes, report_bytes)


def _metrics_bytes(executables: Mapping[str, Executable]) -> int:
    """Returns the size of the message that carries the metrics, and of the step's metrics during an evaluation."""

    def needed_bytes(name: str, executable: Executable) -> int:
        metrics = executable.outputs[executable.donated :]
        if own_name(name) in ("step", "evaluate"):
            return _bytes(leaf for leaf in metrics if is_reported(leaf.name, math.prod(leaf.shape)))
        return TOTAL_BYTES * sum(math.prod(leaf.shape) for leaf in metrics)

    sizes = _worst_shapes({name: needed_bytes(name, each) for name, each in executables.items()})
    evaluations = [size for name, size in sizes.items() if is_evaluation(name)]
    return 2 * sizes["step"] + sum(evaluations) if evaluations else sizes["step"]


def _worst_shapes(sizes: Mapping[str, int]) -> dict[str, int]:
    """Returns each function's largest size, among all the shapes that it is compiled for."""
    worst: dict[str, int] = {}
    for name, size in sizes.items():
        worst[own_name(name)] = max(size, worst.get(own_name(name), 0))
    return worst


def _bytes(leaves: Iterable[Leaf]) -> int:
    return sum(leaf.block_bytes for leaf in leaves)
