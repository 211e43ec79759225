"""Convolutions, which include their own gradients.

Output position o and filter position k meet at input position o * stride + k * dilation, which is symmetric
in the two. So a spatial dimension is split along whichever is longer: the output in a forward pass, and the
"filter" (the incoming gradient) when the filter's gradient is computed. That second kind leaves a partial sum.
"""

import math
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

import jax
from jax import lax

from meshcut.ir import Op
from meshcut.layout import Combiner, Parts, ceil_div, ways
from meshcut.rules.factors import Dim, Factor, Rule
from meshcut.rules.local import Local
from meshcut.rules.registry import rule
from meshcut.rules.regroup import Held, divide, drift, merge, with_dims
from meshcut.rules.windows import Sweep, cut, filled, pick, read, spaced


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

    def parts(self, local: Local, factor: Factor) -> Parts:
        return local.parts(factor) if factor in local.rule.factors else ()

    def align(self, local: Local, held: Held, dim: int, members: Factor) -> Held:
        """Pads the groups and their members separately, so that blocks hold whole rows. Even splits already do."""
        if self.factor.size == 1 or held.placed.ways(dim) == 1:
            return held
        parts = held.placed.layout.dims[dim]
        placed, block = divide(local, held, dim, members.size, self.parts(local, members))
        # Spare groups are zeroed too: XLA may compute groups as one dense product, through which a NaN would leak.
        block = lax.collapse(placed.mask(block, [dim, dim + 1], 0), dim, dim + 2)
        return Held(with_dims(held.placed, dim, 1, [block.shape[dim] * ways(parts)], [parts]), block)

    def restore(self, local: Local, block: jax.Array, dim: int) -> jax.Array:
        if self.factor.size == 1 or local.result().ways(dim) == 1:
            return block
        factors = (self.factor, self.output_members)
        parts = [self.parts(local, factor) for factor in factors]
        placed = with_dims(local.result(), dim, 1, [factor.size for factor in factors], parts)
        return merge(local, Held(placed, lax.reshape(block, placed.block_shape)), dim).block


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
    return Rule([inputs, weights], [outputs], Combiner.SUM, [[0], [1]], flops, partial(_lower, groups, spatial))


def _lower(groups: _Groups, spatial: list[_Spatial], local: Local, *blocks: jax.Array) -> jax.Array:
    input_spec, filter_spec, output_spec = local.op.params["dimension_numbers"]
    result = local.result()
    if 0 in (*local.operand(1).shape, *result.shape):
        return filled(result.block_shape, 0, local.op.results[0].dtype)
    operand, inputs = groups.align(local, Held(local.operand(0), blocks[0]), groups.input_dim, groups.input_members)
    weights, filters = groups.align(local, Held(local.operand(1), blocks[1]), filter_spec[0], groups.output_members)
    filters = weights.mask(filters, filter_spec[1:], 0)

    # A window also does any cropping. Given negative padding at the low end, XLA's CPU kernel can read stray memory.
    split = [each for each in spatial if operand.ways(each.input_dim) > 1 or each.sweep.low < 0]
    reaches = {each: each.sweep.reach(operand.ways(each.input_dim)) for each in split}
    windows = {each.input_dim: reaches[each].window for each in split}
    # Padding is not sent, so that of the features is zeroed with the halos, after the exchange.
    features = inputs.shape[input_spec[1]]
    windows[input_spec[1]] = spaced(0, features, features, operand.ways(input_spec[1]))
    inputs = read(local, operand, inputs, windows, 0)
    skips = {each: pick(reaches[each].skips, operand, each.input_dim) for each in split}
    for each in split:
        if each.is_summed:
            filters = _delayed(filters, each.filter_dim, skips[each], reaches[each].steps)

    paddings = zip(spatial, local.op.params["padding"], strict=True)
    padding = tuple(reaches[each].padding if each in reaches else old for each, old in paddings)
    group_count = ceil_div(groups.factor.size, ways(groups.parts(local, groups.factor)))
    block = local.apply(inputs, filters, padding=padding, out_sharding=None, **{groups.param: group_count})
    for each in split:
        block = cut(block, each.output_dim, 0 if each.is_summed else skips[each], result.block_shape[each.output_dim])
    return groups.restore(local, block, output_spec[1])


def _delayed(filters: jax.Array, dim: int, skip: Any, taps: int) -> jax.Array:
    """Puts zeros in the steps that a device takes only to stay in phase."""
    if taps == filters.shape[dim]:
        return filters
    zeros = filled((*filters.shape[:dim], taps, *filters.shape[dim + 1 :]), 0, filters.dtype)
    return lax.dynamic_update_slice_in_dim(zeros, filters, skip, dim)
