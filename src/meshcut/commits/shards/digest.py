"""The state digest: a hash of a state's values that depends neither on their sharding nor on the mesh.

The digest is a sum modulo 2**64 over all elements, so each rank can add up its own pieces, however those were cut, and
the coordinator adds the results. An element contributes its bits times some odd pseudo-random weights: one for its
leaf, and one for its index along each dimension. So `w[i, j]` contributes

    bits(w[i, j]) * weight("w") * weight(0, i) * weight(1, j)

The digest is for comparing runs. Damage is detected by the shards' checksums, which are stronger.
"""

import hashlib
from collections.abc import Iterable, Sequence

import numpy as np
import xxhash

from meshcut.commits.schema import Piece, Schema
from meshcut.sharding.weighted_sums import weighted_sum

_MODULUS = 1 << 64


def partial_digest(schema: Schema, rank: int, blocks: Sequence[np.ndarray]) -> int:
    """Returns the sum over the elements that this rank saves, given its padded block of each leaf."""
    return combine(_of_piece(piece, array) for piece, array in schema.cut(rank, blocks))


def combine(partial_digests: Iterable[int]) -> int:
    """Adds partial digests, in any order or grouping."""
    return sum(partial_digests) % _MODULUS


def to_text(total: int) -> str:
    """Returns the digest as users see it, given the sum over all ranks."""
    return hashlib.blake2b(total.to_bytes(8, "little"), digest_size=8).hexdigest()


def _of_piece(piece: Piece, array: np.ndarray) -> int:
    # Words have at most 32 bits, so that a change in the highest still reaches half of the sum's.
    words = np.atleast_1d(array)[..., None].view(f"<u{min(array.itemsize, 4)}")
    total = 0
    for index in range(words.shape[-1]):
        weight = xxhash.xxh3_64_intdigest(piece.leaf.name.encode(), seed=index) | 1
        total += weight * weighted_sum(words[..., index], piece.box or ((0, 1),))
    return total
