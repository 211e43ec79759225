"""Local arithmetic on one core: the native engine against plain JAX, with the answers compared.

python benchmarks/kernels.py [PART OF A NAME ...]
"""

import os

from meshcut.backends.native import determinism

os.environ.update(determinism.worker_environment())

import statistics
import sys
import time
from collections.abc import Callable

import jax
import jax.numpy as jnp
import numpy as np
from jax import lax

from meshcut.backends.executable import Bundle, Leaf
from meshcut.backends.interface import DeviceFunction
from meshcut.backends.native.backend import CpuBackend
from meshcut.backends.native.runner import Runner
from meshcut.backends.native.transport.transport import Transport
from meshcut.hardware.target import Target
from meshcut.sharding import Mesh, Sharding

REPEATS = 7
NHWC, NCHW = ("NHWC", "HWIO", "NHWC"), ("NCHW", "OIHW", "NCHW")


def einsum(spec: str, dtype=jnp.float32) -> Callable:
    return lambda *arrays: jnp.einsum(spec, *(array.astype(dtype) for array in arrays)).astype(jnp.float32)


def with_gradients(function: Callable) -> Callable:
    def both(*arrays):
        result, pull_back = jax.vjp(function, *arrays)
        return result, pull_back(result)

    return both


def convolution(order=NHWC, stride: int = 1, groups: int = 1) -> Callable:
    def convolve(image, kernel):
        strides = [stride] * (image.ndim - 2)
        return lax.conv_general_dilated(image, kernel, strides, "SAME", None, None, order, groups)

    return with_gradients(convolve)


def pooling(start: float, combine: Callable, window: int) -> Callable:
    return with_gradients(lambda x: lax.reduce_window(x, start, combine, (1, window, window, 1), (1, 2, 2, 1), "SAME"))


def normalised(*dims: int) -> Callable:
    return with_gradients(lambda x, scale: jax.nn.standardize(x, dims) * scale)


def attention(q, k, v):
    return jax.nn.dot_product_attention(q, k, v, is_causal=True)


def rotary(x):
    angle = jnp.arange(x.shape[1])[:, None, None] * 0.75 ** jnp.arange(x.shape[-1] // 2)
    low, high = jnp.split(x, 2, -1)
    return jnp.concatenate(
        [low * jnp.cos(angle) - high * jnp.sin(angle), high * jnp.cos(angle) + low * jnp.sin(angle)], -1
    )


def recurrence(xs, w):
    return lax.scan(lambda h, x: (jnp.tanh(x + h @ w / 20),) * 2, xs[0], xs)[1]


CASES: dict[str, tuple] = {
    "matmul": (einsum("ik,kj"), (1024, 512), (512, 448)),
    "matmul, left transposed": (einsum("ki,kj"), (1024, 512), (1024, 448)),
    "matmul, bf16": (einsum("ik,kj", jnp.bfloat16), (1024, 512), (512, 448)),
    "matmul, few rows": (einsum("ik,kj"), (8, 1024), (1024, 2048)),
    "matmul, few columns": (einsum("ik,kj"), (8192, 256), (256, 4)),
    "matrix times vector": (einsum("ik,k"), (2048, 2048), (2048,)),
    "vector times matrix": (einsum("k,kj"), (2048,), (2048, 2048)),
    "dots of rows": (einsum("bk,bk->b"), (16384, 128), (16384, 128)),
    "outer products": (einsum("bi,bj->bij"), (512, 64), (512, 64)),
    "many tiny matmuls": (einsum("bik,bkj->bij"), (50_000, 3, 3), (50_000, 3, 3)),
    "many small matmuls": (einsum("bik,bjk->bij"), (2048, 27, 16), (2048, 27, 16)),
    "many matrices times vectors": (einsum("bik,bk->bi"), (4096, 32, 16), (4096, 16)),
    "matmuls, batch last": (einsum("bixy,ioxy->boxy"), (4, 48, 24, 12), (48, 48, 24, 12)),
    "attention": (with_gradients(attention), *[(4, 256, 4, 64)] * 3),
    "rotary embedding": (with_gradients(rotary), (8, 128, 4, 64)),
    "recurrence": (with_gradients(recurrence), (64, 16, 256), (256, 256)),
    "convolution": (convolution(), (4, 48, 48, 64), (3, 3, 64, 64)),
    "convolution, channels first": (convolution(NCHW), (4, 64, 56, 56), (64, 64, 3, 3)),
    "convolution, strided": (convolution(stride=2), (4, 64, 64, 64), (3, 3, 64, 128)),
    "convolution, 3 channels": (convolution(), (8, 64, 64, 3), (3, 3, 3, 32)),
    "convolution, patches": (convolution(stride=8), (8, 64, 64, 3), (8, 8, 3, 192)),
    "convolution, depthwise": (convolution(groups=96), (4, 32, 32, 96), (3, 3, 1, 96)),
    "convolution, depthwise 1-d": (convolution(("NCW", "OIW", "NCW"), groups=192), (4, 192, 256), (192, 1, 4)),
    "max pooling": (pooling(-jnp.inf, lax.max, 2), (8, 64, 64, 32)),
    "max pooling, overlapping": (pooling(-jnp.inf, lax.max, 3), (8, 64, 64, 32)),
    "average pooling": (pooling(0.0, lax.add, 2), (8, 64, 64, 32)),
    "layer norm": (normalised(1), (2048, 512), (512,)),
    "batch norm": (normalised(0, 1, 2), (8, 64, 64, 32), (32,)),
    "batch norm, 8 channels": (normalised(0, 1, 2), (32, 64, 64, 8), (8,)),
    "batch norm, channels first": (normalised(0, 2, 3), (8, 32, 64, 64), (32, 1, 1)),
    "softmax": (with_gradients(jax.nn.softmax), (512, 2048)),
    "softmax of columns": (with_gradients(lambda x: jax.nn.softmax(x, 0)), (1024, 1024)),
    "sum of everything": (lambda x: jnp.square(x).sum(), (2048, 2048)),
    "transpose": (lambda x: x.swapaxes(1, 2) * 2, (4, 512, 1024)),
    "sum across a transpose": (lambda x, y: (x.swapaxes(1, 2) + y).sum((0, 1)), (4, 384, 256), (4, 256, 384)),
    "embedding": (with_gradients(lambda table, x: table[(jnp.abs(x) * 999).astype(int)]), (4096, 256), (4096,)),
    "cumulative sum": (lambda x: jnp.cumsum(x, 1), (16, 1024, 64)),
    "argmax": (lambda x: (x.argmax(0), x.argmax(1)), (1024, 1024)),
}


def leaves(arrays) -> list[Leaf]:
    return [Leaf("", array.shape, array.dtype.name, Sharding.replicated(array.ndim)) for array in arrays]


def native(function: Callable, arrays: list[np.ndarray], transport: Transport) -> Callable[[], list[np.ndarray]]:
    mesh, target, pinned = Mesh.of({"x": 1}), Target(), determinism.detect()
    outputs = leaves(jax.eval_shape(function, *arrays))
    backend, local = CpuBackend(), DeviceFunction(lambda _: function, leaves(arrays), outputs, 0, mesh, target)
    executable = backend.build(local, pinned).result()
    device = Runner(
        Bundle("", "", "native", mesh, target, pinned, {"call": executable}, 0, 0, 0, 0), transport, backend.platform
    )
    blocks = [device.put(array) for array in arrays]
    return lambda: [device.view(block) for block in device.call("call", blocks)]


def plain(function: Callable, arrays: list[np.ndarray]) -> Callable[[], list[np.ndarray]]:
    compiled, placed = jax.jit(function), jax.device_put(arrays)
    return lambda: [np.asarray(result) for result in compiled(*placed)]


def compare(function: Callable, shapes: list[tuple[int, ...]], transport: Transport) -> list[float]:
    """Median seconds for us and for JAX, from alternating runs."""

    def flat(*arrays):
        return jax.tree.leaves(function(*arrays))

    rng = np.random.default_rng(0)
    arrays = [rng.standard_normal(shape, np.float32) for shape in shapes]
    runs = native(flat, arrays, transport), plain(flat, arrays)
    for ours, theirs in zip(*(run() for run in runs), strict=True):
        assert np.linalg.norm(ours - theirs) <= 5e-3 * np.linalg.norm(theirs) + 1e-2, "the answers differ"
    seconds: list[list[float]] = [[], []]
    for _ in range(REPEATS):
        for run, times in zip(runs, seconds, strict=True):
            start = time.perf_counter()
            run()
            times.append(time.perf_counter() - start)
    return [statistics.median(times) for times in seconds]


def main(wanted: list[str]) -> None:
    transport = Transport(bytes(32), machine="here")
    print(f"{'':32}{'Meshcut ms':>11}{'JAX ms':>9}{'speed-up':>10}")
    for name, (function, *shapes) in CASES.items():
        if not wanted or any(part in name for part in wanted):
            ours, theirs = compare(function, shapes, transport)
            print(f"{name:32}{ours * 1e3:11.2f}{theirs * 1e3:9.2f}{theirs / ours:10.2f}", flush=True)


if __name__ == "__main__":
    main(sys.argv[1:])
