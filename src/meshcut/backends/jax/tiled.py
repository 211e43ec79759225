"""The lowering of transfers for accelerators. It differs from the one for CPUs (collectives.py) in three ways.

- Collectives are *tiled*: they join or split a real dimension, so XLA can fuse and overlap them with their neighbours.
- A group lists its devices in mesh order, which is their order on the hardware (tile_layout.py).
- A gather or a reduce-scatter that spans machines has two stages. On GPUs, the slow one serves a whole bucket.

For example, seven weights are gathered over 64 machines of 8 devices. Each device joins its seven blocks into one
message, and gathers that with its 63 counterparts on the other machines, so the ring's long latency is paid once.
Seven gathers inside the machine then bring in the other 7/8 of the bytes, over the fast links.

A scatter has its stages in the other order. `begin` makes the one inside the machine and `finish` the other, so a
pipelined loop carries only an eighth of a layer's gradients into its next trip.

With checksums, nothing is added on the way. A reduce-scatter is then an all-to-all, which sends the same bytes, and a
local sum. The module fixes that sum's order, so its bits do not depend on how the machines are wired.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.backends.jax import axes
from meshcut.backends.jax.collectives import beyond
from meshcut.backends.jax.messages import JOIN_BYTES, Packing, Stages, pack, split_columns
from meshcut.backends.jax.primitives import Primitives
from meshcut.backends.jax.renumbering import renumber, with_inside_first
from meshcut.backends.jax.tile_layout import Stage, from_tiles, in_mesh_order, to_tiles
from meshcut.backends.jax.transfers import SPARE_ELEMENTS, InFlight, ShardMapCollectives, Token, is_mostly_padding
from meshcut.hardware.target import Target
from meshcut.sharding import Kind, Mesh, ReduceOp, SubAxes, Transfer, num_shards

_Move = tuple[Transfer, jax.Array]
_Way = Callable[[Primitives, list[_Move]], InFlight]


class _Stages(NamedTuple):
    """The collectives of a reduce-scatter, in order. An all-gather runs them backwards."""

    inside: list[Stage]
    between: Stage | None


class TiledCollectives(ShardMapCollectives):
    """Traces transfers as accelerators run them. It must be used inside `axes.on_stacks`, or a like `shard_map`."""

    def __init__(
        self, mesh: Mesh, target: Target, platform_name: str, over_gloo: bool = False, checksums: bool = False
    ) -> None:
        """The platform "cpu" lets CPUs stand in for accelerators, and also keeps the collectives in order."""
        super().__init__(mesh, platform_name, checksums)
        self._inside, self._adds_locally = target.inside_sub_axes(mesh), over_gloo or checksums
        # libtpu turns a reduce-scatter of a matrix into an all-reduce, with twice the bytes, but not one of a stack.
        self._scatters_stacks = target.platform == "tpu"
        # It also fuses some with their neighbours, and then finds that it cannot do so for a group of odd size.
        self._refuses_odd_groups = target.platform == "tpu"
        # Flattening a block undoes a TPU's tiles, which costs memory and compile time, and slices are few hops apart.
        self._packs_blocks = self.carries_transfers = target.platform != "tpu"

    def finish(self, token: Token, pending: InFlight, after: Sequence[jax.Array]) -> tuple[Token, list[jax.Array]]:
        return self._traced(token, jax.tree.map(partial(self.ordering.gate, token.ready), pending).finish)

    def _depart(self, primitives: Primitives, moves: list[_Move]) -> InFlight:
        """Sorts the moves into those that can share messages, and starts each set."""
        alike: dict[tuple[_Way, object], list[int]] = defaultdict(list)
        for position, (transfer, block) in enumerate(moves):
            kind, is_sum = transfer.kind, _adds_on_the_way(transfer, block)
            if kind is Kind.ALL_GATHER and _suits_tiles(transfer):
                alike[self._gather_all, block.dtype].append(position)
            elif kind is Kind.REDUCE_SCATTER and is_sum and _suits_tiles(transfer):
                alike[self._scatter_all, block.dtype].append(position)
            elif kind is Kind.ALL_REDUCE and is_sum and block.size and primitives.is_checked:
                alike[self._sum_all, (in_mesh_order(transfer.reduced), block.dtype)].append(position)
            else:
                alike[super()._depart, None].append(position)
        flights = [way(primitives, [moves[each] for each in positions]) for (way, _), positions in alike.items()]
        arrivals, order = [each.arrive for each in flights], np.argsort(list(itertools.chain(*alike.values())))

        def arrive(primitives: Primitives, arrays: Any) -> list[jax.Array]:
            blocks = [block for way, each in zip(arrivals, arrays, strict=True) for block in way(primitives, each)]
            return [blocks[place] for place in order]

        return InFlight([each.arrays for each in flights], arrive)

    def _move(self, primitives: Primitives, transfer: Transfer, block: jax.Array) -> jax.Array:
        if transfer.kind is Kind.ALL_TO_ALL and _suits_tiles(transfer):
            return _all_to_all(primitives, transfer, block)
        if transfer.reduced and block.size and _adds_on_the_way(transfer, block):
            if primitives.is_checked:
                (block,) = self._sum_all(primitives, [(transfer, block)]).finish(primitives)
            else:
                block = lax.psum(block, axes.names(in_mesh_order(transfer.reduced)))
            rest = replace(transfer, source=replace(transfer.source, partial=transfer.destination.partial))
            if transfer.kind is not Kind.ALL_REDUCE:
                (block,) = self._depart(primitives, [(rest, block)]).finish(primitives)
            return block
        return super()._move(primitives, transfer, block)

    def _stages_for(self, splits: list[SubAxes]) -> _Stages:
        """Inside a machine each dimension has a stage of its own, so that the large block is not transposed.

        The largest group goes next to the large block, and so carries nearly all the bytes.
        """
        inside = [in_mesh_order(each for each in sub_axes if each in self._inside) for sub_axes in splits]
        between = [tuple(each for each in sub_axes if each not in self._inside) for sub_axes in splits]
        stages = [Stage(group, dim) for dim, group in enumerate(inside) if group]
        stages.sort(key=lambda stage: -num_shards(stage.group))
        crossing = Stage.of(between)
        return _Stages(stages, crossing._replace(follows=stages[-1].dim) if crossing and stages else crossing)

    def _gather_all(self, primitives: Primitives, moves: list[_Move]) -> InFlight:
        transfers, renumberings = self._renumbered(moves)
        blocks = renumber(primitives, [block for _, block in moves], renumberings)
        stages = [self._stages_for(_splits(transfer)) for transfer in transfers]

        def untiled(arrived: list[jax.Array]) -> list[jax.Array]:
            return [
                from_tiles(tiles, transfer, _splits(transfer), [*inside, between])
                for tiles, transfer, (inside, between) in zip(arrived, transfers, stages, strict=True)
            ]

        return self._gather_in_stages(primitives, blocks, stages).then(untiled)

    def _scatter_all(self, primitives: Primitives, moves: list[_Move]) -> InFlight:
        transfers, renumberings = self._renumbered(moves)
        stages = [self._stages_for(_splits(transfer)) for transfer in transfers]
        tiles = [
            to_tiles(block, transfer, _splits(transfer), [*inside, between])
            for transfer, (_, block), (inside, between) in zip(transfers, moves, stages, strict=True)
        ]
        return self._scatter_in_stages(primitives, tiles, stages).then_send(partial(renumber, permutes=renumberings))

    def _renumbered(self, moves: list[_Move]) -> tuple[list[Transfer], list[Transfer | None]]:
        """Splits each gather or scatter into one that transposes no large block, and perhaps a permute."""
        inside = self._inside if self._packs_blocks else ()
        parts = [with_inside_first(transfer, block.dtype.itemsize, inside) for transfer, block in moves]
        return [transfer for transfer, _ in parts], [permute for _, permute in parts]

    def _gather_in_stages(self, primitives: Primitives, blocks: Sequence[jax.Array], stages: list[_Stages]) -> InFlight:
        """Makes every stage, and leaves only the unpacking of the last. XLA itself joins gathers without a copy."""
        flight = InFlight(blocks)
        for level in filter(any, reversed(_levels(stages))):
            is_inside = any(stage and stage.group[0] in self._inside for stage in level)
            messages, packing = self._pack(flight.finish(primitives), level, False, 0 if is_inside else JOIN_BYTES)
            flight = InFlight(_send(_gather, primitives, messages, packing.stages)).then(packing.unpack)
        return flight

    def _scatter_in_stages(self, primitives: Primitives, blocks: list[jax.Array], stages: list[_Stages]) -> InFlight:
        """Makes the stages inside the machine, and packs the messages of the one between machines."""

        def arrive(packing: Packing, primitives: Primitives, messages: list[jax.Array]) -> list[jax.Array]:
            return packing.unpack(_send(self._scatter, primitives, messages, packing.stages))

        flight = InFlight(blocks)
        for level in _levels(stages):
            messages, packing = self._pack(flight.finish(primitives), level, True, JOIN_BYTES)
            flight = InFlight(messages, partial(arrive, packing))
        return flight

    def _pack(
        self, blocks: list[jax.Array], stages: Stages, scatters: bool, join_bytes: int
    ) -> tuple[list[jax.Array], Packing]:
        return pack(blocks, stages, scatters, join_bytes) if self._packs_blocks else (blocks, Packing(stages))

    def _scatter(self, primitives: Primitives, tiles: jax.Array, stage: Stage) -> jax.Array:
        """Gloo's own reduce-scatter is never used, since it overwrites data that it is sending (JAX issue 40830)."""
        is_refused = self._refuses_odd_groups and num_shards(stage.group) % 2
        if self._adds_locally or is_refused:
            pieces = _unjoined(tiles, stage.dim, num_shards(stage.group))
            return primitives.add(primitives.all_to_all(pieces, stage.group))
        if self._scatters_stacks and tiles.ndim <= 2:
            return lax.psum_scatter(_unjoined(tiles, stage.dim, num_shards(stage.group)), axes.names(stage.group))
        return lax.psum_scatter(tiles, axes.names(stage.group), scatter_dimension=stage.dim, tiled=True)

    def _sum_all(self, primitives: Primitives, moves: list[_Move]) -> InFlight:
        """All-reduces blocks over one group with checksums: by a gather if they are small, or else a scatter first."""
        group, shapes = in_mesh_order(moves[0][0].reduced), [block.shape for _, block in moves]
        joined, count = jnp.concatenate([block.ravel() for _, block in moves]), num_shards(group)
        sizes = list(map(math.prod, shapes))

        def unjoined(totals: list[jax.Array]) -> list[jax.Array]:
            return list(map(jnp.reshape, split_columns(totals[0][: sum(sizes)], sizes), shapes))

        if count == 2 or count * joined.size <= SPARE_ELEMENTS:
            return InFlight(joined, lambda later, terms: [later.add(later.all_gather(terms, group))]).then(unjoined)
        stages = [self._stages_for([group])]
        scatter = self._scatter_in_stages(primitives, [jnp.pad(joined, (0, -joined.size % count))], stages)

        def gather(primitives: Primitives, shares: list[jax.Array]) -> list[jax.Array]:
            return self._gather_in_stages(primitives, shares, stages).finish(primitives)

        return scatter.then_send(gather).then(unjoined)


def _levels(stages: Sequence[_Stages]) -> list[Stages]:
    """Returns the stages that several blocks can make together, in the order of a scatter."""
    return [*itertools.zip_longest(*(each.inside for each in stages)), tuple(each.between for each in stages)]


def _send(
    collective: Callable[[Primitives, jax.Array, Stage], jax.Array],
    primitives: Primitives,
    messages: Sequence[jax.Array],
    stages: Stages,
) -> list[jax.Array]:
    pairs = zip(messages, stages, strict=True)
    return [collective(primitives, message, stage) if stage else message for message, stage in pairs]


def _gather(primitives: Primitives, block: jax.Array, stage: Stage) -> jax.Array:
    gather = partial(lax.all_gather, axis_name=axes.names(stage.group), axis=stage.dim, tiled=True)
    return primitives.carry(gather, block, block.shape, num_shards(stage.group))


def _unjoined(block: jax.Array, dim: int, count: int) -> jax.Array:
    """Cuts one dimension of a block into `count` pieces, and returns them as a stack."""
    return jnp.moveaxis(block.reshape(*block.shape[:dim], count, -1, *block.shape[dim + 1 :]), dim, 0)


def _all_to_all(primitives: Primitives, transfer: Transfer, block: jax.Array) -> jax.Array:
    added, removed = beyond(transfer.destination, transfer.source), beyond(transfer.source, transfer.destination)
    split, join = Stage.of(added), Stage.of(removed)
    assert split and join
    tiles = to_tiles(block, transfer, added, [split])
    piece = [size // num_shards(split.group) if dim == split.dim else size for dim, size in enumerate(tiles.shape)]
    names = axes.names(split.group)
    tiles = primitives.carry(lambda sent: lax.all_to_all(sent, names, split.dim, join.dim, tiled=True), tiles, piece)
    return from_tiles(tiles, transfer, removed, [join])


def _splits(transfer: Transfer) -> list[SubAxes]:
    """Returns the sub-axes that an all-gather removes from each dimension, or that a reduce-scatter adds."""
    if transfer.reduced:
        return beyond(transfer.destination, transfer.source)
    return beyond(transfer.source, transfer.destination)


def _suits_tiles(transfer: Transfer) -> bool:
    return 0 not in transfer.shape and not is_mostly_padding(transfer)


def _adds_on_the_way(transfer: Transfer, block: jax.Array) -> bool:
    """Returns whether the links may reduce blocks. Only sums are, and of booleans and 8-bit floats not even those."""
    is_tiny_float = jnp.issubdtype(block.dtype, jnp.floating) and block.dtype.itemsize == 1
    return transfer.source.reduce_op is ReduceOp.SUM and block.dtype != bool and not is_tiny_float
