"""One device's part in a collective: rounds of what to send to whom, and where to put what arrives.

The transport knows nothing of meshes or shardings. It runs these schedules over the buffers of one call, which are
numbered: each move's source, then each move's destination, then one scratch buffer.
"""

import itertools
import math
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash

from meshcut.backends.executable import Bucket, Move
from meshcut.sharding import Mesh, SubAxes, Transfer, block_index, collective_plan, num_shards
from meshcut.sharding.collective_plan import Ints, Pieces, offsets, without
from meshcut.target import Target

PAGE_BYTES = 4096
MIN_CHANNEL_BYTES = 2 * PAGE_BYTES
MAX_CHANNEL_BYTES = 512 * 1024
BUFFER_BUDGET_BYTES = 3 * 1024 * 1024
SCRATCH_ALIGNMENT_BYTES = 64


class Regions(NamedTuple):
    """Strided boxes of one buffer, taken one after the other. Everything is counted in elements."""

    buffer: int
    itemsize: int
    strides: tuple[int, ...]
    rows: Ints
    """For each box: its offset, the first and the number of its elements to take, then its extents."""

    @property
    def bytes(self) -> int:
        return int(self.rows[:, 2].sum()) * self.itemsize


class Send(NamedTuple):
    peer: int
    regions: Regions


class Receive(NamedTuple):
    """Fills `destination` by combining the terms from left to right. A term comes from a peer, or from local memory."""

    destination: Regions
    terms: list[int | Regions]
    dtype: str
    reduce_op: str


@dataclass
class Round:
    """Each peer gets one message. A round starts when the one before has ended."""

    sends: list[Send] = field(default_factory=list)
    receives: list[Receive] = field(default_factory=list)


@dataclass(frozen=True)
class Schedule:
    buffer_bytes: list[int]
    padded: list[int]
    """The destinations of which some part is padding."""
    rounds: list[Round]

    def messages(self) -> Iterator[tuple[int, int]]:
        """The peer and the bytes of each message, coming or going."""
        for each in self.rounds:
            going, coming = Counter[int](), Counter[int]()
            for send in each.sends:
                going[send.peer] += send.regions.bytes
            for receive in each.receives:
                peers = [term for term in receive.terms if isinstance(term, int)]
                coming.update(dict.fromkeys(peers, receive.destination.bytes))
            yield from (*going.items(), *coming.items())


def bucket_key(bucket: Bucket) -> int:
    """Names a bucket by its content, so that all functions of a bundle share one table of schedules."""
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(bucket)) >> 1  # MLIR attributes take 63 bits.


def schedule(bucket: Bucket, mesh: Mesh, target: Target, rank: int) -> Schedule:
    count = len(bucket.moves)
    *scratch_starts, scratch_total = _scratch_starts(bucket, mesh, target)
    # With the widest elements first, every element of a message is aligned.
    order = sorted(range(count), key=lambda index: -_itemsize(bucket.moves[index]))
    rounds: list[Round] = []
    for index in order:
        buffers = _Buffers(index, count + index, 2 * count, scratch_starts[index])
        steps = _MoveScheduler(bucket.moves[index], mesh, target, rank, buffers).rounds()
        rounds += [Round() for _ in range(len(steps) - len(rounds))]
        for merged, step in zip(rounds, steps, strict=False):
            merged.sends += step.sends
            merged.receives += step.receives
    sizes = [*map(_source_bytes, bucket.moves), *map(_target_bytes, bucket.moves), scratch_total]
    padded = [count + index for index, move in enumerate(bucket.moves) if _has_padding(move.transfer, rank)]
    return Schedule(sizes, padded, rounds)


def scratch_bytes(bucket: Bucket, mesh: Mesh, target: Target) -> int:
    """The size of a call's scratch buffer. It is the same on every device, and never zero."""
    return _scratch_starts(bucket, mesh, target)[-1]


def buffer_bytes(buckets: Iterable[Bucket], mesh: Mesh, target: Target) -> int:
    """Bound on the message buffers of a worker that runs these buckets, shared memory included."""
    distinct = set(buckets)
    channels = 0
    for background in (False, True):
        transfers = {move.transfer for bucket in distinct if bucket.background == background for move in bucket.moves}
        groups = {sub_axes for transfer in transfers for sub_axes in _groups_met(transfer, mesh, target)}
        channels += min(mesh.size - 1, sum(num_shards(sub_axes) - 1 for sub_axes in groups))
    wanted = channels * _useful_channel_bytes(distinct)
    return max(min(wanted, BUFFER_BUDGET_BYTES), channels * MIN_CHANNEL_BYTES)


def channel_bytes(buckets: Iterable[Bucket], claims: Sequence[float]) -> list[int]:
    """Shares a worker's budget among its channels in proportion to their claims, and stays within `buffer_bytes`."""
    useful_bytes = _useful_channel_bytes(buckets)
    granted = [MIN_CHANNEL_BYTES] * len(claims)
    spare_bytes, unmet = max(BUFFER_BUDGET_BYTES - sum(granted), 0), math.fsum(claims)
    # The largest first, so that what they cannot use goes to the others.
    for index in sorted(range(len(claims)), key=lambda index: -claims[index]):
        share_bytes = int(spare_bytes * min(claims[index] / unmet, 1)) // PAGE_BYTES * PAGE_BYTES
        granted[index] = min(MIN_CHANNEL_BYTES + share_bytes, useful_bytes)
        spare_bytes -= granted[index] - MIN_CHANNEL_BYTES
        unmet -= claims[index]
    return granted


def _useful_channel_bytes(buckets: Iterable[Bucket]) -> int:
    sizes = (sum(max(_source_bytes(move), _target_bytes(move)) for move in bucket.moves) for bucket in buckets)
    return min(_round_up(max(sizes, default=0), PAGE_BYTES) + MIN_CHANNEL_BYTES, MAX_CHANNEL_BYTES)


def _groups_met(transfer: Transfer, mesh: Mesh, target: Target) -> list[SubAxes]:
    """For each round, the parts along which a device can differ from its peers."""
    way = collective_plan.route(transfer, mesh, target)
    crossed = collective_plan.crossed_sub_axes(transfer, mesh, way)
    return [*way.combine, tuple(sorted({*crossed, *way.fetch_terms}, reverse=True)), *way.spread]


def _scratch_starts(bucket: Bucket, mesh: Mesh, target: Target) -> list[int]:
    sizes = (collective_plan.staged_elements(move.transfer, mesh, target) * _itemsize(move) for move in bucket.moves)
    *starts, total = itertools.accumulate((_round_up(size, SCRATCH_ALIGNMENT_BYTES) for size in sizes), initial=0)
    return [*starts, max(total, 1)]


def _target_origin(transfer: Transfer, rank: int) -> list[int]:
    dims = enumerate(transfer.destination.dims)
    return [transfer.destination_window(dim).starts[block_index(sub_axes, rank)] for dim, sub_axes in dims]


def _has_padding(transfer: Transfer, rank: int) -> bool:
    spans = zip(_target_origin(transfer, rank), transfer.destination_shape, transfer.shape, strict=True)
    return any(start < 0 or start + length > size for start, length, size in spans)


def _itemsize(move: Move) -> int:
    return np.dtype(move.dtype).itemsize


def _source_bytes(move: Move) -> int:
    return math.prod(move.transfer.source_shape) * _itemsize(move)


def _target_bytes(move: Move) -> int:
    return math.prod(move.transfer.destination_shape) * _itemsize(move)


def _round_up(size: int, multiple: int) -> int:
    return -(-size // multiple) * multiple


class _Buffers(NamedTuple):
    source: int
    destination: int
    scratch: int
    scratch_start_bytes: int


class _MoveScheduler:
    """Picks one device's rows out of the pieces of a transfer, and turns them into rounds (see sharding.flows)."""

    def __init__(self, move: Move, mesh: Mesh, target: Target, rank: int, buffers: _Buffers):
        self.move, self.rank, self.buffers = move, rank, buffers
        self.transfer = transfer = move.transfer
        self.route = collective_plan.route(transfer, mesh, target)
        self.wanted = collective_plan.pieces_wanted(transfer, mesh, self.route, rank)
        self.target_origin = _target_origin(transfer, rank)

        # The pieces that this device still has a term of, and where the terms are. Each combining round replaces both.
        self.held = collective_plan.pieces_held(transfer, mesh, self.route, rank)
        source_origin = [start for start, _ in transfer.source.box(transfer.shape, rank)]
        self.terms = self._in_block(buffers.source, transfer.source_shape, source_origin, self.held)
        self.scratch_used = buffers.scratch_start_bytes // _itemsize(move)

    def rounds(self) -> list[Round]:
        rounds = [self._combine(sub_axes) for sub_axes in self.route.combine]
        rounds.append(self._fetch())
        collected: SubAxes = ()
        for sub_axes in self.route.spread:
            rounds.append(self._spread(sub_axes, collected))
            collected += sub_axes
        return rounds

    def _combine(self, sub_axes: SubAxes) -> Round:
        """Each member of the group takes over the pieces whose owners agree with it along `sub_axes`."""
        group, mine = self._group(sub_axes, self.rank), block_index(sub_axes, self.rank)
        taker = block_index(sub_axes, self.held.owner)
        step = Round()
        for index, peer in enumerate(group):
            if index != mine and np.any(taker == index):
                step.sends.append(Send(peer, self._terms_of(taker == index)))
        own = self._terms_of(taker == mine)
        self.held = self.held[taker == mine]
        self.terms = self._in_scratch(self.held.count)
        if len(self.held.count):
            step.receives.append(self._receive(self.terms, [own if peer == self.rank else peer for peer in group]))
        return step

    def _fetch(self) -> Round:
        step = Round()
        for row, owner in enumerate(self.held.owner.tolist()):
            if owner != self.rank:
                step.sends.append(Send(owner, self._terms_of(slice(row, row + 1))))
        own = self._terms_of(self.held.owner == self.rank)
        owned = self.wanted[self.wanted.owner == self.rank]
        destinations = self._in_target(owned)
        for row, holder in enumerate(owned.holder.tolist()):
            terms = [own if peer == self.rank else peer for peer in self._group(self.route.fetch_terms, holder)]
            step.receives.append(self._receive(destinations._replace(rows=destinations.rows[row : row + 1]), terms))
        return step

    def _spread(self, sub_axes: SubAxes, collected: SubAxes) -> Round:
        """Each member of the group gives the others all that it has collected so far."""
        shared = self.wanted[collective_plan.agree(collected + sub_axes, self.wanted.owner, self.rank)]
        regions, member = self._in_target(shared), block_index(sub_axes, shared.owner)
        group = self._group(sub_axes, self.rank)
        has = {peer: regions._replace(rows=regions.rows[member == index]) for index, peer in enumerate(group)}
        own = has.pop(self.rank)
        sends = [Send(peer, own) for peer in has if len(own.rows)]
        return Round(
            sends, [self._receive(destination, [peer]) for peer, destination in has.items() if len(destination.rows)]
        )

    @staticmethod
    def _group(sub_axes: SubAxes, member: int) -> list[int]:
        return (without(sub_axes, member) + offsets(sub_axes)).tolist()

    def _receive(self, destination: Regions, terms: list[int | Regions]) -> Receive:
        return Receive(destination, terms, self.move.dtype, self.transfer.source.reduce_op.value)

    def _terms_of(self, rows: np.ndarray | slice) -> Regions:
        return self.terms._replace(rows=self.terms.rows[rows])

    def _in_target(self, pieces: Pieces) -> Regions:
        return self._in_block(self.buffers.destination, self.transfer.destination_shape, self.target_origin, pieces)

    def _in_block(self, buffer: int, shape: Sequence[int], origin: Sequence[int], pieces: Pieces) -> Regions:
        strides = tuple(math.prod(shape[dim + 1 :]) for dim in range(len(shape)))
        offset = (pieces.start - np.array(origin, np.int64)) @ np.array(strides, np.int64)
        rows = np.column_stack([offset, pieces.first, pieces.count, pieces.extent])
        return Regions(buffer, _itemsize(self.move), strides, rows)

    def _in_scratch(self, counts: Ints) -> Regions:
        offset = self.scratch_used + np.cumsum(counts) - counts
        self.scratch_used += int(counts.sum())
        rows = np.column_stack([offset, np.zeros_like(counts), counts, counts])
        return Regions(self.buffers.scratch, _itemsize(self.move), (1,), rows)
