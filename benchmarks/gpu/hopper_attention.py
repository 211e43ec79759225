"""Attention for Hopper GPUs in Pallas Mosaic GPU, with gradients as exact as plain code's and no atomic additions.

    attention(q [B, S, H, D], k, v [B, T, H / G, D], low=, high=, cap=, sinks=)

Query i sees the keys low[b, i] <= j < high[b, i]. Neither bound may fall as i rises, which holds for causal masks, windows
and packed documents. A query that sees nothing gets zeros. S and T are multiples of 128, and D is 64 or 128.

The backward pass subtracts each row's mean gradient, `dout . out`, from nearly equal numbers. Two things make that safe:
the weights are divided by their sum *after* rounding, so `out` is a true weighted mean of the values, and the
forward pass also stores what rounding took from `out`. A row's gradients still do not quite cancel once they are rounded,
and an offset that the keys share would magnify that. So their sum, times the mean key, is taken from the queries' gradient.

There are three kernels. In each, two warpgroups own 64 rows each and a third fetches the other side's blocks.
Every result is summed by one warpgroup in one order.
"""

import functools
import math
from typing import NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax
from jax.experimental import pallas as pl
from jax.experimental.pallas import mosaic_gpu as plgpu

LOG2E = math.log2(math.e)
ROWS = 64
TILE = plgpu.Layout.WGMMA
f32 = jnp.float32


class Tuning(NamedTuple):
    mean: str = "remainder"
    """Where a row's mean gradient comes from: "rounded" (as in FlashAttention), "remainder", or a "pass" of its own."""
    centres: bool = True
    """Whether the queries' gradient is cleared of the mean key times what rounding left in each row's sum of gradients."""
    forward_block: int = 128
    forward_slots: int = 2
    forward_turns: bool = True
    dq_block: int = 128
    dq_slots: int = 2
    dq_turns: bool = False
    dq_registers: bool = False
    dkv_block: int = 64
    dkv_slots: int = 3
    dkv_turns: bool = False
    heads_together: int = 4


class Form(NamedTuple):
    scale: float
    cap: float | None
    tuning: Tuning

    @property
    def to_exponent(self):
        """The factor from the result of `squash` to a power of two."""
        return (self.cap or self.scale) * LOG2E

    def squash(self, products):
        return jnp.tanh(products * (self.scale / self.cap)) if self.cap else products


def _schedule(low, high, block):
    """For each 128 rows: the first block to visit, the first and the end of those that need no mask, and the end."""
    low, high = (each.reshape(len(each), -1, 2 * ROWS) for each in (low, high))
    end = (-(-high.max(-1) // block)).clip(1)
    first = (low.min(-1) // block).clip(None, end - 1)
    clear = (-(-low.max(-1) // block)).clip(first, end)
    return jnp.stack([first, clear, (high.min(-1) // block).clip(clear, end), end], -1).astype(jnp.int32)


def _place(heads, tiles, together, is_reversed):
    """Returns this program's sequence, head and tile. Long tiles go first, and a few heads share the cache."""
    together = math.gcd(heads, together)
    index = lax.axis_index("program")
    index, minor = lax.div(index, together), lax.rem(index, together)
    index, tile = lax.div(index, tiles), lax.rem(index, tiles)
    batch, major = lax.div(index, heads // together), lax.rem(index, heads // together)
    return batch, major * together + minor, tiles - 1 - tile if is_reversed else tile


def _blocks(count, rows, width, dtype):
    return plgpu.SMEM(
        (count, rows, width), dtype, transforms=(plgpu.TilingTransform((8, 64)), plgpu.SwizzleTransform(128))
    )


def _launch(body, programs, results, scratch):
    params = plgpu.CompilerParams(approx_math=True, unsafe_no_auto_barriers=True, reduction_scratch_bytes=0)
    return plgpu.kernel(
        body,
        out_type=results,
        scratch_types=scratch,
        compiler_params=params,
        grid=(programs,),
        grid_names=("program",),
        num_threads=3,
        thread_name="group",
    )


def _load(ref, **how):
    return plgpu.load(ref, *[()] * jax.__version__.startswith("0.10."), **how)


def _per_row(ref):
    return _load(ref, layout=TILE.reduce(1), optimized=False)


def _spread(vector, shape, dim=0):
    return lax.broadcast_in_dim(vector, shape, [dim])


def _hide(tile, low, high, start, fill):
    column = plgpu.broadcasted_iota(jnp.int32, tile.shape, 1, layout=TILE)
    return jnp.where(
        (column >= _spread(low - start, tile.shape)) & (column < _spread(high - start, tile.shape)), tile, fill
    )


def _sweep(bounds, step, carry):
    """Runs `step(is_masked, block, carry)` over a tile's blocks."""
    for start, stop, is_masked in zip(bounds, bounds[1:], (True, False, True)):
        carry = lax.fori_loop(start, stop, functools.partial(step, is_masked), carry)
    return carry


class _Turns(NamedTuple):
    """Makes the two warpgroups start their matmuls alternately, so that one's softmax overlaps the other's matmuls."""

    barriers: object
    group: object
    is_on: bool

    def begin(self):
        if self.is_on:
            pl.when(self.group == 1)(lambda: plgpu.barrier_arrive(self.barriers.at[0]))

    def take(self):
        if self.is_on:
            plgpu.barrier_wait(self.barriers.at[self.group])

    def give(self):
        if self.is_on:
            plgpu.barrier_arrive(self.barriers.at[1 - self.group])

    def end(self):
        if self.is_on:
            pl.when(self.group == 0)(lambda: plgpu.barrier_wait(self.barriers.at[0]))


def _fetch(steps, slots, *streams):
    """The third warpgroup's work. A stream is a barrier that says a slot is free, and a function that fills it."""
    plgpu.set_max_registers(24, action="decrease")

    @pl.loop(0, steps)
    def _(step):
        slot = lax.rem(step, slots)
        for free, fill in streams:
            pl.when(step >= slots)(lambda: plgpu.barrier_wait(free.at[slot]))
            fill(step, slot)

    @pl.loop(jnp.maximum(steps - slots, 0), steps)
    def _(step):
        for free, _ in streams:
            plgpu.barrier_wait(free.at[lax.rem(step, slots)])


def _key_streams(k_ref, v_ref, keys, values, barriers, batch, head, first):
    def fill(source, target, full, step, slot):
        block = target.shape[1]
        plgpu.copy_gmem_to_smem(
            source.at[batch, pl.ds((first + step) * block, block), head], target.at[slot], full.at[slot]
        )

    k_full, v_full, k_free, v_free = barriers
    return (k_free, functools.partial(fill, k_ref, keys, k_full)), (
        v_free,
        functools.partial(fill, v_ref, values, v_full),
    )


def _key_barriers(slots):
    return [plgpu.Barrier(num_arrivals=arrivals, num_barriers=slots) for arrivals in (1, 1, 2, 2)]


def forward(q, k, v, low, high, sinks, form):
    """Returns the result, what rounding took from it, and each row's log-sum-exp in base two."""
    (batches, length, heads, width), tuning, dtype = q.shape, form.tuning, q.dtype
    block, slots, tiles, is_exact = (
        tuning.forward_block,
        tuning.forward_slots,
        length // (2 * ROWS),
        tuning.mean == "remainder",
    )

    def attention_forward(
        q_ref,
        k_ref,
        v_ref,
        low_ref,
        high_ref,
        plan_ref,
        sink_ref,
        out_ref,
        rest_ref,
        lse_ref,
        queries,
        rests,
        keys,
        values,
        q_full,
        turn,
        barriers,
    ):
        batch, head, tile = _place(heads, tiles, tuning.heads_together, True)
        group, (k_full, v_full, k_free, v_free) = lax.axis_index("group"), barriers
        first, clear, unclear, end = (plan_ref[batch, tile, i] for i in range(4))

        @pl.when(group == 2)
        def _():
            shared = lax.div(head, heads // k.shape[2])
            _fetch(end - first, slots, *_key_streams(k_ref, v_ref, keys, values, barriers, batch, shared, first))

        @pl.when(group < 2)
        def _():
            plgpu.set_max_registers(240, action="increase")
            rows, mine = pl.ds((2 * tile + group) * ROWS, ROWS), queries.at[group]
            turns = _Turns(turn, group, tuning.forward_turns)
            plgpu.copy_gmem_to_smem(q_ref.at[batch, rows, head], mine, q_full.at[group])
            lows, highs = _per_row(low_ref.at[batch, rows]), _per_row(high_ref.at[batch, rows])
            top = plgpu.layout_cast(jnp.full((ROWS,), -1e30 if sinks is None else sink_ref[head], f32), TILE.reduce(1))
            total = plgpu.layout_cast(jnp.full((ROWS,), 0 if sinks is None else 1, f32), TILE.reduce(1))
            turns.begin()
            plgpu.barrier_wait(q_full.at[group])

            def await_keys(index):
                pl.when(index < end)(lambda: plgpu.barrier_wait(k_full.at[lax.rem(index - first, slots)]))

            def scores(index, meanwhile=None):
                slot = lax.rem(index - first, slots)

                def multiply(acc):
                    turns.take()
                    plgpu.wgmma(acc, mine, keys.at[slot].transpose((1, 0)))
                    if meanwhile:
                        meanwhile()
                    turns.give()
                    return plgpu.wgmma_accumulator_load(acc, wait_n=1 if meanwhile else 0)

                products = pl.run_scoped(multiply, plgpu.ACC((ROWS, block), f32))
                plgpu.barrier_arrive(k_free.at[slot])
                return products

            def softmax(products, is_masked, index, top):
                x = form.squash(products)
                x = _hide(x, lows, highs, index * block, -jnp.inf) if is_masked else x
                higher = jnp.maximum(top, x.max(1) * form.to_exponent)
                return jnp.exp2(x * form.to_exponent - _spread(higher, x.shape)), higher, jnp.exp2(top - higher)

            def rounded(weights, total):
                short = lax.optimization_barrier(weights.astype(dtype))  # Or each would be converted alone, slowly.
                return short, total + (short.astype(f32) if is_exact else weights).sum(1)

            def accumulate(acc):
                def mix(index, weights):
                    slot = lax.rem(index - first, slots)
                    plgpu.barrier_wait(v_full.at[slot])
                    plgpu.wgmma(acc, weights, values.at[slot])

                def step(is_masked, index, carry):
                    earlier, top, total = carry
                    weights, top, decay = softmax(scores(index, lambda: mix(index - 1, earlier)), is_masked, index, top)
                    weights, decay = lax.optimization_barrier((weights, decay))
                    await_keys(index + 1)  # This branch also keeps ptxas from awaiting the matmul before the softmax.
                    mixed = acc[...]
                    plgpu.barrier_arrive(v_free.at[lax.rem(index - 1 - first, slots)])
                    acc[...] = mixed * _spread(decay, mixed.shape)
                    weights, total = rounded(weights, total * decay)
                    return weights, top, total

                await_keys(first)
                weights, higher, decay = softmax(scores(first), True, first, top)
                await_keys(first + 1)
                weights, some = rounded(weights, total * decay)
                bounds = [jnp.maximum(each, first + 1) for each in (first, clear, unclear, end)]
                weights, higher, some = _sweep(bounds, step, (weights, higher, some))
                mix(end - 1, weights)
                mixed = acc[...]
                plgpu.barrier_arrive(v_free.at[lax.rem(end - 1 - first, slots)])
                return mixed, higher, some

            mixed, top, total = pl.run_scoped(accumulate, plgpu.ACC((ROWS, width), f32))
            total = jnp.maximum(total, 1e-30)
            mixed *= _spread(1 / total, mixed.shape)
            mine[...] = mixed.astype(dtype)
            if is_exact:
                rests[group] = (mixed - mixed.astype(dtype).astype(f32)).astype(dtype)
            plgpu.commit_smem()
            plgpu.copy_smem_to_gmem(mine, out_ref.at[batch, rows, head])
            if is_exact:
                plgpu.copy_smem_to_gmem(rests.at[group], rest_ref.at[batch, rows, head])
            lse_ref[batch, head, rows] = top + jnp.log(total) * LOG2E
            turns.end()
            plgpu.wait_smem_to_gmem(0, wait_read_only=True)

    like = jax.ShapeDtypeStruct(q.shape, dtype)
    results = [like, like, jax.ShapeDtypeStruct((batches, heads, length), f32)]
    scratch = [_blocks(2, ROWS, width, dtype)] * 2 + [_blocks(slots, block, width, dtype)] * 2
    scratch += [plgpu.Barrier(num_barriers=2)] * 2 + [_key_barriers(slots)]
    exponents = jnp.zeros(heads, f32) if sinks is None else sinks.astype(f32) * LOG2E
    run = _launch(attention_forward, batches * heads * tiles, results, scratch)
    return run(q, k, v, low, high, _schedule(low, high, block), exponents)


def query_pass(q, k, v, low, high, dout, lse, mean, form):
    """Returns the queries' gradient. With no `mean`, returns each row's sums of weights times gradients and of weights."""
    (batches, length, heads, width), tuning, dtype = q.shape, form.tuning, q.dtype
    block, slots, tiles = tuning.dq_block, tuning.dq_slots, length // (2 * ROWS)

    def attention_dq(
        q_ref,
        k_ref,
        v_ref,
        low_ref,
        high_ref,
        plan_ref,
        dout_ref,
        lse_ref,
        mean_ref,
        centre_ref,
        result_ref,
        queries,
        douts,
        keys,
        values,
        q_full,
        turn,
        barriers,
    ):
        batch, head, tile = _place(heads, tiles, tuning.heads_together, True)
        group, (k_full, v_full, k_free, v_free) = lax.axis_index("group"), barriers
        bounds, shared = [plan_ref[batch, tile, i] for i in range(4)], lax.div(head, heads // k.shape[2])

        @pl.when(group == 2)
        def _():
            _fetch(
                bounds[3] - bounds[0],
                slots,
                *_key_streams(k_ref, v_ref, keys, values, barriers, batch, shared, bounds[0]),
            )

        @pl.when(group < 2)
        def _():
            plgpu.set_max_registers(240, action="increase")
            rows, turns = pl.ds((2 * tile + group) * ROWS, ROWS), _Turns(turn, group, tuning.dq_turns)
            mine = [queries.at[group], douts.at[group]]
            for source, target in zip((q_ref, dout_ref), mine):
                plgpu.copy_gmem_to_smem(source.at[batch, rows, head], target, q_full.at[group])
            lows, highs = _per_row(low_ref.at[batch, rows]), _per_row(high_ref.at[batch, rows])
            shift, means = _per_row(lse_ref.at[batch, head, rows]), _per_row(mean_ref.at[batch, head, rows])
            turns.begin()
            plgpu.barrier_wait(q_full.at[group])
            if tuning.dq_registers:
                mine = [_load(each, layout=TILE) for each in mine]

            def tiles_of(is_masked, index):
                slot = lax.rem(index - bounds[0], slots)

                def multiply(first, second):
                    plgpu.barrier_wait(k_full.at[slot])
                    turns.take()
                    plgpu.wgmma(first, mine[0], keys.at[slot].transpose((1, 0)))
                    plgpu.barrier_wait(v_full.at[slot])
                    plgpu.wgmma(second, mine[1], values.at[slot].transpose((1, 0)))
                    turns.give()
                    x = form.squash(plgpu.wgmma_accumulator_load(first, wait_n=1))
                    weights = jnp.exp2(x * form.to_exponent - _spread(shift, x.shape))
                    weights = weights * (1 - x * x) if form.cap and mean is not None else weights
                    weights = _hide(weights, lows, highs, index * block, 0.0) if is_masked else weights
                    return lax.optimization_barrier(weights), second[...]

                weights, gradients = pl.run_scoped(multiply, *[plgpu.ACC((ROWS, block), f32)] * 2)
                plgpu.barrier_arrive(v_free.at[slot])
                return slot, weights, gradients

            def accumulate(acc):
                def step(is_masked, index, excess):
                    slot, weights, gradients = tiles_of(is_masked, index)
                    short = lax.optimization_barrier(
                        (weights * (gradients - _spread(means, weights.shape))).astype(dtype)
                    )
                    plgpu.wgmma(acc, short, keys.at[slot])
                    excess = excess + short.astype(f32).sum(1) if tuning.centres else excess
                    plgpu.wgmma_wait(0)
                    plgpu.barrier_arrive(k_free.at[slot])
                    return excess

                excess = _sweep(bounds, step, zeros)
                if not tuning.centres:
                    return acc[...]
                centre = _load(centre_ref.at[batch, shared], layout=TILE.reduce(0), optimized=False)
                return acc[...] - _spread(excess, (ROWS, width)) * _spread(centre, (ROWS, width), 1)

            def add_up(is_masked, index, sums):
                slot, weights, gradients = tiles_of(is_masked, index)
                plgpu.barrier_arrive(k_free.at[slot])
                return sums[0] + (weights * gradients).sum(1), sums[1] + weights.sum(1)

            zeros = plgpu.layout_cast(jnp.zeros(ROWS, f32), TILE.reduce(1))
            if mean is None:
                result_ref[0, batch, head, rows], result_ref[1, batch, head, rows] = _sweep(
                    bounds, add_up, (zeros, zeros)
                )
            else:
                queries[group] = (pl.run_scoped(accumulate, plgpu.ACC((ROWS, width), f32)) * form.scale).astype(dtype)
                plgpu.commit_smem()
                plgpu.copy_smem_to_gmem(queries.at[group], result_ref.at[batch, rows, head])
                plgpu.wait_smem_to_gmem(0, wait_read_only=True)
            turns.end()

    result = jax.ShapeDtypeStruct((2, *lse.shape), f32) if mean is None else jax.ShapeDtypeStruct(q.shape, dtype)
    scratch = [_blocks(2, ROWS, width, dtype)] * 2 + [_blocks(slots, block, width, dtype)] * 2
    scratch += [plgpu.Barrier(num_arrivals=2, num_barriers=2), plgpu.Barrier(num_barriers=2), _key_barriers(slots)]
    run = _launch(attention_dq, batches * heads * tiles, result, scratch)
    centre = k.mean(1, dtype=f32) if tuning.centres and mean is not None else jnp.zeros((batches, *k.shape[2:]), f32)
    return run(q, k, v, low, high, _schedule(low, high, block), dout, lse, lse if mean is None else mean, centre)


def key_pass(q, k, v, low, high, dout, lse, mean, form):
    """Returns the gradients of the keys and the values. Here `low` and `high` bound the queries that see each key."""
    (batches, length, heads, width), tuning, dtype = k.shape, form.tuning, q.dtype
    block, slots, tiles, sharing = tuning.dkv_block, tuning.dkv_slots, length // (2 * ROWS), q.shape[2] // heads

    def attention_dkv(
        q_ref,
        k_ref,
        v_ref,
        low_ref,
        high_ref,
        plan_ref,
        dout_ref,
        lse_ref,
        mean_ref,
        dk_ref,
        dv_ref,
        keys,
        values,
        queries,
        douts,
        shifts,
        means,
        k_full,
        turn,
        full,
        free,
    ):
        batch, head, tile = _place(heads, tiles, tuning.heads_together, False)
        group, bounds = lax.axis_index("group"), [plan_ref[batch, tile, i] for i in range(4)]
        count = bounds[3] - bounds[0]

        @pl.when(group == 2)
        def _():
            def fill(step, slot):
                member, index = (lax.div(step, count), lax.rem(step, count)) if sharing > 1 else (0, step)
                span, own = pl.ds((bounds[0] + index) * block, block), head * sharing + member
                for source, target in (q_ref, queries), (dout_ref, douts):
                    plgpu.copy_gmem_to_smem(source.at[batch, span, own], target.at[slot], full.at[slot])
                for source, target in (lse_ref, shifts), (mean_ref, means):
                    plgpu.copy_gmem_to_smem(source.at[batch, own, span], target.at[slot], full.at[slot])

            _fetch(count * sharing, slots, (free, fill))

        @pl.when(group < 2)
        def _():
            plgpu.set_max_registers(240, action="increase")
            rows, turns = pl.ds((2 * tile + group) * ROWS, ROWS), _Turns(turn, group, tuning.dkv_turns)
            for source, target in (k_ref, keys), (v_ref, values):
                plgpu.copy_gmem_to_smem(source.at[batch, rows, head], target.at[group], k_full.at[group])
            lows, highs = _per_row(low_ref.at[batch, rows]), _per_row(high_ref.at[batch, rows])
            turns.begin()
            plgpu.barrier_wait(k_full.at[group])

            def accumulate(dk, dv):
                def step(is_masked, index, slot):
                    def per_column(ref):
                        return _spread(_load(ref.at[slot], layout=TILE.reduce(0)), (ROWS, block), 1)

                    def multiply(first, second):
                        turns.take()
                        plgpu.wgmma(first, keys.at[group], queries.at[slot].transpose((1, 0)))
                        plgpu.wgmma(second, values.at[group], douts.at[slot].transpose((1, 0)))
                        turns.give()
                        shift = per_column(shifts)
                        x = form.squash(plgpu.wgmma_accumulator_load(first, wait_n=1))
                        weights = jnp.exp2(x * form.to_exponent - shift)
                        weights = _hide(weights, lows, highs, index * block, 0.0) if is_masked else weights
                        plgpu.wgmma(dv, weights.astype(dtype), douts.at[slot])
                        weights, average = weights * (1 - x * x) if form.cap else weights, per_column(means)
                        return (weights * (plgpu.wgmma_accumulator_load(second, wait_n=1) - average)).astype(dtype)

                    plgpu.barrier_wait(full.at[slot])
                    plgpu.wgmma(dk, pl.run_scoped(multiply, *[plgpu.ACC((ROWS, block), f32)] * 2), queries.at[slot])
                    plgpu.wgmma_wait(0)
                    plgpu.barrier_arrive(free.at[slot])
                    return jnp.where(slot == slots - 1, 0, slot + 1)

                lax.fori_loop(0, sharing, lambda _, slot: _sweep(bounds, step, slot), jnp.int32(0))
                return dk[...], dv[...]

            dk, dv = pl.run_scoped(accumulate, *[plgpu.ACC((ROWS, width), f32)] * 2)
            keys[group], values[group] = (dk * form.scale).astype(dtype), dv.astype(dtype)
            plgpu.commit_smem()
            for source, target in (keys, dk_ref), (values, dv_ref):
                plgpu.copy_smem_to_gmem(source.at[group], target.at[batch, rows, head])
            turns.end()
            plgpu.wait_smem_to_gmem(0, wait_read_only=True)

    scratch = (
        [_blocks(2, ROWS, width, dtype)] * 2
        + [_blocks(slots, block, width, dtype)] * 2
        + [plgpu.SMEM((slots, block), f32)] * 2
    )
    scratch += [plgpu.Barrier(num_arrivals=a, num_barriers=n) for a, n in [(2, 2), (1, 2), (4, slots), (2, slots)]]
    run = _launch(attention_dkv, batches * heads * tiles, [jax.ShapeDtypeStruct(k.shape, dtype)] * 2, scratch)
    return run(q, k, v, low, high, _schedule(low, high, block), dout, lse, mean)


def mean_from(out, rest, dout):
    whole = out.astype(f32) if rest is None else out.astype(f32) + rest.astype(f32)
    return (whole * dout.astype(f32)).sum(-1).transpose(0, 2, 1)


@functools.partial(jax.custom_vjp, nondiff_argnums=(5,))
def _attend(q, k, v, sinks, ranges, form):
    return _attend_forward(q, k, v, sinks, ranges, form)[0]


def _attend_forward(q, k, v, sinks, ranges, form):
    out, rest, lse = forward(q, k, v, *ranges[:2], sinks, form)
    return out, (q, k, v, sinks, ranges, out, rest if form.tuning.mean == "remainder" else None, lse)


def _attend_backward(form, kept, dout):
    q, k, v, sinks, ranges, out, rest, lse = kept
    sunk = 0 if sinks is None else jnp.exp2(sinks.astype(f32)[:, None] * LOG2E - lse)
    if form.tuning.mean == "pass":
        weighted, total = query_pass(q, k, v, *ranges[:2], dout, lse, None, form)
        mean = weighted / jnp.maximum(total + sunk, 1e-30)
    else:
        mean = mean_from(out, rest, dout)
    dq = query_pass(q, k, v, *ranges[:2], dout, lse, mean, form)
    dk, dv = key_pass(q, k, v, *ranges[2:], dout, lse, mean, form)
    return dq, dk, dv, None if sinks is None else -(sunk * mean).sum((0, 2)).astype(sinks.dtype), None


_attend.defvjp(_attend_forward, _attend_backward)


def all_ranges(q, k, low=None, high=None):
    """Returns the bounds of each query's keys, by default causal, and those of each key's queries."""
    if low is None and high is None:
        i, j = (jnp.broadcast_to(jnp.arange(x.shape[1]), x.shape[:2]) for x in (q, k))
        return jnp.zeros_like(i), i + 1, j, jnp.full_like(j, q.shape[1])
    low, high = (jnp.broadcast_to(each, q.shape[:2]).astype(jnp.int32) for each in (low, high))
    key = np.arange(k.shape[1])[:, None]
    return low, high, *((each[:, None] <= key).sum(-1, dtype=jnp.int32) for each in (high, low))


def attention(q, k, v, low=None, high=None, cap=None, sinks=None, scale=None, tuning=Tuning()):
    tuning = tuning._replace(
        centres=tuning.centres and cap is None and sinks is None
    )  # With those, a row's gradients need not cancel.
    return _attend(q, k, v, sinks, all_ranges(q, k, low, high), Form(scale or q.shape[-1] ** -0.5, cap, tuning))
