"""Attention for Hopper GPUs, with the arithmetic of the loop (rules/attention/plain.py) and no atomic additions.

There are three kernels: for the result, for the queries' gradient, and for the keys' and the values'. The second first
sweeps the keys for each row's mean gradient. FlashAttention takes that from the rounded result, which costs two matmuls
fewer, and ruins the gradients of a head in which one key takes nearly all the weight (journal/gpu-attention.md).

Scores are kept in *raw* units: the dot products themselves or, under a cap, their tanh. A bias needs true units.
"""

import math
import operator
from collections.abc import Callable, Sequence
from functools import partial, reduce
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax
from jax.experimental import pallas as pl
from jax.experimental.pallas import mosaic_gpu as plgpu

from meshcut.backends.accelerator.kernels.hopper_blocks import TILE, Blocks, Masks
from meshcut.backends.accelerator.kernels.hopper_sweep import (
    PER_COLUMN,
    PER_ROW,
    ROWS,
    SWIZZLED,
    Block,
    Place,
    Ref,
    Sweep,
    Warpgroup,
    launch,
)
from meshcut.jax_compat import load_in_layout, store_from_registers
from meshcut.rules.attention.operation import Form

Array = jax.Array

_LOG2E = math.log2(math.e)
_LOWEST = float(np.finfo(np.float32).min)
_MOST_SUMMED_FEATURES = 256
"""The features of the sums that fit in a warpgroup's registers beside a block of scores."""
_ENOUGH_PROGRAMS = 264
"""With fewer than two programs for each multiprocessor, the heads that share keys get programs of their own."""


def forward(q: Array, k: Array, v: Array, *extras: Array, form: Form) -> list[Array]:
    """Computes the forward primitive."""
    call = _Call.of(q, k, v, None, extras, form)
    queries, keys, values = call.arrays
    block = 128 if max(queries.shape[-1], values.shape[-1]) <= 128 and _is_simple(form) else 64
    spans = call.blocks.for_queries(block)
    sweep = Sweep("meshcut_attention_forward", [queries], [keys, values], block, spans, queries.shape[2])
    results = [jax.ShapeDtypeStruct((*queries.shape[:-1], values.shape[-1]), q.dtype), *[_statistic_for(queries)] * 2]
    out, top, total = launch(sweep, partial(_forward, call.scores), (call.blocks.masks, call.sink), results)
    shift = jnp.where(total == 0, 0, top * np.float32(call.scores.unit))
    total = jnp.where(total == 0, np.float32(form.zeroes_empty_rows), total)
    return [_cropped(out, (*q.shape[:-1], v.shape[-1]), q.shape[-4]), _as_rows(shift, q), _as_rows(total, q)]


def backward(*operands: Array, form: Form, out_dtype: Any) -> list[Array]:
    """Computes the backward primitive, whichever kernel has computed the forward one."""
    q, k, v, _, _, total, dout = operands[:7]
    call = _Call.of(q, k, v, dout, operands[7:], form)
    queries, keys, values, douts = call.arrays
    is_roomy = max(queries.shape[-1], values.shape[-1]) <= 128 and _is_simple(form) and not form.cap
    block, heads = 128 if is_roomy else 64, queries.shape[2]
    spans = call.blocks.for_queries(block)
    sweep = Sweep("meshcut_attention_queries", [queries, douts], [keys, values], block, spans, heads, 2)
    empty_totals = _per_query((total != 0)[..., None], q).astype(np.float32)
    results = [jax.ShapeDtypeStruct(queries.shape, out_dtype), *[_statistic_for(queries)] * 3]
    given = call.blocks.masks, call.sink, empty_totals
    dq, *statistics = launch(sweep, partial(_for_queries, call.scores), given, results)
    dk, dv = _gradients_of_keys(call, statistics, out_dtype)
    gradients = [
        _cropped(dq, q.shape, q.shape[-4]),
        _cropped(dk, k.shape, k.shape[-3]),
        _cropped(dv, v.shape, k.shape[-3]),
    ]
    return [*gradients, *[_as_rows(statistics[2], q)] * form.has_sink]


def _is_simple(form: Form) -> bool:
    """Returns whether a warpgroup needs no registers for a second array of the scores' size."""
    return form.rounds_weights and not (form.has_bias or form.has_mask)


def _gradients_of_keys(call: "_Call", statistics: Sequence[Array], dtype: Any) -> list[Array]:
    queries, keys, values, douts = call.arrays
    spans, masks, shared = call.blocks.for_keys(64), call.blocks.masks.for_keys(), keys.shape[2]
    heads = shared if math.prod(spans.shape[:2]) * shared >= _ENOUGH_PROGRAMS else queries.shape[2]
    rounds = queries.shape[2] // heads
    sweep = Sweep(
        "meshcut_attention_keys", [keys, values], [queries, douts], 64, spans, heads, rounds, statistics, False
    )

    def summed(*wanted: str) -> list[Array]:
        shapes = [(*keys.shape[:2], heads, (keys if name == "dk" else values).shape[-1]) for name in wanted]
        results = [jax.ShapeDtypeStruct(shape, dtype if heads == shared else np.float32) for shape in shapes]
        made = launch(sweep, partial(_for_keys, call.scores, wanted, rounds), masks, results)
        return [each.reshape(*keys.shape[:3], -1, each.shape[-1]).sum(3).astype(dtype) for each in made]

    fits = keys.shape[-1] + values.shape[-1] <= _MOST_SUMMED_FEATURES
    return summed("dk", "dv") if fits else [*summed("dk"), *summed("dv")]


class _Call(NamedTuple):
    """The operands as the kernels take them, with one dimension for the batch and one for the heads, and padded."""

    arrays: list[Array]
    """q, k and v, and in the backward pass dout."""
    sink: Array | None
    blocks: Blocks
    scores: "_Scores"

    @staticmethod
    def of(q: Array, k: Array, v: Array, dout: Array | None, extras: Sequence[Array], form: Form) -> "_Call":
        batch, queries, keys = q.shape[:-4], q.shape[-4], k.shape[-3]
        pairs = (q, queries), (k, keys), (v, keys), (dout, queries)
        flat = [each.reshape(math.prod(batch), size, -1, each.shape[-1]) for each, size in pairs if each is not None]
        arrays = [_padded(_padded(each, 1, TILE), 3, SWIZZLED) for each in flat]
        bias, mask, ranges, sink = form.extras(extras)

        def stacked(part: int, shape: tuple[int, int]) -> Array:
            parts = [each[part] for each in ranges] or [jnp.zeros((), np.int32)]
            whole = jnp.stack([jnp.broadcast_to(each, (*batch, 1, 1, *shape)) for each in parts])
            return _padded(whole.reshape(len(parts), math.prod(batch), -1), 2, TILE, "edge")

        bounds = stacked(0, (queries, 1)), stacked(1, (queries, 1)), stacked(2, (1, keys))
        masks = Masks(*bounds, None if mask is None else _as_table(mask.astype(np.int8), q, keys))
        masks = masks._replace(bias=None if bias is None else _as_table(bias, q, keys))
        scores = _Scores(form, keys)
        sink = None if sink is None else _per_query(sink / np.float32(scores.unit), q)
        return _Call(arrays, sink, Blocks.of(masks, keys, flat, form), scores)


def _padded(array: Array, dim: int, multiple: int, mode: str = "constant") -> Array:
    widths = [(0, -size % multiple if at == dim else 0) for at, size in enumerate(array.shape)]
    return jnp.pad(array, widths, mode) if widths[dim][1] else array


def _as_table(array: Array, q: Array, keys: int) -> Array:
    """Lays out an array that broadcasts against the scores as `Masks` has it, but never as a single number."""
    groups = (array.shape[:-4], q.shape[:-4]), (array.shape[-4:-2], q.shape[-3:-1])
    batch, heads = (whole if math.prod(own) > 1 else own for own, whole in groups)
    rows, columns = array.shape[-2:] if array.shape[-2:] != (1, 1) else (1, keys)
    table = jnp.broadcast_to(array, (*batch, *heads, rows, columns)).reshape(math.prod(batch), -1, rows, columns)
    return _padded(
        _padded(table, 2, TILE if rows > 1 else 1, "edge"), 3, TILE if columns > 1 or rows == 1 else 1, "edge"
    )


def _cropped(array: Array, shape: Sequence[int], positions: int) -> Array:
    return array[:, :positions, :, : shape[-1]].reshape(shape)


def _per_query(array: Array, q: Array) -> Array:
    """Lays out an array that broadcasts against one column of the scores as [sequences, heads, queries]."""
    whole = jnp.broadcast_to(array, (*q.shape[:-4], *q.shape[-3:-1], q.shape[-4], 1))
    return _padded(whole.reshape(math.prod(q.shape[:-4]), -1, q.shape[-4]), 2, TILE, "edge")


def _as_rows(statistic: Array, q: Array) -> Array:
    """Undoes `_per_query`."""
    return statistic[..., : q.shape[-4]].reshape(*q.shape[:-4], *q.shape[-3:-1], -1)


def _statistic_for(queries: Array) -> jax.ShapeDtypeStruct:
    sequences, positions, heads, _ = queries.shape
    return jax.ShapeDtypeStruct((sequences, heads, positions), np.float32)


# The rest runs in the kernels.


class _Tile(NamedTuple):
    """A warpgroup's scores against one block."""

    scores: Array
    passing: Callable[[Array], Array]
    """Turns the gradients of the scores into those of the dot products, but for the scale."""


class _Scores(NamedTuple):
    """Computes the raw scores and their weights."""

    form: Form
    keys: int

    @property
    def unit(self) -> float:
        """The score that a raw score of 1 stands for."""
        return 1.0 if self.form.has_bias else self.form.cap or self.form.scale

    def exponent(self, raw: Array, top: Array) -> Array:
        """Subtracts before it scales. A fused multiply-add would leave the largest of huge scores far from zero."""
        return (raw - top) * (self.unit * _LOG2E)

    def tile(self, products: Array, masks: Masks, place: Place, block: Block, query_dim: int) -> _Tile:
        form, allowed = self.form, None
        # The hardware's own tanh has only 11 bits.
        raw = 1 - 2 / (1 + jnp.exp2(products * (2 * _LOG2E * form.scale / form.cap))) if form.cap else products
        scores, head = raw, block.head if query_dim else place.head
        if form.has_bias:
            scores = raw * (form.cap or form.scale)
        if form.has_bias and not form.biases_fill:
            scores += _part_of(masks.bias, raw.shape, place, head, block).astype(np.float32)
        if block.is_masked and (form.ranges or form.has_mask):
            allowed = self._allowed(raw.shape, masks, place, block, query_dim)
            fill = max(form.fill / self.unit, _LOWEST) if math.isfinite(form.fill) else form.fill
            scores = jnp.where(allowed, scores, scores + fill if form.adds_fill else fill)
        if form.has_bias and form.biases_fill:
            scores += _part_of(masks.bias, raw.shape, place, head, block).astype(np.float32)
        if block.is_masked and query_dim == 0 and self.keys % TILE:
            key = plgpu.broadcasted_iota(np.int32, raw.shape, 1, layout=plgpu.Layout.WGMMA)
            scores = jnp.where(key < self.keys - block.start, scores, -np.inf)

        def passing(gradients: Array) -> Array:
            if allowed is not None and not form.adds_fill:
                gradients = jnp.where(allowed, gradients, 0.0)
            return gradients * ((1 - raw) * (1 + raw)) if form.cap else gradients

        return _Tile(scores, passing)

    def _allowed(self, shape: tuple[int, ...], masks: Masks, place: Place, block: Block, query_dim: int) -> Array:
        def along(dim: int, ref: Ref, which: int) -> Array:
            span, layout = (pl.ds(block.start, shape[1]), PER_COLUMN) if dim else (place.rows, PER_ROW)
            return _spread(load_in_layout(ref.at[which, place.sequence, span], layout, False), shape, dim)

        def holds(which: int) -> Array:
            position = along(1 - query_dim, masks.position, which)
            return (along(query_dim, masks.low, which) <= position) & (position <= along(query_dim, masks.high, which))

        tests = list(map(holds, range(self.form.ranges)))
        if self.form.has_mask:
            head = block.head if query_dim else place.head
            tests.append(_part_of(masks.table, shape, place, head, block).astype(np.int32) != 0)
        return reduce(operator.and_, tests)

    def first_rows(self, place: Place, sink: Ref | None) -> tuple[Array, Array]:
        """Returns each row's largest score and total before any key."""
        if sink is None:
            return _per_row(_LOWEST), _per_row(0)
        raw = load_in_layout(place.of_statistic(sink), PER_ROW, False)
        top = jnp.maximum(raw, _LOWEST)
        return top, jnp.exp2(self.exponent(raw, top))

    def exponentials(self, tile: _Tile, top: Array) -> tuple[Array, Array, Array]:
        """Takes a step of the online softmax. Returns the terms, the new top, and the factor for the earlier sums."""
        higher = jnp.maximum(top, tile.scores.max(1))
        terms = jnp.exp2(self.exponent(tile.scores, _spread(higher, tile.scores.shape)))
        return terms, higher, jnp.exp2(self.exponent(top, higher))

    def mix(self, sums: Ref, weights: Array, array: Ref) -> None:
        """Starts adding `weights @ array`. Weights that the code does not round go in two parts, and keep 16 bits."""
        short = lax.optimization_barrier(weights.astype(array.dtype))  # Or each would be converted alone, slowly.
        parts = (
            [short] if self.form.rounds_weights else [short, (weights - short.astype(np.float32)).astype(array.dtype)]
        )
        for part in parts:
            plgpu.wgmma(sums, part, array)


def _part_of(table: Ref, shape: tuple[int, ...], place: Place, head: Array, block: Block) -> Array:
    """Loads the part of one of the tables in `Masks` that lies against a warpgroup's scores."""
    sequences, heads, rows, columns = table.shape
    matrix = table.at[place.sequence if sequences > 1 else 0, head if heads > 1 else 0]
    span = pl.ds(block.start, shape[1])
    if rows > 1 and columns > 1:
        return load_in_layout(matrix.at[place.rows, span], plgpu.Layout.WGMMA, False)
    if columns > 1:
        return _spread(load_in_layout(matrix.at[0, span], PER_COLUMN, False), shape, 1)
    return _spread(load_in_layout(matrix.at[place.rows, 0], PER_ROW, False), shape)


def _spread(vector: Array, shape: Sequence[int], dim: int = 0) -> Array:
    return lax.broadcast_in_dim(vector, shape, [dim])


def _per_row(number: Array | float) -> Array:
    filled: Array = plgpu.layout_cast(jnp.full(ROWS, number, np.float32), PER_ROW)
    return filled


def _with_sums(function: Callable[..., Any], *widths: int) -> Any:
    """Calls a function with accumulators of zeros. Reading one waits for all matmuls."""
    return pl.run_scoped(function, *(plgpu.ACC((ROWS, width), np.dtype(np.float32)) for width in widths))


def _paired(own: Sequence[Ref], others: Sequence[Ref]) -> list[Array]:
    """Returns the dot products of the rows of each own array with those of another."""

    def multiply(*sums: Ref) -> list[Array]:
        for each, ours, theirs in zip(sums, own, others, strict=True):
            plgpu.wgmma(each, ours, theirs.transpose((1, 0)))
        return [each[...] for each in sums]

    products: list[Array] = _with_sums(multiply, *(each.shape[0] for each in others))
    return products


def _forward(scores: _Scores, group: Warpgroup, given: Any, results: Sequence[Ref]) -> None:
    (masks, sink), (out, *statistics), place = given, results, group.place

    def add_up(sums: Ref) -> tuple[Array, Array, Array]:
        def step(block: Block, rows: tuple[Array, Array]) -> tuple[Array, Array]:
            (products,) = _paired(group.own, [block.take(0)])
            block.release(0)
            terms, top, decay = scores.exponentials(scores.tile(products, masks, place, block, 0), rows[0])
            total = rows[1] * decay + terms.sum(1)
            sums[...] = sums[...] * _spread(decay, sums.shape)
            scores.mix(sums, terms, block.take(1))
            plgpu.wgmma_wait(0)
            block.release(1)
            return top, total

        top, total = group.sweep(0, step, scores.first_rows(place, sink))
        return sums[...], top, total

    mixed, top, total = _with_sums(add_up, out.shape[-1])
    divisor = jnp.where(total == 0, 1.0, total) if scores.form.zeroes_empty_rows else total
    store_from_registers(place.of(out), (mixed * _spread(1 / divisor, mixed.shape)).astype(out.dtype))
    for ref, statistic in zip(statistics, (top, total), strict=True):
        store_from_registers(place.of_statistic(ref), statistic)


def _for_queries(scores: _Scores, group: Warpgroup, given: Any, results: Sequence[Ref]) -> None:
    (masks, sink, empty_totals), (dq, *statistics), place = given, results, group.place

    def add_to_mean(block: Block, rows: tuple[Array, Array, Array]) -> tuple[Array, Array, Array]:
        products, gradients = _paired(group.own, [block.take(0), block.take(1)])
        block.release(0)
        block.release(1)
        terms, top, decay = scores.exponentials(scores.tile(products, masks, place, block, 0), rows[0])
        return top, rows[1] * decay + terms.sum(1), rows[2] * decay + (terms * gradients).sum(1)

    top, total, weighted = group.sweep(0, add_to_mean, (*scores.first_rows(place, sink), _per_row(0)))
    total = jnp.where(total == 0, load_in_layout(place.of_statistic(empty_totals), PER_ROW, False), total)
    rows = [top, jnp.log(total) * _LOG2E, weighted / total]
    for ref, statistic in zip(statistics, rows, strict=True):
        store_from_registers(place.of_statistic(ref), statistic)

    def add_up(sums: Ref) -> Any:
        def step(block: Block, _: None) -> None:
            keys = block.take(0)
            products, gradients = _paired(group.own, [keys, block.take(1)])
            block.release(1)
            tile = scores.tile(products, masks, place, block, 0)
            top, log_total, mean = (_spread(each, products.shape) for each in rows)
            weights = jnp.exp2(scores.exponent(tile.scores, top) - log_total)
            scores.mix(sums, tile.passing(weights * (gradients - mean)), keys)
            plgpu.wgmma_wait(0)
            block.release(0)

        group.sweep(1, step, None)
        return sums[...] * scores.form.scale

    store_from_registers(place.of(dq), _with_sums(add_up, dq.shape[-1]).astype(dq.dtype))


def _for_keys(
    scores: _Scores, wanted: Sequence[str], rounds: int, group: Warpgroup, masks: Masks, results: Sequence[Ref]
) -> None:
    def add_up(*accumulators: Ref) -> list[Array]:
        sums = dict(zip(wanted, accumulators, strict=True))

        def step(block: Block, _: None) -> None:
            queries, douts = others = block.take(0), block.take(1)
            products, *gradients = _paired(group.own[: 1 + ("dk" in sums)], others[: 1 + ("dk" in sums)])

            def statistic(which: int) -> Array:
                return _spread(block.statistic(which), products.shape, 1)

            tile = scores.tile(products, masks, group.place, block, 1)
            weights = jnp.exp2(scores.exponent(tile.scores, statistic(0)) - statistic(1))
            if "dk" in sums:
                scores.mix(sums["dk"], tile.passing(weights * (gradients[0] - statistic(2))), queries)
            if "dv" in sums:
                scores.mix(sums["dv"], weights, douts)
            plgpu.wgmma_wait(0)
            block.release(0)
            block.release(1)

        pl.loop(np.int32(0), np.int32(rounds))(lambda round: group.sweep(round, step, None))
        return [each[...] * scores.form.scale if name == "dk" else each[...] for name, each in sums.items()]

    for ref, total in zip(results, _with_sums(add_up, *(ref.shape[-1] for ref in results)), strict=True):
        store_from_registers(group.place.of(ref), total.astype(ref.dtype))
