"""Defines the rules for reductions over sliding windows and their derivatives. Split dimensions exchange halos."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp

from meshcut.hardware.target import Work
from meshcut.ir import Op
from meshcut.rules.context import ShardContext, identity
from meshcut.rules.factors import Dim, Factor, Rule
from meshcut.rules.helpers.halo import (
    Sweep,
    drop_extra_steps,
    halos_of,
    own_entry,
    positions_moved,
    read_windows,
    slice_dim,
    swept_dims,
    windows_of,
)
from meshcut.rules.registry import rule
from meshcut.sharding import ReduceOp, Window, ceil_div


def _sweeps(op: Op, sizes: Sequence[int], steps: Sequence[int]) -> list[Sweep]:
    """Returns the sweep of each dimension, given the shapes before and after pooling."""
    params, ones = op.params, (1,) * len(sizes)
    return [
        Sweep(
            sizes[dim],
            steps[dim],
            low=int(params["padding"][dim][0]),
            stride=params["window_strides"][dim],
            extent=(params["window_dimensions"][dim] - 1) * params.get("window_dilation", ones)[dim] + 1,
            dilation=params.get("base_dilation", ones)[dim],
        )
        for dim in range(len(sizes))
    ]


def _flops(op: Op, steps: Sequence[int]) -> float:
    return math.prod(steps) * math.prod(op.params["window_dimensions"])


def _never_selected(op: Op, dtype: Any) -> Any:
    """Returns the value that loses every comparison of a max pool or a min pool, which can therefore pad its input."""
    return identity(ReduceOp.MAX if op.params["select_prim"].name == "ge" else ReduceOp.MIN, dtype)


def _pool(op: Op, fills: Sequence[Any]) -> Rule:
    """Returns the rule for an operation that pools its first `len(fills)` operands over the same windows.

    `fills` has the value that pads each of them. If the values are None, the initial values among the operands pad
    them.
    """
    sweeps = _sweeps(op, op.operands[0].shape, op.results[0].shape)

    def lower(context: ShardContext, *blocks: jax.Array) -> list[jax.Array]:
        halos = halos_of(context.operand(), dict(enumerate(sweeps)))
        initial = [jnp.asarray(value) for value in blocks[len(fills) :]]
        pooled = [
            read_windows(context, context.operand(index), blocks[index], windows_of(halos), fill)
            for index, fill in enumerate(initial or fills)
        ]
        padding = tuple(halos[dim].padding if dim in halos else old for dim, old in enumerate(op.params["padding"]))
        results = jax.tree.leaves(context.apply(*pooled, *initial, padding=padding))
        return [drop_extra_steps(context.result(), result, halos) for result in results]

    dims = swept_dims(sweeps)
    return Rule(
        [dims if index < len(fills) else [] for index in range(len(op.operands))],
        [dims] * len(op.results),
        linear=[[0]] if op.name in ("reduce_window_sum", "select_and_gather_add") else [],
        work=Work(_flops(op, op.results[0].shape)),
        lower=lower,
    )


@rule("reduce_window_sum", "reduce_window_max", "reduce_window_min")
def pool(op: Op) -> Rule:
    """Splits a sum, max or min pool."""
    return _pool(op, [identity(ReduceOp(op.name.removeprefix("reduce_window_")), op.operands[0].dtype)])


@rule("reduce_window")
def pool_with_function(op: Op) -> Rule:
    """Splits `lax.reduce_window` with a function of the user's. Its initial values must be identities."""
    return _pool(op, [None] * len(op.results))


@rule("select_and_gather_add")
def select_and_gather_add(op: Op) -> Rule:
    """Splits the forward derivative of a max or min pool, which takes the tangent of each window's extreme element."""
    return _pool(op, [0, _never_selected(op, op.operands[1].dtype)])


@dataclass(frozen=True)
class _BackwardHalo:
    """Says what each device reads to compute its block of a pool's gradient along one dimension.

    A device repeats every window that touches its block, including those that straddle a neighbour's, so no sums need
    to be exchanged. With windows of 3 and a stride of 2, the device that holds positions 4..7 repeats the windows at
    2..4, 4..6 and 6..8. It reads positions 2..8 and those three gradients, and keeps the results from offset 2 on.
    """

    steps: Window
    """The windows of the pool that each device repeats, as a range of the pool's output."""
    positions: Window
    """The range of the pool's input that those windows cover."""
    offsets: tuple[int, ...]
    """For each device, the offset of its own block within `positions`."""

    @staticmethod
    def of(sweep: Sweep, num_shards: int) -> "_BackwardHalo":
        """Returns the ranges for a pool that is split into this many shards."""
        block, overlap = max(ceil_div(sweep.size, num_shards), 1), max(sweep.extent - sweep.stride, 0)
        firsts = tuple((index * block + sweep.low - overlap) // sweep.stride for index in range(num_shards))
        starts = tuple(first * sweep.stride - sweep.low for first in firsts)
        offsets = tuple(index * block - start for index, start in enumerate(starts))
        count = ceil_div(max(offsets) + block, sweep.stride)
        span = max((count - 1) * sweep.stride + sweep.extent, max(offsets) + block)
        return _BackwardHalo(Window(firsts, count), Window(starts, span), offsets)


def _backward_comm_fraction(sweep: Sweep, num_shards: int) -> float:
    halo = _BackwardHalo.of(sweep, num_shards)
    sent = positions_moved(halo.steps, sweep.steps) + positions_moved(halo.positions, sweep.size)
    return sent / max(ceil_div(sweep.steps, num_shards) + ceil_div(sweep.size, num_shards), 1)


@rule("select_and_scatter_add", "select_and_scatter")
def select_and_scatter(op: Op) -> Rule:
    """Splits the gradient of a max or min pool, which adds each window's gradient to the element that it selected."""
    adds = op.name == "select_and_scatter_add"
    source, operand = (0, 1) if adds else (1, 0)
    sweeps = _sweeps(op, op.operands[operand].shape, op.operands[source].shape)

    def lower(context: ShardContext, *given: jax.Array) -> jax.Array:
        result, blocks = context.result(), list(given)
        split = [dim for dim, sweep in enumerate(sweeps) if result.num_shards(dim) > 1 and not sweep.is_trivial]
        halos = {dim: _BackwardHalo.of(sweeps[dim], result.num_shards(dim)) for dim in split}
        steps, neutral = {dim: halos[dim].steps for dim in split}, 0 if adds else jnp.asarray(blocks[2])
        blocks[source] = read_windows(context, context.operand(source), blocks[source], steps, neutral)
        positions = {dim: halos[dim].positions for dim in split}
        never_selected = _never_selected(op, op.operands[operand].dtype) if adds else None
        blocks[operand] = read_windows(context, context.operand(operand), blocks[operand], positions, never_selected)
        padding = tuple((0, 0) if dim in split else old for dim, old in enumerate(op.params["padding"]))
        block = context.apply(*blocks, padding=padding)
        for dim in split:
            block = slice_dim(block, dim, own_entry(halos[dim].offsets, result, dim), result.block_shape[dim])
        return block

    def factor(sweep: Sweep, padding: tuple[int, int]) -> Dim:
        if any(padding) and not adds:
            return None  # No value is known to lose under an arbitrary comparison, so none can stand for padding.
        return Factor(sweep.size, None if sweep.is_trivial else partial(_backward_comm_fraction, sweep))

    dims = list(map(factor, sweeps, op.params["padding"]))
    operands = [dims if value.rank else [] for value in op.operands]
    flops = _flops(op, op.operands[source].shape)
    return Rule(operands, [dims], linear=[[source]] if adds else [], work=Work(flops), lower=lower)
