"""A hash of a state's values that does not depend on how they are laid out, or on the mesh.

It is a sum modulo 2**64, so ranks can add up their own pieces, however those were cut. Each element's bits are
multiplied by an odd weight for its leaf and one for its index along each dimension. It tells runs apart. Damage is
found by the shards' checksums, which are stronger.
"""

import hashlib
from collections.abc import Iterable, Sequence

import numpy as np
import xxhash

from meshcut.checkpoint.shards import boxes
from meshcut.checkpoint.shards.schema import Piece, Schema
from meshcut.sharding import Box

MAX_WEIGHTS = 1 << 14
"""Along the last dimension, and along all the others together, at a time. This bounds the scratch memory."""
_MODULUS = 1 << 64


def partial_digest(schema: Schema, rank: int, blocks: Sequence[np.ndarray]) -> int:
    """Of the elements that this rank saves of its padded blocks."""
    return combine(_of_piece(piece, array) for piece, array in schema.cut(rank, blocks))


def combine(partial_digests: Iterable[int]) -> int:
    return sum(partial_digests) % _MODULUS


def to_text(total: int) -> str:
    return hashlib.blake2b(total.to_bytes(8, "little"), digest_size=8).hexdigest()


def _of_piece(piece: Piece, array: np.ndarray) -> int:
    # Words have at most 32 bits, so that a change in the highest still reaches half of the sum's.
    words = np.atleast_1d(array)[..., None].view(f"<u{min(array.itemsize, 4)}")
    total = 0
    for index in range(words.shape[-1]):
        weight = xxhash.xxh3_64_intdigest(piece.leaf.name.encode(), seed=index) | 1
        total += weight * _weighted_sum(words[..., index], piece.box or ((0, 1),))
    return total


def _weighted_sum(words: np.ndarray, box: Box) -> int:
    total, (first, last) = 0, box[-1]
    for start in range(first, last, MAX_WEIGHTS):
        for rows in boxes.slabs(box[:-1], MAX_WEIGHTS):
            part = (*rows, (start, min(start + MAX_WEIGHTS, last)))
            sums = boxes.view(words, box, part)
            for dim in reversed(range(len(part))):
                sums = np.einsum("...i,i->...", sums, _weights(dim, *part[dim]), dtype=np.uint64)
            total += int(sums)
    return total


def _weights(dim: int, start: int, stop: int) -> np.ndarray:
    """SplitMix64 of each index. NumPy's generators take longer to seed than a small piece takes to hash."""
    weights = np.arange(start, stop, dtype=np.uint64) + ((dim + 1) << 48)
    for multiplier, shift in ((0x9E3779B97F4A7C15, 30), (0xBF58476D1CE4E5B9, 27), (0x94D049BB133111EB, 31)):
        weights *= multiplier
        weights ^= weights >> shift
    return weights | 1
