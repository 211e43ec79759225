"""Causal attention by cuDNN, with and without corrections, and by Meshcut's loop and exact kernel."""

import importlib

import jax
import jax.numpy as jnp

f32 = jnp.float32


def cudnn(q, k, v):
    return jax.nn.dot_product_attention(q, k, v, is_causal=True, implementation="cudnn")


def centred(q, k, v):
    """Takes the mean key away, which changes no softmax. It lets later tokens change the rounding of earlier ones."""
    return cudnn(q, (k - jax.lax.stop_gradient(k.mean(1, keepdims=True, dtype=f32))).astype(k.dtype), v)


def _with_product(dout, wanted):
    """Returns rows of bfloat16 whose products with `dout` are `wanted` to 24 bits, from three features of each row."""
    left, made, feature = dout.astype(f32), jnp.zeros_like(dout), jnp.arange(dout.shape[-1])
    for _ in range(3):
        is_chosen = feature == jnp.abs(left).argmax(-1, keepdims=True)
        factor = jnp.where(is_chosen, left, 0).sum(-1, keepdims=True)
        term = jax.lax.reduce_precision(jnp.where(factor == 0, 0, wanted / factor), 8, 7)
        made = jnp.where(is_chosen & (factor != 0), term.astype(made.dtype), made)
        left, wanted = jnp.where(is_chosen, 0, left), wanted - term * factor
    return made


@jax.custom_vjp
def doctored(q, k, v):
    """hopper_attention's forward pass, and cuDNN's backward pass, which is handed a made-up result that gives the exact mean."""
    return _doctored_forward(q, k, v)[0]


def _doctored_forward(q, k, v):
    import hopper_attention as own

    out, rest, lse = own.forward(
        q, k, v, *own.all_ranges(q, k)[:2], None, own.Form(q.shape[-1] ** -0.5, None, own.Tuning())
    )
    return out, (q, k, v, out, rest, lse / own.LOG2E)


def _doctored_backward(kept, dout):
    from jax._src.cudnn import fused_attention_stablehlo as c

    q, k, v, out, rest, lse = kept
    out = _with_product(dout, ((out.astype(f32) + rest.astype(f32)) * dout.astype(f32)).sum(-1, keepdims=True))
    fixed = (
        q.shape[-1] ** -0.5,
        0,
        0.0,
        (False, False),
        c.MaskType.CAUSAL,
        c.AttentionLayout.BTNH.value,
        None,
        True,
        False,
    )
    return c._dot_product_attention_bwd_rule(*fixed, (q, k, v, *[jnp.zeros(0, q.dtype)] * 7, lse, out), dout)[:3]


doctored.defvjp(_doctored_forward, _doctored_backward)


def _meshcuts(module):
    """Returns causal attention by one of Meshcut's own lowerings."""

    def call(name, *operands, **more):
        from meshcut.rules.attention.operation import Form

        length, width = operands[0].shape[1], operands[0].shape[-1]
        index = jnp.arange(length, dtype=jnp.int32).reshape(1, 1, 1, -1, 1)
        form = Form(width**-0.5, ranges=1, rounds_weights=True, may_have_empty_rows=False)
        lowering = getattr(importlib.import_module(module), name)
        return lowering(*operands, 0 * index, index, index.swapaxes(-1, -2), form=form, **more)

    def forward(q, k, v):
        results = call("forward", q[:, :, :, None], k, v)
        return results[0][:, :, :, 0], (q[:, :, :, None], k, v, *results)

    def backward(kept, dout):
        dq, dk, dv = call("backward", *kept, dout[:, :, :, None], out_dtype=dout.dtype)
        return dq[:, :, :, 0], dk, dv

    attend = jax.custom_vjp(lambda q, k, v: forward(q, k, v)[0])
    attend.defvjp(forward, backward)
    return attend


loop = _meshcuts("meshcut.rules.attention.blockwise")
exact = _meshcuts("meshcut.backends.accelerator.kernels.hopper_attention")
