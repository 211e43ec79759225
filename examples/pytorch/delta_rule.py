"""Gives the linear attention of Qwen3-Next and its successors a loop that is compiled once.

Transformers loops over chunks of 64 tokens in Python, so a step has every chunk of every layer: 400,000 operations for
48 layers of 4,096 tokens. Here the whole function is one operator, whose translation is a scan. Its gradient computes
the forward pass again, as the library's GPU kernels do. Eager PyTorch still runs the library's code, so `meshcut check`
compares the two. Call this before the job is built:

    delta_rule.use_in(transformers.models.qwen3_next.modeling_qwen3_next)
"""

from concurrent.futures import ThreadPoolExecutor

import jax
import jax.numpy as jnp
import torch
from torch import Tensor
from transformers.models.qwen3_next.modeling_qwen3_next import torch_chunk_gated_delta_rule as in_library

import meshcut.torch

CHUNK = 64


def in_pytorch(*operands):
    return in_library(*operands, use_qk_l2norm_in_kernel=True)[0]


@torch.library.custom_op("example::delta_rule", mutates_args=())
def delta_rule(query: Tensor, key: Tensor, value: Tensor, decay: Tensor, beta: Tensor) -> Tensor:
    return in_pytorch(query, key, value, decay, beta)


@torch.library.custom_op("example::delta_rule_backward", mutates_args=())
def gradients(operands: list[Tensor], gradient: Tensor) -> list[Tensor]:
    with ThreadPoolExecutor(1) as thread:  # Autograd is off in an operator's own thread.
        found = thread.submit(lambda: torch.func.vjp(in_pytorch, *operands)[1](gradient)).result()
    return [each.contiguous() for each in found]


delta_rule.register_fake(lambda query, key, value, decay, beta: query.new_empty(value.shape))
gradients.register_fake(lambda operands, gradient: [each.new_empty(each.shape) for each in operands])
delta_rule.register_autograd(
    lambda ctx, gradient: tuple(gradients(list(ctx.saved_tensors), gradient)),
    setup_context=lambda ctx, inputs, output: ctx.save_for_backward(*inputs),
)


@meshcut.torch.translation(delta_rule)
def in_jax(query, key, value, decay, beta):
    (rows, length, heads, width), dtype = value.shape, query.dtype

    def in_chunks(x):
        """Returns an array of chunks, rows, heads, tokens and features."""
        x = jnp.repeat(x.astype(jnp.float32), heads // x.shape[2], axis=2)
        x = jnp.pad(x, [(0, 0), (0, -length % CHUNK), (0, 0), (0, 0)])
        return x.reshape(rows, -1, CHUNK, heads, x.shape[-1]).transpose(1, 0, 3, 2, 4)

    def normalized(x):
        return x * jax.lax.rsqrt(jnp.square(x).sum(-1, keepdims=True) + 1e-6)

    def matmul(x, y):
        """Rounds the operands as autocast does."""
        return jnp.matmul(x.astype(dtype), y.astype(dtype), preferred_element_type=jnp.float32)

    q, k, v, g, beta = map(in_chunks, (query, key, value, decay[..., None], beta[..., None]))
    q, k, g = normalized(q) * q.shape[-1] ** -0.5, normalized(k), g.cumsum(3)
    between = jnp.exp(jnp.where(jnp.tri(CHUNK, dtype=bool), g - g.mT, -jnp.inf))
    system, known = matmul(k * beta, k.mT) * between, jnp.concatenate([v * beta, k * beta * jnp.exp(g)], -1)
    solved = jax.lax.linalg.triangular_solve(system, known, left_side=True, lower=True, unit_diagonal=True)

    def chunk(state, parts):
        q, k, values, keys, kept = parts
        news = values - matmul(keys, state)
        return state * kept + matmul(k.mT, news), (matmul(q, state), news)

    total, state = g[..., -1:, :], jnp.zeros((rows, heads, k.shape[-1], width), jnp.float32)
    parts = q * jnp.exp(g), k * jnp.exp(total - g), solved[..., :width], solved[..., width:], jnp.exp(total)
    from_state, news = jax.lax.scan(chunk, state, parts)[1]
    result = from_state + matmul(matmul(q, k.mT) * between, news)
    return result.transpose(1, 0, 3, 2, 4).reshape(rows, -1, heads, width)[:, :length].astype(dtype)


@meshcut.torch.translation(gradients)
def gradients_in_jax(operands, gradient):
    return list(jax.vjp(jax.checkpoint(in_jax), *operands)[1](gradient))


def use_in(module):
    """Replaces the function in one of Transformers' modules, except where a cache or packed documents need it."""

    def replacement(query, key, value, g, beta, **others):
        is_plain = others.get("initial_state") is None and others.get("cu_seqlens") is None
        if is_plain and others.get("use_qk_l2norm_in_kernel") and not others.get("output_final_state"):
            return delta_rule(query, key, value, g, beta), None
        return in_library(query, key, value, g, beta, **others)

    module.torch_chunk_gated_delta_rule = replacement
