"""Reductions over sliding windows, and their derivatives. Split spatial dimensions exchange halos."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any

import jax
import jax.numpy as jnp

from meshcut.ir import Op
from meshcut.rules.context import ShardContext, identity
from meshcut.rules.factors import Dim, Factor, Rule
from meshcut.rules.helpers.halo import Sweep, cut, own_steps, pick, positions_moved, read, split_reaches, windows_of
from meshcut.rules.ops.movement import swept_dims
from meshcut.rules.registry import rule
from meshcut.sharding import ReduceOp, Window, ceil_div
from meshcut.target import Work


def _sweeps(op: Op, sizes: Sequence[int], steps: Sequence[int]) -> list[Sweep]:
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
    return identity(ReduceOp.MAX if op.params["select_prim"].name == "ge" else ReduceOp.MIN, dtype)


def _pool(op: Op, fills: Sequence[Any]) -> Rule:
    """`fills` has what pads each pooled operand. Where it is None, that is an operand that follows them."""
    sweeps = _sweeps(op, op.operands[0].shape, op.results[0].shape)

    def lower(local: ShardContext, *blocks: jax.Array) -> list[jax.Array]:
        reaches = split_reaches(local.operand(), dict(enumerate(sweeps)))
        initial = [jnp.asarray(value) for value in blocks[len(fills) :]]
        pooled = [
            read(local, local.operand(index), blocks[index], windows_of(reaches), fill)
            for index, fill in enumerate(initial or fills)
        ]
        padding = tuple(reaches[dim].padding if dim in reaches else old for dim, old in enumerate(op.params["padding"]))
        results = jax.tree.leaves(local.apply(*pooled, *initial, padding=padding))
        return [own_steps(local.result(), result, reaches) for result in results]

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
    return _pool(op, [identity(ReduceOp(op.name.removeprefix("reduce_window_")), op.operands[0].dtype)])


@rule("reduce_window")
def pool_with_function(op: Op) -> Rule:
    return _pool(op, [None] * len(op.results))


@rule("select_and_gather_add")
def pool_tangents(op: Op) -> Rule:
    return _pool(op, [0, _never_selected(op, op.operands[1].dtype)])


@dataclass(frozen=True)
class _Spread:
    """A sweep run backwards. Each device redoes every step that touches its block, so no sums are exchanged."""

    steps: Window
    positions: Window
    offsets: tuple[int, ...]
    """Where each device's own block lies among `positions`."""

    @staticmethod
    def of(sweep: Sweep, num_shards: int) -> "_Spread":
        block, overlap = max(ceil_div(sweep.size, num_shards), 1), max(sweep.extent - sweep.stride, 0)
        firsts = tuple((index * block + sweep.low - overlap) // sweep.stride for index in range(num_shards))
        starts = tuple(first * sweep.stride - sweep.low for first in firsts)
        offsets = tuple(index * block - start for index, start in enumerate(starts))
        count = ceil_div(max(offsets) + block, sweep.stride)
        span = max((count - 1) * sweep.stride + sweep.extent, max(offsets) + block)
        return _Spread(Window(firsts, count), Window(starts, span), offsets)


def _moved_backwards(sweep: Sweep, num_shards: int) -> float:
    spread = _Spread.of(sweep, num_shards)
    sent = positions_moved(spread.steps, sweep.steps) + positions_moved(spread.positions, sweep.size)
    return sent / max(ceil_div(sweep.steps, num_shards) + ceil_div(sweep.size, num_shards), 1)


@rule("select_and_scatter_add", "select_and_scatter")
def unpool(op: Op) -> Rule:
    adds = op.name == "select_and_scatter_add"
    source, operand = (0, 1) if adds else (1, 0)
    sweeps = _sweeps(op, op.operands[operand].shape, op.operands[source].shape)

    def lower(local: ShardContext, *given: jax.Array) -> jax.Array:
        result, blocks = local.result(), list(given)
        split = [dim for dim, sweep in enumerate(sweeps) if result.num_shards(dim) > 1 and not sweep.is_trivial]
        spreads = {dim: _Spread.of(sweeps[dim], result.num_shards(dim)) for dim in split}
        steps, nothing = {dim: spreads[dim].steps for dim in split}, 0 if adds else jnp.asarray(blocks[2])
        blocks[source] = read(local, local.operand(source), blocks[source], steps, nothing)
        positions = {dim: spreads[dim].positions for dim in split}
        loser = _never_selected(op, op.operands[operand].dtype) if adds else None
        blocks[operand] = read(local, local.operand(operand), blocks[operand], positions, loser)
        padding = tuple((0, 0) if dim in split else old for dim, old in enumerate(op.params["padding"]))
        block = local.apply(*blocks, padding=padding)
        for dim in split:
            block = cut(block, dim, pick(spreads[dim].offsets, result, dim), result.block_shape[dim])
        return block

    def factor(sweep: Sweep, padding: tuple[int, int]) -> Dim:
        if any(padding) and not adds:
            return None  # No value is known to lose under an arbitrary comparison, so none can stand for padding.
        return Factor(sweep.size, None if sweep.is_trivial else partial(_moved_backwards, sweep))

    dims = list(map(factor, sweeps, op.params["padding"]))
    operands = [dims if value.rank else [] for value in op.operands]
    flops = _flops(op, op.operands[source].shape)
    return Rule(operands, [dims], linear=[[source]] if adds else [], work=Work(flops), lower=lower)
