"""`peak_bytes` against what the kernel reports, for operations whose scratch XLA's own figure leaves out."""

import functools

import jax
import jax.numpy as jnp
import pytest
from jax import lax

from meshcut.backends.host import memory
from tests.support import one_device
from tests.support.measured_worker import measure

MIB = 1 << 20
PRIMES = 200_003, 199_999, 199_967, 199_961, 199_933, 199_931, 199_921, 199_909, 199_889, 199_877


def f32(*shape):
    return jax.ShapeDtypeStruct(shape, jnp.float32)


def convolution_loss(image, kernel):
    return jnp.square(lax.conv_general_dilated(image, kernel, (2, 2), "SAME")).sum()


def pooling_loss(image):
    return lax.reduce_window(image, -jnp.inf, lax.max, (1, 3, 3, 1), (1, 2, 2, 1), "SAME").sum()


def positive_definite(a):
    return a @ a.T + 1e5 * jnp.eye(len(a))


CASES = {
    "sorting": {
        "sort": (jnp.sort, f32(1 << 20)),
        "argsort": (jnp.argsort, f32(1 << 20)),
        "sort columns": (lambda x: lax.sort((x, -x, x + 1), dimension=0, num_keys=2), f32(1 << 18, 3)),
        "unstable": (lambda x: jnp.argsort(x, axis=0, stable=False), f32(1 << 20, 2)),
        "top k": (lambda x: lax.top_k(x, 1000), f32(2, 1 << 21)),
        "top k of integers": (lambda x: lax.top_k(x.astype(int), 5), f32(1 << 20)),
        "approximate top k": (lambda x: lax.approx_max_k(x, 5), f32(1 << 20)),
    },
    "fourier": {
        "long": (jnp.fft.rfft, f32(1 << 22)),
        "prime": (jnp.fft.fft, f32(1_000_003)),
        "real prime": (jnp.fft.rfft, f32(9, 100_003)),
        "inverse": (jnp.fft.irfftn, f32(128, 128, 129)),
        "batch of primes": (jnp.fft.fft2, f32(40, 20_011)),
        "many lengths": (lambda x: sum(jnp.abs(jnp.fft.fft(x[:length])).sum() for length in PRIMES), f32(200_003)),
    },
    "linear algebra": {
        "qr": (jnp.linalg.qr, f32(3000, 700)),
        "tall qr": (jnp.linalg.qr, f32(1 << 20, 4)),
        "svd": (jnp.linalg.svd, f32(900, 600)),
        "eigh": (jnp.linalg.eigh, f32(1000, 1000)),
        "cholesky": (lambda a: jnp.linalg.cholesky(positive_definite(a)), f32(1500, 1500)),
        "solve": (jnp.linalg.solve, f32(1500, 1500), f32(1500, 1500)),
        "many right-hand sides": (jax.scipy.linalg.solve_triangular, f32(300, 300), f32(300, 20_000)),
    },
    "products": {
        "large": (jnp.dot, f32(2048, 2048), f32(2048, 2048)),
        "bf16": (lambda a: a.astype(jnp.bfloat16).T @ a.astype(jnp.bfloat16), f32(2048, 2048)),
        "integers": (lambda a: a.astype(int) @ a.astype(int), f32(1024, 1024)),
        "convolution": (jax.grad(convolution_loss, (0, 1)), f32(8, 32, 96, 96), f32(32, 32, 3, 3)),
    },
    "others": {
        "pooling": (jax.grad(pooling_loss), f32(8, 128, 128, 32)),
        "scatter": (lambda x: x.at[x[:, 0].astype(int)].add(x), f32(1 << 14, 256)),
        "cumsum": (jnp.cumsum, f32(1 << 22)),
        "transpose": (lambda x: x.transpose(2, 0, 1), f32(200, 200, 200)),
        "random": (lambda x: x + jax.random.normal(jax.random.key(0), x.shape), f32(1 << 22)),
        "many small arrays": (lambda *xs: [x + 1 for x in xs], *[f32(16_385)] * 200),
    },
}


def compiled(function, *arguments, donated=0):
    return one_device.compile_local(lambda *arrays: jax.tree.leaves(function(*arrays)), arguments, donated)


def bound_of(executable):
    return one_device.bundle_of(call=executable).peak_bytes


@pytest.mark.parametrize(("family", "patched"), [*((family, "1") for family in CASES), ("others", "0")])
def test_growth_stays_within_the_bound(family, patched, monkeypatch):
    monkeypatch.setenv("MESHCUT_PATCH_XLA", patched)
    functions = {name: compiled(*case) for name, case in CASES[family].items()}
    measured = measure(one_device.bundle_of(**functions))
    figures = {name: (measured[name]["growth_bytes"], bound_of(each)) for name, each in functions.items()}
    assert not {name: pair for name, pair in figures.items() if pair[0] > pair[1]}


def test_a_panel_is_no_wider_than_its_matrix():
    tall = f32(4_000_000, 4)
    assert bound_of(compiled(jnp.linalg.qr, tall)) < 6 * 4 * tall.size


def updated_in_place(weights, x):
    """The gradient is accumulated by a chain of 250 matmuls, all into one buffer."""

    def loss(weights):
        return functools.reduce(lambda h, _: jnp.tanh(h @ weights + x @ weights.T), range(250), x).sum()

    return jax.grad(loss)(weights)


def long_chain(weights, x):
    return functools.reduce(jnp.dot, [weights] * 3000, x)


@pytest.mark.parametrize("function", [updated_in_place, long_chain])
def test_loading_a_long_program_stays_within_the_bound(function):
    bundle = one_device.bundle_of(call=compiled(function, f32(16, 16), f32(16, 16)))
    allowed_bytes = bundle.process_bytes - memory.idle_bytes()
    assert allowed_bytes / 2 < measure(bundle)["call"]["loading_bytes"] <= allowed_bytes


def test_steps_reuse_their_memory_and_the_bound_is_tight():
    def step(weights, x):
        def loss(weights):
            return lax.scan(lambda h, w: (jnp.tanh(h @ w), None), x, weights)[0].sum()

        value, gradient = jax.value_and_grad(loss)(weights)
        return weights - 1e-3 * gradient, value

    executable = compiled(step, f32(8, 256, 256), f32(2048, 256), donated=1)
    report = measure(one_device.bundle_of(step=executable), calls=30)["step"]
    assert report["mappings_made"][-1] == report["mappings_made"][0] > 0
    assert report["resident_bytes"][-1] - report["resident_bytes"][2] < MIB // 4
    assert 0.9 * bound_of(executable) < report["growth_bytes"] <= bound_of(executable)


def test_a_program_far_larger_than_the_machine_compiles():
    executable = compiled(lambda a, b: jnp.tanh(a @ b) @ b, f32(1 << 20, 1 << 17), f32(1 << 17, 1 << 17))
    assert executable.peak_bytes > 10**12


def test_saved_bf16_activations_stay_narrow():
    layers, activation = 32, jax.ShapeDtypeStruct((4096, 512), jnp.bfloat16)

    def loss(weights, x):
        return lax.scan(jax.checkpoint(lambda h, w: (h + jnp.tanh(h @ w), None)), x, weights)[0].sum()

    weights = jax.ShapeDtypeStruct((layers, 512, 512), jnp.bfloat16)
    saved_bytes = layers * activation.size * 2
    assert saved_bytes < bound_of(compiled(jax.grad(loss), weights, activation)) < 1.6 * saved_bytes


def test_unrolled_layers_keep_only_what_checkpoint_saves():
    layers, activation = 16, f32(4096, 64)

    @jax.checkpoint
    def layer(h, w):
        wide = jnp.sin(h)[:, :, None] * jnp.cos(h)[:, None, :16]
        return h + wide.reshape(4096, 1024) @ w

    def loss(weights, h):
        for w in weights:
            h = layer(h, w)
        return h.sum()

    executable = compiled(lambda h, *weights: jax.grad(loss)(weights, h), activation, *[f32(1024, 64)] * layers)
    wide_bytes = 4096 * 1024 * 4
    assert bound_of(executable) < 6 * wide_bytes
