"""Convolutions, which include their own gradients.

Output position o and filter position k meet at input position o * stride + k * dilation, which is symmetric
in the two. So a spatial dimension is split along whichever is longer: the output in a forward pass, and the
"filter" (the incoming gradient) when the filter's gradient is computed. That second kind leaves a partial sum.
"""

import itertools
import math
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple

import jax
import numpy as np
from jax import lax

from meshcut.ir import Op
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Dim, Factor, Rule
from meshcut.rules.helpers.halo import Reach, Sweep, cut, filled, pick, read, spaced
from meshcut.rules.helpers.regroup import ShardedValue, divide, drift, merge, with_dims
from meshcut.rules.registry import rule
from meshcut.sharding import ReduceOp, SubAxes, ceil_div, num_shards
from meshcut.target import Work


class _Spatial(NamedTuple):
    """One spatial dimension: where each array has it, and how it is swept."""

    input_dim: int
    filter_dim: int
    output_dim: int
    sweep: Sweep
    is_summed: bool


def _spatial(op: Op, index: int) -> _Spatial:
    params = op.params
    dims = [spec[2 + index] for spec in params["dimension_numbers"]]
    size, taps, outputs = (value.shape[dim] for value, dim in zip((*op.operands, *op.results), dims, strict=True))
    walks = [(outputs, params["window_strides"][index]), (taps, params["rhs_dilation"][index])]
    (steps, stride), (other_steps, other_stride) = walks[::-1] if taps > outputs else walks
    extent = max(other_steps - 1, 0) * other_stride + 1
    sweep = Sweep(size, steps, int(params["padding"][index][0]), stride, extent, params["lhs_dilation"][index])
    return _Spatial(dims[0], dims[1], dims[2], sweep, taps > outputs)


def _product(*factors: Factor) -> Dim:
    kept = tuple(factor for factor in factors if factor.size != 1)
    return kept if len(kept) > 1 else next(iter(kept), None)


@dataclass(frozen=True)
class _Groups:
    """Groups are the major factor of the input's features (or its batch), and of the output's features."""

    factor: Factor
    param: str
    input_dim: int
    input_members: Factor
    output_members: Factor

    def sub_axes(self, local: ShardContext, factor: Factor) -> SubAxes:
        return local.sub_axes(factor) if factor in local.rule.factors else ()

    def align(self, local: ShardContext, held: ShardedValue, dim: int, members: Factor) -> ShardedValue:
        """Pads the groups and their members separately, so that blocks hold whole rows. Even splits already do."""
        if self.factor.size == 1 or held.placed.num_shards(dim) == 1:
            return held
        sub_axes = held.placed.sharding.dims[dim]
        placed, block = divide(local, held, dim, members.size, self.sub_axes(local, members))
        # Spare groups are zeroed too: XLA may compute groups as one dense product, through which a NaN would leak.
        block = lax.collapse(placed.mask(block, [dim, dim + 1], 0), dim, dim + 2)
        return ShardedValue(
            with_dims(held.placed, dim, 1, [block.shape[dim] * num_shards(sub_axes)], [sub_axes]), block
        )

    def restore(self, local: ShardContext, block: jax.Array, dim: int) -> jax.Array:
        if self.factor.size == 1 or local.result().num_shards(dim) == 1:
            return block
        factors = (self.factor, self.output_members)
        sub_axes = [self.sub_axes(local, factor) for factor in factors]
        placed = with_dims(local.result(), dim, 1, [factor.size for factor in factors], sub_axes)
        return merge(local, ShardedValue(placed, lax.reshape(block, placed.block_shape)), dim).block


@rule("conv_general_dilated")
def convolve(op: Op) -> Rule:
    (batch_dim, feature_dim, *_), filter_spec, output_spec = op.params["dimension_numbers"]
    filters, output = op.operands[1].shape, op.results[0].shape
    by_batch = op.params["batch_group_count"] > 1
    param = "batch_group_count" if by_batch else "feature_group_count"
    count = op.params[param]

    def factor(size: int, is_grouped: bool) -> Factor:
        return Factor(size, partial(drift, size) if is_grouped and count > 1 else None)

    batch, summed = factor(output[output_spec[0]], by_batch), factor(filters[filter_spec[1]], not by_batch)
    members = factor(filters[filter_spec[0]] // count, True)
    grouped_dim, grouped = (batch_dim, batch) if by_batch else (feature_dim, summed)
    groups = _Groups(factor(count, True), param, grouped_dim, grouped, members)

    dims = [
        {batch_dim: _product(batch), feature_dim: _product(summed)} | {grouped_dim: _product(groups.factor, grouped)},
        {filter_spec[0]: _product(groups.factor, members), filter_spec[1]: _product(summed)},
        {output_spec[0]: _product(batch), output_spec[1]: _product(groups.factor, members)},
    ]
    spatial = [_spatial(op, index) for index in range(len(output) - 2)]
    for input_dim, filter_dim, output_dim, sweep, is_summed in spatial:
        swept = Factor(sweep.steps, None if sweep.is_trivial else sweep.moved)
        dims[0][input_dim] = swept
        dims[1][filter_dim], dims[2][output_dim] = (swept, None) if is_summed else (None, swept)
    inputs, weights, outputs = ([each[dim] for dim in range(len(output))] for each in dims)
    flops = 2 * math.prod(output) * math.prod(filters) / max(filters[filter_spec[0]], 1)
    return Rule([inputs, weights], [outputs], ReduceOp.SUM, work=Work(flops), lower=partial(_lower, groups, spatial))


def _lower(groups: _Groups, spatial: list[_Spatial], local: ShardContext, *blocks: jax.Array) -> jax.Array:
    input_spec, filter_spec, output_spec = local.op.params["dimension_numbers"]
    result = local.result()
    if 0 in (*local.operand(1).shape, *result.shape):
        return filled(result.block_shape, 0, local.op.results[0].dtype)
    operand, inputs = groups.align(
        local, ShardedValue(local.operand(0), blocks[0]), groups.input_dim, groups.input_members
    )
    weights, filters = groups.align(
        local, ShardedValue(local.operand(1), blocks[1]), filter_spec[0], groups.output_members
    )
    filters = weights.mask(filters, [filter_spec[1]], 0)

    # A window also does any cropping. Given negative padding at the low end, XLA's CPU kernel can read stray memory.
    split = [each for each in spatial if operand.num_shards(each.input_dim) > 1 or each.sweep.low < 0]
    reaches = {each: each.sweep.reach(operand.num_shards(each.input_dim)) for each in split}
    windows = {each.input_dim: reaches[each].window for each in split}
    # Padding is not sent, so that of the features is zeroed with the halos, after the exchange.
    features = inputs.shape[input_spec[1]]
    windows[input_spec[1]] = spaced(0, features, features, operand.num_shards(input_spec[1]))
    inputs = read(local, operand, inputs, windows, 0)

    paddings = zip(spatial, local.op.params["padding"], strict=True)
    padding = {each: reaches[each].padding if each in reaches else old for each, old in paddings}
    group_count = ceil_div(groups.factor.size, num_shards(groups.sub_axes(local, groups.factor)))
    summed = [each for each in split if each.is_summed]

    def convolve_taps(taps: tuple[_Taps, ...], inputs: jax.Array, filters: jax.Array) -> jax.Array:
        edges = dict(padding)
        for each, (skip, length) in zip(summed, taps, strict=True):
            reach = _reach_of_taps(each, reaches[each], skip, max(length, 1))
            inputs = cut(inputs, each.input_dim, reach.window.starts[0], reach.window.size)
            filters, edges[each] = cut(filters, each.filter_dim, 0, max(length, 1)), reach.padding
        changes = {"padding": tuple(edges.values()), "out_sharding": None, groups.param: group_count}
        block = local.apply(inputs, filters, **changes)
        for each in split:
            skip = 0 if each.is_summed else pick(reaches[each].skips, operand, each.input_dim)
            block = cut(block, each.output_dim, skip, result.block_shape[each.output_dim])
        return block if all(each.length for each in taps) else lax.full_like(block, 0)

    # Padding in a split filter cannot be zeroed: it meets real inputs, and would turn an infinite one into NaN.
    # So devices that hold different numbers of taps take different branches. An even split has only one.
    branch, kinds = np.int32(0), []
    for each in summed:
        taps = _taps_by_device(each.sweep, reaches[each])
        kinds.append(list(dict.fromkeys(taps)))
        branch = branch * len(kinds[-1]) + pick([kinds[-1].index(own) for own in taps], operand, each.input_dim)
    branches = [partial(convolve_taps, taps) for taps in itertools.product(*kinds)]
    return groups.restore(local, lax.switch(branch, branches, inputs, filters), output_spec[1])


class _Taps(NamedTuple):
    """A device's share of a filter dimension that is summed over."""

    skip: int
    """How many taps earlier than its own the device's window of the input begins (see `Reach.skips`)."""
    length: int
    """How many taps in its block are not padding."""


def _taps_by_device(sweep: Sweep, reach: Reach) -> list[_Taps]:
    block = ceil_div(sweep.steps, len(reach.skips))
    lengths = (min(sweep.steps - index * block, block) for index in range(len(reach.skips)))
    pairs = zip(reach.skips, lengths, strict=True)
    return [_Taps(skip, length) if length > 0 else _Taps(0, 0) for skip, length in pairs]


def _reach_of_taps(spatial: _Spatial, reach: Reach, skip: int, length: int) -> Reach:
    """Returns the part of a device's window of the input that its real taps read, and the padding around that."""
    low = reach.padding[0] - skip * spatial.sweep.stride
    return replace(spatial.sweep, size=reach.window.size, steps=length, low=low).reach(1)
