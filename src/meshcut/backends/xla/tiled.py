"""The lowering of transfers for accelerators. It differs from the one for CPUs (collectives.py) in three ways.

- Collectives are *tiled*: they join or split a real dimension, so XLA can fuse and overlap them with their neighbours.
- A group lists its devices in mesh order, which is their order on the hardware (tile_layout.py).
- A gather or a reduce-scatter that spans machines has two stages. On GPUs, the slow one serves a whole bucket.

For example, seven weights are gathered over 64 machines of 8 devices. Each device joins its seven blocks into one
message, and gathers that with its 63 counterparts on the other machines, so the ring's long latency is paid once.
Seven gathers inside the machine then bring in the other 7/8 of the bytes, over the fast links.

With checksums, nothing is added on the way. A reduce-scatter is then an all-to-all, which sends the same bytes, and a
local sum. The module fixes that sum's order, so its bits do not depend on how the machines are wired.
"""

import functools
import itertools
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import jax
import jax.numpy as jnp
from jax import lax

from meshcut.backends.xla import axes
from meshcut.backends.xla.collectives import beyond
from meshcut.backends.xla.primitives import Primitives
from meshcut.backends.xla.tile_layout import Stage, from_tiles, in_mesh_order, to_tiles
from meshcut.backends.xla.transfers import SPARE_ELEMENTS, ShardMapCollectives, is_mostly_padding
from meshcut.sharding import Kind, Mesh, ReduceOp, SubAxes, Transfer, num_shards
from meshcut.target import Target

_Move = tuple[Transfer, jax.Array]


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
        self._joins_buckets = target.platform != "tpu"

    def _move_all(self, primitives: Primitives, moves: list[_Move]) -> list[jax.Array]:
        """Sorts the moves into those that can share their stage between machines, and carries out each set."""
        moved: dict[int, jax.Array] = {}
        alike: dict[tuple[Kind, object], list[int]] = defaultdict(list)
        for position, (transfer, block) in enumerate(moves):
            kind, is_sum = transfer.kind, _adds_on_the_way(transfer, block)
            if (kind is Kind.ALL_GATHER or (kind is Kind.REDUCE_SCATTER and is_sum)) and _suits_tiles(transfer):
                _, between = self._stages(transfer)
                shared = (between and between.group, block.dtype) if self._joins_buckets else position
                alike[kind, shared].append(position)
            elif kind is Kind.ALL_REDUCE and is_sum and block.size and primitives.is_checked:
                alike[kind, (in_mesh_order(transfer.reduced), block.dtype)].append(position)
            else:
                moved[position] = self._move(primitives, transfer, block)
        ways = {
            Kind.ALL_GATHER: self._gather_all,
            Kind.REDUCE_SCATTER: self._scatter_all,
            Kind.ALL_REDUCE: self._sum_all,
        }
        for (kind, _), positions in alike.items():
            chosen = [moves[position] for position in positions]
            moved.update(zip(positions, ways[kind](primitives, chosen), strict=True))
        return [moved[position] for position in range(len(moves))]

    def _move(self, primitives: Primitives, transfer: Transfer, block: jax.Array) -> jax.Array:
        if transfer.kind is Kind.ALL_TO_ALL and _suits_tiles(transfer):
            return _all_to_all(primitives, transfer, block)
        if transfer.reduced and block.size and _adds_on_the_way(transfer, block):
            if primitives.is_checked:
                (block,) = self._sum_all(primitives, [(transfer, block)])
            else:
                block = lax.psum(block, axes.names(in_mesh_order(transfer.reduced)))
            rest = replace(transfer, source=replace(transfer.source, partial=transfer.destination.partial))
            return block if transfer.kind is Kind.ALL_REDUCE else self._move_all(primitives, [(rest, block)])[0]
        return super()._move(primitives, transfer, block)

    def _stages(self, transfer: Transfer) -> _Stages:
        """Inside a machine each dimension has a stage of its own, so that the large block is not transposed.

        The largest group goes next to the large block, and so carries nearly all the bytes.
        """
        splits = _splits(transfer)
        inside = [in_mesh_order(each for each in sub_axes if each in self._inside) for sub_axes in splits]
        between = [tuple(each for each in sub_axes if each not in self._inside) for sub_axes in splits]
        stages = [Stage(group, dim) for dim, group in enumerate(inside) if group]
        return _Stages(sorted(stages, key=lambda stage: -num_shards(stage.group)), Stage.of(between))

    def _gather_all(self, primitives: Primitives, moves: list[_Move]) -> list[jax.Array]:
        transfers, blocks = zip(*moves, strict=True)
        stages = list(map(self._stages, transfers))
        crossing = [between for _, between in stages if between]
        crossed = _gather_together(primitives, blocks, crossing) if crossing else blocks
        gathered = []
        for transfer, block, (inside, between) in zip(transfers, crossed, stages, strict=True):
            tiles = functools.reduce(partial(_gather, primitives), reversed(inside), block)
            gathered.append(from_tiles(tiles, transfer, _splits(transfer), [*inside, between]))
        return gathered

    def _scatter_all(self, primitives: Primitives, moves: list[_Move]) -> list[jax.Array]:
        blocks, crossing = [], []
        for transfer, block in moves:
            inside, between = self._stages(transfer)
            tiles = to_tiles(block, transfer, _splits(transfer), [*inside, between])
            blocks.append(functools.reduce(partial(self._scatter, primitives), inside, tiles))
            crossing += [between] if between else []
        return self._scatter_together(primitives, blocks, crossing) if crossing else blocks

    def _scatter_together(
        self, primitives: Primitives, blocks: Sequence[jax.Array], stages: Sequence[Stage]
    ) -> list[jax.Array]:
        """Reduce-scatters blocks over one group, as a matrix with a row for each member."""
        if len(blocks) == 1:
            return [self._scatter(primitives, blocks[0], stages[0])]
        group = stages[0].group
        stacks = [_unjoined(block, stage.dim, num_shards(group)) for block, stage in zip(blocks, stages, strict=True)]
        rows = jnp.concatenate([stack.reshape(len(stack), -1) for stack in stacks], axis=1)
        own = _columns(self._scatter(primitives, rows, Stage(group, 0)), [stack[0].size for stack in stacks])
        return [piece.reshape(stack.shape[1:]) for piece, stack in zip(own, stacks, strict=True)]

    def _scatter(self, primitives: Primitives, tiles: jax.Array, stage: Stage) -> jax.Array:
        """Gloo's own reduce-scatter is never used, since it overwrites data that it is sending (JAX issue 40830)."""
        is_refused = self._refuses_odd_groups and num_shards(stage.group) % 2
        if self._adds_locally or is_refused:
            return _add(primitives.all_to_all(_unjoined(tiles, stage.dim, num_shards(stage.group)), stage.group))
        if self._scatters_stacks and tiles.ndim <= 2:
            return lax.psum_scatter(_unjoined(tiles, stage.dim, num_shards(stage.group)), axes.names(stage.group))
        return lax.psum_scatter(tiles, axes.names(stage.group), scatter_dimension=stage.dim, tiled=True)

    def _sum_all(self, primitives: Primitives, moves: list[_Move]) -> list[jax.Array]:
        """All-reduces blocks over one group with checksums: by a gather if they are small, or else a scatter first."""
        group, blocks = in_mesh_order(moves[0][0].reduced), [block for _, block in moves]
        joined, count = jnp.concatenate([block.ravel() for block in blocks]), num_shards(group)
        if count == 2 or count * joined.size <= SPARE_ELEMENTS:
            total = _add(primitives.all_gather(joined, group))
        else:
            levels = (tuple(each for each in group if (each in self._inside) == inside) for inside in (True, False))
            stages = [Stage(level, 0) for level in levels if level]
            padded = jnp.pad(joined, (0, -joined.size % count))
            share = functools.reduce(partial(self._scatter, primitives), stages, padded)
            total = functools.reduce(partial(_gather, primitives), reversed(stages), share)[: joined.size]
        totals = _columns(total[None], [block.size for block in blocks])
        return [each.reshape(block.shape) for each, block in zip(totals, blocks, strict=True)]


def _gather(primitives: Primitives, block: jax.Array, stage: Stage) -> jax.Array:
    gather = partial(lax.all_gather, axis_name=axes.names(stage.group), axis=stage.dim, tiled=True)
    return primitives.carry(gather, block, block.shape, num_shards(stage.group))


def _gather_together(
    primitives: Primitives, blocks: Sequence[jax.Array], stages: Sequence[Stage]
) -> Sequence[jax.Array]:
    """Gathers blocks over one group, as a matrix with a row for each member."""
    if len(blocks) == 1:
        return [_gather(primitives, blocks[0], stages[0])]
    own = jnp.concatenate([block.reshape(1, -1) for block in blocks], axis=1)
    rows = _columns(_gather(primitives, own, Stage(stages[0].group, 0)), [block.size for block in blocks])
    return [
        lax.collapse(jnp.moveaxis(pieces.reshape(-1, *block.shape), 0, stage.dim), stage.dim, stage.dim + 2)
        for pieces, block, stage in zip(rows, blocks, stages, strict=True)
    ]


def _unjoined(block: jax.Array, dim: int, count: int) -> jax.Array:
    """Cuts one dimension of a block into `count` pieces, and returns them as a stack."""
    return jnp.moveaxis(block.reshape(*block.shape[:dim], count, -1, *block.shape[dim + 1 :]), dim, 0)


def _columns(matrix: jax.Array, widths: list[int]) -> list[jax.Array]:
    return jnp.split(matrix, list(itertools.accumulate(widths[:-1])), axis=1)


def _all_to_all(primitives: Primitives, transfer: Transfer, block: jax.Array) -> jax.Array:
    added, removed = beyond(transfer.destination, transfer.source), beyond(transfer.source, transfer.destination)
    split, join = Stage.of(added), Stage.of(removed)
    assert split and join
    tiles = to_tiles(block, transfer, added, [split])
    piece = [size // num_shards(split.group) if dim == split.dim else size for dim, size in enumerate(tiles.shape)]
    names = axes.names(split.group)
    tiles = primitives.carry(lambda sent: lax.all_to_all(sent, names, split.dim, join.dim, tiled=True), tiles, piece)
    return from_tiles(tiles, transfer, removed, [join])


def _add(terms: jax.Array) -> jax.Array:
    """Sums a stack. The terms of a sum of floats are at least float32 already."""
    return terms.sum(0, promote_integers=False)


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
