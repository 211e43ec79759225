"""Predicted seconds for a transfer. The model itself is in native/search/cost.cc, where the search needs it."""

from functools import cache

from meshcut import _search
from meshcut.layout import Combiner, Kind, Layout, Links, Mesh, Transfer

COMBINERS = list(Combiner)


@cache
def hardware(mesh: Mesh, links: Links) -> _search.Hardware:
    inside = links.inside_parts(mesh)
    return _search.Hardware(
        [part.size for part in mesh.parts],
        [part in inside for part in mesh.parts],
        (links.inside.bytes_per_s, links.inside.latency_s),
        (links.between.bytes_per_s, links.between.latency_s),
    )


def transfer_seconds(transfer: Transfer, item_bytes: int, mesh: Mesh, links: Links) -> float:
    def encoded(layout: Layout) -> tuple[list[list[int]], int]:
        slots = [[mesh.parts.index(part) for part in parts] for parts in (*layout.dims, layout.partial)]
        return slots, COMBINERS.index(layout.combiner)

    kind = transfer.kind
    if kind is Kind.SLICE:
        return 0.0
    arguments = (hardware(mesh, links), transfer.shape, item_bytes, encoded(transfer.source), encoded(transfer.target))
    # An all-reduce is two phases, which the estimate for a whole route models already.
    return (_search.reshard_seconds if kind is Kind.ALL_REDUCE else _search.transfer_seconds)(*arguments)
