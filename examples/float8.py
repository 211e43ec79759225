"""The decoder of decoder.py, with the matmuls of its layers in 8-bit floats.

    meshcut plan examples/float8.py --set size=full --set scaling=row --mesh data=64,model=8 --target h100

Float8 changes the results, so it is the job's choice, and is written out in plain JAX. Each operand is scaled to fill
the type's range. `scaling` says what shares a scale:

    tensor   the whole array. Its maximum takes a collective.
    row      each row or column that a matmul sums over. For a weight's gradient, that is a column of the whole batch.
    block    128 elements of such a row. A matmul cannot apply these scales afterwards, so it multiplies in bfloat16,
             and only the weights travel in 8 bits.

No microbatch knows a scale of the whole batch. So only with `block` do microbatches and pipeline stages save memory.
"""

from functools import partial

import decoder
import jax
import jax.numpy as jnp
import numpy as np
import optax
from jax.sharding import PartitionSpec as P

import meshcut

BLOCK = 128
PRECISE, WIDE = jnp.float8_e4m3fn, jnp.float8_e5m2


def quantize(x, dtype, axis):
    """Returns `x` in 8 bits, and the scale that restores it. Scales are powers of two, so they round nothing."""
    largest = jnp.max(jnp.abs(x), axis, keepdims=axis is not None).astype(jnp.float32)
    exponent = jnp.maximum(largest / float(jnp.finfo(dtype).max), 1e-30).view(jnp.uint32) >> 23
    scale = ((exponent + 1) << 23).view(jnp.float32)
    return (x.astype(jnp.float32) / scale).astype(dtype), scale


def through_blocks(x, dtype, axis):
    """Returns `x` as it is after a round trip through 8 bits, with a scale for each block along an axis."""
    blocks = x.reshape(*x.shape[:axis], -1, min(BLOCK, x.shape[axis]), *x.shape[axis + 1 :])
    codes, scale = quantize(blocks, dtype, axis + 1)
    return (codes.astype(x.dtype) * scale.astype(x.dtype)).reshape(x.shape)


def product(a, a_type, a_axis, b, b_type, b_axis, scaling):
    """Sums two matrices' products along these axes."""
    axes = ((a_axis,), (b_axis,)), ((), ())
    if scaling == "block":
        return jax.lax.dot_general(through_blocks(a, a_type, a_axis), through_blocks(b, b_type, b_axis), axes)
    by_row = scaling == "row"
    a8, a_scale = quantize(a, a_type, a_axis if by_row else None)
    b8, b_scale = quantize(b, b_type, b_axis if by_row else None)
    result = jax.lax.dot_general(a8, b8, axes, preferred_element_type=a.dtype)
    return result * a_scale.reshape(-1, 1).astype(a.dtype) * b_scale.reshape(1, -1).astype(a.dtype)


@partial(jax.custom_vjp, nondiff_argnums=[2])
def matrix_product(x, w, scaling):
    return product(x, PRECISE, 1, w, PRECISE, 0, scaling)


def matrix_product_backward(scaling, saved, gradient):
    x, w = saved
    return product(gradient, WIDE, 1, w, PRECISE, 1, scaling), product(x, PRECISE, 0, gradient, WIDE, 0, scaling)


matrix_product.defvjp(lambda x, w, scaling: (matrix_product(x, w, scaling), (x, w)), matrix_product_backward)


def matmul(x, w, scaling):
    """Is `x @ w` in 8 bits, for the gradients too."""
    return matrix_product(x.reshape(-1, x.shape[-1]), w, scaling).reshape(*x.shape[:-1], -1)


def block(scaling, x, w):
    w, linear = jax.tree.map(lambda a: a.astype(x.dtype), w), partial(matmul, scaling=scaling)
    h, heads = decoder.rms_norm(x, w["attn_norm"]), (*x.shape[:2], *w["wq"].shape[1:])
    q, k, v = (linear(h, w[name].reshape(len(w[name]), -1)).reshape(heads) for name in ("wq", "wk", "wv"))
    mixed = jax.nn.dot_product_attention(decoder.rotate(q), decoder.rotate(k), v, is_causal=True)
    x = x + linear(mixed.reshape(x.shape), w["wo"].reshape(-1, x.shape[-1]))
    h = decoder.rms_norm(x, w["mlp_norm"])
    return x + linear(jax.nn.silu(linear(h, w["gate"])) * linear(h, w["up"]), w["down"]), None


def build(mesh, size="tiny", scaling="row"):
    if scaling not in ("tensor", "row", "block"):
        raise ValueError(f"scaling is {scaling}, and not tensor, row or block")
    c, optimizer = decoder.SIZES[size], optax.adamw(3e-4, eps=1e-6)

    def init(key):
        params = decoder.init_params(key, c)
        return {"params": params, "opt": optimizer.init(params)}

    def batch(step):
        return (np.random.default_rng(step).zipf(1.2, (c.batch, c.length + 1)) % c.vocab).astype(np.int32)

    def loss(params, tokens):
        x = params["embed"].astype(c.dtype)[tokens[:, :-1]]
        x, _ = jax.lax.scan(partial(block, scaling), x, params["blocks"])
        logits = decoder.rms_norm(x, params["final_norm"].astype(c.dtype)) @ params["unembed"].astype(c.dtype)
        return optax.softmax_cross_entropy_with_integer_labels(logits.astype(jnp.float32), tokens[:, 1:]).mean()

    def step(state, tokens):
        value, grads = jax.value_and_grad(loss)(state["params"], tokens)
        updates, opt = optimizer.update(grads, state["opt"], state["params"])
        return {"params": optax.apply_updates(state["params"], updates), "opt": opt}, {"loss": value}

    return meshcut.Job(mesh, init=init, batch=batch, step=step, batch_rules={"": P("data")}, memory_per_device=c.memory)
