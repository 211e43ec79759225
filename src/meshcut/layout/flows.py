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

from meshcut.layout.layout import Layout
from meshcut.layout.links import Links
from meshcut.layout.mesh import Mesh, Part, Parts, block_index, ceil_div, ways
from meshcut.layout.transfer import Kind, Transfer

Ints = NDArray[np.int64]

SMALL_RADIX, LARGE_RADIX = 8, 16
"""The most devices that meet in one round. Small messages are not worth many connections."""
LARGE_MESSAGE_ELEMENTS = 1 << 14


@dataclass(frozen=True)
class Route:
    """The parts that each round works along. It depends only on the plan, and fixes the order of reductions."""

    combine: tuple[Parts, ...]
    fetch_terms: Parts
    """The reduced parts that are left for the fetch."""
    spread: tuple[Parts, ...]
    cut: frozenset[Part] = frozenset()
    """Along these of the spread's parts, every replica owns an equal share of each piece."""

    @property
    def spread_parts(self) -> Parts:
        """Those of the first round come last, so that what it collects is adjacent."""
        return tuple(part for parts in reversed(self.spread) for part in parts)

    @property
    def followed(self) -> Parts:
        """Along the spread's other parts, a piece's owner agrees with its holder."""
        return tuple(part for part in self.spread_parts if part not in self.cut)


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


def route(transfer: Transfer, mesh: Mesh, links: Links) -> Route:
    """Reduces inside machines first and spreads inside them last, so that data crosses each slow link once."""
    followed, cut = _replica_parts(transfer)
    inside = links.inside_parts(mesh)
    message = math.prod(transfer.source_shape) // ways(transfer.reduced)
    radix = LARGE_RADIX if message >= LARGE_MESSAGE_ELEMENTS else SMALL_RADIX
    spread = _rounds([*followed, *cut], inside, radix)[::-1]
    if transfer.reduced:
        *combine, fetch_terms = _rounds(list(transfer.reduced), inside, radix)
        return Route(tuple(combine), fetch_terms, spread, frozenset(cut))
    if not cut and not any(transfer.windows) and all(part in followed for part in _moved(transfer)):
        spread = spread[1:]  # The fetch would be a local copy, so it does the first round's work instead.
    return Route((), (), spread, frozenset(cut))


def pieces(transfer: Transfer, mesh: Mesh, way: Route) -> Pieces:
    """Each device takes what it holds from itself, and the rest from replicas chosen to share the work."""
    return _pieces(transfer, mesh, way, _overlaps(transfer, way))


def pieces_held(transfer: Transfer, mesh: Mesh, way: Route, device: int) -> Pieces:
    """Those of `pieces` that `device` supplies a term of, without listing the others."""
    tables = zip(_overlaps(transfer, way), transfer.source.dims, strict=True)
    near = [table[block_index(parts, table[:, 1]) == block_index(parts, device)] for table, parts in tables]
    found = _pieces(transfer, mesh, way, near)
    return found[agree(transfer.reduced, found.holder, device)]


def pieces_wanted(transfer: Transfer, mesh: Mesh, way: Route, device: int) -> Pieces:
    """Those of `pieces` that make up the target block of `device`, without listing the others."""
    tables = zip(_overlaps(transfer, way), transfer.target.dims, strict=True)
    near = [table[block_index(parts, table[:, 0]) == block_index(parts, device)] for table, parts in tables]
    found = _pieces(transfer, mesh, way, near)
    return found[agree(way.spread_parts, found.owner, device)]


def _pieces(transfer: Transfer, mesh: Mesh, way: Route, overlaps: list[Ints]) -> Pieces:
    """One piece for each choice of an overlap in every dimension, and of a replica of the owner."""
    source_parts = transfer.source.split_parts
    decided = {*transfer.target.split_parts, *way.followed}
    free = tuple(part for part in mesh.parts if part not in decided)
    choices = [*(len(table) for table in overlaps), ways(free)]
    *picks, replica = np.indices(choices).reshape(len(choices), math.prod(choices))
    table = np.zeros((len(replica), len(overlaps), 4), np.int64)
    for dim, pick in enumerate(picks):
        table[:, dim] = overlaps[dim][pick]
    owner = table[..., 0].sum(axis=1) + offsets(free)[replica]
    holder = table[..., 1].sum(axis=1) + without(source_parts, owner)
    extent = table[..., 3]

    sharing = tuple(part for part in way.spread_parts if part in way.cut)
    size = extent.prod(axis=1)
    share = ceil_div(size, ways(sharing))
    first = block_index(sharing, owner) * share
    count = np.minimum(share, size - first)
    return Pieces(owner, _balance(transfer, owner, holder), table[..., 2], extent, first, count)[count > 0]


@lru_cache(maxsize=2048)
def sent_elements(transfer: Transfer, mesh: Mesh, links: Links = Links()) -> Ints:
    """How many elements each device sends to others. The native transport sends exactly this."""
    if _is_even_all_to_all(transfer):
        # A device keeps where its two blocks meet.
        kept = math.prod(map(min, transfer.source_shape, transfer.target_shape))
        return np.broadcast_to(np.int64(math.prod(transfer.source_shape) - kept), mesh.size)
    way = route(transfer, mesh, links)
    flow = pieces(transfer, mesh, way)
    devices = np.arange(mesh.size)
    # Whatever the rounds, each device passes on its term of a piece once, unless it is the owner.
    terms = _totals(without(transfer.reduced, flow.holder), flow.count, mesh)[without(transfer.reduced, devices)]
    sent = terms - _totals(flow.owner, flow.count * (flow.owner == flow.holder), mesh)
    held = _totals(flow.owner, flow.count, mesh)
    for parts in way.spread:
        sent += held * (ways(parts) - 1)
        held = _totals(without(parts, devices), held, mesh)[without(parts, devices)]
    sent.flags.writeable = False
    return sent


@lru_cache(maxsize=1024)
def staged_elements(transfer: Transfer, mesh: Mesh, links: Links) -> int:
    """Room that any device needs for half-combined pieces, besides its source and target blocks."""
    way = route(transfer, mesh, links)
    if not way.combine:
        return 0
    flow = pieces(transfer, mesh, way)
    remaining, total = transfer.reduced, 0
    for parts in way.combine:
        remaining = tuple(part for part in remaining if part not in parts)
        total += int(_totals(without(remaining, flow.holder), flow.count, mesh).max())
    return total


def crossed_parts(transfer: Transfer, mesh: Mesh, way: Route) -> Parts:
    """Those along which the holder of some piece differs from its owner."""
    if _is_even_all_to_all(transfer):
        return _moved(transfer)
    flow = pieces(transfer, mesh, way)
    return tuple(part for part in mesh.parts if np.any(part.coordinate(flow.owner) != part.coordinate(flow.holder)))


def _is_even_all_to_all(transfer: Transfer) -> bool:
    """The one common case with too many pieces to list."""
    ends = (transfer.source, transfer.target)
    return transfer.kind is Kind.ALL_TO_ALL and all(layout.is_even(transfer.shape) for layout in ends)


def active_parts(transfer: Transfer) -> Parts:
    """The source's parts along which data moves."""
    return (*_moved(transfer), *transfer.reduced)


def offsets(parts: Parts) -> Ints:
    """What each block index of `parts` adds to a device's number."""
    result = np.zeros(1, np.int64)
    for part in parts:
        result = np.add.outer(result, np.arange(part.size) * part.stride).ravel()
    return result


def without(parts: Parts, device: Any) -> Any:
    """`device` with its coordinates along `parts` set to zero: the first of its group."""
    return device - sum(part.coordinate(device) * part.stride for part in parts)


def agree(except_along: Parts, devices: Ints, device: int) -> NDArray[np.bool_]:
    return without(except_along, devices) == without(except_along, device)


def _totals(devices: Ints, amounts: Ints, mesh: Mesh) -> Ints:
    totals = np.zeros(mesh.size, np.int64)
    np.add.at(totals, devices, amounts)
    return totals


def _overlaps(transfer: Transfer, way: Route) -> list[Ints]:
    return [_overlaps_along(transfer, dim, way.followed) for dim in range(len(transfer.shape))]


def _overlaps_along(transfer: Transfer, dim: int, followed: Parts) -> Ints:
    """Rows of (owner, holder, start, extent) for each window and source block that meet along one dimension.

    The first two are this dimension's contribution to a device's number. Along `followed`, the owner is
    the one that agrees with the holder.
    """
    window, size, block = transfer.target_window(dim), transfer.shape[dim], max(transfer.source_shape[dim], 1)
    starts = np.array(window.starts, np.int64)
    low, high = np.clip(starts, 0, size), np.clip(starts + window.size, 0, size)
    blocks_met = np.where(high > low, (high - 1) // block - low // block + 1, 0)
    wanted = np.repeat(np.arange(len(starts)), blocks_met)
    held = low[wanted] // block + np.arange(len(wanted)) - (np.cumsum(blocks_met) - blocks_met)[wanted]
    start = np.maximum(low[wanted], held * block)
    stop = np.minimum(high[wanted], (held + 1) * block)
    holder = offsets(transfer.source.dims[dim])[held]
    owner = offsets(transfer.target.dims[dim])[wanted] + holder - without(followed, holder)
    return np.stack([owner, holder, start, stop - start], axis=1)


def _replica_parts(transfer: Transfer) -> tuple[list[Part], list[Part]]:
    """The parts along which devices want the same data and would each have to fetch it: (followed, cut).

    Along a followed part, a piece's owner is the replica that agrees with its holder. That shares the work only if
    a window has blocks from every coordinate of the part. Otherwise pieces are cut, unless they are too small.
    """
    split = transfer.target.split_parts
    followed: list[Part] = []
    cut = [part for part in transfer.reduced if part not in split]
    if _rotation(transfer)[0]:
        return followed, cut
    small = math.prod(transfer.target_shape) < LARGE_MESSAGE_ELEMENTS
    for parts, block, window in zip(transfer.source.dims, transfer.source_shape, transfer.target_shape, strict=True):
        for position, part in enumerate(parts):
            if part not in split:
                spanned = window > block * ways(parts[position + 1 :]) * (part.size - 1)
                (followed if spanned or small else cut).append(part)
    return followed, cut


def _moved(transfer: Transfer) -> Parts:
    """The source's parts that do not keep their place in the target."""

    def places(layout: Layout) -> list[tuple[Part, int, int]]:
        dims = enumerate(layout.dims)
        return [(part, dim, ways(parts[:position])) for dim, parts in dims for position, part in enumerate(parts)]

    kept = places(transfer.target)
    return tuple(place[0] for place in places(transfer.source) if place not in kept)


def _rotation(transfer: Transfer) -> tuple[Parts, Parts]:
    """Replica parts of the source that decide which block a device wants, and the source parts that they displace.

    From [n/x] to [n/y], everyone who wants block i has y = i. Asking the nearest replica would leave all the
    sending to device (i, i). Both are empty where that cannot happen.
    """
    taken, moved = {*transfer.source.split_parts, *transfer.source.partial}, _moved(transfer)
    deciding: Parts = ()
    displaced: Parts = ()
    for old, new in zip(transfer.source.dims, transfer.target.dims, strict=True):
        left = tuple(part for part in old if part in moved)
        arrived = tuple(part for part in new if part not in taken)
        if left and arrived:
            deciding, displaced = deciding + arrived, displaced + left
    return deciding, displaced


def _balance(transfer: Transfer, owner: Ints, holder: Ints) -> Ints:
    """Sends the devices that want one block to different replicas of it. Its holders keep their own."""
    deciding, displaced = _rotation(transfer)
    turn = block_index(displaced, owner) - block_index(displaced, holder)
    return without(deciding, holder) + offsets(deciding)[(block_index(deciding, owner) + turn) % ways(deciding)]


def _rounds(parts: list[Part], inside: Parts, radix: int) -> tuple[Parts, ...]:
    """Groups parts into rounds: first those inside a machine, then those between machines."""
    ordered = sorted(parts, reverse=True)
    near, far = [part for part in ordered if part in inside], [part for part in ordered if part not in inside]
    return _even_groups(near, radix) + _even_groups(far, radix)


def _even_groups(parts: list[Part], radix: int) -> tuple[Parts, ...]:
    """The fewest groups that `radix` allows, as even as can be: 16 is 4 x 4, not 8 x 2."""
    return min((_groups(parts, limit) for limit in range(2, radix + 1)), key=len)


def _groups(parts: list[Part], limit: int) -> tuple[Parts, ...]:
    groups: list[Parts] = []
    for part in parts:
        if groups and ways(groups[-1]) * part.size <= limit:
            groups[-1] += (part,)
        else:
            groups.append((part,))
    return tuple(groups)
