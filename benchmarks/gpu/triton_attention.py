"""hopper_attention.py's three kernels in Pallas's Triton backend, for comparison. Causal, with no other feature."""

import functools
import math
import os
from typing import NamedTuple

import jax
import jax.numpy as jnp
from jax import lax
from jax.experimental import pallas as pl
from jax.experimental.pallas import triton

LOG2E, f32 = math.log2(math.e), jnp.float32


class Tuning(NamedTuple):
    """Each kernel's own rows, the other side's rows, warps and stages."""

    mean: str = "remainder"
    centres: bool = True
    forward: tuple = (128, 128, 8, 3)
    dq: tuple = (128, 64, 8, 3)
    dkv: tuple = (128, 64, 8, 3)


def _dot(a, b):
    return jnp.dot(a, b, preferred_element_type=f32)


def _run(kernel, setting, operands, results):
    """Operands are pairs of an array and whether a program sees only its own rows of it."""
    batches, length, heads, width = operands[0][0].shape
    rows, _, warps, stages = setting

    def spec(array, is_own):
        size, where = (rows, lambda i: i) if is_own else (array.shape[1 if array.ndim == 4 else 2], lambda i: 0)
        if array.ndim == 3:
            return pl.BlockSpec((None, None, size), lambda i, h, b: (b, h, where(i)))
        return pl.BlockSpec((None, size, None, width), lambda i, h, b: (b, where(i), h, 0))

    return pl.pallas_call(
        kernel,
        [jax.ShapeDtypeStruct(each.shape, each.dtype) for each in results],
        grid=(length // rows, heads, batches),
        in_specs=[spec(*each) for each in operands],
        out_specs=[spec(each, True) for each in results],
        name=kernel.__name__,
        compiler_params=triton.CompilerParams(num_warps=warps, num_stages=stages),
        interpret="INTERPRET" in os.environ,
    )(*(array for array, _ in operands))


def _sweep(step, carry, setting, keys_of=None):
    """Calls `step(span, allowed or None, carry)` for the keys of this program's queries, or for the queries of its keys."""
    (rows, block), start = setting[:2], pl.program_id(0) * setting[0]

    def body(is_masked, index, carry):
        own, other = start + jnp.arange(rows)[:, None], index * block + jnp.arange(block)
        return step(
            pl.ds(index * block, block), (own <= other if keys_of else other <= own) if is_masked else None, carry
        )

    first, end = lax.div(start, block), lax.div(start + rows + block - 1, block)
    parts = [(first, end, True), (end, keys_of // block, False)] if keys_of else [(0, first, False), (first, end, True)]
    for low, high, is_masked in parts:
        carry = lax.fori_loop(low, high, functools.partial(body, is_masked), carry)
    return carry


def _hide(x, allowed, fill):
    return x if allowed is None else jnp.where(allowed, x, fill)


def _forward(q, k, v, tuning):
    factor, rows = q.shape[-1] ** -0.5 * LOG2E, tuning.forward[0]

    def triton_forward(q_ref, k_ref, v_ref, out_ref, rest_ref, lse_ref):
        queries = q_ref[...]

        def step(span, allowed, carry):
            mixed, top, total = carry
            x = _hide(_dot(queries, k_ref[span, :].T), allowed, -jnp.inf)
            higher = jnp.maximum(top, x.max(1) * factor)
            weights, decay = jnp.exp2(x * factor - higher[:, None]), jnp.exp2(top - higher)
            short = weights.astype(q.dtype)
            total = total * decay + (short.astype(f32) if tuning.mean == "remainder" else weights).sum(1)
            return mixed * decay[:, None] + _dot(short, v_ref[span, :]), higher, total

        start = jnp.zeros(queries.shape, f32), jnp.full(rows, -1e30, f32), jnp.zeros(rows, f32)
        mixed, top, total = _sweep(step, start, tuning.forward)
        mixed /= total[:, None]
        out_ref[...], rest_ref[...] = mixed.astype(q.dtype), (mixed - mixed.astype(q.dtype).astype(f32)).astype(q.dtype)
        lse_ref[...] = top + jnp.log(total) * LOG2E

    lse = jax.ShapeDtypeStruct((q.shape[0], q.shape[2], q.shape[1]), f32)
    out, rest, lse = _run(triton_forward, tuning.forward, [(q, True), (k, False), (v, False)], [q, q, lse])
    return out, (q, k, v, out, rest, lse)


def _backward(tuning, kept, dout):
    q, k, v, out, rest, lse = kept
    scale = q.shape[-1] ** -0.5
    mean = (
        ((out.astype(f32) + rest.astype(f32) * (tuning.mean == "remainder")) * dout.astype(f32))
        .sum(-1)
        .transpose(0, 2, 1)
    )

    def triton_dq(q_ref, dout_ref, lse_ref, mean_ref, k_ref, v_ref, centre_ref, dq_ref):
        queries, douts, shift, means = q_ref[...], dout_ref[...], lse_ref[...][:, None], mean_ref[...][:, None]

        def step(span, allowed, sums):
            keys = k_ref[span, :]
            weights = _hide(jnp.exp2(_dot(queries, keys.T) * (scale * LOG2E) - shift), allowed, 0)
            short = (weights * (_dot(douts, v_ref[span, :].T) - means)).astype(q.dtype)
            return sums[0] + _dot(short, keys), sums[1] + short.astype(f32).sum(1) if tuning.centres else sums[1]

        total, excess = _sweep(step, (jnp.zeros(queries.shape, f32), jnp.zeros(len(queries), f32)), tuning.dq)
        dq_ref[...] = ((total - excess[:, None] * centre_ref[...]) * scale).astype(q.dtype)

    def triton_dkv(q_ref, dout_ref, lse_ref, mean_ref, k_ref, v_ref, dk_ref, dv_ref):
        keys, values = k_ref[...], v_ref[...]

        def step(span, allowed, sums):
            queries, douts = q_ref[span, :], dout_ref[span, :]
            weights = _hide(jnp.exp2(_dot(keys, queries.T) * (scale * LOG2E) - lse_ref[span][None]), allowed, 0)
            gradients = (weights * (_dot(values, douts.T) - mean_ref[span][None])).astype(q.dtype)
            return sums[0] + _dot(gradients, queries), sums[1] + _dot(weights.astype(q.dtype), douts)

        dk, dv = _sweep(step, (jnp.zeros(keys.shape, f32),) * 2, tuning.dkv, q.shape[1])
        dk_ref[...], dv_ref[...] = (dk * scale).astype(q.dtype), dv.astype(q.dtype)

    sides = lambda is_dq: [(each, is_dq) for each in (q, dout, lse, mean)] + [(each, not is_dq) for each in (k, v)]
    centre = k.mean(1, dtype=f32, keepdims=True), False
    return *_run(triton_dq, tuning.dq, [*sides(True), centre], [q]), *_run(triton_dkv, tuning.dkv, sides(False), [k, v])


_attend = jax.custom_vjp(lambda q, k, v, tuning: _forward(q, k, v, tuning)[0], nondiff_argnums=(3,))
_attend.defvjp(_forward, _backward)


def attention(q, k, v, cap=None, sinks=None, tuning=Tuning()):
    assert cap is None and sinks is None
    return _attend(q, k, v, tuning)
