"""Times matmuls in bfloat16 and float8, and a last layer with its cross-entropy, whole and in chunks, under Meshcut's options."""

import os
import sys

os.environ.setdefault("XLA_PYTHON_CLIENT_PREALLOCATE", "false")
import common

common.prepare()
import jax
import jax.numpy as jnp

from meshcut.backends.xla_options import PINNED

bf16, f32, e4, e5 = jnp.bfloat16, jnp.float32, jnp.float8_e4m3fn, jnp.float8_e5m2
M, K, N, TOKENS, WIDTH, VOCAB, CHUNK = (
    (32, 32, 64, 64, 32, 99, 16) if "--tiny" in sys.argv else (8192, 5120, 17408, 16384, 2048, 128256, 4096)
)


def product(result, **more):
    return lambda x, w: jnp.einsum("mk,nk->mn", x, w, preferred_element_type=result, **more)


def scaled(x, w):
    """Includes finding each operand's scale, and rounding it to float8."""
    scales = [jnp.abs(each).max().astype(f32) / 448 for each in (x, w)]
    x, w = (
        (each.astype(f32) / scale).astype(e4).astype(bf16) * scale.astype(bf16) for each, scale in zip((x, w), scales)
    )
    return jnp.einsum("mk,nk->mn", x, w)


def entropy(x, w, start=0):
    logits = (x @ w.T * WIDTH**-0.5).astype(f32)
    is_target = (start + jnp.arange(len(x)))[:, None] * 7 % VOCAB == jnp.arange(VOCAB)
    return (jax.nn.logsumexp(logits, -1) - jnp.where(is_target, logits, 0).sum(-1)).sum() / TOKENS


def in_chunks(x, w):
    """Each chunk's gradients are taken at once, so no logits are kept and none are recomputed."""

    def chunk(sums, each):
        value, (dx, dw) = jax.value_and_grad(entropy, (0, 1))(each[0], w, each[1])
        return (sums[0] + value, sums[1] + dw), dx

    return jax.lax.scan(
        chunk, (0.0, jnp.zeros(w.shape, f32)), (x.reshape(-1, CHUNK, WIDTH), jnp.arange(0, TOKENS, CHUNK))
    )


square, last = [(M, K), (N, K)], [(TOKENS, WIDTH), (VOCAB, WIDTH)]
ready = []
for name, function, shapes, dtypes, flops in [
    ("bf16", product(bf16), square, (bf16, bf16), 2 * M * K * N),
    ("bf16 into f32", product(f32), square, (bf16, bf16), 2 * M * K * N),
    ("e4m3", product(bf16), square, (e4, e4), 2 * M * K * N),
    ("e4m3, highest precision", product(bf16, precision="highest"), square, (e4, e4), 2 * M * K * N),
    (
        "e5m2 by e4m3 into f32",
        lambda x, w: jax.lax.dot_general(x, w, (((1,), (1,)), ((), ())), preferred_element_type=f32),
        square,
        (e5, e4),
        2 * M * K * N,
    ),
    ("bf16 through e4m3", scaled, square, (bf16, bf16), 2 * M * K * N),
    ("cross-entropy, whole", jax.value_and_grad(entropy, (0, 1)), last, (bf16, bf16), 6 * TOKENS * WIDTH * VOCAB),
    ("cross-entropy, in chunks", in_chunks, last, (bf16, bf16), 6 * TOKENS * WIDTH * VOCAB),
]:
    for label, options in ("pinned", PINNED), ("cuBLAS, autotuned", {"xla_gpu_enable_triton_gemm": False}):
        try:
            compiled = jax.jit(function).lower(*map(jax.ShapeDtypeStruct, shapes, dtypes)).compile(options)
            ready.append((f"{name} | {label}", compiled, shapes, dtypes, flops))
        except Exception as error:
            print(f"| {name} | {label} | {error!r:.200}")
with common.alone():
    for name, compiled, shapes, dtypes, flops in ready:
        arrays = [
            jax.random.normal(jax.random.key(i), shape, bf16).astype(dtype)
            for i, (shape, dtype) in enumerate(zip(shapes, dtypes))
        ]
        ms = common.milliseconds(lambda: compiled(*arrays), jax.block_until_ready, 3, 8)
        print(
            f"| {name} | {ms:.2f} ms | {flops / ms / 1e9:.0f} TFLOP/s | {compiled.memory_analysis().temp_size_in_bytes / 1e9:.1f} GB |",
            common.jax_kernels(lambda: compiled(*arrays), 4)["top"],
            flush=True,
        )
    os._exit(0)
