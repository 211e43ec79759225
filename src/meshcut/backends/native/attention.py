"""Lowers the primitives of fused attention to the C++ kernel (native/cpu_kernels/attention.h)."""

from collections.abc import Callable, Sequence
from typing import Any

import jax
import numpy as np

from meshcut import _kernels
from meshcut.backends.native.hlo.ordering import placeholder
from meshcut.rules.attention import blockwise
from meshcut.rules.attention.operation import Form, attention_p


def forward(*operands: jax.Array, form: Form) -> Sequence[jax.Array]:
    """Returns the results of the forward primitive."""
    if not _suits_kernel(operands[:3], operands[3:], form):
        return blockwise.forward(*operands, form=form)
    return _call(operands, jax.eval_shape(lambda: attention_p.bind(*operands, form=form)), form, backward=False)


def backward(*operands: jax.Array, form: Form, out_dtype: Any) -> Sequence[jax.Array]:
    """Returns the gradients. The kernel sums them in its results, which are therefore float32."""
    if not _suits_kernel(operands[:3], operands[7:], form):
        return blockwise.backward(*operands, form=form, out_dtype=out_dtype)
    q, k, v, _, shift = operands[:5]
    types = [jax.ShapeDtypeStruct(each.shape, np.float32) for each in (q, k, v, shift)]
    *sums, means = _call(operands, types, form, backward=True)
    return [*(each.astype(out_dtype) for each in sums), *[means] * form.has_sink]


def _suits_kernel(qkv: Sequence[jax.Array], extras: Sequence[jax.Array], form: Form) -> bool:
    """Returns whether the heads and ranges fit in the kernel's workspace, and grouped heads share their positions."""
    has_room = all(each.size and each.shape[-1] <= _kernels.MOST_ATTENTION_FEATURES for each in qkv)
    shares_positions = all(each.position.shape[-3] == 1 for each in form.extras(extras).ranges)
    return has_room and shares_positions and form.ranges <= _kernels.MOST_ATTENTION_RANGES


def _call(operands: Sequence[jax.Array], types: Sequence[Any], form: Form, backward: bool) -> Sequence[jax.Array]:
    token = placeholder()
    _, *results = jax.ffi.ffi_call("meshcut_attend", [token, *types])(
        *operands,
        token,
        backward=backward,
        scale=np.float32(form.scale),
        fill=np.float32(form.fill),
        cap=np.float32(form.cap),
        adds_fill=form.adds_fill,
        biases_fill=form.biases_fill,
        zeroes_empty_rows=form.zeroes_empty_rows,
        rounds_weights=form.rounds_weights,
        has_bias=form.has_bias,
        has_mask=form.has_mask,
        has_sink=form.has_sink,
        ranges=np.int64(form.ranges),
    )
    return results


KERNELS: dict[str, Callable[..., Any]] = {"attention": forward, "attention_backward": backward}
