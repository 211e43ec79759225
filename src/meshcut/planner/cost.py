"""Predicted seconds for a transfer. The model itself is in native/solver/cost.cc, where the search needs it."""

from functools import cache

from meshcut import _solver
from meshcut.sharding import Kind, Mesh, ReduceOp, Sharding, Transfer
from meshcut.target import Target

REDUCE_OPS = list(ReduceOp)


@cache
def hardware(mesh: Mesh, target: Target) -> _solver.Hardware:
    inside = target.inside_sub_axes(mesh)
    return _solver.Hardware(
        [sub_axis.size for sub_axis in mesh.sub_axes],
        [sub_axis in inside for sub_axis in mesh.sub_axes],
        (target.inside.bytes_per_s, target.inside.latency_s),
        (target.between.bytes_per_s, target.between.latency_s),
    )


def transfer_seconds(transfer: Transfer, item_bytes: int, mesh: Mesh, target: Target) -> float:
    def encoded(sharding: Sharding) -> tuple[list[list[int]], int]:
        slots = [
            [mesh.sub_axes.index(sub_axis) for sub_axis in sub_axes] for sub_axes in (*sharding.dims, sharding.partial)
        ]
        return slots, REDUCE_OPS.index(sharding.reduce_op)

    kind = transfer.kind
    if kind is Kind.SLICE:
        return 0.0
    arguments = (
        hardware(mesh, target),
        transfer.shape,
        item_bytes,
        encoded(transfer.source),
        encoded(transfer.destination),
    )
    # An all-reduce is two phases, which the estimate for a whole route models already.
    return (_solver.reshard_seconds if kind is Kind.ALL_REDUCE else _solver.transfer_seconds)(*arguments)
