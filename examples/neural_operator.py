"""A Fourier neural operator in plain JAX, with complex weights and a hand-written momentum optimizer.

It learns to solve a diffusion equation on a grid whose rows are split across devices, so each 2-D FFT needs them
moved first. Its last layer is not trained: it is fitted to each example by ridge regression, with a batched Cholesky.
"""

from dataclasses import dataclass

import jax
import jax.numpy as jnp
import numpy as np
import synthetic
from jax.sharding import PartitionSpec as P

import meshcut

LEARNING_RATE = 0.02
RIDGE = 0.1


@dataclass(frozen=True)
class Config:
    layers: int
    channels: int
    modes: int
    batch: int
    rows: int
    columns: int


SIZES = {"tiny": Config(2, 6, 3, 5, 14, 10), "small": Config(4, 48, 12, 64, 96, 96)}

MESHES = {
    "tiny": synthetic.meshes("data rows spare", (2, 2), (2, 3), (1, 5), (3, 2, 2)),
    "small": synthetic.meshes("data rows", (4, 4)),
}


def init_params(key, c: Config):
    keys = jax.random.split(key, 3)
    spectral_shape = (c.layers, 2 * c.modes, c.modes, c.channels, c.channels)
    return {
        "lift": jax.random.normal(keys[0], (c.channels,)),
        "spectral": jax.random.normal(keys[1], spectral_shape, jnp.complex64) / c.channels**0.5,
        "pointwise": jax.random.normal(keys[2], (c.layers, c.channels, c.channels)) / c.channels**0.5,
    }


def fourier_layer(x, weights):
    spectral, pointwise = weights
    modes = spectral.shape[1]
    spectrum = jnp.fft.rfft2(x)
    low = jnp.concatenate([spectrum[..., :modes, :modes], spectrum[..., -modes:, :modes]], axis=2)
    low = jnp.einsum("bixy,xyio->boxy", low, spectral)
    kept = jnp.zeros_like(spectrum).at[..., :modes, :modes].set(low[:, :, :modes])
    kept = kept.at[..., -modes:, :modes].set(low[:, :, modes:])
    return jax.nn.gelu(jnp.fft.irfft2(kept, x.shape[2:]) + jnp.einsum("bixy,io->boxy", x, pointwise)), None


def loss(params, batch):
    x = batch["initial"][:, None] * params["lift"][:, None, None]
    x, _ = jax.lax.scan(fourier_layer, x, (params["spectral"], params["pointwise"]))
    features, target = x.reshape(*x.shape[:2], -1), batch["final"].reshape(len(x), -1, 1)
    gram = features @ features.mT / target.shape[1] + RIDGE * jnp.eye(x.shape[1])
    readout = jax.scipy.linalg.cho_solve((jnp.linalg.cholesky(gram), True), features @ target / target.shape[1])
    return jnp.mean(jnp.linalg.norm(features.mT @ readout - target, axis=1) / jnp.linalg.norm(target, axis=1))


def diffusions(step: int, c: Config):
    """Heavy-tailed sources of heat, and what a short time makes of them."""
    initial = np.random.default_rng(step).laplace(size=(c.batch, c.rows, c.columns)).astype(np.float32)
    final = initial
    for _ in range(4):
        final = (final + sum(np.roll(final, shift, axis) for shift in (-1, 1) for axis in (1, 2))) / 5
    return {"initial": initial, "final": final}


def build(mesh, size="tiny"):
    c = SIZES[size]

    def init(key):
        params = init_params(key, c)
        return {"params": params, "velocity": jax.tree.map(jnp.zeros_like, params)}

    def step(state, batch):
        value, grads = jax.value_and_grad(loss)(state["params"], batch)
        velocity = jax.tree.map(lambda v, g: 0.9 * v + g.conj(), state["velocity"], grads)
        params = jax.tree.map(lambda p, v: p - LEARNING_RATE * v, state["params"], velocity)
        return {"params": params, "velocity": velocity}, {"loss": value}

    return meshcut.Job(
        mesh=mesh,
        init=init,
        batch=lambda step: diffusions(step, c),
        step=step,
        state_rules={r"^params/spectral$": P(None, "rows")},
        batch_rules={"": P("data", "rows")},
    )
