"""Who sends what to whom in a Transfer. Pure geometry, for all devices at once.

What the devices want is cut into pieces. Each piece lies in one source block, and has one owner, which is the
first device to hold its final value. Every transfer then takes the same three phases, each of zero or more rounds:

    combine   devices that hold terms of a piece add them up, a few parts of the mesh in each round
    fetch     each owner takes its pieces from their holders, and adds up the terms that remain
    spread    owners pass pieces on to the replicas that want them too, a few parts in each round

An all-to-all is a fetch alone. An all-reduce over 64 devices combines among 8, fetches from 8, and spreads to 8
twice. Rounds only change the path, and add no bytes. Padding belongs to no piece.
"""

import math
from dataclasses import dataclass
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from meshcut.sharding.mesh import Mesh, SubAxes, SubAxis, block_index, ceil_div, num_shards
from meshcut.sharding.sharding import Sharding
from meshcut.sharding.transfer import Kind, Transfer
from meshcut.target import Target

Ints = NDArray[np.int64]

SMALL_RADIX, LARGE_RADIX = 8, 16
"""The most devices that meet in one round. Small messages are not worth many connections."""
LARGE_MESSAGE_ELEMENTS = 1 << 14


@dataclass(frozen=True)
class Route:
    """The parts that each round works along. It depends only on the plan, and fixes the order of reductions."""

    combine: tuple[SubAxes, ...]
    fetch_terms: SubAxes
    """The reduced parts that are left for the fetch."""
    spread: tuple[SubAxes, ...]
    cut: frozenset[SubAxis] = frozenset()
    """Along these of the spread's parts, every replica owns an equal share of each piece."""

    @property
    def spread_sub_axes(self) -> SubAxes:
        """Those of the first round come last, so that what it collects is adjacent."""
        return tuple(sub_axis for sub_axes in reversed(self.spread) for sub_axis in sub_axes)

    @property
    def followed(self) -> SubAxes:
        """Along the spread's other parts, a piece's owner agrees with its holder."""
        return tuple(sub_axis for sub_axis in self.spread_sub_axes if sub_axis not in self.cut)


@dataclass(frozen=True)
class Pieces:
    """One row for each piece: `count` elements of a box, from its `first` in row-major order. None is empty."""

    owner: Ints
    holder: Ints
    """Of the devices that hold its terms, the one that agrees with the owner along the reduced parts."""
    start: Ints
    extent: Ints
    first: Ints
    count: Ints

    def __getitem__(self, rows: NDArray[Any]) -> "Pieces":
        return Pieces(*(column[rows] for column in vars(self).values()))


def route(transfer: Transfer, mesh: Mesh, target: Target) -> Route:
    """Reduces inside machines first and spreads inside them last, so that data crosses each slow link once."""
    followed, cut = _replica_sub_axes(transfer)
    inside = target.inside_sub_axes(mesh)
    message = math.prod(transfer.source_shape) // num_shards(transfer.reduced)
    radix = LARGE_RADIX if message >= LARGE_MESSAGE_ELEMENTS else SMALL_RADIX
    spread = _rounds([*followed, *cut], inside, radix)[::-1]
    if transfer.reduced:
        *combine, fetch_terms = _rounds(list(transfer.reduced), inside, radix)
        return Route(tuple(combine), fetch_terms, spread, frozenset(cut))
    if not cut and not any(transfer.windows) and all(sub_axis in followed for sub_axis in _moved(transfer)):
        spread = spread[1:]  # The fetch would be a local copy, so it does the first round's work instead.
    return Route((), (), spread, frozenset(cut))


def pieces(transfer: Transfer, mesh: Mesh, way: Route) -> Pieces:
    """Each device takes what it holds from itself, and the rest from replicas chosen to share the work."""
    return _pieces(transfer, mesh, way, _overlaps(transfer, way))


def pieces_held(transfer: Transfer, mesh: Mesh, way: Route, device: int) -> Pieces:
    """Those of `pieces` that `device` supplies a term of, without listing the others."""
    tables = zip(_overlaps(transfer, way), transfer.source.dims, strict=True)
    near = [table[block_index(sub_axes, table[:, 1]) == block_index(sub_axes, device)] for table, sub_axes in tables]
    found = _pieces(transfer, mesh, way, near)
    return found[agree(transfer.reduced, found.holder, device)]


def pieces_wanted(transfer: Transfer, mesh: Mesh, way: Route, device: int) -> Pieces:
    """Those of `pieces` that make up the destination block of `device`, without listing the others."""
    tables = zip(_overlaps(transfer, way), transfer.destination.dims, strict=True)
    near = [table[block_index(sub_axes, table[:, 0]) == block_index(sub_axes, device)] for table, sub_axes in tables]
    found = _pieces(transfer, mesh, way, near)
    return found[agree(way.spread_sub_axes, found.owner, device)]


def _pieces(transfer: Transfer, mesh: Mesh, way: Route, overlaps: list[Ints]) -> Pieces:
    """One piece for each choice of an overlap in every dimension, and of a replica of the owner."""
    source_sub_axes = transfer.source.split_sub_axes
    decided = {*transfer.destination.split_sub_axes, *way.followed}
    free = tuple(sub_axis for sub_axis in mesh.sub_axes if sub_axis not in decided)
    choices = [*(len(table) for table in overlaps), num_shards(free)]
    *picks, replica = np.indices(choices).reshape(len(choices), math.prod(choices))
    table = np.zeros((len(replica), len(overlaps), 4), np.int64)
    for dim, pick in enumerate(picks):
        table[:, dim] = overlaps[dim][pick]
    owner = table[..., 0].sum(axis=1) + offsets(free)[replica]
    holder = table[..., 1].sum(axis=1) + without(source_sub_axes, owner)
    extent = table[..., 3]

    sharing = tuple(sub_axis for sub_axis in way.spread_sub_axes if sub_axis in way.cut)
    size = extent.prod(axis=1)
    share = ceil_div(size, num_shards(sharing))
    first = block_index(sharing, owner) * share
    count = np.minimum(share, size - first)
    return Pieces(owner, _balance(transfer, owner, holder), table[..., 2], extent, first, count)[count > 0]


@lru_cache(maxsize=2048)
def sent_elements(transfer: Transfer, mesh: Mesh, target: Target = Target()) -> Ints:
    """How many elements each device sends to others. The native transport sends exactly this."""
    if _is_even_all_to_all(transfer):
        # A device keeps where its two blocks meet.
        kept = math.prod(map(min, transfer.source_shape, transfer.destination_shape))
        return np.broadcast_to(np.int64(math.prod(transfer.source_shape) - kept), mesh.size)
    way = route(transfer, mesh, target)
    flow = pieces(transfer, mesh, way)
    devices = np.arange(mesh.size)
    # Whatever the rounds, each device passes on its term of a piece once, unless it is the owner.
    terms = _totals(without(transfer.reduced, flow.holder), flow.count, mesh)[without(transfer.reduced, devices)]
    sent = terms - _totals(flow.owner, flow.count * (flow.owner == flow.holder), mesh)
    held = _totals(flow.owner, flow.count, mesh)
    for sub_axes in way.spread:
        sent += held * (num_shards(sub_axes) - 1)
        held = _totals(without(sub_axes, devices), held, mesh)[without(sub_axes, devices)]
    sent.flags.writeable = False
    return sent


@lru_cache(maxsize=1024)
def staged_elements(transfer: Transfer, mesh: Mesh, target: Target) -> int:
    """Room that any device needs for half-combined pieces, besides its source and destination blocks."""
    way = route(transfer, mesh, target)
    if not way.combine:
        return 0
    flow = pieces(transfer, mesh, way)
    remaining, total = transfer.reduced, 0
    for sub_axes in way.combine:
        remaining = tuple(sub_axis for sub_axis in remaining if sub_axis not in sub_axes)
        total += int(_totals(without(remaining, flow.holder), flow.count, mesh).max())
    return total


def crossed_sub_axes(transfer: Transfer, mesh: Mesh, way: Route) -> SubAxes:
    """Those along which the holder of some piece differs from its owner."""
    if _is_even_all_to_all(transfer):
        return _moved(transfer)
    flow = pieces(transfer, mesh, way)
    return tuple(
        sub_axis
        for sub_axis in mesh.sub_axes
        if np.any(sub_axis.coordinate(flow.owner) != sub_axis.coordinate(flow.holder))
    )


def _is_even_all_to_all(transfer: Transfer) -> bool:
    """The one common case with too many pieces to list."""
    ends = (transfer.source, transfer.destination)
    return transfer.kind is Kind.ALL_TO_ALL and all(sharding.is_even(transfer.shape) for sharding in ends)


def active_sub_axes(transfer: Transfer) -> SubAxes:
    """The source's parts along which data moves."""
    return (*_moved(transfer), *transfer.reduced)


def offsets(sub_axes: SubAxes) -> Ints:
    """What each block index of `sub_axes` adds to a device's number."""
    result = np.zeros(1, np.int64)
    for sub_axis in sub_axes:
        result = np.add.outer(result, np.arange(sub_axis.size) * sub_axis.stride).ravel()
    return result


def without(sub_axes: SubAxes, device: Any) -> Any:
    """`device` with its coordinates along `sub_axes` set to zero: the first of its group."""
    return device - sum(sub_axis.coordinate(device) * sub_axis.stride for sub_axis in sub_axes)


def agree(except_along: SubAxes, devices: Ints, device: int) -> NDArray[np.bool_]:
    return without(except_along, devices) == without(except_along, device)


def _totals(devices: Ints, amounts: Ints, mesh: Mesh) -> Ints:
    totals = np.zeros(mesh.size, np.int64)
    np.add.at(totals, devices, amounts)
    return totals


def _overlaps(transfer: Transfer, way: Route) -> list[Ints]:
    return [_overlaps_along(transfer, dim, way.followed) for dim in range(len(transfer.shape))]


def _overlaps_along(transfer: Transfer, dim: int, followed: SubAxes) -> Ints:
    """Rows of (owner, holder, start, extent) for each window and source block that meet along one dimension.

    The first two are this dimension's contribution to a device's number. Along `followed`, the owner is
    the one that agrees with the holder.
    """
    window, size, block = transfer.destination_window(dim), transfer.shape[dim], max(transfer.source_shape[dim], 1)
    starts = np.array(window.starts, np.int64)
    low, high = np.clip(starts, 0, size), np.clip(starts + window.size, 0, size)
    blocks_met = np.where(high > low, (high - 1) // block - low // block + 1, 0)
    wanted = np.repeat(np.arange(len(starts)), blocks_met)
    held = low[wanted] // block + np.arange(len(wanted)) - (np.cumsum(blocks_met) - blocks_met)[wanted]
    start = np.maximum(low[wanted], held * block)
    stop = np.minimum(high[wanted], (held + 1) * block)
    holder = offsets(transfer.source.dims[dim])[held]
    owner = offsets(transfer.destination.dims[dim])[wanted] + holder - without(followed, holder)
    return np.stack([owner, holder, start, stop - start], axis=1)


def _replica_sub_axes(transfer: Transfer) -> tuple[list[SubAxis], list[SubAxis]]:
    """The parts along which devices want the same data and would each have to fetch it: (followed, cut).

    Along a followed part, a piece's owner is the replica that agrees with its holder. That shares the work only if
    a window has blocks from every coordinate of the part. Otherwise pieces are cut, unless they are too small.
    """
    split = transfer.destination.split_sub_axes
    followed: list[SubAxis] = []
    cut = [sub_axis for sub_axis in transfer.reduced if sub_axis not in split]
    if _rotation(transfer)[0]:
        return followed, cut
    small = math.prod(transfer.destination_shape) < LARGE_MESSAGE_ELEMENTS
    for sub_axes, block, window in zip(
        transfer.source.dims, transfer.source_shape, transfer.destination_shape, strict=True
    ):
        for position, sub_axis in enumerate(sub_axes):
            if sub_axis not in split:
                spanned = window > block * num_shards(sub_axes[position + 1 :]) * (sub_axis.size - 1)
                (followed if spanned or small else cut).append(sub_axis)
    return followed, cut


def _moved(transfer: Transfer) -> SubAxes:
    """The source's parts that do not keep their place in the destination."""

    def places(sharding: Sharding) -> list[tuple[SubAxis, int, int]]:
        dims = enumerate(sharding.dims)
        return [
            (sub_axis, dim, num_shards(sub_axes[:position]))
            for dim, sub_axes in dims
            for position, sub_axis in enumerate(sub_axes)
        ]

    kept = places(transfer.destination)
    return tuple(place[0] for place in places(transfer.source) if place not in kept)


def _rotation(transfer: Transfer) -> tuple[SubAxes, SubAxes]:
    """Replica parts of the source that decide which block a device wants, and the source parts that they displace.

    From [n/x] to [n/y], everyone who wants block i has y = i. Asking the nearest replica would leave all the
    sending to device (i, i). Both are empty where that cannot happen.
    """
    taken, moved = {*transfer.source.split_sub_axes, *transfer.source.partial}, _moved(transfer)
    deciding: SubAxes = ()
    displaced: SubAxes = ()
    for old, new in zip(transfer.source.dims, transfer.destination.dims, strict=True):
        left = tuple(sub_axis for sub_axis in old if sub_axis in moved)
        arrived = tuple(sub_axis for sub_axis in new if sub_axis not in taken)
        if left and arrived:
            deciding, displaced = deciding + arrived, displaced + left
    return deciding, displaced


def _balance(transfer: Transfer, owner: Ints, holder: Ints) -> Ints:
    """Sends the devices that want one block to different replicas of it. Its holders keep their own."""
    deciding, displaced = _rotation(transfer)
    turn = block_index(displaced, owner) - block_index(displaced, holder)
    return without(deciding, holder) + offsets(deciding)[(block_index(deciding, owner) + turn) % num_shards(deciding)]


def _rounds(sub_axes: list[SubAxis], inside: SubAxes, radix: int) -> tuple[SubAxes, ...]:
    """Groups parts into rounds: first those inside a machine, then those between machines."""
    ordered = sorted(sub_axes, reverse=True)
    near, far = (
        [sub_axis for sub_axis in ordered if sub_axis in inside],
        [sub_axis for sub_axis in ordered if sub_axis not in inside],
    )
    return _even_groups(near, radix) + _even_groups(far, radix)


def _even_groups(sub_axes: list[SubAxis], radix: int) -> tuple[SubAxes, ...]:
    """The fewest groups that `radix` allows, as even as can be: 16 is 4 x 4, not 8 x 2."""
    return min((_groups(sub_axes, limit) for limit in range(2, radix + 1)), key=len)


def _groups(sub_axes: list[SubAxis], limit: int) -> tuple[SubAxes, ...]:
    groups: list[SubAxes] = []
    for sub_axis in sub_axes:
        if groups and num_shards(groups[-1]) * sub_axis.size <= limit:
            groups[-1] += (sub_axis,)
        else:
            groups.append((sub_axis,))
    return tuple(groups)
