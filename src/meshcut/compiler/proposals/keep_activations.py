"""Decides which recomputed activations are worth keeping in the memory that a plan leaves free."""

from collections.abc import Iterator

from meshcut.compiler.variant import Variant
from meshcut.passes import KeepActivations
from meshcut.passes.keep_activations import Recomputation, find_recomputations
from meshcut.target import Target

USABLE_FRACTION = 0.9
"""The part of the free memory to fill. A kept array may end up less finely split than the mesh allows."""
LEAST_SAVING = 0.01
"""The fraction of the step's time that keeping activations must promise to save, to be worth solving again."""
LEAST_COST_IN_READS = 8
"""A result is worth keeping only if computing it takes this many times as long as reading it from memory."""


def propose_keeping_activations(variant: Variant, budget_bytes: float) -> Iterator[Variant]:
    """Fills the free memory greedily with the results that save the most time for each byte.

    Avoiding traffic has the first claim on memory, so only what the fastest plan leaves counts as free.
    """
    if any(isinstance(each, KeepActivations) for each in variant.rewrites):
        return
    fastest, target, devices = variant.solutions.fastest, variant.target, variant.mesh.size
    room_bytes = USABLE_FRACTION * (budget_bytes - fastest.peak_bytes) * devices
    found = find_recomputations(variant.graph) if room_bytes > 0 else []
    chosen, saved_s = [], 0.0
    for position, each in sorted(enumerate(found), key=lambda pair: -_cost_in_reads(pair[1], target)):
        kept_bytes = each.value_bytes * each.copies
        if _cost_in_reads(each, target) >= LEAST_COST_IN_READS and kept_bytes <= room_bytes:
            room_bytes -= kept_bytes
            saved_s += target.seconds(each.work) * each.copies * each.trips / devices
            chosen.append(position)
    if saved_s > LEAST_SAVING * fastest.seconds:
        yield variant.then(KeepActivations(tuple(chosen)))


def _cost_in_reads(recomputation: Recomputation, target: Target) -> float:
    return target.seconds(recomputation.work) * target.memory_bytes_per_s / max(recomputation.value_bytes, 1)
