"""Compiles `meshcut.jit` for a JAX mesh of accelerators that exist only as a description."""

import os
import subprocess
import sys

import pytest

from meshcut.backends.accelerator.compiler import _ENVIRONMENT

pytest.importorskip("jax_cuda12_plugin")
pytest.importorskip("libtpu")

SCRIPT = """
import sys, jax, jax.numpy as jnp, numpy as np, meshcut
from meshcut.backends.accelerator import compiler, topology
from meshcut.hardware.catalogue import TARGETS

compiler.prepare_child()
devices = compiler.described_devices(topology.topology_arguments(TARGETS[sys.argv[1]], 16), 16)
mesh = jax.sharding.Mesh(np.reshape(devices, (8, 2)), ("data", "model"))

def step(weights, x):
    def loss(weights):
        return jax.lax.scan(lambda h, w: (jnp.tanh(h @ w), None), x, weights)[0].astype("float32").mean()
    return weights - jax.grad(loss)(weights)

shapes = jax.ShapeDtypeStruct((32, 2048, 2048), "bfloat16"), jax.ShapeDtypeStruct((1 << 18, 2048), "bfloat16")
shardings = jax.P(None, "data", "model"), jax.P("data")
free = meshcut.jit(step, mesh, shardings, donate_argnums=0).plan(*shapes)
assert free.compiled.bundle.target.accelerator.name == sys.argv[1]
cap = free.peak_bytes // 2
compiled = meshcut.jit(step, mesh, shardings, donate_argnums=0, memory=cap).lower(*shapes).compile()
assert compiled.plan.compiled.bundle.rewrites and 0 < compiled.memory_analysis().temp_size_in_bytes < cap
assert compiled.output_shardings.spec == shardings[0]
"""


@pytest.mark.parametrize("name", ["h100", "tpu-v4"])
def test_the_devices_own_compiler_holds_it_to_a_cap(name):
    """It runs in a process of its own, because a loaded plugin cannot be unloaded."""
    command = [sys.executable, "-c", SCRIPT, name]
    done = subprocess.run(command, env=os.environ | _ENVIRONMENT, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
