"""Works out who sends what to whom in a Transfer. It is pure geometry, computed for all devices at once with NumPy.

The blocks that devices want are cut into *pieces*, each of which lies inside one source block. A piece has a *sender*,
which holds it at the start, and one *receiver*, which is the first device to hold its final value. For example, moving
12 elements from 2 shards to 3 takes four pieces:

    source        [0 1 2 3   4 5][6 7   8 9 10 11]
    pieces        [0 1 2 3] [4 5][6 7] [8 9 10 11]
    destination   [0 1 2 3] [4 5  6 7] [8 9 10 11]

Every transfer then takes the same three phases, each of zero or more rounds:

    reduce      devices that hold terms of a piece add them up, along a few sub-axes in each round
    exchange    each receiver takes its pieces from their senders, and adds up the terms that remain
    broadcast   receivers pass pieces on to the replicas that want them too, along a few sub-axes in each round

An all-to-all is an exchange alone. An all-reduce over 64 devices reduces among 8, exchanges among 8, and broadcasts
among 8 twice. Rounds change only the path, and add no bytes. Padding belongs to no piece.

A *term* is one device's addend of a partial sum. When replicas along a sub-axis want the same data, each receives a
different part and then broadcasts it. The sub-axis is *followed* if each piece goes to the replica that has its
sender's coordinate, as in an all-gather. It is *cut* if each piece is divided equally among the replicas, as in an
all-reduce. Replicas in one machine also cut what they all want from other machines, even if they held the same data
before. A *window* is the range of a dimension that a device wants: its destination block, with any halo.
"""

import math
from collections.abc import Hashable
from dataclasses import dataclass
from functools import lru_cache
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from meshcut.sharding.mesh import Mesh, SubAxes, SubAxis, block_index, ceil_div, num_shards, runs_of
from meshcut.sharding.sharding import Sharding
from meshcut.sharding.transfer import Kind, Transfer

Ints = NDArray[np.int64]

SMALL_RADIX, LARGE_RADIX = 8, 16
"""The most devices that meet in one round. Small messages use fewer, since each peer has a fixed cost."""
LARGE_MESSAGE_ELEMENTS = 1 << 14
"""The size from which a message counts as large."""
LEAST_SHARED_ELEMENTS = 1 << 10
"""The size from which a block is worth an extra round inside a machine, so that it enters the machine only once."""


class Topology(Hashable, Protocol):
    """What this package needs to know of a `Target`: which devices share a machine, and whether that matters."""

    @property
    def devices_per_machine(self) -> int: ...

    @property
    def accelerator(self) -> object: ...

    def placement(self, mesh: Mesh) -> list[int]: ...

    def inside_sub_axes(self, mesh: Mesh) -> SubAxes: ...

    def has_slow_links(self, mesh: Mesh) -> bool: ...


@dataclass(frozen=True)
class Phases:
    """The sub-axes that each round works along. They depend only on the plan, and fix the order of additions."""

    reduce: tuple[SubAxes, ...]
    """The sub-axes of each round of the reduce phase."""
    exchange_terms: SubAxes
    """The reduced sub-axes that are left for the exchange to add up."""
    broadcast: tuple[SubAxes, ...]
    """The sub-axes of each round of the broadcast phase."""
    cut: frozenset[SubAxis] = frozenset()
    """The broadcast's sub-axes along which each piece is cut into equal parts, one for each replica to receive."""
    local: SubAxes = ()
    """If each machine holds all that its devices want, the sub-axes inside it. No piece is then sent from outside."""

    @property
    def broadcast_sub_axes(self) -> SubAxes:
        """All the broadcast's sub-axes. The first round's come last, so that what it collects is adjacent."""
        return tuple(sub_axis for sub_axes in reversed(self.broadcast) for sub_axis in sub_axes)

    @property
    def followed(self) -> SubAxes:
        """The broadcast's sub-axes that are not cut. Along these, a piece's receiver agrees with its sender."""
        return tuple(sub_axis for sub_axis in self.broadcast_sub_axes if sub_axis not in self.cut)


@dataclass(frozen=True)
class Pieces:
    """A table with one row for each piece.

    A piece is `count` consecutive elements, in row-major order from `first`, of the box that begins at `start` and has
    the shape `extent`. No piece is empty.
    """

    receiver: Ints
    sender: Ints
    """The device that holds the piece. If several hold terms, it agrees with the receiver along those sub-axes."""
    start: Ints
    extent: Ints
    first: Ints
    count: Ints

    def __getitem__(self, chosen: NDArray[np.bool_]) -> "Pieces":
        rows = np.flatnonzero(chosen)  # NumPy would search the mask again for each column.
        return self if len(rows) == len(chosen) else self.take(rows)

    def take(self, rows: NDArray[Any]) -> "Pieces":
        """Returns the pieces with these numbers, in this order."""
        return Pieces(*(column.take(rows, 0) for column in vars(self).values()))


@lru_cache(maxsize=64)
def phases_of(transfer: Transfer, mesh: Mesh, target: Topology) -> Phases:
    """Reduces inside machines first and broadcasts inside them last, so that data crosses each slow link once."""
    followed, cut = _replica_sub_axes(transfer)
    inside, local = target.inside_sub_axes(mesh), SubAxes()
    if target.has_slow_links(mesh) and not target.accelerator and not any(transfer.windows):
        if set(active_sub_axes(transfer)) <= set(inside):
            local = inside
        elif math.prod(transfer.destination_shape) >= LEAST_SHARED_ELEMENTS:
            taken = {*followed, *cut, *transfer.destination.split_sub_axes, *transfer.source.partial}
            cut += [sub_axis for sub_axis in inside if sub_axis not in taken]
    message = math.prod(transfer.source_shape) // num_shards(transfer.reduced)
    radix = LARGE_RADIX if message >= LARGE_MESSAGE_ELEMENTS else SMALL_RADIX
    broadcast = _rounds([*followed, *cut], inside, radix)[::-1]
    if transfer.reduced:
        *reduce, exchange_terms = _rounds(list(transfer.reduced), inside, radix)
        return Phases(tuple(reduce), exchange_terms, broadcast, frozenset(cut), local)
    if not cut and not any(transfer.windows) and all(sub_axis in followed for sub_axis in _moved(transfer)):
        broadcast = broadcast[1:]  # The exchange would be a local copy, so it does the first round's work instead.
    return Phases((), (), broadcast, frozenset(cut), local)


def pieces(transfer: Transfer, mesh: Mesh, phases: Phases) -> Pieces:
    """Lists all pieces. A device takes what it can from itself, and the rest from replicas that share the sending."""
    return _pieces(transfer, mesh, phases, _overlaps(transfer, phases))


def idle_sub_axes(transfer: Transfer, mesh: Mesh, phases: Phases) -> SubAxes:
    """Returns the sub-axes along which devices do the same, each group with its own data, and so form one class."""
    source, destination = transfer.source, transfer.destination
    used = {*source.split_sub_axes, *source.partial, *destination.split_sub_axes, *phases.cut}
    idle = [sub_axis for sub_axis in mesh.sub_axes if sub_axis not in used]
    if not any(transfer.windows) and source.is_even(transfer.shape) and destination.is_even(transfer.shape):
        for old, new in zip(source.dims, destination.dims, strict=True):
            idle += [sub_axis for count, sub_axis in enumerate(old, 1) if old[:count] == new[:count]]
    return tuple(idle)


def _pieces_of_first_group(transfer: Transfer, mesh: Mesh, phases: Phases, idle: SubAxes) -> Pieces:
    """Lists only the pieces of the devices whose coordinates along the idle sub-axes are zero."""
    first = [table[without(idle, table[:, 0]) == table[:, 0]] for table in _overlaps(transfer, phases)]
    return _pieces(transfer, mesh, phases, first, idle=idle)


def pieces_held(transfer: Transfer, mesh: Mesh, phases: Phases, device: int) -> Pieces:
    """Lists only the pieces of which `device` holds a term, which is much quicker than listing all."""
    tables = zip(_overlaps(transfer, phases), transfer.source.dims, strict=True)
    near = [table[block_index(sub_axes, table[:, 1]) == block_index(sub_axes, device)] for table, sub_axes in tables]
    found = _pieces(transfer, mesh, phases, near)
    return found[agree(transfer.reduced, found.sender, device)]


def pieces_wanted(transfer: Transfer, mesh: Mesh, phases: Phases, device: int) -> Pieces:
    """Lists only the pieces that make up the destination block of `device`."""
    tables = zip(_overlaps(transfer, phases), transfer.destination.dims, strict=True)
    near = [table[block_index(sub_axes, table[:, 0]) == block_index(sub_axes, device)] for table, sub_axes in tables]
    found = _pieces(transfer, mesh, phases, near, wanted_by=device)
    return found[agree(phases.broadcast_sub_axes, found.receiver, device)]


def _pieces(
    transfer: Transfer,
    mesh: Mesh,
    phases: Phases,
    overlaps: list[Ints],
    wanted_by: int | None = None,
    idle: SubAxes = (),
) -> Pieces:
    """Makes one piece for each choice of an overlap in every dimension, and of a replica to receive it.

    With `wanted_by`, it leaves out the replicas that pass nothing on to that device. For an all-gather they would make
    the table as long as the square of the group's size, in a worker whose memory is bounded.
    """
    source_sub_axes = transfer.source.split_sub_axes
    decided = {*transfer.destination.split_sub_axes, *phases.followed}
    free = tuple(sub_axis for sub_axis in mesh.sub_axes if sub_axis not in decided and sub_axis not in idle)
    replicas = offsets(free)
    if wanted_by is not None:
        replicas = replicas[agree(tuple(decided | phases.cut), replicas, wanted_by)]
    choices = [*(len(table) for table in overlaps), len(replicas)]
    *picks, replica = np.indices(choices).reshape(len(choices), math.prod(choices))
    table = np.zeros((len(replica), len(overlaps), 4), np.int64)
    for dim, pick in enumerate(picks):
        table[:, dim] = overlaps[dim][pick]
    receiver = table[..., 0].sum(axis=1) + replicas[replica]
    sender = table[..., 1].sum(axis=1) + without(source_sub_axes, receiver)
    extent = table[..., 3]

    dividing = tuple(sub_axis for sub_axis in phases.broadcast_sub_axes if sub_axis in phases.cut)
    size = extent.prod(axis=1)
    part = ceil_div(size, num_shards(dividing))
    first = block_index(dividing, receiver) * part
    count = np.minimum(part, size - first)
    sender = _balanced_senders(transfer, phases, receiver, sender)
    return Pieces(receiver, sender, table[..., 2], extent, first, count)[count > 0]


@lru_cache(maxsize=2048)
def sent_elements(transfer: Transfer, mesh: Mesh, target: Topology) -> Ints:
    """Returns how many elements each device sends to others. The CPU backend's transport sends exactly this."""
    phases = phases_of(transfer, mesh, target)
    if is_even_all_to_all(transfer, phases):
        # A device sends all of its source block, except the part that is also in its destination block.
        kept = math.prod(map(min, transfer.source_shape, transfer.destination_shape))
        return np.broadcast_to(np.int64(math.prod(transfer.source_shape) - kept), mesh.size)
    idle = idle_sub_axes(transfer, mesh, phases)
    moving = _pieces_of_first_group(transfer, mesh, phases, idle)
    devices = np.arange(mesh.size)
    # Whatever the rounds, each device passes on its term of a piece once, unless it is the receiver.
    terms = totals_by_device(without(transfer.reduced, moving.sender), moving.count, mesh)[
        without(transfer.reduced, devices)
    ]
    sent = terms - totals_by_device(moving.receiver, moving.count * (moving.receiver == moving.sender), mesh)
    held = totals_by_device(moving.receiver, moving.count, mesh)
    for sub_axes in phases.broadcast:
        sent += held * (num_shards(sub_axes) - 1)
        held = totals_by_device(without(sub_axes, devices), held, mesh)[without(sub_axes, devices)]
    sent = sent[without(idle, devices)]
    sent.flags.writeable = False
    return sent


@lru_cache(maxsize=1024)
def staged_elements(transfer: Transfer, mesh: Mesh, target: Topology) -> int:
    """Returns the room that a device needs for partly reduced pieces, besides its source and destination blocks."""
    phases = phases_of(transfer, mesh, target)
    if not phases.reduce:
        return 0
    moving = _pieces_of_first_group(transfer, mesh, phases, idle_sub_axes(transfer, mesh, phases))
    remaining, total = transfer.reduced, 0
    for sub_axes in phases.reduce:
        remaining = tuple(sub_axis for sub_axis in remaining if sub_axis not in sub_axes)
        total += int(totals_by_device(without(remaining, moving.sender), moving.count, mesh).max())
    return total


@lru_cache(maxsize=1024)
def crossed_sub_axes(transfer: Transfer, mesh: Mesh, phases: Phases) -> SubAxes:
    """Returns the sub-axes along which the sender of some piece differs from its receiver."""
    if is_even_all_to_all(transfer, phases):
        return _moved(transfer)
    moving = _pieces_of_first_group(transfer, mesh, phases, idle_sub_axes(transfer, mesh, phases))
    return tuple(
        sub_axis
        for sub_axis in mesh.sub_axes
        if np.any(sub_axis.coordinate(moving.receiver) != sub_axis.coordinate(moving.sender))
    )


def is_even_all_to_all(transfer: Transfer, phases: Phases) -> bool:
    """Recognises the one common case that has too many pieces to list."""
    ends = (transfer.source, transfer.destination)
    return transfer.kind is Kind.ALL_TO_ALL and not phases.cut and all(each.is_even(transfer.shape) for each in ends)


def active_sub_axes(transfer: Transfer) -> SubAxes:
    """Returns the source's sub-axes along which data moves."""
    return (*_moved(transfer), *transfer.reduced)


def offsets(sub_axes: SubAxes) -> Ints:
    """Returns what each block index along `sub_axes` adds to a device's number."""
    result = np.zeros(1, np.int64)
    for sub_axis in runs_of(sub_axes):
        result = np.add.outer(result, np.arange(sub_axis.size) * sub_axis.stride).ravel()
    return result


def without(sub_axes: SubAxes, device: Any) -> Any:
    """Returns the first device of the group that `device` forms along `sub_axes`, where those coordinates are zero."""
    runs = runs_of(tuple(sorted(sub_axes, reverse=True)))
    return device - sum(run.coordinate(device) * run.stride for run in runs)


def agree(except_along: SubAxes, devices: Ints, device: int) -> NDArray[np.bool_]:
    """Returns which of `devices` have the same coordinates as `device`, except along the given sub-axes."""
    return without(except_along, devices) == without(except_along, device)


def totals_by_device(devices: Ints, amounts: Ints, mesh: Mesh) -> Ints:
    """Adds up amounts by device."""
    totals = np.zeros(mesh.size, np.int64)
    np.add.at(totals, devices, amounts)
    return totals


@lru_cache(maxsize=1)
def _overlaps(transfer: Transfer, phases: Phases) -> list[Ints]:
    return [_overlaps_along(transfer, dim, phases.followed) for dim in range(len(transfer.shape))]


def _overlaps_along(transfer: Transfer, dim: int, followed: SubAxes) -> Ints:
    """Returns a row (receiver, sender, start, extent) wherever a wanted window meets a source block along `dim`.

    The first two columns are this dimension's contribution to the two devices' numbers.
    """
    window, size, block = transfer.destination_window(dim), transfer.shape[dim], max(transfer.source_shape[dim], 1)
    starts = np.array(window.starts, np.int64)
    low, high = np.clip(starts, 0, size), np.clip(starts + window.size, 0, size)
    blocks_met = np.where(high > low, (high - 1) // block - low // block + 1, 0)
    wanted = np.repeat(np.arange(len(starts)), blocks_met)
    held = low[wanted] // block + np.arange(len(wanted)) - (np.cumsum(blocks_met) - blocks_met)[wanted]
    start = np.maximum(low[wanted], held * block)
    stop = np.minimum(high[wanted], (held + 1) * block)
    sender = offsets(transfer.source.dims[dim])[held]
    receiver = offsets(transfer.destination.dims[dim])[wanted] + sender - without(followed, sender)
    return np.stack([receiver, sender, start, stop - start], axis=1)


def _replica_sub_axes(transfer: Transfer) -> tuple[list[SubAxis], list[SubAxis]]:
    """Divides the sub-axes along which devices want the same data into (followed, cut).

    Such replicas should each receive a share of the data, and then broadcast it. In an all-gather that happens by
    itself if each piece is received by the replica that already holds it: the receiver *follows* the sender. That
    shares the work only if the wanted window spans blocks from every coordinate of the sub-axis. Otherwise each piece
    is *cut* into equal parts, unless it is too small for that to matter.
    """
    split = transfer.destination.split_sub_axes
    followed: list[SubAxis] = []
    cut = [sub_axis for sub_axis in transfer.reduced if sub_axis not in split]
    if _contended(transfer)[0]:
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
    """Returns the source's sub-axes that do not keep their place in the destination."""

    def places(sharding: Sharding) -> list[tuple[SubAxis, int, int]]:
        dims = enumerate(sharding.dims)
        return [
            (sub_axis, dim, num_shards(sub_axes[:position]))
            for dim, sub_axes in dims
            for position, sub_axis in enumerate(sub_axes)
        ]

    kept = places(transfer.destination)
    return tuple(place[0] for place in places(transfer.source) if place not in kept)


def _contended(transfer: Transfer) -> tuple[SubAxes, SubAxes]:
    """Finds the case in which all who want one block would ask the same replica for it.

    From [n/x] to [n/y], everyone who wants block i has y = i. Asking the nearest replica would leave all the sending to
    device (i, i). Returns the sub-axes that decide which block a device wants (y), and those that they displace (x).
    Both are empty if that cannot happen.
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


def _balanced_senders(transfer: Transfer, phases: Phases, receiver: Ints, sender: Ints) -> Ints:
    """Spreads the devices that want one block over its replicas. A device that holds it keeps its own."""
    deciding, displaced = _contended(transfer)
    if not deciding:
        return sender
    if phases.local:
        deciding = tuple(sub_axis for sub_axis in deciding if sub_axis in phases.local)
    turn = block_index(displaced, receiver) - block_index(displaced, sender)
    return (
        without(deciding, sender) + offsets(deciding)[(block_index(deciding, receiver) + turn) % num_shards(deciding)]
    )


def _rounds(sub_axes: list[SubAxis], inside: SubAxes, radix: int) -> tuple[SubAxes, ...]:
    """Groups sub-axes into rounds: first those inside a machine, and then those between machines."""
    ordered = sorted(sub_axes, reverse=True)
    near = [sub_axis for sub_axis in ordered if sub_axis in inside]
    far = [sub_axis for sub_axis in ordered if sub_axis not in inside]
    return _even_groups(near, radix) + _even_groups(far, radix)


def _even_groups(sub_axes: list[SubAxis], radix: int) -> tuple[SubAxes, ...]:
    """Returns the fewest groups that `radix` allows, as even as possible: 16 becomes 4 x 4, and not 8 x 2."""
    return min((_groups(sub_axes, limit) for limit in range(2, radix + 1)), key=len)


def _groups(sub_axes: list[SubAxis], limit: int) -> tuple[SubAxes, ...]:
    groups: list[SubAxes] = []
    for sub_axis in sub_axes:
        if groups and num_shards(groups[-1]) * sub_axis.size <= limit:
            groups[-1] += (sub_axis,)
        else:
            groups.append((sub_axis,))
    return tuple(groups)
