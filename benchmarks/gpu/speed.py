"""Times causal attention on 32,768 tokens of width 2,048 in bfloat16, and lists its kernels.

Each argument is a candidate, as in exactness.py, and then settings: "hopper_attention length=4096 head=64 dq_block=64".
Other settings are shared, cap, sinks, window, documents and atomics. XLA is asked for the same bits unless atomics=1.
Flops are those of the allowed scores. The backward pass counts as 2.5 times the forward, however many matmuls it runs.
"""

import ast
import importlib
import os
import sys
import zlib

os.environ.setdefault("XLA_PYTHON_CLIENT_PREALLOCATE", "false")
import common

common.prepare()
import jax
import jax.numpy as jnp
import numpy as np

TOKENS, WIDTH = (512, 128) if "INTERPRET" in os.environ else (32768, 2048)


def prepared(
    name, length=8192, head=128, shared=1, atomics=False, window=0, documents=0, cap=None, sinks=False, **tuning
):
    shapes = [
        jax.ShapeDtypeStruct((TOKENS // length, length, WIDTH // head // each, head), jnp.bfloat16)
        for each in (1, shared, shared, 1)
    ]
    position = np.arange(length)
    low = (
        (position + 1 - window).clip(0) if window else position // documents * documents if documents else 0 * position
    )
    if name.endswith("_attention"):
        module, more = importlib.import_module(name), dict(low=low, high=position + 1) if low.any() else {}
        more |= dict(
            cap=cap, sinks=np.ones(WIDTH // head, np.float32) if sinks else None, tuning=module.Tuning(**tuning)
        )
        function = lambda q, k, v: module.attention(q, k, v, **more)
    else:
        function = getattr(importlib.import_module("other_attention"), name)

    def both(q, k, v, dout):
        out, pull = jax.vjp(function, q, k, v)
        return out, *pull(dout)

    options = {"xla_gpu_exclude_nondeterministic_ops": not atomics, "xla_gpu_enable_triton_gemm": False}
    programs = [jax.jit(f).lower(*shapes).compile(options) for f in (lambda q, k, v, _: function(q, k, v), both)]
    return shapes, 4 * shapes[0].size * (position + 1 - low).mean(), programs


ready = []
for text in sys.argv[1:]:
    name, *words = text.split()
    try:
        ready.append(
            (text, *prepared(name, **{key: ast.literal_eval(value) for key, value in (w.split("=") for w in words)}))
        )
    except Exception as error:
        print(f"| {text} | {error!r:.400}", flush=True)
with common.alone():
    for text, shapes, flops, programs in ready:
        rng = np.random.default_rng(0)
        arrays = [
            jnp.tile(
                jnp.asarray(rng.standard_normal((1, each.shape[1], 1, each.shape[3])), each.dtype),
                (each.shape[0], 1, each.shape[2], 1),
            )
            for each in shapes
        ]
        one, two = (common.milliseconds(lambda: each(*arrays), jax.block_until_ready) for each in programs)
        bits = {zlib.crc32(b"".join(np.asarray(each[:1]).tobytes() for each in programs[1](*arrays))) for _ in range(3)}
        top = common.jax_kernels(lambda: [programs[1](*arrays) for _ in range(10)], 5)["top"]
        print(
            f"| {text} | {one:.2f} + {two - one:.2f} ms | {flops / one / 1e9:.0f}, {2.5 * flops / (two - one) / 1e9:.0f},",
            f"{3.5 * flops / two / 1e9:.0f} TFLOP/s | {programs[1].memory_analysis().temp_size_in_bytes / 1e9:.2f} GB | {len(bits)} crc |",
            ", ".join(f"{name.removesuffix('_mosaic_gpu_kernel')[:24]} {ms / 10:.2f}" for name, (ms, _) in top.items()),
            flush=True,
        )
    os._exit(0)
