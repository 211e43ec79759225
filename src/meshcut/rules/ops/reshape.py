"""Defines the rule for reshapes.

The dimensions fall into groups that have the same number of elements before and after, and each group is reshaped by
itself. [6, 4, 5] -> [4, 6, 5] has the groups [6, 4] -> [4, 6] and [5] -> [5]. A device merges a group's old dimensions
into one and then splits that into the new ones (helpers/regroup.py). Where blocks are even and their order is
unchanged, neither step moves any data.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from functools import partial

import jax
from jax import lax

from meshcut.ir import Op
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Dim, Factor, Rule
from meshcut.rules.helpers.regroup import ShardedValue, merge_dims, misalignment, reshard_dim, split_dim, with_dims
from meshcut.rules.registry import decomposition, rule

DimGroup = tuple[dict[int, int], dict[int, int]]
"""A group's dimensions in the operand and in the result, each as a map from position to size."""
DimFactors = tuple[dict[int, Dim], dict[int, Dim]]
"""The factors of a group's dimensions in the operand and in the result, each as a map from position to factors."""


@decomposition("reshape", params="dimensions new_sizes")
def transpose_first(op: Op) -> Callable[[jax.Array], jax.Array] | None:
    """Rewrites a reshape that also permutes its operand as a transpose followed by a plain reshape."""
    order = op.params["dimensions"]
    return None if order is None else lambda x: lax.reshape(lax.transpose(x, order), op.results[0].shape)


@rule("reshape")
def reshape(op: Op) -> Rule:
    """Splits a reshape, choosing the factors of each group of dimensions separately."""
    operand, result = op.operands[0], op.results[0]
    if result.type.size == 0:
        return Rule([[None] * operand.rank], [[None] * result.rank])
    groups = list(_groups(operand.shape, result.shape))
    old_dims: dict[int, Dim] = {}
    new_dims: dict[int, Dim] = {}
    for group in groups:
        old, new = _common_factors(group) or _paired_factors(group)
        old_dims |= old
        new_dims |= new
    return Rule(
        [[old_dims.get(dim) for dim in range(operand.rank)]],
        [[new_dims.get(dim) for dim in range(result.rank)]],
        linear=[[0]],
        lower=partial(_lower, groups),
    )


def _groups(old_shape: Sequence[int], new_shape: Sequence[int]) -> Iterator[DimGroup]:
    """Yields the smallest groups of dimensions whose sizes have equal products. Dimensions of size 1 are left out."""
    old_left, new_left = ([item for item in enumerate(shape) if item[1] > 1] for shape in (old_shape, new_shape))
    while old_left:
        old, new = dict([old_left.pop(0)]), dict([new_left.pop(0)])
        while excess := math.prod(old.values()) - math.prod(new.values()):
            smaller, left = (new, new_left) if excess > 0 else (old, old_left)
            smaller.update([left.pop(0)])
        yield old, new


def _common_factors(group: DimGroup) -> DimFactors | None:
    """Writes both sides of a group as products of the same factors, or returns None if that is impossible.

    [8, 4] -> [2, 16] is (ab, c) -> (a, bc), with a = 2, b = 4 and c = 4. [6, 4] -> [4, 6] has no such form.
    """
    old_left, new_left = map(dict, group)
    is_unchanged = len(old_left) == len(new_left) == 1
    found: tuple[dict[int, list[Factor]], ...] = ({}, {})
    while old_left:
        size = math.gcd(old_left[min(old_left)], new_left[min(new_left)])
        if size == 1:
            return None
        factor = Factor(size, None if is_unchanged else partial(misalignment, size))
        for left, factors in zip((old_left, new_left), found, strict=True):
            dim = min(left)
            factors.setdefault(dim, []).append(factor)
            left[dim] //= size
            if left[dim] == 1:
                del left[dim]
    old, new = ({dim: tuple(each) if len(each) > 1 else each[0] for dim, each in side.items()} for side in found)
    return dict(old), dict(new)


def _paired_factors(group: DimGroup) -> DimFactors:
    """Gives one factor to each of some pairs of an old and a new dimension, for a group that has no common factors.

    Large dimensions are paired with large ones, so that both sides can have many shards. But splitting the two leading
    dimensions moves little or no data, so those form a pair unless that costs more than three quarters of the possible
    shards.
    """
    old, new = group

    def pairs(leading: int) -> list[tuple[int, int]]:
        """Pairs the first `leading` dimensions (0 or 1) in place, and the rest from the largest down."""
        orders = ([*list(side)[:leading], *sorted(list(side)[leading:], key=side.__getitem__)[::-1]] for side in group)
        return list(zip(*orders, strict=False))

    def most_shards(leading: int) -> int:
        return math.prod(min(old[before], new[after]) for before, after in pairs(leading))

    def factor(before: int, after: int) -> Factor:
        # Each side on which the split dimension is not the leading one sends about a whole block.
        reshuffles = (before != min(old)) + (after != min(new))

        def comm_fraction(num_shards: int) -> float:
            return reshuffles + misalignment(old[before], num_shards) + misalignment(new[after], num_shards)

        return Factor(min(old[before], new[after]), comm_fraction)

    factors = {pair: factor(*pair) for pair in pairs(1 if 4 * most_shards(1) >= most_shards(0) else 0)}
    return {pair[0]: each for pair, each in factors.items()}, {pair[1]: each for pair, each in factors.items()}


def _lower(groups: Sequence[DimGroup], context: ShardContext, block: jax.Array) -> jax.Array:
    """Reshapes one device's block, group by group."""
    operand, result = context.operand(), context.result()
    sharded = ShardedValue(operand, block)
    # The last group goes first, so that the dimensions of the groups still to come keep their positions.
    for old, new in reversed(groups):
        old_sub_axes = [operand.sharding.dims[dim] for dim in old]
        new_sub_axes = [result.sharding.dims[dim] for dim in new]
        first, merged_sub_axes = min(old), sum(new_sub_axes, ())
        if not merged_sub_axes or len(old) == len(new) == 1:
            continue
        without_ones = with_dims(sharded.shard, first, max(old) + 1 - first, list(old.values()), old_sub_axes)
        sharded = ShardedValue(without_ones, lax.reshape(sharded.block, without_ones.block_shape))
        for _ in range(len(old) - 1):
            sharded = merge_dims(context, sharded, first)
        sharded = reshard_dim(context, sharded, first, merged_sub_axes)
        for dim in reversed(list(new)[1:]):
            sharded = split_dim(context, sharded, first, new[dim], result.sharding.dims[dim])
    return lax.reshape(sharded.block, result.block_shape)
