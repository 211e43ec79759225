"""Works out one device's part in a collective: in each round, what it sends to whom and where it puts what arrives.

The C++ transport knows nothing of meshes or shardings. It runs these plans over the buffers of one call, which are
numbered in this order: each move's source, each move's destination, and one scratch buffer. For example, this is the
plan of rank 0 for an all-reduce of four elements over two devices:

    round 0   send source[2:4] to rank 1        destination[0:2] = source[0:2] + what rank 1 sends
    round 1   send destination[0:2] to rank 1   destination[2:4] = what rank 1 sends

This module also bounds the memory of the message buffers, which is part of a plan's `peak_bytes`.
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
from meshcut.hardware.target import Target
from meshcut.sharding import Mesh, SubAxes, Transfer, block_index, collective_plan, num_shards
from meshcut.sharding.collective_plan import Ints, Pieces, offsets, without

PAGE_BYTES = 4096
MIN_CHANNEL_BYTES = 2 * PAGE_BYTES
MAX_CHANNEL_BYTES = 512 * 1024
BUFFER_BUDGET_BYTES = 3 * 1024 * 1024
SCRATCH_ALIGNMENT_BYTES = 64
PEER_ENTRY_BYTES = 700
"""What the transport's table of plans takes for each peer in a round of a move. The figure was measured."""
PIECE_ENTRY_BYTES = 300
"""The same for each piece of the array that the rounds name."""


class Regions(NamedTuple):
    """A list of strided boxes in one buffer, whose elements are taken one after the other."""

    buffer: int
    itemsize: int
    strides: tuple[int, ...]
    rows: Ints
    """One row for each box, in elements: its offset, the first element to take, how many to take, and its extents."""

    @property
    def bytes(self) -> int:
        """The size of all the elements that are taken."""
        return int(self.rows[:, 2].sum()) * self.itemsize


class Send(NamedTuple):
    """A part of the message to `peer`. All the sends to one peer in a round are joined into one message."""

    peer: int
    regions: Regions


class Receive(NamedTuple):
    """Fills `destination` by reducing the terms from left to right. A term is a peer's rank, or local regions."""

    destination: Regions
    terms: list[int | Regions]
    dtype: str
    reduce_op: str


@dataclass
class Round:
    """The sends and receives that proceed together. A round starts when the one before has ended."""

    sends: list[Send] = field(default_factory=list)
    receives: list[Receive] = field(default_factory=list)


@dataclass(frozen=True)
class MessagePlan:
    """One device's rounds in a collective, and the size of each buffer of the call."""

    buffer_bytes: list[int]
    padded: list[int]
    """The numbers of the destination buffers that have padding, which no message writes."""
    rounds: list[Round]

    def messages(self) -> Iterator[tuple[int, int]]:
        """Yields the peer and the payload bytes of every message, in either direction."""
        for each in self.rounds:
            going, coming = Counter[int](), Counter[int]()
            for send in each.sends:
                going[send.peer] += send.regions.bytes
            for receive in each.receives:
                peers = [term for term in receive.terms if isinstance(term, int)]
                coming.update(dict.fromkeys(peers, receive.destination.bytes))
            yield from (*going.items(), *coming.items())


def bucket_key(bucket: Bucket) -> int:
    """Returns a hash of a bucket's content, by which all functions of a bundle share one table of message plans."""
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(bucket)) >> 1  # MLIR attributes take 63 bits.


def message_plan(bucket: Bucket, mesh: Mesh, target: Target, rank: int) -> MessagePlan:
    """Returns one rank's plan for a bucket. The moves of the bucket share their rounds and messages."""
    count = len(bucket.moves)
    *scratch_starts, scratch_total = _scratch_starts(bucket, mesh, target)
    # With the widest elements first, every element of a message is aligned.
    order = sorted(range(count), key=lambda index: -_itemsize(bucket.moves[index]))
    rounds: list[Round] = []
    for index in order:
        buffers = _Buffers(index, count + index, 2 * count, scratch_starts[index])
        own_rounds = _MovePlanner(bucket.moves[index], mesh, target, rank, buffers).rounds()
        rounds += [Round() for _ in range(len(own_rounds) - len(rounds))]
        for merged, this_round in zip(rounds, own_rounds, strict=False):
            merged.sends += this_round.sends
            merged.receives += this_round.receives
    sizes = [*map(_source_bytes, bucket.moves), *map(_destination_bytes, bucket.moves), scratch_total]
    padded = [count + index for index, move in enumerate(bucket.moves) if _has_padding(move.transfer, rank)]
    return MessagePlan(sizes, padded, rounds)


def scratch_bytes(bucket: Bucket, mesh: Mesh, target: Target) -> int:
    """Returns the size of a call's scratch buffer for partial sums. It is the same on all devices, and never 0."""
    return _scratch_starts(bucket, mesh, target)[-1]


def buffer_bytes(buckets: Iterable[Bucket], mesh: Mesh, target: Target) -> int:
    """Returns a bound on the message buffers of a worker that runs these buckets, including shared memory."""
    distinct = set(buckets)
    channels = 0
    for background in (False, True):
        transfers = {move.transfer for bucket in distinct if bucket.background == background for move in bucket.moves}
        groups = {sub_axes for transfer in transfers for sub_axes in _peer_sub_axes(transfer, mesh, target)}
        channels += len({peer for sub_axes in groups for peer in offsets(sub_axes).tolist() if peer})
    wanted = channels * _useful_channel_bytes(distinct)
    return max(min(wanted, BUFFER_BUDGET_BYTES), channels * MIN_CHANNEL_BYTES)


def table_bytes(buckets: Iterable[Bucket], mesh: Mesh, target: Target) -> int:
    """Estimates the memory of a worker's message plans for these buckets. It grows with the number of devices."""
    total = 0
    for transfer, count in Counter(move.transfer for bucket in set(buckets) for move in bucket.moves).items():
        peers = list(map(num_shards, _peer_sub_axes(transfer, mesh, target)))
        total += count * (PEER_ENTRY_BYTES * sum(peers) + PIECE_ENTRY_BYTES * min(math.prod(peers), mesh.size))
    return total


def channel_bytes(buckets: Iterable[Bucket], weights: Sequence[float]) -> list[int]:
    """Shares a worker's budget among its channels in proportion to their weights, within `buffer_bytes`."""
    useful_bytes = _useful_channel_bytes(buckets)
    granted = [MIN_CHANNEL_BYTES] * len(weights)
    spare_bytes, unmet = max(BUFFER_BUDGET_BYTES - sum(granted), 0), math.fsum(weights)
    # The heaviest channels are served first, so that what they cannot use goes to the others.
    for index in sorted(range(len(weights)), key=lambda index: -weights[index]):
        share_bytes = int(spare_bytes * min(weights[index] / unmet, 1)) // PAGE_BYTES * PAGE_BYTES
        granted[index] = min(MIN_CHANNEL_BYTES + share_bytes, useful_bytes)
        spare_bytes -= granted[index] - MIN_CHANNEL_BYTES
        unmet -= weights[index]
    return granted


def _useful_channel_bytes(buckets: Iterable[Bucket]) -> int:
    """Returns the size beyond which a channel has no use for a larger buffer."""
    sizes = (sum(max(_source_bytes(move), _destination_bytes(move)) for move in bucket.moves) for bucket in buckets)
    return min(_round_up(max(sizes, default=0), PAGE_BYTES) + MIN_CHANNEL_BYTES, MAX_CHANNEL_BYTES)


def _peer_sub_axes(transfer: Transfer, mesh: Mesh, target: Target) -> list[SubAxes]:
    """Returns, for each round, the sub-axes along which a device can differ from its peers."""
    phases = collective_plan.phases_of(transfer, mesh, target)
    crossed = collective_plan.crossed_sub_axes(transfer, mesh, phases)
    return [*phases.reduce, tuple(sorted({*crossed, *phases.exchange_terms}, reverse=True)), *phases.broadcast]


def _scratch_starts(bucket: Bucket, mesh: Mesh, target: Target) -> list[int]:
    """Returns where each move's part of the scratch buffer starts, followed by the buffer's size."""
    sizes = (collective_plan.staged_elements(move.transfer, mesh, target) * _itemsize(move) for move in bucket.moves)
    *starts, total = itertools.accumulate((_round_up(size, SCRATCH_ALIGNMENT_BYTES) for size in sizes), initial=0)
    return [*starts, max(total, 1)]


def _destination_origin(transfer: Transfer, rank: int) -> list[int]:
    """Returns where a rank's destination block starts in the whole array."""
    dims = itertools.zip_longest(transfer.destination.dims, transfer.destination_shape, transfer.windows)
    blocks = ((block_index(sub_axes, rank), length, window) for sub_axes, length, window in dims)
    return [window.starts[index] if window else index * length for index, length, window in blocks]


def _has_padding(transfer: Transfer, rank: int) -> bool:
    spans = zip(_destination_origin(transfer, rank), transfer.destination_shape, transfer.shape, strict=True)
    return any(start < 0 or start + length > size for start, length, size in spans)


def _itemsize(move: Move) -> int:
    return np.dtype(move.dtype).itemsize


def _source_bytes(move: Move) -> int:
    return math.prod(move.transfer.source_shape) * _itemsize(move)


def _destination_bytes(move: Move) -> int:
    return math.prod(move.transfer.destination_shape) * _itemsize(move)


def _round_up(size: int, multiple: int) -> int:
    return -(-size // multiple) * multiple


class _Buffers(NamedTuple):
    """The numbers of one move's buffers, and where its part of the scratch buffer starts."""

    source: int
    destination: int
    scratch: int
    scratch_start_bytes: int


class _MovePlanner:
    """Turns one device's pieces of a transfer into rounds. `sharding.collective_plan` describes the three phases."""

    def __init__(self, move: Move, mesh: Mesh, target: Target, rank: int, buffers: _Buffers):
        self.move, self.rank, self.buffers = move, rank, buffers
        self.transfer = transfer = move.transfer
        self.phases = collective_plan.phases_of(transfer, mesh, target)
        self.wanted = collective_plan.pieces_wanted(transfer, mesh, self.phases, rank)
        self.destination_origin = _destination_origin(transfer, rank)

        # The pieces that this device still has a term of, and where the terms are. Each combining round replaces both.
        self.held = collective_plan.pieces_held(transfer, mesh, self.phases, rank)
        source_origin = [start for start, _ in transfer.source.box(transfer.shape, rank)]
        self.terms = self._in_block(buffers.source, transfer.source_shape, source_origin, self.held)
        self.scratch_used = buffers.scratch_start_bytes // _itemsize(move)

    def rounds(self) -> list[Round]:
        rounds = [self._reduce(sub_axes) for sub_axes in self.phases.reduce]
        rounds.append(self._exchange())
        collected: SubAxes = ()
        for sub_axes in self.phases.broadcast:
            rounds.append(self._broadcast(sub_axes, collected))
            collected += sub_axes
        return rounds

    def _reduce(self, sub_axes: SubAxes) -> Round:
        """Each member of the group takes over the pieces whose receivers agree with it along `sub_axes`."""
        group, mine = self._group(sub_axes, self.rank), block_index(sub_axes, self.rank)
        taker = block_index(sub_axes, self.held.receiver)
        this_round = Round()
        for index, peer in enumerate(group):
            if index != mine and np.any(taker == index):
                this_round.sends.append(Send(peer, self._terms_of(taker == index)))
        own = self._terms_of(taker == mine)
        self.held = self.held[taker == mine]
        self.terms = self._in_scratch(self.held.count)
        if len(self.held.count):
            this_round.receives.append(
                self._receive(self.terms, [own if peer == self.rank else peer for peer in group])
            )
        return this_round

    def _exchange(self) -> Round:
        """Each piece goes to its receiver, which reduces whatever terms remain."""
        this_round = Round()
        for row, receiver in enumerate(self.held.receiver.tolist()):
            if receiver != self.rank:
                this_round.sends.append(Send(receiver, self._terms_of(slice(row, row + 1))))
        own = self._terms_of(self.held.receiver == self.rank)
        owned = self.wanted[self.wanted.receiver == self.rank]
        destinations = self._in_destination(owned)
        for row, sender in enumerate(owned.sender.tolist()):
            terms = [own if peer == self.rank else peer for peer in self._group(self.phases.exchange_terms, sender)]
            this_round.receives.append(
                self._receive(destinations._replace(rows=destinations.rows[row : row + 1]), terms)
            )
        return this_round

    def _broadcast(self, sub_axes: SubAxes, collected: SubAxes) -> Round:
        """Each member of the group gives the others all that it has collected so far."""
        shared = self.wanted[collective_plan.agree(collected + sub_axes, self.wanted.receiver, self.rank)]
        regions, member = self._in_destination(shared), block_index(sub_axes, shared.receiver)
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

    def _in_destination(self, pieces: Pieces) -> Regions:
        return self._in_block(
            self.buffers.destination, self.transfer.destination_shape, self.destination_origin, pieces
        )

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
