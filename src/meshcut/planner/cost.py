"""Predicts how long a transfer takes. The model itself is in native/solver/cost.cc, where the solver needs it."""

from functools import cache

from meshcut import _solver
from meshcut.hardware.target import Link, Target
from meshcut.sharding import Kind, Mesh, ReduceOp, Sharding, SubAxes, Transfer
from meshcut.sharding.machine_traffic import busiest_elements

REDUCE_OPS = list(ReduceOp)
"""The solver knows a reduction by its position in this list, and that the sum and the product come first."""


@cache
def native_network(mesh: Mesh, target: Target) -> _solver.Network:
    """Describes the mesh and its links to the solver."""

    def link(speed: Link) -> _solver.Link:
        return _solver.Link(bytes_per_s=speed.bytes_per_s, latency_s=speed.latency_s)

    return _solver.Network(
        sub_axis_sizes=[sub_axis.size for sub_axis in mesh.sub_axes],
        inside_sub_axes=numbered(target.inside_sub_axes(mesh), mesh),
        inside=link(target.inside),
        between=link(target.between),
        shares_fetches=target.accelerator is None,
        torus=[_solver.TorusAxis(numbered(axis.sub_axes, mesh), axis.wraps) for axis in target.torus_axes(mesh)],
    )


def numbered(sub_axes: SubAxes, mesh: Mesh) -> list[int]:
    """Returns the positions of sub-axes in `mesh.sub_axes`, which is how the solver and plan files name them."""
    return [mesh.sub_axes.index(sub_axis) for sub_axis in sub_axes]


def transfer_seconds(transfer: Transfer, item_bytes: int, mesh: Mesh, target: Target) -> float:
    """Returns the predicted time of one transfer of an array whose elements take `item_bytes` each."""

    def native(sharding: Sharding) -> _solver.Sharding:
        slots = [numbered(sub_axes, mesh) for sub_axes in (*sharding.dims, sharding.partial)]
        return _solver.Sharding(slots=slots, reduce_op=REDUCE_OPS.index(sharding.reduce_op))

    if any(transfer.windows):  # The solver knows only shardings, and prices these by their rule's `comm_fraction`.
        loads = zip(busiest_elements(transfer, mesh, target), (target.inside, target.between), strict=True)
        return sum(count * item_bytes / link.bytes_per_s + link.latency_s for count, link in loads if count)
    kind = transfer.kind
    if kind is Kind.SLICE:
        return 0.0
    # An all-reduce is a reduce-scatter and then an all-gather, which the estimate for a whole reshard allows for.
    seconds = _solver.reshard_seconds if kind is Kind.ALL_REDUCE else _solver.transfer_seconds
    array = _solver.ArrayType(shape=transfer.shape, item_bytes=item_bytes, term_bytes=item_bytes)
    return seconds(native_network(mesh, target), array, native(transfer.source), native(transfer.destination))
