"""Sort. Along a split dimension, sorted blocks go through a sorting network.

Any network sorts equal blocks if each comparison merges two of them and hands back the halves (Knuth, 5.3.4).
No device ever holds more than two blocks, however the keys are distributed.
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
from meshcut.ir import Op
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Factor, Rule
from meshcut.rules.helpers.groups import Group
from meshcut.rules.registry import rule
from meshcut.target import Work, WorkKind

# A comparison in XLA's sort takes about 5 ns, in which a device could have done either of these instead.
_BYTES_PER_COMPARISON = 5


@rule("sort")
def sort(op: Op) -> Rule:
    axis, operand = op.params["dimension"], op.operands[0]
    length, element_bytes = operand.shape[axis], sum(value.dtype.itemsize for value in op.operands)

    def moved(num_shards: int) -> float:
        depth = math.ceil(math.log2(num_shards))
        merge_bytes = math.log2(2 + length / num_shards) * _BYTES_PER_COMPARISON
        return depth * (depth + 1) / 2 * (element_bytes + 4 + merge_bytes) / element_bytes

    def lower(local: ShardContext, *blocks: jax.Array) -> Any:
        return _sort_across_devices(local, blocks) if local.operand().num_shards(axis) > 1 else local.apply(*blocks)

    dims = [Factor(size, moved if dim == axis else None) for dim, size in enumerate(operand.shape)]
    work = Work(operand.type.size * math.log2(1 + length), WorkKind.COMPARISON)
    return Rule([dims] * len(op.operands), [dims] * len(op.results), work=work, lower=lower)


def _sort_across_devices(local: ShardContext, blocks: tuple[jax.Array, ...]) -> list[jax.Array]:
    """The original position is the last key, which makes the sort stable. If need be, a first key puts padding last."""
    axis, user_keys, placed = local.op.params["dimension"], local.op.params["num_keys"], local.operand()
    group, positions = Group(local, placed.sharding.dims[axis]), placed.positions(axis)
    is_padding = [positions >= placed.shape[axis]] if placed.shape[axis] % group.size else []
    keys = [*is_padding, *blocks[:user_keys], positions]

    columns = lax.sort([*keys, *blocks[user_keys:]], axis, is_stable=False, num_keys=len(keys))
    member = group.member
    for partners in merge_exchange(group.size):
        partner = jnp.asarray(partners, np.int32)[member]
        # Against the partner's block in reverse, keeping the lesser of each pair keeps the lower half of both.
        theirs = [jnp.flip(group.receive(column, partners), axis) for column in columns]
        theirs_is_less = jax_compat.sorts_before(*chain(*zip(theirs, columns, strict=True)), num_keys=len(keys))
        trade = (theirs_is_less == (member < partner)) & (partner != member)
        kept = [lax.select(trade, other, own) for other, own in zip(theirs, columns, strict=True)]
        columns = lax.sort(kept, axis, is_stable=False, num_keys=len(keys))
    return [*columns[len(is_padding) : len(keys) - 1], *columns[len(keys) :]]


def merge_exchange(count: int) -> Iterator[list[int]]:
    """Batcher's network for any count (Knuth, 5.2.2 M). Each round gives every input a partner, or itself."""
    powers = [1 << bit for bit in reversed(range((count - 1).bit_length()))]
    for bit in powers:
        for distance, wanted in [(bit, 0), *((power - bit, bit) for power in powers if power > bit)]:
            partners = list(range(count))
            for low in range(count - distance):
                if low & bit == wanted:
                    partners[low], partners[low + distance] = low + distance, low
            yield partners
