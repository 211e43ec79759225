"""Times one dropless layer of gated experts, forward and backward, in bfloat16: 16,384 tokens of 2,048, 8 of 64 experts of 1,024.

usage: experts.py meshcut|xla|cudnn|pallas|torch [--tiny] [--deviceless]
"""

import functools
import os
import sys

os.environ.setdefault("XLA_PYTHON_CLIENT_PREALLOCATE", "false")
import common
import numpy as np

common.prepare()
KIND, IS_TINY = sys.argv[1], "--tiny" in sys.argv
TOKENS, WIDTH, HIDDEN, EXPERTS, CHOICES = (64, 32, 16, 4, 2) if IS_TINY else (16384, 2048, 1024, 64, 8)
SHAPES = [
    (TOKENS, WIDTH),
    (WIDTH, EXPERTS),
    (EXPERTS, WIDTH, HIDDEN),
    (EXPERTS, WIDTH, HIDDEN),
    (EXPERTS, HIDDEN, WIDTH),
]
rng = np.random.default_rng(0)
values = [
    rng.standard_normal(shape, np.float32) * (1 if i == 0 else shape[-2] ** -0.5) for i, shape in enumerate(SHAPES)
]


def report(ms, norms, **more):
    common.say(
        experts=KIND,
        ms=round(ms, 2),
        tflops=round(18 * TOKENS * CHOICES * WIDTH * HIDDEN / ms / 1e9),
        norms=norms,
        **more,
    )
    os._exit(0)


if KIND == "torch":
    import torch

    def step():
        x, router, gate, up, down = arrays
        shares, chosen = torch.sigmoid(x.float() @ router.float()).topk(CHOICES)
        ranked, order = chosen.ravel().sort(stable=True)
        ends = torch.searchsorted(ranked, torch.arange(EXPERTS, device=x.device), right=True).int()
        rows, grouped = x[order // CHOICES], functools.partial(torch._grouped_mm, offs=ends)
        made = grouped(torch.nn.functional.silu(grouped(rows, gate)) * grouped(rows, up), down)[order.argsort()]
        mixed = (shares.to(x.dtype)[..., None] * made.view(TOKENS, CHOICES, -1)).sum(1)
        return torch.autograd.grad(mixed.float().square().sum(), arrays)

    with common.alone():
        arrays = [
            torch.tensor(each).to("cpu" if IS_TINY else "cuda", torch.bfloat16).requires_grad_() for each in values
        ]
        ms, top = common.milliseconds(step, lambda result: result[0][0, 0].item()), {}
        if not IS_TINY:
            with torch.profiler.profile(activities=[torch.profiler.ProfilerActivity.CUDA]) as profile:
                step()[0][0, 0].item()
            top = {
                e.key[:56]: [round(e.device_time_total / 1e3, 2), e.count]
                for e in sorted(profile.key_averages(), key=lambda e: -e.device_time_total)[:8]
            }
        report(ms, [round(each.float().norm().item()) for each in step()], top=top)

import jax
import jax.numpy as jnp


@jax.custom_vjp
def pallas(x, w, sizes, is_transposed=False):
    from jax.experimental.pallas.ops.gpu.ragged_dot_mgpu import ragged_dot

    blocks = dict(block_m=128, block_n=128, block_k=64, max_concurrent_steps=6, grid_block_n=8)
    return ragged_dot(x, w, group_sizes=sizes, transpose_rhs=is_transposed is True, **blocks)


def pallas_backward(kept, dy):
    from jax.experimental.pallas.ops.gpu.transposed_ragged_dot_mgpu import transposed_ragged_dot

    x, w, sizes = kept
    blocks = dict(block_m=128, block_n=128, block_k=64, max_concurrent_steps=5, grid_block_n=4)
    return pallas.fun(dy, w, sizes, True), transposed_ragged_dot(x, dy, group_sizes=sizes, **blocks), None, None


pallas.defvjp(lambda x, w, sizes, _: (pallas.fun(x, w, sizes), (x, w, sizes)), pallas_backward)


@jax.custom_vjp
def spread(x, order, places):
    """`x[order // CHOICES]`, with a gradient that gathers and does not scatter."""
    return x[order // (len(order) // len(x))]


spread.defvjp(
    lambda x, order, places: (spread(x, order, places), (places, x[:, :0])),
    lambda kept, dy: (dy[kept[0]].reshape(len(kept[1]), -1, WIDTH).sum(1), None, None),
)


def loss(arrays):
    x, router, gate, up, down = arrays
    shares, chosen = jax.lax.top_k(jax.nn.sigmoid(jnp.dot(x, router, preferred_element_type=jnp.float32)), CHOICES)
    order, sizes = jnp.argsort(chosen.ravel()), jax.nn.one_hot(chosen.ravel(), EXPERTS, dtype=jnp.int32).sum(0)
    places, grouped = jnp.argsort(order), pallas if KIND == "pallas" else jax.lax.ragged_dot
    rows = x[order // CHOICES] if KIND == "meshcut" else spread(x, order, places)
    made = grouped(jax.nn.silu(grouped(rows, gate, sizes)) * grouped(rows, up, sizes), down, sizes)
    made = made[places] if KIND == "meshcut" else spread(made, places, order)
    mixed = (shares.astype(x.dtype)[..., None] * made.reshape(TOKENS, CHOICES, -1)).sum(1)
    return jnp.square(mixed.astype(jnp.float32)).sum()


options = {"xla_gpu_enable_triton_gemm": False} | (
    {"xla_gpu_experimental_use_ragged_dot_fusion": True} if KIND == "cudnn" else {}
)
if "--deviceless" in sys.argv:
    from meshcut.backends.accelerator import compiler, topology
    from meshcut.hardware.catalogue import TARGETS

    described = type("Device", (), {"core_count": 132})  # JAX's example asks the first device for this.
    jax.devices()
    jax.devices = lambda: [described]
    place = jax.sharding.SingleDeviceSharding(
        *compiler.described_devices(topology.topology_arguments(TARGETS["h200"], 1), 1)
    )
    built = (
        jax.jit(jax.grad(loss))
        .lower([jax.ShapeDtypeStruct(each, jnp.bfloat16, sharding=place) for each in SHAPES])
        .compile(options)
    )
    sys.exit(f"{KIND}: {built.memory_analysis().temp_size_in_bytes / 1e9:.2f} GB of scratch")
arrays = [jnp.asarray(each, jnp.bfloat16) for each in values]
if KIND == "meshcut":
    import meshcut

    mesh = jax.make_mesh((1,), ("data",))
    arrays = jax.device_put(arrays, jax.NamedSharding(mesh, jax.P()))
    step = meshcut.jit(jax.grad(loss), mesh=mesh, memory="32GB")
    print(step.plan(arrays))
    jax.block_until_ready(step(arrays))
else:
    step = jax.jit(jax.grad(loss)).lower(arrays).compile(options)
with common.alone():
    ms = common.milliseconds(lambda: step(arrays), jax.block_until_ready, 3, 3)
    report(
        ms,
        [round(float(jnp.linalg.norm(each.astype(jnp.float32).ravel()))) for each in step(arrays)],
        **common.jax_kernels(lambda: step(arrays), 12),
    )
