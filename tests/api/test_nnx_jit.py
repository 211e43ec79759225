"""`meshcut.nnx_jit` in place of `nnx.jit`."""

import jax
import numpy as np
import optax
import pytest
from jax.sharding import PartitionSpec as P

import meshcut
from tests.support.jax_versions import why_no_nnx

if reason := why_no_nnx():
    pytest.skip(reason, allow_module_level=True)

from flax import nnx


class Model(nnx.Module):
    def __init__(self, rngs):
        self.up, self.down = nnx.Linear(8, 16, rngs=rngs), nnx.Linear(16, 8, rngs=rngs)
        self.norm, self.dropout = nnx.BatchNorm(16, rngs=rngs), nnx.Dropout(0.2, rngs=rngs)

    def __call__(self, x):
        return self.down(self.dropout(nnx.relu(self.norm(self.up(x)))))


def train(jit):
    @jit(donate_argnums=(0, 1))
    def step(model, optimizer, x):
        loss, gradients = nnx.value_and_grad(lambda model: ((model(x) - x) ** 2).mean())(model)
        optimizer.update(model, gradients)
        return loss

    model, rng = Model(nnx.Rngs(0)), np.random.default_rng(0)
    optimizer = nnx.Optimizer(model, optax.sgd(0.1, 0.9), wrt=nnx.Param)
    losses = [step(model, optimizer, jax.device_put(rng.random((16, 8), np.float32), P("data"))) for _ in range(4)]
    return step, [*losses, *np.asarray(model.norm.mean[...])]


def test_a_loop_gives_the_same_losses_and_updates_its_modules():
    with jax.set_mesh(jax.sharding.Mesh(jax.devices()[:4], ("data",))):
        (step, got), (_, wanted) = train(meshcut.nnx_jit), train(nnx.jit)
    np.testing.assert_allclose(got, wanted, 1e-4, 1e-6)
    assert "meshcut.jit" in repr(step.jitted_fn) and step.jitted_fn._cache_size() <= 2
