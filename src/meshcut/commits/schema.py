"""Describes the leaves of a saved state, and decides which rank saves each element.

Several devices may hold the same block of a leaf. These replicas lay all the blocks that they have in common end to
end, and each saves an equal, contiguous portion. So every element is written once, the writing is balanced, and small
leaves end up together in few files. For example, take two leaves that are sharded only over "model", on a mesh with
data=2. If a device's blocks of them are 6 MiB and 2 MiB, the two replicas divide them like this:

    |------------- w -------------|--- b ---|
    |---- replica 0 ----|---- replica 1 ----|

What one rank saves of one leaf is a box, and is called a piece. Readers repeat this arithmetic instead of consulting an
index, so it is part of the file format and must not change.
"""

import itertools
import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cached_property, lru_cache
from typing import NamedTuple, Protocol

import ml_dtypes  # noqa: F401  (teaches NumPy the name "bfloat16")
import msgspec
import numpy as np

from meshcut.sharding import Box, Mesh, Sharding, SubAxes, block_index, boxes, ceil_div, num_shards

MIN_PORTION_BYTES = 1 << 20
"""The smallest portion. Anything less is not worth another replica's file and sync."""
MIN_ROWS_PER_PORTION = 8
"""A block is divided along its first dimension that has this many rows a portion, so that cuts are even."""


class LeafLike(Protocol):
    """Any description of a leaf of the state, such as the compiler's or a `SavedLeaf`."""

    @property
    def name(self) -> str:
        """The leaf's path in the state, such as "params/w"."""

    @property
    def shape(self) -> tuple[int, ...]:
        """The shape of the whole array."""

    @property
    def dtype(self) -> str:
        """The name of its dtype, such as "bfloat16"."""

    @property
    def sharding(self) -> Sharding:
        """How the array is divided among the devices."""


class SavedLeaf(msgspec.Struct, frozen=True, rename={"sharding": "layout"}):
    """The name, type and sharding of a leaf, as the commit log records them."""

    name: str
    shape: tuple[int, ...]
    dtype: str
    sharding: Sharding

    @property
    def itemsize(self) -> int:
        """The size of one element in bytes."""
        return np.dtype(self.dtype).itemsize

    @property
    def block_shape(self) -> tuple[int, ...]:
        """The shape of the block that each device holds, padding included."""
        return self.sharding.block_shape(self.shape)

    @property
    def block_bytes(self) -> int:
        """The size of that block in bytes."""
        return math.prod(self.block_shape) * self.itemsize

    @property
    def type(self) -> str:
        """The dtype and shape as text, such as "float32[9, 7]"."""
        return f"{self.dtype}{list(self.shape)}"


class Piece(NamedTuple):
    """The box of one leaf that one rank saves, in the coordinates of the whole leaf."""

    leaf: SavedLeaf
    rank: int
    box: Box

    @property
    def name(self) -> str:
        """The name of the piece's tensor in the shard file, such as "params/w[0:5,4:7]"."""
        return self.leaf.name + boxes.describe(self.box)


class _Portions(NamedTuple):
    """The division of one leaf's block among the replicas that hold it."""

    replica_sub_axes: SubAxes
    by_replica: dict[int, Box]
    """The box that each replica saves, in the coordinates of a padded block."""


class Schema(msgspec.Struct, frozen=True, dict=True):
    """The mesh and the leaves of a saved state, from which follows what every shard holds."""

    mesh: Mesh
    leaves: tuple[SavedLeaf, ...]

    @staticmethod
    def of(mesh: Mesh, leaves: Iterable[LeafLike]) -> "Schema":
        """Returns the schema of a state with these leaves on this mesh."""
        return Schema(
            mesh, tuple(SavedLeaf(leaf.name, tuple(leaf.shape), leaf.dtype, leaf.sharding) for leaf in leaves)
        )

    @cached_property
    def by_name(self) -> dict[str, SavedLeaf]:
        """The leaves by name."""
        return {leaf.name: leaf for leaf in self.leaves}

    @property
    def types(self) -> dict[str, str]:
        """The dtype and shape of each leaf as text, by name."""
        return {leaf.name: leaf.type for leaf in self.leaves}

    def piece(self, leaf: SavedLeaf, rank: int) -> Piece | None:
        """Returns what the rank saves of the leaf, or None if it saves nothing of it. Padding is never saved."""
        replica_sub_axes, by_replica = self._portions[leaf.name]
        portion = by_replica.get(block_index(replica_sub_axes, rank))
        if portion is None:
            return None
        block = leaf.sharding.box(leaf.shape, rank)
        placed = tuple((base + start, base + stop) for (base, _), (start, stop) in zip(block, portion, strict=True))
        box = boxes.overlap(placed, block)
        return None if box is None else Piece(leaf, rank, box)

    def pieces_of(self, rank: int) -> list[Piece]:
        """Returns all that the rank saves."""
        return [piece for _, piece in self._places(rank) if piece]

    def savers_of(self, pieces: Iterable[Piece]) -> set[int]:
        """Returns the ranks that save any element of these pieces, which may be another schema's."""
        types = self.types
        known = (piece for piece in pieces if types.get(piece.leaf.name) == piece.leaf.type)
        return {own.rank for piece in known for own in self.pieces_in(self.by_name[piece.leaf.name], piece.box)}

    def cut(self, rank: int, blocks: Sequence[np.ndarray]) -> Iterator[tuple[Piece, np.ndarray]]:
        """Yields each of the rank's pieces with its data, which is a view into the rank's padded block."""
        for leaf, block, (held, piece) in zip(self.leaves, blocks, self._places(rank), strict=True):
            if block.shape != leaf.block_shape or block.dtype != leaf.dtype:
                raise ValueError(f"{leaf.name} is {leaf.type}, and {block.dtype}{list(block.shape)} is not its block.")
            if piece:
                yield piece, boxes.view(block, held, piece.box)

    def pieces_in(self, leaf: SavedLeaf, box: Box) -> Iterator[Piece]:
        """Yields the pieces that overlap the box. The cost follows their number, and not the size of the mesh."""
        if not boxes.volume(box):
            return
        replica_sub_axes, by_replica = self._portions[leaf.name]
        choices = [[_device_offset(replica_sub_axes, replica) for replica in by_replica]]
        for sub_axes, size, (start, stop) in zip(leaf.sharding.dims, leaf.block_shape, box, strict=True):
            choices.append([_device_offset(sub_axes, index) for index in range(start // size, ceil_div(stop, size))])
        for offsets in itertools.product(*choices):
            piece = self.piece(leaf, sum(offsets))
            if piece and boxes.overlap(piece.box, box) is not None:
                yield piece

    @cached_property
    def _places(self) -> Callable[[int], list[tuple[Box, Piece | None]]]:
        """A cached function from a rank to the box that it holds and the piece that it saves of each leaf.

        Without the cache, this was half the cost of saving a small state.
        """

        @lru_cache(maxsize=1)
        def places(rank: int) -> list[tuple[Box, Piece | None]]:
            return [(leaf.sharding.box(leaf.shape, rank), self.piece(leaf, rank)) for leaf in self.leaves]

        return places

    @cached_property
    def _portions(self) -> dict[str, _Portions]:
        """The division of each leaf, by name. Leaves that have the same replicas are divided together."""
        groups = [
            tuple(sub_axis for sub_axis in self.mesh.sub_axes if sub_axis not in leaf.sharding.split_sub_axes)
            for leaf in self.leaves
        ]
        total_bytes: Counter[SubAxes] = Counter()
        starts = []
        for leaf, group in zip(self.leaves, groups, strict=True):
            starts.append(total_bytes[group])
            total_bytes[group] += leaf.block_bytes
        portions = {}
        for leaf, group, start in zip(self.leaves, groups, starts, strict=True):
            portion_bytes = max(MIN_PORTION_BYTES, ceil_div(total_bytes[group], num_shards(group)))
            portions[leaf.name] = _Portions(group, _divide_block(leaf, start, portion_bytes))
        return portions


def _divide_block(leaf: SavedLeaf, start_byte: int, portion_bytes: int) -> dict[int, Box]:
    """Returns the box that each replica saves of a block that begins at `start_byte` of their common bytes.

    Each row goes to the replica in whose portion it starts.
    """
    shape, block = leaf.block_shape, boxes.whole(leaf.block_shape)
    if not leaf.block_bytes:
        return {}
    if not shape:
        return {start_byte // portion_bytes: block}
    enough_rows = min(max(shape), MIN_ROWS_PER_PORTION * ceil_div(leaf.block_bytes, portion_bytes))
    dim = next(dim for dim, size in enumerate(shape) if size >= enough_rows)
    row_bytes = leaf.block_bytes // shape[dim]
    portions, row = {}, 0
    while row < shape[dim]:
        replica = (start_byte + row * row_bytes) // portion_bytes
        stop = min(shape[dim], ceil_div((replica + 1) * portion_bytes - start_byte, row_bytes))
        portions[replica] = (*block[:dim], (row, stop), *block[dim + 1 :])
        row = stop
    return portions


def _device_offset(sub_axes: SubAxes, index: int) -> int:
    """Returns the lowest device whose `block_index` along these sub-axes is `index`."""
    offset = 0
    for sub_axis in reversed(sub_axes):
        index, coordinate = divmod(index, sub_axis.size)
        offset += coordinate * sub_axis.stride
    return offset
