"""Defines the rule for sorting. Along a split dimension, sorted blocks go through a sorting network.

A network that sorts n numbers also sorts n equal blocks, if each comparison merges two blocks and gives the lower half
to one device and the upper half to the other (Knuth, volume 3, 5.3.4). Unlike a sample sort, no device ever holds more
than two blocks, however the keys are distributed.

    two sorted blocks          1 4 6     2 3 9
    the partner's, reversed    9 3 2     6 4 1
    lesser, greater            1 3 2     6 4 9
    sorted again               1 2 3     4 6 9
"""

import math
from collections.abc import Iterator
from itertools import chain
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut import jax_compat
from meshcut.hardware.target import Work, WorkKind
from meshcut.ir import Op
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Factor, Rule
from meshcut.rules.helpers.groups import DeviceGroup
from meshcut.rules.registry import rule

_BYTES_PER_COMPARISON = 5
"""The bytes that a device could send in the time of one comparison, which lets `comm_fraction` price the merges."""


@rule("sort")
def sort(op: Op) -> Rule:
    """Splits a sort along any dimension, including the one that it sorts."""
    axis, operand = op.params["dimension"], op.operands[0]
    length, element_bytes = operand.shape[axis], sum(value.dtype.itemsize for value in op.operands)

    def comm_fraction(num_shards: int) -> float:
        depth = math.ceil(math.log2(num_shards))
        merge_bytes = math.log2(2 + length / num_shards) * _BYTES_PER_COMPARISON
        return depth * (depth + 1) / 2 * (element_bytes + 4 + merge_bytes) / element_bytes

    def lower(context: ShardContext, *blocks: jax.Array) -> Any:
        if context.operand().num_shards(axis) == 1:
            return context.apply(*blocks)
        return _sort_across_devices(context, blocks)

    dims = [Factor(size, comm_fraction if dim == axis else None) for dim, size in enumerate(operand.shape)]
    work = Work(operand.type.size * math.log2(1 + length), WorkKind.COMPARISON)
    return Rule([dims] * len(op.operands), [dims] * len(op.results), work=work, lower=lower)


def _sort_across_devices(context: ShardContext, blocks: tuple[jax.Array, ...]) -> list[jax.Array]:
    """Sorts along a split dimension, and returns this device's blocks of the results.

    The original position is added as the last key, which makes the sort stable. If the split is uneven, a first key is
    added that sorts padding to the end.
    """
    axis, user_keys, shard = context.op.params["dimension"], context.op.params["num_keys"], context.operand()
    group, positions = DeviceGroup(context, shard.sharding.dims[axis]), shard.positions(axis)
    is_padding = [positions >= shard.shape[axis]] if shard.shape[axis] % group.size else []
    keys = [*is_padding, *blocks[:user_keys], positions]

    columns = lax.sort([*keys, *blocks[user_keys:]], axis, is_stable=False, num_keys=len(keys))
    member = group.member
    for partners in merge_exchange(group.size):
        partner = jnp.asarray(partners, np.int32)[member]
        # Against the partner's block in reverse, keeping the lesser of each pair keeps the lower half of both.
        theirs = [jnp.flip(group.receive(column, partners), axis) for column in columns]
        theirs_is_less = jax_compat.sorts_before(*chain(*zip(theirs, columns, strict=True)), num_keys=len(keys))
        takes_theirs = (theirs_is_less == (member < partner)) & (partner != member)
        kept = [lax.select(takes_theirs, other, own) for other, own in zip(theirs, columns, strict=True)]
        columns = lax.sort(kept, axis, is_stable=False, num_keys=len(keys))
    return [*columns[len(is_padding) : len(keys) - 1], *columns[len(keys) :]]


def merge_exchange(count: int) -> Iterator[list[int]]:
    """Yields the rounds of Batcher's merge-exchange network for any number of inputs (Knuth, 5.2.2M).

    Each round lists every input's partner, which is the input itself if it sits that round out.
    """
    powers = [1 << bit for bit in reversed(range((count - 1).bit_length()))]
    for bit in powers:
        for distance, wanted in [(bit, 0), *((power - bit, bit) for power in powers if power > bit)]:
            partners = list(range(count))
            for low in range(count - distance):
                if low & bit == wanted:
                    partners[low], partners[low + distance] = low + distance, low
            yield partners
