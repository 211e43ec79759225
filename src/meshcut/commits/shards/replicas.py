"""Compares the replicas of a state, so that one worker's damaged copy of an array is never committed.

Each element is saved by one rank, but every replica has computed with it. So at a save each rank hashes all that it
holds, and the leader compares the hashes. Leaves that are replicated over the same sub-axes share one hash, which keeps
a report small. On data=2,model=2, with `w` split over "model" and `b` not split:

    rank    0         1         2         3
    w       set 0     set 1     set 0     set 1
    b       set 4     set 4     set 4     set 4
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
import xxhash

from meshcut.commits.schema import Schema
from meshcut.sharding import SubAxes, block_index, num_shards

ReplicaHashes = dict[int, int]
"""For each set of replicas that a rank belongs to, by the set's number, a hash of what it holds of their leaves."""
_SHOWN_RANKS = 8


class Disagreement(NamedTuple):
    """Some replicas hold different bits."""

    reason: str
    suspect: int | None
    """A rank that most of its replicas contradict. Two replicas that differ have no such rank."""


def hash_replicated(schema: Schema, rank: int, blocks: Sequence[np.ndarray]) -> ReplicaHashes:
    """Hashes a rank's blocks of the leaves that other ranks hold too. Their padding is zero on every replica."""
    groups: dict[SubAxes, xxhash.xxh3_64] = {}
    for leaf, block in zip(schema.leaves, blocks, strict=True):
        split = tuple(sub_axis for sub_axis in schema.mesh.sub_axes if sub_axis in leaf.sharding.split_sub_axes)
        if num_shards(split) < schema.mesh.size:
            groups.setdefault(split, xxhash.xxh3_64()).update(block.reshape(-1).view(np.uint8).data)
    return {
        number * schema.mesh.size + block_index(split, rank): hashed.intdigest()
        for number, (split, hashed) in enumerate(groups.items())
    }


def find_disagreement(by_rank: Mapping[int, ReplicaHashes], step: int) -> Disagreement | None:
    """Compares all ranks' hashes of one step's state. It prefers a set of replicas whose majority names a suspect."""
    sets: dict[int, dict[int, list[int]]] = defaultdict(lambda: defaultdict(list))
    for rank, hashes in by_rank.items():
        for number, hashed in hashes.items():
            sets[number][hashed].append(rank)
    found = [_describe(list(camps.values()), step) for camps in sets.values() if len(camps) > 1]
    return min(found, key=lambda each: (each.suspect is None, each.reason), default=None)


def _describe(camps: list[list[int]], step: int) -> Disagreement:
    """Takes the ranks of one set of replicas, grouped by the bits that they hold."""
    most, ranks = max(camps, key=len), sorted(rank for camp in camps for rank in camp)
    if 2 * len(most) <= len(ranks):
        return Disagreement(f"after step {step}, the replicas on workers {_listed(ranks)} hold different bits", None)
    odd = sorted(set(ranks) - set(most))
    who = f"worker {odd[0]} holds" if len(odd) == 1 else f"workers {_listed(odd)} hold"
    return Disagreement(f"after step {step}, {who} other bits than {len(most)} replicas of the same arrays", odd[0])


def _listed(ranks: list[int]) -> str:
    more = f" and {len(ranks) - _SHOWN_RANKS} more" if len(ranks) > _SHOWN_RANKS else ""
    return ", ".join(map(str, ranks[:_SHOWN_RANKS])) + more
