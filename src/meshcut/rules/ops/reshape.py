"""Reshapes. Dimensions fall into groups of equal size on both sides, and each group is reshaped by itself."""

import math
from collections.abc import Callable, Iterator, Sequence
from functools import partial

import jax
from jax import lax

from meshcut.ir import Op
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Dim, Factor, Rule
from meshcut.rules.helpers.regroup import ShardedValue, divide, drift, merge, reorder, with_dims
from meshcut.rules.registry import decomposition, replicated, rule

Group = tuple[dict[int, int], dict[int, int]]
"""The sizes of some of the operand's dimensions, by position, and of those that they become."""
Factors = tuple[dict[int, Dim], dict[int, Dim]]


@decomposition("reshape")
def transpose_first(op: Op) -> Callable[[jax.Array], jax.Array] | None:
    order = op.params["dimensions"]
    return None if order is None else lambda x: lax.reshape(lax.transpose(x, order), op.results[0].shape)


@rule("reshape")
def reshape(op: Op) -> Rule:
    operand, result = op.operands[0], op.results[0]
    if result.type.size == 0:
        return replicated(op)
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


def _groups(old_shape: Sequence[int], new_shape: Sequence[int]) -> Iterator[Group]:
    """Dimensions of size 1 are left out."""
    old_left, new_left = ([item for item in enumerate(shape) if item[1] > 1] for shape in (old_shape, new_shape))
    while old_left:
        old, new = dict([old_left.pop(0)]), dict([new_left.pop(0)])
        while excess := math.prod(old.values()) - math.prod(new.values()):
            smaller, left = (new, new_left) if excess > 0 else (old, old_left)
            smaller.update([left.pop(0)])
        yield old, new


def _common_factors(group: Group) -> Factors | None:
    """[8, 4] -> [2, 16] is (ab, c) -> (a, bc). None where there is no such spelling, as for [6, 4] -> [4, 6]."""
    old_left, new_left = map(dict, group)
    is_unchanged = len(old_left) == len(new_left) == 1
    found: tuple[dict[int, list[Factor]], ...] = ({}, {})
    while old_left:
        size = math.gcd(old_left[min(old_left)], new_left[min(new_left)])
        if size == 1:
            return None
        factor = Factor(size, None if is_unchanged else partial(drift, size))
        for left, factors in zip((old_left, new_left), found, strict=True):
            dim = min(left)
            factors.setdefault(dim, []).append(factor)
            left[dim] //= size
            if left[dim] == 1:
                del left[dim]
    old, new = ({dim: tuple(each) if each[1:] else each[0] for dim, each in side.items()} for side in found)
    return dict(old), dict(new)


def _paired_factors(group: Group) -> Factors:
    """Pairs large dimensions with large ones, so that the array can be split many ways on both sides.

    Splitting only the two leading dimensions moves little or nothing, so they pair up unless that loses much.
    """
    old, new = group

    def pairs(leading: int) -> list[tuple[int, int]]:
        orders = ([*list(side)[:leading], *sorted(list(side)[leading:], key=side.__getitem__)[::-1]] for side in group)
        return list(zip(*orders, strict=False))

    def most_ways(leading: int) -> int:
        return math.prod(min(old[before], new[after]) for before, after in pairs(leading))

    def factor(before: int, after: int) -> Factor:
        reshuffles = (before != min(old)) + (after != min(new))
        size = min(old[before], new[after])
        return Factor(
            size, lambda num_shards: reshuffles + drift(old[before], num_shards) + drift(new[after], num_shards)
        )

    factors = {pair: factor(*pair) for pair in pairs(1 if 4 * most_ways(1) >= most_ways(0) else 0)}
    return {pair[0]: each for pair, each in factors.items()}, {pair[1]: each for pair, each in factors.items()}


def _lower(groups: Sequence[Group], local: ShardContext, block: jax.Array) -> jax.Array:
    operand, result = local.operand(), local.result()
    held = ShardedValue(operand, block)
    # Last first, so that the dimensions of the groups still to come keep their positions.
    for old, new in reversed(groups):
        old_sub_axes, new_sub_axes = (
            [operand.sharding.dims[dim] for dim in old],
            [result.sharding.dims[dim] for dim in new],
        )
        first, order = min(old), sum(new_sub_axes, ())
        if not order or len(old) == len(new) == 1:
            continue
        without_ones = with_dims(held.placed, first, max(old) + 1 - first, list(old.values()), old_sub_axes)
        held = ShardedValue(without_ones, lax.reshape(held.block, without_ones.block_shape))
        for _ in range(len(old) - 1):
            held = merge(local, held, first)
        held = reorder(local, held, first, order)
        for dim in reversed(list(new)[1:]):
            held = divide(local, held, first, new[dim], result.sharding.dims[dim])
    return lax.reshape(held.block, result.block_shape)
