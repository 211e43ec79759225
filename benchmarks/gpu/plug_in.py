"""Kernels for `AcceleratorPlatform.kernels`: hopper_attention.py for bands, and a grouped matmul. A prototype: it ignores `fill`.

The attention primitives have no operand for what rounding took from the result. So the mean gradient comes from a pass of its own.
"""

import types
from unittest import mock

import hopper_attention as own
import jax.numpy as jnp

from meshcut.rules.attention import blockwise

TUNING = own.Tuning(mean="pass")


def _fits(q, k, v, form):
    is_plain = (
        form.band is not None and form.ranges == 1 and not (form.has_bias or form.has_mask or form.may_have_empty_rows)
    )
    is_sized = q.shape[-1] == v.shape[-1] in (64, 128) and q.shape[-4] == k.shape[-3] and k.shape[-3] % 128 == 0
    return is_plain and is_sized and form.rounds_weights and form.scale > 0


def _flat(q, k, v, form):
    q = q.reshape(-1, q.shape[-4], q.shape[-3] * q.shape[-2], q.shape[-1])
    k, v = (each.reshape(-1, *each.shape[-3:]) for each in (k, v))
    index, length = jnp.broadcast_to(jnp.arange(q.shape[1]), q.shape[:2]), q.shape[1]
    lowest, highest = max(form.band.lowest, -length), min(form.band.highest, length)
    return q, k, v, [(index + each).clip(0, length) for each in (lowest, highest + 1, -highest, 1 - lowest)]


def forward(q, k, v, *extras, form):
    if not _fits(q, k, v, form):
        return blockwise.forward(q, k, v, *extras, form=form)
    *arrays, ranges = _flat(q, k, v, form)
    out, _, lse = own.forward(*arrays, *ranges[:2], None, own.Form(form.scale, None, TUNING))
    lse = lse.reshape(*q.shape[:-4], *q.shape[-3:-1], q.shape[-4])
    return [out.reshape(q.shape), lse, jnp.ones_like(lse)]


def backward(q, k, v, out, lse, total, dout, *extras, form, out_dtype):
    if not _fits(q, k, v, form):
        return blockwise.backward(q, k, v, out, lse, total, dout, *extras, form=form, out_dtype=out_dtype)
    *arrays, ranges = _flat(q, k, v, form)
    kept = *arrays, None, ranges, None, None, lse.reshape(-1, arrays[0].shape[2], arrays[0].shape[1])
    gradients = own._attend_backward(own.Form(form.scale, None, TUNING), kept, dout.reshape(arrays[0].shape))
    return [gradient.reshape(like.shape).astype(out_dtype) for gradient, like in zip(gradients, (q, k, v))]


def grouped(x, other, sizes, ragged_dot_dimension_numbers, preferred_element_type=None, **_):
    """JAX's two example kernels. They round the matrices' gradients to bfloat16, where Meshcut would keep float32."""
    from jax.experimental.pallas.ops.gpu import ragged_dot_mgpu, transposed_ragged_dot_mgpu

    blocks = dict(group_sizes=sizes, block_m=128, block_n=128, block_k=64, max_concurrent_steps=5, grid_block_n=4)
    if other.ndim == 2:
        with mock.patch(
            "jax.devices", lambda: [types.SimpleNamespace(core_count=132)]
        ):  # The example asks a real device.
            made = transposed_ragged_dot_mgpu.transposed_ragged_dot(x, other, **blocks)
    else:
        is_transposed = tuple(ragged_dot_dimension_numbers.dot_dimension_numbers[0][1]) == (2,)
        made = ragged_dot_mgpu.ragged_dot(x, other, transpose_rhs=is_transposed, **blocks)
    return made.astype(preferred_element_type or x.dtype)


KERNELS = {"attention": forward, "attention_backward": backward, "ragged_dot_general": grouped}
