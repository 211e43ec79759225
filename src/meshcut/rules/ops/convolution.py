"""Defines the rule for convolutions, which also covers their gradients, since JAX writes those as convolutions.

Output position o and filter position (or tap) k meet at input position `o * stride + k * dilation`, which is symmetric
in the two. So a spatial dimension is split along whichever is longer, and the input follows by a halo exchange. In a
forward pass that is the output. In the gradient of a filter it is the "filter", which there is the gradient of the
output. That second kind of split leaves a partial sum.
"""

import itertools
import math
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple

import jax
import numpy as np
from jax import lax

from meshcut.hardware.target import Work
from meshcut.ir import Op
from meshcut.rules.context import ShardContext
from meshcut.rules.factors import Dim, Factor, Rule
from meshcut.rules.helpers.halo import Halo, Sweep, evenly_spaced, filled, own_entry, read_windows, slice_dim
from meshcut.rules.helpers.regroup import ShardedValue, merge_dims, misalignment, resized, split_dim, with_dims
from meshcut.rules.registry import rule
from meshcut.sharding import ReduceOp, SubAxes, ceil_div, num_shards


class _Spatial(NamedTuple):
    """One spatial dimension of a convolution: its position in each of the three arrays, and how the input is swept."""

    input_dim: int
    filter_dim: int
    output_dim: int
    sweep: Sweep
    is_summed: bool
    """Whether the sweep's steps are the filter's taps, which are summed over, and not the output's positions."""


def _spatial(op: Op, index: int) -> _Spatial:
    """Describes the spatial dimension with this index."""
    params = op.params
    dims = [spec[2 + index] for spec in params["dimension_numbers"]]
    size, taps, outputs = (value.shape[dim] for value, dim in zip((*op.operands, *op.results), dims, strict=True))
    walks = [(outputs, params["window_strides"][index]), (taps, params["rhs_dilation"][index])]
    (steps, stride), (other_steps, other_stride) = walks[::-1] if taps > outputs else walks
    extent = max(other_steps - 1, 0) * other_stride + 1
    sweep = Sweep(size, steps, int(params["padding"][index][0]), stride, extent, params["lhs_dilation"][index])
    return _Spatial(dims[0], dims[1], dims[2], sweep, taps > outputs)


def _compound(*factors: Factor) -> Dim:
    """Returns a dimension that is the product of these factors, leaving out those of size 1."""
    kept = tuple(factor for factor in factors if factor.size != 1)
    return kept if len(kept) > 1 else next(iter(kept), None)


@dataclass(frozen=True)
class _FeatureGroups:
    """The groups of a grouped or depthwise convolution.

    The input's features (or its batch, with `batch_group_count`) and the output's features are each a compound
    dimension: groups, then members of a group. Splitting the groups needs no communication if it is even.
    """

    factor: Factor
    """The factor that splits the groups."""
    param: str
    """The name of the primitive's parameter that counts the groups."""
    input_dim: int
    """The dimension of the input that is grouped."""
    input_members: Factor
    output_members: Factor

    def sub_axes(self, context: ShardContext, factor: Factor) -> SubAxes:
        """Returns the sub-axes that split a factor. A factor of size 1 is not in the rule, and has none."""
        return context.sub_axes(factor) if factor in context.rule.factors else ()

    def align(self, context: ShardContext, sharded: ShardedValue, dim: int, members: Factor) -> ShardedValue:
        """Regroups a grouped dimension so that every block has whole groups, or members of just one, padded with zeros.

        An even split is like that already, and nothing moves.
        """
        if self.factor.size == 1 or sharded.shard.num_shards(dim) == 1:
            return sharded
        shard, block = split_dim(context, sharded, dim, members.size, self.sub_axes(context, members))
        # Padding groups are zeroed too: XLA may compute groups as one dense product, through which a NaN would leak.
        block = lax.collapse(shard.mask(block, [dim, dim + 1], 0), dim, dim + 2)
        return ShardedValue(resized(sharded.shard, dim, block.shape[dim] * sharded.shard.num_shards(dim)), block)

    def restore(self, context: ShardContext, block: jax.Array, dim: int) -> jax.Array:
        """Undoes `align` for the output's features."""
        if self.factor.size == 1 or context.result().num_shards(dim) == 1:
            return block
        factors = (self.factor, self.output_members)
        sub_axes = [self.sub_axes(context, factor) for factor in factors]
        shard = with_dims(context.result(), dim, 1, [factor.size for factor in factors], sub_axes)
        return merge_dims(context, ShardedValue(shard, lax.reshape(block, shard.block_shape)), dim).block


@rule("conv_general_dilated")
def convolve(op: Op) -> Rule:
    """Splits a convolution along its batch, its features, its groups and its spatial dimensions."""
    (batch_dim, feature_dim, *_), filter_spec, output_spec = op.params["dimension_numbers"]
    filters, output = op.operands[1].shape, op.results[0].shape
    by_batch = op.params["batch_group_count"] > 1
    param = "batch_group_count" if by_batch else "feature_group_count"
    count = op.params[param]

    def factor(size: int, is_grouped: bool) -> Factor:
        return Factor(size, partial(misalignment, size) if is_grouped and count > 1 else None)

    batch, summed = factor(output[output_spec[0]], by_batch), factor(filters[filter_spec[1]], not by_batch)
    members = factor(filters[filter_spec[0]] // count, True)
    grouped_dim, grouped = (batch_dim, batch) if by_batch else (feature_dim, summed)
    groups = _FeatureGroups(factor(count, True), param, grouped_dim, grouped, members)

    input_dims = {batch_dim: _compound(batch), feature_dim: _compound(summed)}
    input_dims[grouped_dim] = _compound(groups.factor, grouped)
    filter_dims = {filter_spec[0]: _compound(groups.factor, members), filter_spec[1]: _compound(summed)}
    output_dims = {output_spec[0]: _compound(batch), output_spec[1]: _compound(groups.factor, members)}
    spatial = [_spatial(op, index) for index in range(len(output) - 2)]
    for input_dim, filter_dim, output_dim, sweep, is_summed in spatial:
        swept = Factor(sweep.steps, None if sweep.is_trivial else sweep.comm_fraction)
        input_dims[input_dim] = swept
        filter_dims[filter_dim], output_dims[output_dim] = (swept, None) if is_summed else (None, swept)
    inputs, weights, outputs = ([dims[dim] for dim in sorted(dims)] for dims in (input_dims, filter_dims, output_dims))
    flops = 2 * math.prod(output) * math.prod(filters) / max(filters[filter_spec[0]], 1)
    lower = partial(_lower, groups, spatial)
    return Rule([inputs, weights], [outputs], ReduceOp.SUM, work=Work(flops), lower=lower, keeps_operands_narrow=True)


def _lower(groups: _FeatureGroups, spatial: list[_Spatial], context: ShardContext, *blocks: jax.Array) -> jax.Array:
    """Aligns the groups, exchanges halos, and convolves one device's blocks."""
    input_spec, filter_spec, output_spec = context.op.params["dimension_numbers"]
    result = context.result()
    if 0 in (*context.operand(1).shape, *result.shape):
        return filled(result.block_shape, 0, context.op.results[0].dtype)
    image, kernel = (ShardedValue(context.operand(index), block) for index, block in enumerate(blocks))
    operand, inputs = groups.align(context, image, groups.input_dim, groups.input_members)
    weights, filters = groups.align(context, kernel, filter_spec[0], groups.output_members)
    filters = weights.mask(filters, [filter_spec[1]], 0)

    # Negative padding at the low end makes XLA's CPU kernel read stray memory, so a window does that cropping.
    split = [each for each in spatial if operand.num_shards(each.input_dim) > 1 or each.sweep.low < 0]
    halos = {each: each.sweep.halo(operand.num_shards(each.input_dim)) for each in split}
    windows = {each.input_dim: halos[each].window for each in split}
    # A transfer does not carry padding, so the features' padding is zeroed after the exchange, by a window of its own.
    features = inputs.shape[input_spec[1]]
    windows[input_spec[1]] = evenly_spaced(0, features, features, operand.num_shards(input_spec[1]))
    inputs = read_windows(context, operand, inputs, windows, 0)

    paddings = zip(spatial, context.op.params["padding"], strict=True)
    padding = {each: halos[each].padding if each in halos else old for each, old in paddings}
    group_count = ceil_div(groups.factor.size, num_shards(groups.sub_axes(context, groups.factor)))
    summed = [each for each in split if each.is_summed]

    def convolve_taps(taps: tuple[_Taps, ...], inputs: jax.Array, filters: jax.Array) -> jax.Array:
        """Convolves for a device that has these taps in each summed dimension, leaving out the filter's padding."""
        edges = dict(padding)
        for each, (skip, length) in zip(summed, taps, strict=True):
            halo = _halo_of_taps(each, halos[each], skip, max(length, 1))
            inputs = slice_dim(inputs, each.input_dim, halo.window.starts[0], halo.window.size)
            filters, edges[each] = slice_dim(filters, each.filter_dim, 0, max(length, 1)), halo.padding
        changes = {"padding": tuple(edges.values()), "out_sharding": None, groups.param: group_count}
        block = context.apply(inputs, filters, **changes)
        for each in split:
            skip = 0 if each.is_summed else own_entry(halos[each].skips, operand, each.input_dim)
            block = slice_dim(block, each.output_dim, skip, result.block_shape[each.output_dim])
        return block if all(each.length for each in taps) else lax.full_like(block, 0)

    # Padding in a split filter cannot be zeroed: it meets real inputs, and would turn an infinite one into NaN.
    # So devices that hold different numbers of taps take different branches. An even split has only one.
    branch, kinds = np.int32(0), []
    for each in summed:
        taps = _taps_by_device(each.sweep, halos[each])
        kinds.append(list(dict.fromkeys(taps)))
        branch = branch * len(kinds[-1]) + own_entry([kinds[-1].index(own) for own in taps], operand, each.input_dim)
    branches = [partial(convolve_taps, taps) for taps in itertools.product(*kinds)]
    return groups.restore(context, lax.switch(branch, branches, inputs, filters), output_spec[1])


class _Taps(NamedTuple):
    """A device's share of a filter dimension that is summed over."""

    skip: int
    """The number of taps by which the device's window of the input starts early (see `Halo.skips`)."""
    length: int
    """The number of taps in its block that are not padding."""


def _taps_by_device(sweep: Sweep, halo: Halo) -> list[_Taps]:
    """Returns the taps of each device along a summed dimension."""
    block = ceil_div(sweep.steps, len(halo.skips))
    lengths = (min(sweep.steps - index * block, block) for index in range(len(halo.skips)))
    pairs = zip(halo.skips, lengths, strict=True)
    return [_Taps(skip, length) if length > 0 else _Taps(0, 0) for skip, length in pairs]


def _halo_of_taps(spatial: _Spatial, halo: Halo, skip: int, length: int) -> Halo:
    """Returns the range of a device's window of the input that its real taps read, and the padding around that."""
    low = halo.padding[0] - skip * spatial.sweep.stride
    return replace(spatial.sweep, size=halo.window.size, steps=length, low=low).halo(1)
