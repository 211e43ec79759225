"""Decides where rematerialization is worth trying."""

from collections.abc import Iterator

from meshcut.compiler.variant import Variant
from meshcut.passes import RematerializeScans, RematerializeSegments
from meshcut.passes.remat_scans import find_scan_pairs
from meshcut.passes.segment_cuts import choose_segments

LEAST_SAVING = 0.02
"""The fraction of a variant's memory that recomputing something must promise to save."""


def propose_remat(variant: Variant, budget_bytes: float) -> Iterator[Variant]:
    """Yields a variant that recomputes inside the loops over layers, and one that recomputes straight-line code.

    Each recomputes all that it can. `propose_keeping_activations` then undoes as much of that as the budget allows.
    """
    least_bytes = LEAST_SAVING * variant.least_bytes * variant.mesh.size
    pairs = enumerate(find_scan_pairs(variant.graph))
    if chosen := tuple(position for position, pair in pairs if pair.saved_bytes > least_bytes):
        yield variant.then(RematerializeScans(chosen))
    done = {each.region for each in variant.rewrites if isinstance(each, RematerializeSegments)}
    found = {n: choose_segments(region) for n, region in enumerate(variant.graph.walk_regions()) if n not in done}
    best = max(found, key=lambda region: found[region].saved_bytes, default=None)
    if best is not None and found[best].saved_bytes > least_bytes:
        yield variant.then(RematerializeSegments(best, found[best].segments))
